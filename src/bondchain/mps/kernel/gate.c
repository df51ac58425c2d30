/* One gate, by the inverse-free update (Hastings 2009).
 *
 *     a --[left]--m--[right]-- b          a --[  pair  ]-- b          a --[pair V]--k--[V†]-- b
 *           s|          |t          =>          |    |          =>            |          |
 *           [   matrix   ]                      p    q                        p          q
 *           p|          |q
 *
 * V holds the leading right singular vectors of the pair, its rows weighted by the Schmidt values of bond a.
 */
#include "kernel.h"

/* A pair's weight is near 1, unless the truncations on its two sides kept parts of the state that do not
 * overlap. What is left then is rounding, which earlier gates may have amplified far above 1e-32. */
#define LEAST_WEIGHT 1e-6
#define LOG_OF_NOTHING -800 /* As in fidelity.py. */
#define THREADS_FROM 192    /* Below this bond, waking a thread takes longer than its task. */

static void merge(Work work, Matrix pair, Tensor left, Tensor right, const Complex *matrix) {
    Size b = right.right;
    multiply(work, pair, SET, interleaved(left.tensor, pair.rows, left.right),
             interleaved(right.tensor, right.left, 2 * b)); /* (a s) (t b) */
    Matrix before = take_matrix(&work, 4, b);
    for (Size a = 0; a < left.left; a++) {
        for (int st = 0; st < 4; st++)
            scale_into(b, at(before, st, 0), 1, at(pair, 2 * a + st / 2, st % 2 * b));
        for (int pq = 0; pq < 4; pq++)
            for (Size j = 0; j < b; j += WIDTH) {
                Pack sum = {0};
                unrolled (int st = 0; st < 4; st++)
                    sum = plus(sum, spread(matrix[4 * pq + st]), load_until(at(before, st, 0), j, b));
                store_until(at(pair, 2 * a + pq / 2, pq % 2 * b), j, b, sum); /* (a p) (q b) */
            }
    }
}

static void weigh_columns(double *weights, Matrix m, const double *row_weights) {
    memset(weights, 0, m.columns * sizeof(double));
    for (Size i = m.rows - 1; i >= 0; i--) {
        Row x = at(m, i, 0);
        for (Size j = 0; j < m.columns; j++)
            weights[j] += row_weights[i] * (x.re[j] * x.re[j] + x.im[j] * x.im[j]);
    }
}

/* log(1 - share), by the series for atanh. The C library's last bit depends on its version. */
static double log_of_rest(double share) {
    double halvings = 0, series = 0;
    for (; share > 0.5 && share < 1; halvings++) share = 2 * share - 1;
    double x = share / (2 - share);
    for (int k = 35; k > 0; k -= 2) series = series * x * x + 1.0 / k;
    return -2 * x * series - halvings * M_LN2;
}

static Outcome make_sites(Work work, Problem p, Route route, Split split) {
    Size m = p.matrix.rows, n = p.matrix.columns, kept = split.vectors.columns;
    Outcome out = {route, kept, malloc(m * kept * sizeof(Complex)), malloc(kept * n * sizeof(Complex)),
                   malloc(kept * sizeof(double))};
    if (!out.left || !out.right || !out.schmidt) {
        free(out.left), free(out.right), free(out.schmidt);
        return (Outcome){OUT_OF_MEMORY};
    }
    Matrix left = take_matrix(&work, m, kept);
    multiply(work, left, SET, p.matrix, conjugated(split.vectors));
    if (split.is_partial) weigh_columns(split.weights, left, p.row_weights);

    double total = 0;
    for (Size j = kept - 1; j >= 0; j--) total += split.weights[j];
    for (Size j = 0; j < kept; j++) out.schmidt[j] = sqrt(split.weights[j] / total);
    out.discarded = split.is_partial ? MAX(0, p.weight - total) / p.weight : split.discarded;
    out.log_fidelity = log_of_rest(out.discarded);
    copy(work, interleaved(out.left, m, kept), 1 / sqrt(total), left);
    copy(work, interleaved(out.right, kept, n), 1, transposed(split.vectors));
    return out;
}

static Outcome try_route(Work work, Route route, Tensor left, Tensor right, const Complex *matrix,
                         Settings settings) {
    Size m = 2 * left.left, n = 2 * right.right;
    double *row_weights = take(&work, m);
    for (Size i = 0; i < m; i++) row_weights[i] = left.schmidt[i / 2] * left.schmidt[i / 2];
    Matrix pair = take_matrix(&work, m, n);
    merge(work, pair, left, right, matrix);
    Problem p = {pair, row_weights, .cutoff = settings.cutoff, .likely_rank = left.right};
    for (Size i = m - 1; i >= 0; i--) p.weight += row_weights[i] * squared_norm(n, at(pair, i, 0));
    if (!isfinite(p.weight)) return (Outcome){NO_ROUTE_PASSED};

    /* Never scale rounding up into a state. Record the loss, and go on from |00>. */
    bool is_wiped_out = p.weight < LEAST_WEIGHT;
    if (is_wiped_out) {
        for (Size i = 0; i < m; i++) row_weights[i] = 1;
        for (Size i = 0; i < m; i++) clear(n, at(pair, i, 0));
        *pair.first.re = 1, p.weight = 1;
    }

    Split split = {.weights = take(&work, n)};
    split.vectors = take_matrix(&work, n, MIN(MIN(m, n), settings.max_bond));
    if (!find_split(work, p, route, &split)) return (Outcome){NO_ROUTE_PASSED};
    Outcome out = make_sites(work, p, route, split);
    if (is_wiped_out) out.is_wiped_out = true, out.discarded = 1, out.log_fidelity = LOG_OF_NOTHING;
    return out;
}

Outcome apply_gate(Tensor left, Tensor right, const Complex *matrix, Settings settings) {
    Size side = 2 * MAX(left.left, right.right) + 2 * LANES;
    int threads = MIN(left.left, right.right) < THREADS_FROM ? 1 : settings.threads;
    Outcome out = {NO_ROUTE_PASSED};
    for (Route route = BY_GRAM; route <= BY_GESVD && out.route == NO_ROUTE_PASSED; route++) {
        Work work;
        Size doubles = side * (side * (route == BY_GRAM ? 9 : 17) + 1024);
        if (!begin_work(&work, doubles, 64 * side + 32768, threads)) return (Outcome){OUT_OF_MEMORY};
        out = try_route(work, route, left, right, matrix, settings);
        out.helper_cpu_s = end_work(work);
    }
    return out;
}
