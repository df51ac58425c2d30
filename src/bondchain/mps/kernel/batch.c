/* A batch: all the gates that are ready in a row of sites. A tiny gate takes less time than a Python call.
 *
 * A gate's precision is chosen here. Where a cap or a threshold discards much, rounding to 24 bits adds nothing
 * that matters, and a register holds twice as many numbers. These rules only guess. The gate then checks
 * what it really discards and keeps (choose_kept), and its vectors. See precision.py. */
#include "gate.c"
#include "reweighting.c"

#define SINGLE_BLUR 5e-7      /* See single_blur. */
#define DISCARDED_PER_BLUR 10 /* A bond must have discarded so many times the sum of its blurs. */
#define SINGLE_FROM 32        /* Narrower blocks fill too few registers to gain. */
#define HIDDEN_SINGLE_FROM 16 /* The same under a threshold, where tries are seldom in vain. */
#define LATER_BLUR 1.2        /* A bond keeps so many times a gate's blur for each later one, as it may double. */
#define CLEAR_WEIGHT 2e-7     /* A Schmidt weight that is well above LEAST_SINGLE_WEIGHT. */
#define STRONG_WEIGHT 2e-4    /* Divided by the cap. If such weights overflow, a gate discards enough. */
#define CLOCKS_PER_MISS 32    /* A vain try in single precision costs about a third of a gate. */
#define LEAST_CARRYING_SHARE 0.08 /* With less, no Pauli keeps a quarter of its weight in a move. */
#define SWAP_RANK 3.999       /* A gate of this effective rank moves each qubit to the other site. */
#define SLOT_LIMIT 0x10000    /* See pages.py. */
#define DRAWN_SLOT 0x40000    /* Likewise. */
#define ASKED_SLOT 0x80000    /* Likewise. */
#define ASKING_S 50e-6        /* About what a follower takes for a recipe. */
#define HISTORY_FACTOR 0x9E3779B97F4A7C15u /* See pages.history_after. */
#define CUT_PERIOD 60 /* See cuts.py, which also says what the fields of Cuts mean. */

typedef struct {
    double work_s;
    float widest, largest, at_cap, heaviest_at_cap, by_layer[CUT_PERIOD];
} Cuts;

/* The fields of site.Site that follow its arrays, in its order. It says what they mean. */
typedef struct {
    uint64_t clock, layer, history;
    double discarded, log_fidelity, cpu_s, path_s, discarded_amplitude, wipeouts;
    double block_gates, last_block_layer, single_gates, single_misses, blurred;
    double warm_gates, warm_caution, earlier_gates, earlier_warm_gates;
    double path_amplitude, interference, reweighted, inherited_amplitude, surprise, crossed_weight;
    double undone, mixed_gates, mixed_misses, bond_gates;
    Cuts cuts;
} Record;

/* This counts the runs that this one continues as well, so that it chooses as an unbroken run would. */
INLINE double age(const Record *bond) { return bond->earlier_gates + bond->clock; }

typedef enum { ABSENT, WAITING, CLAIMED, LEAVING } State; /* Of a site in the loop of tiles.c. */

/* What the kernel and a follower exchange about one gate: see following.c. */
typedef struct {
    double density[4][8]; /* The follower reads it from the Question's address. */
    double matrix[32], log_chance;
    Size slot_mark; /* Negative if the gate needs no arithmetic. */
    const struct Site *left;
    bool may_share;
} Question;

/* A site, with its page of the program (pages.Page). */
typedef struct Site {
    Tensor tensor; /* Borrowed from Python, until a gate replaces it. */
    Record record;
    Size index, step, step_count, matrix_count;
    Size bond_gate_count; /* Of its right bond, in the whole program. */
    const uint32_t *layers, *bonds, *slots;
    const double (*matrices)[32];
    _Atomic Size stops[2]; /* No gate runs from these layers on: on its left bond, and on its right. */
    Size widest, rank;     /* Nor does one if it has a wider bond. Among equal clocks, low ranks go first. */
    State state;
    bool is_new, has_moved; /* Its tensor is no longer the borrowed one; its record has changed. */
    void *follower; /* A borrowed Python object, or NULL. */
    const struct Reading *_Atomic next_reading; /* If set, the next that the loop is to serve: see series.c. */
    struct Series *series;
    const char *axes; /* Of its basis, before each step. NULL if it is the user's. */
} Site;

typedef struct {
    Size max_bond;
    double cutoff, threshold, most_drift;
    int threads, allows_single, compensates;
    double cost_s[4]; /* The three terms of cost.py, and the factor for single precision. */
    Script *script;   /* Only for a spread gate. */
} Batch; /* What all its gates have in common, as gate.settings_for_kernel packs it. */

typedef struct {
    double modelled_s, cpu_s, waited_s;
    Size gate_count, failure, failed_bond; /* A failure is a Route, and 0 is none. */
} Spent;

EXPORT _Atomic Size fallback_counts[2];
EXPORT int spoiled_routes;

/* How many times over a gate multiplies the Schmidt values that matter: 1 if it hardly entangles, 2 for a
 * CNOT, 4 for a swap. This is the participation ratio of its operator-Schmidt weights. */
static double effective_rank(const double (*matrix)[2][2][2][2]) {
    double purity = 0;
    for (int i = 0; i < 4; i++)
        for (int j = 0; j < 4; j++) {
            Complex sum = {0};
            for (int k = 0; k < 4; k++) {
                const double *x = matrix[i / 2][k / 2][i % 2][k % 2], *y = matrix[j / 2][k / 2][j % 2][k % 2];
                add_product(&sum, (Complex){x[0], x[1]}, (Complex){y[0], -y[1]});
            }
            purity += sum.re * sum.re + sum.im * sum.im;
        }
    return 16 / purity;
}

/* The amplitude by which one gate in single precision may move the state. Longer sums are rounded more often. */
INLINE double single_blur(Size bond) { return SINGLE_BLUR * sqrt(sqrt(bond)); }

static bool may_suit_single(Tensor left, Tensor right, const void *matrix, Size cap, double to_discard) {
    bool can_overflow = 2 * MIN(left.left, right.right) > cap;
    if (!can_overflow || right.entry_count < 2 * SINGLE_FROM * right.left) return false;
    Size clear_count = 0, strong_count = 0;
    for (Size i = 0; i < right.left; i++) {
        double weight = right.schmidt[i] * right.schmidt[i];
        clear_count += weight > CLEAR_WEIGHT, strong_count += weight * cap > STRONG_WEIGHT;
    }
    bool has_overflowed = clear_count >= cap && to_discard <= 0;
    /* A swap can quadruple a bond, but across a full one it mostly moves entanglement. */
    double rank = effective_rank(matrix), growth = rank > SWAP_RANK && right.left >= cap ? 2 : rank;
    return has_overflowed || strong_count * growth > 1.1 * cap;
}

/* Does the threshold hide single precision here, and can the bond afford this blur in all its gates from now on?
 * So it spends its drift on its last gates, which are the dearest if it grows. Each vain try doubles the weight
 * that must hide it, so those of a narrow bond do not hold it back once it is wide. */
static bool may_drift(Tensor right, const Batch *b, const Record *bond, double blur, double later_gates) {
    bool fills_registers = right.entry_count >= 2 * HIDDEN_SINGLE_FROM * right.left;
    bool is_affordable = bond->blurred + blur * (1 + LATER_BLUR * later_gates) <= b->most_drift;
    double threshold = ldexp(b->threshold, -(int)MIN(bond->single_misses, 64));
    return hides_single(threshold, right.left) && fills_registers && is_affordable;
}

/* Try single precision where it may do, unless that has too often been in vain on this bond. */
static Outcome apply_to_pair(Tensor left, Tensor right, const void *matrix, const Batch *b, Record *bond,
                             double later_gates, bool finds_reweighting) {
    Settings settings = {b->max_bond, b->cutoff, b->threshold, b->threads, .compensates = b->compensates};
    settings.finds_reweighting = finds_reweighting, settings.script = b->script;
    double blur = single_blur(MAX(right.left, MAX(left.left, right.right)));
    if (may_drift(right, b, bond, blur, later_gates))
        settings.drift = blur;
    else
        blur = single_blur(b->max_bond);
    settings.least_discarded = DISCARDED_PER_BLUR * (bond->blurred + blur) - bond->discarded;
    bool has_failed_often = (bond->single_misses - 1) * CLOCKS_PER_MISS > age(bond);
    if (b->allows_single && (settings.drift || (!has_failed_often && may_suit_single(left, right, matrix, b->max_bond,
                                                                                     settings.least_discarded)))) {
        Outcome out = apply_gate_in_single(left, right, matrix, settings);
        if (out.route != NO_ROUTE_PASSED) return out.blur = blur, out;
        bond->single_misses++;
    }
    return apply_gate(left, right, matrix, settings);
}

INLINE Size entries_bytes(const Tensor *t) { return t->entry_count * (t->is_single ? 8 : 16); }

/* Claim a product's memory and make it. The call then holds it. */
static bool make_product(const Contraction *c, const Tensor *pair, Tensor *out, bool may_share) {
    Size bytes = 0;
    if (!is_granted(UNLIMITED_BYTES / 2) &&
        MAX(pair[1].left, MAX(pair[0].left, pair[1].right)) >= THREADS_FROM) {
        if (contract(c, pair, out, NULL, false, &bytes) != SUCCESS) return false;
        free_data(out->data), bytes += entries_bytes(out);
    }
    if (claim(bytes, bytes) < bytes || contract(c, pair, out, (double[8]){0}, may_share, NULL) != SUCCESS)
        return false;
    return hold(entries_bytes(out)), true;
}

/* A unit stands in for the site `ahead`, and what the gate makes of it turns that site. See recipes.py. */
static Outcome apply_to_one(Tensor pair[2], int ahead, const void *matrix, const Batch *b, Record *bond,
                            double later_gates) {
    Tensor site = pair[ahead], unit, turned;
    Contraction to_unit = {1, 1, ADJOINT_B | UNIT, .factor = 1, .weights[0] = {{{1}, {0}}, {{0}, {1}}}};
    if (!make_product(&to_unit, pair, &unit, false)) return (Outcome){OUT_OF_MEMORY};
    memcpy(unit.schmidt, pair[1].schmidt, unit.left * sizeof(double)), pair[ahead] = unit;
    Batch plain = *b;
    plain.compensates = false; /* This step entangles nothing. It must leave true Schmidt values. */
    Outcome out = apply_to_pair(pair[0], pair[1], matrix, &plain, bond, later_gates, false);
    free_data(unit.data), hold(-entries_bytes(&unit));
    if (out.route >= NO_ROUTE_PASSED) return out;
    Tensor *turn = ahead ? &out.right : &out.left;
    Contraction turning = {0, 1, turn->is_single ? SINGLE : 0, .factor = 1, .weights[0][0][0][0] = 1};
    turning.weights[1][!ahead][ahead][0] = 1, pair[ahead] = site, pair[!ahead] = *turn;
    Size new_bytes = entries_bytes(&out.left) + entries_bytes(&out.right);
    hold(new_bytes);
    bool is_turned = make_product(&turning, pair, &turned, b->threads > 1);
    hold(-new_bytes - (is_turned ? entries_bytes(&turned) : 0));
    if (!is_turned) return free_data(out.left.data), free_data(out.right.data), (Outcome){OUT_OF_MEMORY};
    memcpy(turned.schmidt, pair[0].schmidt, turned.left * sizeof(double));
    return free_data(turn->data), *turn = turned, out;
}

/* The share of a qubit's Paulis that the gate moves whole to the other site: 1 for a swap, 0.2 at random. */
static double moved_share(const double (*matrix)[32]) {
    static const int SWAPPED[] = {0, 2, 1, 3};
    double then_swap[4][8];
    for (int row = 0; row < 4; row++) memcpy(then_swap[row], *matrix + 8 * SWAPPED[row], sizeof *then_swap);
    return MAX(0, 4 / effective_rank((const void *)then_swap) - 1) / 3;
}

/* A linear map of one qubit's operators. Each of its indices is a row and a column of a 2 by 2 matrix. */
typedef struct {
    Complex at[4][4];
} Map;

static Map composed(const Map *a, const Map *b) {
    Map product = {0};
    for (int i = 0; i < 4; i++)
        for (int j = 0; j < 4; j++)
            for (int k = 0; k < 4; k++) add_product(&product.at[i][j], a->at[i][k], b->at[k][j]);
    return product;
}

/* What the gate makes of the Paulis of the qubit on one side, as far as they end on the other side alone. */
static Map moving_map(const double (*matrix)[2][2][2][2], bool is_rightward) {
    Map map = {0};
    for (int i = 0; i < 4; i++)
        for (int j = 0; j < 4; j++) {
            for (int k = 0; k < 4; k++) {
                int p = k / 2, s = k % 2; /* The other qubit's legs, which are traced over. */
                const double *x = is_rightward ? matrix[p][i / 2][j / 2][s] : matrix[i / 2][p][s][j / 2];
                const double *y = is_rightward ? matrix[p][i % 2][j % 2][s] : matrix[i % 2][p][s][j % 2];
                add_product(&map.at[i][j], (Complex){x[0] / 2, x[1] / 2}, (Complex){y[0], -y[1]});
            }
            if (i % 3 == 0 && j % 3 == 0) map.at[i][j].re -= 0.5; /* The identity is no Pauli. */
        }
    return map;
}

/* The most weight of a qubit's Paulis that can arrive whole after 2 log₂ χ such gates in a row, however the
 * qubit is turned between them. An iSWAP moves only one Pauli, but the next may move that one again. */
static double carried_weight(const void *matrix, bool is_rightward, Size max_bond) {
    Map forth = moving_map(matrix, is_rightward), back;
    for (int i = 0; i < 4; i++)
        for (int j = 0; j < 4; j++) back.at[i][j] = (Complex){forth.at[j][i].re, -forth.at[j][i].im};
    Map two = composed(&back, &forth), all = two;
    for (Size filled = max_bond / 2; filled > 1; filled /= 2) all = composed(&two, &all);
    Complex sum = {0};
    for (int i = 0; i < 4; i++)
        for (int j = 0; j < 4; j++)
            add_product(&sum, all.at[i][j], (Complex){all.at[i][j].re, -all.at[i][j].im});
    return sum.re < 1 ? sum.re : 1;
}

/* Where a cut's error is of first order in its amplitude. error_bars.py explains both totals. */
static void note_exposure(Record *bond, const double (*matrix)[32], double discarded, Size max_bond) {
    double rank = effective_rank((const void *)matrix), lost = bond->discarded + discarded;
    double squared_angle = (rank - 1) / 2;
    if (discarded > 0) bond->undone += discarded / sqrt(MAX(squared_angle, discarded));
    if (lost <= bond->crossed_weight) return;
    /* A qubit that is swapped across a bond takes along whatever that bond has cut of its correlations. To meet
     * its partner, it must pass the 2 log₂ χ qubits that fill the bond. A partial swap loses some at each. */
    double share = rank > SWAP_RANK ? 1 : moved_share(matrix), arrived = 1;
    for (Size filled = max_bond; filled > 1; filled /= 2) arrived *= share * share;
    for (int way = 0; way < 2 && share > LEAST_CARRYING_SHARE; way++)
        arrived = MAX(arrived, carried_weight(matrix, way, max_bond));
    bond->crossed_weight = MAX(bond->crossed_weight, lost * arrived);
}

/* The answer is NULL unless the gate's slot says that it must be asked for. */
static Outcome apply_next_gate(const Batch *b, const Site *left, Site *right, const Question *answer) {
    Size slot = answer ? answer->slot_mark : left->slots[left->step], one_site = slot % DRAWN_SLOT / SLOT_LIMIT;
    Tensor pair[] = {left->tensor, right->tensor};
    if (!are_alike(bond_of(pair, true), bond_of(pair + 1, false)) || slot % SLOT_LIMIT >= left->matrix_count)
        return (Outcome){MISFIT};
    const double(*matrix)[32] = answer ? &answer->matrix : left->matrices + slot % SLOT_LIMIT;
    double later_gates = MAX(0, left->bond_gate_count - right->record.bond_gates - 1);
    Outcome out = one_site ? apply_to_one(pair, one_site == 1, matrix, b, &right->record, later_gates)
                           : apply_to_pair(pair[0], pair[1], matrix, b, &right->record, later_gates, true);
    if (out.route >= NO_ROUTE_PASSED) return out;
    if (slot & DRAWN_SLOT && out.weight > 0 && out.weight < 1) right->record.surprise -= log(out.weight);
    if (one_site) return out;
    right->record.reweighted += out.reweighting;
    /* Under a threshold, the cap may be far above the bond that has cut. */
    note_exposure(&right->record, matrix, out.discarded, b->threshold ? out.right.left : b->max_bond);
    return out;
}

static void pass_step(Site *s, uint64_t layer, Size bond) {
    s->has_moved = true, s->step++;
    s->record.clock++, s->record.layer = layer + 1;
    s->record.history = (s->record.history + (layer << 32) + bond + 1) * HISTORY_FACTOR;
}

static void take_step(Site *s, Tensor fresh, uint64_t layer, Size bond) {
    if (s->is_new) free_data(s->tensor.data);
    s->tensor = fresh, s->is_new = true;
    pass_step(s, layer, bond);
}

/* A bond's running totals are kept by the site on its right. */
static void add_totals(Record *left, Record *right, const Outcome *out, Times before, Times now) {
    right->discarded += out->discarded, right->bond_gates++;
    double amplitude = sqrt(out->discarded) + out->blur;
    double earlier = MAX(MAX(left->path_amplitude, right->path_amplitude), right->discarded_amplitude);
    right->interference += 2 * amplitude * (earlier - right->discarded_amplitude);
    left->path_amplitude = right->path_amplitude = earlier + amplitude;
    left->crossed_weight = right->crossed_weight = MAX(left->crossed_weight, right->crossed_weight);
    right->discarded_amplitude += amplitude, right->blurred += out->blur;
    right->log_fidelity += out->is_wiped_out ? LOG_OF_NOTHING : log1p(-out->discarded);
    right->wipeouts += out->is_wiped_out;
    if (out->is_by_blocks) right->block_gates++, right->last_block_layer = right->layer;
    right->single_gates += out->right.is_single;
    right->cpu_s += now.cpu_s - before.cpu_s;
    left->path_s = right->path_s = MAX(left->path_s, right->path_s) + (now.path_s - before.path_s);
}

static void note_cut(Cuts *cuts, const Batch *b, const Outcome *out, Size layer) {
    double entries = out->left.entry_count + out->right.entry_count, amplitude = sqrt(out->discarded);
    Size bond = out->right.left;
    cuts->work_s += 3e-6 + entries * (2e-8 + 1e-10 * entries / bond);
    cuts->widest = MAX(cuts->widest, bond), cuts->largest = MAX(cuts->largest, amplitude);
    cuts->by_layer[layer % CUT_PERIOD] += amplitude;
    if (bond < b->max_bond || out->discarded <= b->cutoff) return;
    double heaviest = amplitude;
    for (Size i = 0; i < bond; i++) heaviest = MIN(heaviest, out->right.schmidt[i]);
    cuts->at_cap += amplitude, cuts->heaviest_at_cap = MAX(cuts->heaviest_at_cap, heaviest);
}

INLINE double fill(Tensor t) { return t.entry_count / (2.0 * t.left * t.right); }

/* As cost.pair_cost_s. */
static double cost_s(const double terms[4], Tensor left, Tensor right) {
    double a = left.left, b = right.right, f = (fill(left) + fill(right)) / 2;
    double uneven = f < 0.5 ? pow(2 * f, -0.15) : 1;
    double double_s = terms[0] + a * b * (terms[1] * sqrt(f) / uneven + terms[2] * MIN(a, b) * f * f * uneven);
    return right.is_single ? terms[3] * double_s : double_s;
}

INLINE bool may_go_on(const Site *s) {
    return s->step < s->step_count && s->layers[s->step] < s->stops[s->bonds[s->step] == s->index];
}
INLINE bool is_too_wide(const Site *s) { return MAX(s->tensor.left, s->tensor.right) > s->widest; }

/* Is the gate between these two the next for both? */
static bool meet(const Site *left, const Site *right) {
    return may_go_on(left) && may_go_on(right) && left->bonds[left->step] == left->index &&
           right->bonds[right->step] == left->index && left->layers[left->step] == right->layers[right->step];
}

#include "series.c"

static Route ask(const Batch *, const Site *left, Question *); /* In following.c. */

/* Sweep over some sites until no gate is ready, one fails, or the budget is spent. */
static void sweep(const Batch *b, Site *first, Site *end, double budget_s, Spent *spent, Sheet **sheets) {
    Times now = thread_times();
    for (bool moved = true; moved;) {
        moved = false;
        for (Site *left = first, *right = first + 1; right < end; left++, right++) {
            if (!meet(left, right) || is_too_wide(left) || is_too_wide(right)) continue;
            Size layer = left->layers[left->step];
            Question question, *answer = left->slots[left->step] & ASKED_SLOT ? &question : NULL;
            if (answer) { /* A site that has a follower has no readings. */
                if ((spent->failure = ask(b, left, answer))) return (void)(spent->failed_bond = left->index);
                right->record.surprise -= answer->log_chance, spent->modelled_s += ASKING_S, now = thread_times();
            }
            if (answer && answer->slot_mark < 0) {
                pass_step(left, layer, left->index), pass_step(right, layer, left->index);
                right->record.bond_gates++, spent->gate_count++, moved = true;
                if (spent->modelled_s >= budget_s) return;
                continue;
            }
            OldValue *old[2] = {0};
            Size bytes[] = {prepare_readings(left, layer, old), prepare_readings(right, layer, old + 1)};
            bool is_read = bytes[0] || bytes[1];
            bool has_room = !is_read || (MIN(bytes[0], bytes[1]) >= 0 && reserve(sheets, bytes[0] + bytes[1]));
            Record of_right = right->record; /* The gate adds to it. */
            Outcome out = has_room ? apply_next_gate(b, left, right, answer) : (Outcome){OUT_OF_MEMORY};
            if (out.route >= NO_ROUTE_PASSED) {
                free(old[0]), free(old[1]);
                spent->failure = out.route, spent->failed_bond = left->index;
                return;
            }
            if (out.route != BY_GRAM) fallback_counts[out.route - BY_LEVELS]++;
            Times before = now, after = now = thread_times();
            if (is_read && serve_readings(left, &left->record, layer, old[0], *sheets) +
                               serve_readings(right, &of_right, layer, old[1], *sheets))
                now = thread_times();
            take_step(left, out.left, layer, left->index);
            take_step(right, out.right, layer, left->index);
            add_totals(&left->record, &right->record, &out, before, after);
            if (b->threshold) note_cut(&right->record.cuts, b, &out, layer);
            spent->gate_count++, spent->cpu_s += now.cpu_s - before.cpu_s;
            if ((spent->modelled_s += cost_s(b->cost_s, out.left, out.right)) >= budget_s) return;
            moved = true;
        }
    }
}

static void run_gates(const Batch *b, Site *first, Site *end, double budget_s, Spent *spent) {
    Sheet *sheets = NULL;
    sweep(b, first, end, budget_s, spent, &sheets);
    hand_in(first->series, sheets);
}
