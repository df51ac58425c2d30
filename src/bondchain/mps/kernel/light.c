/* Which rows of a pair are *light*, for a gate in mixed precision. update.py has the same rule in NumPy.
 *
 * Rounding is in proportion to what is rounded, and most rows of a pair weigh next to nothing. Such a gate
 * multiplies those in single precision (product.c), and so it also reduces what is left of its Gram matrix once
 * that weighs no more than they do (eigen/). That blurs the pair's weights by about 1e-8 of the light rows' own.
 * So the gate stands only if it discards far more than that, and these rules guess how much it will. */

#define LIGHT_PER_GUESS 3e5     /* The weight of all light rows, over the guess at the loss, */
#define LIGHT_PER_DISCARDED 1e6 /* and at most over the loss itself. */
#define MOST_LIGHT_WEIGHT 1e-2
#define MOST_STRENGTH 0.3 /* Stronger gates, such as swaps, mostly move entanglement, and cut no more. */
#define LEAST_LIGHT_SHARE 0.25 /* Of the rows. With fewer, two precisions cost more than they gain. */
#define CLOCKS_PER_MIXED_MISS 12 /* A vain try costs about as much as three that stand have gained. */
#define USUAL_UNEVENNESS 3 /* Of light weights in a quench: √(χ Σ w²) / Σ w. */
#define OCTAVES 80

typedef struct {
    double below, weight; /* A power of two, and what the left bond's smaller weights count for. */
} LightRows;

INLINE double least_weight(Tensor t) {
    double least = 1;
    for (Size i = 0; i < t.left; i++) least = MIN(least, t.schmidt[i]);
    return least * least;
}

/* At the cap, a gate loses in proportion to its strength, the cap and the lightest weight. The left bond's is a
 * layer fresher than the middle one's, which matters while the losses grow. Below the cap, a bond whose lightest
 * weight is well within the cutoff loses nearly all that this allows. */
static double guess_loss(Tensor left, Tensor right, double strength, Size cap, double cutoff) {
    double own = least_weight(right), least = right.left >= cap && 2 * MIN(left.left, right.right) > cap ? own : 0;
    if (MIN(left.left, right.right) >= cap) least = fmax(least, least_weight(left) / 2);
    double guess = MAX(least * cap * MIN(strength, MOST_STRENGTH), own < cutoff / 2 ? cutoff : 0);
    return guess < GRAM_RESOLUTION ? 0 : guess;
}

/* Where few states have most of the light weight, their rounding is spread over many weights of the new bond,
 * and lowers each discarded one. So they count for more. */
static LightRows find_light_rows(Tensor left, double guess) {
    struct {
        double count, weight, squares;
    } octaves[OCTAVES + 1] = {0}, sum = {0};
    for (Size i = 0; i < left.left; i++) {
        union {
            double weight;
            int64_t bits;
        } state = {left.schmidt[i] * left.schmidt[i]};
        Size k = MAX(0, MIN(OCTAVES, 1022 - (state.bits >> 52))); /* Its weight is below 2 to the -k. */
        octaves[k].count++, octaves[k].weight += state.weight, octaves[k].squares += state.weight * state.weight;
    }
    LightRows found = {0};
    double below = ldexp(1, -OCTAVES);
    for (Size k = OCTAVES; k > 0; k--, below *= 2) {
        sum.count += octaves[k].count, sum.weight += octaves[k].weight, sum.squares += octaves[k].squares;
        double weight = MAX(sum.weight, sqrt(left.left * sum.squares) / USUAL_UNEVENNESS);
        if (weight > MIN(MOST_LIGHT_WEIGHT, LIGHT_PER_GUESS * guess)) break;
        if (sum.count >= LEAST_LIGHT_SHARE * left.left) found = (LightRows){below, weight};
    }
    return found;
}
