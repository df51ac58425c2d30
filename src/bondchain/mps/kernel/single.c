/* The gate once more, from the same source, in single precision, and the rule for when to try that.
 *
 * Where the cap discards much, rounding to 24 bits adds nothing that matters, and a register holds twice as
 * many numbers. The rule only guesses. The gate then checks what it really discards and keeps (choose_kept),
 * and probes its vectors. If either fails, module.c runs it in double precision. See also update.py.
 */
#define IS_SINGLE 1
#define apply_gate apply_gate_in_single
#define matmul matmul_in_single

#include "band.c"
#include "gate.c"
#include "orthogonal.c"
#include "product.c"
#include "split.c"
#include "tridiagonal.c"

#define SINGLE_FROM 32     /* Narrower blocks fill too few registers to gain. */
#define CLEAR_WEIGHT 1e-10 /* A Schmidt weight that is well above LEAST_SINGLE_WEIGHT. */
#define STRONG_WEIGHT 2e-4 /* Divided by the cap. If such weights overflow, a gate discards enough. */

/* How many times over a gate multiplies the Schmidt values that matter: 1 if it hardly entangles, 2 for a
 * CNOT, 4 for a swap. This is the participation ratio of its operator-Schmidt weights. */
static double effective_rank(const double (*matrix)[2][2][2][2]) {
    double purity = 0;
    for (int i = 0; i < 4; i++)
        for (int j = 0; j < 4; j++) {
            double re = 0, im = 0;
            for (int k = 0; k < 4; k++) {
                const double *x = matrix[i / 2][k / 2][i % 2][k % 2], *y = matrix[j / 2][k / 2][j % 2][k % 2];
                re += x[0] * y[0] + x[1] * y[1], im += x[1] * y[0] - x[0] * y[1];
            }
            purity += re * re + im * im;
        }
    return 16 / purity;
}

bool may_suit_single(Tensor left, Tensor right, const void *matrix, Size cap, double discarded) {
    bool can_overflow = 2 * MIN(left.left, right.right) > cap;
    if (!can_overflow || right.entry_count < 2 * SINGLE_FROM * right.left) return false;
    Size clear_count = 0, strong_count = 0;
    for (Size i = 0; i < right.left; i++) {
        double weight = right.schmidt[i] * right.schmidt[i];
        clear_count += weight > CLEAR_WEIGHT, strong_count += weight * cap > STRONG_WEIGHT;
    }
    bool has_overflowed = clear_count >= cap && discarded >= DISCARDED_FOR_SINGLE;
    return has_overflowed || strong_count * effective_rank(matrix) > 1.1 * cap;
}
