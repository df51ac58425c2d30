/* Which rows of a pair are *light*, for a gate in mixed precision. update.py has the same rule in NumPy.
 *
 * Rounding is in proportion to what is rounded, and most rows of a pair weigh next to nothing. Such a gate
 * multiplies those in single precision (product.c), and so it also reduces what is left of its Gram matrix once
 * that weighs no more than they do (eigen/). That blurs the pair's weights by about 1e-8 of the light rows' own.
 * So the gate stands only if it discards far more than that, and these rules guess how much it will. */

#define LIGHT_PER_GUESS 5e5     /* The weight of all light rows, over the guess at the loss, */
#define LIGHT_PER_DISCARDED 2e6 /* and at most over the loss itself. */
#define MOST_LIGHT_WEIGHT 1e-2
#define MOST_STRENGTH 0.3 /* Stronger gates, such as swaps, mostly move entanglement, and cut no more. */
#define LEAST_LIGHT_SHARE 0.25 /* Of the rows. With fewer, two precisions cost more than they gain. */
#define CLOCKS_PER_MIXED_MISS 12 /* A vain try costs about as much as three that stand have gained. */
#define OCTAVES 80

typedef struct {
    double below, weight; /* A power of two, and the sum of the left bond's weights that are smaller. */
} LightRows;

/* A bond at its cap loses in proportion to its lightest weight, its size and the gate's strength. One whose
 * lightest weight is well below the cutoff loses nearly all that the cutoff allows. */
static double guess_loss(Tensor right, double strength, bool cap_may_cut, double cutoff) {
    double least = 1;
    for (Size i = 0; i < right.left; i++) least = MIN(least, right.schmidt[i]);
    least *= least;
    double by_cap = cap_may_cut ? least * right.left * MIN(strength, MOST_STRENGTH) : 0;
    double guess = MAX(by_cap, least < cutoff / 2 ? cutoff : 0);
    return guess < GRAM_RESOLUTION ? 0 : guess;
}

static LightRows find_light_rows(Tensor left, double guess) {
    double weights[OCTAVES + 1] = {0}, most = MIN(MOST_LIGHT_WEIGHT, LIGHT_PER_GUESS * guess), weight = 0;
    Size counts[OCTAVES + 1] = {0}, count = 0, octave = OCTAVES;
    for (Size i = 0; i < left.left; i++) {
        union {
            double weight;
            int64_t bits;
        } state = {left.schmidt[i] * left.schmidt[i]};
        Size own = MAX(0, MIN(OCTAVES, 1022 - (state.bits >> 52))); /* Its weight is below 2 to the -own. */
        weights[own] += state.weight, counts[own]++;
    }
    for (; octave > 0 && weight + weights[octave] <= most; octave--)
        weight += weights[octave], count += counts[octave];
    return count < LEAST_LIGHT_SHARE * left.left ? (LightRows){0} : (LightRows){ldexp(0.5, -octave), weight};
}
