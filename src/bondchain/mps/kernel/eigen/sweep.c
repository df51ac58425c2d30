/* The innermost loop of the reduction in one stage: H -= v w† + w v†, and y += H u, in one pass over H.
 *
 * Each entry takes part in four complex products. They are made of three real ones each, after Gauss:
 *
 *     (a + ib)(c + id) = (a - b) d + a (c - d)  +  i [(a - b) d + b (c + d)]
 *
 * In this form of his trick, a matrix that is real stays exactly so. */

/* The lower half of H lies in panels of LANES columns: runs of square tiles, from the diagonal down. */
typedef struct {
    struct {
        Real re[LANES], im[LANES];
    } columns[LANES];
} Tile;

INLINE Row column_of(Tile *tile, Size c) { return (Row){tile->columns[c].re, tile->columns[c].im}; }
INLINE Tile *panel_of(Tile *tiles, Size count, Size j) { return tiles + j * count - j * (j - 1) / 2; }

#define HELD (PARTS == 1 ? 2 : 1) /* So many packs of rows go together, and fill the registers. */

/* The three real factors of either side, or three sums of their products. `both` counts for both parts. */
typedef struct {
    Vec re, im, both;
} Triple;

INLINE Triple as_first_factor(Pack z) { return (Triple){z.re, z.im, z.re - z.im}; }
INLINE Triple as_second_factor(Pack z) { return (Triple){z.re - z.im, z.re + z.im, z.im}; }

/* One second factor for each column of a panel. */
typedef struct {
    _Alignas(64) Real re[LANES], im[LANES], both[LANES];
} Factors;

INLINE void make_factors(Factors *f, Row x, Real of_re) {
    unrolled (int i = 0; i < LANES; i += WIDTH) {
        Pack z = load(x, i);
        Triple t = as_second_factor((Pack){z.re * of_re, z.im});
        VEC(f->re + i) = t.re, VEC(f->im + i) = t.im, VEC(f->both + i) = t.both;
    }
}

/* What goes with a panel's columns. The mirror image of its tiles, above the diagonal, adds to partial sums. */
typedef struct {
    Factors v, w, u; /* The first two are negated and conjugated. */
    Triple mirrored[LANES][PARTS];
} Columns;

#define each_held unrolled (int r = 0; r < held; r++)
#define ADD_TERMS(sums, rows, number)                                                                        \
    for (Vec x = splat(number), *once = &x; once; once = NULL) each_held accumulate(&sums, x, rows)

/* Sweep pack p of the rows of `held` tiles, from row `top` on, and from column `first` on. */
INLINE void sweep_rows(Tile *tiles, int held, Size top, int p, int first, Row v, Row w, Row u, Row y,
                       Columns *columns, bool is_mirrored) {
    Triple vs[HELD], ws[HELD], us[HELD], ys[HELD];
    each_held {
        Size i = top + r * LANES + p * WIDTH;
        vs[r] = as_first_factor(load(v, i)), ws[r] = as_first_factor(load(w, i));
        us[r] = as_second_factor(load(u, i)), ys[r] = (Triple){VEC(y.re + i), VEC(y.im + i)};
    }
    _Pragma("GCC unroll 1") for (Size c = first; c < LANES; c++) {
        Triple h[HELD];
        each_held {
            Pack z = load(column_of(tiles + r, c), p * WIDTH);
            h[r].re = z.re, h[r].im = z.im;
        }
        ADD_TERMS(h[r].re, vs[r].re, columns->w.re[c]);
        ADD_TERMS(h[r].im, vs[r].im, columns->w.im[c]);
        ADD_TERMS(h[r].re, ws[r].re, columns->v.re[c]);
        ADD_TERMS(h[r].im, ws[r].im, columns->v.im[c]);
        each_held h[r].both = h[r].re - h[r].im; /* What is still to be added to both parts cancels here. */
        ADD_TERMS(h[r].im, vs[r].both, columns->w.both[c]);
        ADD_TERMS(h[r].im, ws[r].both, columns->v.both[c]);
#define MULTIPLY(part, mirrored_part)                                                                        \
    ADD_TERMS(ys[r].part, h[r].part, columns->u.part[c]);                                                    \
    if (is_mirrored) each_held accumulate(&columns->mirrored[c][p].part, h[r].part, us[r].mirrored_part)
        MULTIPLY(both, both);
        each_held h[r].re = h[r].im + h[r].both;
        MULTIPLY(im, re);
        MULTIPLY(re, im);
        each_held store(column_of(tiles + r, c), p * WIDTH, (Pack){h[r].re, h[r].im});
    }
    each_held store(y, top + r * LANES + p * WIDTH, (Pack){ys[r].re + ys[r].both, ys[r].im + ys[r].both});
}

/* Rows and columns count from the panel's corner. Its columns before `first` are done with. */
APART void sweep_panel(Tile *tiles, Size count, int first, Row v, Row w, Row u, Row y) {
    Columns columns;
    make_factors(&columns.v, v, -1), make_factors(&columns.w, w, -1), make_factors(&columns.u, u, 1);
    for (int p = 0; p < PARTS; p++) sweep_rows(tiles, 1, 0, p, first, v, w, u, y, &columns, false);
    if (count == 1) return;
    Vec zero = splat(0);
    unrolled (int c = 0; c < LANES; c++)
        unrolled (int p = 0; p < PARTS; p++) columns.mirrored[c][p] = (Triple){zero, zero, zero};
    Size t = 1;
    for (; t + HELD <= count; t += HELD)
        for (int p = 0; p < PARTS; p++)
            sweep_rows(tiles + t, HELD, t * LANES, p, first, v, w, u, y, &columns, true);
    if (HELD > 1 && t < count) sweep_rows(tiles + t, 1, t * LANES, 0, first, v, w, u, y, &columns, true);
    Vec re[LANES * PARTS], im[LANES * PARTS];
    unrolled (int c = 0; c < LANES; c++)
        unrolled (int p = 0; p < PARTS; p++) {
            const Triple *sums = &columns.mirrored[c][p];
            re[c * PARTS + p] = sums->re - sums->both, im[c * PARTS + p] = sums->both - sums->im;
        }
    add_partials(y.re, re), add_partials(y.im, im);
}
