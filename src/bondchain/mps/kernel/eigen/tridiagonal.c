/* Householder's reduction of a Hermitian matrix to a real tridiagonal one. way_back.c undoes it. */

#define CLOSE (IS_SINGLE ? 0x1p-26 : 0x1p-8)
#define TAIL (IS_SINGLE ? 0x1p-29 : 0x1p-58)
#define GROUPS_FROM 256 /* Rows. With fewer, a sweep is over before another core has heard of it. */
#define MOST_GROUPS 8
#define TEAM_COLUMNS 64
#define SCALE (IS_SINGLE ? SINGLE_SCALE : 1)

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

/* A *sweep* is one pass over the tiles that remain. While many rows are left, its panels are dealt into
 * *groups*, each with a y of its own, which threads can share. The groups depend only on the rows. */
INLINE int group_count(Size rows_left) { return rows_left < GROUPS_FROM ? 1 : rows_left < 640 ? 4 : MOST_GROUPS; }

typedef struct {
    Reduction *r;
    Tile *tiles;
    Size count; /* Of panels. */
    Row v, w, y[MOST_GROUPS];
} Sweeps;

/* Bring column j up to date, and make its reflector. */
INLINE void begin_column(Sweeps *s, Size j) {
    Size n = s->r->t.n, corner = j / LANES * LANES;
    Tile *panel = panel_of(s->tiles, s->count, j / LANES);
    Row u = at(s->r->reflectors, j, 0), v = s->v, w = s->w, y = s->y[0];
    Pack vj = spread(get(v, j)), wj = spread(get(w, j));
    for (Size i = corner, padded = s->count * LANES; i < padded; i += WIDTH) {
        Pack h = load(column_of(panel + (i - corner) / LANES, j - corner), i % LANES);
        store(u, i, minus_bar(minus_bar(h, wj, load(v, i)), vj, load(w, i)));
        store(y, i, (Pack){0});
    }
    s->r->t.diagonal[j] = u.re[j];
    if (j == n - 1) return;
    if (j % 32 == 31) count_terms(32 * 2 * (n - j) * (n - j));
    for (Size i = corner; i <= j; i++) set(u, i, (Complex){0, 0});
    set(s->r->phases, j + 1, make_reflector(n - j - 1, from(u, j + 1)));
}

/* Group g is every panel t that leaves that remainder. They go to and fro, for the cache. */
INLINE void sweep_group(const Sweeps *s, Size j, int g, int groups) {
    Size start = (j + 1) / LANES, count = s->count, first = start + ((g - start) & (groups - 1));
    Size last = count - 1 - ((count - 1 - g) & (groups - 1));
    Row u = at(s->r->reflectors, j, 0), v = s->v, w = s->w, y = s->y[g];
    if (g) clear((count - start) * LANES, from(y, start * LANES));
    for (Size step = first; step < count; step += groups) {
        Size t = j % 2 ? step : first + last - step, i = t * LANES;
        sweep_panel(panel_of(s->tiles, count, t), count - t, from(v, i), from(w, i), from(u, i), from(y, i));
    }
}

/* Add up the groups' y, and make the next sweep's v and w. */
INLINE void end_column(Sweeps *s, Size j, int groups) {
    Size corner = j / LANES * LANES, padded = s->count * LANES;
    Row u = at(s->r->reflectors, j, 0), y = s->y[0];
    for (Size i = (j + 1) / LANES * LANES; groups > 1 && i < padded; i += WIDTH) {
        Pack sum = load(y, i);
        for (int g = 1; g < groups; g++) sum.re += VEC(s->y[g].re + i), sum.im += VEC(s->y[g].im + i);
        store(y, i, sum);
    }
    Real half = dot(padded - corner, from(u, corner), from(y, corner)).re / 2;
    add_to(padded - corner, from(y, corner), (Complex){-half, 0}, from(u, corner));
    s->y[0] = s->w, s->v = u, s->w = y;
}

/* A sweep takes only microseconds, so the threads that share it stay together for TEAM_COLUMNS columns. The
 * first leads. It never waits for one that has not come: whoever is there first takes a group. */
typedef struct {
    Sweeps *sweeps;
    Size n, start, stop;
    Counter begun, taken[MOST_GROUPS], swept[MOST_GROUPS]; /* Each counts columns. */
} Team;

/* Each member begins at a group of its own, far from the others', so that its tiles stay in its cache. */
static void sweep_free_groups(Team *team, Size j, int groups, Size member) {
    int own = (member % 2 * 4 + member / 2 % 2 * 2 + member / 4) * groups / MOST_GROUPS;
    for (int step = 0; step < groups; step++) {
        int g = (own + step) % groups;
        _Atomic Size *taken = &team->taken[g].value;
        Size before = j;
        if (*taken != j || !atomic_compare_exchange_strong(taken, &before, j + 1)) continue;
        sweep_group(team->sweeps, j, g, groups);
        team->swept[g].value = j + 1;
    }
}

static void team_task(Work work, void *input, Size member) {
    Team *team = input;
    Size n = team->n;
    for (Size j = team->start; j < team->stop; j++) {
        int groups = group_count(n - j);
        if (member == 0) {
            begin_column(team->sweeps, j);
            team->begun.value = j + 1;
        }
        await(&team->begun.value, j + 1);
        sweep_free_groups(team, j, groups, member);
        if (member > 0) continue;
        for (int g = 0; g < groups; g++) await(&team->swept[g].value, j + 1);
        end_column(team->sweeps, j, groups);
    }
}

/* Reduce some columns from `start` on, if free cores can help with them. Returns how many. */
static Size reduce_together(Work work, Sweeps *s, Size start) {
    Size n = s->r->t.n, member_count = MIN(hand_count(work), group_count(n - start));
    if (member_count < 2) return 0;
    Team team = {s, n, start, MIN(start + TEAM_COLUMNS, n + 1 - GROUPS_FROM), {start}};
    for (int g = 0; g < MOST_GROUPS; g++) team.taken[g] = team.swept[g] = (Counter){start};
    share(work, member_count, team_task, &team);
    return team.stop - start;
}

/* LAPACK reads the matrix once to update it and once more to multiply by the next reflector. Here each update
 * waits for the next reflector, which needs only one column of it, and both are done in one pass. */
static void reduce_in_one_stage(Work work, Reduction *r) {
    Size n = r->t.n, padded = ROUND_UP(n, LANES), count = padded / LANES, j = 0;
    Sweeps s = {r, (Tile *)take(&work, count * (count + 1) / 2 * sizeof(Tile) / sizeof(Real)), count};
    s.v = take_row(&work, padded), s.w = take_row(&work, padded);
    for (int g = 0; g < group_count(n); g++) s.y[g] = take_row(&work, padded);
    fill_tiles(s.tiles, count, r->reflectors);
    clear(padded, s.v), clear(padded, s.w);

    for (int groups; (groups = group_count(n - j)) > 1;) {
        Size done = reduce_together(work, &s, j);
        j += done;
        if (done) continue;
        begin_column(&s, j);
        for (int g = 0; g < groups; g++) sweep_group(&s, j, j % 2 ? g : groups - 1 - g, groups);
        end_column(&s, j++, groups);
    }
    for (;; j++) {
        begin_column(&s, j);
        if (j == n - 1) return;
        sweep_group(&s, j, 0, 1), end_column(&s, j, 1);
    }
}

/* Row j of `h` holds column j of H, from the diagonal on. It is from `take_hermitian`, and is overwritten. */
static Reduction tridiagonalise(Work *kept, const Work *work, Matrix h) {
    Size n = h.rows;
    Tridiagonal t = {n, take_doubles(kept, n), take_doubles(kept, n + 1), .close = CLOSE, .tail = TAIL};
    Reduction r = {t, take_row(kept, n), .reflectors = h, .band = band_width(n)};
    if (IS_SINGLE) scale_upper_half(*work, h, SCALE);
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
