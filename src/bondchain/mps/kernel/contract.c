/* A reading's arithmetic: the product of two tensors in blocks, or its trace. See environment.py.
 *
 *     out[a, u, b] = factor * sum over s, t and m of weights[u][s][t] A[a, s, m] B[m, t, b]
 */

typedef struct {
    Place place;
    Matrix matrix;
    Size top, left; /* Where it begins in its two bonds, before any adjoint. */
} View;             /* Of one block. A list of them ends with one that has no rows. */

static View *view_blocks(Work *work, const Tensor *t, bool is_adjoint) {
    const Real *reals = as_reals(work, t->data, t->is_single, 2 * t->entry_count);
    Size count = t->table->block_count;
    View *views = (View *)take_doubles(work, (count + 1) * sizeof(View) / sizeof(double));
    Block *blocks = (Block *)take_doubles(work, count * sizeof(Block) / sizeof(double));
    list_blocks(t->table, blocks, (Block **)take_doubles(work, t->table->left_count + 1));
    for (Size i = 0; i < count; i++) {
        Place p = places(t->table)[i];
        Matrix m = interleaved(reals + 2 * blocks[i].offset, blocks[i].rows, blocks[i].columns);
        m.down = 2 * blocks[i].down;
        views[i] = is_adjoint ? (View){{p.right, p.qubit, p.left}, adjoint(m)} : (View){p, m};
        while (p.left-- > 0) views[i].top += t->table->lists[p.left];
        while (p.right-- > 0) views[i].left += right_sizes(t->table)[p.right];
    }
    return views[count] = (View){0}, views;
}

/* A copy whose real and imaginary parts lie apart. */
static Matrix split_copy(Work *work, Matrix m) {
    Matrix split = take_matrix(work, m.rows, m.columns);
    return copy(*work, split, 1, m), split;
}

INLINE Complex weight_of(const Contraction *c, int u, int s, int t) {
    return (Complex){c->weights[u][s][t][0], c->weights[u][s][t][1]};
}

/* A term is a block x of A and a block y of B that meet in a sector, and whose weight for u is not zero. */
#define WEIGHT(u) weight_of(c, u, x->place.qubit, y->place.qubit)
#define FOR_EACH_TERM(u, is_x_wanted)                                                                        \
    for (View *x = a; x->matrix.rows; x++)                                                                   \
        for (View *y = b; (is_x_wanted) && y->matrix.rows; y++)                                              \
            if (x->place.right == y->place.left && (WEIGHT(u).re || WEIGHT(u).im))

/* Add the trace of x y; and the real parts of its diagonal, if they are wanted and the two qubits agree. */
static void add_trace(Work work, const Contraction *c, View *x, View *y, double *numbers) {
    double *trace = numbers + 4 * x->place.qubit + 2 * y->place.qubit;
    Matrix rows = x->matrix, columns = adjoint(y->matrix);
    bool agree = x->place.qubit == y->place.qubit, is_real = agree && c->how & HERMITIAN;
    if (is_real) /* It is then a sum over all the reals of each row, whichever are taken for imaginary parts.
                  */
        rows.first.im += rows.columns - 1, columns.first.im += rows.columns - 1;
    else
        rows = split_copy(&work, rows), columns = split_copy(&work, columns);
    for (Size i = 0; i < rows.rows; i++) {
        Complex z = dot(rows.columns, at(columns, i, 0), at(rows, i, 0));
        trace[0] += z.re, trace[1] += is_real ? 0 : z.im;
        if (c->more && agree) numbers[c->more + x->top + i] += z.re;
    }
}

/* The product has the blocks that some term adds to, or else one of zeros. */
static bool lay_out_product(Work work, const Contraction *c, View *a, View *b, Bond rows, Bond columns,
                            Tensor *out) {
    Size width = columns.count, count = 2 * rows.count * width;
    bool *is_there = memset(take_doubles(&work, count), 0, count);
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
    return allocate(out, rows.count, width, t->block_count) && memcpy(out->table, t, table_bytes(t));
}

/* Of a Hermitian block, only the upper half is multiplied out. Returns the real part of its trace. */
static double fill_block(Work work, const Contraction *c, View *a, View *b, Place place, Matrix out) {
    Matrix sum = take_matrix(&work, out.rows, out.columns), term = take_matrix(&work, out.rows, out.columns);
    int how = c->how & HERMITIAN && place.left == place.right ? UPPER : SET;
    clear(sum.rows * sum.down, sum.first);
    FOR_EACH_TERM(place.qubit, x->place.left == place.left) {
        if (y->place.right != place.right) continue;
        multiply(work, term, how, x->matrix, y->matrix);
        add_to(sum.rows * sum.down, sum.first, WEIGHT(place.qubit), term.first);
    }
    double trace = 0;
    for (Size i = 0; how == UPPER && i < sum.rows; trace += *at(sum, i, i).re, i++)
        for (Size j = 0; j < i; j++) set(at(sum, i, j), 0, bar(get(at(sum, j, i), 0)));
    return copy(work, out, c->factor, sum), trace;
}

/* Row 2k + u is row k times the site, whose qubit is turned by the weights and then has the value u.
 * With a symmetry each row lies in one sector, so a block meets only the few rows that live in its own. */
static Matrix carry_rows(Work *work, const Contraction *c, Matrix rows, View *blocks, Size bond) {
    Matrix out = take_matrix(work, 2 * rows.rows, bond), term = take_matrix(work, rows.rows, bond);
    Matrix live = take_matrix(work, rows.rows, rows.columns);
    Size *origins = (Size *)take_doubles(work, rows.rows);
    clear(out.rows * out.down, out.first);
    for (View *y = blocks; y->matrix.rows; y++) {
        live.rows = 0, live.columns = y->matrix.rows, term.columns = y->matrix.columns;
        for (Size k = 0; k < rows.rows; k++)
            if (squared_norm(live.columns, at(rows, k, y->top)))
                scale_into(live.columns, at(live, live.rows, 0), 1, at(rows, k, y->top)),
                    origins[live.rows++] = k;
        if ((term.rows = live.rows)) multiply(*work, term, SET, live, y->matrix);
        for (Size i = 0; i < 2 * live.rows; i++)
            add_to(term.columns, at(out, 2 * origins[i / 2] + i % 2, y->left),
                   weight_of(c, 0, i % 2, y->place.qubit), at(term, i / 2, 0));
    }
    return out;
}

/* Each row's number is a chance, and is replaced by the bit that it draws. The old lengths follow. */
static void draw_bits(Work work, const Contraction *c, View *a, View *site, View *half, Matrix out,
                      double *numbers) {
    Matrix rows = split_copy(&work, a->matrix), branches = carry_rows(&work, c, rows, site, out.columns);
    Matrix closed = half ? carry_rows(&work, c, rows, half, out.columns) : branches;
    for (Size k = 0, n = out.columns; k < rows.rows; k++) {
        double zero = MAX(0, dot(n, at(branches, 2 * k, 0), at(closed, 2 * k, 0)).re);
        double one = MAX(0, dot(n, at(branches, 2 * k + 1, 0), at(closed, 2 * k + 1, 0)).re);
        Row taken = at(branches, 2 * k + (Size)(numbers[k] = numbers[k] * (zero + one) < one), 0);
        double length = numbers[rows.rows + k] = sqrt(squared_norm(n, taken));
        scale_into(n, at(branches, k, 0), length ? 1 / length : 0, taken);
    }
    copy(work, out, 1, block(branches, 0, 0, out.rows, out.columns));
}

Route contract(const Contraction *c, const Tensor *tensors, Tensor *out, double *numbers, bool may_share) {
    const Tensor *first = tensors + c->a, *second = tensors + c->b;
    const Tensor *third = tensors + c->c; /* The right half for a draw. Otherwise it is the second again. */
    bool turns_a = c->how & ADJOINT_A, turns_b = c->how & ADJOINT_B;
    Bond rows = bond_of(first, turns_a), columns = bond_of(second, !turns_b);
    bool fits = c->how & DRAWN ? first->right == second->left && third->left == second->left &&
                                     third->right == second->right
                               : are_alike(bond_of(first, !turns_a), bond_of(second, turns_b));
    if (!fits || (c->how & (TRACED | HERMITIAN) && !are_alike(rows, columns))) return MISFIT;
    Size matrices = (c->how & DRAWN ? 9 : 2) * rows.size * (MAX(second->left, second->right) + 2 * LANES);
    Size entries = first->entry_count + second->entry_count + third->entry_count + matrices;
    Size blocks = first->table->block_count + second->table->block_count + third->table->block_count +
                  2 * rows.count * columns.count;
    Work work;
    if (!begin_work(&work, 2 * entries + 24 * blocks + 3 * first->left + 2 * second->left + 512, 0,
                    may_share))
        return OUT_OF_MEMORY;
    View *a = view_blocks(&work, first, turns_a), *b = view_blocks(&work, second, turns_b);
    if (c->how & TRACED) {
        FOR_EACH_TERM(0, true) if (x->place.left == y->place.right) add_trace(work, c, x, y, numbers);
        return end_work(), BY_GRAM;
    }
    int32_t whole = columns.size;
    if (c->how & DRAWN) columns = (Bond){columns.size, 1, &whole}; /* With no terms, that is one block. */
    if (!lay_out_product(work, c, a + !!(c->how & DRAWN), b, rows, columns, out))
        return end_work(), OUT_OF_MEMORY;
    View *made = view_blocks(&work, out, false),
         *half = third != second ? view_blocks(&work, third, false) : NULL;
    if (c->how & DRAWN)
        return draw_bits(work, c, a, b, half, made->matrix, numbers + c->more), end_work(), BY_GRAM;
    double trace = 0;
    for (; made->matrix.rows; made++) trace += fill_block(work, c, a, b, made->place, made->matrix);
    /* The limit is LEAST_WEIGHT in environment.py. */
    Real *reals = out->data, factor = numbers[0] = (Real)(trace > 1e-12 ? 1 / trace : 0);
    for (Size i = 0; c->how & RESCALED && i < 2 * out->entry_count; i++) reals[i] *= factor;
    return end_work(), BY_GRAM;
}
