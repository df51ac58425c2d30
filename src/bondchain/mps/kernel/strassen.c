/* One level of Strassen's method, inside the tiles of a product: seven products of quarters in place of eight.
 *
 * A matrix is quartered by the parity of its rows and columns. So sums of quarters are made in registers while
 * a panel is packed, and memory sees no more traffic than in a plain product. And an entry is rounded at the
 * scale of its neighbours, not of the whole matrix. */

#define SEVEN 7

/* The quarters are 00, 01, 10 and 11. Each factor is one of them, or the sum or the difference of two. */
static const int8_t LEFT_FACTORS[SEVEN][4] = {{1, 0, 0, 1}, {0, 0, 1, 1},  {1, 0, 0, 0}, {0, 0, 0, 1},
                                              {1, 1, 0, 0}, {-1, 0, 1, 0}, {0, 1, 0, -1}};
static const int8_t RIGHT_FACTORS[SEVEN][4] = {{1, 0, 0, 1}, {1, 0, 0, 0}, {0, 1, 0, -1}, {-1, 0, 1, 0},
                                               {0, 0, 0, 1}, {1, 1, 0, 0}, {0, 0, 1, 1}};
static const int8_t QUARTERS_OF_PRODUCT[4][SEVEN] = {
    {1, 0, 0, 1, -1, 0, 1}, {0, 0, 1, 0, 1, 0, 0}, {0, 1, 0, 1, 0, 0, 0}, {1, -1, 1, 0, 0, 1, 0}};

/* The signs are constants, so only the additions remain of this. */
INLINE Pack signed_sum(const Pack *terms, const int8_t *signs, int count) {
    Pack sum = {-(Vec){0}, -(Vec){0}};
    unrolled (int i = 0; i < count; i++) {
        if (signs[i] > 0) sum.re += terms[i].re, sum.im += terms[i].im;
        if (signs[i] < 0) sum.re -= terms[i].re, sum.im -= terms[i].im;
    }
    return sum;
}

/* The even and the odd ones of up to 2 * WIDTH entries of row i, from column j on. */
INLINE void read_halves(Pack *even, Pack *odd, Matrix m, Size i, Size j, Size count, const double *weights) {
    if (i >= m.rows) return (void)(*even = *odd = (Pack){0});
    Pack low = gather(at(m, i, j), m.across, count), high = gather(at(m, i, j + WIDTH), m.across, count - WIDTH);
    Real weight = weights ? weights[i] : 1, of_im = weight * m.sign;
    *even = (Pack){evens(low.re, high.re) * weight, evens(low.im, high.im) * of_im};
    *odd = (Pack){odds(low.re, high.re) * weight, odds(low.im, high.im) * of_im};
}

typedef struct {
    const int8_t (*signs)[4];
    bool is_transposed;
    Size width, plane;
} Layout;

/* Where plane p of a panel begins. A packed row has room for DEPTH terms, so two planes share theirs. */
INLINE Size plane_offset(Layout l, int p) {
    return l.width == DEPTH ? p / 2 * l.plane + p % 2 * DEPTH / 2 : p * l.plane;
}

INLINE void pack_run(Real *out, Layout l, Matrix m, Size i, Size j, Size count, const double *weights) {
    Pack quarters[4];
    read_halves(quarters, quarters + 1 + l.is_transposed, m, i, j, count, weights);
    read_halves(quarters + 2 - l.is_transposed, quarters + 3, m, i + 1, j, count, weights);
    unrolled (int f = 0; f < SEVEN; f++) {
        Pack z = signed_sum(quarters, l.signs[f], 4);
        VEC(out + plane_offset(l, 3 * f)) = z.re, VEC(out + plane_offset(l, 3 * f + 1)) = z.im;
        VEC(out + plane_offset(l, 3 * f + 2)) = z.re + z.im;
    }
}

/* Lay out the seven factors of a panel, each as `pack` would. */
INLINE void pack_factors(Real *out, Layout l, Matrix m, const double *weights) {
    for (Size i = 0; i < m.rows; i += 2, out += l.width)
        for (Size j = 0; j < m.columns; j += 2 * WIDTH) {
            bool is_whole = j + 2 * WIDTH <= m.columns; /* Constants let the compiler drop masks and branches. */
            if (is_whole && m.across == 1)
                pack_run(out + j / 2, l, m, i, j, 2 * WIDTH, weights);
            else if (is_whole && m.across == 2)
                pack_run(out + j / 2, l, m, i, j, 2 * WIDTH, weights);
            else
                pack_run(out + j / 2, l, m, i, j, m.columns - j, weights);
        }
}

/* Planes lie an odd number of cache lines apart, as all of them are written at once. */
#define A_BY_ROWS ((Layout){LEFT_FACTORS, false, DEPTH, LANES * DEPTH + LANES})
#define A_BY_COLUMNS ((Layout){LEFT_FACTORS, true, LANES, LANES * DEPTH / 2 + LANES})
#define B_BY_ROWS ((Layout){RIGHT_FACTORS, false, TILE_COLUMNS, TILE_COLUMNS * DEPTH / 2 + LANES})

INLINE Size quartered_offset(Size column) { return column / (2 * TILE_COLUMNS) * 3 * SEVEN * B_BY_ROWS.plane; }

static void pack_quartered(Real *packed, Matrix b, const double *weights) {
    for (Size j = 0; j < b.columns; j += 2 * TILE_COLUMNS)
        pack_factors(packed + quartered_offset(j), B_BY_ROWS,
                     block(b, 0, j, b.rows, MIN(2 * TILE_COLUMNS, b.columns - j)), weights);
}

INLINE void write_quarters(Matrix c, Size columns, int how, Vec planes[][TILE_ROWS][2]) {
    for (Size i = 0; i < c.rows; i += 2)
        unrolled (int v = 0; v < 2; v++) {
            Pack products[SEVEN];
            unrolled (int f = 0; f < SEVEN; f++) {
                Vec re = planes[3 * f][i / 2][v], im = planes[3 * f + 1][i / 2][v];
                products[f] = (Pack){re - im, planes[3 * f + 2][i / 2][v] - re - im};
            }
            unrolled (int r = 0; r < 2; r++) {
                if (i + r == c.rows) continue;
                Pack even = signed_sum(products, QUARTERS_OF_PRODUCT[2 * r], SEVEN);
                Pack odd = signed_sum(products, QUARTERS_OF_PRODUCT[2 * r + 1], SEVEN);
                Pack low = {zip_low(even.re, odd.re), zip_low(even.im, odd.im)};
                Pack high = {zip_high(even.re, odd.re), zip_high(even.im, odd.im)};
                write_pack(at(c, i + r, 0), 2 * v * WIDTH, columns, how, low);
                write_pack(at(c, i + r, 0), (2 * v + 1) * WIDTH, columns, how, high);
            }
        }
}

/* As `multiply_rows`, with panels and tiles that are twice as high and twice as wide. */
static void multiply_quartered(Matrix c, Size start, int how, Matrix a, Real *packed_a, const Real *packed_b,
                               bool is_far, Ahead *next_a, Ahead *next_b) {
    Size depth = DIVIDE_UP(a.columns, 2);
    bool by_rows = a.across < a.down;
    if (by_rows)
        pack_factors(packed_a, A_BY_ROWS, a, NULL);
    else
        pack_factors(packed_a, A_BY_COLUMNS, transposed(a), NULL);
    for (Size j = start; j < c.columns; j += 2 * TILE_COLUMNS)
        for (Size i = 0; i < c.rows; i += 2 * TILE_ROWS) {
            Matrix tile = block(c, i, j, MIN(2 * TILE_ROWS, c.rows - i), MIN(2 * TILE_COLUMNS, c.columns - j));
            Vec planes[3 * SEVEN][TILE_ROWS][2];
            Ahead own = ahead_of(tile);
            for (int p = 0; p < 3 * SEVEN; p++) {
                const Real *b = packed_b + quartered_offset(j) + plane_offset(B_BY_ROWS, p);
                Ahead *ahead = own.run_count ? &own : next_a->run_count || !next_b ? next_a : next_b;
                if (by_rows)
                    tile_by_rows(planes[p], depth, packed_a + plane_offset(A_BY_ROWS, p) + i / 2 * DEPTH, b, ahead);
                else
                    tile_by_columns(planes[p], depth, packed_a + plane_offset(A_BY_COLUMNS, p) + i / 2, b, ahead);
            }
            if (tile.columns == 2 * TILE_COLUMNS)
                write_quarters(tile, 2 * TILE_COLUMNS, how, planes);
            else
                write_quarters(tile, tile.columns, how, planes);
        }
}
