/* A warm split: one step of subspace iteration from the bond's old vectors, with no eigenproblem. update.py
 * has the rule and its reasons, and the same constants. */

#define WARM_FROM 4         /* States. A smaller sector is split in full. */
#define ALL_HEAD_UNTIL 128  /* In a smaller sector, every state belongs to the head. */
#define MOST_SPARE 32       /* States that start as noise. */
#define LEAST_ROTATED 32    /* At least so many of a sector's heaviest states are rotated apart, */
#define MOST_ROTATED 128    /* and at most so many, */
#define ROTATED_WEIGHT 1e-3 /* if the sector has this much of the weight. */
#define LAG_PER_LOST 0.15
#define LOST_PER_LIGHTEST 0.5
#define PROBES 4 /* A single one missed most of the lag in about one gate of a million. */
#define PANEL 32 /* Rows of a Cholesky factor that are found between two products. */

/* Gram-Schmidt in which nearly all is large products. A projection is repeated where it cancels too much.
 * It can fail on rows that are only rounding. That does no harm unless they are kept, which is checked. */
static void orthonormalise_by_halves(Work work, Matrix rows) {
    if (rows.rows <= 8) return (void)orthonormalise(work, rows, 0, rows.rows);
    Size half = ROUND_UP(rows.rows / 2, 8), n = rows.columns;
    Matrix top = block(rows, 0, 0, half, n), overlaps = take_matrix(&work, rows.rows - half, half);
    orthonormalise_by_halves(work, top);
    for (Size pass = 0, first = half; pass < 2 && first < rows.rows; pass++) {
        Matrix these = block(rows, first, 0, overlaps.rows = rows.rows - first, n);
        multiply(work, overlaps, SET, these, adjoint(top)), multiply(work, these, SUBTRACT, overlaps, top);
        for (Size j = 0; j < these.rows; j++, first++)
            if (squared_norm(half, at(overlaps, j, 0)) > 1e2 * squared_norm(n, at(these, j, 0))) break;
    }
    orthonormalise_by_halves(work, block(rows, half, 0, rows.rows - half, n));
}

/* `s->left` holds a guess for each old state, and then the spare ones. `s->head` holds the head's guesses. */
static void split_warm(Work *kept, Work work, Split *s, Size old_count, Settings settings) {
    Size n = s->matrix.columns, count = s->count = s->left.columns;
    Size usual = MAX(old_count / 3, MIN(LEAST_ROTATED, settings.max_bond / 2));
    Size rotated = MIN(settings.is_thorough ? usual * 3 / 2 : usual, MIN(old_count, MOST_ROTATED));
    s->vectors = transposed(take_matrix(kept, count, n));
    for (Size i = 0; i < s->left.rows; i++)
        for (Size j = old_count; j < count; j++)
            set(at(s->left, i, 0), j, scaled(noise(i * count + j), 1 / sqrt(s->row_weights[i] + 1e-30)));
    Matrix rows = take_matrix(&work, count, n), head = block(s->left, 0, 0, s->left.rows, s->head.rows);
    double any_weight = settings.light ? INFINITY : 0; /* Single precision is enough for a guess. */
    multiply_graded(work, head, s->matrix, adjoint(s->head), s->row_weights, any_weight);
    sum_graded(work, rows, SET, adjoint(s->left), s->matrix, s->row_weights,
               rows.columns < MIXED_FROM ? 0 : settings.light);
    for (Size i = 0; i < rotated; i++) s->weights[i] = squared_norm(n, at(rows, i, 0));
    for (Size i = 0; i < rotated && s->weight > ROTATED_WEIGHT; i++) /* One sweep of Jacobi's method. */
        for (Size j = i + 1; j < rotated; j++)
            rotate_apart(n, at(rows, i, 0), at(rows, j, 0), s->weights + i, s->weights + j, 0, 1e-15);
    orthonormalise_by_halves(work, rows);
    multiply_graded(work, s->left, s->matrix, adjoint(rows), s->row_weights, settings.lighter);
    Size *origins = sort_columns(&work, s->left, s->row_weights, s->weights);
    for (Size j = count - 1; j >= 0; j--)
        scale_into(n, at(s->vectors, 0, j), 1, at(rows, origins[j], 0)), s->rest += s->weights[j];
    s->rest = s->weight - s->rest;
}

/* Subtract V V† x from x, for the first `count` vectors. Returns the weight of V† x. All overlaps are taken
 * first: in turn, a vector that is there twice would find nothing left of itself, and pass for orthogonal. */
static double take_out(Work work, const Split *s, Size count, Row x) {
    Size n = s->matrix.columns;
    Row overlaps = take_row(&work, count);
    for (Size j = 0; j < count; j++) set(overlaps, j, dot(n, at(s->vectors, 0, j), x));
    for (Size j = 0; j < count; j++) add_to(n, x, scaled(get(overlaps, j), -1), at(s->vectors, 0, j));
    return squared_norm(count, overlaps);
}

/* Cholesky's R† R of the square part of `m`, in its upper half. Further columns x become the solutions of
 * R† y = x. Returns false unless the square is positive definite. */
static bool factorise(Work work, Matrix m) {
    for (Size top = 0; top < m.rows; top += PANEL) {
        Size end = MIN(top + PANEL, m.rows);
        for (Size i = top; i < end; i++) {
            Row row = at(m, i, i);
            if (!(*row.re > 0)) return false;
            scale_into(m.columns - i, row, 1 / sqrt(*row.re), row);
            for (Size j = i + 1; j < end; j++)
                add_to(m.columns - j, at(m, j, j), scaled(bar(get(row, j - i)), -1), at(m, i, j));
        }
        if (end == m.rows) break;
        Matrix panel = block(m, top, end, PANEL, m.columns - end);
        multiply(work, block(m, end, end, m.rows - end, m.columns - end), SUBTRACT,
                 adjoint(block(panel, 0, 0, PANEL, m.rows - end)), panel);
    }
    return true;
}

/* Fill `probe` with this one of several fixed noises, less its part in the span of the kept vectors. Returns
 * false unless those are orthonormal. */
static bool make_probe(Work work, const Split *s, Size kept, Size number, Row probe) {
    Size n = s->matrix.columns;
    for (Size j = 0; j < n; j++) set(probe, j, noise(number * n + j));
    double inside = take_out(work, s, kept, probe);
    return take_out(work, s, kept, probe) < PROBE_TOLERANCE * PROBE_TOLERANCE * inside;
}

/* Are the kept vectors orthonormal? And unless the gate is within its cutoff, is it nearly an SVD's choice?
 * `tail` is what the whole gate loses, or 0 within the cutoff.
 *
 * Every mixture of the kept states must well outweigh the tail. Their own weights do not show that, as they
 * are not quite Schmidt vectors, but the Gram matrix of the new left vectors does. And the lag must be small:
 * a few mixtures of the lost directions show what share of the lost weight lies along those vectors. */
static bool warm_split_stands(Work work, const Split *s, Size kept, double tail) {
    Size n = s->matrix.columns;
    Row probe = take_row(&work, n), overlaps = take_row(&work, kept);
    if (!tail) return make_probe(work, s, kept, 0, probe);

    Matrix left = block(s->left, 0, 0, s->left.rows, kept), gram = take_zeros(&work, kept, kept + PROBES);
    run(work, block(gram, 0, 0, kept, kept), UPPER, adjoint(left), left, s->row_weights);
    for (Size j = 0; j < kept; j++) *at(gram, j, j).re -= tail / LOST_PER_LIGHTEST;
    double lost = s->rest, image_weight = 0, along_left = 0;
    for (Size number = 0; number < PROBES; number++) {
        if (!make_probe(work, s, kept, number, probe)) return false;
        clear(kept, overlaps);
        for (Size i = 0; i < s->matrix.rows; i++) {
            Complex image = dot(n, at(s->matrix, i, 0), probe);
            add_to(kept, overlaps, scaled(image, s->row_weights[i]), at(s->left, i, 0));
            image_weight += s->row_weights[i] * squared_size(image);
        }
        for (Size j = 0; j < kept; j++) set(at(gram, j, kept), number, bar(get(overlaps, j)));
    }
    if (!factorise(work, gram)) return false;
    for (Size j = 0; j < kept; j++) along_left += squared_norm(PROBES, at(gram, j, kept));
    for (Size j = s->count - 1; j >= kept; j--) lost += s->weights[j];
    return lost <= LAG_PER_LOST * tail || along_left * lost <= LAG_PER_LOST * tail * image_weight;
}
