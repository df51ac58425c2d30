/* What a call of the kernel may allocate, and the memory of the tensors that it makes.
 *
 * A gate or a list of products first works out what it will allocate, and *claims* that. If the claim is
 * more than the call was granted, Python is asked (system/claims.py), and may grant or refuse it. So
 * nothing large is allocated that was not declared. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sys/mman.h>

#include "kernel.h"
#include "pages.c"

#define HEADER_BYTES 16 /* Before a tensor's data: the bytes of its pages, or 0 if it is from `malloc`. */
#define MAPPED_FROM_BYTES (8 << 20)
#define LARGEST_SMALL_PAGE_BYTES (1 << 16)

EXPORT Size (*ask_for_memory)(Size least_bytes,
                              Size most_bytes); /* native.py sets it. Gives the new grant. */
EXPORT int forced_manner;

static __thread struct {
    Size bytes, held_bytes;
} grant = {UNLIMITED_BYTES};

void set_grant(Size bytes) { grant.bytes = bytes, grant.held_bytes = 0; }
void hold(Size bytes) { grant.held_bytes += bytes; }
bool is_granted(Size bytes) { return grant.held_bytes + bytes <= grant.bytes; }

Size claim(Size least, Size most) {
    Size held = grant.held_bytes;
    if (!is_granted(most)) {
        keep_spares(-1); /* Or a call that runs alone could be refused for its own spares. */
        grant.bytes = ask_for_memory(held + least, held + most);
        keep_spares(1);
    }
    return grant.bytes - held;
}

/* Touching fresh memory in small pages takes ten times as long as writing to it, and what one thread has
 * given back to `malloc` is of no use to the others. So a large tensor has huge pages of its own. */
void *allocate_data(Size bytes) {
    Size page_bytes = are_spares_allowed() ? HUGE_PAGE_BYTES : LARGEST_SMALL_PAGE_BYTES; /* Whole ones join again. */
    Size mapped_bytes = bytes < MAPPED_FROM_BYTES ? 0 : ROUND_UP(HEADER_BYTES + bytes, page_bytes);
    char *start = mapped_bytes ? take_pages(mapped_bytes) : malloc(HEADER_BYTES + bytes);
    if (!start) return NULL;
    if (mapped_bytes) close_memory(start + HEADER_BYTES + bytes, mapped_bytes - HEADER_BYTES - bytes);
    return *(Size *)start = mapped_bytes, start + HEADER_BYTES;
}

void free_data(void *data) {
    if (!data) return;
    char *start = (char *)data - HEADER_BYTES;
    *(Size *)start ? give_back_pages(start, *(Size *)start) : free(start);
}

Size data_pages_bytes(Size bytes) { return ROUND_UP(HEADER_BYTES + bytes, HUGE_PAGE_BYTES); }

void *data_in_pages(void *pages, Size bytes) {
    close_memory(pages, data_pages_bytes(bytes)), open_memory(pages, HEADER_BYTES + bytes);
    return *(Size *)pages = data_pages_bytes(bytes), (char *)pages + HEADER_BYTES;
}
