/* A *part* of a spread gate: some of its components, taken through the stages of turns.c in separate calls.
 * spread/part.py makes those calls.
 *
 * A part is a gate whose plan has only those components, and whose scratch memory is its own from one call to
 * the next. Its old sites need only the blocks that reach them, and it writes *bundles* in place of new sites.
 *
 * One large component can go to several machines, each with a *slice* of its products. They exchange rows of its
 * matrix and of its Gram matrix. Each then reduces the whole, and finds some sheaves of the vectors (sheaves.c).
 * Components that are made of the same products, as the two of Z2 are, can be merged together in the same way.
 *
 *     action          given                                  numbers
 *     MERGE           a piece: see `merge_piece`             receives it, for one component after another
 *     TAKE_MERGED     a flag for each row, and each column   has those entries of the matrix
 *     SQUARE          a flag for each row of the Gram matrix receives those rows, from the diagonal on
 *     TAKE_SQUARED    the same                               has them
 *     WEIGH_WAVE      a flag for each component
 *     WEIGH                                                  receives a `Weighing` for each component, and the images
 *     FIND            a `Sheaf`                              receives its vectors
 *     TAKE_VECTORS    the same                               has them
 *     WRITE           a `Choice`                             receives the tallies, if it asks for any
 *     CHOOSE          the same
 *     WRITE_SHEAF     a `Sheaf`                              has its vectors
 *     CHECK           a `Checker`                            receives the tallies
 *
 * Actions come in this order, up to WEIGH. Only slices take SQUARE, and they have no waves. In place of WRITE they
 * take CHOOSE, any FIND and WRITE_SHEAF, then TAKE_VECTORS for all sheaves if they check, and last CHECK.
 * The first five can be repeated or left out, and the later ones do the rest of their work. WEIGH_WAVE and MERGE
 * read only what reaches their own components or piece, so other blocks need not have come. */

typedef struct {
    double count, is_by_gram, weight, rest;
    double weights[]; /* As many as the component may keep. Then, for compensation.c, one for each row. */
} Weighing;

typedef struct {
    double kept_weight;
    Size tally, kept[]; /* The last is for each component. */
} Choice;

typedef struct {
    GatePart handle;
    Gate gate;
    Plan all; /* Of all components that its blocks reach. */
    Size slice_count; /* 0 unless it is a slice. */
    Size found_count; /* Of a slice's real eigenvectors, which begin its gap. */
    Work gap;
    bool is_sound, is_set_out, is_open, is_weighed, is_chosen, is_checking;
    Errand errand;
    Route result;
} PartUnderWay;

INLINE Size weighing_bytes(const Gate *g, const Component *c) {
    return sizeof(Weighing) + (c->count + g->settings.compensates * c->rows) * sizeof(double);
}

/* ---- Rows that slices exchange ---- */

typedef struct {
    Matrix m;
    bool is_upper, is_taken;
    Size *offsets;          /* Of each row among the numbers, and of their end. */
    Size *edges, run_count; /* Where each run of their columns starts and stops. */
    Real *numbers;
} Exchange;

static void exchange_some_rows(Work work, void *input, Size start, Size stop) {
    const Exchange *x = input;
    for (Size i = start; i < stop; i++) {
        Row sent = {x->numbers + x->offsets[i], x->numbers + (x->offsets[i] + x->offsets[i + 1]) / 2};
        for (Size k = 0; k < x->run_count && x->offsets[i] < x->offsets[i + 1]; k++) {
            Size first = x->is_upper ? i : x->edges[2 * k], length = x->edges[2 * k + 1] - first;
            Row own = at(x->m, i, first);
            x->is_taken ? scale_into(length, own, 1, sent) : scale_into(length, sent, 1, own);
            sent = from(sent, length);
        }
    }
}

static Route exchange_rows(Work work, Errand e, Matrix m) {
    Exchange x = {m, e.action >= SQUARE, e.action != SQUARE, (Size *)take_doubles(&work, m.rows + 1), .numbers = e.numbers};
    const char *flags = e.given;
    Size width = 0, edge_count = 0;
    x.edges = (Size *)take_doubles(&work, m.columns + 2);
    for (Size j = 0; j <= m.columns; j++) {
        bool is_wanted = j < m.columns && (x.is_upper || flags[m.rows + j]);
        if (is_wanted != edge_count % 2) x.edges[edge_count++] = j;
        width += is_wanted;
    }
    x.run_count = edge_count / 2, x.offsets[0] = 0;
    for (Size i = 0; i < m.rows; i++) x.offsets[i + 1] = x.offsets[i] + (flags[i] ? 2 * (width - x.is_upper * i) : 0);
    if (x.offsets[m.rows] * (Size)sizeof(Real) != e.number_bytes) return MISFIT;
    return share_range(work, m.rows, 1, width, exchange_some_rows, &x), SUCCESS;
}

/* Where the piece starts and stops in this strip. */
INLINE const int32_t *piece_of_strip(const Gate *g, Size j) {
    Size row_count = g->plan.row_strip_count;
    return g->merged_states + (j < row_count ? j / 2 * 2 : row_count + 2 * ((j - row_count) % g->plan.right->right_count));
}

static bool has_whole_tiles(const Gate *g) {
    for (Size j = 0; j < g->plan.strip_count; j++) {
        const int32_t *piece = piece_of_strip(g, j);
        Size size = g->plan.strips[j].size, tile = j < g->plan.row_strip_count ? MERGE_ROWS : MERGE_COLUMNS;
        if (piece[0] < 0 || piece[0] > piece[1] || piece[1] > size) return false;
        if (piece[0] < piece[1] && (piece[0] % tile || (piece[1] % tile && piece[1] < size))) return false;
    }
    return true;
}

/* A piece is, for each left and then each right sector, where its states start and stop. Then come the first
 * strips of the components whose entries are wanted. If none does, the part's own matrices get them. */
static Route merge_piece(Work work, const PartUnderWay *p, Errand e) {
    Gate g = p->gate;
    Size length = e.given_bytes / sizeof(int32_t), real_count = 0;
    g.merged_states = e.given;
    if (length < g.plan.strip_count || !has_whole_tiles(&g)) return MISFIT;
    if (length == g.plan.strip_count) return merge(work, &g, 0, g.plan.count), SUCCESS;
    g.plan = p->all;
    g.parts = (Part *)take_doubles(&work, g.plan.count * sizeof(Part) / sizeof(double));
    for (Size k = 0; k < g.plan.count; k++) g.parts[k].is_passed_over = true;
    for (Size i = g.plan.strip_count; i < length; i++) {
        Size first = g.merged_states[i], sides[2] = {0};
        Component *c = first >= 0 && first < g.plan.strip_count ? g.plan.strips[first].component : NULL;
        if (!c || !part_of(&g, c)->is_passed_over) return MISFIT;
        for (Size j = 0; j < g.plan.strip_count; j++) {
            const int32_t *piece = piece_of_strip(&g, j);
            Size *side = sides + (j >= g.plan.row_strip_count);
            if (g.plan.strips[j].component == c) g.plan.strips[j].start = *side - piece[0], *side += piece[1] - piece[0];
        }
        Row row = {(Real *)e.numbers + real_count, (Real *)e.numbers + real_count + sides[1]};
        *part_of(&g, c) = (Part){{.matrix = {row, sides[0], sides[1], 2 * sides[1], 1, 1}}};
        real_count += 2 * sides[0] * sides[1];
    }
    if (real_count * (Size)sizeof(Real) != e.number_bytes) return MISFIT;
    return merge(work, &g, 0, g.plan.count), SUCCESS;
}

static void square_rows(Work work, const Gate *g, const char *is_wanted) {
    Split *s = &g->parts->split;
    if (!s->gram.rows) weigh_matrix(work, g, g->parts), begin_gram(&g->parts->lasting, s);
    for (Size top = 0, rows; top < s->gram.rows; top += rows + 1) {
        for (rows = 0; top + rows < s->gram.rows && is_wanted[top + rows];) rows++;
        if (rows) fill_gram(work, s, top, rows, PACKED);
    }
}

/* ---- The two stages ---- */

/* Pass over the components that are not flagged, and those that have been weighed. NULL flags them all. */
static void choose_wave(const Gate *g, const char *flags) {
    for (Size k = 0; k < g->plan.count; k++)
        g->parts[k].is_passed_over = g->parts[k].is_weighed || (flags && !flags[k]);
    for (Size k = 0; k < g->plan.count; k++) g->parts[k].is_weighed |= !g->parts[k].is_passed_over;
}

static Route weigh_part(Work gap, Gate *g, Errand e) {
    Size bytes = 8 * image_doubles(g);
    for (Size k = 0; k < g->plan.count; k++) bytes += weighing_bytes(g, g->plan.components + k);
    if (bytes != e.number_bytes) return MISFIT;
    weigh_components(gap, g);
    if (has_any_failed(g, 0, g->plan.count)) return NO_ROUTE_PASSED;
    char *next = memset(e.numbers, 0, bytes);
    for (const Component *c = g->plan.components; c < g->plan.components + g->plan.count; c++) {
        const Part *part = part_of(g, c);
        Weighing *w = (Weighing *)next;
        *w = (Weighing){part->split.count, part->split.is_by_gram, part->split.weight, part->split.rest};
        memcpy(w->weights, part->split.weights, part->split.count * sizeof(double));
        if (g->settings.compensates) memcpy(w->weights + c->count, part->uncut_weights, 8 * c->rows);
        next += weighing_bytes(g, c);
    }
    memcpy(next, g->images, 8 * image_doubles(g));
    return SUCCESS;
}

static bool take_choice(Gate *g, Errand e) {
    const Choice *choice = e.given;
    if (e.given_bytes != (Size)(sizeof(Choice) + g->plan.count * sizeof(Size))) return false;
    if (choice->tally < NO_TALLY || choice->tally > (g->settings.compensates ? KEPT_WEIGHTS : LOST_WEIGHTS)) return false;
    g->kept_weight = choice->kept_weight, g->tally = choice->tally;
    for (Size k = 0; k < g->plan.count; k++) {
        if (choice->kept[k] < g->parts[k].split.early_count || choice->kept[k] > g->parts[k].split.count) return false;
        g->plan.components[k].kept = choice->kept[k];
    }
    return true;
}

static bool has_room_for_tallies(const Gate *g, Errand e) {
    Size row_count = 0;
    for (Size k = 0; k < g->plan.count; k++) row_count += g->plan.components[k].rows;
    return e.number_bytes == (g->tally ? 8 * row_count : 0);
}

static void give_tallies(const Gate *g, double *next) {
    for (Size k = 0; g->tally && k < g->plan.count; next += g->plan.components[k++].rows)
        memcpy(next, g->parts[k].tallies, 8 * g->plan.components[k].rows);
}

static Route write_part(Work gap, Gate *g, Errand e) {
    if (!take_choice(g, e) || !has_room_for_tallies(g, e)) return MISFIT;
    Route found = write_components(gap, g);
    return give_tallies(g, e.numbers), found;
}

#include "sheaves.c"

/* ---- Calls ---- */

/* `last` is the action before this one, once the gate is open. */
static bool is_in_order(const PartUnderWay *p, Action last, Errand e) {
    const Component *c = p->gate.plan.components;
    bool is_in_pieces = p->gate.is_merged_in_pieces;
    if (!p->is_sound) return false;
    if (p->is_weighed) return may_follow_weighing(p, e.action);
    if (e.action == WEIGH_WAVE)
        return !p->slice_count && !p->is_open && !is_in_pieces && e.given_bytes == p->gate.plan.count;
    if (e.action == MERGE) return !p->is_open && !p->gate.has_waves;
    if (e.action == TAKE_MERGED) return is_in_pieces && p->gate.plan.count == 1 && !p->is_open && e.given_bytes == c->rows + c->columns;
    if (e.action >= WEIGH) return e.action == WEIGH;
    if (!p->slice_count || e.given_bytes != c->columns) return false;
    return p->is_open ? last <= e.action : e.action == SQUARE;
}

static Route take_action(PartUnderWay *p, Errand e) {
    Gate *g = &p->gate;
    if (e.action == WEIGH_WAVE) {
        g->has_waves = true, choose_wave(g, e.given), merge(p->gap, g, 0, g->plan.count);
        return weigh_components(p->gap, g), SUCCESS;
    }
    g->is_merged_in_pieces |= e.action == MERGE;
    if (e.action > TAKE_MERGED && !p->is_open) choose_wave(g, NULL), open_gate(p->gap, g), p->is_open = true;
    if (e.action == SQUARE) square_rows(p->gap, g, e.given);
    switch (e.action) {
    case MERGE: return merge_piece(p->gap, p, e);
    case WEIGH: return p->is_weighed = true, weigh_part(p->gap, g, e);
    case FIND: return find_sheaf(p, e);
    case WRITE: return p->is_chosen = true, write_part(p->gap, g, e);
    case CHOOSE: return p->is_chosen = true, choose_for_slice(g, e);
    case WRITE_SHEAF: return write_sheaf(p, e);
    case TAKE_VECTORS: return p->slice_count ? take_vectors(p, e) : take_early_vectors(p, e);
    case CHECK: return check_sheaves(p, e);
    default: return exchange_rows(p->gap, e, e.action < SQUARE ? g->parts->split.matrix : g->parts->split.gram);
    }
}

static void errand_task(Work work, void *input, Size unused) {
    PartUnderWay *p = input;
    if (!p->is_set_out) p->gap = share_out_memory(work, &p->gate, &p->gap), p->is_set_out = true;
    p->result = take_action(p, p->errand);
}

/* Once an errand has failed on its way, so do all later ones. But vectors that cannot be found may not be kept. */
static Outcome run_errand(GatePart *handle, Errand e) {
    PartUnderWay *p = (PartUnderWay *)handle;
    Gate *g = &p->gate;
    if (p->result != SUCCESS) return (Outcome){p->result};
    if (!is_in_order(p, p->errand.action, e)) return (Outcome){MISFIT};
    p->errand = e, g->out.left.data = g->out.right.data = NULL;
    Work work;
    Scratch of_thread = swap_scratch(handle->scratch);
    if (!begin_gate_work(&work, g)) return handle->scratch = swap_scratch(of_thread), (Outcome){OUT_OF_MEMORY};
    Route route = fits(work, errand_task, p, 0) ? p->result : OUT_OF_MEMORY;
    handle->scratch = swap_scratch((Scratch){0});
    end_work(), swap_scratch(of_thread);
    if ((p->result = route < NO_ROUTE_PASSED ? SUCCESS : route) == SUCCESS) return g->out;
    if (route == NO_ROUTE_PASSED && e.action == FIND) p->result = SUCCESS;
    return free_data(g->out.left.data), free_data(g->out.right.data), (Outcome){route};
}

/* Leave in the plan only the components that the terms name. Returns false if it lacks one of them. */
static bool narrow_plan(Plan *plan, const Terms *t) {
    for (const int32_t *first = t->lists; first < t->lists + t->component_count; first++)
        if (*first >= 0 && *first < plan->strip_count && plan->strips[*first].component)
            plan->strips[*first].component->kept = 1;
    for (Strip *strip = plan->strips; strip < plan->strips + plan->strip_count; strip++)
        if (!kept_in(strip)) strip->is_joined = false, strip->component = NULL;
    plan->count = 0, number_components(plan);
    return plan->count == t->component_count;
}

/* This only plans. Returns NULL if memory ran out. If the terms do not fit the sites, every errand fails. */
GatePart *begin_gate_part(Tensor left, Tensor right, const void *matrix, const Terms *t) {
    PartUnderWay *p = calloc(1, sizeof *p);
    if (!p) return NULL;
    Gate *g = &p->gate;
    *g = (Gate){left, right, matrix, {t->max_bond, t->cutoff, t->threshold, t->threads}, .out = {t->route, left, right}};
    g->settings.compensates = t->compensates, g->settings.finds_reweighting = true;
    g->probed = t->lists + t->component_count;
    if (!make_plan(&g->plan, left.table, right.table, matrix)) return free(p), NULL;
    if (!make_plan(&p->all, left.table, right.table, matrix)) return free(g->plan.strips), free(p), NULL;
    g->plan.makes_bundles = true;
    if (t->slice_count > 1) p->slice_count = t->slice_count;
    p->is_sound = narrow_plan(&g->plan, t) && (!p->slice_count || (g->plan.count == 1 && has_sheaves(g->plan.components, t->route)));
    p->is_sound &= t->probed_count == g->plan.row_strip_count + g->plan.strip_count;
    p->is_sound &= left.is_single == IS_SINGLE && right.is_single == IS_SINGLE;
    count_and_order(g);
    Demand demand = demand_of(g, t->route);
    g->needs = p->is_sound && p->slice_count ? needs_of_slice(&demand, p->slice_count) : needs_of_part(&demand);
    Size scratch_bytes = work_bytes(g->needs.front_doubles + g->needs.gap_doubles + g->needs.lasting_doubles, g->task_doubles);
    p->handle = (GatePart){run_errand, g->needs.bytes, scratch_bytes, .plan_memory = {g->plan.strips, p->all.strips}};
    return &p->handle;
}
