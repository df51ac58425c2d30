/* What a cut has really lost, where that is within the rounding of its weights.
 *
 * A Gram matrix finds the loss as a difference of weights, which cannot tell an amplitude of 1e-8 from none, or
 * one of 4e-4 in single precision. The *residual* is a difference of amplitudes: the pair, merged once more from
 * the old sites, less the product of the new ones. It reads only finished sites, so a lent gate's owner finds
 * the same.
 *
 * It takes a third of a gate's time, and a fine threshold needs it in most gates. But the rounding of a difference
 * is in proportion to each row's weight. So in single precision only the few *heavy* rows get a residual. */

#define RESIDUAL_ROWS 96 /* Of a tile. The bits depend on both. */
#define RESIDUAL_COLUMNS 128
#define LIGHT_OFF_PER_SEEN 0.02 /* The light rows' rounding may be this share of the loss that is seen. */
#define LOST_PER_SEEN 2 /* Single precision may lose so many times what its weights say, */
#define HIDDEN_STATES 4 /* and the weight of so many states at the threshold. */

typedef struct {
    Gate *gate;
    Size tiles_down;
    double *weights; /* What each task has found. */
} Residual;

/* The weight of the left bond's states from the first in each sector that is below `least_heavy`, with what
 * the cut has taken from them if that is asked for. */
static double light_weight(const Gate *g, double *loss) {
    double weight = 0;
    bool is_light = false;
    FOR_EACH_LEFT_STATE {
        double own = g->left.schmidt[state] * g->left.schmidt[state];
        if (!(is_light = (a && is_light) || own < g->least_heavy)) continue;
        double before = (uncut_weight(g, first, a) + uncut_weight(g, first + 1, a)) / g->kept_weight;
        weight += own * before;
        if (loss) *loss += own * (before - squared_norm(first->down, new_row(g, first, a)));
    }
    return weight;
}

/* Choose the light rows, and find their loss with the most that its rounding can hide. */
static void weigh_light_rows(Gate *g) {
    double most = LIGHT_OFF_PER_SEEN * g->seen_loss / UNSEEN_IN_SINGLE, loss = 0;
    if (!(most > 0)) return;
    for (g->least_heavy = most / 16; light_weight(g, NULL) > most;) g->least_heavy /= 2;
    double weight = light_weight(g, &loss);
    g->light_loss = MAX(0, loss + UNSEEN_IN_SINGLE * weight);
}

/* Do these strips cross in a component that has dropped some of its states? */
INLINE bool are_cut(const Strip *row, const Strip *column) {
    return row->component && row->component == column->component && drops_states(row->component);
}

INLINE const double *schmidt_of_sector(const Gate *g, Size sector) {
    const double *schmidt = g->left.schmidt;
    for (Size i = 0; i < sector; i++) schmidt += g->plan.left->lists[i];
    return schmidt;
}

/* The residual's weight in one tile between a left and a right sector, in these rows of the gate. */
static double residual_of_tile(Work work, const Gate *g, PairTile t, int wanted) {
    Matrix products = take_matrix(&work, 4 * t.height, t.width), rest = take_matrix(&work, t.height, t.width);
    int found = multiply_blocks(work, g, t, wanted, products);
    const double *schmidt = schmidt_of_sector(g, t.sector) + t.top;
    double weight = 0;
    for (int pq = 0; pq < 4; pq++) {
        if (!(wanted >> pq & 1)) continue;
        const Strip *row = g->plan.strips + row_strip(t.sector, pq / 2);
        const Strip *column = g->plan.strips + column_strip(&g->plan, pq % 2, t.right_sector);
        const Component *c = row->component;
        Matrix a = view(g->out.left.data, row->offset + t.top * row->down, t.height, c->kept, row->down);
        Matrix b = view(g->out.right.data, c->offset + column->start + t.left, c->kept, t.width, c->columns);
        c->kept ? multiply(work, rest, SET, a, b) : clear(rest.rows * rest.down, rest.first);
        const Complex *factors = (const Complex *)g->matrix_reals + 4 * pq;
        double scale = -1 / sqrt(g->kept_weight); /* The new left site has been normalised. */
        for (Size i = 0; i < t.height; i++) {
            for (int st = 0; st < 4; st++)
                if (found >> st & 1)
                    add_to(t.width, at(rest, i, 0), scaled(factors[st], scale), at(products, st * t.height + i, 0));
            weight += schmidt[i] * schmidt[i] * squared_norm(t.width, at(rest, i, 0));
        }
    }
    return weight;
}

/* One row of tiles. */
static void residual_task(Work work, void *input, Size index) {
    const Residual *r = input;
    const Plan *plan = &r->gate->plan;
    PairTile t = {.sector = index / r->tiles_down, .top = index % r->tiles_down * RESIDUAL_ROWS};
    const double *schmidt = schmidt_of_sector(r->gate, t.sector);
    Size heavy_count = 0, count = plan->left->lists[t.sector];
    while (heavy_count < count && schmidt[heavy_count] * schmidt[heavy_count] >= r->gate->least_heavy) heavy_count++;
    t.height = MIN(RESIDUAL_ROWS, heavy_count - t.top), r->weights[index] = 0;
    if (t.height <= 0) return;
    for (; t.right_sector < plan->right->right_count; t.right_sector++) {
        int wanted = 0;
        for (int pq = 0; pq < 4; pq++) {
            const Strip *row = plan->strips + row_strip(t.sector, pq / 2);
            wanted |= are_cut(row, plan->strips + column_strip(plan, pq % 2, t.right_sector)) << pq;
        }
        Size columns = right_sizes(plan->right)[t.right_sector];
        for (t.left = 0; wanted && t.left < columns; t.left += RESIDUAL_COLUMNS) {
            t.width = MIN(RESIDUAL_COLUMNS, columns - t.left);
            r->weights[index] += residual_of_tile(work, r->gate, t, wanted);
        }
    }
}

static void sum_residual(Work work, void *input, Size task_count) {
    Residual *r = input;
    Gate *g = r->gate;
    g->matrix_reals = as_reals(&work, g->matrix, false, 32);
    g->left_reals = as_reals(&work, g->left.data, g->left.is_single, 2 * g->left.entry_count);
    g->right_reals = as_reals(&work, g->right.data, g->right.is_single, 2 * g->right.entry_count);
    r->weights = take_doubles(&work, task_count);
    share(work, task_count, residual_task, r);
    double weight = g->light_loss;
    double rounding = IS_SINGLE ? g->settings.drift * g->settings.drift : ROUNDING_SHARE * 2 * g->right.right;
    for (Size i = 0; i < task_count; i++) weight += r->weights[i];
    g->out.discarded = weight > rounding ? weight : 0;
}

/* Single precision cannot see a light state beside a heavy one with the same support, as a weak gate makes it. */
INLINE bool has_overlooked_states(const Gate *g) {
    double at_threshold = least_weight(g->settings.threshold, g->out.right.left);
    return IS_SINGLE && g->out.discarded > LOST_PER_SEEN * MAX(g->seen_loss, 0) + HIDDEN_STATES * at_threshold;
}

/* Charge the gate its residual, once its other work has ended. Returns its route, unless it fails here. */
static Route measure_unseen_loss(Gate *g) {
    /* A site in single precision is blurred by far more than UNSEEN_SHARE, which is then near enough. */
    bool is_worth_measuring = IS_SINGLE ? g->settings.drift : !g->left.is_single && !g->right.is_single;
    if (!g->is_loss_unseen || !is_worth_measuring) return g->out.route;
    Residual r = {g, DIVIDE_UP(largest_sector(bond_of(&g->left, false)), RESIDUAL_ROWS)};
    Size task_count = g->plan.left->left_count * r.tiles_down, copies = input_doubles(g);
    Size task_doubles = 5 * matrix_doubles(RESIDUAL_ROWS, RESIDUAL_COLUMNS);
    /* A whole gate has claimed such copies for its merge. The owner of a lent one has not. */
    if (g->settings.script && copies && claim(8 * copies, 8 * copies) < 8 * copies) return OUT_OF_MEMORY;
    Work work;
    if (!begin_work(&work, copies + task_count + 32 + 4 * FENCE_DOUBLES, task_doubles, thread_count(g) > 1))
        return OUT_OF_MEMORY;
    bool is_measured = fits(work, sum_residual, &r, task_count);
    end_work();
    return !is_measured ? OUT_OF_MEMORY : has_overlooked_states(g) ? NO_ROUTE_PASSED : g->out.route;
}
