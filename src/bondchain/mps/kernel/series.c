/* The local readings of a series, in the native loop. No site stops for one.
 *
 * When a gate replaces a site that has reached a reading's layer, the gate's thread reads the old value, while
 * that is in its cache. The two sites of a pair get there at different times, so the first *waits* at their bond,
 * and whoever brings the second reads both. All that is found goes on *sheets*, which Python takes.
 *
 * A site may also reach a reading outside the loop, or on another node. Its partner then goes to Python as a view
 * (views.py). That is always allowed, so any race here may end in it. */
#include "local.c"

#define SHEET_BYTES (16 << 10)
#define PLACES_PER_BOND 4 /* Readings take them in turn, as a site may be a few ahead of its neighbour. */

typedef struct Reading {
    Size layer;
    const uint8_t *wanted; /* Of each site. With nothing wanted, Python gets a view. */
} Reading;

/* In the order of `Found` in views.py. The first three are rows, and the last three are views. */
typedef enum { SITES, BLOCKS, PAIRS, SECONDS, WHOLE_VIEW, LEFT_VIEW, RIGHT_VIEW, TOPIC_COUNT } Topic;

typedef struct {
    struct OldValue *value;
    const Reading *reading;
    Topic topic; /* Which view it is, if it comes to that. */
} Use;

/* A site that a gate has replaced. It owns the tensor. */
typedef struct OldValue {
    _Atomic Size use_count;
    Size index;
    Tensor tensor;
    Record record;
    double axis[3];
    Use uses[];
} OldValue;

typedef struct {
    const Reading *reading;
    Size topic, bytes; /* So many follow. Those of a view are the address of its OldValue. */
} Entry;

typedef struct Sheet {
    struct Sheet *next;
    char *end, *limit, entries[];
} Sheet;

typedef struct Series {
    Sheet *_Atomic sheets;
    Use *_Atomic (*waiting)[PLACES_PER_BOND]; /* By the left site of a pair. */
} Series;

#define FOR_EACH_ENTRY(e, sheets)                                                                            \
    for (Sheet *sheet = sheets; sheet; sheet = sheet->next)                                                  \
        for (Entry *e = (Entry *)sheet->entries; (char *)e < sheet->end; e = (Entry *)((char *)(e + 1) + e->bytes))

static void end_use(OldValue *value) {
    if (!--value->use_count) free_data(value->tensor.data), free(value);
}

/* Make room on the first sheet of a list. */
static bool reserve(Sheet **sheets, Size bytes) {
    if (*sheets && (*sheets)->limit - (*sheets)->end >= bytes) return true;
    Sheet *fresh = malloc(sizeof(Sheet) + (bytes = MAX(bytes, SHEET_BYTES)));
    if (!fresh) return false;
    fresh->next = *sheets, fresh->end = fresh->entries, fresh->limit = fresh->entries + bytes;
    return *sheets = fresh;
}

static void *add_entry(Sheet *sheet, const Reading *reading, Topic topic, Size bytes) {
    Entry *entry = (Entry *)sheet->end;
    *entry = (Entry){reading, topic, bytes}, sheet->end += sizeof(Entry) + bytes;
    return entry + 1;
}

static void give_view(Sheet *sheet, const Use *use) {
    if (use) *(OldValue **)add_entry(sheet, use->reading, use->topic, sizeof(OldValue *)) = use->value;
}

static void hand_in(Series *series, Sheet *sheets) {
    for (Sheet *next; sheets; sheets = next) {
        next = sheets->next, sheets->next = series->sheets;
        while (!atomic_compare_exchange_weak(&series->sheets, &sheets->next, sheets)) continue;
    }
}

static bool read_pair(Sheet *sheet, const Use *left, const Use *right) {
    double began_s = thread_times().cpu_s;
    PairRow row = {left->value->index};
    if (weigh_pair((Tensor[]){left->value->tensor, right->value->tensor}, false, row.density) != SUCCESS) return false;
    *(PairRow *)add_entry(sheet, left->reading, PAIRS, sizeof row) = row;
    *(double *)add_entry(sheet, left->reading, SECONDS, sizeof(double)) = thread_times().cpu_s - began_s;
    return end_use(left->value), end_use(right->value), true;
}

/* Returns whether the other site of the pair was there, and both have been read. */
static bool meet_or_wait(Series *series, Sheet *sheet, Use *own) {
    bool is_left = own->topic == LEFT_VIEW;
    Size turn = (uintptr_t)own->reading / sizeof(Reading) % PLACES_PER_BOND;
    Use *_Atomic *place = &series->waiting[own->value->index - !is_left][turn], *other = atomic_exchange(place, NULL);
    if (other && other->reading == own->reading && read_pair(sheet, is_left ? own : other, is_left ? other : own))
        return true;
    return give_view(sheet, other), give_view(sheet, atomic_exchange(place, own)), false;
}

/* Rows have no room for the cuts that a threshold notes, so a site that has any goes as a view. */
static int wanted_of(const Reading *r, Size index, const Record *record) {
    return r->wanted[index] & WITH_CUTS && record->cuts.work_s ? 0 : r->wanted[index];
}

/* All that serving the readings up to this layer can allocate, so that nothing fails after a gate has succeeded.
 * Returns the bytes that it may need on a sheet, or -1. The old value stays NULL if rows will do. */
static Size prepare_readings(const Site *s, Size layer, OldValue **old) {
    Size count = 0, use_count = 0;
    for (const Reading *r = s->next_reading; r && r->layer <= layer; r++, count++) {
        int wanted = wanted_of(r, s->index, &s->record);
        use_count += !wanted + !!(wanted & LEFT_OF_PAIR) + !!(wanted & RIGHT_OF_PAIR);
    }
    if (use_count && !(*old = malloc(sizeof(OldValue) + use_count * sizeof(Use)))) return -1;
    if (use_count) (*old)->use_count = use_count + 1;
    Size rows_bytes = sizeof(SiteRow) + s->tensor.table->block_count * sizeof(BlockWeight);
    return count * (2 * sizeof(Entry) + rows_bytes) + use_count * (2 * sizeof(Entry) + sizeof(PairRow) + 16);
}

/* Returns whether a pair was read, which takes a good part of a gate's time. */
static bool serve_readings(Site *s, const Record *record, Size layer, OldValue *old, Sheet *sheet) {
    double axis[] = {0, 0, 1};
    if (s->axes) memcpy(axis, s->axes + s->step * sizeof axis, sizeof axis);
    if (old) {
        old->index = s->index, old->tensor = s->tensor, old->record = *record, s->is_new = false;
        memcpy(old->axis, axis, sizeof axis);
    }
    bool has_read_pair = false;
    Use *use = old ? old->uses : NULL;
    for (const Reading *r = s->next_reading; r && r->layer <= layer; s->next_reading = ++r) {
        int wanted = wanted_of(r, s->index, record);
        Size block_count = wanted & BLOCK_WEIGHTS ? s->tensor.table->block_count : 0;
        if (wanted) {
            SiteRow *row = add_entry(sheet, r, SITES, sizeof(SiteRow));
            BlockWeight *blocks = add_entry(sheet, r, BLOCKS, block_count * sizeof(BlockWeight));
            read_alone(&s->tensor, s->index, record, axis, wanted, row, blocks);
        } else
            *use = (Use){old, r, WHOLE_VIEW}, give_view(sheet, use++);
        for (int side = 0; side < 2; side++)
            if (wanted & LEFT_OF_PAIR << side)
                *use = (Use){old, r, LEFT_VIEW + side}, has_read_pair |= meet_or_wait(s->series, sheet, use++);
    }
    if (old) end_use(old);
    return has_read_pair;
}

/* Give up as views those that wait for a partner which these sites will not bring. Site i is sites[i]. */
static bool give_up_waiting(Series *series, const Site *sites, Size site_count) {
    Sheet *sheets = NULL;
    bool has_room = true;
    for (Size at = 0; has_room && at < site_count * PLACES_PER_BOND; at++) {
        Use *_Atomic *place = &series->waiting[at / PLACES_PER_BOND][at % PLACES_PER_BOND], *use;
        if (!*place || !(has_room = reserve(&sheets, sizeof(Entry) + 8)) || !(use = atomic_exchange(place, NULL)))
            continue;
        const Reading *next = sites[at / PLACES_PER_BOND + (use->topic == LEFT_VIEW)].next_reading;
        give_view(sheets, next && next <= use->reading ? atomic_exchange(place, use) : use);
    }
    return hand_in(series, sheets), has_room;
}
