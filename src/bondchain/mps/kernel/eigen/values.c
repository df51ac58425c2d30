/* The leading eigenvalues of a real tridiagonal matrix T, one in each lane, by a bracketed secant. This is
 * always in double precision. The matrix's norm must be at most 1, and not far below.
 *
 * Householder's reduction is Lanczos's method, so a leading eigenvector of T has died away long before the
 * last row: the heavier it is, the sooner. Values and vectors are found in *panels* of PANEL_WIDTH, each from
 * only those rows that it *reaches*. */

#define MAX_SAMPLES 400
#define GROUP 2               /* Registers that are searched together, to hide each other's latency. */
#define NOISE 0x1p-50         /* Rounding seldom takes an eigenvalue further below zero. */
#define TAIL_OF_VALUES 0x1p-32 /* Dropping entries below this moves a vector's value by the square. */
#define JOINT_ROUNDS 6        /* At most so many times, the lanes of a panel learn from each other's samples. */
#define TASK_VALUES 128
#define PANELS_SHARED_FROM 384 /* Rows. With fewer, a panel takes no longer than waking a helper. */

#define REGISTERS (PANEL_WIDTH / WIDTH)
#define each_register unrolled (int r = 0; r < REGISTERS; r++)

/* One number for each lane of a panel. */
typedef union {
    Vec part[REGISTERS];
    double lane[PANEL_WIDTH];
} Line;

INLINE Vec choose(Bits mask, Vec yes, Vec no) { return (Vec)((mask & (Bits)yes) | (~mask & (Bits)no)); }
INLINE Vec magnitude(Vec x) { return (Vec)((Bits)x << 1 >> 1); }
INLINE Vec as_doubles(Bits small) { return (Vec)(small | (Bits)splat(0x1p52)) - 0x1p52; }

INLINE bool is_any(Bits mask) {
    uint64_t any = 0;
    for (int lane = 0; lane < WIDTH; lane++) any |= mask[lane];
    return any;
}

/* In this row, each eigenvector whose value is at least `least` has an entry below `tail`, so cutting it off
 * there leaves no larger residual. While the pivots of `least` - T stay positive from below, they bound the
 * ratio of each entry to the one before. */
static Size reach_of(Work work, const Tridiagonal *t, double least, double tail) {
    double *ratios = take(&work, t->n), below = 0, size = 1;
    Size i = t->n - 1;
    for (; i > 0; i--) {
        double pivot = least - NOISE - t->diagonal[i] - below;
        if (!(pivot > 0)) break;
        ratios[i] = t->off_diagonal[i] / pivot, below = t->off_diagonal[i] * ratios[i];
    }
    for (i++; i < t->n; i++) {
        size = MIN(1, size * ratios[i]);
        if (size <= tail) break;
    }
    return i;
}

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
    Vec x = sample->x, count = as_doubles(sample->count);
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

/* Where each lane's eigenvalue would be if those between its bounds were spread evenly over the exponents. */
INLINE Vec interpolated(const Search *s) {
    Vec share = (s->rank - s->low_count + 0.5) / (s->high_count - s->low_count);
    Vec low = choose((Bits)(s->low > 0), s->low, splat(0)) + NOISE, high = s->high + NOISE;
    Vec span = as_doubles(((Bits)high - (Bits)low) >> 12);
    Vec x = (Vec)((Bits)low + ((Bits)fused(span, share, splat(0x1p52)) << 12)) - NOISE;
    return choose((Bits)(x > s->low) & (Bits)(x < s->high), x, (s->low + s->high) / 2);
}

/* Take a sample in each lane, and let all of the first `count` move the bounds of every lane. Returns whether
 * each eigenvalue is now alone between its bounds. */
INLINE bool narrow_jointly(const Tridiagonal *t, const double *squares, Search *searches, Size count) {
    Sample samples[REGISTERS];
    Line xs, counts;
    each_register xs.part[r] = samples[r].x = interpolated(searches + r);
    for (int g = 0; g < REGISTERS; g += GROUP) take_samples(t, squares, samples + g);
    each_register counts.part[r] = as_doubles(samples[r].count);
    Bits is_crowded = {0};
    each_register {
        Search *s = searches + r;
        Vec low = s->low, high = s->high, low_count = s->low_count, high_count = s->high_count;
        for (Size c = 0; c < count; c++) {
            Vec x = splat(xs.lane[c]), below = splat(counts.lane[c]);
            Bits is_inside = (Bits)(x > low) & (Bits)(x < high), is_above = (Bits)(below > s->rank);
            high = choose(is_inside & is_above, x, high), low = choose(is_inside & ~is_above, x, low);
            high_count = choose(is_inside & is_above, below, high_count);
            low_count = choose(is_inside & ~is_above, below, low_count);
        }
        s->low = low, s->high = high, s->low_count = low_count, s->high_count = high_count;
        s->last = samples[r], s->stride = high - low, is_crowded |= (Bits)(high_count - low_count > 1);
    }
    return !is_any(is_crowded);
}

/* Eigenvalues start..stop, counted from the largest. None is below `floor`. */
static void search_panel(const Tridiagonal *t, const double *squares, double floor, Size start, Size stop,
                         double *descending) {
    Search searches[REGISTERS];
    each_register {
        Vec index = {0};
        unrolled (int lane = 0; lane < WIDTH; lane++) index[lane] = MIN(start + r * WIDTH + lane, stop - 1);
        searches[r] = (Search){.low = splat(floor), .high = splat(1 + 0x1p-9), .is_open = ~(Bits){0}};
        searches[r].rank = t->n - 1.0 - index;
        searches[r].low_count = splat(floor > 0 ? t->n - stop : 0), searches[r].high_count = splat(t->n);
    }
    for (int round = 0; round < JOINT_ROUNDS; round++)
        if (narrow_jointly(t, squares, searches, stop - start)) break;

    for (Search *s = searches; s < searches + REGISTERS && start < stop; s += GROUP) {
        Sample samples[GROUP];
        unrolled (int g = 0; g < GROUP; g++) samples[g].x = between(s[g].low, s[g].high);
        for (int round = 0; round < MAX_SAMPLES; round++) {
            Bits is_open = {0};
            take_samples(t, squares, samples);
            unrolled (int g = 0; g < GROUP; g++) is_open |= narrow(s + g, samples + g);
            if (!is_any(is_open)) break;
        }
        for (int g = 0; g < GROUP; g++, start += WIDTH)
            store_some(descending + start, (s[g].low + s[g].high) / 2, stop - start);
    }
}

#define NO_FLOOR -0x1p-10

typedef struct {
    const Tridiagonal *t;
    const double *squares;
    Size start, stop; /* The value at `stop` is known already. */
    double *descending;
} ValueRange;

/* Go a panel at a time, from the lightest. Each needs only the rows that the one before it reaches. */
static void values_task(Work work, void *input, Size index) {
    const ValueRange *v = input;
    Tridiagonal leading = *v->t;
    double floor = NO_FLOOR, lighter = v->descending[v->stop];
    Size stop = v->stop - index * TASK_VALUES, first = MAX(v->start, stop - TASK_VALUES);
    for (Size start; stop > first; stop = start, lighter = v->descending[start]) {
        if (lighter > 4 * NOISE) {
            floor = lighter - NOISE;
            Size reach = reach_of(work, &leading, floor, TAIL_OF_VALUES);
            leading.n = MAX(stop, reach);
        }
        start = MAX(first, stop - PANEL_WIDTH);
        search_panel(&leading, v->squares, floor, start, stop, v->descending);
        count_terms(16 * PANEL_WIDTH * leading.n);
    }
}

void find_eigenvalues(Work work, const Tridiagonal *t, Size start, Size stop, double *descending) {
    /* Never quite zero, or one zero minor would wipe out all later ones. */
    double *squares = take(&work, t->n);
    for (Size i = 0; i < t->n; i++) squares[i] = MAX(t->off_diagonal[i] * t->off_diagonal[i], 0x1p-120);
    ValueRange rest = {t, squares, start, MAX(start, stop - PANEL_WIDTH), descending};
    search_panel(t, squares, NO_FLOOR, rest.stop, stop, descending);
    work.may_share &= t->n >= PANELS_SHARED_FROM;
    if (rest.stop > start) share(work, DIVIDE_UP(rest.stop - start, TASK_VALUES), values_task, &rest);
}
