/* A gate's components go through their two stages in turns, within the memory that needs.c has planned. Each
 * component of a turn is a task, which touches only its own part and, in the end, its blocks of the sites. */

typedef enum { WEIGHING, WRITING } Stage;

/* ---- The tasks ---- */

/* The largest component of all gates under way will end last, so free cores go to it first. */
INLINE const Component *begin_component(const Gate *g, Size index) {
    const Component *c = g->plan.order[g->first_of_turn + index];
    if (g->may_share) set_urgency(c->rows * c->columns);
    return c;
}

static void weighing_task(Work unused, void *input, Size index) {
    const Gate *g = input;
    const Component *c = begin_component(g, index);
    if (!part_of(g, c)->is_passed_over) part_of(g, c)->has_failed = !weigh_component(g, part_of(g, c));
}

/* A tiny component's vectors were found in the lasting memory. They must leave it, as later turns write there. */
static void gather_vectors(Work work, Split *s) {
    Matrix vectors = take_matrix(&work, s->vectors.rows, s->vectors.columns);
    if (vectors.first.re != s->vectors.first.re) copy(work, vectors, 1, s->vectors);
    s->vectors = vectors;
}

static void writing_task(Work unused, void *input, Size index) {
    const Gate *g = input;
    const Component *c = begin_component(g, index);
    Part *part = part_of(g, c);
    if (!c->kept) return;
    if (g->needs.manner == DIRECT) fetch_new_blocks(g, c);
    if (g->needs.manner == TWICE) weigh_component(g, part);
    if ((part->has_failed = !find_results(g, c, part))) return;
    if (g->needs.manner == IN_PLACE) return gather_vectors(part->passing, &part->split);
    write_left(part->passing, g, c, &part->split), write_right(part->passing, g, c, &part->split);
}

/* ---- Turns ---- */

/* Nobody has taken this memory yet, so it is closed (kernel.h). */
__attribute__((no_sanitize_address)) static void touch_task(Work work, void *start, Size index) {
    ((char *)start)[index * HUGE_PAGE_BYTES] = 0;
}

/* Threads that write side by side would all wait for the same fresh page, one page after another. So before
 * they begin on memory that holds nothing yet, each of its pages is fetched by a task of its own. */
INLINE void touch_pages(Work work, void *start, void *end) {
    Size count = ((char *)end - (char *)start) / HUGE_PAGE_BYTES;
    if (count > 1 && hand_count(work) > 1) share(work, count, touch_task, start);
}

/* Give the next components their memory in the gap, and run them. Returns where the turn has ended. */
static Size take_turn(Work gap, Gate *g, Stage stage, Size first) {
    bool is_twice = g->needs.manner == TWICE;
    Work for_merging = is_twice ? take_work(&gap, g->task_doubles + PRODUCT_DOUBLES) : gap;
    double *start = gap.next;
    Size end = first;
    for (; end < g->plan.count && (end == first || g->may_share); end++) {
        const Component *c = g->plan.order[end];
        Size passing = part_of(g, c)->is_passed_over ? 0 : c->weighing_doubles;
        if (stage == WRITING) passing = writing_doubles(c, g->out.route, c->kept);
        if (is_twice) passing = MAX(passing, c->weighing_doubles);
        if (end > first && gap.end - gap.next < passing + is_twice * c->lasting_doubles) break;
        if (is_twice) part_of(g, c)->lasting = take_work(&gap, c->lasting_doubles);
        part_of(g, c)->passing = take_work(&gap, passing);
    }
    touch_pages(gap, start, gap.next);
    if (is_twice) take_matrices(g, first, end), merge(for_merging, g, first, end);
    g->first_of_turn = first;
    share(gap, end - first, stage == WEIGHING ? weighing_task : writing_task, g);
    return end;
}

static bool has_any_failed(const Gate *g, Size first, Size end) {
    while (first < end && !part_of(g, g->plan.order[first])->has_failed) first++;
    return first < end;
}

static void lay_out_site(Gate *g, bool is_right, Size sector_count, void *data) {
    Tensor *t = is_right ? &g->out.right : &g->out.left;
    place_tensor(t, data, new_counts(&g->plan, is_right, sector_count));
    if (is_right) return lay_out_right(&g->plan, t->table);
    memcpy(t->schmidt, g->left.schmidt, t->left * sizeof(double));
    lay_out_left(&g->plan, t->table);
}

/* Give a new site its memory and its table: fresh, or else the last pages of the scratch. */
static bool make_site(Gate *g, bool is_right, Size sector_count) {
    Tensor *t = is_right ? &g->out.right : &g->out.left;
    Size bytes = tensor_bytes(t->entry_count, t->left, new_counts(&g->plan, is_right, sector_count));
    void *data = g->needs.manner == IN_PLACE ? data_in_pages(cut_from_scratch(data_pages_bytes(bytes)), bytes)
                                             : allocate_data(bytes);
    if (data) lay_out_site(g, is_right, sector_count, data);
    return data;
}

static Route write_directly(Work gap, Gate *g, Size sector_count) {
    if (!make_site(g, false, sector_count) || !make_site(g, true, sector_count)) return OUT_OF_MEMORY;
    touch_pages(gap, g->out.left.data, g->out.left.schmidt);
    touch_pages(gap, g->out.right.data, g->out.right.schmidt);
    for (Size first = 0, end; first < g->plan.count; first = end)
        if (has_any_failed(g, first, end = take_turn(gap, g, WRITING, first))) return NO_ROUTE_PASSED;
    return g->out.route;
}

static void move_range(Work work, void *input, Size start, Size stop) {
    double **ends = input;
    memmove(ends[0] + start, ends[1] + start, (stop - start) * sizeof(double));
}

/* Move a matrix to the start of `work`, which lies at or below it. Threads can share as much of that at a
 * time as does not overlap where it goes. */
static void move_down(Work *work, Matrix *m) {
    Matrix moved = take_matrix(work, m->rows, m->columns);
    double *to = (double *)moved.first.re, *source = (double *)m->first.re;
    Size count = matrix_doubles(m->rows, m->columns), distance = source - to;
    open_memory(source, 8 * count); /* The fence of its new place may lie within it. */
    for (Size done = 0; distance && done < count; done += distance)
        share_range(*work, MIN(distance, count - done), 8, 1, move_range,
                    (double *[]){to + done, source + done});
    *m = moved;
}

/* Is there room for a new site at the end of the pages, above the memory that is in use? */
static bool has_room_for_site(const Gate *g, bool is_right, Size sector_count, const double *used_end) {
    const Tensor *t = is_right ? &g->out.right : &g->out.left;
    Size bytes = tensor_bytes(t->entry_count, t->left, new_counts(&g->plan, is_right, sector_count));
    return scratch_end() - (const char *)used_end >= data_pages_bytes(bytes);
}

#define FOR_EACH_RESULT(first, end)                                                                          \
    for (Component **next = g->plan.order + (first), *c; next < g->plan.order + (end); next++)               \
        for (Split *s = &part_of(g, c = *next)->split; s && c->kept; s = NULL)

static Route write_in_place(Work gap, Gate *g, Size sector_count) {
    Work start = gap;
    for (Size first = 0, end; first < g->plan.count; first = end) {
        if (has_any_failed(g, first, end = take_turn(gap, g, WRITING, first))) return NO_ROUTE_PASSED;
        FOR_EACH_RESULT(first, end) move_down(&gap, &s->vectors), move_down(&gap, &s->left);
        gap.end = start.end = part_of(g, g->plan.order[end - 1])->lasting.end;
    }
    if (!has_room_for_site(g, true, sector_count, gap.next)) overrun();
    make_site(g, true, sector_count);
    FOR_EACH_RESULT(0, g->plan.count) write_right(gap, g, c, s);
    if (!has_room_for_site(g, false, sector_count, gap.next)) {
        FOR_EACH_RESULT(0, g->plan.count) move_down(&start, &s->left);
        if (!has_room_for_site(g, false, sector_count, start.next)) overrun();
    }
    make_site(g, false, sector_count);
    FOR_EACH_RESULT(0, g->plan.count) write_left(gap, g, c, s);
    return g->out.route;
}

INLINE Size image_doubles(const Gate *g) { return 2 * g->right.left * sizeof(ExactSum) / sizeof(double); }

/* Probing is a long task for each old site, which the merge can hide. It reads the sites in the gate's
 * precision, since a part of a spread gate has no more. */
static void opening_task(Work work, void *input, Size index) {
    Gate *g = input;
    work.may_share = g->may_share;
    if (index == 2) return merge(work, g, 0, g->plan.count);
    Tensor site = index ? g->right : g->left;
    site.data = (void *)(index ? g->right_reals : g->left_reals), site.is_single = IS_SINGLE;
    const int32_t *wanted = g->probed ? g->probed + index * 2 * g->plan.row_strip_count : NULL;
    if (!probe_site(&site, index == 0, wanted, g->images + index * g->right.left)) overrun();
}

/* A bond of one state has no weight to move. */
INLINE bool finds_reweighting(const Gate *g) { return g->settings.finds_reweighting && g->right.left > 1; }

/* Returns the gap. */
static Work share_out_memory(Work work, Gate *g, Work *for_merging) {
    const Plan *plan = &g->plan;
    Work front = take_work(&work, g->needs.front_doubles), gap = take_work(&work, g->needs.gap_doubles);
    touch_pages(gap, work.next, MIN(work.end, work.next + g->needs.lasting_doubles));
    g->parts = (Part *)take_doubles(&front, plan->count * sizeof(Part) / sizeof(double));
    for (Size i = 0; i < plan->count; i++) {
        const Component *c = plan->order[i];
        Part *part = part_of(g, c);
        part->split.row_weights = take_doubles(&front, c->rows),
        part->split.weights = take_doubles(&front, c->rows);
        if (g->settings.compensates) part->uncut_weights = take_doubles(&front, c->rows);
        part->tallies = take_doubles(&front, c->rows), part->is_to_merge = part->is_weighed = part->is_passed_over = false;
        if (g->needs.manner != TWICE) part->lasting = take_work(&work, c->lasting_doubles);
    }
    if (g->settings.compensates) g->row_factors = take_doubles(&front, g->left.left);
    g->images = memset(take_doubles(&front, image_doubles(g)), 0, 8 * image_doubles(g));
    if (g->needs.manner != TWICE) take_matrices(g, 0, plan->count);
    weigh_rows(g);
    g->matrix_reals = as_reals(&front, g->matrix, false, 32);
    *for_merging = gap;
    Work *for_inputs = g->needs.manner == TWICE ? &front : for_merging;
    g->left_reals = as_reals(for_inputs, g->left.data, g->left.is_single, 2 * g->left.entry_count);
    g->right_reals = as_reals(for_inputs, g->right.data, g->right.is_single, 2 * g->right.entry_count);
    return gap;
}

/* Probe the old sites, and merge the components that last. */
static void open_gate(Work for_merging, Gate *g) {
    bool merges_now = g->needs.manner != TWICE && !g->is_merged_in_pieces;
    if (finds_reweighting(g))
        share(for_merging, 2 + merges_now, opening_task, g);
    else if (merges_now)
        merge(for_merging, g, 0, g->plan.count);
}

static void weigh_components(Work gap, Gate *g) {
    for (Size first = 0; first < g->plan.count;) first = take_turn(gap, g, WEIGHING, first);
}

/* Between the two stages, where all components meet. Returns false if this try ends here. */
static bool settle_weights(Gate *g) {
    double weight = 0;
    for (Size k = 0; k < g->plan.count; k++) weight += g->parts[k].split.weight;
    g->out.weight = weight;
    if ((g->out.is_wiped_out = weight < LEAST_WEIGHT)) return false;
    if (has_any_failed(g, 0, g->plan.count) || !isfinite(weight) || !choose_kept(g)) return false;
    bool compensates = g->settings.compensates && has_cut_beyond_cutoff(g);
    g->tally = needs_residual(g) ? LOST_WEIGHTS : compensates ? KEPT_WEIGHTS : NO_TALLY;
    return true;
}

static Route write_components(Work gap, Gate *g) {
    Size sector_count = measure_sites(&g->plan, &g->out.left, &g->out.right);
    for (Size k = 0; g->tally && k < g->plan.count; k++) memset(g->parts[k].tallies, 0, 8 * g->plan.components[k].rows);
    return (g->needs.manner == IN_PLACE ? write_in_place : write_directly)(gap, g, sector_count);
}

/* Add up what the components have reported. Returns false if this try ends here. */
static bool finish_gate(Gate *g) {
    if (finds_reweighting(g)) g->out.reweighting = reweighting_of(g->images, g->right.schmidt, g->right.left);
    if (g->tally == KEPT_WEIGHTS) compensate(g);
    return g->tally != LOST_WEIGHTS || charge_residual(g);
}

/* Returns the route in `g->out` if it has made the new sites. */
static Route try_route(Work work, Gate *g) {
    Work for_merging, gap = share_out_memory(work, g, &for_merging);
    open_gate(for_merging, g), weigh_components(gap, g);
    if (!settle_weights(g)) return NO_ROUTE_PASSED;
    Route found = write_components(gap, g);
    return found >= NO_ROUTE_PASSED || finish_gate(g) ? found : NO_ROUTE_PASSED;
}

static void route_task(Work work, void *input, Size unused) {
    Gate *g = input;
    g->out.route = try_route(work, g);
}

/* ---- Routes ---- */

static Demand demand_of(Gate *g, Route route) {
    int threads = thread_count(g);
    g->may_share = threads > 1;
    Plan *plan = &g->plan;
    Demand d = {plan, route, largest_bond(g), TURN_PER_THREAD * threads, MAX(g->left.left, g->right.right)};
    if (!g->may_share || plan->count == 1) d.at_once = 1;
    d.front_doubles = ROUND_UP(plan->count * sizeof(Part) / sizeof(double), 8) + 32;
    d.front_doubles += ROUND_UP(image_doubles(g), 8) + FENCE_DOUBLES * (4 * plan->count + 6);
    Size side = 0;
    for (Component *c = plan->components; c < plan->components + plan->count; c++) {
        measure_component(c, route);
        d.front_doubles += (3 + g->settings.compensates) * ROUND_UP(c->rows, 8), side = MAX(side, side_of(c));
    }
    if (g->settings.compensates) d.front_doubles += ROUND_UP(g->left.left, 8);
    d.input_doubles = input_doubles(g);
    d.task_doubles = MAX(64 * side + 32768, 8 * MIN(g->left.left, MERGE_ROWS) * (MERGE_COLUMNS + LANES));
    return g->task_doubles = d.task_doubles, d;
}

static bool begin_gate_work(Work *work, const Gate *g) {
    Size doubles = g->needs.front_doubles + g->needs.gap_doubles + g->needs.lasting_doubles;
    return begin_work(work, doubles, g->task_doubles, g->may_share);
}

/* About how many terms the Gram matrices take, if each component keeps its even share of the cap. */
static Size expected_terms(const Gate *g) {
    const Component *first = g->plan.components, *end = first + g->plan.count;
    double states = 0, terms = 0;
    for (const Component *c = first; c < end; c++) states += MIN(c->rows, c->columns);
    for (const Component *c = first; c < end; c++) {
        double m = c->rows, n = c->columns, side = is_wide(m, n) ? m : n, share = MIN(m, n) / states;
        double inner = share * g->right.left, kept = share * MIN(states, largest_bond(g));
        terms += m * n * (inner + side / 2 + kept) + side * side * (2 * side / 3 + 2 * kept);
        if (is_wide(m, n)) terms += n * kept * (m + kept);
    }
    return terms;
}

static Route follow_script(Gate *g, Route route);

static Route run_route(Gate *g, Route route) {
    if (g->settings.script) return follow_script(g, route);
    Demand demand = demand_of(g, route);
    if (!claim_needs(&demand, &g->needs)) return OUT_OF_MEMORY;

    if (MAX(g->left.left, g->right.right) >= THREADS_FROM) expect_terms(expected_terms(g));
    Work work;
    if (!begin_gate_work(&work, g)) return OUT_OF_MEMORY;
    g->out.route = route, g->out.left.data = g->out.right.data = NULL;
    route = fits(work, route_task, g, 0) ? g->out.route : OUT_OF_MEMORY;
    end_work();
    if (route >= NO_ROUTE_PASSED) free_data(g->out.left.data), free_data(g->out.right.data);
    return route;
}

static void count_and_order(Gate *g) {
    for (Component *c = g->plan.components; c < g->plan.components + g->plan.count; c++)
        c->count = MIN(MIN(c->rows, c->columns), g->settings.max_bond);
    if (MAX(g->left.left, g->right.right) >= THREADS_FROM) /* The order matters only for threads and memory. */
        qsort(g->plan.order, g->plan.count, sizeof *g->plan.order, larger_first);
}

/* Try each route in turn, until one passes its checks. The matrix is 16 complex doubles. */
Outcome apply_gate(Tensor left, Tensor right, const void *matrix, Settings settings) {
    Gate g = {left, right, matrix, settings, .out = {.left = left, .right = right}};
    if (!make_plan(&g.plan, left.table, right.table, matrix)) return (Outcome){OUT_OF_MEMORY};
    Component *first = g.plan.components;
    g.out.is_by_blocks = g.plan.count && (first->rows < 2 * left.left || first->columns < 2 * right.right);
    count_and_order(&g);
    Route found = NO_ROUTE_PASSED, last = IS_SINGLE ? BY_GRAM : BY_ROTATIONS;
    for (Route route = BY_GRAM; route <= last && found == NO_ROUTE_PASSED && !g.out.is_wiped_out; route++)
        found = run_route(&g, route);
    free(g.plan.strips);
    if (!g.out.is_wiped_out || last == BY_GRAM) return g.out.route = found, g.out;

    /* Never scale rounding up into a state. Record the loss, and go on from |00>. */
    Outcome out = apply_gate(left, right, NULL, settings);
    out.is_wiped_out = true, out.is_by_blocks = false, out.discarded = 1;
    return out;
}
