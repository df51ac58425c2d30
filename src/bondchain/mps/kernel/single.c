/* The arithmetic once more, from the same source, in single precision. batch.c chooses between the two. */
#define IS_SINGLE 1
#define apply_gate apply_gate_in_single
#define contract contract_in_single

#include "gate.c"

static Matrix narrowed(Work *work, Doubles m) {
    if (m.across > m.down)
        return transposed(narrowed(work, (Doubles){m.re, m.im, m.columns, m.rows, m.across, m.down, m.sign}));
    Matrix out = take_matrix(work, m.rows, m.columns);
    for (Size i = 0; i < m.rows; i++, m.re += m.down, m.im += m.down) {
        Real *restrict re = at(out, i, 0).re, *restrict im = at(out, i, 0).im;
        for (Size j = 0; m.across == 1 && j < m.columns; j++) re[j] = m.re[j], im[j] = m.im[j];
        for (Size j = 0; m.across == 2 && j < m.columns; j++) re[j] = m.re[2 * j], im[j] = m.re[2 * j + 1];
    }
    return out.sign = m.sign, out;
}

void multiply_in_single(Work work, Doubles c, Doubles a, Doubles b, const double *weights) {
    Matrix product = take_matrix(&work, c.rows, c.columns), left = narrowed(&work, a), right = narrowed(&work, b);
    run(work, product, SET, left, right, weights);
    for (Size i = 0; i < c.rows; i++, c.re += c.down, c.im += c.down)
        for (Size j = 0; j < c.columns; j++) c.re[j] = at(product, i, 0).re[j], c.im[j] = at(product, i, 0).im[j];
}
