/* A warm split: one step of subspace iteration from the bond's old vectors, with no eigenproblem. update.py
 * has the rule and its reasons, and the same constants. */

#define WARM_FROM 4      /* States. A smaller sector is split in full. */
#define HEAD_STATES 8    /* So many of a sector's heaviest states, at most, get a second step, */
#define HEAD_WEIGHT 1e-3 /* if the sector has this much of the weight. */
#define TAIL_STATES 32   /* And so do so many of its lightest, at most. */
#define LOST_PER_KEPT 0.25 /* The most weight of a typical lost direction, over the lightest kept. */

/* Fixed numbers with no pattern, of about size 1. */
INLINE Complex noise(uint64_t index) {
    uint64_t bits = (index + 1) * 0x9E3779B97F4A7C15u;
    bits = (bits ^ bits >> 32) * 0x9E3779B97F4A7C15u;
    return (Complex){(int8_t)(bits >> 56) / 128.0, (int8_t)(bits >> 48) / 128.0};
}

/* Gram-Schmidt in which nearly all is large products. One pass will do for rows that are nearly orthogonal.
 */
static void orthonormalise_by_halves(Work work, Matrix rows) {
    bool is_small = rows.rows <= 8 || rows.rows * rows.columns <= 512;
    if (is_small) return (void)project_out(work, rows, NULL, 0, 0, rows.rows);
    Size half = ROUND_UP(rows.rows / 2, 8);
    Matrix top = block(rows, 0, 0, half, rows.columns), overlaps = take_matrix(&work, rows.rows - half, half);
    Matrix bottom = block(rows, half, 0, overlaps.rows, rows.columns);
    orthonormalise_by_halves(work, top);
    multiply(work, overlaps, SET, bottom, adjoint(top)), multiply(work, bottom, SUBTRACT, overlaps, top);
    orthonormalise_by_halves(work, bottom);
}

/* One step for the vectors from `start` up to `stop`, on both sides. The first `near` of all come out nearly
 * orthogonal, and the first `head` get a sweep of Jacobi's rotations, as a step hardly parts like weights. */
static void iterate(Work work, const Split *s, Matrix all, Size start, Size stop, Size near, Size head) {
    Matrix left = block(s->left, 0, start, s->left.rows, stop - start);
    Matrix rows = block(all, start, 0, stop - start, all.columns);
    run(work, rows, SET, adjoint(left), s->matrix, s->row_weights);
    double weights[HEAD_STATES];
    for (Size i = 0; i < head; i++) weights[i] = squared_norm(all.columns, at(all, i, 0));
    for (Size i = 0; i < head; i++)
        for (Size j = i + 1; j < head; j++)
            rotate_apart(all.columns, at(all, i, 0), at(all, j, 0), weights + i, weights + j, 0, 1e-15);
    orthonormalise_by_halves(work, block(all, 0, 0, near, all.columns));
    if (stop > near) orthonormalise(work, all, NULL, 0, MAX(start, near), stop);
    multiply(work, left, SET, s->matrix, adjoint(rows));
}

/* The first `old_count` columns of `s->left` hold the guess. The others are spare, for the bond to grow. */
static void split_warm(Work *room, Split *s, Size old_count) {
    Size n = s->matrix.columns, count = s->count = s->left.columns;
    Size head = s->weight > HEAD_WEIGHT ? MIN(HEAD_STATES, 2 + old_count / 8) : 0;
    Size tail = MIN(count, MIN(TAIL_STATES, 8 + count / 64 * 8));
    s->weights = take_doubles(room, count), s->vectors = transposed(take_matrix(room, count, n));
    for (Size i = 0; i < s->left.rows; i++)
        for (Size j = old_count; j < count; j++)
            set(at(s->left, i, 0), j, scaled(noise(i * count + j), 1 / sqrt(s->row_weights[i] + 1e-30)));
    Work work = *room;
    Matrix rows = take_matrix(&work, count, n);
    if (head && count > tail) iterate(work, s, rows, 0, head, head, 0);
    iterate(work, s, rows, 0, count, old_count, head);
    iterate(work, s, rows, count - tail, count, 0, 0);
    Size *origins = sort_columns(&work, s->left, s->row_weights, s->weights);
    for (Size j = count - 1; j >= 0; j--)
        scale_into(n, at(s->vectors, 0, j), 1, at(rows, origins[j], 0)), s->rest += s->weights[j];
    s->rest = s->weight - s->rest;
}

/* Take the span of the vectors out of x. Returns the weight that this took. */
static double take_out(const Split *s, Row x) {
    double weight = 0;
    for (Size j = 0; j < s->count; j++) {
        Complex overlap = dot(s->matrix.columns, at(s->vectors, 0, j), x);
        add_to(s->matrix.columns, x, scaled(overlap, -1), at(s->vectors, 0, j));
        weight += squared_size(overlap);
    }
    return weight;
}

/* Are the vectors orthonormal, and does a typical direction outside their span weigh at most `limit`? */
static bool warm_split_stands(Work work, const Split *s, double limit) {
    Size n = s->matrix.columns;
    Row probe = take_row(&work, n), image = take_row(&work, n);
    for (Size j = 0; j < n; j++) set(probe, j, noise(j)), set(image, j, (Complex){0, 0});
    double inside = take_out(s, probe), weight = 0;
    if (!(take_out(s, probe) < PROBE_TOLERANCE * PROBE_TOLERANCE * inside)) return false;
    if (s->rest <= limit) return true;
    for (Size i = 0; i < s->matrix.rows; i++) { /* A step of the power method, on what was lost. */
        Complex overlap = dot(n, at(s->matrix, i, 0), probe);
        add_to(n, image, scaled(overlap, s->row_weights[i]), at(s->matrix, i, 0));
        weight += s->row_weights[i] * squared_size(overlap);
    }
    return take_out(s, image), squared_norm(n, image) <= limit * weight;
}
