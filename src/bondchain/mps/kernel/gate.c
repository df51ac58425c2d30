/* One gate, by the inverse-free update (Hastings 2009).
 *
 *     a --[left]--m--[right]-- b          a --[  pair  ]-- b          a --[pair V]--k--[V†]-- b
 *           s|          |t          =>          |    |          =>            |          |
 *           [   matrix   ]                      p    q                        p          q
 *           p|          |q
 *
 * V holds the leading right singular vectors of the pair, its rows weighted by the Schmidt values of bond a.
 *
 * Where a symmetry splits the pair into components (blocks.c), each is factorised alone (split.c). They meet
 * only to choose what is kept, and each that keeps something becomes a sector of the new bond. This file has
 * the arithmetic of a component, and turns.c takes them all through it.
 *
 * Whatever the gate as a whole must know, it adds up from what its components report. So it reads no entry of a
 * site, and any machine that has a component's blocks can compute that component (part.c). */
#include "kernel.h"

/* The arithmetic is compiled as one piece, once for each precision. Each file builds on those above it. */
#include "product.c"
#include "passes.c"
#include "orthogonal.c"
#if !IS_SINGLE
#include "eigen/values.c"
#include "eigen/vectors.c"
#endif
#include "eigen/reflector.c"
#include "eigen/band.c"
#include "eigen/tridiagonal.c"
#include "eigen/way_back.c"
#include "split.c"
#include "blocks.c"
#include "weights.c"
#include "contract.c"
#include "needs.c"

/* A pair's weight is near 1, unless the truncations on its two sides kept parts of the state that do not
 * overlap. What is left then is rounding, which earlier gates may have amplified far above 1e-32. */
#define LEAST_WEIGHT 1e-6
#define LEAST_COMPONENT_WEIGHT (IS_SINGLE ? 1e-15 : 1e-50) /* Squares of lighter ones underflow. */
#define LEAST_SINGLE_WEIGHT 1e-7  /* Single precision may put smaller shares of the weight out of order. */
#define OFF_PER_WEIGHT 3e-5       /* There, a kept weight may be off by this share of itself, */
#define OFF_PER_TOTAL 5e-11       /* and by this share of the whole. */
#define HIDING_WEIGHT 3e-10       /* A threshold hides single precision on a bond whose last state must weigh this. */
#define OFF_PER_HIDDEN_WEIGHT 0.1 /* In place of OFF_PER_WEIGHT, on such a bond. */
#define CLEAR_SHARE 1e-8          /* A share of the weight that is far from GRAM_RESOLUTION. */
#define UNSEEN_SHARE 4e-16        /* Rounding can hide the loss of this share of a component's weight. */
#define UNSEEN_IN_SINGLE 2e-7     /* The same there. At a cap, far more has been lost than that. */
#define SEEN_PER_UNSEEN 5         /* A loss of so many times that is taken as it is found. */
#define LOG_OF_NOTHING -800       /* As in fidelity.py. */
#define THREADS_FROM 192          /* Below this bond, waking a thread takes longer than its task. */
#define MIXING_ROWS 4 /* So many of a tile's stay in the first-level cache for all four rows of the gate. */
#define FETCHED_UNTIL_BYTES (384 << 10)
#define MERGE_ROWS 256
#define MERGE_COLUMNS (16 * LANES)

typedef struct {
    Split split;
    Work lasting, passing; /* Its memory: see needs.c. */
    double *uncut_weights; /* The squared norm of each row of its matrix. Only compensation.c needs them. */
    double *tallies;       /* A number for each row, if the gate has a tally. */
    bool is_to_merge, has_failed;
    bool is_weighed, is_passed_over; /* Only for the waves of part.c. */
} Part; /* The arithmetic of one component. */

typedef struct {
    Tensor left, right;
    const void *matrix; /* NULL if the pair is wiped out. */
    Settings settings;
    Plan plan;
    Part *parts;
    Needs needs;
    Size task_doubles;
    bool may_share;
    Size first_of_turn; /* In the plan's order. */
    bool has_waves, is_merged_in_pieces; /* These three are for part.c. */
    const int32_t *merged_states;        /* For each left and each right sector: where the present piece starts and stops. */
    Size tile_rows, tiles_down, tiles_across;
    const int32_t *probed; /* If it probes only some of the old sites' blocks: see reweighting.c. */
    ExactSum *images;      /* What the old sites make of that probe. */
    Size kept_count;
    double kept_weight;
    double dropped_weight; /* Of the components that keep nothing. */
    double seen_loss;      /* The share that its weights say it discards. */
    Tally tally;
    double *row_factors; /* Scratch memory for compensation.c. */
    bool is_loss_unseen; /* Its weights cannot resolve it, so residual.c measures it. */
    Outcome out;
    const Real *left_reals, *right_reals, *matrix_reals;
} Gate;

INLINE int thread_count(const Gate *g) {
    return MIN(g->left.left, g->right.right) < THREADS_FROM ? 1 : g->settings.threads;
}

/* The memory for copies of those old sites that have the other precision. */
INLINE Size input_doubles(const Gate *g) {
    return (g->left.is_single != IS_SINGLE) * doubles_of(2 * g->left.entry_count) +
           (g->right.is_single != IS_SINGLE) * doubles_of(2 * g->right.entry_count);
}

INLINE Part *part_of(const Gate *g, const Component *c) { return g->parts + (c - g->plan.components); }
INLINE Split *split_of(const Gate *g, const Strip *strip) { return &part_of(g, strip->component)->split; }

/* Of the component in which this row of the gate puts the pair between two sectors, or NULL. */
INLINE const Part *part_at(const Gate *g, Size sector, Size right_sector, int pq) {
    const Component *c = g->plan.strips[row_strip(sector, pq / 2)].component;
    return c && c == g->plan.strips[column_strip(&g->plan, pq % 2, right_sector)].component ? part_of(g, c) : NULL;
}

/* What one row of the gate makes of a tile's four products. Those that it takes nothing of are left out. */
typedef struct {
    Row to;
    Size down, count, offsets[4];
    Complex factors[4];
} Mixture;

INLINE void mix_rows(const Mixture *m, int most, Matrix products, Size start, Size stop) {
    Pack factors[4];
    Size count = m->count, offsets[4];
    unrolled (int k = 0; k < most; k++)
        factors[k] = k < count ? spread(m->factors[k]) : (Pack){0}, offsets[k] = k < count ? m->offsets[k] : 0;
    for (Size a = start; a < stop; a++) {
        Row source = at(products, a, 0), to = from(m->to, a * m->down);
        for (Size j = 0; j < products.columns; j += WIDTH) {
            Pack sum = {0};
            unrolled (int k = 0; k < most; k++)
                if (k < count) sum = plus(sum, factors[k], load(source, offsets[k] + j));
            j + WIDTH <= products.columns ? store(to, j, sum) : store_until(to, j, products.columns, sum);
        }
    }
}

/* For more threads, MERGE_ROWS are cut into lower tiles. A small product is rounded differently, so the last
 * of those also takes the rows that are left over. Then no bit depends on the cuts. */
INLINE Size tile_height(const Gate *g, Size rows, Size top) {
    Size within = top % MERGE_ROWS, rest = MIN(MERGE_ROWS - within, rows - top);
    if (within && rest < g->tile_rows) return 0;
    return rest < 2 * g->tile_rows ? rest : g->tile_rows;
}

/* Does any of these rows of the gate, given as bits, take something of this product? */
INLINE bool is_product_used(const Gate *g, int rows, int st) {
    const double(*matrix)[4][2] = g->matrix;
    for (int pq = 0; pq < 4; pq++)
        if (rows >> pq & 1 && (matrix[pq][st][0] != 0 || matrix[pq][st][1] != 0)) return true;
    return false;
}

/* Rows of the gate that use the same products are merged together, in the first wave that needs one of them. */
static bool is_in_wave(const Gate *g, Size sector, Size right_sector, int pq) {
    bool is_needed = false;
    for (int other = 0; other < 4; other++) {
        const Part *part = part_at(g, sector, right_sector, other);
        bool is_alike = part;
        for (int st = 0; st < 4; st++) is_alike &= is_product_used(g, 1 << pq, st) == is_product_used(g, 1 << other, st);
        if (is_alike && part->is_weighed && part->is_passed_over) return false;
        is_needed |= is_alike && !part->is_passed_over;
    }
    return is_needed;
}

typedef struct {
    Size sector, right_sector, top, left, height, width;
} PairTile;

/* Those of a tile's four products that the `wanted` rows of the gate use. Returns a bit for each that it has. */
INLINE int multiply_blocks(Work work, const Gate *g, PairTile t, int wanted, Matrix products) {
    const Plan *plan = &g->plan;
    int found = 0;
    for (Block *x = plan->left_blocks[t.sector]; g->matrix && x < plan->left_blocks[t.sector + 1]; x++)
        for (Block *y = plan->right_blocks[x->right]; y < plan->right_blocks[x->right + 1]; y++) {
            int st = 2 * x->qubit + y->qubit;
            if (y->right != t.right_sector || !is_product_used(g, wanted, st)) continue;
            Matrix to = block(products, st * t.height, 0, t.height, t.width);
            Matrix a = view(g->left_reals, x->offset + t.top * x->down, t.height, y->rows, x->down);
            Matrix b = view(g->right_reals, y->offset + t.left, y->rows, t.width, y->down);
            multiply(work, to, found >> st & 1 ? ADD : SET, a, b);
            found |= 1 << st;
        }
    return found;
}

/* One tile of the pair between a left and a right sector: multiply the blocks, and then apply the gate. */
INLINE void merge_tile(Work work, const Gate *g, Size sector, Size right_sector, Size top, Size left) {
    const Plan *plan = &g->plan;
    Size height = tile_height(g, plan->strips[row_strip(sector, 0)].size, top);
    Size width = MIN(MERGE_COLUMNS, plan->strips[column_strip(plan, 0, right_sector)].size - left);
    if (height <= 0 || width <= 0) return;
    int wanted = 0; /* A bit for each row of the gate. */
    for (int pq = 0; pq < 4; pq++) {
        const Part *part = part_at(g, sector, right_sector, pq);
        wanted |= (part && (g->has_waves ? is_in_wave(g, sector, right_sector, pq) : part->is_to_merge)) << pq;
    }
    if (!wanted) return;
    Matrix before = take_matrix(&work, 4 * height, width); /* (s t a) b */
    int found = multiply_blocks(work, g, (PairTile){sector, right_sector, top, left, height, width}, wanted, before);
    Mixture mixtures[4], *end = mixtures;
    for (int pq = 0; pq < 4; pq++) {
        const Strip *row = plan->strips + row_strip(sector, pq / 2);
        const Strip *column = plan->strips + column_strip(plan, pq % 2, right_sector);
        if (!(wanted >> pq & 1)) continue;
        Matrix after = split_of(g, row)->matrix;
        Mixture *m = end++;
        m->to = at(after, row->start + top, column->start + left), m->down = after.down, m->count = 0;
        for (int st = 0; st < 4; st++) {
            Complex factor = found >> st & 1 ? ((Complex *)g->matrix_reals)[4 * pq + st] : (Complex){0};
            if (factor.re == 0 && factor.im == 0) continue;
            m->factors[m->count] = factor, m->offsets[m->count++] = st * height * before.down;
        }
    }
    for (Size start = 0; start < height; start += MIXING_ROWS)
        for (const Mixture *m = mixtures; m < end; m++) {
            Size stop = MIN(start + MIXING_ROWS, height);
            m->count <= 2 ? mix_rows(m, 2, before, start, stop) : mix_rows(m, 4, before, start, stop);
        }
}

static void merge_task(Work work, void *input, Size index) {
    const Gate *g = input;
    Size tile = index % (g->tiles_down * g->tiles_across), sector = index / (g->tiles_down * g->tiles_across);
    Size top = tile / g->tiles_across * g->tile_rows, left = tile % g->tiles_across * MERGE_COLUMNS;
    if (g->merged_states && (top < g->merged_states[2 * sector] || top >= g->merged_states[2 * sector + 1])) return;
    const int32_t *columns = g->merged_states ? g->merged_states + g->plan.row_strip_count : NULL;
    for (Size r = 0; r < g->plan.right->right_count; r++)
        if (!columns || (columns[2 * r] <= left && left < columns[2 * r + 1])) merge_tile(work, g, sector, r, top, left);
}

/* Merge these components of the plan's order, or a piece of them. */
static void merge(Work work, Gate *g, Size first, Size end) {
    const Plan *plan = &g->plan;
    for (Size i = first; i < end; i++) part_of(g, plan->order[i])->is_to_merge = !part_of(g, plan->order[i])->is_passed_over;
    Size largest = 1;
    for (Size i = 0; i < plan->strip_count; i++)
        if (plan->strips[i].component) largest = MAX(largest, plan->strips[i].size);
    g->tile_rows = MERGE_ROWS, g->tiles_across = DIVIDE_UP(largest, MERGE_COLUMNS);
    Size wanted_count = work.may_share ? 3 * (hand_count(work) - 1) : 0;
    while (g->tile_rows / 2 > SMALL_UNTIL && g->left.left * g->tiles_across < wanted_count * g->tile_rows)
        g->tile_rows /= 2;
    g->tiles_down = largest <= g->tile_rows ? 1 : DIVIDE_UP(largest, g->tile_rows);
    share(work, plan->left->left_count * g->tiles_down * g->tiles_across, merge_task, g);
    if (!g->matrix) *g->parts->split.matrix.first.re = 1;
    for (Size i = first; i < end; i++) part_of(g, plan->order[i])->is_to_merge = false;
}

/* Give them their matrices, out of their lasting memory. */
static void take_matrices(Gate *g, Size first, Size end) {
    for (Size i = first; i < end; i++) {
        const Component *c = g->plan.order[i];
        Part *part = part_of(g, c);
        Split *s = &part->split;
        *s = (Split){take_matrix(&part->lasting, c->rows, c->columns), s->row_weights, .weights = s->weights};
    }
}

static void weigh_rows(const Gate *g) {
    const Plan *plan = &g->plan;
    const double *schmidt = g->left.schmidt;
    for (Size i = 0; i < plan->row_strip_count; schmidt += i % 2 * plan->strips[i].size, i++)
        for (Size a = 0; plan->strips[i].component && a < plan->strips[i].size; a++)
            split_of(g, plan->strips + i)->row_weights[plan->strips[i].start + a] =
                g->matrix ? schmidt[a] * schmidt[a] : 1;
}

/* The cap, unless the pair cannot have so many Schmidt values. */
INLINE Size largest_bond(const Gate *g) {
    return MIN(g->settings.max_bond, 2 * MIN(g->left.left, g->right.right));
}

INLINE void weigh_matrix(Work work, const Gate *g, Part *part) {
    Split *s = &part->split;
    double *of_rows = g->settings.compensates ? part->uncut_weights : s->weights; /* Those are not yet in use. */
    find_row_norms(work, of_rows, s->matrix);
    for (Size i = s->matrix.rows - 1; i >= 0; i--) s->weight += s->row_weights[i] * of_rows[i];
}

/* Find the weight of a merged component, and those of its leading states. */
static bool weigh_component(const Gate *g, Part *part) {
    Split *s = &part->split;
    Work kept = part->lasting, work = part->passing;
    if (!s->gram.rows) weigh_matrix(work, g, part);
    if (!isfinite(s->weight)) return false;
    if (s->weight < LEAST_COMPONENT_WEIGHT) return true;
    return find_weights(&kept, work, s, g->out.route, g->settings.max_bond, g->settings.cutoff);
}

/* The component that holds the smallest weight still kept. Of equal weights, the later component's goes. */
static Component *lightest(const Gate *g, double *weight) {
    Component *found = NULL;
    for (Size k = 0; k < g->plan.count; k++) {
        Component *c = g->plan.components + k;
        if (c->kept && (!found || g->parts[k].split.weights[c->kept - 1] <= *weight))
            found = c, *weight = g->parts[k].split.weights[c->kept - 1];
    }
    return found;
}

INLINE bool drops_states(const Component *c) { return c->kept < MIN(c->rows, c->columns); }

/* Where a cut's loss is found as a difference, so much of it may round to nothing. */
static double unseen_weight(const Gate *g) {
    double weight = 0;
    for (const Component *c = g->plan.components; c < g->plan.components + g->plan.count; c++) {
        const Split *s = &part_of(g, c)->split;
        if (s->is_by_gram && drops_states(c)) weight += s->weight;
    }
    return (IS_SINGLE && g->settings.drift ? UNSEEN_IN_SINGLE : UNSEEN_SHARE) * weight;
}

/* The least share of the weight with which a bond keeps its k-th state. */
INLINE double least_weight(double threshold, Size k) { return threshold * (k / 256.0) * (k / 256.0); }

INLINE bool hides_single(double threshold, Size bond) { return least_weight(threshold, bond) >= HIDING_WEIGHT; }

/* Keep the fewest weights that the cap, the cutoff and the threshold allow.
 * Returns false if this route cannot tell how many. */
static bool choose_kept(Gate *g) {
    Component *components = g->plan.components;
    double cutoff = g->settings.cutoff, threshold = g->settings.threshold, total = 0, tail = 0, last = 0;
    Size kept = 0, most = 0;
    bool is_blurred = false;
    for (Size k = 0; k < g->plan.count; k++) {
        const Split *s = &g->parts[k].split;
        for (Size j = s->count - 1; j >= 0; j--) total += s->weights[j];
        kept += components[k].kept = s->count, tail += s->rest, total += s->rest;
        is_blurred |= s->is_by_gram;
    }
    for (most = MIN(kept, g->settings.max_bond);; kept--) {
        Component *c = lightest(g, &last);
        bool is_heavy_enough = !threshold || last >= least_weight(threshold, kept) * total;
        if (kept == 1 || (kept <= most && is_heavy_enough && tail + last > cutoff * total)) break;
        tail += last, c->kept--;
    }
    g->kept_count = kept, g->dropped_weight = 0;
    for (Size k = 0; k < g->plan.count; k++) g->dropped_weight += components[k].kept ? 0 : g->parts[k].split.weight;
    double unseen = unseen_weight(g);
    g->is_loss_unseen = unseen > 0 && tail < SEEN_PER_UNSEEN * unseen;
    bool adds_unseen = IS_SINGLE && g->settings.drift; /* There it may matter even beside a loss that is seen. */
    g->out.discarded = (adds_unseen ? fmax(tail, 0) + unseen : fmax(tail, unseen)) / total;
    g->seen_loss = tail / total, g->kept_weight = total - tail;

    /* A bond that has shrunk to less than half of what hides single precision needs finer weights. */
    if (IS_SINGLE && g->settings.drift && hides_single(threshold, 2 * kept)) return true;
    if (IS_SINGLE)
        return kept == g->settings.max_bond && last > LEAST_SINGLE_WEIGHT * total &&
               g->out.discarded >= g->settings.least_discarded;

    /* A cutoff within the blur needs a finer route, unless the cap or the threshold cuts above it. */
    bool is_clear = kept == most && (last > CLEAR_SHARE * total || g->out.discarded > GRAM_RESOLUTION);
    is_clear |= least_weight(threshold, kept + 1) >= GRAM_RESOLUTION;
    return last > 0 && (cutoff >= GRAM_RESOLUTION || is_clear || !is_blurred);
}

/* Single precision tells light states apart only if the Gram matrix is graded. If not, it may keep the wrong
 * ones. The product `left` shows what each kept vector really weighs, which is then not its eigenvalue. */
static bool are_weights_resolved(Work work, const Gate *g, const Split *s) {
    double *found = take_doubles(&work, s->left.columns);
    double share = hides_single(g->settings.threshold, g->right.left) ? OFF_PER_HIDDEN_WEIGHT : OFF_PER_WEIGHT;
    weigh_columns(work, found, s->left, s->row_weights);
    for (Size j = 0; j < s->left.columns; j++)
        if (fabs(found[j] - s->weights[j]) > share * found[j] + OFF_PER_TOTAL * g->kept_weight) return false;
    return true;
}

INLINE double tally_of_row(const Gate *g, const Strip *strip, Size a) {
    return strip->component ? part_of(g, strip->component)->tallies[strip->start + a] : 0;
}

/* `state` counts through the left bond, and `a` through the sector whose two strips begin at `first`. */
#define FOR_EACH_LEFT_STATE                                                                                  \
    for (Size sector = 0, state = 0; sector < g->plan.left->left_count; sector++)                            \
        for (const Strip *first = g->plan.strips + row_strip(sector, 0); first; first = NULL)                \
            for (Size a = 0; a < first->size; a++, state++)

#include "compensation.c"
#include "residual.c"

/* The matrix times the vectors, which then go back into the order of the columns. False if a check fails. */
static bool find_left(const Gate *g, const Component *c, Part *part) {
    Split *s = &part->split;
    Work work = part->passing;
    take_matrix(&work, c->columns, c->kept); /* The vectors' place, wherever they are. */
    s->left = take_matrix(&work, c->rows, c->kept);
    multiply(work, s->left, SET, s->matrix, conjugated(s->vectors));
    if (IS_SINGLE && !are_weights_resolved(work, g, s)) return false;
    if (!s->is_sheaf && has_residual(g, c, c->kept))
        tally_residual(work, (Residual){s->matrix, s->left, s->vectors, part->tallies});
    if (g->tally == KEPT_WEIGHTS) tally_kept(work, part);
    if (s->origins) send_rows(work, s->vectors, s->origins);
    return true;
}

/* Find a weighed component's *results*: its kept vectors, and its matrix times those. */
static bool find_results(const Gate *g, const Component *c, Part *part) {
    Work work = part->passing;
    return find_vectors(&work, &part->split, g->out.route, c->kept) && find_left(g, c, part);
}

INLINE void fetch_entries(const Tensor *t, Size offset, Size count) {
    const char *start = (char *)((Complex *)t->data + offset);
    for (Size done = 0; done < count * (Size)sizeof(Complex); done += 64) __builtin_prefetch(start + done, 1, 2);
}

/* The new sites' memory is cold. A small component fetches it in one stream, and not line by line as it writes. */
static void fetch_new_blocks(const Gate *g, const Component *c) {
    if ((c->rows + c->columns) * c->kept * sizeof(Complex) > FETCHED_UNTIL_BYTES) return;
    fetch_entries(&g->out.right, c->offset, c->kept * c->columns);
    for (const Strip *strip = g->plan.strips; strip < g->plan.strips + g->plan.row_strip_count; strip++)
        if (strip->component == c) fetch_entries(&g->out.left, strip->offset, (strip->size - 1) * strip->down);
}

static void write_left(Work work, const Gate *g, const Component *c, const Split *s) {
    for (const Strip *strip = g->plan.strips; strip < g->plan.strips + g->plan.row_strip_count; strip++)
        if (strip->component == c)
            copy(work, view(g->out.left.data, strip->offset, strip->size, c->kept, strip->down),
                 1 / sqrt(g->kept_weight), block(s->left, strip->start, 0, strip->size, c->kept));
}

static void write_schmidt(const Gate *g, const Component *c, const Split *s) {
    for (Size j = 0; j < c->kept; j++)
        g->out.right.schmidt[c->first_state + j] = sqrt(s->weights[j] / g->kept_weight);
}

static void write_right(Work work, const Gate *g, const Component *c, const Split *s) {
    const Plan *plan = &g->plan;
    write_schmidt(g, c, s);
    if (!plan->makes_bundles)
        return copy(work, view(g->out.right.data, c->offset, c->kept, c->columns, c->columns), 1, transposed(s->vectors));
    for (const Strip *strip = plan->strips + plan->row_strip_count; strip < plan->strips + plan->strip_count; strip++)
        if (strip->component == c)
            copy(work, view(g->out.right.data, c->offset + c->kept * strip->start, c->kept, strip->size, strip->size),
                 1, transposed(block(s->vectors, strip->start, 0, strip->size, c->kept)));
}

#include "turns.c"
#include "part.c"
#include "script.c"
