/* The one pool of cores that all gates and products of a process share. work.c includes this.
 *
 * A thread computes only while it holds a core, so the process never uses more cores than it has. A core that
 * falls free goes to the first thread that waits for one. If none does, a helper thread takes it to the tasks
 * that a gate has *offered* with share(). So a core with nothing of its own to do helps a running gate.
 *
 * A gate makes an offer every few hundred microseconds, so the operating system is kept out of this. Helpers
 * count off an offer's tasks without the lock. Between offers they spin, and only one that spins is handed a
 * task. Those that have gone to sleep are woken by each other, and no gate ever waits for one of them. */

#define SPIN_S 2e-3   /* So long a thread waits awake, if a core is free for that. */
#define YIELD_S 20e-6 /* So often it lets the system run another meanwhile, in case the host is crowded. */
#define MOST_WOKEN 2  /* By one thread at a time, as each takes it microseconds. */
#define PAUSES_PER_LOOK 16 /* At the clock. */

typedef struct Offer {
    Task *task;
    void *input;
    Size count, task_doubles, most_helpers, urgency;
    Watch *watch;
    _Atomic bool has_overrun;
    Counter started;
    /* The rest belongs to whoever holds the lock. */
    struct Offer *next;
    Thread *waiting_owner;
    int helper_count;
    double helped_s;
} Offer;

static struct Pool {
    _Alignas(64) _Atomic bool is_locked;
    _Alignas(64) Offer *offers;           /* The most urgent first, and then the oldest. */
    Thread *line;                         /* Those that wait for a core, the first at the head. */
    Thread *spinning, *sleeping;          /* Idle helpers, the latest on top. */
    Thread *to_wake;                      /* As soon as the lock is let go. */
    _Atomic int cores, busy, awake_count; /* The last counts idle helpers that spin, or are being woken. */
    int helper_count;
    _Alignas(64) _Atomic int line_length, newcomer_count; /* The second counts those in `take_core`. */
    Thread *_Atomic helpers;
} pool;

/* ---- Spinning ---- */

INLINE void relax(void) {
#if defined(__x86_64__)
    _mm_pause();
#endif
}

/* Spin for up to YIELD_S, until `progress` is at least `least`. Returns for how long it was seen to spin. */
static double spin_briefly(_Atomic Size *progress, Size least) {
    double began_s = monotonic_s(), spun_s = 0;
    for (double since_s = 0; since_s < YIELD_S; since_s = monotonic_s() - began_s) {
        spun_s = since_s;
        if (*progress >= least) break;
        for (int i = 0; i < PAUSES_PER_LOOK && *progress < least; i++) relax();
    }
    return spun_s;
}

void await(_Atomic Size *progress, Size least) {
    if (*progress >= least) return;
    self.spun_s += spin_briefly(progress, least);
    if (*progress >= least) return;
    double began_s = useful_s();
    while (*progress < least && !is_stopped()) sched_yield(), spin_briefly(progress, least);
    self.spun_s += useful_s() - began_s;
    if (*progress < least) overrun(); /* The earlier task may have been left half done. */
}

INLINE bool try_lock(void) { return !pool.is_locked && !atomic_exchange(&pool.is_locked, true); }

static void lock_pool(void) {
    if (try_lock()) return;
    double began_s = useful_s();
    for (int tries = 1; !try_lock(); tries++) tries % (64 * PAUSES_PER_LOOK) ? relax() : (void)sched_yield();
    self.lock_wanted_s = began_s;
}

static void unlock_pool(void) {
    Thread *thread = pool.to_wake;
    pool.to_wake = NULL;
    atomic_store_explicit(&pool.is_locked, false, memory_order_release);
    for (Thread *next; thread; thread = next) next = thread->next, sem_post(&thread->alarm);
    if (self.lock_wanted_s) self.spun_s += useful_s() - self.lock_wanted_s, self.lock_wanted_s = 0;
}

/* ---- Handing out cores. These functions are called with the lock held. ---- */

INLINE void push(Thread **stack, Thread *thread) { thread->next = *stack, *stack = thread; }
INLINE Thread *pop(Thread **stack) {
    Thread *thread = *stack;
    return *stack = thread->next, thread;
}

static void join_line(Thread *thread) {
    Thread **end = &pool.line;
    while (*end) end = &(*end)->next;
    push(end, thread), pool.line_length++;
}

static void give_core(Thread *thread) {
    if (thread->is_asleep) thread->is_asleep = false, push(&pool.to_wake, thread);
    atomic_store_explicit(&thread->has_core.value, true, memory_order_release);
}

static void hand_out_cores(void) {
    int free_count = pool.cores - pool.busy, awake_count = pool.awake_count;
    for (; pool.line && free_count > 0; free_count--) pool.line_length--, give_core(pop(&pool.line));
    Size unserved_count = 0;
    for (Offer *offer = pool.offers; offer && free_count > 0; offer = offer->next) {
        /* Tasks are counted off for all of these helpers at once, as each takes its next one by itself. */
        Size wanted = offer->count - offer->started.value, count = 0;
        wanted = MIN(wanted, offer->most_helpers - offer->helper_count);
        for (Thread *t = pool.spinning; t && count < MIN(wanted, free_count); t = t->next, count++)
            if (!make_room(t, offer->task_doubles)) break;
        unserved_count += MAX(0, wanted - count);
        if (!count) continue;
        Size index = atomic_fetch_add(&offer->started.value, count), end = MIN(index + count, offer->count);
        for (; index < end; index++, free_count--, awake_count--, offer->helper_count++) {
            Thread *helper = pop(&pool.spinning);
            helper->offer = offer, helper->index = index, give_core(helper);
        }
    }
    for (int i = 0; i < MOST_WOKEN && pool.sleeping && awake_count < MIN(free_count, unserved_count); i++) {
        Thread *helper = pop(&pool.sleeping);
        helper->is_asleep = false, push(&pool.to_wake, helper), awake_count++;
    }
    pool.busy = pool.cores - free_count, pool.awake_count = awake_count;
}

static void pass_core_on(void) {
    pool.busy -= self.has_core.value;
    self.has_core.value = false;
    hand_out_cores();
}

/* Give up this thread's core, if it has one, and let go of the lock to spin for another. If none comes, this
 * returns false with the lock held. */
static bool spin_for_core(bool is_idle_helper) {
    pass_core_on();
    unlock_pool();
    for (double until_s = monotonic_s() + SPIN_S; !self.has_core.value && monotonic_s() < until_s;) {
        if (pool.busy + (is_idle_helper ? pool.awake_count : 1) > pool.cores || !pool.busy) break;
        spin_briefly(&self.has_core.value, true);
        if (!self.has_core.value) sched_yield();
    }
    if (self.has_core.value) return true;
    lock_pool();
    return self.has_core.value && (unlock_pool(), true);
}

/* This lets go of the lock. */
static void sleep_until_woken(void) {
    sem_init(&self.alarm, 0, 0), self.is_asleep = true;
    unlock_pool();
    while (sem_wait(&self.alarm)) {
    }
}

/* For a thread that is in the line, or will be put there. This lets go of the lock. */
static void wait_for_core(double began_s) {
    if (!spin_for_core(false)) sleep_until_woken();
    self.spun_s += useful_s() - began_s;
}

/* ---- Tasks ---- */

static void run_task(Work work, Offer *offer, Size index) {
    self.urgency = offer->urgency;
    if (fits(work, offer->task, offer->input, index)) return;
    offer->has_overrun = true, offer->started.value += offer->count; /* No further one starts. */
}

/* Do the tasks of the offer that this helper was handed, until none is left or a thread wants the core. */
static void do_tasks(Offer *offer) {
    self.task_doubles = offer->task_doubles, self.watch = offer->watch;
    Size index = self.index;
    do run_task((Work){self.scratch, self.scratch + self.task_doubles}, offer, index);
    while (!pool.line_length && (index = offer->started.value++) < offer->count);
}

static void *help(void *unused) {
    pthread_setname_np(pthread_self(), "helper");
    pthread_getcpuclockid(pthread_self(), &self.cpu_clock);
    swap_float_mode(FLUSH_TO_ZERO);
    self.is_in_task = true;
    lock_pool();
    self.next_helper = pool.helpers, pool.helpers = &self;
    for (double idle_since_s = 0;;) {
        for (pool.awake_count++; push(&pool.spinning, &self), !spin_for_core(true); lock_pool()) {
            Thread **place = &pool.spinning;
            while (*place != &self) place = &(*place)->next;
            push(&pool.sleeping, pop(place)), pool.awake_count--;
            self.spun_s += useful_s() - idle_since_s;
            sleep_until_woken();
        }
        self.spun_s += useful_s() - idle_since_s;
        Offer *offer = self.offer;
        double before_s = idle_since_s + self.helped_s;
        do_tasks(offer);
        idle_since_s = useful_s();
        lock_pool();
        offer->helped_s += idle_since_s + self.helped_s - before_s;
        if (!--offer->helper_count && offer->waiting_owner) join_line(offer->waiting_owner);
    }
    return NULL;
}

/* Between two tasks, let a thread that has just come begin its work. Long gates may hold all cores. */
INLINE void give_way(void) {
    if (!pool.newcomer_count || !self.has_core.value) return;
    double began_s = useful_s();
    lock_pool(), join_line(&self), wait_for_core(began_s);
}

/* ---- What the rest of the kernel calls ---- */

void share_among(Size most_hands, Work work, Size count, Task *task, void *input) {
    Work alone = {work.next, work.end};
    if (!work.may_share || count < 2) {
        for (Size index = 0; index < count; index++) {
            task(alone, input, index);
            if (pool.newcomer_count && !self.is_in_task) give_way();
        }
        return;
    }
    bool is_outermost = !self.is_in_task;
    double began_s = is_outermost ? thread_times().cpu_s : 0;
    Offer offer = {task,           input,        count,      self.task_doubles,
                   most_hands - 1, self.urgency, self.watch, .started = {1}};
    Offer **place;
    self.is_in_task = true;
    lock_pool();
    for (place = &pool.offers; *place && (*place)->urgency >= offer.urgency;) place = &(*place)->next;
    offer.next = *place, *place = &offer, hand_out_cores();
    unlock_pool();

    for (Size index = 0; index < count; index = offer.started.value++)
        run_task(alone, &offer, index), give_way();

    double ended_s = useful_s();
    lock_pool();
    for (place = &pool.offers; *place != &offer;) place = &(*place)->next;
    *place = offer.next, offer.waiting_owner = &self;
    offer.helper_count ? wait_for_core(ended_s) : unlock_pool(); /* The last helper puts it in the line. */
    self.helped_s += offer.helped_s, self.is_in_task = !is_outermost, self.urgency = offer.urgency;
    if (is_outermost) self.spared_s += (thread_times().cpu_s - began_s) * (1 - 1.0 / pool.cores);
    if (offer.has_overrun) overrun(); /* Only now, when no helper uses the offer any more. */
}

void set_urgency(Size urgency) { self.urgency = urgency; }

Size hand_count(Work work) {
    int free_count = work.may_share ? pool.cores - pool.busy : 0;
    return 1 + MAX(0, free_count);
}

Size piece_size(Work work, Size total, Size least, Size most) {
    Size hands = hand_count(work);
    return MIN(most, DIVIDE_UP(total, hands * least) * least);
}

typedef struct {
    RangeTask *task;
    void *input;
    Size count, length, entries_each;
} Ranges;

static void range_task(Work work, void *input, Size index) {
    const Ranges *r = input;
    Size start = index * r->length, stop = MIN(start + r->length, r->count);
    count_terms((stop - start) * r->entries_each);
    r->task(work, r->input, start, stop);
}

void cut_pass(Work work, Size count, Size step, Size entries_each, RangeTask *task, void *input) {
    Size least = ROUND_UP(DIVIDE_UP(PASS_SHARED_FROM / 4, entries_each), step);
    Size length = piece_size(work, count, least, ROUND_UP(DIVIDE_UP(LONGEST_RANGE, entries_each), step));
    share(work, DIVIDE_UP(count, length), range_task, &(Ranges){task, input, count, length, entries_each});
}

void take_core(int cores) {
    double began_s = useful_s();
    lock_pool();
    /* A helper may wait inside its task, so there are more helpers than cores. Fewer only cost time. */
    int new_count = MAX(0, 2 * (cores - 1) - pool.helper_count);
    bool is_newcomer = pool.busy >= cores;
    pool.cores = cores, pool.helper_count += new_count, pool.newcomer_count += is_newcomer;
    join_line(&self), wait_for_core(began_s);
    pool.newcomer_count -= is_newcomer;
    for (pthread_t id; new_count > 0 && !pthread_create(&id, NULL, help, NULL); new_count--)
        pthread_detach(id);
}

void drop_core(void) { lock_pool(), pass_core_on(), unlock_pool(); }

double helpers_cpu_s(void) {
    double cpu_s = 0;
    for (Thread *t = pool.helpers; t; t = t->next_helper) cpu_s += seconds(t->cpu_clock) - t->spun_s;
    return cpu_s;
}
