/* Each thread's scratch memory and clocks, and how it leaves a task early. pool.c shares out the cores. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <setjmp.h>
#include <time.h>

#include "kernel.h"

#define TERMS_PER_LOOK (1 << 22) /* At the watch, which all of a call's threads write to. */

typedef struct Thread {
    /* The pool uses these, under its lock. */
    Counter has_core;
    struct Thread *next;  /* In whichever of its lists the thread is. */
    struct Offer *offer;  /* For a helper: where it is to help, */
    Size index;           /* and with which task it begins. */
    bool is_asleep;
    double *scratch;
    Size scratch_bytes;
    sem_t alarm;
    struct Thread *next_helper;
    clockid_t cpu_clock;

    bool is_in_task;
    Size task_doubles;
    jmp_buf *escape; /* Where `overrun` returns to. */
    Watch *watch;    /* That of the call for which it works. */
    Size untold_terms;
    unsigned long float_mode;
    double spun_s, helped_s, spared_s; /* CPU time: in waiting, of its helpers, and off the critical path. */
    double lock_wanted_s;              /* Its useful time when it began to wait for the pool's lock, or 0. */
} Thread;

static struct Spare {
    pthread_mutex_t lock;
    int large_count; /* Of threads whose scratch is too large to keep. */
    double *scratch;
    Size bytes;
} spare = {PTHREAD_MUTEX_INITIALIZER};
static __thread Thread self;
static pthread_key_t scratch_key; /* Frees the scratch of a thread that ends. */
double reserve_share = 1;

static void free_scratch(void *owner) {
    Thread *thread = owner;
    unmap_pages(thread->scratch, (char *)thread->scratch + thread->scratch_bytes);
    thread->scratch = NULL, thread->scratch_bytes = 0;
}

static double seconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

double monotonic_s(void) { return seconds(CLOCK_MONOTONIC); }
static double useful_s(void) { return seconds(CLOCK_THREAD_CPUTIME_ID) - self.spun_s; }

Times thread_times(void) {
    double cpu_s = useful_s() + self.helped_s;
    return (Times){cpu_s, cpu_s - self.spared_s};
}

/* Denormals are a hundred times slower, and bits must not depend on a mode that some library left behind. */
#define FLUSH_TO_ZERO 0x9FC0
static unsigned long swap_float_mode(unsigned long mode) {
    unsigned long before = mode;
#if defined(__x86_64__)
    before = _mm_getcsr(), _mm_setcsr(mode);
#endif
    return before;
}

static bool make_room(Thread *thread, Size doubles) {
    Size bytes = ROUND_UP(doubles * (Size)sizeof(double), HUGE_PAGE_BYTES);
    if (thread->scratch_bytes >= bytes) return true;
    free_scratch(thread);
    if (!(thread->scratch = map_pages(bytes))) return false;
    thread->scratch_bytes = bytes;
    return true;
}

/* A task owns nothing but scratch memory, so it can be left at any point. */
bool fits(Work work, Task *task, void *input, Size index) {
    jmp_buf here, *outer = self.escape;
    self.escape = &here;
    if (_setjmp(here)) return self.escape = outer, false;
    task(work, input, index);
    return self.escape = outer, true;
}

void overrun(void) { _longjmp(*self.escape, 1); }

void set_watch(Watch *watch) { self.watch = watch; }

void expect_terms(Size count) {
    if (self.watch) self.watch->terms_before_try = self.watch->term_count, self.watch->terms_of_try = count;
}

INLINE bool is_stopped(void) { return self.watch && self.watch->is_stopped; }

void count_terms(Size count) {
    if (!self.watch || (self.untold_terms += count) < TERMS_PER_LOOK) return;
    self.watch->term_count += self.untold_terms, self.untold_terms = 0;
    if (is_stopped() && self.escape) overrun();
}

#include "pool.c"

/* A forked child has none of the helpers, and a lock may have been held by one. */
static void reset_in_child(void) {
    pool = (struct Pool){0}, spare = (struct Spare){PTHREAD_MUTEX_INITIALIZER}, self.has_core.value = false;
}

__attribute__((constructor)) static void start(void) {
    pthread_atfork(NULL, NULL, reset_in_child);
    pthread_key_create(&scratch_key, free_scratch);
}

/* Fresh pages cost a large gate up to a seventh of its time. So while other large gates run, the last one
 * to end leaves its scratch for the next. A process with none running holds nothing. */
static void swap_with_spare(int count_change) {
    double *before = self.scratch;
    Size bytes = self.scratch_bytes;
    pthread_mutex_lock(&spare.lock);
    bool leaves_it = (spare.large_count += count_change) > 0 && count_change < 0;
    self.scratch = spare.scratch, self.scratch_bytes = spare.bytes;
    spare.scratch = leaves_it ? before : NULL, spare.bytes = leaves_it ? bytes : 0;
    pthread_mutex_unlock(&spare.lock);
    if (!leaves_it) unmap_pages(before, (char *)before + bytes);
    if (count_change < 0) free_scratch(&self);
}

bool begin_work(Work *work, Size doubles, Size task_doubles, bool may_share) {
    self.task_doubles = ROUND_UP(task_doubles, 16) + PRODUCT_DOUBLES;
    doubles = reserve_share * doubles + self.task_doubles;
    bool is_large = doubles * (Size)sizeof(double) > KEPT_BYTES;
    if (is_large) swap_with_spare(1);
    bool has_room = make_room(&self, doubles);
    if (is_large && !has_room) swap_with_spare(-1);
    pthread_setspecific(scratch_key, &self);
    if (!has_room) return false;
    self.float_mode = swap_float_mode(FLUSH_TO_ZERO);
    *work = (Work){self.scratch, self.scratch + doubles, may_share};
    return true;
}

Size kept_scratch_bytes(void) { return self.scratch_bytes; }

void end_work(void) {
    swap_float_mode(self.float_mode);
    if (self.scratch_bytes > KEPT_BYTES) swap_with_spare(-1);
}
