/* The eigenvectors of T whose values are known, by inverse iteration and Gram-Schmidt. A panel has a line for
 * each row that it reaches (values.c), and a lane for each vector. */

#define RESIDUAL_LIMIT 0x1p-49 /* For each entry. It doubles with every round. */
#define ROUNDS 7
#define CLUSTER 0x1p-20 /* The filter tells values apart that differ by this share of themselves. */
#define ALL_ROWS_UNTIL 24               /* In so small a matrix, finding a reach costs more than it saves. */
#define PANEL_TILE (PARTS == 1 ? 8 : 2) /* So many lines fill the registers. */
#define FILTER_LINES 3                  /* Of scratch memory, for each row. */

typedef struct {
    const Tridiagonal *t;
    const double *values, *starts; /* The second is noise, from which the iteration starts. */
    Size count, first_panel;
    Panels z;
    Counter *is_final; /* For each panel. */
    _Atomic bool has_failed;
} Vectors;

/* c = a b, or with `subtracts` c -= a b. This goes on to the next multiple of PANEL_TILE rows. */
INLINE void times_panel(Line *c, Size rows, bool subtracts, const double *a, Size down, Size across,
                        const Line *b, Size depth) {
    for (Size top = 0; top < rows; top += PANEL_TILE) {
        Vec sums[PANEL_TILE][REGISTERS];
        unrolled (int i = 0; i < PANEL_TILE; i++) each_register sums[i][r] = (Vec){0};
        for (Size k = 0; k < depth; k++)
            unrolled (int i = 0; i < PANEL_TILE; i++) {
                Vec x = splat(a[(top + i) * down + k * across]);
                each_register sums[i][r] = fused(x, b[k].part[r], sums[i][r]);
            }
        unrolled (int i = 0; i < PANEL_TILE; i++)
            each_register c[top + i].part[r] = subtracts ? c[top + i].part[r] - sums[i][r] : sums[i][r];
    }
}

/* Make the first `count` vectors of a panel orthogonal to each other, by Cholesky's method. `weights` are
 * their squared lengths, before and after. Returns whether each has kept more than half. */
INLINE bool separate_lanes(Line *x, Size n, Size count, Line *weights) {
    Line overlaps[PANEL_WIDTH], turn[PANEL_WIDTH], index;
    bool is_clean = true;
    times_panel(overlaps, count, false, x->lane, 1, PANEL_WIDTH, x, n);
    unrolled (int c = 0; c < PANEL_WIDTH; c++) index.lane[c] = c;
    for (Size c = 0; c < count; c++) {
        double pivot = MAX(overlaps[c].lane[c], 0x1p-44 * weights->lane[c]), inverse = 1 / pivot;
        is_clean &= pivot > 0.5 * weights->lane[c];
        weights->lane[c] = pivot;
        Vec factors[REGISTERS], here = splat(c);
        each_register {
            factors[r] = (Vec)((Bits)(index.part[r] > here) & (Bits)(overlaps[c].part[r] * inverse));
            turn[c].part[r] = (Vec)((Bits)(index.part[r] == here) & (Bits)splat(1));
        }
        /* Subtract lane c from the later ones, in the overlaps that remain and in the turn so far. */
        for (Size i = c + 1; i <= c + count; i++) {
            Line *line = i < count ? overlaps + i : turn + (i - count);
            Vec lead = splat(line->lane[c]);
            each_register line->part[r] = fused(-lead, factors[r], line->part[r]);
        }
    }
    times_panel(x, n, false, x->lane, PANEL_WIDTH, 1, turn, count);
    return is_clean;
}

/* One pass of Gram-Schmidt for panel p. Returns whether so little cancelled that a second is not needed. */
static bool clean_panel(const Vectors *v, Size p, Size count) {
    Line *x = (Line *)panel_at(v->z, p), weights = {0}, overlaps[PANEL_WIDTH];
    const double *own = v->values + p * PANEL_WIDTH;
    Size n = v->z.reach[p], near = p;
    for (Size i = 0; i < n; i++)
        each_register weights.part[r] = fused(x[i].part[r], x[i].part[r], weights.part[r]);
    while (near > 0 && v->values[near * PANEL_WIDTH - 1] - *own < v->t->close) near--;
    for (Size q = near; q < p; q++) {
        await(&v->is_final[q].value, true);
        count_terms(PANEL_WIDTH * PANEL_WIDTH * v->z.reach[q]);
        times_panel(overlaps, PANEL_WIDTH, false, panel_at(v->z, q), 1, PANEL_WIDTH, x, v->z.reach[q]);
        times_panel(x, v->z.reach[q], true, panel_at(v->z, q), PANEL_WIDTH, 1, overlaps, PANEL_WIDTH);
    }
    bool is_any_close = near < p;
    for (Size c = 1; c < count; c++) is_any_close |= own[c - 1] - own[c] < v->t->close;
    bool is_clean = !is_any_close || separate_lanes(x, n, count, &weights);

    Line factors; /* The lanes that hold no vector become zero. */
    for (int c = 0; c < PANEL_WIDTH; c++)
        factors.lane[c] = (c < count) / sqrt(c < count ? weights.lane[c] : 1);
    for (Size i = 0; i < n; i++) each_register x[i].part[r] *= factors.part[r];
    return is_clean;
}

/* Inverse iteration with a complex shift: x becomes δ Im (T - λ - iδ)⁻¹ x = δ² / ((T - λ)² + δ²) x. With δ
 * just above rounding, no pivot is zero, and the vectors of a degenerate level all grow alike and stay
 * independent. */
typedef struct {
    Pack (*inverse_pivots)[REGISTERS];
    Line *imaginary, widths; /* The first is scratch memory, and the second has each δ. */
} Filter;

INLINE Filter make_filter(Work *work, const Tridiagonal *t, Size n, const Line *values) {
    Filter f = {(void *)take(work, 2 * n * PANEL_WIDTH), (Line *)take(work, n * PANEL_WIDTH)};
    Pack last[REGISTERS];
    each_register f.widths.part[r] = 0x1p-51 * magnitude(values->part[r]) + 0x1p-56, last[r] = (Pack){0};
    for (Size i = 0; i < n; i++)
        each_register {
            Vec square = splat(t->off_diagonal[i] * t->off_diagonal[i]);
            Vec re = fused(-square, last[r].re, t->diagonal[i] - values->part[r]);
            Vec im = fused(square, last[r].im, f.widths.part[r]), inverse = 1 / fused(re, re, im * im);
            f.inverse_pivots[i][r] = last[r] = (Pack){re * inverse, im * inverse};
        }
    return f;
}

INLINE void apply_filter(Filter f, const Tridiagonal *t, Size n, Line *x) {
    Pack z[REGISTERS];
    each_register z[r] = (Pack){0};
    for (Size i = 0; i < n; i++)
        each_register {
            Pack pivot = f.inverse_pivots[i][r];
            Vec off = splat(-t->off_diagonal[i]), side = x[i].part[r] * f.widths.part[r];
            Pack factor = {off * pivot.re, off * pivot.im};
            z[r] = plus((Pack){side * pivot.im, -side * pivot.re}, factor, z[r]);
            x[i].part[r] = z[r].re, f.imaginary[i].part[r] = z[r].im;
        }
    for (Size i = n - 2; i >= 0; i--)
        each_register {
            Pack pivot = f.inverse_pivots[i][r];
            Pack factor = {pivot.re * t->off_diagonal[i + 1], pivot.im * t->off_diagonal[i + 1]};
            z[r] = minus((Pack){x[i].part[r], f.imaginary[i].part[r]}, factor, z[r]);
            x[i].part[r] = z[r].re;
        }
}

/* Of all of T: the first row that they do not reach has a residual too. */
INLINE bool are_eigenvectors(const Tridiagonal *t, Size n, const Line *values, const Line *x, double limit) {
    Bits fits = ~(Bits){0};
    for (Size i = 0; i < n; i++)
        each_register {
            Vec sum = t->off_diagonal[i] * x[i - (i > 0)].part[r];
            sum = fused(t->diagonal[i] - values->part[r], x[i].part[r], sum);
            sum = fused(splat(t->off_diagonal[i + 1]), x[i + 1].part[r], sum);
            fits &= (Bits)(magnitude(sum) < limit);
        }
    each_register fits &= (Bits)(magnitude(t->off_diagonal[n] * x[n - 1].part[r]) < limit + 2 * t->tail);
    return !is_any(~fits);
}

static bool find_panel(Work work, const Vectors *v, Size p) {
    Size n = v->z.reach[p], first = p * PANEL_WIDTH, count = MIN(PANEL_WIDTH, v->count - first);
    Line *x = (Line *)panel_at(v->z, p), values;
    for (int c = 0; c < PANEL_WIDTH; c++) values.lane[c] = v->values[first + MIN(c, count - 1)];
    for (Size i = 0; i < n; i++) memcpy(x + i, v->starts + first + i, sizeof(Line));
    memset(x + n, 0, (panel_height(n) - n) * sizeof(Line));
    Filter filter = make_filter(&work, v->t, n, &values);
    for (int round = -1; round < ROUNDS; round++) { /* The noise is filtered twice before it is looked at. */
        apply_filter(filter, v->t, n, x);
        bool is_clean = round >= 0 && (clean_panel(v, p, count) || clean_panel(v, p, count));
        if (is_clean && are_eigenvectors(v->t, n, &values, x, RESIDUAL_LIMIT * (1 << round))) return true;
    }
    return false;
}

/* Panels follow each other through Gram-Schmidt: each waits only for the one that it needs next. So a task
 * must always come to its end, even after a failure, and may not overrun its memory. */
static void panel_task(Work work, void *input, Size index) {
    Vectors *v = input;
    Size p = v->first_panel + index;
    if (!v->has_failed && !find_panel(work, v, p)) v->has_failed = true;
    v->is_final[p].value = true;
}

/* A vector comes out as a mixture of its whole cluster, and so reaches as far as any of those. And where a
 * cluster spans two panels, they have the same rows, or the later would inherit what the earlier dropped. */
static void find_reaches(Work work, const Tridiagonal *t, const double *values, Size count, Size *reach) {
    Size panel_count = DIVIDE_UP(count, PANEL_WIDTH);
    for (Size p = 0, before = 0; p < panel_count; before = reach[p++]) {
        Size stop = MIN((p + 1) * PANEL_WIDTH, count);
        bool has_all_rows = t->n <= ALL_ROWS_UNTIL || before == t->n;
        Size own = has_all_rows ? t->n : reach_of(work, t, values[stop - 1] * (1 - CLUSTER), t->tail);
        reach[p] = MAX(own, MAX(before, stop));
    }
    for (Size p = panel_count - 1; p > 0; p--)
        if (values[p * PANEL_WIDTH] > values[p * PANEL_WIDTH - 1] * (1 - CLUSTER)) reach[p - 1] = reach[p];
}

/* The first `known` are there already. They fill whole panels, and no cluster spans their end. So neither their
 * reaches nor their bits depend on `count`. */
bool find_eigenvectors(Work work, const Tridiagonal *t, const double *values, Size known, Size count, Panels z) {
    Size panel_count = DIVIDE_UP(count, PANEL_WIDTH), start_count = t->n + panel_count * PANEL_WIDTH;
    double *starts = take(&work, start_count);
    for (Size i = 0; i < start_count; i++) starts[i] = noise(i).re + noise(i).im / 256;
    Vectors v = {t, values, starts, count, known / PANEL_WIDTH, z, (Counter *)take_doubles(&work, 8 * panel_count)};
    for (Size p = 0; p < panel_count; p++) v.is_final[p] = (Counter){p < v.first_panel};
    find_reaches(work, t, values, count, z.reach);
    if (work.end - work.next < FILTER_LINES * PANEL_WIDTH * t->n) overrun(); /* A helper always has more. */
    work.may_share &= t->n >= PANELS_SHARED_FROM;
    share_among(2 + panel_count / 8, work, panel_count - v.first_panel, panel_task, &v);
    return !v.has_failed;
}
