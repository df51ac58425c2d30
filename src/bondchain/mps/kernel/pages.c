/* Huge pages, for scratch memory, large tensors and large arrays. memory.c includes this.
 *
 * The system clears each fresh page, and the host of a virtual machine may have to find it first, which is
 * thirty times as slow. So pages that are given back are kept as *spares* for whoever asks next:
 *
 * - While any call of the kernel is under way. These do not raise the process's peak, as every fresh byte
 *   takes the place of a spare one.
 * - At any time, as far as `allow_spares` says. A node allows what it can do without (system/memory.py).
 *
 * Journal: journal/gate/spare-pages.md. */

#define MOST_SPARES 256
#define MOST_SPARE_BYTES (1 << 30) /* During a call, beside the newest spare. */
#define OLDEST_SPARE_S 120         /* A few layers of the largest gates. */

static struct Spares {
    pthread_mutex_t lock;
    int user_count, count;
    Size bytes, allowed_bytes; /* Until it is set again, the second falls as pages are taken, and rises as they return. */
    struct Spare {
        char *start;
        Size bytes;
        double since_s;
    } list[MOST_SPARES]; /* The oldest first. No two are adjacent. */
} spares = {PTHREAD_MUTEX_INITIALIZER};

/* In a forked child, the lock may have been held by a thread that is not there. */
static void forget_spares(void) { spares = (struct Spares){PTHREAD_MUTEX_INITIALIZER}; }
__attribute__((constructor)) static void start(void) { pthread_atfork(NULL, NULL, forget_spares); }

static void unmap_pages(char *start, char *end) {
    if (start < end) munmap(start, end - start);
}

static char *map_pages(Size bytes) {
    char *mapped =
        mmap(NULL, bytes + HUGE_PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped == MAP_FAILED) return NULL;
    char *start = (char *)ROUND_UP((uintptr_t)mapped, HUGE_PAGE_BYTES);
    unmap_pages(mapped, start), unmap_pages(start + bytes, mapped + bytes + HUGE_PAGE_BYTES);
    madvise(start, bytes, MADV_HUGEPAGE);
    return start;
}

/* Older versions of Linux may move pages to where they are no longer huge. Fresh ones are better than that.
 */
static char *resized(struct Spare old, Size bytes) {
    char *moved = old.bytes ? mremap(old.start, old.bytes, bytes, MREMAP_MAYMOVE) : MAP_FAILED;
    if (moved == MAP_FAILED) return unmap_pages(old.start, old.start + old.bytes), map_pages(bytes);
    if ((uintptr_t)moved % HUGE_PAGE_BYTES) return unmap_pages(moved, moved + bytes), map_pages(bytes);
    return moved;
}

/* ---- These are called with the lock held ---- */

static struct Spare remove_spare(int i) {
    struct Spare spare = spares.list[i];
    memmove(spares.list + i, spares.list + i + 1, (--spares.count - i) * sizeof spare);
    return spares.bytes -= spare.bytes, spare;
}

/* Give the system the oldest spares, until no more than so many bytes are left. */
static void shed_down_to(Size bytes) {
    for (struct Spare *oldest = spares.list; spares.bytes > bytes && spares.count;) {
        Size cut = MIN(oldest->bytes, ROUND_UP(spares.bytes - bytes, HUGE_PAGE_BYTES));
        unmap_pages(oldest->start + oldest->bytes - cut, oldest->start + oldest->bytes);
        oldest->bytes -= cut, spares.bytes -= cut;
        if (!oldest->bytes) remove_spare(0);
    }
}

static void shed_oldest(void) { shed_down_to(spares.bytes - spares.list->bytes); }

/* The start of the smallest spare that is large enough, or else all of the largest. */
static struct Spare cut_spare(Size bytes) {
    if (!spares.count) return (struct Spare){0};
    struct Spare *best = spares.list;
    for (struct Spare *each = best + 1; each < spares.list + spares.count; each++)
        if (best->bytes < bytes ? each->bytes > best->bytes : bytes <= each->bytes && each->bytes <= best->bytes)
            best = each;
    if (best->bytes <= bytes) return remove_spare(best - spares.list);
    best->start += bytes, best->bytes -= bytes, spares.bytes -= bytes;
    return (struct Spare){best->start - bytes, bytes};
}

static void add_spare(char *start, Size bytes) {
    for (int i = spares.count - 1; i >= 0; i--) {
        struct Spare other = spares.list[i];
        if (other.start + other.bytes != start && start + bytes != other.start) continue;
        start = MIN(start, other.start), bytes += remove_spare(i).bytes;
    }
    if (spares.count == MOST_SPARES) shed_oldest();
    spares.list[spares.count++] = (struct Spare){start, bytes, monotonic_s()}, spares.bytes += bytes;
}

/* ---- What the rest of the kernel calls ---- */

void keep_spares(int change) {
    pthread_mutex_lock(&spares.lock);
    if (!(spares.user_count += change)) shed_down_to(spares.allowed_bytes);
    pthread_mutex_unlock(&spares.lock);
}

void allow_spares(Size bytes) {
    pthread_mutex_lock(&spares.lock);
    if (spares.allowed_bytes) shed_down_to(bytes);
    while (spares.count && monotonic_s() - spares.list->since_s > OLDEST_SPARE_S) shed_oldest();
    spares.allowed_bytes = bytes;
    pthread_mutex_unlock(&spares.lock);
}

Size spare_bytes(void) { return __atomic_load_n(&spares.bytes, __ATOMIC_RELAXED); }

static bool are_spares_allowed(void) { return __atomic_load_n(&spares.allowed_bytes, __ATOMIC_RELAXED); }

void *take_pages(Size bytes) {
    pthread_mutex_lock(&spares.lock);
    Size before_bytes = spares.bytes;
    struct Spare spare = cut_spare(ROUND_UP(bytes, HUGE_PAGE_BYTES));
    spares.allowed_bytes = MAX(0, spares.allowed_bytes - bytes);
    shed_down_to(MAX(spares.allowed_bytes, before_bytes - bytes));
    pthread_mutex_unlock(&spares.lock);
    if (spare.bytes < bytes) return resized(spare, bytes);
    return unmap_pages(spare.start + bytes, spare.start + spare.bytes), spare.start;
}

void give_back_pages(void *pages, Size bytes) {
    if (!bytes) return;
    char *start = pages;
    open_memory(pages, bytes);
    Size whole_bytes = bytes / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    unmap_pages(start + whole_bytes, start + bytes);
    pthread_mutex_lock(&spares.lock);
    if (spares.allowed_bytes) spares.allowed_bytes += whole_bytes;
    bool is_kept = whole_bytes && (spares.user_count || spares.allowed_bytes);
    if (is_kept) shed_down_to(MAX(spares.allowed_bytes, MOST_SPARE_BYTES)), add_spare(start, whole_bytes);
    pthread_mutex_unlock(&spares.lock);
    if (!is_kept) unmap_pages(start, start + whole_bytes);
}
