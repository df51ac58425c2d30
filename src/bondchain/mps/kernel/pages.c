/* Huge pages, for scratch memory and large tensors. memory.c includes this.
 *
 * The system clears each fresh page, which costs a gate a few per cent of its time, and a reading far more.
 * So while any call of the kernel is under way, pages that are given back are kept as *spares* for whoever
 * asks next. With none under way, the process holds no spares. Nor do they raise its peak, as every fresh
 * byte takes the place of a spare one. */

#define MOST_SPARES 32
#define MOST_SPARE_BYTES (1 << 30) /* Beside the newest spare. */
#define MOST_MISFIT 2              /* A spare serves for so many times its size, or that part of it. */

static struct Spares {
    pthread_mutex_t lock;
    int user_count, count;
    Size bytes;
    struct Spare {
        char *start;
        Size bytes;
    } list[MOST_SPARES]; /* The oldest first. */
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

/* ---- These two are called with the lock held ---- */

static struct Spare remove_spare(int i) {
    struct Spare spare = spares.list[i];
    memmove(spares.list + i, spares.list + i + 1, (--spares.count - i) * sizeof spare);
    return spares.bytes -= spare.bytes, spare;
}

/* Give the system so many bytes of the oldest spares, as far as there are any. */
static void shed_spares(Size bytes) {
    for (struct Spare *oldest = spares.list; bytes > 0 && spares.count;) {
        Size cut = MIN(oldest->bytes, ROUND_UP(bytes, HUGE_PAGE_BYTES));
        unmap_pages(oldest->start + oldest->bytes - cut, oldest->start + oldest->bytes);
        oldest->bytes -= cut, spares.bytes -= cut, bytes -= cut;
        if (!oldest->bytes) remove_spare(0);
    }
}

/* ---- What the rest of the kernel calls ---- */

void keep_spares(int change) {
    pthread_mutex_lock(&spares.lock);
    if (!(spares.user_count += change)) shed_spares(spares.bytes);
    pthread_mutex_unlock(&spares.lock);
}

void *take_pages(Size bytes) {
    pthread_mutex_lock(&spares.lock);
    int best = -1;
    double least_misfit = MOST_MISFIT;
    for (int i = 0; i < spares.count; i++) {
        double ratio = (double)spares.list[i].bytes / bytes, misfit = MAX(ratio, 1 / ratio);
        if (misfit <= least_misfit) best = i, least_misfit = misfit;
    }
    struct Spare spare = best < 0 ? (struct Spare){0} : remove_spare(best);
    shed_spares(bytes - spare.bytes);
    pthread_mutex_unlock(&spares.lock);
    return resized(spare, bytes);
}

void give_back_pages(void *pages, Size bytes) {
    if (!bytes) return;
    char *start = pages;
    open_memory(pages, bytes);
    Size whole_bytes = bytes / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    unmap_pages(start + whole_bytes, start + bytes);
    pthread_mutex_lock(&spares.lock);
    bool is_kept = spares.user_count && whole_bytes;
    if (is_kept) {
        if (spares.count == MOST_SPARES) shed_spares(spares.list->bytes);
        shed_spares(spares.bytes - MOST_SPARE_BYTES);
        spares.list[spares.count++] = (struct Spare){start, whole_bytes}, spares.bytes += whole_bytes;
    }
    pthread_mutex_unlock(&spares.lock);
    if (!is_kept) unmap_pages(start, start + whole_bytes);
}
