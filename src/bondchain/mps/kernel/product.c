/* Complex matrix products from three real ones: re·re, im·im and (re + im)·(re + im).
 *
 * An entry is summed in order, DEPTH terms at a time. So its bits depend on no other size in this file, nor
 * on which thread gets its tile. */

/* A view: entry (i, j) lies `i * down + j * across` reals in, and its imaginary part counts `sign` times. */
typedef struct {
    Row first;
    Size rows, columns, down, across;
    float sign;
} Matrix;

/* A row is an odd number of cache lines, so that rows share no sets. */
INLINE Size row_length(Size columns) { return ((columns + LANES - 1) & -LANES) | LANES; }
INLINE Size matrix_doubles(Size rows, Size columns) { return rows * row_length(columns) * (16 / LANES); }
INLINE Matrix take_matrix(Work *work, Size rows, Size columns) {
    Size down = row_length(columns);
    return (Matrix){take_row(work, rows * down), rows, columns, down, 1, 1};
}
INLINE Matrix take_zeros(Work *work, Size rows, Size columns) {
    Matrix m = take_matrix(work, rows, columns);
    return clear(rows * m.down, m.first), m;
}
/* Of a tensor's data, whose parts are interleaved. `offset` and `down` count complex numbers. */
INLINE Matrix view(const Real *data, Size offset, Size rows, Size columns, Size down) {
    Real *first = (Real *)data + 2 * offset;
    return (Matrix){{first, first + 1}, rows, columns, 2 * down, 2, 1};
}
INLINE Row at(Matrix m, Size i, Size j) { return from(m.first, i * m.down + j * m.across); }
INLINE Matrix block(Matrix m, Size i, Size j, Size rows, Size columns) {
    return (Matrix){at(m, i, j), rows, columns, m.down, m.across, m.sign};
}
INLINE Matrix transposed(Matrix m) { return (Matrix){m.first, m.columns, m.rows, m.across, m.down, m.sign}; }
INLINE Matrix conjugated(Matrix m) { return m.sign = -m.sign, m; }
INLINE Matrix adjoint(Matrix m) { return conjugated(transposed(m)); }

/* With UPPER, what is below the diagonal is undefined. With PACKED, the bits do not depend on c's shape. */
enum { SET = 0, ADD = 1, SUBTRACT = 2, UPPER = 4, PACKED = 8 };

/* In a thin product there is time to fetch only one factor ahead. These say which lies beyond the cache. */
enum { ONLY_A_IS_FAR = 128, ONLY_B_IS_FAR = 256 };

#define DEPTH 128
#define TILE_ROWS (PARTS == 2 ? 6 : 8) /* A tile fills the registers. */
#define STACK (LANES / 8) /* How many tiles' rows are packed together, to read whole cache lines. */
#define PANEL_ROWS (STACK * TILE_ROWS)
#define TILE_COLUMNS (2 * WIDTH)
#define TASK_ROWS 384
#define TASK_COLUMNS (16 * LANES) /* DEPTH rows of these, packed, stay in the second-level cache. */
#define SHARED_FROM (1 << 21)     /* Terms. Fewer take no longer than waking a helper. */
#define SMALL_UNTIL 48            /* A product is multiplied directly if all three sizes are small, */
#define THIN_UNTIL 16             /* or if one is thin and the others are at most DIRECT_UNTIL. */
#define DIRECT_UNTIL 256
#define FAR_FROM (1 << 17) /* Entries. A smaller factor is mostly in the second-level cache already. */
#define TERMS_PER_FETCH 4
#define LAST_PANELS 5 /* The next panel of `b` is fetched during so many of `a`. Any sooner, it would be evicted. */

typedef struct {
    Matrix c, a, b;
    int how;
    const double *weights;
    Size height;
} Product;

typedef struct {
    Matrix to, source;
    Real factor;
} Copy;

/* Up to WIDTH numbers that lie `step` reals apart. */
INLINE Pack gather(Row x, Size step, Size count) {
    if (step == 1) return load_until(x, 0, count);
    Pack z = {0};
    if (step == 2) {
        Vec low = load_some(x.re, 2 * count), high = load_some(x.re + WIDTH, 2 * count - WIDTH);
        z = (Pack){evens(low, high), odds(low, high)};
    } else
        unrolled (int i = 0; i < WIDTH; i++)
            if (i < count) z.re[i] = x.re[i * step], z.im[i] = x.im[i * step];
    return z;
}

/* Call `VISIT(i, j, z)` with every run of WIDTH numbers in a row of `m`, padded with zeros. */
#define FOR_EACH_PACK(m, VISIT)                                                                              \
    if (m.down == 1 && m.across > 1)                                                                         \
        for (Size j = 0; j < m.columns; j += WIDTH)                                                          \
            for (Size i = 0; i < m.rows; i += WIDTH) {                                                       \
                Vec re[WIDTH], im[WIDTH];                                                                    \
                load_turned(re, at(m, i, j).re, m.across, m.columns - j, m.rows - i);                        \
                load_turned(im, at(m, i, j).im, m.across, m.columns - j, m.rows - i);                        \
                unrolled (int r = 0; r < WIDTH; r++)                                                         \
                    if (i + r < m.rows) VISIT(i + r, j, ((Pack){re[r], im[r]}));                             \
            }                                                                                                \
    else                                                                                                     \
        for (Size i = 0; i < m.rows; i++) {                                                                  \
            Size j = 0;                                                                                      \
            if (m.across == 1)                                                                               \
                for (; j + WIDTH <= m.columns; j += WIDTH) VISIT(i, j, gather(at(m, i, j), 1, WIDTH));       \
            if (m.across == 2)                                                                               \
                for (; j + WIDTH <= m.columns; j += WIDTH) VISIT(i, j, gather(at(m, i, j), 2, WIDTH));       \
            for (; j < m.columns; j += WIDTH) VISIT(i, j, gather(at(m, i, j), m.across, m.columns - j));     \
        }

/* Write a number's two parts and their sum to three planes. */
INLINE void put(Real *out, Size plane, Pack z, Real weight, Real sign) {
    Vec re = z.re * weight, im = z.im * (weight * sign);
    VEC(out) = re, VEC(out + plane) = im, VEC(out + 2 * plane) = re + im;
}

INLINE void pack_any(Real *out, Matrix m, Size width, Size plane, const double *weights) {
#define PUT(i, j, z) put(out + (i) * width + (j), plane, z, weights ? weights[i] : 1, m.sign)
    FOR_EACH_PACK(m, PUT);
}

INLINE void pack_whole_rows(Real *out, Matrix m, Size across, Size width, Size plane, const double *weights) {
    for (Size i = 0; i < m.rows; i++, out += width, m.first = from(m.first, m.down)) {
        Real weight = weights ? weights[i] : 1;
        unrolled (Size j = 0; j < width; j += WIDTH)
            put(out + j, plane, gather(from(m.first, j * across), across, WIDTH), weight, m.sign);
    }
}

/* Lay out a panel of at most `width` columns as [plane][row][column]. The usual shapes have code of their own,
 * with no masks and no branches. */
INLINE void pack(Real *out, Matrix m, Size width, Size plane, const double *weights) {
    if (m.columns == width && m.across == 1)
        pack_whole_rows(out, m, 1, width, plane, weights);
    else if (m.columns == width && m.across == 2)
        pack_whole_rows(out, m, 2, width, plane, weights);
    else
        pack_any(out, m, width, plane, weights);
}

/* Packing would wait for memory, so the panel that is packed next is fetched during the tiles of this one.
 * What is left to fetch: `run_count` runs, each of `run_bytes` from `re` and as many of the other part. */
typedef struct {
    const char *re;
    Size to_im_bytes, run_count, run_bytes, down_bytes, done_bytes;
} Ahead;

/* Where a number's parts are interleaved, the two halves of a run stand in for them. */
INLINE Ahead ahead_of(Matrix m) {
    if (m.across > m.down) m = transposed(m);
    if (m.rows == 0 || m.columns == 0) return (Ahead){0};
    Size bytes = m.columns * m.across * sizeof(Real), half_bytes = ROUND_UP(bytes / 2, 64);
    const char *re = (char *)m.first.re, *im = m.across == 1 ? (char *)m.first.im : re + half_bytes;
    return (Ahead){re, im - re, m.rows, m.across == 1 ? bytes : half_bytes, m.down * sizeof(Real)};
}

/* Fetch one cache line of each part. */
INLINE void fetch(Ahead *f) {
    const char *line = f->re + f->done_bytes;
    __builtin_prefetch(line, 0, 2), __builtin_prefetch(line + f->to_im_bytes, 0, 2);
    if ((f->done_bytes += 64) < f->run_bytes) return;
    f->done_bytes = 0, f->re += f->down_bytes, f->run_count--;
}

/* The part of a tile that is worked out, and the steps between the entries of its packed `a`. */
typedef struct {
    Size rows, packs, down, across;
} Shape;

INLINE void add_term(Vec sums[TILE_ROWS][2], Shape s, const Real *a, const Real *b) {
    Vec row[2];
    unrolled (int v = 0; v < s.packs; v++) row[v] = VEC(b + v * WIDTH);
    unrolled (int i = 0; i < s.rows; i++) {
        Vec x = splat(a[i * s.down]);
        unrolled (int v = 0; v < s.packs; v++) accumulate(&sums[i][v], x, row[v]);
    }
}

/* Lines are fetched one by one between the terms. A burst of them would stall the core until most had come. */
INLINE void real_tile(Shape s, Vec out[][2], Size depth, const Real *a, const Real *b, Ahead *ahead) {
    Vec sums[TILE_ROWS][2];
    unrolled (int i = 0; i < s.rows; i++) sums[i][0] = sums[i][1] = (Vec){0};
    if (ahead->run_count) {
        Ahead f = *ahead;
        for (; depth >= TERMS_PER_FETCH && f.run_count; depth -= TERMS_PER_FETCH) {
            fetch(&f);
            unrolled (int k = 0; k < TERMS_PER_FETCH; k++, a += s.across, b += TILE_COLUMNS)
                add_term(sums, s, a, b);
        }
        *ahead = f;
    }
    _Pragma("GCC unroll 2") for (; depth > 0; depth--, a += s.across, b += TILE_COLUMNS)
        add_term(sums, s, a, b);
    unrolled (int i = 0; i < s.rows; i++)
        unrolled (int v = 0; v < s.packs; v++) out[i][v] = sums[i][v];
}

/* A tile needs nearly every register, and in a larger function GCC spills some of its sums. At the edges of a
 * matrix, tiles are half as wide or half as high. */
typedef void RealTile(Vec out[][2], Size depth, const Real *a, const Real *b, Ahead *ahead);
#define REAL_TILE(name, ...)                                                                                 \
    APART void name(Vec out[][2], Size depth, const Real *a, const Real *b, Ahead *ahead) {                  \
        real_tile((Shape){__VA_ARGS__}, out, depth, a, b, ahead);                                            \
    }
REAL_TILE(tile_by_rows, TILE_ROWS, 2, DEPTH, 1)
REAL_TILE(narrow_tile_by_rows, TILE_ROWS, 1, DEPTH, 1)
REAL_TILE(low_tile_by_rows, TILE_ROWS / 2, 2, DEPTH, 1)
REAL_TILE(tile_by_columns, TILE_ROWS, 2, 1, LANES)
REAL_TILE(narrow_tile_by_columns, TILE_ROWS, 1, 1, LANES)
REAL_TILE(low_tile_by_columns, TILE_ROWS / 2, 2, 1, LANES)

INLINE RealTile *least_tile(Size rows, Size columns, bool by_rows) {
    if (columns <= WIDTH) return by_rows ? narrow_tile_by_rows : narrow_tile_by_columns;
    if (rows <= TILE_ROWS / 2) return by_rows ? low_tile_by_rows : low_tile_by_columns;
    return by_rows ? tile_by_rows : tile_by_columns;
}

INLINE void write_pack(Row x, Size j, Size stop, int how, Pack z) {
    Vec sign = splat(how & SUBTRACT ? -1 : 1);
    if (how & (ADD | SUBTRACT)) {
        Pack old = load_until(x, j, stop);
        z = (Pack){fused(sign, z.re, old.re), fused(sign, z.im, old.im)};
    }
    store_until(x, j, stop, z);
}

INLINE void write_rows(Matrix c, Size columns, int how, Vec planes[3][TILE_ROWS][2]) {
    for (Size i = 0; i < c.rows; i++, c.first = from(c.first, c.down))
        unrolled (int v = 0; v < 2; v++) {
            if (v * WIDTH >= columns) continue;
            Vec re = planes[0][i][v], im = planes[1][i][v], both = planes[2][i][v];
            write_pack(c.first, v * WIDTH, columns, how, (Pack){re - im, both - re - im});
        }
}

/* Constants let the compiler drop the masks and the branches. */
INLINE void write_tile(Matrix c, int how, Vec planes[3][TILE_ROWS][2]) {
    if (c.columns < TILE_COLUMNS)
        write_rows(c, c.columns, how & (ADD | SUBTRACT), planes);
    else if (how & (ADD | SUBTRACT))
        write_rows(c, TILE_COLUMNS, (how & SUBTRACT) | ADD, planes);
    else
        write_rows(c, TILE_COLUMNS, SET, planes);
}

/* Up to PANEL_ROWS rows of `c`, from column `start` on. Whatever a tile reads beyond the edges is dropped. */
INLINE void multiply_rows(Matrix c, Size start, int how, Matrix a, Real *packed_a, const Real *packed_b,
                          bool is_far, Ahead *next_a, Ahead *next_b) {
    Size depth = a.columns, stack = DIVIDE_UP(c.rows, TILE_ROWS);
    /* `a` is packed the way it lies: its numbers are read one at a time. */
    bool by_rows = a.across < a.down;
    Size plane = LANES * (by_rows ? DEPTH : depth), tile_step = TILE_ROWS * (by_rows ? DEPTH : 1);
    if (by_rows)
        pack(packed_a, a, DEPTH, plane, NULL);
    else
        pack(packed_a, transposed(a), LANES, plane, NULL);

    for (Size j = start, columns; j < c.columns; j += columns) {
        Size within = j & (TILE_COLUMNS - 1);
        columns = MIN(TILE_COLUMNS - within, c.columns - j);
        Vec planes[STACK][3][TILE_ROWS][2];
        Ahead own = {0};
        if (is_far) own = ahead_of(block(c, 0, j, c.rows, columns));
        for (int p = 0; p < 3; p++)
            for (Size t = 0; t < STACK && t < stack; t++) {
                const Real *b = packed_b + (3 * (j - within) + p * TILE_COLUMNS) * depth + within;
                Ahead *ahead = own.run_count ? &own : next_a->run_count || !next_b ? next_a : next_b;
                RealTile *tile = least_tile(c.rows - t * TILE_ROWS, columns, by_rows);
                tile(planes[t][p], depth, packed_a + p * plane + t * tile_step, b, ahead);
            }
        for (Size t = 0; t < STACK && t < stack; t++)
            write_tile(block(c, t * TILE_ROWS, j, MIN(TILE_ROWS, c.rows - t * TILE_ROWS), columns), how,
                       planes[t]);
    }
}

static void product_task(Work work, void *input, Size index) {
    const Product *p = input;
    Size across = DIVIDE_UP(p->c.columns, TASK_COLUMNS);
    Size top = index / across * p->height, left = (across - 1 - index % across) * TASK_COLUMNS;
    Size columns = MIN(TASK_COLUMNS, p->c.columns - left), bottom = MIN(top + p->height, p->c.rows);
    if (p->how & UPPER) bottom = MIN(bottom, left + columns);
    Real *packed_a = take(&work, 3 * DEPTH * LANES), *packed_b = take(&work, 3 * DEPTH * TASK_COLUMNS);
    bool is_far = p->b.rows * MAX(p->c.rows, p->c.columns) >= FAR_FROM && !(p->how & (ONLY_A_IS_FAR | ONLY_B_IS_FAR));
    bool is_a_far = is_far || p->how & ONLY_A_IS_FAR, is_b_far = is_far || p->how & ONLY_B_IS_FAR;
    bool is_result_far = is_far || p->c.rows * p->c.columns >= FAR_FROM / 4;

    for (Size k = 0; k < p->b.rows && top < bottom; k += DEPTH) {
        Size depth = MIN(DEPTH, p->b.rows - k);
        count_terms(depth * (bottom - top) * columns);
        int how = k == 0 || p->how & SUBTRACT ? p->how : ADD;
        Matrix below = block(p->b, k + depth, left, MIN(DEPTH, p->b.rows - k - depth), columns);
        Ahead next_b = is_b_far ? ahead_of(below) : (Ahead){0};
        for (Size j = 0; j < columns; j += TILE_COLUMNS)
            pack(packed_b + 3 * j * depth, block(p->b, k, left + j, depth, MIN(TILE_COLUMNS, columns - j)),
                 TILE_COLUMNS, depth * TILE_COLUMNS, p->weights ? p->weights + k : NULL);
        for (Size i = top; i < bottom; i += PANEL_ROWS) {
            Size rows = MIN(PANEL_ROWS, bottom - i);
            Size start = p->how & UPPER ? MAX(0, i - left) / WIDTH * WIDTH : 0;
            Size next_i = i + rows < bottom ? i + rows : top, next_k = next_i == top ? k + depth : k;
            Matrix next_a =
                block(p->a, next_i, next_k, MIN(PANEL_ROWS, bottom - next_i), MIN(DEPTH, p->b.rows - next_k));
            Ahead next = is_a_far ? ahead_of(next_a) : (Ahead){0};
            multiply_rows(block(p->c, i, left, rows, columns), start, how, block(p->a, i, k, rows, depth),
                          packed_a, packed_b, is_result_far, &next,
                          is_b_far && bottom - i <= LAST_PANELS * PANEL_ROWS ? &next_b : NULL);
        }
    }
}

#define KEEP(i, j, z) strip[i] = ((Pack){(z).re, (z).im * (m.sign * a.sign)})

/* For small or thin matrices, packing and half-empty tiles cost more than the fourth real product does. */
INLINE void multiply_directly(Matrix c, int how, Matrix a, Matrix b, const double *weights) {
    Pack strip[DIRECT_UNTIL];
    for (Size left = 0; left < c.columns; left += WIDTH) {
        Matrix m = block(b, 0, left, a.columns, MIN(WIDTH, c.columns - left));
        FOR_EACH_PACK(m, KEEP);
        for (Size k = 0; weights && k < m.rows; k++)
            strip[k] = (Pack){strip[k].re * splat(weights[k]), strip[k].im * splat(weights[k])};
        Size rows = how & UPPER ? MIN(c.rows, left + WIDTH) : c.rows;
        for (Size top = 0; top < rows; top += 4) {
            Pack sums[4] = {0};
            for (Size k = 0; k < m.rows; k++)
                unrolled (int i = 0; i < 4; i++)
                    sums[i] = plus(sums[i], spread(get(at(a, MIN(top + i, rows - 1), k), 0)), strip[k]);
            unrolled (int i = 0; i < 4; i++)
                if (top + i < rows)
                    write_pack(at(c, top + i, 0), left, c.columns, how,
                               (Pack){sums[i].re, sums[i].im * a.sign});
        }
    }
}

INLINE void run(Work work, Matrix c, int how, Matrix a, Matrix b, const double *weights) {
    bool is_thin = MIN(MIN(c.rows, c.columns), a.columns) <= THIN_UNTIL;
    bool is_direct = MAX(MAX(c.rows, c.columns), a.columns) <= (is_thin ? DIRECT_UNTIL : SMALL_UNTIL);
    if (is_direct && !(how & PACKED)) return multiply_directly(c, how, a, b, weights);
    Size across = DIVIDE_UP(c.columns, TASK_COLUMNS), height = c.rows;
    if (c.rows * c.columns * a.columns < SHARED_FROM) work.may_share = false;
    if (work.may_share) /* Each core should get three tasks that are not empty. */
        height = piece_size(work, DIVIDE_UP(c.rows * across, how & UPPER ? 6 : 3), TASK_ROWS / 8, TASK_ROWS);
    share(work, DIVIDE_UP(c.rows, height) * across, product_task, &(Product){c, a, b, how, weights, height});
}

/* `c` must have across = 1. */
static void multiply(Work work, Matrix c, int how, Matrix a, Matrix b) { run(work, c, how, a, b, NULL); }

#define COPY_ROWS 32

INLINE void scatter(Row x, Size step, Size count, Vec re, Vec im) {
    if (step == 1) return store_until(x, 0, count, (Pack){re, im});
    Vec low = zip_low(re, im), high = zip_high(re, im);
    if (count >= WIDTH) return store_some(x.re, low, WIDTH), store_some(x.re + WIDTH, high, WIDTH);
    store_some(x.re, low, 2 * count), store_some(x.re + WIDTH, high, 2 * count - WIDTH);
}

static void copy_task(Work work, void *input, Size index) {
    Copy c = *(Copy *)input;
    Size top = index * COPY_ROWS;
    Matrix m = block(c.source, top, 0, MIN(COPY_ROWS, c.to.rows - top), c.to.columns);
    if (m.rows == COPY_ROWS) count_terms(m.rows * m.columns);
#define COPY(i, j, z)                                                                                        \
    scatter(at(c.to, top + i, j), c.to.across, m.columns - j, (z).re * c.factor, (z).im * (c.factor * m.sign))
    FOR_EACH_PACK(m, COPY);
}

static void copy(Work work, Matrix to, Real factor, Matrix source) {
    if (to.rows * to.columns < PASS_SHARED_FROM) work.may_share = false;
    share(work, DIVIDE_UP(to.rows, COPY_ROWS), copy_task, &(Copy){to, source, factor});
}
