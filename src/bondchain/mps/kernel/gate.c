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
 * only to choose what is kept, and each that keeps something becomes a sector of the new bond. */
#include "kernel.h"

/* The arithmetic is compiled as one piece, once for each precision. Each file builds on those above it. */
#include "product.c"
#include "orthogonal.c"
#if !IS_SINGLE
#include "eigen/eigen.c"
#endif
#include "eigen/reflector.c"
#include "eigen/band.c"
#include "eigen/tridiagonal.c"
#include "split.c"
#include "warm.c"
#include "blocks.c"
#include "contract.c"

/* A pair's weight is near 1, unless the truncations on its two sides kept parts of the state that do not
 * overlap. What is left then is rounding, which earlier gates may have amplified far above 1e-32. */
#define LEAST_WEIGHT 1e-6
#define LEAST_COMPONENT_WEIGHT (IS_SINGLE ? 1e-15 : 1e-50) /* Squares of lighter ones underflow. */
#define LEAST_SINGLE_WEIGHT 1e-11 /* Single precision blurs smaller shares of the weight. */
#define OFF_PER_WEIGHT 3e-5       /* There, a kept weight may be off by this share of itself, */
#define OFF_PER_TOTAL 5e-11       /* and by this share of the whole. */
#define CLEAR_SHARE 1e-8          /* A share of the weight that is far from GRAM_RESOLUTION. */
#define LOG_OF_NOTHING -800       /* As in fidelity.py. */
#define THREADS_FROM 192          /* Below this bond, waking a thread takes longer than its task. */
#define MOST_SHARED 64            /* More components than this are too small to be tasks. */
#define MERGE_ROWS 256
#define MERGE_COLUMNS (16 * LANES)

typedef struct {
    Split split;
    Work room; /* Its own memory, if components are tasks. */
    bool has_failed;
} Part; /* The arithmetic of one component. */

typedef struct Gate {
    Tensor left, right;
    const void *matrix; /* NULL if the pair is wiped out. */
    Settings settings;
    Plan plan;
    Part *parts;
    bool is_shared, has_new_sites;
    bool (*step)(Work *work, struct Gate *gate, Size index);
    Size tiles_down, tiles_across;
    double kept_weight, capped_weight; /* The second is what is lost, unless that is within the cutoff. */
    Outcome out;
    const Real *left_reals, *right_reals, *matrix_reals;
} Gate;

INLINE Split *split_of(const Gate *g, const Strip *strip) {
    return &g->parts[strip->component - g->plan.components].split;
}

/* One tile of the pair between a left and a right sector: multiply the blocks, and then apply the gate. */
INLINE void merge_tile(Work work, const Gate *g, Size sector, Size right_sector, Size top, Size left) {
    const Plan *plan = &g->plan;
    Size height = MIN(MERGE_ROWS, plan->strips[row_strip(sector, 0)].size - top);
    Size width = MIN(MERGE_COLUMNS, plan->strips[column_strip(plan, 0, right_sector)].size - left);
    if (height <= 0 || width <= 0) return;
    Matrix before = take_matrix(&work, 4 * height, width); /* (s t a) b */
    bool is_there[4] = {false};
    const double *schmidt = g->left.schmidt + top;
    for (Size i = 0; i < sector; i++) schmidt += plan->left->lists[i];
    for (Block *x = plan->left_blocks[sector]; g->matrix && x < plan->left_blocks[sector + 1]; x++)
        for (Block *y = plan->right_blocks[x->right]; y < plan->right_blocks[x->right + 1]; y++) {
            if (y->right != right_sector) continue;
            int st = 2 * x->qubit + y->qubit;
            Matrix to = block(before, st * height, 0, height, width);
            Matrix a = view(g->left_reals, x->offset + top * x->down, height, y->rows, x->down);
            Matrix b = view(g->right_reals, y->offset + left, y->rows, width, y->down);
            is_there[st] ? multiply(work, to, ADD, a, b)
                         : multiply_graded(work, to, a, b, schmidt, sqrt(g->settings.light), false);
            is_there[st] = true;
        }
    for (int pq = 0; pq < 4; pq++) {
        const Strip *row = plan->strips + row_strip(sector, pq / 2);
        const Strip *column = plan->strips + column_strip(plan, pq % 2, right_sector);
        if (!row->component || row->component != column->component) continue;
        Matrix after = block(split_of(g, row)->matrix, row->start + top, column->start + left, height, width);
        Pack factors[4];
        unrolled (int st = 0; st < 4; st++)
            factors[st] = is_there[st] ? spread(((Complex *)g->matrix_reals)[4 * pq + st]) : (Pack){0};
        for (Size a = 0; a < height; a++)
            for (Size j = 0; j < width; j += WIDTH) {
                Pack sum = {0};
                unrolled (int st = 0; st < 4; st++)
                    if (is_there[st]) sum = plus(sum, factors[st], load(at(before, st * height + a, 0), j));
                store_until(at(after, a, 0), j, width, sum);
            }
    }
}

static void merge_task(Work work, void *input, Size index) {
    const Gate *g = input;
    Size tile = index % (g->tiles_down * g->tiles_across), sector = index / (g->tiles_down * g->tiles_across);
    Size top = tile / g->tiles_across * MERGE_ROWS, left = tile % g->tiles_across * MERGE_COLUMNS;
    for (Size r = 0; r < g->plan.right->right_count; r++) merge_tile(work, g, sector, r, top, left);
}

/* Fill each component's matrix and the weights of its rows. Returns the weight of the whole pair. */
static double merge(Work *work, Gate *g) {
    const Plan *plan = &g->plan;
    g->parts = (Part *)take_doubles(work, plan->count * sizeof(Part) / sizeof(double));
    for (Size k = 0; k < plan->count; k++) {
        Component c = plan->components[k];
        Split *s = &g->parts[k].split;
        *s = (Split){take_matrix(work, c.rows, c.columns), take_doubles(work, c.rows)};
    }
    const double *schmidt = g->left.schmidt;
    for (Size i = 0; i < plan->row_strip_count; schmidt += i % 2 * plan->strips[i].size, i++)
        for (Size a = 0; plan->strips[i].component && a < plan->strips[i].size; a++)
            split_of(g, plan->strips + i)->row_weights[plan->strips[i].start + a] =
                g->matrix ? schmidt[a] * schmidt[a] : 1;
    g->left_reals = as_reals(work, g->left.data, g->left.is_single, 2 * g->left.entry_count);
    g->right_reals = as_reals(work, g->right.data, g->right.is_single, 2 * g->right.entry_count);
    g->matrix_reals = as_reals(work, g->matrix, false, 32);
    Size largest = 1;
    for (Size i = 0; i < plan->strip_count; i++) largest = MAX(largest, plan->strips[i].size);
    g->tiles_down = DIVIDE_UP(largest, MERGE_ROWS), g->tiles_across = DIVIDE_UP(largest, MERGE_COLUMNS);
    share(*work, plan->left->left_count * g->tiles_down * g->tiles_across, merge_task, g);
    if (!g->matrix) *g->parts->split.matrix.first.re = 1;

    double weight = 0;
    for (Size k = 0; k < plan->count; k++) {
        Split *s = &g->parts[k].split;
        for (Size i = s->matrix.rows - 1; i >= 0; i--)
            s->weight += s->row_weights[i] * squared_norm(s->matrix.columns, at(s->matrix, i, 0));
        weight += s->weight;
    }
    return weight;
}

/* The cap, unless the pair cannot have so many Schmidt values. */
INLINE Size largest_bond(const Gate *g) {
    return MIN(g->settings.max_bond, 2 * MIN(g->left.left, g->right.right));
}

static void add_turned(Matrix to, Complex turn, Matrix old) {
#define ADD_TURNED(a, j, z)                                                                                  \
    store_until(at(to, a, 0), j, to.columns, plus(load_until(at(to, a, 0), j, to.columns), spread(turn), z))
    FOR_EACH_PACK(old, ADD_TURNED);
}

/* Guess a component's blocks of the new sites: the old ones, turned as the gate turns each qubit. Returns its
 * number of states, or 0 unless it is one old sector, of a size that suits a warm split. */
static Size guess(Work *work, const Gate *g, const Component *c, Split *s) {
    /* A gate near u ⊗ v holds u times each entry of v, and v times each of u. Take large entries. */
    const Complex(*gate)[2][2][2] = g->matrix;
    int large_q = squared_size(gate[0][1][0][0]) + squared_size(gate[1][1][0][0]) > 0.5;
    int large_p = squared_size(gate[1][0][0][0]) + squared_size(gate[1][1][0][0]) > 0.5;
    bool has_spare = g->settings.is_thorough || g->right.left < largest_bond(g);
    const Plan *plan = &g->plan;
    const Block *first = NULL;
    for (Size i = 0, rank = MIN(c->rows, c->columns); i < plan->row_strip_count; i++)
        for (const Block *x = plan->left_blocks[i / 2]; x < plan->left_blocks[i / 2 + 1]; x++) {
            Complex turn = gate[i % 2][large_q][x->qubit][0];
            if (plan->strips[i].component != c || !squared_size(turn)) continue;
            Size n = x->columns, spare = has_spare ? MIN(MOST_SPARE, 1 + n / 20) : 0;
            if (n < WARM_FROM || n > rank || (first && first->right != x->right)) return s->left.rows = 0;
            if (!first) first = x, s->left = take_zeros(work, c->rows, MIN(n + spare, rank));
            add_turned(block(s->left, plan->strips[i].start, 0, x->rows, n), turn,
                       view(g->left_reals, x->offset, x->rows, n, x->down));
        }
    if (!first) return 0;
    Size head = first->columns / (g->settings.is_all_head || first->columns < ALL_HEAD_UNTIL ? 1 : 3);
    s->head = take_zeros(work, head, c->columns);
    for (const Block *y = plan->right_blocks[first->right]; y < plan->right_blocks[first->right + 1]; y++)
        for (int q = 0; q < 2; q++) {
            const Strip *strip = plan->strips + column_strip(plan, q, y->right);
            if (strip->component != c) continue;
            add_turned(block(s->head, 0, strip->start, head, y->columns), gate[large_p][q][0][y->qubit],
                       view(g->right_reals, y->offset, head, y->columns, y->down));
        }
    return first->columns;
}

static bool weigh_component(Work *work, Gate *g, Size k) {
    Split *s = &g->parts[k].split;
    if (s->weight < LEAST_COMPONENT_WEIGHT) return true;
    Work before = *work; /* A guess that is given up must leave all the memory for the full split. */
    Size old_count = !IS_SINGLE && g->settings.is_warm ? guess(work, g, g->plan.components + k, s) : 0;
    if (old_count) return split_warm(work, s, old_count, g->settings), isfinite(s->rest);
    *work = before;
    return find_weights(work, s, g->out.route, g->settings.max_bond, g->settings.cutoff);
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

/* Keep the fewest weights that the cutoff allows. Returns false if this route cannot tell how many. */
static bool choose_kept(Gate *g) {
    Component *components = g->plan.components;
    double cutoff = g->settings.cutoff, total = 0, tail = 0, last = 0;
    Size kept = 0, most = 0;
    bool is_blurred = false;
    for (Size k = 0; k < g->plan.count; k++) {
        const Split *s = &g->parts[k].split;
        for (Size j = s->count - 1; j >= 0; j--) total += s->weights[j];
        kept += components[k].kept = s->count, tail += s->rest, total += s->rest;
        is_blurred |= s->is_by_gram || s->left.rows;
    }
    for (most = MIN(kept, g->settings.max_bond);; kept--) {
        Component *c = lightest(g, &last);
        if (kept == 1 || (kept <= most && tail + last > cutoff * total)) break;
        tail += last, c->kept--;
    }
    g->out.discarded = MAX(tail, 0) / total, g->kept_weight = total - tail;

    if (IS_SINGLE)
        return kept == g->settings.max_bond && last > LEAST_SINGLE_WEIGHT * total &&
               g->out.discarded >= g->settings.least_discarded;

    /* A warm split sees only a few new states. So it must be within the cutoff, or have no room for more, and
     * then none of those that it has not seen may be able to outweigh one that it keeps. */
    bool is_within_cutoff = tail <= cutoff * total;
    bool has_lost_no_better_state = kept >= largest_bond(g) && tail <= LOST_PER_LIGHTEST * last;
    if (g->settings.is_warm && !is_within_cutoff && !has_lost_no_better_state) return false;
    g->capped_weight = is_within_cutoff ? 0 : tail;

    /* A cutoff within the blur needs a finer route, unless the cap cuts far above it. */
    bool is_clear = kept == most && (last > CLEAR_SHARE * total || g->out.discarded > GRAM_RESOLUTION);
    return last > 0 && (cutoff >= GRAM_RESOLUTION || is_clear || !is_blurred);
}

/* Single precision tells light states apart only if the Gram matrix is graded. If not, it may keep the wrong
 * ones. The product `left` shows what each kept vector really weighs, which is then not its eigenvalue. */
static bool are_weights_resolved(Work work, const Split *s, Matrix left, double total) {
    double *found = take_doubles(&work, left.columns);
    weigh_columns(found, left, s->row_weights);
    for (Size j = 0; j < left.columns; j++)
        if (fabs(found[j] - s->weights[j]) > OFF_PER_WEIGHT * found[j] + OFF_PER_TOTAL * total) return false;
    return true;
}

/* Find a component's kept vectors, and write its blocks of both new sites. */
static bool write_component(Work *room, Gate *g, Size k) {
    const Component *c = g->plan.components + k;
    Split *s = &g->parts[k].split;
    Work work = *room;
    Matrix left = s->left;
    if (!c->kept) return true;
    if (left.rows && !warm_split_stands(work, s, c->kept, g->capped_weight)) return false;
    if (!left.rows) {
        if (!find_vectors(&work, s, g->out.route, c->kept)) return false;
        multiply(work, left = take_matrix(&work, c->rows, c->kept), SET, s->matrix, conjugated(s->vectors));
        if (IS_SINGLE && !are_weights_resolved(work, s, left, g->kept_weight)) return false;
    }
    for (const Strip *strip = g->plan.strips; strip < g->plan.strips + g->plan.row_strip_count; strip++)
        if (strip->component == c)
            copy(work, view(g->out.left.data, strip->offset, strip->size, c->kept, strip->down),
                 1 / sqrt(g->kept_weight), block(left, strip->start, 0, strip->size, c->kept));
    Matrix right = s->origins ? take_matrix(&work, c->columns, c->kept) : s->vectors;
    for (Size j = 0; s->origins && j < c->columns; j++)
        scale_into(c->kept, at(right, s->origins[j], 0), 1, at(s->vectors, j, 0));
    copy(work, view(g->out.right.data, c->offset, c->kept, c->columns, c->columns), 1, transposed(right));
    return true;
}

static void component_task(Work work, void *input, Size k) {
    Gate *g = input;
    g->parts[k].has_failed = !g->step(&g->parts[k].room, g, k);
}

static bool for_each_component(Work *work, Gate *g, bool (*step)(Work *, Gate *, Size)) {
    g->step = step;
    if (g->is_shared) share(*work, g->plan.count, component_task, g);
    for (Size k = 0; k < g->plan.count; k++)
        if (g->is_shared ? g->parts[k].has_failed : !step(work, g, k)) return false;
    return true;
}

/* The doubles that a component keeps or needs for a while, and what it needs besides as a task. In units of
 * side², at full rank: 9 by the Gram matrix, 9.4 by that of a wide matrix, 10.7 if warm, and 12 by levels. */
static Size doubles_for(Component c, Route route, bool is_task) {
    Size side = MAX(c.rows, c.columns) + 2 * LANES;
    return side * side * (route == BY_GRAM ? 11 : 17) + (is_task ? 1088 * side + (1 << 17) : 0);
}

/* Returns the route in `g->out` if it has made the new sites. */
static Route try_route(Work work, Gate *g) {
    Outcome *out = &g->out;
    double weight = merge(&work, g);
    if (!isfinite(weight) || (out->is_wiped_out = weight < LEAST_WEIGHT)) return NO_ROUTE_PASSED;
    for (Size k = 0; g->is_shared && k < g->plan.count; k++) {
        Component c = g->plan.components[k];
        Size doubles = reserve_share * doubles_for(c, out->route, true) - 2 * c.rows * c.columns;
        double *room = take_doubles(&work, MAX(0, doubles));
        g->parts[k].room = (Work){room, work.next, work.may_share};
    }
    if (!for_each_component(&work, g, weigh_component) || !choose_kept(g)) return NO_ROUTE_PASSED;
    for (Size k = 0; k < g->plan.count; k++) out->is_warm |= g->parts[k].split.left.rows > 0;
    if (!(g->has_new_sites = lay_out_sites(&g->plan, &out->left, &out->right))) return OUT_OF_MEMORY;
    memcpy(out->left.schmidt, g->left.schmidt, g->left.left * sizeof(double));
    if (!for_each_component(&work, g, write_component)) return NO_ROUTE_PASSED;

    for (Size k = 0; k < g->plan.count; k++)
        for (Size j = 0; j < g->plan.components[k].kept; j++)
            out->right.schmidt[g->plan.components[k].first_state + j] =
                sqrt(g->parts[k].split.weights[j] / g->kept_weight);
    return out->route;
}

static void route_task(Work work, void *input, Size unused) {
    Gate *g = input;
    g->out.route = try_route(work, g);
}

static Route run_route(Gate *g, Route route) {
    int threads = MIN(g->left.left, g->right.right) < THREADS_FROM ? 1 : g->settings.threads;
    g->is_shared = threads > 1 && g->plan.count > 1 && g->plan.count <= MOST_SHARED;
    Size side = 2 * LANES, doubles = 0;
    for (Component *c = g->plan.components; c < g->plan.components + g->plan.count; c++) {
        side = MAX(side, MAX(c->rows, c->columns) + 2 * LANES);
        doubles += doubles_for(*c, route, g->is_shared) + (g->is_shared ? 64 * side + 1024 : 0);
    }
    if (g->left.is_single != IS_SINGLE || g->right.is_single != IS_SINGLE)
        doubles += 2 * (g->left.entry_count + g->right.entry_count);
    Work work;
    Size task_doubles = MAX(64 * side + 32768, 8 * MIN(g->left.left, MERGE_ROWS) * (MERGE_COLUMNS + LANES));
    if (!begin_work(&work, doubles + 1024 * side, task_doubles, threads > 1)) return OUT_OF_MEMORY;
    g->out.route = route, g->has_new_sites = false;
    route = fits(work, route_task, g, 0) ? g->out.route : OUT_OF_MEMORY;
    end_work();
    if (route >= NO_ROUTE_PASSED && g->has_new_sites) free(g->out.left.data), free(g->out.right.data);
    return route;
}

/* Try each route in turn, until one passes its checks. The matrix is 16 complex doubles. */
Outcome apply_gate(Tensor left, Tensor right, const void *matrix, Settings settings) {
    Gate g = {left, right, matrix, settings, .out = {.left = left, .right = right}};
    if (!make_plan(&g.plan, left.table, right.table, matrix)) return (Outcome){OUT_OF_MEMORY};
    const Component *first = g.plan.components;
    g.out.is_by_blocks = g.plan.count && (first->rows < 2 * left.left || first->columns < 2 * right.right);
    Route found = NO_ROUTE_PASSED, last = IS_SINGLE || settings.is_warm ? BY_GRAM : BY_ROTATIONS;
    for (Route route = BY_GRAM; route <= last && found == NO_ROUTE_PASSED && !g.out.is_wiped_out; route++)
        found = run_route(&g, route);
    free(g.plan.strips);
    if (!g.out.is_wiped_out || last == BY_GRAM) return g.out.route = found, g.out;

    /* Never scale rounding up into a state. Record the loss, and go on from |00>. */
    Outcome out = apply_gate(left, right, NULL, settings);
    out.is_wiped_out = true, out.is_by_blocks = false, out.discarded = 1;
    return out;
}
