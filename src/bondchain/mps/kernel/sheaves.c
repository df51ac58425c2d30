/* A *sheaf* is some strips of a large component's vectors, which a part (part.c) finds in one go. A vector's bits
 * do not depend on its sheaf. Nor do they depend on how many are kept, if no cluster of values spans the end of
 * its sheaf. So the heavy ones can be found before the choice. spread/sheaves.py deals them.
 *
 * Slices write each sheaf as two bundles, and some of them check all in the end. Any other part only takes its
 * early vectors back, and then writes as a whole gate does. */

typedef struct {
    Size component;   /* Among the part's. */
    Size start, stop; /* Its strips lie between these states, */
    Slice strips;     /* and are every so-manyth of them. */
} Sheaf;

/* Its place among the slices that have all the vectors. The count is 0 if it is not one of them. */
typedef Slice Checker;

/* A smaller component's products are rounded in another way if they are narrow (product.c). */
INLINE bool has_sheaves(const Component *c, Route route) {
    return route == BY_GRAM && c->columns > DIRECT_UNTIL && !is_wide(c->rows, c->columns);
}

static bool may_follow_weighing(const PartUnderWay *p, Action action) {
    if (!p->slice_count) return !p->is_chosen && (action == FIND || action == TAKE_VECTORS || action == WRITE);
    if (!p->is_chosen) return action == FIND || action == CHOOSE;
    return action == TAKE_VECTORS || action == CHECK || (!p->is_checking && (action == FIND || action == WRITE_SHEAF));
}

/* Returns how many vectors it has, or 0 if it does not fit the part. */
static Size read_sheaf(const PartUnderWay *p, Errand e, Sheaf *sheaf) {
    const Gate *g = &p->gate;
    if (e.given_bytes != sizeof *sheaf) return 0;
    Sheaf s = *(Sheaf *)memcpy(sheaf, e.given, sizeof s);
    if (s.component < 0 || s.component >= g->plan.count) return 0;
    const Component *c = g->plan.components + s.component;
    const Split *split = &g->parts[s.component].split;
    if (!has_sheaves(c, g->out.route) || !split->is_by_gram) return 0;
    if (s.start < 0 || s.start % STRIP_COLUMNS || s.start >= s.stop || s.stop > (p->is_chosen ? c->kept : split->count)) return 0;
    if (s.strips.index < 0 || s.strips.index >= s.strips.count) return 0;
    if (!p->slice_count && (s.start || s.strips.count > 1)) return 0;
    Size rounds = (s.stop - s.start) / (s.strips.count * STRIP_COLUMNS);
    Size rest = s.stop - s.start - whole_column(s.strips, rounds * STRIP_COLUMNS);
    Size count = rounds * STRIP_COLUMNS + MAX(0, MIN(rest, STRIP_COLUMNS));
    return p->slice_count && count > widest_sheaf(c, p->slice_count) ? 0 : count;
}

INLINE bool has_vectors(Errand e, const Component *c, Size count) {
    return count && e.number_bytes == c->columns * count * (Size)sizeof(Complex);
}

static Panels panels_of_sheaf(Work *work, Panels z, Sheaf s, Size rows, Size count) {
    if (z = panels_from(z, s.start), s.strips.count == 1) return z;
    Panels own = take_panels(work, rows, count);
    for (Size p = 0; p * PANEL_WIDTH < count; p++) {
        Size source = whole_column(s.strips, p * PANEL_WIDTH) / PANEL_WIDTH;
        own.reach[p] = z.reach[source];
        memcpy(panel_at(own, p), panel_at(z, source), own.reach[p] * PANEL_WIDTH * sizeof(double));
    }
    return own;
}

static Route find_sheaf(PartUnderWay *p, Errand e) {
    Sheaf sheaf;
    Size count = read_sheaf(p, e, &sheaf);
    if (!count || !has_vectors(e, p->gate.plan.components + sheaf.component, count)) return MISFIT;
    const Split *s = &p->gate.parts[sheaf.component].split;
    Size n = s->matrix.columns, stop = p->is_chosen ? p->gate.plan.components->kept : sheaf.stop;
    Size known = p->slice_count && p->found_count <= stop ? p->found_count : 0;
    Work work = p->gap;
    Panels z = take_panels(&work, n, p->slice_count ? s->count : stop);
    p->found_count = 0;
    if (known < stop && !find_eigenvectors(work, &s->reduction.t, s->eigenvalues, known, stop, z)) return NO_ROUTE_PASSED;
    p->found_count = stop;
    Matrix vectors = take_matrix(&work, n, count);
    z = panels_of_sheaf(&work, z, sheaf, n, count);
    transform_back(work, &s->reduction, z, vectors);
    if (p->slice_count) finish_vectors(work, vectors, p->gate.out.route);
    return copy(work, view(e.numbers, 0, n, count, count), 1, vectors), SUCCESS;
}

/* The sheaf may stop short of what was found. The numbers must last until the part is written. */
static Route take_early_vectors(PartUnderWay *p, Errand e) {
    Sheaf sheaf;
    Size count = read_sheaf(p, e, &sheaf);
    if (!count || count % STRIP_COLUMNS) return MISFIT;
    Split *s = &p->gate.parts[sheaf.component].split;
    Size down = e.number_bytes / (s->matrix.columns * (Size)sizeof(Complex));
    if (down < count) return MISFIT;
    return s->early = e.numbers, s->early_count = count, s->early_down = down, SUCCESS;
}

static Route choose_for_slice(Gate *g, Errand e) {
    if (!take_choice(g, e)) return MISFIT;
    return memset(g->parts->tallies, 0, 8 * g->plan.components->rows), SUCCESS;
}

static Route write_bundles(Gate *g, Component *c, Part *part) {
    if (!find_left(g, c, part)) return NO_ROUTE_PASSED;
    Size sector_count = measure_sites(&g->plan, &g->out.left, &g->out.right);
    if (!make_site(g, false, sector_count) || !make_site(g, true, sector_count)) return OUT_OF_MEMORY;
    write_left(part->passing, g, c, &part->split), write_right(part->passing, g, c, &part->split);
    return SUCCESS;
}

/* For a while, the component keeps only the sheaf's states. */
static Route write_sheaf(PartUnderWay *p, Errand e) {
    Gate *g = &p->gate;
    Component *c = g->plan.components;
    Sheaf sheaf;
    Size count = read_sheaf(p, e, &sheaf), kept = c->kept;
    if (!has_vectors(e, c, count)) return MISFIT;
    Part part = *g->parts;
    Split *s = &part.split;
    Work work = p->gap;
    take_panels(&work, c->columns, s->count);
    s->is_sheaf = true, s->weights = take_doubles(&work, count);
    for (Size j = 0; j < count; j++) s->weights[j] = g->parts->split.weights[sheaf.start + whole_column(sheaf.strips, j)];
    part.passing = work, s->vectors = take_matrix(&work, c->columns, count);
    copy(work, s->vectors, 1, view(e.numbers, 0, c->columns, count, count));
    c->kept = count;
    Route found = write_bundles(g, c, &part);
    return c->kept = kept, found;
}

/* All the kept vectors take the place of the real ones. Returns the rest of the gap. */
static Work begin_checking(PartUnderWay *p) {
    const Component *c = p->gate.plan.components;
    Work work = p->gap;
    p->is_checking = true, p->gate.parts->split.vectors = take_matrix(&work, c->columns, c->kept);
    return work;
}

static Route take_vectors(PartUnderWay *p, Errand e) {
    Sheaf sheaf;
    Size count = read_sheaf(p, e, &sheaf), n = p->gate.plan.components->columns;
    if (!has_vectors(e, p->gate.plan.components, count)) return MISFIT;
    Work work = begin_checking(p);
    for (Size j = 0; j < count; j += STRIP_COLUMNS) {
        Size width = MIN(STRIP_COLUMNS, count - j), left = sheaf.start + whole_column(sheaf.strips, j);
        copy(work, block(p->gate.parts->split.vectors, 0, left, n, width), 1, view(e.numbers, j, n, width, count));
    }
    return SUCCESS;
}

/* The first checker runs the whole gate's probe. No row's residual can be found from only some of the vectors, so
 * if that is wanted, each checker tallies its share of the rows. */
static Route check_sheaves(PartUnderWay *p, Errand e) {
    Gate *g = &p->gate;
    const Component *c = g->plan.components;
    const Split *s = &g->parts->split;
    Checker own;
    if (e.given_bytes != sizeof own || !has_room_for_tallies(g, e)) return MISFIT;
    memcpy(&own, e.given, sizeof own);
    if (!own.count) return give_tallies(g, e.numbers), SUCCESS;
    if (own.index < 0 || own.index >= own.count || !p->is_checking) return MISFIT;
    Work work = begin_checking(p);
    if (own.index == 0 && !passes_probe(work, s)) return NO_ROUTE_PASSED;
    Size tile_count = DIVIDE_UP(c->rows, RESIDUAL_ROWS), top = tile_count * own.index / own.count * RESIDUAL_ROWS;
    Size bottom = MIN(c->rows, tile_count * (own.index + 1) / own.count * RESIDUAL_ROWS);
    if (has_residual(g, c, c->kept) && top < bottom) {
        Matrix rows = block(s->matrix, top, 0, bottom - top, c->columns);
        Matrix left = take_matrix(&work, rows.rows, c->kept);
        multiply(work, left, SET, rows, conjugated(s->vectors));
        tally_residual(work, (Residual){rows, left, s->vectors, g->parts->tallies + top});
    }
    return give_tallies(g, e.numbers), SUCCESS;
}
