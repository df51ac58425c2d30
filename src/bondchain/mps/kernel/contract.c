/* A reading's arithmetic: the product of two tensors in blocks, or its trace. See environment.py.
 *
 *     out[a, u, b] = factor * sum over s, t and m of weights[u][s][t] A[a, s, m] B[m, t, b]
 *
 * The product's blocks are cut into *patches*. One task adds up all terms of a patch while that is in the
 * cache, and writes it once. So threads share a whole product at a time, however small its blocks are. */

#define PATCH_ROWS 384        /* At most. There are fewer if cores would be left without a patch, */
#define LEAST_PATCH_ROWS 48   /* in multiples of this, which is whole tiles in every build. */
#define PATCH_COLUMNS (16 * LANES)
#define UNCUT_ENTRIES 4096    /* A block up to this size is one patch, whatever its shape. */
#define FEW_PLACES 256        /* For a product's blocks. */
#define TRACED_ROWS 16        /* In one task of a trace. Its bits depend on this. */

typedef struct {
    Place place;
    Matrix matrix;
} View; /* Of one block. */

/* The blocks in the order of their left sectors. Returns the first of each sector, and then the end of all. */
static View **view_blocks(Work *work, const Tensor *t, bool is_adjoint) {
    const Real *reals = as_reals(work, t->data, t->is_single, 2 * t->entry_count);
    const Place *p = places(t->table);
    Size count = t->table->block_count, sector_count = bond_of(t, is_adjoint).count;
    View *views = (View *)take_doubles(work, count * sizeof(View) / sizeof(double));
    View **firsts = (View **)take_doubles(work, sector_count + 1);
    Block *blocks = (Block *)take_doubles(work, count * sizeof(Block) / sizeof(double));
    list_blocks(t->table, blocks, (Block **)take_doubles(work, t->table->left_count + 1));
    /* A counting sort: find where each sector ends, and fill it from there. */
    for (Size k = 0; k <= sector_count; k++) firsts[k] = views;
    for (Size i = 0; i < count; i++) firsts[is_adjoint ? p[i].right : p[i].left]++;
    for (Size k = 0; k < sector_count; k++) firsts[k + 1] += firsts[k] - views;
    for (Size i = count - 1; i >= 0; i--) {
        Matrix m = view(reals, blocks[i].offset, blocks[i].rows, blocks[i].columns, blocks[i].down);
        View own = is_adjoint ? (View){{p[i].right, p[i].qubit, p[i].left}, adjoint(m)} : (View){p[i], m};
        *--firsts[own.place.left] = own;
    }
    return firsts;
}

#define FOR_EACH_VIEW(z, firsts, sector) for (View *z = (firsts)[sector]; z < (firsts)[(sector) + 1]; z++)

/* A term is a block x of A and a block y of B that meet in a sector, and whose weight for u is not zero. */
#define WEIGHT(u) c->weights[u][x->place.qubit][y->place.qubit]
#define FOR_EACH_TERM(u, left_sector)                                                                        \
    FOR_EACH_VIEW(x, job->a, left_sector)                                                                    \
        FOR_EACH_VIEW(y, job->b, x->place.right)                                                             \
            if (WEIGHT(u)[0] || WEIGHT(u)[1])

typedef struct {
    const Contraction *c;
    const Tensor *first, *second;
    Bond rows, columns;
    Tensor out; /* A trace has none. */
    double *numbers;
    Route route;
    bool is_rehearsal; /* Only the product's table is made. */
    Size most_blocks;  /* Of the product. */
    View **a, **b, **made;
    Size *first_tasks; /* Of each of the product's blocks, or of each sector of a trace; then their count. */
    Size owner_count, patch_rows;
    double (*traces)[8]; /* What each task of a trace has found. */
} Job;

/* The block or sector that a task belongs to. `index` becomes the task's number within it. */
INLINE Size owner_of_task(const Job *job, Size *index) {
    Size owner = 0;
    for (Size end = job->owner_count; end - owner > 1;) {
        Size middle = (owner + end) / 2;
        job->first_tasks[middle] <= *index ? (owner = middle) : (end = middle);
    }
    return *index -= job->first_tasks[owner], owner;
}

/* ---- Traces ---- */

/* Some rows' share of the traces; and the real parts of their diagonal, if those are wanted. */
static void trace_task(Work work, void *input, Size task) {
    const Job *job = input;
    const Contraction *c = job->c;
    Size index = task, sector = owner_of_task(job, &index), top = index * TRACED_ROWS, first_state = top;
    Size count = MIN(TRACED_ROWS, job->rows.sizes[sector] - top);
    for (Size before = 0; c->more && before < sector; before++) first_state += job->rows.sizes[before];
    memset(job->traces[task], 0, sizeof *job->traces);
    FOR_EACH_TERM(0, sector) {
        if (y->place.right != sector) continue;
        Work own = work;
        Size length = x->matrix.columns;
        Matrix rows = take_matrix(&own, count, length), columns = take_matrix(&own, count, length);
        copy(own, rows, 1, block(x->matrix, top, 0, count, length));
        copy(own, columns, 1, block(adjoint(y->matrix), top, 0, count, length));
        double *trace = job->traces[task] + 4 * x->place.qubit + 2 * y->place.qubit;
        for (Size i = 0; i < count; i++) {
            Complex z = dot(length, at(columns, i, 0), at(rows, i, 0));
            trace[0] += z.re, trace[1] += z.im;
            if (c->more && x->place.qubit == y->place.qubit) job->numbers[c->more + first_state + i] += z.re;
        }
    }
}

static void find_traces(Work work, Job *job) {
    Size count = 0;
    job->first_tasks = (Size *)take_doubles(&work, job->rows.count + 1);
    for (Size sector = 0; sector < job->rows.count; sector++)
        job->first_tasks[sector] = count, count += DIVIDE_UP(job->rows.sizes[sector], TRACED_ROWS);
    job->first_tasks[job->owner_count = job->rows.count] = count;
    job->traces = (void *)take_doubles(&work, 8 * count);
    if (job->first->entry_count < 2 * PASS_SHARED_FROM) work.may_share = false;
    share(work, count, trace_task, job);
    for (Size task = 0; task < count; task++)
        for (int i = 0; i < 8; i++) job->numbers[i] += job->traces[task][i];
}

/* ---- Products ---- */

/* No product has more blocks than it has places, or than it has terms. Few places are not worth the count. */
static Size most_product_blocks(const Contraction *c, const Table *a, const Table *b, Size place_count) {
    if (c->how & TRACED) return 0;
    if (c->how & FILLED || place_count <= FEW_PLACES) return place_count;
    Size count = 0, *in_sector = calloc(MAX(b->left_count, b->right_count), sizeof(Size));
    if (!in_sector) return place_count;
    for (const Place *y = places(b); y < places(b) + b->block_count; y++)
        in_sector[c->how & ADJOINT_B ? y->right : y->left]++;
    for (const Place *x = places(a); x < places(a) + a->block_count; x++)
        count += 2 * in_sector[c->how & ADJOINT_A ? x->left : x->right];
    return free(in_sector), MAX(1, MIN(count, place_count));
}

/* The product has the blocks that some term adds to, or else one of zeros. If it is FILLED, it has all. */
static bool lay_out_product(Work work, Job *job) {
    const Contraction *c = job->c;
    Tensor *out = &job->out;
    Size height = job->rows.count, width = job->columns.count;
    bool *is_there = (bool *)take_doubles(&work, width), *end = is_there + width;
    Table *t = out->table = (Table *)take_doubles(&work, 2 * job->most_blocks + height + width + 2);
    *t = (Table){height, width};
    memcpy(t->lists, job->rows.sizes, height * sizeof(int32_t));
    memcpy(t->lists + height, job->columns.sizes, width * sizeof(int32_t));
    for (Size sector = 0; sector < height; sector++)
        for (int u = 0; u < 2; u++) {
            memset(is_there, c->how & FILLED ? true : false, width);
            FOR_EACH_TERM(u, sector) is_there[y->place.right] = true;
            for (bool *next = is_there; (next = memchr(next, true, end - next)); next++)
                places(t)[t->block_count++] = (Place){sector, u, next - is_there};
        }
    if (!t->block_count) places(t)[t->block_count++] = (Place){0};
    measure_tensor(out, table_bytes(t));
    Tensor placed = *out;
    if (job->is_rehearsal) placed.entry_count = 0;
    void *data = allocate_data(tensor_bytes(placed.entry_count, out->left, *t));
    if (!data) return false;
    place_tensor(&placed, data, *t);
    placed.entry_count = out->entry_count, *out = placed;
    return memcpy(out->table, t, table_bytes(t));
}

/* The block that is this one's adjoint, if the product is Hermitian. On the diagonal, that is itself. */
static View *mirror_of(const Job *job, View *z) {
    if (!(job->c->how & HERMITIAN)) return NULL;
    Place p = z->place;
    if (p.left == p.right) return z;
    FOR_EACH_VIEW(m, job->made, p.right)
        if (m->place.qubit == p.qubit && m->place.right == p.left) return m;
    return NULL;
}

INLINE bool is_uncut(Matrix m) { return m.rows * m.columns <= UNCUT_ENTRIES; }

/* The rows of a block's patches. All but the last have as many. */
INLINE Size rows_of_patches(const Job *job, Matrix m) {
    return ROUND_UP(DIVIDE_UP(m.rows, DIVIDE_UP(m.rows, job->patch_rows)), LEAST_PATCH_ROWS);
}

/* A block that is its own mirror has one more patch in each column of them: the square on its diagonal. */
static Size patch_count(const Job *job, View *z) {
    View *mirror = mirror_of(job, z);
    Matrix m = z->matrix;
    if (mirror && mirror < z) return 0;
    if (is_uncut(m)) return 1;
    return DIVIDE_UP(m.columns, PATCH_COLUMNS) * (DIVIDE_UP(m.rows, rows_of_patches(job, m)) + (mirror == z));
}

/* Of a Hermitian product, only the upper half is multiplied out, and of a UNIT nothing: that is the
 * identity, in the blocks that the product would have. */
static void patch_task(Work work, void *input, Size index) {
    const Job *job = input;
    const Contraction *c = job->c;
    View *z = *job->made + owner_of_task(job, &index), *mirror = mirror_of(job, z);
    Size top = 0, left = 0, rows = z->matrix.rows, columns = z->matrix.columns;
    int u = z->place.qubit, how = mirror == z ? UPPER : SET;
    if (!is_uncut(z->matrix)) {
        Size across = DIVIDE_UP(columns, PATCH_COLUMNS), height = rows_of_patches(job, z->matrix);
        top = index / across * height, left = index % across * PATCH_COLUMNS;
        columns = MIN(PATCH_COLUMNS, columns - left);
        how = top < rows ? PACKED : PACKED | UPPER;
        if (how & UPPER)
            top = left, rows = columns;
        else
            rows = MIN(height, (mirror == z ? left : rows) - top);
        if (rows <= 0) return;
    }

    Matrix sum = take_zeros(&work, rows, columns), term = take_matrix(&work, rows, columns);
    if (c->how & UNIT && z->place.left == z->place.right)
        for (Size i = MAX(top, left); i < MIN(top + rows, left + columns); i++)
            *at(sum, i - top, i - left).re = 1;
    FOR_EACH_TERM(u, z->place.left) {
        if (y->place.right != z->place.right || c->how & UNIT) continue;
        Size depth = x->matrix.columns;
        multiply(work, term, how, block(x->matrix, top, 0, rows, depth),
                 block(y->matrix, 0, left, depth, columns));
        add_to(sum.rows * sum.down, sum.first, (Complex){WEIGHT(u)[0], WEIGHT(u)[1]}, term.first);
    }
    for (Size i = 0; how & UPPER && i < rows; i++)
        for (Size j = 0; j < i; j++) set(at(sum, i, j), 0, bar(get(at(sum, j, i), 0)));
    copy(work, block(z->matrix, top, left, rows, columns), c->factor, sum);
    if (mirror && !(how & UPPER))
        copy(work, block(mirror->matrix, left, top, columns, rows), c->factor, adjoint(sum));
}

/* The real part of the trace of a Hermitian product. */
static double trace_of(View *z, View *end) {
    double total = 0;
    for (; z < end; z++) {
        double trace = 0;
        for (Size i = 0; z->place.left == z->place.right && i < z->matrix.rows; i++)
            trace += *at(z->matrix, i, i).re;
        total += trace;
    }
    return total;
}

/* Patches that lie side by side share their pages. If they met a fresh one, each would wait for it. */
static void touch_product_range(Work work, void *input, Size start, Size stop) {
    for (Size i = start; i < stop; i += 4096 / sizeof(Real)) ((Real *)input)[i] = 0;
}

static void rescale_product_range(Work work, void *input, Size start, Size stop) {
    const Job *job = input;
    Real *reals = job->out.data, factor = job->numbers[0];
    for (Size i = start; i < stop; i++) reals[i] *= factor;
}

static void fill_product(Work work, Job *job) {
    Size count = 0, block_count = job->out.table->block_count;
    Size real_count = 2 * job->out.entry_count, page_reals = HUGE_PAGE_BYTES / sizeof(Real);
    job->made = view_blocks(&work, &job->out, false);
    job->first_tasks = (Size *)take_doubles(&work, block_count + 1);
    Size rows_in_all = DIVIDE_UP(job->out.entry_count, PATCH_COLUMNS * (job->c->how & HERMITIAN ? 2 : 1));
    job->patch_rows = PATCH_ROWS;
    if (work.may_share) {
        job->patch_rows = piece_size(work, DIVIDE_UP(rows_in_all, 3), LEAST_PATCH_ROWS, PATCH_ROWS);
        if (real_count >= 16 * page_reals)
            share_range(work, real_count, page_reals, 1, touch_product_range, job->out.data);
    }
    for (Size i = 0; i < block_count; i++)
        job->first_tasks[i] = count, count += patch_count(job, *job->made + i);
    job->first_tasks[job->owner_count = block_count] = count;
    share(work, count, patch_task, job);
    if (!(job->c->how & RESCALED)) return;
    double trace = trace_of(*job->made, job->made[job->rows.count]);
    job->numbers[0] = (Real)(trace > 1e-12 ? 1 / trace : 0); /* That is LEAST_WEIGHT in environment.py. */
    share_range(work, real_count, LANES, 1, rescale_product_range, job);
}

/* ---- Schmidt weights ---- */

/* Of two environments that have blocks only on their diagonals. The first number says if one was singular. */
static void weigh_sectors(Work work, Job *job) {
    const Contraction *c = job->c;
    WeighedSector *sectors = (void *)take_doubles(&work, job->rows.count * sizeof *sectors / sizeof(double));
    double *weights = job->numbers + c->more;
    Size count = 0;
    for (Size sector = 0; sector < job->rows.count; sector++)
        FOR_EACH_TERM(0, sector) {
            if (y->place.left != sector || y->place.right != sector) continue;
            Size n = x->matrix.rows, place = count++; /* The largest start first. */
            for (; place > 0 && sectors[place - 1].left.rows < n; place--) sectors[place] = sectors[place - 1];
            Work own = take_work(&work, own_sector_doubles(n));
            sectors[place] = (WeighedSector){x->matrix, y->matrix, weights, own};
            weights += n;
        }
    share(work, count, weigh_sector_task, sectors);
    for (Size i = 0; i < count; i++) job->numbers[0] += sectors[i].is_singular;
}

/* ---- Draws of samples ---- */

/* Each shot has a vector for either value of the qubit. Draw one, and put it first, with length 1. Halves of
 * a vector stand in for real and imaginary parts, which leaves the real part of an overlap as it is. */
static Route draw(Real *closed, Real *branches, Size shots, Size n, double *chances) {
    Matrix x = {{branches, branches + n}, .down = 2 * n}, y = {{closed, closed + n}, .down = 2 * n};
    for (Size k = 0; k < shots; k++) {
        double zero = MAX(0, dot(n, at(x, 2 * k, 0), at(y, 2 * k, 0)).re);
        double one = MAX(0, dot(n, at(x, 2 * k + 1, 0), at(y, 2 * k + 1, 0)).re);
        Row taken = at(x, 2 * k + (Size)(chances[k] = chances[k] * (zero + one) < one), 0);
        double weight = squared_norm(n, taken);
        scale_into(n, at(x, 2 * k, 0), weight > 0 ? 1 / sqrt(weight) : 0, taken);
    }
    return SUCCESS;
}

/* ---- One contraction of any kind ---- */

static void contract_task(Work work, void *input, Size unused) {
    Job *job = input;
    const Contraction *c = job->c;
    job->a = view_blocks(&work, job->first, c->how & ADJOINT_A);
    job->b = view_blocks(&work, job->second, c->how & ADJOINT_B);
    job->route = SUCCESS;
    if (c->how & TRACED) {
        if (!job->is_rehearsal) (c->how & WEIGHED ? weigh_sectors : find_traces)(work, job);
        return;
    }
    if (!lay_out_product(work, job))
        job->route = OUT_OF_MEMORY;
    else if (!job->is_rehearsal)
        fill_product(work, job);
}

static Size largest_sector(Bond bond) {
    Size largest = 0;
    for (Size i = 0; i < bond.count; i++) largest = MAX(largest, bond.sizes[i]);
    return largest;
}

/* With `scratch_bytes` this is a rehearsal: it reads no entry, gives the product only its table, and says
 * how much scratch memory the real one takes. */
Route contract(const Contraction *c, const Tensor *tensors, Tensor *out, double *numbers, bool may_share,
               Size *scratch_bytes) {
    if (!IS_SINGLE && c->how & SINGLE)
        return contract_in_single(c, tensors, out, numbers, may_share, scratch_bytes);
    Tensor first = tensors[c->a], second = tensors[c->b];
    if (c->how & DRAWN)
        return scratch_bytes ? SUCCESS
                             : draw(first.data, second.data, first.left, first.right, numbers + c->more);
    bool turns_a = c->how & ADJOINT_A, turns_b = c->how & ADJOINT_B;
    Bond rows = bond_of(&first, turns_a), inner = bond_of(&first, !turns_a),
         columns = bond_of(&second, !turns_b);
    if (!are_alike(inner, bond_of(&second, turns_b))) return MISFIT;
    if (c->how & (TRACED | HERMITIAN) && !are_alike(rows, columns)) return MISFIT;

    /* The tables, what the tasks of a trace find, and the factors if they have the other precision. */
    Size most_blocks = most_product_blocks(c, first.table, second.table, 2 * rows.count * columns.count);
    Size blocks = first.table->block_count + second.table->block_count + most_blocks;
    Size for_tables = 24 * blocks + 6 * (rows.count + inner.count + columns.count) + 384;
    Size doubles = for_tables + 9 * (rows.size / TRACED_ROWS + rows.count);
    if (first.is_single != IS_SINGLE) doubles += doubles_of(2 * first.entry_count);
    if (second.is_single != IS_SINGLE) doubles += doubles_of(2 * second.entry_count);
    /* A task takes two matrices. An uncut block is no larger than a whole patch, though it may be wider. */
    Size height = largest_sector(rows), depth = largest_sector(inner), width = largest_sector(columns);
    Size patch_doubles = MIN(matrix_doubles(height, width), matrix_doubles(PATCH_ROWS, PATCH_COLUMNS));
    Size task_doubles = 2 * (c->how & TRACED ? matrix_doubles(TRACED_ROWS, depth) : patch_doubles);
    if (c->how & WEIGHED) {
        task_doubles = weighing_task_doubles(height);
        for (Size i = 0; i < rows.count; i++) {
            Size n = rows.sizes[i];
            doubles += own_sector_doubles(n);
            if (n <= SMALL_SECTOR) task_doubles = MAX(task_doubles, passing_doubles(n));
        }
    }
    if (scratch_bytes) {
        *scratch_bytes = work_bytes(doubles, task_doubles);
        doubles = for_tables, task_doubles = 0, first.is_single = second.is_single = IS_SINGLE;
    }
    Work work;
    may_share &= (double)first.entry_count * width >= SHARED_FROM;
    if (!begin_work(&work, doubles, task_doubles, may_share)) return OUT_OF_MEMORY;
    Job job = {c, &first, &second, rows, columns, .numbers = numbers, .is_rehearsal = scratch_bytes, most_blocks};
    Route route = fits(work, contract_task, &job, 0) ? job.route : OUT_OF_MEMORY;
    end_work();
    if (route != SUCCESS) return free_data(job.out.data), route;
    return *out = job.out, SUCCESS;
}
