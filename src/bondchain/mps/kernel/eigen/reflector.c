/* What both reductions to a tridiagonal matrix are made of: Householder's reflectors. */

#define BAND 32
#define LEAST_SQUARE (IS_SINGLE ? 1e-20 : 1e-200)
#define LEAST_SIZE (IS_SINGLE ? 1e-15 : 1e-125)

/* H = Q T Q†. Q is a product of reflectors 1 - u u†, with |u|² = 2, and of a diagonal of phases. */
typedef struct {
    Tridiagonal t;
    Row phases;
    Matrix reflectors; /* One in each row j, from column j + band on. */
    Size band;         /* 1, or BAND if the reduction took two stages. */
    Row bulges;        /* The reflectors of the second stage. */
} Reduction;

/* Overwrite x with the u for which (1 - u u†) x is zero below its first entry, and return that entry. */
static Complex make_reflector(Size n, Row x) {
    Real weight = squared_norm(n, x);
    if (weight < LEAST_SQUARE) return clear(n, x), (Complex){0, 0};
    Complex first = get(x, 0);
    Real norm = sqrt(weight), size = sqrt(times(bar(first), first).re);
    Complex phase = size > LEAST_SIZE ? scaled(first, 1 / size) : (Complex){1, 0};
    Real square = weight + norm * size;
    Real factor = sqrt(square) * (1 / square); /* Neither waits for the other. */
    scale_into(n, x, factor, x);
    set(x, 0, scaled(phase, (size + norm) * factor));
    return scaled(phase, -norm);
}
