/* Each thread's scratch memory, and the one pool of cores that all gates and products of a process share.
 *
 * A thread computes only while it holds a core, so the process never uses more cores than it has. What wants
 * a core stands in one line: first threads, and then the tasks that gates have offered with share(). A core
 * that falls free goes to the head of the line, and a helper thread comes along if tasks stand there. So
 * whenever a core has nothing of its own to do, it helps a gate that is already running. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <time.h>

#include "kernel.h"

#define SPIN_S 200e-6 /* A gate's next tasks often come sooner than a sleeping thread could be woken. */
#define TERMS_PER_LOOK (1 << 22) /* At the watch, which all of a call's threads write to. */

/* A place in the line: `thread` wants a core for itself, or helpers for those tasks that have not started. */
typedef struct Claim {
    struct Claim *next;
    struct Thread *thread;
    Task *task;
    void *input;
    Size count, task_doubles, started, done;
    double helped_s;
    bool has_overrun;
} Claim;

typedef struct Thread {
    pthread_cond_t wake;
    _Atomic bool has_core;
    bool is_in_task;
    double *scratch;
    Size scratch_bytes, task_doubles;
    jmp_buf *escape; /* Where `overrun` returns to. */
    Watch *watch;    /* That of the call for which it works. */
    Size untold_terms;
    unsigned long float_mode;
    double spun_s, helped_s, spared_s; /* CPU time: in waiting, of its helpers, and off the critical path. */
    struct Thread *next_idle;          /* Helpers only: which one rests below it, and what it is to do. */
    Claim *claim;
    Size index;
    struct Thread *next_helper;
    clockid_t cpu_clock;
} Thread;

static struct Pool {
    pthread_mutex_t lock;
    Claim *line;
    Thread *idle, *helpers;
    _Atomic int cores, busy, newcomer_count; /* The last counts the threads that wait in `take_core`. */
    int helper_count, large_count; /* The last counts threads whose scratch is too large to keep. */
    double *spare;
    Size spare_bytes;
} pool;
static __thread Thread self = {PTHREAD_COND_INITIALIZER};
static pthread_key_t scratch_key; /* Frees the scratch of a thread that ends. */
double reserve_share = 1;

/* A forked child has none of the helpers, and the lock may have been held by one. */
static void reset_pool(void) { pool = (struct Pool){PTHREAD_MUTEX_INITIALIZER}, self.has_core = false; }

static void free_scratch(void *owner) {
    Thread *thread = owner;
    unmap_pages(thread->scratch, (char *)thread->scratch + thread->scratch_bytes);
    thread->scratch = NULL, thread->scratch_bytes = 0;
}

__attribute__((constructor)) static void start(void) {
    reset_pool();
    pthread_atfork(NULL, NULL, reset_pool);
    pthread_key_create(&scratch_key, free_scratch);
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

/* ---- The line. These functions are called, and return, with the lock held. ---- */

static void join_line(Claim *claim) {
    Claim **place = &pool.line;
    while (*place && (claim->task || !(*place)->task)) place = &(*place)->next;
    claim->next = *place, *place = claim;
}

static void leave_line(Claim *claim) {
    Claim **place = &pool.line;
    while (*place != claim) place = &(*place)->next;
    *place = claim->next;
}

static Size next_index(Claim *claim) {
    if (claim->started == claim->count - 1) leave_line(claim);
    return claim->started++;
}

static void hand_out_cores(void) {
    for (Claim *claim = pool.line; claim && pool.busy < pool.cores;) {
        Thread *thread = claim->task ? pool.idle : claim->thread;
        if (!thread || (claim->task && !make_room(thread, claim->task_doubles))) {
            claim = claim->next; /* The tasks are left to the thread that offered them. */
            continue;
        }
        if (claim->task)
            pool.idle = thread->next_idle, thread->claim = claim, thread->index = next_index(claim);
        else
            leave_line(claim);
        pool.busy++;
        thread->has_core = true;
        claim = pool.line;
        pthread_cond_signal(&thread->wake);
    }
}

static void pass_core_on(void) {
    pool.busy -= self.has_core;
    self.has_core = false;
    hand_out_cores();
}

/* Give up this thread's core, if it has one, and wait until it is handed one. */
static void wait_for_core(void) {
    pass_core_on();
    if (self.has_core) return;
    double began_s = useful_s(), until_s = monotonic_s() + (pool.busy < pool.cores ? SPIN_S : 0);
    pthread_mutex_unlock(&pool.lock);
    while (!self.has_core && monotonic_s() < until_s) sched_yield();
    pthread_mutex_lock(&pool.lock);
    while (!self.has_core) pthread_cond_wait(&self.wake, &pool.lock);
    self.spun_s += useful_s() - began_s;
}

/* Between two tasks, let a thread that has just come begin its work. Long gates may hold all cores. */
static void give_way(void) {
    if (!pool.newcomer_count || !self.has_core) return;
    Claim claim = {.thread = &self};
    join_line(&claim);
    wait_for_core();
}

static void *help(void *unused) {
    pthread_setname_np(pthread_self(), "helper");
    swap_float_mode(FLUSH_TO_ZERO);
    self.is_in_task = true;
    pthread_getcpuclockid(pthread_self(), &self.cpu_clock);
    pthread_mutex_lock(&pool.lock);
    for (self.next_helper = pool.helpers, pool.helpers = &self;;) {
        self.next_idle = pool.idle, pool.idle = &self; /* On top, so that it may well go on itself. */
        wait_for_core();
        Claim *claim = self.claim;
        self.task_doubles = claim->task_doubles, self.watch = claim->thread->watch;
        pthread_mutex_unlock(&pool.lock);
        double began_s = thread_times().cpu_s;
        Work work = {self.scratch, self.scratch + self.task_doubles};
        bool has_fitted = fits(work, claim->task, claim->input, self.index);
        double took_s = thread_times().cpu_s - began_s;
        pthread_mutex_lock(&pool.lock);
        claim->helped_s += took_s, claim->has_overrun |= !has_fitted;
        if (++claim->done > claim->count) claim->task = NULL, join_line(claim);
    }
    return NULL;
}

/* ---- What the rest of the kernel calls ---- */

void share(Work work, Size count, Task *task, void *input) {
    Work alone = {work.next, work.end};
    if (!work.may_share || count < 2) {
        for (Size index = 0; index < count; index++) {
            task(alone, input, index);
            if (!pool.newcomer_count || self.is_in_task) continue;
            pthread_mutex_lock(&pool.lock), give_way(), pthread_mutex_unlock(&pool.lock);
        }
        return;
    }
    bool is_outermost = !self.is_in_task;
    double began_s = is_outermost ? thread_times().cpu_s : 0;
    Claim claim = {NULL, &self, task, input, count, self.task_doubles};
    self.is_in_task = true;
    pthread_mutex_lock(&pool.lock);
    for (join_line(&claim); claim.started < count; claim.done++) {
        Size index = next_index(&claim);
        hand_out_cores();
        pthread_mutex_unlock(&pool.lock);
        bool has_fitted = fits(alone, task, input, index);
        pthread_mutex_lock(&pool.lock);
        claim.has_overrun |= !has_fitted;
        while (claim.has_overrun && claim.started < count) next_index(&claim), claim.done++;
        give_way();
    }
    /* This wait counts as one more task. The helper that ends the last one puts this thread in line. */
    if (++claim.done <= count) wait_for_core();
    pthread_mutex_unlock(&pool.lock);
    self.helped_s += claim.helped_s, self.is_in_task = !is_outermost;
    if (is_outermost) self.spared_s += (thread_times().cpu_s - began_s) * (1 - 1.0 / pool.cores);
    if (claim.has_overrun) overrun(); /* Only now, when no helper uses the claim any more. */
}

Size piece_size(Work work, Size total, Size least, Size most) {
    Size hands = !work.may_share ? 1 : 1 + MAX(0, pool.cores - pool.busy);
    return MIN(most, DIVIDE_UP(total, hands * least) * least);
}

void await(_Atomic Size *progress, Size least) {
    if (*progress >= least) return;
    double began_s = useful_s();
    while (*progress < least && !is_stopped()) sched_yield();
    self.spun_s += useful_s() - began_s;
    if (*progress < least) overrun(); /* The earlier task may have been left half done. */
}

void take_core(int cores) {
    Claim claim = {.thread = &self};
    pthread_mutex_lock(&pool.lock);
    pool.cores = cores;
    /* A helper may wait inside its task, so there are more helpers than cores. Fewer only cost time. */
    for (pthread_t id; pool.helper_count < 2 * (cores - 1) && !pthread_create(&id, NULL, help, NULL);)
        pthread_detach(id), pool.helper_count++;
    join_line(&claim), pool.newcomer_count++;
    wait_for_core(), pool.newcomer_count--;
    pthread_mutex_unlock(&pool.lock);
}

double helpers_cpu_s(void) {
    double cpu_s = 0;
    pthread_mutex_lock(&pool.lock);
    for (Thread *t = pool.helpers; t; t = t->next_helper) cpu_s += seconds(t->cpu_clock) - t->spun_s;
    pthread_mutex_unlock(&pool.lock);
    return cpu_s;
}

void drop_core(void) {
    pthread_mutex_lock(&pool.lock);
    pass_core_on();
    pthread_mutex_unlock(&pool.lock);
}

/* Fresh pages cost a large gate up to a seventh of its time. So while other large gates run, the last one
 * to end leaves its scratch for the next. A process with none running holds nothing. */
static void swap_with_spare(int count_change) {
    double *before = self.scratch;
    Size bytes = self.scratch_bytes;
    pthread_mutex_lock(&pool.lock);
    bool leaves_it = (pool.large_count += count_change) > 0 && count_change < 0;
    self.scratch = pool.spare, self.scratch_bytes = pool.spare_bytes;
    pool.spare = leaves_it ? before : NULL, pool.spare_bytes = leaves_it ? bytes : 0;
    pthread_mutex_unlock(&pool.lock);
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
