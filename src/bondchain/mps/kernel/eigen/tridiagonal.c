/* Householder's reduction of a Hermitian matrix to a real tridiagonal one. way_back.c undoes it. */

#define CLOSE (IS_SINGLE ? 0x1p-26 : 0x1p-8)
#define TAIL (IS_SINGLE ? 0x1p-29 : 0x1p-58)
#define SCALE (IS_SINGLE ? 0x1p40 : 1) /* Keeps the squares of small floats from underflowing. */

/* The lower half of H lies in panels of LANES columns: runs of square tiles, from the diagonal down. */
typedef struct {
    struct {
        Real re[LANES], im[LANES];
    } columns[LANES];
} Tile;

INLINE Row column_of(Tile *tile, Size c) { return (Row){tile->columns[c].re, tile->columns[c].im}; }
INLINE Tile *panel_of(Tile *tiles, Size count, Size j) { return tiles + j * count - j * (j - 1) / 2; }

/* With rows and columns counted from the panel's corner: H -= v w† + w v†, and y += H u, for the tile in row
 * i. Its mirror image above the diagonal adds to `mirrored`, as partial sums. */
INLINE void sweep_tile(Tile *tile, Size i, Row v, Row w, Row u, Row y, Pack mirrored[LANES][PARTS]) {
    unrolled (int p = 0; p < PARTS; p++, i += WIDTH) {
        Pack vi = load(v, i), wi = load(w, i), ui = load(u, i), yi = load(y, i);
        unrolled (int c = 0; c < LANES; c++) {
            Pack h = load(column_of(tile, c), p * WIDTH);
            h = minus_bar(minus_bar(h, spread(get(w, c)), vi), spread(get(v, c)), wi);
            store(column_of(tile, c), p * WIDTH, h);
            yi = plus(yi, spread(get(u, c)), h);
            if (mirrored) mirrored[c][p] = plus_bar(mirrored[c][p], h, ui);
        }
        store(y, i, yi);
    }
}

static void sweep_panel(Tile *tiles, Size count, Row v, Row w, Row u, Row y) {
    sweep_tile(tiles, 0, v, w, u, y, NULL);
    if (count == 1) return;
    Pack mirrored[LANES][PARTS];
    unrolled (int c = 0; c < LANES; c++)
        unrolled (int p = 0; p < PARTS; p++) mirrored[c][p] = (Pack){0};
    for (Size t = 1; t < count; t++) sweep_tile(tiles + t, t * LANES, v, w, u, y, mirrored);
    Vec re[LANES * PARTS], im[LANES * PARTS];
    unrolled (int c = 0; c < LANES; c++)
        unrolled (int p = 0; p < PARTS; p++)
            re[c * PARTS + p] = mirrored[c][p].re, im[c * PARTS + p] = mirrored[c][p].im;
    add_partials(y.re, re), add_partials(y.im, im);
}

static void fill_tiles(Tile *tiles, Size count, Matrix h) {
    for (Size j = 0; j < count * LANES; j++) {
        Size corner = j / LANES * LANES, c = j - corner;
        Tile *panel = panel_of(tiles, count, j / LANES);
        for (Size i = corner; i < count * LANES; i += WIDTH)
            store(column_of(panel + (i - corner) / LANES, c), i % LANES,
                  load_until(at(h, j, 0), i, j < h.rows ? h.rows : 0));
        for (Size i = 0; i < c; i++) set(column_of(panel, c), i, bar(get(column_of(panel, i), c)));
        column_of(panel, c).im[c] = 0;
    }
}

/* LAPACK reads the matrix once to update it and once more to multiply by the next reflector. Here each update
 * waits for the next reflector, which needs only one column of it, and both are done in one pass. */
static void reduce_in_one_stage(Work work, Reduction *r) {
    Size n = r->t.n, padded = ROUND_UP(n, LANES), count = padded / LANES;
    Tile *tiles = (Tile *)take(&work, count * (count + 1) / 2 * sizeof(Tile) / sizeof(Real));
    Row v = take_row(&work, padded), w = take_row(&work, padded), y = take_row(&work, padded);
    fill_tiles(tiles, count, r->reflectors);
    clear(padded, v), clear(padded, w);

    for (Size j = 0;; j++) {
        Size corner = j / LANES * LANES;
        Tile *panel = panel_of(tiles, count, j / LANES);
        Row u = at(r->reflectors, j, 0);
        Pack vj = spread(get(v, j)), wj = spread(get(w, j));
        for (Size i = corner; i < padded; i += WIDTH) {
            Pack h = load(column_of(panel + (i - corner) / LANES, j - corner), i % LANES);
            store(u, i, minus_bar(minus_bar(h, wj, load(v, i)), vj, load(w, i)));
            store(y, i, (Pack){0});
        }
        r->t.diagonal[j] = u.re[j];
        if (j == n - 1) return;
        for (Size i = corner; i <= j; i++) set(u, i, (Complex){0, 0});
        set(r->phases, j + 1, make_reflector(n - j - 1, from(u, j + 1)));

        Size first = (j + 1) / LANES;
        if (j % 32 == 31) count_terms(32 * 2 * (n - j) * (n - j));
        for (Size step = first; step < count; step++) {
            Size t = j % 2 ? step : first + count - 1 - step, i = t * LANES; /* To and fro, for the cache. */
            sweep_panel(panel_of(tiles, count, t), count - t, from(v, i), from(w, i), from(u, i), from(y, i));
        }
        Real half = dot(padded - corner, from(u, corner), from(y, corner)).re / 2;
        add_to(padded - corner, from(y, corner), (Complex){-half, 0}, from(u, corner));
        Row spare = w;
        v = u, w = y, y = spare;
    }
}

/* Row j of `h` holds column j of H, from the diagonal on. It is from `take_hermitian`, and is overwritten. */
static Reduction tridiagonalise(Work *kept, const Work *work, Matrix h) {
    Size n = h.rows;
    Tridiagonal t = {n, take_doubles(kept, n), take_doubles(kept, n + 1), .close = CLOSE, .tail = TAIL};
    Reduction r = {t, take_row(kept, n), .reflectors = h, .band = n < TWO_STAGES_FROM ? 1 : BAND};
    for (Size j = 0; IS_SINGLE && j < n; j++) scale_into(n - j, at(h, j, j), SCALE, at(h, j, j));
    if (r.band == 1)
        reduce_in_one_stage(*work, &r);
    else
        reduce_in_two_stages(*work, &r);

    /* So far `phases` holds the complex off-diagonal. */
    set(r.phases, 0, (Complex){1, 0});
    t.diagonal[0] /= SCALE, t.off_diagonal[0] = t.off_diagonal[n] = 0;
    for (Size i = 1; i < n; i++) {
        Complex entry = get(r.phases, i);
        Real size = sqrt(times(bar(entry), entry).re);
        t.diagonal[i] /= SCALE, t.off_diagonal[i] = size / SCALE;
        /* Each phase waits for the one before. So one step of Newton's keeps its size at 1, not a root. */
        Complex phase = size > LEAST_SIZE ? scaled(entry, 1 / size) : (Complex){1, 0};
        phase = times(get(r.phases, i - 1), phase);
        set(r.phases, i, scaled(phase, (3 - (phase.re * phase.re + phase.im * phase.im)) / 2));
    }
    return r;
}
