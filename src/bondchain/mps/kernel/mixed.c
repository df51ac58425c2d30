/* Products once more, for matrices in double precision that are rounded to single as they are packed. */
#define IS_SINGLE 1
#define Stored double
#include "kernel.h"
#include "product.c"

void run_mixed(Work work, Matrix c, int how, Matrix a, Matrix b, const double *weights) {
    run(work, c, how | PACKED, a, b, weights);
}
