/* What a cut has really lost, where that is within the rounding of its weights.
 *
 * A Gram matrix finds the loss as a difference of weights, which cannot tell an amplitude of 1e-8 from none, or
 * one of 4e-4 in single precision. The *residual* is a difference of amplitudes: a component's matrix, less the
 * product of its results. Each component tallies the squared norm of each row of that while it still has its
 * matrix, and the gate adds up the rows in order. */

#define RESIDUAL_ROWS 96 /* Of a tile. The bits depend on both. */
#define RESIDUAL_COLUMNS 128
#define LOST_PER_SEEN 2 /* Single precision may lose so many times what its weights say, */
#define HIDDEN_STATES 4 /* and the weight of so many states at the threshold. */

/* ---- In each component ---- */

typedef struct {
    Matrix matrix, left, vectors; /* As in a Split. The first two may be only some of its rows. */
    double *tallies;
} Residual;

/* One row of tiles. */
static void residual_task(Work work, void *input, Size index) {
    const Residual *r = input;
    Size top = index * RESIDUAL_ROWS, height = MIN(RESIDUAL_ROWS, r->matrix.rows - top), kept = r->left.columns;
    for (Size left = 0; left < r->matrix.columns; left += RESIDUAL_COLUMNS) {
        Work room = work;
        Matrix rest = take_matrix(&room, height, MIN(RESIDUAL_COLUMNS, r->matrix.columns - left));
        copy(room, rest, 1, block(r->matrix, top, left, height, rest.columns));
        multiply(room, rest, SUBTRACT, block(r->left, top, 0, height, kept),
                 transposed(block(r->vectors, left, 0, rest.columns, kept)));
        for (Size i = 0; i < height; i++) r->tallies[top + i] += squared_norm(rest.columns, at(rest, i, 0));
    }
}

static void tally_residual(Work work, Residual r) {
    share(work, DIVIDE_UP(r.matrix.rows, RESIDUAL_ROWS), residual_task, &r);
}

INLINE bool has_residual(const Gate *g, const Component *c, Size kept) {
    return g->tally == LOST_WEIGHTS && kept < MIN(c->rows, c->columns);
}

/* ---- In the gate ---- */

/* A site in single precision is blurred by far more than UNSEEN_SHARE, which is then near enough. */
INLINE bool needs_residual(const Gate *g) {
    return g->is_loss_unseen && (IS_SINGLE ? g->settings.drift : !g->left.is_single && !g->right.is_single);
}

/* Charge the gate its residual. Returns false if that shows that it has overlooked states: single precision
 * cannot see a light state beside a heavy one with the same support, as a weak gate makes it. */
static bool charge_residual(Gate *g) {
    double weight = g->dropped_weight;
    FOR_EACH_LEFT_STATE {
        double lost = tally_of_row(g, first, a) + tally_of_row(g, first + 1, a);
        weight += g->left.schmidt[state] * g->left.schmidt[state] * lost;
    }
    weight /= g->kept_weight;
    double rounding = IS_SINGLE ? g->settings.drift * g->settings.drift : ROUNDING_SHARE * 2 * g->right.right;
    g->out.discarded = weight > rounding ? weight : 0;
    double at_threshold = least_weight(g->settings.threshold, g->kept_count);
    return !IS_SINGLE || g->out.discarded <= LOST_PER_SEEN * MAX(g->seen_loss, 0) + HIDDEN_STATES * at_threshold;
}
