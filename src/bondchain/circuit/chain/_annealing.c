/* The two searches of this folder that are too slow in Python: for one order, and for a series of orders.
 *
 * ordering.py and timetable.py say what is searched for, and make all arrays. Nothing is checked here.
 * Numbers are only added and multiplied, in a fixed order. Built with -ffp-contract=off, a search therefore
 * ends in the same place on every machine. */
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

/* For each owner, such as a qubit, the pairs of numbers from items[starts[owner]] to items[starts[owner + 1]]. */
typedef struct { int64_t which, value; } Item;
typedef struct { const int64_t *starts; const Item *items; } Lists;
#define EACH(item, lists, owner)                                                                              \
    for (const Item *item = (lists).items + (lists).starts[owner],                                            \
                    *item##_end = (lists).items + (lists).starts[(owner) + 1]; item < item##_end; item++)

static double fourth_power(int64_t load) {
    double square = (double)load * (double)load;
    return square * square;
}

/* ---- One order. ---- */

/* Step k takes qubits[k] out, and puts it back where the cost plus noise[k][site] is least.
 * `loads` has size + 1 entries. `room` has 2 * size, and `costs` has size. */
void reinsert(int64_t size, const int64_t *partner_starts, const Item *partner_items, int64_t *order, int64_t *sites,
              int64_t *loads, int64_t step_count, const int64_t *qubits, const double *noise, int64_t *room,
              double *costs) {
    Lists partners = {partner_starts, partner_items};
    /* Without the qubit, the others have `size` bonds, with the outer two. Each has the load `if_right` if
     * the qubit goes to the right of it, and otherwise `if_left`. */
    int64_t *if_right = room, *if_left = room + size;
    for (int64_t step = 0; step < step_count; step++, noise += size) {
        int64_t qubit = qubits[step], start = sites[qubit], all = 0, passed = 0, goal = 0;
        memset(if_right, 0, size * sizeof *if_right);
        EACH(partner, partners, qubit) {
            int64_t site = sites[partner->which];
            if_right[site + (site < start)] = partner->value;
            all += partner->value;
        }
        double from_left = 0, from_right = 0, least = __builtin_inf();
        for (int64_t bond = 0; bond < size; bond++) {
            passed += if_right[bond];
            int64_t bare = bond < start ? loads[bond] - passed : loads[bond + 1] - (all - passed);
            if_right[bond] = bare + passed, if_left[bond] = bare + all - passed;
            costs[bond] = from_left += fourth_power(if_right[bond]);
        }
        for (int64_t site = size - 1; site >= 0; site--) {
            from_right += fourth_power(if_left[site]);
            double cost = costs[site] + from_right + noise[site];
            if (cost <= least) least = cost, goal = site;
        }
        for (int64_t site = start, way = goal > start ? 1 : -1; site != goal; site += way)
            sites[order[site] = order[site + way]] = site;
        sites[order[goal] = qubit] = goal;
        for (int64_t bond = 0; bond <= size; bond++) loads[bond] = bond <= goal ? if_right[bond] : if_left[bond - 1];
    }
}

/* ---- A timetable. The words are those of timetable.py, and so is the order of these fields. ---- */

/* The time 2k is at stop k, and 2k + 1 is on the way from there to the next stop. */
typedef struct { int64_t qubits[2], turns[2], tour, time; } Gate;
typedef struct { int64_t first_stop, last_stop, uses; } Tour;

typedef struct {
    int64_t size, tour_count, gate_count, fixed_count; /* The first `fixed_count` orders may not change. */
    const Tour *tours;
    const int64_t *order_at; /* By stop. */
    Gate *gates;
    int64_t *orders, *sites, *loads; /* By order, and then by site, by qubit, and by bond (size + 1). */
    const double *load_prices;       /* By order. */
    Lists partners;                  /* By qubit: another qubit, and the weight of their edge. */
    Lists stops;                     /* By order: a stop that has it, and the tour of that stop. */
    Lists legs;                      /* By tour and qubit: a gate, and its turn on that qubit. */
} Timetable;

typedef struct { Timetable table; uint64_t seed; double heat, gap_price, stride_price; } Search;

static uint32_t draw(Search *search) {
    search->seed = search->seed * 6364136223846793005u + 1442695040888963407u;
    return search->seed >> 32;
}

/* The largest rise in cost that is accepted: the heat times -log2 of a uniform number, made of straight pieces. */
static double allowance(Search *search) {
    uint32_t bits = draw(search) | 1;
    int zeros = __builtin_clz(bits);
    return search->heat * (zeros + 2 - (bits << zeros) * 0x1p-31);
}

static const int64_t *sites_at(const Timetable *table, int64_t stop) {
    return table->sites + table->order_at[stop] * table->size;
}

/* From the signed distance of a gate's qubits at the stops before and after its time. If they cross, it is free. */
static inline double gate_cost(const Search *search, int64_t early, int64_t late) {
    int64_t gap = MIN(llabs(early), llabs(late)) - 1;
    return ((early ^ late) >= 0) * (1 + gap * (search->gap_price + search->stride_price * gap));
}

/* What the gates of a qubit will cost more, once it has taken one step past its neighbour at this stop.
 * A gate on the two of them counts for the one that steps to the right. */
static inline double rise_of_gates(const Search *search, Item stop, int64_t qubit, int64_t step) {
    const Timetable *table = &search->table;
    const int64_t *here = sites_at(table, stop.which);
    double rise = 0;
    EACH(leg, table->legs, stop.value * table->size + qubit) {
        const Gate *gate = table->gates + leg->which;
        int64_t ahead = gate->time - 2 * stop.which, partner = gate->qubits[0] + gate->qubits[1] - qubit;
        if (llabs(ahead) > 1) continue;
        const int64_t *there = sites_at(table, stop.which + ahead);
        int64_t old = here[qubit] - here[partner], new = old + step, other = there[qubit] - there[partner];
        if (new == 0) new = 1;
        rise += gate_cost(search, new, ahead ? other : new) - gate_cost(search, old, other);
    }
    return rise;
}

/* An exchange of the qubits on `site` and the next in one order, and the load that it gives their bond. */
typedef struct { int64_t order, site, load; } Exchange;

/* Returns the exchange that undoes it. */
static inline Exchange apply(const Timetable *table, Exchange exchange) {
    int64_t *pair = table->orders + exchange.order * table->size + exchange.site, left = pair[0], right = pair[1];
    int64_t *sites = table->sites + exchange.order * table->size;
    int64_t *load = table->loads + exchange.order * (table->size + 1) + exchange.site + 1, old_load = *load;
    pair[0] = right, pair[1] = left, sites[left]++, sites[right]--, *load = exchange.load;
    return (Exchange){exchange.order, exchange.site, old_load};
}

/* Make an exchange, and return what it adds to the cost. */
static double exchange(Search *search, int64_t order, int64_t site, Exchange *undo) {
    const Timetable *table = &search->table;
    const int64_t *pair = table->orders + order * table->size + site, left = pair[0], right = pair[1];
    const int64_t *loads = table->loads + order * (table->size + 1) + site;
    int64_t load = loads[0] + loads[2] - loads[1], swaps = 0, strides = 0;
    double rise = 0;
    EACH(partner, table->partners, left) load += partner->which == right ? 2 * partner->value : 0;
    EACH(stop, table->stops, order) {
        const Tour *tour = table->tours + stop->value;
        rise += tour->uses * (rise_of_gates(search, *stop, left, 1) + rise_of_gates(search, *stop, right, -1));
        for (int64_t other = stop->which - 1; other <= stop->which + 1; other += 2) {
            if (other < tour->first_stop || other > tour->last_stop) continue;
            const int64_t *sites = sites_at(table, other);
            swaps += sites[left] < sites[right] ? tour->uses : -tour->uses;
            strides += 2 * (sites[right] - sites[left]) * tour->uses;
        }
    }
    rise += table->load_prices[order] * (fourth_power(load) - fourth_power(loads[1]));
    *undo = apply(table, (Exchange){order, site, load});
    return rise + swaps + search->stride_price * strides;
}

enum { MOST_EXCHANGES = 64 };

/* Try to exchange two neighbours at this stop. Either one of them goes on past a third qubit, so that it need
 * not part a gate's pair, or they are also exchanged at the stops before or after, while they are neighbours. */
static void try_move(Search *search, const Tour *tour, int64_t stop, int64_t site) {
    const Timetable *table = &search->table;
    enum { EARLIER = 1, LATER = 2, ON_TO_THE_RIGHT = 4, ON_TO_THE_LEFT = 5, KINDS = 6 };
    int64_t order = table->order_at[stop], count = 0, kind = (uint64_t)draw(search) * KINDS >> 32;
    int64_t left = table->orders[order * table->size + site], right = table->orders[order * table->size + site + 1];
    Exchange undo[MOST_EXCHANGES];
    double rise = exchange(search, order, site, undo + count++);
    if (kind >= ON_TO_THE_RIGHT) {
        int64_t next = kind == ON_TO_THE_LEFT ? site - 1 : site + 1;
        if (next >= 0 && next < table->size - 1) rise += exchange(search, order, next, undo + count++);
    } else {
        for (int way = -1; way <= 1; way += 2) {
            if (!(kind & (way < 0 ? EARLIER : LATER))) continue;
            for (int64_t at = stop + way; at >= tour->first_stop && at <= tour->last_stop; at += way) {
                const int64_t *sites = sites_at(table, at);
                bool may_change = table->order_at[at] >= table->fixed_count && count < MOST_EXCHANGES;
                if (!may_change || llabs(sites[left] - sites[right]) > 1) break;
                rise += exchange(search, table->order_at[at], MIN(sites[left], sites[right]), undo + count++);
            }
        }
    }
    if (rise > tour->uses * allowance(search))
        while (count) apply(table, undo[--count]);
}

/* Give a gate the cheapest time, but for noise, that its turns allow. Gates of different turns may share a
 * stop, but not the way between two stops, on which the swaps come in no set order. */
static void retime(Search *search, Gate *gate) {
    const Timetable *table = &search->table;
    int64_t earliest = 2 * table->tours[gate->tour].first_stop, latest = 2 * table->tours[gate->tour].last_stop;
    for (int side = 0; side < 2; side++)
        EACH(leg, table->legs, gate->tour * table->size + gate->qubits[side]) {
            int64_t time = table->gates[leg->which].time;
            if (leg->value < gate->turns[side]) earliest = MAX(earliest, time + time % 2);
            if (leg->value > gate->turns[side]) latest = MIN(latest, time - time % 2);
        }
    double least = __builtin_inf();
    for (int64_t time = earliest; time <= latest; time++) {
        const int64_t *before = sites_at(table, time / 2), *after = sites_at(table, (time + 1) / 2);
        int64_t first = gate->qubits[0], second = gate->qubits[1];
        double cost = gate_cost(search, before[first] - before[second], after[first] - after[second]);
        cost -= allowance(search);
        if (cost < least) least = cost, gate->time = time;
    }
}

/* Sweep k tries a move at each site of each stop, with the heat and the two prices in schedule[k]. */
void anneal(const Timetable *table, int64_t seed, int64_t sweep_count, const double (*schedule)[3]) {
    Search search = {.table = *table, .seed = seed};
    for (int64_t sweep = 0; sweep < sweep_count; sweep++) {
        search.heat = schedule[sweep][0], search.gap_price = schedule[sweep][1];
        search.stride_price = schedule[sweep][2];
        for (const Tour *tour = table->tours; tour < table->tours + table->tour_count; tour++)
            for (int64_t stop = tour->first_stop; stop <= tour->last_stop; stop++)
                if (table->order_at[stop] >= table->fixed_count)
                    for (int64_t site = 0; site < table->size - 1; site++)
                        try_move(&search, tour, stop, sweep % 2 ? site : table->size - 2 - site);
        for (int64_t gate = 0; gate < table->gate_count; gate++) retime(&search, table->gates + gate);
    }
}

/* ---- Passes: see passes.py. ---- */

typedef struct { int64_t qubits[2], turns[2], pair, barriers; } WrittenGate; /* `barriers` counts those before it. */
typedef struct { int64_t turn, before_turn, latest; } Progress;              /* Of a qubit. The last two are passes. */

/* A gate comes at least `wait` passes after those of earlier turns. `progress`, by qubit, and `free_from`, by
 * pair, begin as zeros. */
void earliest_passes(const WrittenGate *gates, int64_t count, int64_t wait, Progress *progress,
                     int64_t *free_from, int64_t *passes) {
    for (int64_t k = 0, floor = 0, total = 0; k < count; k++) {
        if (k && gates[k].barriers != gates[k - 1].barriers) floor = total;
        int64_t pass = MAX(floor, free_from[gates[k].pair]);
        Progress *own[2] = {progress + gates[k].qubits[0], progress + gates[k].qubits[1]};
        for (int side = 0; side < 2; side++) {
            if (own[side]->turn != gates[k].turns[side]) own[side]->before_turn = own[side]->latest;
            own[side]->turn = gates[k].turns[side];
            pass = MAX(pass, own[side]->before_turn);
        }
        for (int side = 0; side < 2; side++) own[side]->latest = MAX(own[side]->latest, pass + wait);
        passes[k] = pass, free_from[gates[k].pair] = pass + 1, total = MAX(total, pass + 1);
    }
}

/* ---- What a routed circuit does to the bonds: see strain.py. ---- */

enum { NONE = -1 };
typedef struct { int64_t bond, is_swap; } RoutedGate;
typedef struct { int64_t load, layer; } FusedGate;
typedef struct { int64_t qubit, last_gate, left_load; } Site;

/* The entry for a pair of qubits in a hash table of 2^bits entries, which begins as zeros. */
static Item *entry(Item *table, int64_t bits, int64_t first, int64_t second) {
    int64_t key = MAX(first, second) << 32 | MIN(first, second);
    uint64_t at = (uint64_t)key * 0x9e3779b97f4a7c15u >> (64 - bits);
    while (table[at].value && table[at].which != key) at = (at + 1) & ((UINT64_C(1) << bits) - 1);
    table[at].which = key;
    return table + at;
}

/* Returns the number of fused gates. `sites` has one more entry than the chain, and begins as {site, NONE, 0}. */
int64_t follow_loads(const RoutedGate *gates, int64_t count, Site *sites, Item *pairs, int64_t bits, FusedGate *fused) {
    int64_t total = 0;
    for (const RoutedGate *gate = gates; gate < gates + count; gate++) {
        Site *left = sites + gate->bond, *right = left + 1;
        int64_t qubit = left->qubit, *shared_gates = &entry(pairs, bits, qubit, right->qubit)->value;
        if (gate->is_swap) {
            right->left_load = left->left_load + right[1].left_load - right->left_load + 2 * *shared_gates;
            left->qubit = right->qubit, right->qubit = qubit;
        } else {
            ++*shared_gates, right->left_load++;
        }
        if (left->last_gate == NONE || left->last_gate != right->last_gate) {
            fused[total] = (FusedGate){0};
            for (Site *site = left; site <= right; site++) {
                if (site->last_gate != NONE) fused[total].layer = MAX(fused[total].layer, fused[site->last_gate].layer + 1);
                site->last_gate = total;
            }
            total++;
        }
        fused[left->last_gate].load = right->left_load;
    }
    return total;
}
