/* A lent gate at its owner. It runs as any gate does, from batch.c down, but each try is read from a *script*
 * of what its loans have found (loan.c). Where the script ends, the gate pauses and says what it needs next.
 * It is then run again from its start, with a longer script. So the choice of precision, the order of the
 * routes, what is kept, and the running totals all come from the same code as in a whole gate. Of the old
 * sites it reads only the tables and the Schmidt values. */

static Route pause_to_weigh(const Gate *g, Route route) {
    Script *script = g->settings.script;
    script->is_single = IS_SINGLE, script->route = route;
    bool can_be_lent = g->matrix; /* A pair that is wiped out shows no components. */
    for (Size i = 0; i < g->plan.strip_count; i++) {
        const Component *c = g->plan.strips[i].component;
        script->labels[i] = c && can_be_lent ? c - g->plan.components : -1;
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

static Route pause_to_write(Gate *g, Size sector_count) {
    Script *script = g->settings.script;
    if (!make_site(g, false, sector_count)) return OUT_OF_MEMORY;
    if (!make_site(g, true, sector_count)) return free_data(g->out.left.data), OUT_OF_MEMORY;
    for (Size k = 0; k < g->plan.count; k++) {
        script->kept[k] = g->plan.components[k].kept;
        write_schmidt(g, g->plan.components + k, &g->parts[k].split);
    }
    script->kept_weight = g->kept_weight, script->tally = g->tally;
    script->blank[0] = g->out.left, script->blank[1] = g->out.right;
    return PAUSED;
}

static void script_task(Work work, void *input, Size unused) {
    Gate *g = input;
    Script *script = g->settings.script;
    g->parts = (Part *)take_doubles(&work, g->plan.count * sizeof(Part) / sizeof(double));
    g->row_factors = take_doubles(&work, g->left.left);
    read_weights(g);
    if (!settle_weights(g)) {
        g->out.route = NO_ROUTE_PASSED;
        return;
    }
    Size sector_count = measure_sites(&g->plan, &g->out.left, &g->out.right);
    if (!*script->sites) {
        g->out.route = pause_to_write(g, sector_count);
        return;
    }
    for (int side = 0; side < 2; side++) lay_out_site(g, side, sector_count, script->sites[side]);
    g->images = script->images;
    if (!finish_gate(g)) g->out.route = NO_ROUTE_PASSED;
}

static Route follow_script(Gate *g, Route route) {
    Script *script = g->settings.script;
    if (script->try_count++ < script->failed_count) return NO_ROUTE_PASSED;
    if (!script->weights) return pause_to_weigh(g, route);
    Work work;
    Size doubles = g->plan.count * sizeof(Part) / sizeof(double) + g->left.left;
    if (!begin_work(&work, doubles, 0, false)) return OUT_OF_MEMORY;
    g->out.route = route;
    route = fits(work, script_task, g, 0) ? g->out.route : OUT_OF_MEMORY;
    end_work();
    if (route == NO_ROUTE_PASSED) script->failed_count++, script->weights = NULL;
    return route;
}
