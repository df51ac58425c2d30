/* The arithmetic of a gate once more, from the same source, in single precision. */
#define IS_SINGLE 1

#include "band.c"
#include "orthogonal.c"
#include "product.c"
#include "tridiagonal.c"
