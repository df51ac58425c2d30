/* A spread gate at its owner. It runs as any gate does, from batch.c down, but each try is read from a *script*
 * of what its parts have found (part.c). Where the script ends, the gate pauses and says what it needs next.
 * It is then run again from its start, with a longer script. So the choice of precision, the order of the
 * routes, what is kept, and the running totals all come from the same code as in a whole gate. It reads and
 * makes only headers: tables and Schmidt values. */

static Route pause_to_weigh(const Gate *g, Route route) {
    Script *script = g->settings.script;
    script->is_single = IS_SINGLE, script->route = route;
    bool can_be_spread = g->matrix; /* A pair that is wiped out shows no components. */
    for (Size i = 0; i < g->plan.strip_count; i++) {
        const Component *c = g->plan.strips[i].component;
        script->labels[i] = c && can_be_spread ? c - g->plan.components : -1;
    }
    return PAUSED;
}

static void read_weights(Gate *g) {
    double *tallies = g->settings.script->tallies;
    const char *next = (const char *)g->settings.script->weights;
    for (const Component *c = g->plan.components; c < g->plan.components + g->plan.count; c++) {
        Weighing *w = (Weighing *)next;
        Split s = {.weight = w->weight, .weights = w->weights, .rest = w->rest, .count = w->count};
        s.is_by_gram = w->is_by_gram;
        *part_of(g, c) = (Part){s, .uncut_weights = w->weights + c->count, .tallies = tallies};
        if (tallies) tallies += c->rows;
        next += weighing_bytes(g, c);
    }
}

static Route pause_to_write(const Gate *g) {
    Script *script = g->settings.script;
    for (Size k = 0; k < g->plan.count; k++) script->kept[k] = g->plan.components[k].kept;
    script->kept_weight = g->kept_weight, script->tally = g->tally;
    return PAUSED;
}

/* A new site with no memory for its entries. */
static bool make_header(Gate *g, bool is_right, Size sector_count) {
    Tensor *t = is_right ? &g->out.right : &g->out.left;
    Size entry_count = t->entry_count;
    t->entry_count = 0;
    bool is_made = make_site(g, is_right, sector_count);
    return t->entry_count = entry_count, is_made;
}

static Route end_script(Gate *g) {
    Size sector_count = measure_sites(&g->plan, &g->out.left, &g->out.right);
    if (!make_header(g, false, sector_count) || !make_header(g, true, sector_count)) return OUT_OF_MEMORY;
    for (Size k = 0; k < g->plan.count; k++) write_schmidt(g, g->plan.components + k, &g->parts[k].split);
    g->images = g->settings.script->images, g->row_factors = g->settings.script->row_factors;
    return finish_gate(g) ? g->out.route : NO_ROUTE_PASSED;
}

static void script_task(Work work, void *input, Size unused) {
    Gate *g = input;
    g->parts = (Part *)take_doubles(&work, g->plan.count * sizeof(Part) / sizeof(double));
    read_weights(g);
    g->out.route = !settle_weights(g) ? NO_ROUTE_PASSED : g->settings.script->images ? end_script(g) : pause_to_write(g);
}

static Route follow_script(Gate *g, Route route) {
    Script *script = g->settings.script;
    if (script->try_count++ < script->failed_count) return NO_ROUTE_PASSED;
    if (!script->weights) return pause_to_weigh(g, route);
    Work work;
    if (!begin_work(&work, g->plan.count * sizeof(Part) / sizeof(double), 0, false)) return OUT_OF_MEMORY;
    g->out.route = route, g->out.left.data = g->out.right.data = NULL;
    route = fits(work, script_task, g, 0) ? g->out.route : OUT_OF_MEMORY;
    end_work();
    if (route >= NO_ROUTE_PASSED) free_data(g->out.left.data), free_data(g->out.right.data);
    if (route == NO_ROUTE_PASSED) script->failed_count++, script->weights = NULL;
    return route;
}
