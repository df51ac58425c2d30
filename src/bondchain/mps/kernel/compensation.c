/* Compensated truncation: each state of the pair's left bond gets back the weight that the cut took from it.
 * update.py explains it, and has the same rule in NumPy.
 *
 * Each component tallies the weight that each of its rows keeps. The gate finds a factor for each state from
 * the tallies alone, and the rows of the finished left site are scaled by those. */

#define MOST_GAIN 4 /* Of a state's weight. If it has lost more, what is left of it says little. */

/* ---- In each component ---- */

/* Slices add up their tallies in any order, so no addition may round. Each strip's weight is therefore rounded
 * beforehand, to the last place of a number that is larger than the row's whole weight. */
static void tally_kept_rows(Work work, void *input, Size start, Size stop) {
    const Part *part = input;
    Matrix left = part->split.left;
    for (Size i = start; i < stop; i++) {
        double larger = 2 * part->uncut_weights[i];
        for (Size j = 0; j < left.columns; j += STRIP_COLUMNS)
            part->tallies[i] += (squared_norm(MIN(STRIP_COLUMNS, left.columns - j), at(left, i, j)) + larger) - larger;
    }
}

static void tally_kept(Work work, Part *part) {
    share_range(work, part->split.left.rows, 1, part->split.left.columns, tally_kept_rows, part);
}

/* ---- In the gate ---- */

/* The cutoff is left alone, and so is a loss that may be only rounding. */
INLINE bool has_cut_beyond_cutoff(const Gate *g) {
    bool may_be_rounding = IS_SINGLE && g->settings.drift && g->is_loss_unseen;
    return g->matrix && (g->kept_count == g->settings.max_bond || g->settings.threshold) &&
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

static void compensate(Gate *g) {
    /* Over the state as it was cut: its weight, and the first two moments of the factors' excess over 1. */
    double weight = 0, excess = 0, squared_excess = 0;
    FOR_EACH_LEFT_STATE {
        double before = (uncut_weight(g, first, a) + uncut_weight(g, first + 1, a)) / g->kept_weight;
        double after = (tally_of_row(g, first, a) + tally_of_row(g, first + 1, a)) / g->kept_weight;
        double gain = before > MOST_GAIN * after ? MOST_GAIN : after > 0 ? before / after : 1;
        double own = g->left.schmidt[state] * g->left.schmidt[state] * after;
        double over = (g->row_factors[state] = sqrt(gain)) - 1;
        weight += own, excess += own * over, squared_excess += own * over * over;
    }
    double new_weight = weight + 2 * excess + squared_excess, normaliser = 1 / sqrt(new_weight);
    FOR_EACH_LEFT_STATE {
        g->row_factors[state] *= normaliser;
        if (g->settings.script) continue; /* Whoever reads a spread site applies them: see placing.c. */
        Row row = new_row(g, first, a);
        scale_into(first->down, row, g->row_factors[state], row);
    }
    /* The factors turn the state away from the cut one. That is a loss of fidelity like the cut itself. */
    double turned = MAX(0, squared_excess - excess * excess / weight) / new_weight;
    g->out.discarded += (1 - g->out.discarded) * turned;
}
