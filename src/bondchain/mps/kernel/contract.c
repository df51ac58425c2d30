/* A reading's arithmetic: the product of two tensors in blocks, or its trace. See environment.py.
 *
 *     out[a, u, b] = factor * sum over s, t and m of weights[u][s][t] A[a, s, m] B[m, t, b]
 */

#define LEAST_TRACE 1e-12 /* As LEAST_WEIGHT in environment.py. */

typedef struct {
    Place place;
    Matrix matrix;
} View; /* Of one block. A list of them ends with one that has no rows. */

typedef struct {
    Size size, count;
    const int32_t *sizes; /* Of its sectors. */
} Bond;

INLINE Bond bond_of(const Tensor *t, bool is_right) {
    if (is_right) return (Bond){t->right, t->table->right_count, right_sizes(t->table)};
    return (Bond){t->left, t->table->left_count, t->table->lists};
}
INLINE bool are_alike(Bond a, Bond b) { return a.count == b.count && !memcmp(a.sizes, b.sizes, 4 * a.count); }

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
    }
    return views[count] = (View){0}, views;
}

/* A term is a block x of A and a block y of B that meet in a sector, and whose weight for u is not zero. */
#define WEIGHT(u) c->weights[u][x->place.qubit][y->place.qubit]
#define FOR_EACH_TERM(u, is_x_wanted)                                                                        \
    for (View *x = a; x->matrix.rows; x++)                                                                   \
        for (View *y = b; (is_x_wanted) && y->matrix.rows; y++)                                              \
            if (x->place.right == y->place.left && (WEIGHT(u)[0] || WEIGHT(u)[1]))

/* Add the trace of x y, and perhaps each real part of its diagonal. All sums are in double precision. */
static void add_trace(double *trace, double *diagonal, Matrix x, Matrix y) {
    for (Size i = 0; i < x.rows; i++) {
        double re = 0, im = 0;
        for (Size k = 0; k < x.columns; k++) {
            Complex p = get(at(x, i, k), 0), q = get(at(y, k, i), 0);
            double p_im = p.im * x.sign, q_im = q.im * y.sign;
            re += (double)p.re * q.re - p_im * q_im, im += p.re * q_im + p_im * q.re;
        }
        trace[0] += re, trace[1] += im;
        if (diagonal) diagonal[i] += re;
    }
}

static void take_traces(const Contraction *c, View *a, View *b, Bond rows, double *numbers) {
    FOR_EACH_TERM(0, true) {
        double *diagonal = c->diagonal && x->place.qubit == y->place.qubit ? numbers + c->diagonal : NULL;
        for (Size sector = 0; diagonal && sector < x->place.left; sector++) diagonal += rows.sizes[sector];
        if (x->place.left == y->place.right)
            add_trace(numbers + 4 * x->place.qubit + 2 * y->place.qubit, diagonal, x->matrix, y->matrix);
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
        Complex weight = {WEIGHT(place.qubit)[0], WEIGHT(place.qubit)[1]};
        multiply(work, term, how, x->matrix, y->matrix),
            add_to(sum.rows * sum.down, sum.first, weight, term.first);
    }
    copy(work, out, c->factor, how == UPPER ? adjoint(sum) : sum);
    double trace = 0;
    for (Size i = 0; how == UPPER && i < out.rows; trace += *at(out, i, i).re, i++)
        copy(work, block(out, i, i, 1, out.rows - i), c->factor, block(sum, i, i, 1, out.rows - i));
    return trace;
}

Route contract(const Contraction *c, const Tensor *tensors, Tensor *out, double *numbers, bool may_share) {
    const Tensor *first = tensors + c->a, *second = tensors + c->b;
    bool turns_a = c->how & ADJOINT_A, turns_b = c->how & ADJOINT_B;
    Bond rows = bond_of(first, turns_a), columns = bond_of(second, !turns_b);
    if (!are_alike(bond_of(first, !turns_a), bond_of(second, turns_b))) return MISFIT;
    if (c->how & (TRACED | HERMITIAN) && !are_alike(rows, columns)) return MISFIT;
    Size entries = first->entry_count + second->entry_count + 2 * rows.size * (columns.size + 2 * LANES);
    Size blocks = first->table->block_count + second->table->block_count + 2 * rows.count * columns.count;
    Work work;
    if (!begin_work(&work, 2 * entries + 20 * blocks + first->left + second->left + 256, 0, may_share))
        return OUT_OF_MEMORY;
    View *a = view_blocks(&work, first, turns_a), *b = view_blocks(&work, second, turns_b);
    if (c->how & TRACED) return take_traces(c, a, b, rows, numbers), end_work(), BY_GRAM;
    if (!lay_out_product(work, c, a, b, rows, columns, out)) return end_work(), OUT_OF_MEMORY;
    double trace = 0;
    for (View *view = view_blocks(&work, out, false); view->matrix.rows; view++)
        trace += fill_block(work, c, a, b, view->place, view->matrix);
    Real *reals = out->data, factor = numbers[0] = (Real)(trace > LEAST_TRACE ? 1 / trace : 0);
    for (Size i = 0; c->how & RESCALED && i < 2 * out->entry_count; i++) reals[i] *= factor;
    return end_work(), BY_GRAM;
}
