/* The leading eigenpairs of a real tridiagonal matrix, one in each lane: a bracketed secant, then inverse
 * iteration. This is always in double precision. The matrix's norm must be at most 1, and not far below. */

#define MAX_SAMPLES 400
#define GROUP 2                /* Registers that are searched together, to hide each other's latency. */
#define RESIDUAL_LIMIT 0x1p-49 /* For each entry. It doubles with every round. */
#define ROUNDS 7
#define NOISE 0x1p-50 /* Rounding seldom takes an eigenvalue further below zero. */

INLINE Vec choose(Bits mask, Vec yes, Vec no) { return (Vec)((mask & (Bits)yes) | (~mask & (Bits)no)); }
INLINE Vec magnitude(Vec x) { return (Vec)((Bits)x << 1 >> 1); }

/* What one pass over T says about x: det(T - x) = value × 2^exponent, and how many eigenvalues lie below. */
typedef struct {
    Vec x, value;
    Bits exponent, count;
} Sample;

/* The count is that of the sign changes among the leading minors of T - x. Nothing is divided. */
INLINE void take_samples(const Tridiagonal *t, const double *squares, Sample s[GROUP]) {
    Vec minor[GROUP], before[GROUP];
    Bits count[GROUP], exponent[GROUP];
    unrolled (int g = 0; g < GROUP; g++)
        minor[g] = splat(1), before[g] = (Vec){0}, count[g] = exponent[g] = (Bits){0};
    for (Size start = 0; start < t->n; start += 8) {
        if (start) /* Rescale by a power of two, before the minors can underflow. */
            unrolled (int g = 0; g < GROUP; g++) {
                Bits size = (Bits)(magnitude(minor[g]) + magnitude(before[g])) >> 52;
                Vec factor = (Vec)((2046 - size) << 52);
                minor[g] *= factor, before[g] *= factor, exponent[g] += size;
            }
        for (Size i = start, stop = MIN(start + 8, t->n); i < stop; i++)
            unrolled (int g = 0; g < GROUP; g++) {
                Vec next = fused(t->diagonal[i] - s[g].x, minor[g], -(squares[i] * before[g]));
                count[g] += ((Bits)next ^ (Bits)minor[g]) >> 63;
                before[g] = minor[g], minor[g] = next;
            }
    }
    unrolled (int g = 0; g < GROUP; g++)
        s[g].value = minor[g], s[g].exponent = exponent[g], s[g].count = count[g];
}

/* The search for one eigenvalue in each lane. Only counts move the bounds: a poor guess just costs time. */
typedef struct {
    Vec low, high, rank, low_count, high_count, stride;
    Bits is_open;
    Sample last;
} Search;

/* Weights span many decades, so halve the range of exponents. With no floor yet, square the ceiling. */
INLINE Vec between(Vec low, Vec high) {
    Vec geometric = (Vec)(((Bits)(low + NOISE) + (Bits)(high + NOISE)) >> 1) - NOISE;
    Vec with_no_floor = choose((Bits)(high > 0), high * high - NOISE / 2, (low + high) / 2);
    return choose((Bits)(low > -NOISE), geometric, with_no_floor);
}

/* Take in a sample and choose the next: along the secant once the eigenvalue is alone between the bounds, and
 * else in the middle. A lane that has finished stays as it is, whatever the others still need. */
INLINE Bits narrow(Search *s, Sample *sample) {
    Vec x = sample->x, count = (Vec)(sample->count | (Bits)splat(0x1p52)) - 0x1p52; /* As a double. */
    Vec tolerance = fused(magnitude(x), splat(0x1p-52), splat(0x1p-59));
    Bits is_open = s->is_open, is_above = (Bits)(count > s->rank);
    s->high = choose(is_open & is_above, x, s->high), s->high_count = choose(is_above, count, s->high_count);
    s->low = choose(is_open & ~is_above, x, s->low), s->low_count = choose(is_above, s->low_count, count);

    /* A step below the tolerance goes just past the root, to close the bounds from its other side. */
    Vec earlier = s->last.value * (Vec)((s->last.exponent - sample->exponent + 1023) << 52);
    Vec step = (x - s->last.x) * sample->value / (earlier - sample->value);
    Vec stride = magnitude(step), middle = between(s->low, s->high);
    Vec guess = x + choose((Bits)(stride < tolerance), choose(is_above, -tolerance, tolerance), step);
    Bits is_trusted = (Bits)(s->high_count - s->low_count == 1) & (Bits)(guess > s->low) &
                      (Bits)(guess < s->high) & (Bits)(stride < s->stride);
    s->stride =
        choose(is_trusted, choose((Bits)(stride < tolerance), splat(0), s->stride), s->high - s->low) / 2;
    s->last = *sample;
    sample->x = choose(is_trusted, guess, middle);
    return s->is_open &= (Bits)(s->high - s->low > 3 * tolerance);
}

void find_eigenvalues(Work work, const Tridiagonal *t, Size start, Size stop, double *descending) {
    /* Never quite zero, or one zero minor would wipe out all later ones. */
    double *squares = take(&work, t->n);
    for (Size i = 0; i < t->n; i++) squares[i] = MAX(t->off_diagonal[i] * t->off_diagonal[i], 0x1p-120);
    for (; start < stop; start += GROUP * WIDTH) {
        Search searches[GROUP];
        Sample samples[GROUP];
        for (int g = 0; g < GROUP; g++) {
            Vec index = {0};
            unrolled (int lane = 0; lane < WIDTH; lane++)
                index[lane] = MIN(start + g * WIDTH + lane, stop - 1);
            searches[g] = (Search){.low = splat(-0x1p-10), .high = splat(1 + 0x1p-9), .is_open = ~(Bits){0}};
            searches[g].rank = t->n - 1.0 - index;
            searches[g].high_count = splat(t->n);
            samples[g].x = splat(0.5 + 0x1p-11);
        }
        uint64_t any_open = 1;
        for (int round = 0; any_open && round < MAX_SAMPLES; round++) {
            Bits is_open = {0};
            take_samples(t, squares, samples);
            unrolled (int g = 0; g < GROUP; g++) is_open |= narrow(searches + g, samples + g);
            any_open = 0;
            for (int lane = 0; lane < WIDTH; lane++) any_open |= is_open[lane];
        }
        for (int g = 0; g < GROUP; g++)
            store_some(descending + start + g * WIDTH, (searches[g].low + searches[g].high) / 2,
                       stop - start - g * WIDTH);
    }
}

/* Inverse iteration with a complex shift: x becomes δ Im (T - λ - iδ)⁻¹ x = δ² / ((T - λ)² + δ²) x. With δ
 * just above rounding, no pivot is zero, and the vectors of a degenerate level all grow alike and stay
 * independent. Matrices here have a row for each entry and a lane for each vector. */
typedef struct {
    Matrix inverse_pivots, solution;
    double *widths;
} Filter;

static Filter make_filter(Work *work, const Tridiagonal *t, const double *values, Size count) {
    Size lanes = ROUND_UP(count, WIDTH);
    Filter f = {.widths = take(work, lanes)};
    f.inverse_pivots = (Matrix){take_row(work, (t->n + 1) * lanes), t->n, lanes, lanes, 1, 1};
    f.solution = (Matrix){take_row(work, (t->n + 2) * lanes), t->n, lanes, lanes, 1, 1};
    f.inverse_pivots.first = at(f.inverse_pivots, 1, 0), f.solution.first = at(f.solution, 1, 0);
    clear(lanes, at(f.inverse_pivots, -1, 0));
    clear(lanes, at(f.solution, -1, 0));
    clear(lanes, at(f.solution, t->n, 0));
    for (Size c = 0; c < lanes; c++) f.widths[c] = 0x1p-51 * fabs(values[MIN(c, count - 1)]) + 0x1p-56;
    for (Size i = 0; i < t->n; i++)
        for (Size c = 0; c < lanes; c += WIDTH) {
            Pack before = load(at(f.inverse_pivots, i - 1, 0), c);
            Vec square = splat(t->off_diagonal[i] * t->off_diagonal[i]);
            Vec re = fused(-square, before.re, t->diagonal[i] - load_some(values + c, count - c));
            Vec im = fused(square, before.im, VEC(f.widths + c));
            Vec inverse = 1 / fused(re, re, im * im);
            store(at(f.inverse_pivots, i, 0), c, (Pack){re * inverse, im * inverse});
        }
    return f;
}

/* Reads and writes the real part of `solution`. */
static void apply_filter(Filter f, const Tridiagonal *t) {
    Matrix x = f.solution;
    for (Size i = 0; i < t->n; i++)
        for (Size c = 0; c < x.columns; c += WIDTH) {
            Pack before = load(at(x, i - 1, 0), c);
            Vec off = splat(-t->off_diagonal[i]);
            Pack side = {off * before.re, fused(off, before.im, -VEC(at(x, i, c).re) * VEC(f.widths + c))};
            store(at(x, i, 0), c, plus((Pack){0}, load(at(f.inverse_pivots, i, 0), c), side));
        }
    for (Size i = t->n - 1; i >= 0; i--)
        for (Size c = 0; c < x.columns; c += WIDTH) {
            Pack pivot = load(at(f.inverse_pivots, i, 0), c);
            Pack factor = {pivot.re * t->off_diagonal[i + 1], pivot.im * t->off_diagonal[i + 1]};
            store(at(x, i, 0), c, minus(load(at(x, i, 0), c), factor, load(at(x, i + 1, 0), c)));
        }
}

static bool is_eigenvector(const Tridiagonal *t, double value, const double *x, double limit) {
    const double *d = t->diagonal, *e = t->off_diagonal;
    Size last = t->n - 1;
    if (last == 0) return true;
    int64_t fits = (fabs((d[0] - value) * x[0] + e[1] * x[1]) < limit) &
                   (fabs((d[last] - value) * x[last] + e[last] * x[last - 1]) < limit);
    for (Size i = 1; i < last; i++)
        fits &= fabs((d[i] - value) * x[i] + e[i] * x[i - 1] + e[i + 1] * x[i + 1]) < limit;
    return fits;
}

static bool find_batch(Work work, const Tridiagonal *t, const double *values, const double *starts,
                       Matrix rows, Size start, Size stop) {
    Filter filter = make_filter(&work, t, values + start, stop - start);
    Matrix x = filter.solution, batch = block(rows, start, 0, stop - start, rows.columns);
    Matrix halves = {{x.first.re, at(x, rows.columns, 0).re}, rows.columns, batch.rows, x.down, 1, 1};
    for (Size i = 0; i < t->n; i++)
        for (Size c = 0; c < x.columns; c += WIDTH) VEC(at(x, i, c).re) = VEC(starts + start + i + c);
    apply_filter(filter, t);
    for (int round = 0; round < ROUNDS; round++) {
        apply_filter(filter, t), copy(work, batch, 1, transposed(halves));
        bool is_done = orthonormalise(work, rows, values, t->close, start, stop);
        for (Size j = start; j < stop && is_done; j++)
            is_done = is_eigenvector(t, values[j], at(rows, j, 0).re, RESIDUAL_LIMIT * (1 << round));
        if (is_done) return true;
        copy(work, halves, 1, transposed(batch));
    }
    return false;
}

/* A vector is treated as a complex row, whose real part is its first half and whose imaginary part is the
 * rest. So the routines for complex rows serve: two vectors' overlap is the real part of their rows'. */
bool find_eigenvectors(Work work, const Tridiagonal *t, const double *values, Size count, double *rows,
                       Size down) {
    Size half = DIVIDE_UP(t->n, 2), batch = t->n < 512 ? 16 : 32;
    Matrix real_rows = {{rows, rows + half}, count, half, down, 1, 1};
    double *starts = take(&work, t->n + count + LANES);
    for (Size i = 0; i < t->n + count + LANES; i++) starts[i] = noise(i).re + noise(i).im / 256;
    for (Size start = 0; start < count; start += batch)
        if (!find_batch(work, t, values, starts, real_rows, start, MIN(start + batch, count))) return false;
    return true;
}
