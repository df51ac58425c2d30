/* The way back: the reflectors of a reduction turn the eigenvectors of T into those of the Hermitian matrix. */

#define BLOCKS_FROM 350 /* From here on, a strip of vectors overflows the first-level cache. */
#define BLOCK_COLUMNS 128
#define STRIP_COLUMNS 32
#define TAIL_OF_BAND (16 * TAIL) /* Its vectors have been through the bulges' rounding. */

/* Apply the first `count` of a chain of reflectors, last first. Reflector j is `length` long at most, starts
 * at entry j, and has a zero on either side. One pass subtracts one and takes the overlap with the next. */
static void reflect_strip(Pack *strip, Matrix chain, Size length, Size count) {
    Pack overlap = {0};
    for (Size j = MIN(count, chain.rows); j >= 0; j--) {
        Row u = at(chain, MIN(j, chain.rows - 1), 0), next = at(chain, MAX(j - 1, 0), 0);
        Pack by_re = {0}, by_im = {0};
        Size stop = MIN(j + length, chain.rows);
        _Pragma("GCC unroll 4") for (Size i = MAX(j - 1, 0); i < stop; i++) {
            Pack z = minus(strip[i], spread(get(u, i)), overlap), n = spread(get(next, i));
            strip[i].re = z.re, strip[i].im = z.im;
            by_re = (Pack){fused(n.re, z.re, by_re.re), fused(n.re, z.im, by_re.im)};
            by_im = (Pack){fused(n.im, z.re, by_im.re), fused(n.im, z.im, by_im.im)};
        }
        overlap = (Pack){by_re.re + by_im.im, by_re.im - by_im.re};
    }
}

/* The way back applies the last reflectors first. Those that begin below a vector's reach meet only zeros. */
typedef struct {
    const Reduction *reduction;
    Panels z;
    Size *reach; /* Of each panel, when the blocks of reflectors are applied. It never falls. */
    Size width;  /* Of a task that applies blocks. */
    Matrix columns, mixings;
} WayBack;

INLINE Size reach_at(Panels z, Size column) { return z.reach[column / PANEL_WIDTH]; }

typedef double Doubles __attribute__((vector_size(WIDTH * sizeof(double)), aligned(sizeof(double))));

/* A *strip* has a vector in each lane. A task's lie one after another, and all are zero from `reach` on. */
typedef struct {
    Pack *rows;
    Size count, height, reach;
} Strips;

INLINE bool is_row_negligible(const Strips *s, Size i) {
    Bits is_large = {0};
    for (Size v = 0; v < s->count; v++) {
        Pack z = s->rows[v * s->height + i];
        is_large |= (Bits)(z.re * z.re + z.im * z.im > (Real)(TAIL_OF_BAND * TAIL_OF_BAND));
    }
    Word any = 0;
    for (int lane = 0; lane < WIDTH; lane++) any |= is_large[lane];
    return !any;
}

/* Turn vectors of T into those of the band. A level of bulges can carry them a band's width further down.
 * But they keep dying away, so most of that is below rounding. It is dropped, and the next level stops short. */
static void undo_bulges(const Reduction *r, Strips *s) {
    Size sweep_count = s->reach - 1;
    for (Size level = 0, top = 1; top < s->reach; level++, top += r->band) {
        Size count = MIN(sweep_count, s->reach - top);
        for (Size v = 0; v < s->count; v++)
            reflect_strip(s->rows + v * s->height + top, bulge_chain(r, level), r->band, count);
        count_terms(2 * r->band * count * STRIP_COLUMNS);
        for (s->reach = MIN(s->height, s->reach + r->band); s->reach && is_row_negligible(s, s->reach - 1);) {
            s->reach--;
            for (Size v = 0; v < s->count; v++) s->rows[v * s->height + s->reach] = (Pack){0};
        }
    }
}

/* Turn STRIP_COLUMNS real eigenvectors into strips, and apply what goes by chains. Here and below, the
 * lightest vectors take longest, so their task starts first. */
static void strip_task(Work work, void *input, Size index) {
    WayBack b = *(WayBack *)input;
    const Reduction *r = b.reduction;
    Size n = r->t.n, left = ((b.columns.columns - 1) / STRIP_COLUMNS - index) * STRIP_COLUMNS;
    Size end = MIN(left + STRIP_COLUMNS, b.columns.columns), count = DIVIDE_UP(end - left, WIDTH);
    Strips s = {(Pack *)take(&work, 2 * WIDTH * n * count), count, n, reach_at(b.z, end - 1)};
    for (Size v = 0, first = left; v < count; v++, first += WIDTH) {
        const double *entries = panel_at(b.z, first / PANEL_WIDTH) + first % PANEL_WIDTH;
        Size reach = MIN(n, reach_at(b.z, first));
        for (Size i = 0; i < reach; i++) {
            Vec x = __builtin_convertvector(*(Doubles *)(entries + i * PANEL_WIDTH), Vec);
            s.rows[v * n + i] = (Pack){x * r->phases.re[i], x * r->phases.im[i]};
        }
        memset(s.rows + v * n + reach, 0, (n - reach) * sizeof(Pack));
    }
    if (r->band > 1) {
        undo_bulges(r, &s);
        for (Size j = left; j < end; j += PANEL_WIDTH) b.reach[j / PANEL_WIDTH] = s.reach;
    }
    for (Size v = 0; v < count && n < BLOCKS_FROM; v++) {
        Size reach = reach_at(b.z, left + v * WIDTH);
        reflect_strip(s.rows + v * n + 1, block(r->reflectors, 0, 1, n - 1, n - 1), n, MIN(reach - 1, n));
    }
    for (Size i = 0; i < n; i++)
        for (Size v = 0; v < count; v++)
            store_until(at(b.columns, i, 0), left + v * WIDTH, end, s.rows[v * n + i]);
}

/* Does the block of reflectors at row `top` change the panel that holds this column? */
INLINE bool is_reached(const WayBack *b, Size top, Size column) {
    return top + b->reduction->band < b->reach[column / PANEL_WIDTH];
}

static void mixing_task(Work work, void *input, Size index) {
    WayBack b = *(WayBack *)input;
    Size top = index * b.mixings.columns;
    if (!is_reached(&b, top, b.columns.columns - 1)) return;
    Matrix u = block_of(b.reduction, top), mixing = block(b.mixings, top, 0, u.rows, u.rows);
    find_mixing(work, mixing, u);
}

/* The width of `z` depends on the number of threads, and so the products are PACKED. */
static void reflect_block(Work work, Matrix z, Matrix u, Matrix mixing) {
    Matrix overlaps = take_matrix(&work, u.rows, z.columns), mixed = take_matrix(&work, u.rows, z.columns);
    multiply(work, overlaps, PACKED, conjugated(u), z);
    multiply(work, mixed, PACKED, transposed(mixing), overlaps);
    multiply(work, z, PACKED | SUBTRACT, transposed(u), mixed);
}

/* Apply the reflectors to some columns, last first, a block at a time. */
static void blocks_task(Work work, void *input, Size index) {
    const WayBack *b = input;
    const Reduction *r = b->reduction;
    Size first = ((b->columns.columns - 1) / b->width - index) * b->width;
    Size end = MIN(first + b->width, b->columns.columns), size = b->mixings.columns;
    for (Size top = ROUND_UP(b->mixings.rows, size) - size; top >= 0; top -= size) {
        Size left = first;
        while (left < end && !is_reached(b, top, left)) left += PANEL_WIDTH;
        if (left >= end) continue;
        Matrix u = block_of(r, top), mixing = block(b->mixings, top, 0, u.rows, u.rows);
        Matrix z = block(b->columns, top + r->band, left, u.columns, end - left);
        reflect_block(work, z, u, mixing);
    }
}

static void transform_back(Work work, const Reduction *r, Panels z, Matrix columns) {
    WayBack way = {r, z, z.reach, .columns = columns};
    Size panel_count = DIVIDE_UP(columns.columns, PANEL_WIDTH);
    if (r->band > 1) way.reach = memset(take_doubles(&work, panel_count), 0, panel_count * sizeof(Size));
    share(work, DIVIDE_UP(columns.columns, STRIP_COLUMNS), strip_task, &way);
    if (r->t.n < BLOCKS_FROM) return;
    for (Size p = 1; p < panel_count; p++) way.reach[p] = MAX(way.reach[p], way.reach[p - 1]);
    way.mixings = take_matrix(&work, r->t.n - r->band, block_size(r->t.n));
    share(work, DIVIDE_UP(way.mixings.rows, way.mixings.columns), mixing_task, &way);
    /* The lightest vectors take twice as long as the mean, so each of several cores should get two tasks. */
    Size tasks_each = hand_count(work) > 1 ? 2 : 1;
    way.width = piece_size(work, DIVIDE_UP(columns.columns, tasks_each), STRIP_COLUMNS, BLOCK_COLUMNS);
    share(work, DIVIDE_UP(columns.columns, way.width), blocks_task, &way);
}
