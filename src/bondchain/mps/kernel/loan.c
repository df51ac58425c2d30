/* A loan: some of a gate's components, taken through the stages of turns.c in separate calls (loans/).
 *
 * A loan is a gate whose plan has only those components, and whose scratch memory is its own from one call to
 * the next. Its old sites need only the blocks that reach them, and its new sites have only their blocks.
 *
 * One large component can be lent to several machines, each with a *slice* of its products. They exchange rows
 * of its matrix and of its Gram matrix. Each then reduces the whole, and finds its own strips of the vectors.
 *
 *     action          given                                  numbers
 *     MERGE           a flag for each row of the matrix      receives those rows
 *     TAKE_MERGED     the same                               has them, from another slice
 *     SQUARE          a flag for each of the Gram matrix     receives those rows, from the diagonal on
 *     TAKE_SQUARED    the same                               has them
 *     WEIGH                                                  receives a `Weighing` for each component, and the images
 *     WRITE           a `Choice`                             receives each component's tallies, if it asks for any
 *
 * Actions come in this order. The first four may be left out, and the later ones then do all of their work. */

typedef struct {
    double count, is_by_gram, weight, rest;
    double weights[]; /* As many as the component may keep. Then, for compensation.c, one for each row. */
} Weighing;

typedef struct {
    double kept_weight;
    Size tally, kept[]; /* The last is for each component. */
} Choice;

typedef struct {
    Loan loan;
    Gate gate;
    Slice slice;
    Work gap;
    bool is_sound, is_set_out, is_weighed;
    Errand errand;
    Route result;
} LentPart;

INLINE Size weighing_bytes(const Gate *g, const Component *c) {
    return sizeof(Weighing) + (c->count + g->settings.compensates * c->rows) * sizeof(double);
}

/* ---- Rows that slices exchange ---- */

typedef struct {
    Matrix m;
    bool is_upper, is_taken;
    Size *offsets; /* Of each row among the numbers, and of their end. */
    Real *numbers;
} Exchange;

static void exchange_some_rows(Work work, void *input, Size start, Size stop) {
    const Exchange *x = input;
    for (Size i = start; i < stop; i++) {
        Size length = (x->offsets[i + 1] - x->offsets[i]) / 2;
        Row own = at(x->m, i, x->is_upper * i), sent = {x->numbers + x->offsets[i]};
        sent.im = sent.re + length;
        x->is_taken ? scale_into(length, own, 1, sent) : scale_into(length, sent, 1, own);
    }
}

static Route exchange_rows(Work work, Errand e, Matrix m) {
    Exchange x = {m, e.action >= SQUARE, e.action == TAKE_MERGED || e.action == TAKE_SQUARED,
                  (Size *)take_doubles(&work, m.rows + 1), e.numbers};
    x.offsets[0] = 0;
    for (Size i = 0; i < m.rows; i++)
        x.offsets[i + 1] = x.offsets[i] + (((char *)e.given)[i] ? 2 * (m.columns - x.is_upper * i) : 0);
    if (x.offsets[m.rows] * (Size)sizeof(Real) != e.number_bytes) return MISFIT;
    return share_range(work, m.rows, 1, m.columns, exchange_some_rows, &x), SUCCESS;
}

static void square_rows(Work work, const Gate *g, const char *is_wanted) {
    Split *s = &g->parts->split;
    weigh_matrix(work, g, g->parts), begin_gram(&g->parts->lasting, s);
    for (Size top = 0, rows; top < s->gram.rows; top += rows + 1) {
        for (rows = 0; top + rows < s->gram.rows && is_wanted[top + rows];) rows++;
        if (rows) fill_gram(work, s, top, rows, PACKED);
    }
}

/* ---- The two stages ---- */

static Route weigh_loan(Work gap, Gate *g, Errand e) {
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

/* From here on, the component keeps only the slice's states. */
static void take_slice(Component *c, Split *s, Slice slice) {
    slice.kept = c->kept, s->slice = slice;
    for (c->kept = 0; whole_column(slice, c->kept) < slice.kept; c->kept++)
        s->weights[c->kept] = s->weights[whole_column(slice, c->kept)];
}

static Route write_loan(Work gap, Gate *g, Slice slice, Errand e) {
    const Choice *choice = e.given;
    if (e.given_bytes != (Size)(sizeof(Choice) + g->plan.count * sizeof(Size))) return MISFIT;
    if (choice->tally < NO_TALLY || choice->tally > (g->settings.compensates ? KEPT_WEIGHTS : LOST_WEIGHTS)) return MISFIT;
    g->kept_weight = choice->kept_weight, g->tally = choice->tally;
    Size row_count = 0;
    for (Size k = 0; k < g->plan.count; k++) {
        if (choice->kept[k] < 0 || choice->kept[k] > g->parts[k].split.count) return MISFIT;
        g->plan.components[k].kept = choice->kept[k], row_count += g->plan.components[k].rows;
    }
    if (e.number_bytes != (g->tally ? 8 * row_count : 0)) return MISFIT;
    if (slice.count) take_slice(g->plan.components, &g->parts->split, slice);
    Route found = write_components(gap, g);
    double *next = e.numbers;
    for (Size k = 0; g->tally && k < g->plan.count; next += g->plan.components[k++].rows)
        memcpy(next, g->parts[k].tallies, 8 * g->plan.components[k].rows);
    return found;
}

/* ---- Calls ---- */

static bool is_in_order(const LentPart *p, Errand e) {
    if (!p->is_sound || p->is_weighed != (e.action == WRITE)) return false;
    if (e.action >= WEIGH) return true;
    const Component *c = p->gate.plan.components;
    if (!p->slice.count || e.given_bytes != (e.action < SQUARE ? c->rows : c->columns)) return false;
    if (!p->is_set_out) return e.action == MERGE || e.action == SQUARE;
    return e.action != MERGE && (p->gate.parts->split.gram.rows > 0) == (e.action == TAKE_SQUARED);
}

static void errand_task(Work work, void *input, Size unused) {
    LentPart *p = input;
    Gate *g = &p->gate;
    Errand e = p->errand;
    g->wanted_rows = e.action == MERGE ? e.given : NULL;
    if (!p->is_set_out) p->gap = set_out(work, g), p->is_set_out = true;
    if (e.action == SQUARE) square_rows(p->gap, g, e.given);
    if (e.action == WRITE)
        p->result = write_loan(p->gap, g, p->slice, e);
    else if (e.action == WEIGH)
        p->result = weigh_loan(p->gap, g, e), p->is_weighed = true;
    else
        p->result = exchange_rows(p->gap, e, e.action < SQUARE ? g->parts->split.matrix : g->parts->split.gram);
}

/* A loan is over once it has been written, or once an errand has failed. */
static Outcome run_errand(Loan *loan, Errand e) {
    LentPart *p = (LentPart *)loan;
    Gate *g = &p->gate;
    if (!is_in_order(p, p->errand = e)) return (Outcome){MISFIT};
    Work work;
    Scratch of_thread = swap_scratch(loan->scratch);
    if (!begin_gate_work(&work, g)) return loan->scratch = swap_scratch(of_thread), (Outcome){OUT_OF_MEMORY};
    Route route = fits(work, errand_task, p, 0) ? p->result : OUT_OF_MEMORY;
    loan->scratch = swap_scratch((Scratch){0});
    end_work(), swap_scratch(of_thread);

    if (!(p->is_sound = route < NO_ROUTE_PASSED && e.action != WRITE))
        give_back_pages(loan->scratch.start, loan->scratch.bytes), loan->scratch = (Scratch){0};
    if (route < NO_ROUTE_PASSED) return g->out;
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

/* A smaller component's products are rounded in another way if they are narrow (product.c). */
INLINE bool can_be_sliced(const Plan *plan, Route route) {
    const Component *c = plan->components;
    return plan->count == 1 && route == BY_GRAM && c->columns > DIRECT_UNTIL && !is_wide(c->rows, c->columns);
}

/* This only plans. Returns NULL if memory ran out. If the terms do not fit the sites, every errand fails. */
Loan *begin_loan(Tensor left, Tensor right, const void *matrix, const Terms *t) {
    LentPart *p = calloc(1, sizeof *p);
    if (!p) return NULL;
    Gate *g = &p->gate;
    *g = (Gate){left, right, matrix, {t->max_bond, t->cutoff, t->threshold, t->threads}, .out = {t->route, left, right}};
    g->settings.compensates = t->compensates, g->settings.finds_reweighting = true;
    g->probed = t->lists + t->component_count;
    g->out.left.data = g->out.right.data = NULL;
    if (!make_plan(&g->plan, left.table, right.table, matrix)) return free(p), NULL;
    if (t->slice_count > 1) p->slice = (Slice){t->slice, t->slice_count};
    p->is_sound = narrow_plan(&g->plan, t) && (!p->slice.count || can_be_sliced(&g->plan, t->route));
    p->is_sound &= t->probed_count == g->plan.row_strip_count + g->plan.strip_count;
    count_and_order(g);
    Demand demand = demand_of(g, t->route);
    g->needs = needs_of_loan(&demand);
    p->loan = (Loan){run_errand, g->needs.bytes, .plan_memory = g->plan.strips};
    return &p->loan;
}
