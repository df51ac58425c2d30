/* What the kernel's files have in common. native.py has a map of them. Four are compiled by themselves, and
 * include the rest: memory.c, work.c, module.c for double precision, and single.c for single. */
#pragma once

#include <stdatomic.h>
#include <stdlib.h>

#include "vector.h"

#define EXPORT __attribute__((visibility("default"))) /* For native.py, which says what each is for. */

/* AddressSanitizer knows only `malloc`. So under it, pages that the kernel maps are *closed* until they are
 * taken, and a closed *fence* follows each array that is taken from scratch memory. */
#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#define FENCE_DOUBLES 8
#define close_memory(start, bytes) __asan_poison_memory_region(start, bytes)
#define open_memory(start, bytes) __asan_unpoison_memory_region(start, bytes)
#else
#define FENCE_DOUBLES 0
#define close_memory(start, bytes) (void)0
#define open_memory(start, bytes) (void)0
#endif

/* ---- memory.c and pages.c: what a call may allocate, and the memory of tensors ---- */

#define HUGE_PAGE_BYTES (2 << 20)
#define UNLIMITED_BYTES (PTRDIFF_MAX / 2)

void set_grant(Size bytes); /* Of this thread's call. It is unlimited unless this says otherwise. */
void hold(Size bytes);      /* The call keeps so many more, or fewer, beside what it claims next. */
bool is_granted(Size bytes);
Size claim(Size least, Size most); /* Returns the bytes that may be allocated, which can be too few. */

void *allocate_data(Size bytes); /* A tensor's memory, or NULL. */
void free_data(void *data);
Size data_pages_bytes(Size bytes);            /* What such memory takes if it is cut out of mapped pages. */
void *data_in_pages(void *pages, Size bytes); /* From then on, `free_data` gives those pages back. */
void *take_pages(Size bytes);                 /* Huge ones as far as they fill the bytes, or NULL. */
void give_back_pages(void *pages, Size bytes);
EXPORT void keep_spares(int change); /* 1 as a large piece of work begins, and -1 as it ends. See pages.c. */
EXPORT void allow_spares(Size bytes); /* So many may be kept beside the pages that are now in use. */
EXPORT Size spare_bytes(void);

/* ---- work.c and pool.c: scratch memory and threads ---- */

/* Scratch memory. It is passed by value, so what a function takes is free on return. */
typedef struct {
    double *next, *end;
    bool may_share; /* Other cores may help. A task starts with this unset. */
} Work;
typedef struct {
    _Alignas(64) _Atomic Size value; /* On a cache line of its own. */
} Counter;
typedef void Task(Work work, void *input, Size index);
typedef void RangeTask(Work work, void *input, Size start, Size stop);
typedef struct {
    double cpu_s;  /* Useful work only, its helpers' included. */
    double path_s; /* The same, had all that it shared been spread evenly over the pool's cores. */
} Times;
typedef struct {
    _Atomic Size term_count, terms_before_try, terms_of_try;
    _Atomic bool is_stopped;
} Watch; /* watch.py explains it. */

#define KEPT_BYTES (32 << 20)     /* Up to here, scratch is kept for the next gate: page faults would show. */
#define PRODUCT_DOUBLES (1 << 16) /* The scratch of a product. */

/* Each task may take `task_doubles`, and run a product besides. Returns false if memory ran out. */
bool begin_work(Work *work, Size doubles, Size task_doubles, bool may_share);
void end_work(void);
typedef struct {
    double *start;
    Size bytes;
} Scratch;
Scratch swap_scratch(Scratch other); /* For work that outlasts a call. Returns what this thread had. */
char *scratch_end(void);
void *cut_from_scratch(Size bytes); /* Its last pages become the caller's. */
Size kept_scratch_bytes(void);                            /* What this thread has from its earlier work. */
INLINE Size work_bytes(Size doubles, Size task_doubles) { /* What `begin_work` allocates. */
    return ROUND_UP(8 * (doubles + ROUND_UP(task_doubles, 16) + PRODUCT_DOUBLES), HUGE_PAGE_BYTES);
}
bool fits(Work work, Task *task, void *input, Size index); /* Runs it. False if it overran its memory. */
_Noreturn void overrun(void);                              /* Returns from the innermost `fits`. */
EXPORT extern double reserve_share;                        /* For tests: it scales a gate's reserve. */
/* Tasks start in order, on any threads. Those that wait for each other can use only so many. */
void share_among(Size most_hands, Work work, Size count, Task *task, void *input);
INLINE void share(Work work, Size count, Task *task, void *input) {
    share_among(count, work, count, task, input);
}
Size piece_size(Work work, Size total, Size least, Size most); /* So that each free core gets a piece. */
void await(_Atomic Size *progress, Size least);                /* Of an earlier task that only computes. */
Size hand_count(Work work); /* This thread, and the cores that are free to help it. */
void set_urgency(Size urgency); /* Of all that this task shares. A call begins with the highest. */
EXPORT void take_core(int cores); /* Before anything is shared. Not for a thread that holds one. */
EXPORT void drop_core(void);
EXPORT void set_watch(Watch *watch); /* For this thread's calls, and their helpers. It may be NULL. */
EXPORT void expect_terms(Size count); /* A try at a gate begins, which will take about so many. */
void count_terms(Size count); /* Every long loop calls this. If the call is to stop, it acts as `overrun`. */
EXPORT Times thread_times(void);
EXPORT double helpers_cpu_s(void);
double monotonic_s(void);

/* A pass over memory, such as a sum or a copy, is cut into ranges if cores are free to share it, or if it is
 * so long that its watch must be looked at on the way. */
#define PASS_SHARED_FROM (1 << 16) /* Entries. */
#define LONGEST_RANGE (1 << 24)
INLINE bool is_pass_cut(Work work, Size entries) {
    return entries >= PASS_SHARED_FROM && (entries > LONGEST_RANGE || hand_count(work) > 1);
}
void cut_pass(Work work, Size count, Size step, Size entries_each, RangeTask *task, void *input);
/* Run the task on ranges that cover 0..count, and begin at multiples of `step`. No bit may depend on them. */
INLINE void share_range(Work work, Size count, Size step, Size entries_each, RangeTask *task, void *input) {
    if (!is_pass_cut(work, count * entries_each)) return task(work, input, 0, count);
    cut_pass(work, count, step, entries_each, task, input);
}

/* A part of the memory, for one who takes from it by itself. */
INLINE Work take_work(Work *work, Size doubles) {
    double *start = work->next;
    work->next += ROUND_UP(doubles, 8);    /* Whole cache lines. */
    if (work->next > work->end) overrun(); /* The bound given to begin_work is wrong: our bug. */
    return (Work){start, work->next, work->may_share};
}
INLINE double *take_doubles(Work *work, Size count) {
    Work taken = take_work(work, count + FENCE_DOUBLES);
    open_memory(taken.next, 8 * ROUND_UP(count, 8)), close_memory(taken.end - FENCE_DOUBLES, 8 * FENCE_DOUBLES);
    return taken.next;
}
INLINE Size doubles_of(Size reals) { return DIVIDE_UP(reals, LANES) * 8; }
INLINE Real *take(Work *work, Size count) { return (Real *)take_doubles(work, doubles_of(count)); }
static inline void convert_range(Work work, void *input, Size start, Size stop) {
    Real *reals = ((void **)input)[0];
    const void *numbers = ((void **)input)[1];
    for (Size i = start; i < stop; i++) reals[i] = IS_SINGLE ? ((double *)numbers)[i] : ((float *)numbers)[i];
}
/* Numbers of either precision as reals: the same memory if they are that already, and else a copy. */
INLINE const Real *as_reals(Work *work, const void *numbers, bool are_single, Size count) {
    if (are_single == IS_SINGLE) return numbers;
    Real *reals = take(work, count);
    share_range(*work, count, LANES, 1, convert_range, (const void *[]){reals, numbers});
    return reals;
}
INLINE Row take_row(Work *work, Size count) {
    double *re = take_doubles(work, 2 * doubles_of(count)); /* In one piece, for `move_down` in turns.c. */
    return (Row){(void *)re, (void *)(re + doubles_of(count))};
}

/* ---- eigen/values.c and eigen/vectors.c, which serve both precisions ---- */

typedef struct {
    Size n;
    double *diagonal, *off_diagonal; /* Entry i of the second joins i - 1 and i; entries 0 and n are 0. */
    double close; /* Vectors whose values are further apart come out orthogonal enough by themselves. */
    double tail;  /* Smaller entries at the end of a vector are dropped. */
} Tridiagonal;

/* Real eigenvectors. Entry i of a panel's vector j lies i * PANEL_WIDTH + j doubles into that panel. */
#define PANEL_WIDTH 16
typedef struct {
    double *entries;
    Size height, *reach; /* A panel is zero from its reach on, which is not stored. Reaches never fall. */
} Panels;
INLINE Size panel_height(Size rows) { return ROUND_UP(rows, 8) + 1; } /* With the zeros that are read. */
INLINE double *panel_at(Panels z, Size p) { return z.entries + p * z.height * PANEL_WIDTH; }

void find_eigenvalues(Work work, const Tridiagonal *t, Size start, Size stop, double *descending);
bool find_eigenvectors(Work, const Tridiagonal *, const double *values, Size known, Size count, Panels);

/* ---- Gates and products, as module.c asks for them ---- */

typedef struct {
    int32_t left_count, right_count, block_count, lists[]; /* Both bonds' sizes, then the places. */
} Table;
typedef struct {
    Table *table;
    void *data; /* In a tensor that a gate made, `free_data` of this frees all. */
    double *schmidt;
    Size left, right, entry_count;
    bool is_single; /* The precision of the data. */
} Tensor;

typedef struct {
    Size max_bond;
    double cutoff, threshold;
    int threads;
    double least_discarded; /* At the cap, a gate in single precision stands if it discards this much. */
    double drift;           /* If this is not 0, it may blur so much wherever the threshold hides that. */
    bool compensates;       /* See compensation.c. */
    bool finds_reweighting; /* See reweighting.c. */
    struct Script *script;  /* Only a spread gate has one. See script.c. */
} Settings;

typedef enum { BY_GRAM, BY_LEVELS, BY_ROTATIONS, NO_ROUTE_PASSED, OUT_OF_MEMORY, MISFIT, PAUSED } Route;
#define SUCCESS BY_GRAM /* A route says how a gate was split (split.c), or why it or a product failed. */

typedef struct {
    Route route;
    Tensor left, right; /* These are the caller's to free. */
    double discarded, reweighting;
    double weight; /* Of the pair after the gate, before it was cut and normalised. */
    double blur; /* The amplitude by which rounding to single precision may have moved the state. */
    bool is_wiped_out; /* Earlier truncations had left nothing of the pair. */
    bool is_by_blocks; /* The pair was not one whole matrix. */
} Outcome;

/* What a gate's components tally for each of their rows as they write: see residual.c and compensation.c. */
typedef enum { NO_TALLY, LOST_WEIGHTS, KEPT_WEIGHTS } Tally;

/* These are in reweighting.c, which serves both precisions. */
typedef struct {
    double coarse[2], fine[2];
} ExactSum; /* Of complex numbers. */
bool probe_site(const Tensor *site, bool is_left_site, const int32_t *wanted, ExactSum *image);
double reweighting_of(const ExactSum *images, const double *schmidt, Size size);

/* ---- Spread gates: part.c does a part of one, and script.c does the rest at the gate's owner ---- */

typedef struct {
    Size max_bond;
    double cutoff, threshold;
    int is_single, route, compensates, slice, slice_count, threads, component_count, probed_count;
    int32_t lists[]; /* The part's components, each named by its first strip. Then what it probes. */
} Terms;             /* As spread/part.py packs them. */

typedef enum {
    MERGE, TAKE_MERGED, SQUARE, TAKE_SQUARED, WEIGH, FIND, WRITE, TAKE_VECTORS, CHECK, WEIGH_WAVE, CHOOSE, WRITE_SHEAF
} Action;
typedef struct {
    Action action;
    const void *given; /* part.c says what these two hold for each action. */
    void *numbers;
    Size given_bytes, number_bytes;
} Errand;

typedef struct GatePart {
    Outcome (*run)(struct GatePart *, Errand); /* In the part's precision. */
    Size bytes, scratch_bytes;                  /* All that it will allocate, and what its first errand does. */
    Scratch scratch;
    void *plan_memory[2];
} GatePart;

typedef struct Script {
    Size failed_count, try_count; /* Tries that are known to fail, and those that this call has come to. */
    const double *weights;        /* Of the try after the failed ones, if its parts have been weighed. */
    double *tallies;              /* If they have been written as well: the sums of their tallies and images, */
    ExactSum *images;
    double *row_factors; /* and room for compensation's factors. */
    /* The rest says what the call has paused for. */
    int is_single, route, tally;
    int32_t *labels; /* The component of each strip, or -1. */
    Size *kept;      /* For each component. */
    double kept_weight;
} Script;

enum { ADJOINT_A = 1, ADJOINT_B = 2, HERMITIAN = 4, RESCALED = 8, SINGLE = 16, TRACED = 32, FILLED = 64 };
enum { DRAWN = 128, LAST_USE_OF_A = 256, UNIT = 512, WEIGHED = 1024 };
typedef struct {
    int32_t a, b, how, more; /* The last is where its further numbers lie, counted from its first eight. */
    double factor, weights[2][2][2][2];
} Contraction; /* As environment.py packs it. */

Outcome apply_gate_in_single(Tensor left, Tensor right, const void *matrix, Settings); /* May fail. */
GatePart *begin_gate_part_in_single(Tensor left, Tensor right, const void *matrix, const Terms *);
Route contract_in_single(const Contraction *, const Tensor *tensors, Tensor *out, double *, bool may_share,
                         Size *scratch_bytes);
