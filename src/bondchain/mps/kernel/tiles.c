/* The inner loop of a node, which runs small gates without the interpreter. tiles.py says how it is used.
 *
 * A thread claims the ready gate whose sites have the lowest clock, with some waiting sites on either side.
 * It runs the gates among them, a *tile*, and gives the sites back. One lock guards all but claimed sites. */
#include <pthread.h>

#include "batch.c"

#define SPIN_S 300e-6 /* Another tile often ends sooner than a sleeping thread could be woken. */

typedef struct {
    _Atomic Size ready_count, tile_count, leaving_count; /* Python reads these three. */
    _Atomic Size unwanted_count;                         /* So many threads are to return to Python. */
    _Atomic double left_s; /* Since when a site waits for a thread to take it out, or infinity. */
    pthread_mutex_t lock;
    pthread_cond_t wake;
    Batch batch;
    Size count;
    Site *row;              /* Site i is row[i + 1], so the first and the last have absent neighbours. */
    _Atomic uint64_t *best; /* A tournament of the ready gates: each entry is the greater of two below it. */
    Size *leaving;
    Series series;
} Loop;

typedef struct {
    double budget_s, shortest_tile_s, longest_tile_s, gather_s, wait_s;
} Pace;

EXPORT Size loop_bytes(Size count) { return sizeof(Loop) + count * (sizeof(Site) + (3 + PLACES_PER_BOND) * 8); }

/* Make an empty loop in so many bytes of zeros. `count` is the length of its row. */
EXPORT void start_loop(Loop *l, const Batch *b, Size count) {
    *l = (Loop){0, 0, 0, 0, INFINITY, PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, *b, count};
    l->row = (Site *)(l + 1), l->leaving = (Size *)(l->row + count), l->best = (void *)(l->leaving + count);
    l->series.waiting = (void *)(l->best + 2 * count);
}

static void leave(Loop *l, Site *s, double since_s) {
    s->state = LEAVING;
    l->leaving[l->leaving_count++] = s - l->row;
    l->left_s = MIN(l->left_s, since_s);
}

/* Enter the gate on a site's right in the tournament, or take it out. Low clocks, then low ranks, win. */
static void rank_gate(Loop *l, Site *left) {
    Site *right = left + 1;
    uint64_t at = left - l->row, leaf = l->count + at, score = 0;
    if (left->state == WAITING && right->state == WAITING && meet(left, right)) {
        if (is_too_wide(left) || is_too_wide(right))
            leave(l, left, -INFINITY), leave(l, right, -INFINITY);
        else
            score = ~(MAX(left->record.clock, right->record.clock) << 40 | left->rank << 32 | at);
    }
    l->ready_count += !!score - !!l->best[leaf];
    for (; leaf && l->best[leaf] != score; leaf /= 2)
        l->best[leaf] = score, score = MAX(score, l->best[leaf ^ 1]);
}

/* Of these sites, those in the state `from` now wait for a gate, or leave if they may have no more. */
static void settle(Loop *l, Site *first, Site *end, State from) {
    for (Site *s = first; s < end; s++) {
        if (s->state == from && !may_go_on(s)) leave(l, s, monotonic_s());
        if (s->state == from) s->state = WAITING;
    }
    for (Site *s = first - 1; s < end; s++) rank_gate(l, s);
}

/* Going to sleep would take far longer than anyone holds the lock. */
static void lock(Loop *l) {
    while (pthread_mutex_trylock(&l->lock)) sched_yield();
}

static void unlock(Loop *l) {
    if (l->ready_count) pthread_cond_signal(&l->wake);
    if (l->unwanted_count || !(l->ready_count || l->tile_count)) pthread_cond_broadcast(&l->wake);
    pthread_mutex_unlock(&l->lock);
}

/* A tile of w sites has up to w * w / 4 gates. It is wide only if that leaves gates for the other threads. */
static void run_tile(Loop *l, const Pace *pace, Spent *spent) {
    Site *first = l->row + (uint32_t)~l->best[1], *end = first + 2;
    double gate_s = cost_s(l->batch.cost_s, first[0].tensor, first[1].tensor);
    Size spare = l->ready_count / l->batch.threads, largest = 512 + 4 * first->tensor.entry_count;
    double tile_s = MAX(pace->shortest_tile_s, MIN(pace->longest_tile_s, gate_s * spare * spare / 16));
    Size width = sqrt(4 * tile_s / gate_s);
    while (end - first < width && end->state == WAITING && end->tensor.entry_count <= largest) end++;
    while (end - first < width && first[-1].state == WAITING && first[-1].tensor.entry_count <= largest)
        first--;
    for (Site *s = first; s < end; s++) s->state = CLAIMED;
    for (Site *s = first - 1; s < end; s++) rank_gate(l, s);
    l->tile_count++;
    unlock(l);
    run_gates(&l->batch, first, end, spent->modelled_s + 2 * tile_s, spent);
    lock(l);
    l->tile_count--;
    settle(l, first, end, CLAIMED);
}

INLINE bool is_calm(Loop *l) { /* Other threads are at work, and there is nothing for this one to do. */
    return l->tile_count && !l->ready_count && !l->unwanted_count && l->left_s == INFINITY;
}

/* While a thread sleeps, its core is free to help with a large gate. */
static void wait_for_news(Loop *l, Spent *spent) {
    double began_s = monotonic_s();
    unlock(l);
    while (is_calm(l) && monotonic_s() < began_s + SPIN_S) sched_yield();
    lock(l);
    if (is_calm(l)) {
        drop_core();
        pthread_cond_wait(&l->wake, &l->lock);
        pthread_mutex_unlock(&l->lock);
        take_core(l->batch.threads); /* This may wait, so it must not hold the lock. */
        lock(l);
    }
    spent->waited_s += monotonic_s() - began_s;
}

/* A site that has come out must not wait behind a gate that lasts longer than it may wait. */
static bool must_take_out(Loop *l, const Pace *pace) {
    if (l->left_s == INFINITY) return false;
    Site *next = l->ready_count ? l->row + (uint32_t)~l->best[1] : NULL;
    double gate_s = next ? cost_s(l->batch.cost_s, next[0].tensor, next[1].tensor) : 0;
    return l->left_s + pace->gather_s <= monotonic_s() + gate_s;
}

EXPORT void run_tiles(Loop *l, const Pace *pace, Spent *spent) {
    double wait_until_s = monotonic_s() + pace->wait_s;
    lock(l);
    while (l->ready_count || (is_calm(l) && monotonic_s() < wait_until_s)) {
        l->ready_count ? run_tile(l, pace, spent) : wait_for_news(l, spent);
        if (must_take_out(l, pace) || l->unwanted_count || spent->failure || spent->modelled_s >= pace->budget_s)
            break;
    }
    l->left_s = INFINITY, l->unwanted_count -= l->unwanted_count > 0;
    unlock(l);
}

/* These sites leave as soon as no gate of theirs is under way, and so many threads return. */
EXPORT void call_back(Loop *l, Size start, Size stop, Size thread_count) {
    Site *first = l->row + 1 + start, *end = l->row + 1 + stop;
    lock(l);
    for (Site *s = first; s < end; s++) s->stops[0] = s->stops[1] = 0;
    settle(l, first, end, WAITING);
    l->unwanted_count = thread_count;
    pthread_cond_broadcast(&l->wake);
    unlock(l);
}
