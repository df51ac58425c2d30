/* What both reductions to a tridiagonal matrix are made of: Householder's reflectors. */

#define TWO_STAGES_FROM 1100 /* From here on, a pass over the matrix for each column waits for memory. */
#define NARROW_BAND 32
#define WIDE_BAND 64
#define WIDE_BAND_FROM 3000 /* From here on, half as many passes over the matrix outweigh a longer chase. */
#define SINGLE_SCALE 0x1p40 /* Keeps the squares of small floats from underflowing. */
#define LEAST_SQUARE (IS_SINGLE ? 1e-20 : 1e-200)
#define LEAST_SIZE (IS_SINGLE ? 1e-15 : 1e-125)

/* H = Q T Q†. Q is a product of reflectors 1 - u u†, with |u|² = 2, and of a diagonal of phases. */
typedef struct {
    Tridiagonal t;
    Row phases;
    Matrix reflectors; /* One in each row j, from column j + band on. After two stages, see `block_of`. */
    Size band;         /* Its width after the first of two stages, or else 1. */
    Row bulges;        /* The reflectors of the second stage. */
} Reduction;

INLINE Size band_width(Size n) { return n < TWO_STAGES_FROM ? 1 : n < WIDE_BAND_FROM ? NARROW_BAND : WIDE_BAND; }

/* How many reflectors are applied together. */
INLINE Size block_size(Size n) { return n < 1000 ? 32 : n < (IS_SINGLE ? 1600 : WIDE_BAND_FROM) ? 64 : 128; }

/* The reflectors fill only the upper half of their matrix. After the first of two stages, their blocks are
 * moved together, and the second stage's take the rest. This is where the block at row `top` then begins. */
INLINE Size packed_offset(Size n, Size top) { return top * row_length(n) - top * (top - block_size(n)) / 2; }
INLINE Size packed_length(Size n) { return packed_offset(n, ROUND_UP(n - band_width(n), block_size(n))); }
INLINE Size bulges_before(Size n, Size level) {
    return 1 + (level * (n - 1) - level * (level - 1) / 2 * band_width(n)) * (band_width(n) + 1);
}

INLINE Matrix block_of(const Reduction *r, Size top) {
    Size n = r->t.n, rest = n - r->band - top;
    Matrix u = block(r->reflectors, top, top + r->band, MIN(block_size(n), rest), rest);
    if (r->band > 1) u.first = from(r->reflectors.first, packed_offset(n, top) + r->band), u.down -= top;
    return u;
}

/* A Hermitian matrix, with the room that its reduction needs. */
INLINE Size hermitian_length(Size n) {
    if (n < TWO_STAGES_FROM) return n * row_length(n);
    return MAX(n * row_length(n), packed_length(n) + bulges_before(n, DIVIDE_UP(n - 1, band_width(n))));
}
INLINE Matrix take_hermitian(Work *work, Size n) {
    return (Matrix){take_row(work, hermitian_length(n)), n, n, row_length(n), 1, 1};
}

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
