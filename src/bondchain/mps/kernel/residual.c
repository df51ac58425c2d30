/* What a cut has really lost, where that is within the rounding of its weights.
 *
 * A Gram matrix finds the loss as a difference of weights, which cannot tell an amplitude of
 * 1e-8 from none. The *residual* is a difference of amplitudes: the pair, merged once more from the old sites,
 * less the product of the new ones. It reads only finished sites, so a lent gate's owner finds the same. */

#define RESIDUAL_ROWS 96 /* Of a tile. The bits depend on both. */
#define RESIDUAL_COLUMNS 128

typedef struct {
    Gate *gate;
    Size tiles_down;
    double *weights; /* What each task has found. */
} Residual;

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
        const Complex *factors = (const Complex *)g->matrix + 4 * pq;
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
    t.height = MIN(RESIDUAL_ROWS, plan->left->lists[t.sector] - t.top), r->weights[index] = 0;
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
    r->weights = take_doubles(&work, task_count);
    share(work, task_count, residual_task, r);
    double weight = 0, rounding = ROUNDING_SHARE * 2 * r->gate->right.right;
    for (Size i = 0; i < task_count; i++) weight += r->weights[i];
    r->gate->out.discarded = weight > rounding ? weight : 0;
}

/* Charge the gate its residual, once its other work has ended. Returns false if memory ran out. */
static bool measure_unseen_loss(Gate *g) {
    /* A site in single precision is blurred by far more, so there UNSEEN_SHARE is near enough. */
    if (IS_SINGLE || !g->is_loss_unseen || g->left.is_single || g->right.is_single) return true;
    Residual r = {g, DIVIDE_UP(largest_sector(bond_of(&g->left, false)), RESIDUAL_ROWS)};
    Size task_count = g->plan.left->left_count * r.tiles_down;
    Size task_doubles = 5 * matrix_doubles(RESIDUAL_ROWS, RESIDUAL_COLUMNS);
    g->left_reals = g->left.data, g->right_reals = g->right.data;
    Work work;
    if (!begin_work(&work, task_count + 8 + FENCE_DOUBLES, task_doubles, thread_count(g) > 1)) return false;
    bool is_measured = fits(work, sum_residual, &r, task_count);
    return end_work(), is_measured;
}
