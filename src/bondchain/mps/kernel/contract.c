/* A reading's arithmetic: the product of two tensors in blocks, or its trace. See environment.py.
 *
 *     out[a, u, b] = factor * sum over s, t and m of weights[u][s][t] A[a, s, m] B[m, t, b] */

typedef struct {
    Place place;
    Matrix matrix;
} View; /* Of one block. A list of them ends with one that has no rows. */

static View *view_blocks(Work *work, const Tensor *t, bool is_adjoint) {
    const Real *reals = as_reals(work, t->data, t->is_single, 2 * t->entry_count);
    Size count = t->table->block_count;
    View *views = (View *)take_doubles(work, (count + 1) * sizeof(View) / sizeof(double));
    Block *blocks = (Block *)take_doubles(work, count * sizeof(Block) / sizeof(double));
    list_blocks(t->table, blocks, (Block **)take_doubles(work, t->table->left_count + 1));
    for (Size i = 0; i < count; i++) {
        Place p = places(t->table)[i];
        Matrix m = view(reals, blocks[i].offset, blocks[i].rows, blocks[i].columns, blocks[i].down);
        views[i] = is_adjoint ? (View){{p.right, p.qubit, p.left}, adjoint(m)} : (View){p, m};
    }
    return views[count] = (View){0}, views;
}

/* A term is a block x of A and a block y of B that meet in a sector, and whose weight for u is not zero. */
#define WEIGHT(u) c->weights[u][x->place.qubit][y->place.qubit]
#define FOR_EACH_TERM(u, is_x_wanted)                                                                        \
    for (View *x = a; x->matrix.rows; x++)                                                                   \
        for (View *y = b; (is_x_wanted) && y->matrix.rows; y++)                                              \
            if (x->place.right == y->place.left && (WEIGHT(u)[0] || WEIGHT(u)[1]))

/* Add the trace of x y; and the real parts of its diagonal, if they are wanted and the two qubits agree. */
static void add_trace(Work work, const Contraction *c, View *x, View *y, Bond bond, double *numbers) {
    Size top = 0, count = x->matrix.rows, length = x->matrix.columns;
    for (Size sector = 0; sector < x->place.left; sector++) top += bond.sizes[sector];
    double *trace = numbers + 4 * x->place.qubit + 2 * y->place.qubit;
    Matrix rows = take_matrix(&work, count, length), columns = take_matrix(&work, count, length);
    copy(work, rows, 1, x->matrix), copy(work, columns, 1, adjoint(y->matrix));
    for (Size i = 0; i < count; i++) {
        Complex z = dot(length, at(columns, i, 0), at(rows, i, 0));
        trace[0] += z.re, trace[1] += z.im;
        if (c->more && x->place.qubit == y->place.qubit) numbers[c->more + top + i] += z.re;
    }
}

/* The product has the blocks that some term adds to, or else one of zeros. If it is FILLED, it has all. */
static bool lay_out_product(Work work, const Contraction *c, View *a, View *b, Bond rows, Bond columns,
                            Tensor *out, bool is_rehearsal) {
    Size width = columns.count, count = 2 * rows.count * width;
    bool *is_there = memset(take_doubles(&work, count), c->how & FILLED ? true : false, count);
    for (int u = 0; u < 2; u++)
        FOR_EACH_TERM(u, true) is_there[(2 * x->place.left + u) * width + y->place.right] = true;
    is_there[0] |= !memchr(is_there, true, count);
    Table *t = out->table = (Table *)take_doubles(&work, 3 * count + 3);
    *t = (Table){rows.count, width};
    memcpy(t->lists, rows.sizes, rows.count * sizeof(int32_t));
    memcpy(t->lists + rows.count, columns.sizes, width * sizeof(int32_t));
    for (Size i = 0; i < count; i++)
        if (is_there[i]) places(t)[t->block_count++] = (Place){i / width / 2, i / width % 2, i % width};
    measure_tensor(out, table_bytes(t));
    Tensor placed = *out;
    if (is_rehearsal) placed.entry_count = 0;
    void *data = allocate_data(tensor_bytes(placed.entry_count, out->left, *t));
    if (!data) return false;
    place_tensor(&placed, data, *t);
    placed.entry_count = out->entry_count, *out = placed;
    return memcpy(out->table, t, table_bytes(t));
}

/* Of a Hermitian block, only the upper half is multiplied out, and of a UNIT nothing: that is the identity,
 * in the blocks that the product would have. Returns the real part of the block's trace. */
static double fill_block(Work work, const Contraction *c, View *a, View *b, Place place, Matrix out) {
    Matrix sum = take_zeros(&work, out.rows, out.columns), term = take_matrix(&work, out.rows, out.columns);
    int u = place.qubit, how = c->how & HERMITIAN && place.left == place.right ? UPPER : SET;
    for (Size i = 0; c->how & UNIT && place.left == place.right && i < sum.rows; i++) *at(sum, i, i).re = 1;
    FOR_EACH_TERM(u, x->place.left == place.left && !(c->how & UNIT)) {
        if (y->place.right != place.right) continue;
        multiply(work, term, how, x->matrix, y->matrix);
        add_to(sum.rows * sum.down, sum.first, (Complex){WEIGHT(u)[0], WEIGHT(u)[1]}, term.first);
    }
    double trace = 0;
    for (Size i = 0; how == UPPER && i < sum.rows; trace += *at(sum, i, i).re, i++)
        for (Size j = 0; j < i; j++) set(at(sum, i, j), 0, bar(get(at(sum, j, i), 0)));
    return copy(work, out, c->factor, sum), trace;
}

/* Each shot has a vector for either value of the qubit. Draw one, and put it first, with length 1. Halves of
 * a vector stand in for real and imaginary parts, which leaves the real part of an overlap as it is. */
static Route draw(Real *closed, Real *branches, Size shots, Size n, double *chances) {
    Matrix x = {{branches, branches + n}, .down = 2 * n}, y = {{closed, closed + n}, .down = 2 * n};
    for (Size k = 0; k < shots; k++) {
        double zero = MAX(0, dot(n, at(x, 2 * k, 0), at(y, 2 * k, 0)).re);
        double one = MAX(0, dot(n, at(x, 2 * k + 1, 0), at(y, 2 * k + 1, 0)).re);
        Row taken = at(x, 2 * k + (Size)(chances[k] = chances[k] * (zero + one) < one), 0);
        scale_into(n, at(x, 2 * k, 0), 1 / sqrt(squared_norm(n, taken) + 1e-300), taken);
    }
    return SUCCESS;
}

typedef struct {
    const Contraction *c;
    const Tensor *first, *second;
    Bond rows, columns;
    Tensor out; /* A trace has none. */
    double *numbers;
    Route route;
    bool is_rehearsal; /* Only the product's table is made. */
} Job;

static void contract_task(Work work, void *input, Size unused) {
    Job *job = input;
    const Contraction *c = job->c;
    Tensor *out = &job->out;
    View *a = view_blocks(&work, job->first, c->how & ADJOINT_A);
    View *b = view_blocks(&work, job->second, c->how & ADJOINT_B);
    job->route = SUCCESS;
    if (c->how & TRACED) {
        FOR_EACH_TERM(0, !job->is_rehearsal) {
            if (x->place.left == y->place.right) add_trace(work, c, x, y, job->rows, job->numbers);
        }
        return;
    }
    if (!lay_out_product(work, c, a, b, job->rows, job->columns, out, job->is_rehearsal)) {
        job->route = OUT_OF_MEMORY;
        return;
    }
    if (job->is_rehearsal) return;
    double trace = 0;
    for (View *z = view_blocks(&work, out, false); z->matrix.rows; z++)
        trace += fill_block(work, c, a, b, z->place, z->matrix);
    /* The limit is LEAST_WEIGHT in environment.py. */
    Real *reals = out->data, factor = job->numbers[0] = (Real)(trace > 1e-12 ? 1 / trace : 0);
    for (Size i = 0; c->how & RESCALED && i < 2 * out->entry_count; i++) reals[i] *= factor;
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

    /* The tables; the factors, if they have the other precision; and two matrices as large as any block. */
    Size blocks = first.table->block_count + second.table->block_count + 2 * rows.count * columns.count;
    Size for_tables = 24 * blocks + first.table->left_count + second.table->left_count + rows.count + 256;
    Size doubles = for_tables + 2 * matrix_doubles(largest_sector(rows),
                                                   largest_sector(c->how & TRACED ? inner : columns));
    if (first.is_single != IS_SINGLE) doubles += doubles_of(2 * first.entry_count);
    if (second.is_single != IS_SINGLE) doubles += doubles_of(2 * second.entry_count);
    if (scratch_bytes) {
        *scratch_bytes = work_bytes(doubles, 0);
        doubles = for_tables, first.is_single = second.is_single = IS_SINGLE;
    }
    Work work;
    if (!begin_work(&work, doubles, 0, may_share)) return OUT_OF_MEMORY;
    Job job = {c, &first, &second, rows, columns, .numbers = numbers, .is_rehearsal = scratch_bytes};
    Route route = fits(work, contract_task, &job, 0) ? job.route : OUT_OF_MEMORY;
    end_work();
    if (route != SUCCESS) return free_data(job.out.data), route;
    return *out = job.out, SUCCESS;
}
