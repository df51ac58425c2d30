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
    struct Thread *next; /* In whichever of its lists the thread is. */
    struct Offer *offer; /* For a helper: where it is to help, */
    Size index;          /* and with which task it begins. */
    bool is_asleep;
    double *scratch;
    Size scratch_bytes;
    sem_t alarm;
    struct Thread *next_helper;
    clockid_t cpu_clock;

    bool is_in_task, has_large_scratch;
    Size task_doubles, urgency;
    jmp_buf *escape; /* Where `overrun` returns to. */
    Watch *watch;    /* That of the call for which it works. */
    Size untold_terms;
    unsigned long float_mode;
    double spun_s, helped_s, spared_s; /* CPU time: in waiting, of its helpers, and off the critical path. */
    double lock_wanted_s;              /* Its useful time when it began to wait for the pool's lock, or 0. */
} Thread;

static __thread Thread self;
static pthread_key_t scratch_key; /* Frees the scratch of a thread that ends. */
double reserve_share = 1;

static void free_scratch(void *owner) {
    Thread *thread = owner;
    give_back_pages(thread->scratch, thread->scratch_bytes);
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
    thread->scratch = take_pages(bytes);
    thread->scratch_bytes = thread->scratch ? bytes : 0;
    close_memory(thread->scratch, thread->scratch_bytes);
    return thread->scratch;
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
static void reset_in_child(void) { pool = (struct Pool){0}, self.has_core.value = false; }

__attribute__((constructor)) static void start(void) {
    pthread_atfork(NULL, NULL, reset_in_child);
    pthread_key_create(&scratch_key, free_scratch);
}

Scratch swap_scratch(Scratch other) {
    Scratch own = {self.scratch, self.scratch_bytes};
    return self.scratch = other.start, self.scratch_bytes = other.bytes, own;
}

char *scratch_end(void) { return (char *)self.scratch + self.scratch_bytes; }
void *cut_from_scratch(Size bytes) { return self.scratch_bytes -= bytes, scratch_end(); }

bool begin_work(Work *work, Size doubles, Size task_doubles, bool may_share) {
    self.task_doubles = ROUND_UP(task_doubles, 16) + PRODUCT_DOUBLES;
    doubles = reserve_share * doubles + self.task_doubles;
    pthread_setspecific(scratch_key, &self);
    if (!make_room(&self, doubles)) return false;
    if ((self.has_large_scratch = self.scratch_bytes > KEPT_BYTES)) keep_spares(1);
    self.urgency = PTRDIFF_MAX;
    self.float_mode = swap_float_mode(FLUSH_TO_ZERO);
    *work = (Work){self.scratch, self.scratch + doubles, may_share};
    return true;
}

Size kept_scratch_bytes(void) { return self.scratch_bytes; }

void end_work(void) {
    swap_float_mode(self.float_mode), close_memory(self.scratch, self.scratch_bytes);
    if (self.has_large_scratch) free_scratch(&self), keep_spares(-1);
}
