/* Compensated truncation: each state of the pair's left bond gets back the weight that the cut took from it.
 * update.py explains it, and has the same rule in NumPy.
 *
 * It scales the rows of the finished left site. So it is the same for every route and manner of memory. */

#define MOST_GAIN 4 /* Of a state's weight. If it has lost more, what is left of it says little. */

/* The cutoff is left alone, and so is a loss that may be only rounding. */
INLINE bool has_cut_beyond_cutoff(const Gate *g) {
    bool may_be_rounding = IS_SINGLE && g->settings.drift && g->is_loss_unseen;
    return g->matrix && (g->out.right.left == g->settings.max_bond || g->settings.threshold) &&
           !may_be_rounding && g->out.discarded > MAX(g->settings.cutoff, GRAM_RESOLUTION);
}

/* The entries of one state of a left sector, for both values of the qubit. Norms and real factors do not care
 * which numbers are real parts, so the first half of them stands in for those. */
INLINE Row new_row(const Gate *g, const Strip *first, Size a) {
    Real *start = (Real *)g->out.left.data + 2 * (first->offset + a * first->down);
    return (Row){start, start + first->down};
}

INLINE double uncut_weight(const Gate *g, const Strip *strip, Size a) {
    return strip->component ? part_of(g, strip->component)->uncut_weights[strip->start + a] : 0;
}

/* `state` counts through the left bond, and `a` through the sector whose two strips begin at `first`. */
#define FOR_EACH_LEFT_STATE                                                                                  \
    for (Size sector = 0, state = 0; sector < g->plan.left->left_count; sector++)                            \
        for (const Strip *first = g->plan.strips + row_strip(sector, 0); first; first = NULL)                \
            for (Size a = 0; a < first->size; a++, state++)

static void compensate(Gate *g) {
    /* Over the state as it was cut: its weight, and the first two moments of the factors' excess over 1. */
    double weight = 0, excess = 0, squared_excess = 0;
    FOR_EACH_LEFT_STATE {
        double before = (uncut_weight(g, first, a) + uncut_weight(g, first + 1, a)) / g->kept_weight;
        double after = squared_norm(first->down, new_row(g, first, a));
        double gain = before > MOST_GAIN * after ? MOST_GAIN : after > 0 ? before / after : 1;
        double own = g->left.schmidt[state] * g->left.schmidt[state] * after;
        double over = (g->row_factors[state] = sqrt(gain)) - 1;
        weight += own, excess += own * over, squared_excess += own * over * over;
    }
    double new_weight = weight + 2 * excess + squared_excess, normaliser = 1 / sqrt(new_weight);
    FOR_EACH_LEFT_STATE {
        Row row = new_row(g, first, a);
        scale_into(first->down, row, g->row_factors[state] * normaliser, row);
    }
    /* The factors turn the state away from the cut one. That is a loss of fidelity like the cut itself. */
    double turned = MAX(0, squared_excess - excess * excess / weight) / new_weight;
    g->out.discarded += (1 - g->out.discarded) * turned;
}
