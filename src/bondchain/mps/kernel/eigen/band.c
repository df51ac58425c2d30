/* Reduction in two stages, for matrices beyond the cache (Bischof, Lang and Sun 2000): first to a band, by
 * matrix products that threads can share, and then to a tridiagonal matrix, by chasing bulges down it. */

#define PANEL_STEP 16 /* So many reflectors of a panel are made one by one, and then applied together. */
#define SWEEPS 4 /* So many go down the band together, in one task. */

/* A band of width b stores column j of H from b above the diagonal to 2b below it, with zeros beyond H. */
INLINE Size band_stride(Size b) { return 3 * b + LANES; }
INLINE Size width_of(Matrix band) { return (band.down - LANES) / 3; }

typedef struct {
    Matrix h, band, u, stack, factors, mixing, overlaps; /* The stack's rows are u, w, u and y. */
    Size width;                                          /* Of a task's columns of y. */
    bool may_share;
} Panel;

/* The product of the reflectors in the rows of `u` is 1 - v u†, with v = mixing u. Reflector j begins in
 * column j, and what lies before that is cleared. */
static void find_mixing(Work work, Matrix mixing, Matrix u) {
    for (Size j = 0; j < u.rows; j++) clear(MIN(j, u.columns), at(u, j, 0));
    Matrix overlaps = take_matrix(&work, u.rows, u.rows);
    multiply(work, overlaps, UPPER, conjugated(u), transposed(u));
    for (Size j = 0; j < u.rows; j++) {
        clear(u.rows, at(mixing, j, 0)), *at(mixing, j, j).re = 1;
        for (Size i = 0; i < j; i++)
            add_to(u.rows, at(mixing, j, 0), scaled(get(at(overlaps, i, j), 0), -1), at(mixing, i, 0));
    }
}

/* Some columns of y = u h, where only the upper half of h is stored, and each half slab's part of y u†. The
 * columns are a *slab* of 2b, or half of one if there are cores to spare. The bits are the same. */
static void slab_task(Work work, void *input, Size index) {
    const Panel *p = input;
    if (index == 0) return find_mixing(work, p->mixing, p->u);
    Size count = p->u.rows, start = (index - 1) * p->width, width = MIN(p->width, p->h.rows - start);
    Size slab = 2 * width_of(p->band);
    Size corner = start / slab * slab, stop = MIN(corner + slab, p->h.rows), rest = p->h.rows - stop;
    Matrix u = block(p->u, 0, start, count, width), y = block(p->stack, 3 * count, start, count, width);
    for (Size j = start; j < start + width; j++) {
        for (Size i = j + 1; i < stop; i++) set(at(p->h, i, j), 0, bar(get(at(p->h, j, i), 0)));
        *at(p->h, j, j).im = 0;
    }
    if (rest) {
        Matrix turned = take_matrix(&work, width, count);
        multiply(work, turned, PACKED | ONLY_A_IS_FAR, conjugated(block(p->h, start, stop, width, rest)),
                 transposed(block(p->u, 0, stop, count, rest)));
        copy(work, y, 1, transposed(turned));
    }
    multiply(work, y, PACKED | ONLY_B_IS_FAR | (rest ? ADD : SET), block(p->u, 0, 0, count, stop),
             block(p->h, 0, start, stop, width));
    for (Size left = 0, half = slab / 2; left < width; left += half)
        multiply(work, block(p->overlaps, (start + left) / half * count, 0, count, count), SET,
                 block(y, 0, left, count, MIN(half, width - left)),
                 adjoint(block(u, 0, left, count, MIN(half, width - left))));
    for (Size k = 0; k < 4; k += 2) copy(work, block(p->stack, k * count, start, count, width), 1, u);
}

/* Add the other half slabs' overlaps to those of the first, in these of their rows. */
static void add_overlaps(Work work, void *input, Size start, Size stop) {
    Matrix overlaps = ((Panel *)input)->overlaps;
    for (Size count = overlaps.columns, top = count; top < overlaps.rows; top += count)
        for (Size i = start; i < stop; i++)
            add_to(count, at(overlaps, i, 0), (Complex){1, 0}, at(overlaps, top + i, 0));
}

/* Apply the reflectors in the rows of `u`, first to last, to each row of `x`. */
static void reflect_rows(Work work, Matrix x, Matrix u) {
    Matrix mixing = take_matrix(&work, u.rows, u.rows), overlaps = take_matrix(&work, x.rows, u.rows);
    Matrix mixed = take_matrix(&work, x.rows, u.rows);
    find_mixing(work, mixing, u);
    multiply(work, overlaps, SET, x, adjoint(u)), multiply(work, mixed, SET, overlaps, adjoint(mixing));
    multiply(work, x, SUBTRACT, mixed, u);
}

/* Make the reflectors that clear a panel of b columns of H beyond the band, and move what is left into that. */
static void reduce_panel(Work work, Matrix h, Matrix band) {
    Size n = h.rows, b = width_of(band);
    work.may_share = false;
    for (Size j = 0; j < MIN(b, n); j++) {
        Size start = j + b, length = n - start, first = j / PANEL_STEP * PANEL_STEP, end = first + PANEL_STEP;
        if (length > 0) {
            Row u = at(h, j, start);
            set(at(band, j, start), 0, make_reflector(length, u));
            for (Size later = j + 1; later < end; later++)
                add_to(length, at(h, later, start), scaled(dot(length, u, at(h, later, start)), -1), u);
        }
        for (Size i = j; i < MIN(start, n); i++) {
            set(at(band, j, i), 0, get(at(h, j, i), 0)), set(at(band, i, j), 0, bar(get(at(h, j, i), 0)));
            set(at(h, j, i), 0, (Complex){0, 0});
        }
        *at(band, j, j).im = 0;
        Size left = first + b;
        if (j + 1 == end && end < b && left < n)
            reflect_rows(work, block(h, end, left, b - end, n - left),
                         block(h, first, left, PANEL_STEP, n - left));
    }
}

/* These columns of w. */
static void mix_columns(Work work, const Panel *p, Size start, Size stop) {
    Size k = p->u.rows;
    multiply(work, block(p->stack, k, start, k, stop - start), PACKED, p->factors,
             block(p->stack, 2 * k, start, 2 * k, stop - start));
}

/* H -= u w† + w u†, in these rows and columns. */
static void update_block(Work work, const Panel *p, Size top, Size bottom, Size start, Size stop, int how) {
    Size k = p->u.rows, rows = bottom - top, columns = stop - start;
    multiply(work, block(p->h, top, start, rows, columns), SUBTRACT | how,
             adjoint(block(p->stack, k, top, 2 * k, rows)), block(p->stack, 0, start, 2 * k, columns));
}

/* Find these columns of w, of which the first b are known, and update them in the next panel. */
static void prepare_next_panel(Work work, void *input, Size start, Size stop) {
    const Panel *p = input;
    Size b = width_of(p->band);
    if (stop > b) mix_columns(work, p, MAX(start, b), stop);
    update_block(work, p, 0, MIN(b, p->h.rows), start, stop, PACKED);
}

/* The first task reduces the next panel, while the second shares the update of the rest. */
static void update_task(Work work, void *input, Size index) {
    const Panel *p = input;
    Size n = p->h.rows, b = width_of(p->band);
    work.may_share = p->may_share;
    if (index == 0)
        reduce_panel(work, p->h, p->band);
    else if (n > b)
        update_block(work, p, b, n, b, n, UPPER);
}

/* Reflect H from both sides by the rows of `u`, first to last, and reduce its next panel. That takes
 * w = H v - u (v† H v) / 2, which is a mixture of the rows of u and y. Only its factors are found alone. */
static void reflect_both_sides(Work work, Matrix h, Matrix band, Matrix u) {
    Size n = h.rows, count = u.rows, b = width_of(band), halves = DIVIDE_UP(n, b);
    Matrix stack = take_matrix(&work, 4 * count, n), factors = take_matrix(&work, count, 2 * count);
    Matrix mixing = block(factors, 0, count, count, count), mixed = take_matrix(&work, count, count);
    Matrix overlaps = take_matrix(&work, halves * count, count), total = block(overlaps, 0, 0, count, count);
    Size width = n < 4 * b * (hand_count(work) - 1) ? b : 2 * b;
    Panel panel = {h, band, u, stack, factors, mixing, overlaps, width, work.may_share};
    share(work, 1 + DIVIDE_UP(n, width), slab_task, &panel);
    share_range(work, count, 1, 8 * overlaps.rows, add_overlaps, &panel); /* They lie in other cores' caches. */
    multiply(work, mixed, SET, mixing, total), copy(work, mixed, -0.5, mixed);
    multiply(work, block(factors, 0, 0, count, count), SET, mixed, adjoint(mixing));
    mix_columns(work, &panel, 0, MIN(b, n));
    share_range(work, n, 2 * b, 8 * b, prepare_next_panel, &panel);
    share(work, 2, update_task, &panel);
}

static Matrix take_band(Work *work, Size n, Size b) {
    Size stride = band_stride(b);
    Row storage = take_row(work, (n + b) * (stride + 1));
    clear((n + b) * (stride + 1), storage);
    return (Matrix){from(storage, b), n, n, stride, 1, 1};
}

/* `rows` has a panel's reflectors, and below them the part of H that they have yet to reflect. */
INLINE void take_panel_step(Work work, Matrix rows, Matrix band, Size corner) {
    Size b = width_of(band), rest = rows.columns - corner;
    reflect_both_sides(work, block(rows, b + corner, corner, rest, rest), block(band, corner, corner, rest, rest),
                       block(rows, corner, corner, MIN(b, rest), rest));
}

static void reduce_to_band(Work work, Reduction *r, Matrix whole_band) {
    Size b = r->band, n = r->t.n - b;
    reduce_panel(work, r->reflectors, whole_band);
    Matrix rows = block(r->reflectors, 0, b, b + n, n), band = block(whole_band, b, b, n, n);
    for (Size top = 0; top < n; top += b) take_panel_step(work, rows, band, top);
}

/* The reflector that each sweep makes `level` steps down the band. They lie end to end, with 0 between. */
static Matrix bulge_chain(const Reduction *r, Size level) {
    Size b = r->band, count = r->t.n - 1 - level * b;
    return (Matrix){from(r->bulges, bulges_before(r->t.n, level)), count, count, b, 1, 1};
}

/* Make the reflector that clears a run of b entries below its first, and leave that in their place. */
INLINE void clear_column(Size b, Row x, Row u) {
    for (Size i = 0; i < b; i += WIDTH) store(u, i, load(x, i)), store(x, i, (Pack){0});
    set(x, 0, make_reflector(b, u)), set(u, b, (Complex){0, 0});
}

/* The next three work on a square of b columns, which are the rows of `m`. This is w = square u. */
INLINE void square_times(Size b, Row w, Matrix m, Row u) {
    for (Size i = 0; i < b; i += 2 * WIDTH) {
        Pack sums[2][2] = {0}; /* Of the even columns and of the odd ones. */
        for (Size j = 0; j < b; j += 2)
            unrolled (int c = 0; c < 2; c++)
                unrolled (int v = 0; v < 2; v++)
                    sums[c][v] = plus(sums[c][v], spread(get(u, j + c)), load(at(m, j + c, i), v * WIDTH));
        unrolled (int v = 0; v < 2; v++)
            store(w, i + v * WIDTH, (Pack){sums[0][v].re + sums[1][v].re, sums[0][v].im + sums[1][v].im});
    }
}

/* w += square† u */
INLINE void add_adjoint_times(Size b, Row w, Matrix m, Row u) {
    for (Size left = 0; left < b; left += LANES) {
        Vec re[LANES * PARTS], im[LANES * PARTS];
        unrolled (int c = 0; c < LANES; c++)
            unrolled (int p = 0; p < PARTS; p++) {
                Pack sum = {0};
                unrolled (Size i = p * WIDTH; i < b; i += LANES)
                    sum = plus_bar(sum, load(at(m, left + c, 0), i), load(u, i));
                re[c * PARTS + p] = sum.re, im[c * PARTS + p] = sum.im;
            }
        add_partials(w.re + left, re), add_partials(w.im + left, im);
    }
}

/* square -= p q† + r s† */
INLINE void update_square(Size b, Matrix m, Row p, Row q, Row r, Row s) {
    enum { HELD = PARTS == 1 ? NARROW_BAND / WIDTH : 1 }; /* Packs of `p` and of `r` that stay in registers. */
    for (Size i = 0; i < b; i += HELD * WIDTH) {
        Pack ps[HELD], rs[HELD];
        unrolled (int v = 0; v < HELD; v++) ps[v] = load(p, i + v * WIDTH), rs[v] = load(r, i + v * WIDTH);
        for (Size j = 0; j < b; j++) {
            Pack qj = spread(get(q, j)), sj = spread(get(s, j));
            Row x = at(m, j, i);
            unrolled (int v = 0; v < HELD; v++)
                store(x, v * WIDTH, minus_bar(minus_bar(load(x, v * WIDTH), qj, ps[v]), sj, rs[v]));
        }
    }
}

/* Reflect the b columns from `start` on by u, which leaves a bulge below them. Unless the matrix ends
 * there, make the `next` reflector, which clears the bulge's first column, and apply that to the others. */
INLINE void chase_bulge(Size b, Matrix band, Size start, Row u, const Row *next) {
    Matrix own = {at(band, start, start), b, b, band_stride(b), 1, 1};
    Matrix below = block(own, 0, b, b, b);
    _Alignas(64) Real room[6][WIDE_BAND];
    Row w = {room[0], room[1]}, first = {room[2], room[3]}, overlaps = {room[4], room[5]};

    /* The square on the diagonal is kept whole. Only its last column is new since the sweep before. */
    for (Size j = 0; j < b - 1; j++) set(at(own, b - 1, j), 0, bar(get(at(own, j, b - 1), 0)));
    square_times(b, w, own, u);
    add_to(b, w, (Complex){-dot(b, u, w).re / 2, 0}, u);
    update_square(b, own, w, u, u, w);
    if (!next) return;

    square_times(b, w, below, u);
    scale_into(b, first, 1, below.first), add_to(b, first, scaled(bar(get(u, 0)), -1), w);
    clear_column(b, first, *next);
    clear(b, overlaps), add_to(b, overlaps, scaled(dot(b, w, *next), -1), u);
    add_adjoint_times(b, overlaps, below, *next);
    update_square(b, below, w, u, *next, overlaps);
    scale_into(b, below.first, 1, first);
}

typedef struct {
    const Reduction *r;
    Matrix band;
    Counter *done; /* Steps, by the task before each one. */
} Chase;

/* A sweep may do a level once the sweep before it has done the next. So sweeps follow each other down the
 * band, one level apart, within a task and from one task to the next. */
static void chase_task(Work work, void *input, Size index) {
    Chase c = *(Chase *)input;
    Size n = c.r->t.n, b = c.r->band, first = index * SWEEPS;
    for (Size step = 0; step < DIVIDE_UP(n - first, b) + SWEEPS; c.done[index + 1].value = ++step) {
        await(&c.done[index].value, step + 1 + SWEEPS);
        for (Size sweep = first, level = step; sweep < first + SWEEPS && level >= 0; sweep++, level--) {
            Size start = sweep + 1 + level * b;
            if (start >= n) continue;
            Row u = at(bulge_chain(c.r, level), sweep, sweep);
            Row next = at(bulge_chain(c.r, level + 1), sweep, sweep);
            if (level == 0) clear_column(b, at(c.band, sweep, start), u);
            if (b == NARROW_BAND) /* Constants let the compiler unroll the loops. */
                chase_bulge(NARROW_BAND, c.band, start, u, start + b < n ? &next : NULL);
            else
                chase_bulge(WIDE_BAND, c.band, start, u, start + b < n ? &next : NULL);
        }
    }
    c.done[index + 1].value = 2 * n;
    count_terms(7 * SWEEPS * b * (n - first));
}

/* Move the reflectors to where `block_of` finds them, and give the memory behind them to the bulges. */
static void make_room_for_bulges(Reduction *r) {
    Size n = r->t.n, b = r->band;
    for (Size top = block_size(n); top < n - b; top += block_size(n)) {
        Matrix u = block_of(r, top);
        for (Size j = 0; j < u.rows; j++) {
            Row to = at(u, j, 0), source = at(r->reflectors, top + j, top + b);
            Size bytes = u.columns * sizeof(Real);
            memmove(to.re, source.re, bytes), memmove(to.im, source.im, bytes);
        }
    }
    r->bulges = from(r->reflectors.first, packed_length(n));
    set(r->bulges, 0, (Complex){0, 0});
}

static void reduce_in_two_stages(Work work, Reduction *r) {
    Size n = r->t.n, b = r->band;
    Matrix band = take_band(&work, n, b);
    reduce_to_band(work, r, band);
    make_room_for_bulges(r);

    Size task_count = DIVIDE_UP(n - 1, SWEEPS);
    Chase chase = {r, band, (void *)take_doubles(&work, 8 * (task_count + 1))};
    for (Size i = 0; i <= task_count; i++) chase.done[i].value = i ? 0 : 2 * n;
    share_among(1 + n / (b * (SWEEPS + 3)), work, task_count, chase_task, &chase);
    for (Size j = 0; j < n; j++) r->t.diagonal[j] = *at(band, j, j).re;
    for (Size j = 1; j < n; j++) set(r->phases, j, get(at(band, j - 1, j), 0));
}
