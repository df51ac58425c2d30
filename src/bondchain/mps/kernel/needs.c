/* How much memory a gate needs. gate.c allocates by these figures and claims the same, and no component can
 * take more than its part of them: it would overrun, and the gate would fail. No bit depends on this file.
 *
 * A component is first *weighed*, and once the gate has chosen what to keep, it is *written*. Its matrix and
 * its reduction must *last* from the one stage to the other. What a stage needs only for a while comes from
 * the *gap*, and a *turn* is as many components as fit there together. A gate goes in one of three manners:
 *
 *     DIRECT     [ gap | lasting ]  [ left ] [ right ]    The thread's scratch, and fresh sites.
 *
 *     IN_PLACE   [ gap | lasting                     ]    Each turn's results fill the gap from below, and
 *                [ results | gap     | lasting       ]    what it no longer needs extends the gap above. The
 *                [ results     |      | left | right ]    sites are cut out of the same pages in the end.
 *
 *     TWICE      [ gap ]  [ left ] [ right ]              Nothing lasts, so each component is weighed again.
 *
 * At the cap, what lasts is as large as four sites, and the results are as large as two. */

#define IN_PLACE_FROM (24 << 20) /* Lasting doubles. Fewer are better kept for the next gate (work.c). */
#define OWN_TASK_DOUBLES                                                                                     \
    (PRODUCT_DOUBLES + (1 << 16)) /* For those of its tasks that a component does itself. */
#define TURN_PER_THREAD 4         /* So many of the largest components can always be under way together. */

typedef enum { DIRECT, IN_PLACE, TWICE } Manner;

EXPORT extern int forced_manner; /* For tests: every gate goes in this one, unless it is DIRECT. */

typedef struct {
    Manner manner;
    Size front_doubles; /* Before the gap: what the whole gate keeps of each component. */
    Size gap_doubles, lasting_doubles;
    Size bytes; /* All that the gate allocates, with its new sites. */
} Needs;

/* Every length that grows with a component's side is at most this. */
INLINE Size side_of(const Component *c) { return ROUND_UP(MAX(c->rows, c->columns), 16) + 32; }

/* ---- One component, in the order in which split.c takes its memory ---- */

INLINE Size reduction_doubles(Size n) { return 2 * doubles_of(hermitian_length(n)); }

/* The tiles and the groups' sums of one stage, or the band and the panels of two. */
INLINE Size reducing_doubles(Size n) {
    if (n >= TWO_STAGES_FROM) return 20 * band_width(n) * n;
    return matrix_doubles(n + 2 * LANES, n + 2 * LANES) / 2 + matrix_doubles(group_count(n) - 1, n);
}

/* The panels of real eigenvectors with their reaches, and then their filter or the mixings of the way back. */
INLINE Size eigenvectors_doubles(Size n, Size count) {
    return ROUND_UP(count, PANEL_WIDTH) * (panel_height(n) + 1) + 256 * n;
}

INLINE void measure_component(Component *c, Route route) {
    Size m = c->rows, n = c->columns, whole = matrix_doubles(m, n), kept, passing = 0;
    if (route == BY_ROTATIONS || is_tiny(m, route))
        kept = whole;
    else if (route == BY_LEVELS) {
        kept = matrix_doubles(c->count, n);
        passing = whole + reduction_doubles(m) +
                  MAX(reducing_doubles(m), matrix_doubles(m, c->count) + eigenvectors_doubles(m, c->count));
    } else if (is_wide(m, n))
        kept = whole + reduction_doubles(m), passing = reducing_doubles(m);
    else
        kept = reduction_doubles(n), passing = reducing_doubles(n);
    c->lasting_doubles = whole + kept + 10 * side_of(c);
    c->weighing_doubles = ROUND_UP(passing, 8) + 16 * side_of(c) + OWN_TASK_DOUBLES;
}

INLINE Size results_doubles(const Component *c, Size kept) {
    return matrix_doubles(c->columns, kept) + matrix_doubles(c->rows, kept);
}

/* The vectors come first. What they are found with makes way for the new left block. */
INLINE Size writing_doubles(const Component *c, Route route, Size kept) {
    Size m = c->rows, n = c->columns, passing = 0;
    if (route == BY_GRAM && is_wide(m, n))
        passing = matrix_doubles(kept, n) + matrix_doubles(m, kept) + eigenvectors_doubles(m, kept);
    else if (route == BY_GRAM)
        passing = eigenvectors_doubles(n, kept);
    passing = ROUND_UP(MAX(passing, matrix_doubles(m, kept)), 8);
    return matrix_doubles(n, kept) + passing + 16 * side_of(c) + OWN_TASK_DOUBLES;
}

/* ---- The whole gate ---- */

/* The most entries of a new site. A state costs as many as its component has rows, or columns. However the
 * cap is shared out, each state costs at most some `usual` number, and its component's surplus over that. */
static Size most_entries(const Plan *plan, bool is_right, Size cap) {
    Size usual = 0, entries = 0;
    for (Size i = 0, count = 0; i < plan->count && !usual; i++)
        if ((count += plan->order[i]->count) >= cap)
            usual = is_right ? plan->order[i]->columns : plan->order[i]->rows;
    for (const Component *c = plan->components; c < plan->components + plan->count; c++)
        entries += c->count * MAX(0, (is_right ? c->columns : c->rows) - usual);
    return entries + usual * cap;
}

/* What the manners' needs are made of. */
typedef struct {
    const Plan *plan;
    Route route;
    Size cap, at_once; /* The second is how many components should fit into one turn. */
    Size outer_bond;   /* The wider of the pair's two. */
    Size front_doubles, task_doubles;
    Size input_doubles; /* Of the old sites, if they must be copied into the gate's precision. */
} Demand;

INLINE Size most_site_bytes(const Demand *d, bool is_right) {
    Size longest = 2 * d->outer_bond;
    return tensor_bytes(most_entries(d->plan, is_right, d->cap), longest,
                        new_counts(d->plan, is_right, d->plan->count));
}

/* Of a gate whose new sites are not cut out of its scratch memory. */
static Size bytes_with_sites(const Demand *d, Needs needs) {
    return work_bytes(needs.front_doubles + needs.gap_doubles + needs.lasting_doubles, d->task_doubles) +
           most_site_bytes(d, false) + most_site_bytes(d, true);
}

/* With a gap that holds `at_once` components, if each keeps its even share of the cap. */
INLINE Needs needs_directly(const Demand *d) {
    Size least = 0, weighing = 0, writing = 0, lasting = 0, states = 0;
    for (Size i = 0; i < d->plan->count; i++) {
        const Component *c = d->plan->order[i];
        least = MAX(least, MAX(c->weighing_doubles, writing_doubles(c, d->route, c->count)));
        lasting += c->lasting_doubles, states += c->count;
    }
    for (Size i = 0; d->at_once > 1 && i < MIN(d->at_once, d->plan->count); i++) {
        const Component *c = d->plan->order[i];
        weighing += c->weighing_doubles;
        writing += writing_doubles(c, d->route, MIN(c->count, c->count * d->cap / states * 5 / 4));
    }
    Needs needs = {DIRECT, d->front_doubles, MAX(least, MAX(weighing, writing)), lasting};
    needs.gap_doubles = MAX(needs.gap_doubles, d->input_doubles + d->task_doubles + PRODUCT_DOUBLES);
    return needs;
}

/* The gap must hold each component beside the results of those before it, less what they have given up.
 * In the end the right site lies beside all results, and both sites beside the left blocks alone. */
static Needs needs_in_place(const Demand *d, Needs direct) {
    Size gap = d->input_doubles + d->task_doubles + PRODUCT_DOUBLES, filled = 0;
    Size left_padding = 0, right_padding = 0;
    for (Size i = 0; i < d->plan->count; i++) {
        const Component *c = d->plan->order[i];
        gap = MAX(gap, MAX(c->weighing_doubles, MAX(0, filled) + writing_doubles(c, d->route, c->count)));
        filled += results_doubles(c, c->count) - c->lasting_doubles;
        left_padding += 2 * 2 * 64 * c->rows, right_padding += 2 * 2 * 64 * c->columns;
    }
    Size left = data_pages_bytes(most_site_bytes(d, false)),
         right = data_pages_bytes(most_site_bytes(d, true));
    Size at_end = left + left_padding + right + MAX(right + right_padding, left);
    Size bytes = 8 * direct.front_doubles + MAX(8 * (gap + direct.lasting_doubles), at_end);
    bytes = ROUND_UP(bytes, HUGE_PAGE_BYTES);
    gap = bytes / 8 - direct.front_doubles - direct.lasting_doubles;
    bytes = HUGE_PAGE_BYTES + work_bytes(bytes / 8, d->task_doubles); /* `map_pages` briefly takes one more. */
    return (Needs){IN_PLACE, direct.front_doubles, gap, direct.lasting_doubles, bytes};
}

/* With the least gap that will do, or as large a one as `bytes` leave. */
static Needs needs_twice(const Demand *d, Size bytes) {
    Needs needs = {TWICE, d->front_doubles + d->input_doubles};
    for (const Component *c = d->plan->components; c < d->plan->components + d->plan->count; c++) {
        Size passing = MAX(c->weighing_doubles, writing_doubles(c, d->route, c->count));
        needs.gap_doubles = MAX(needs.gap_doubles, c->lasting_doubles + passing);
    }
    needs.gap_doubles += d->task_doubles + PRODUCT_DOUBLES;
    needs.bytes = bytes_with_sites(d, needs);
    Size spare_bytes = MAX(0, bytes - needs.bytes) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    needs.gap_doubles += spare_bytes / 8, needs.bytes += spare_bytes;
    return needs;
}

INLINE bool is_large_gate(Needs direct) { return direct.lasting_doubles >= IN_PLACE_FROM || forced_manner; }

/* The old sites are gone by the second stage of a spread gate's part, so it cannot go TWICE. */
static Needs needs_of_part(const Demand *d) {
    Needs direct = needs_directly(d), in_place = needs_in_place(d, direct);
    direct.bytes = bytes_with_sites(d, direct);
    return is_large_gate(direct) && (in_place.bytes < direct.bytes || forced_manner) ? in_place : direct;
}

INLINE Size widest_sheaf(const Component *c, Size slice_count) {
    return MIN(c->count, DIVIDE_UP(c->count, slice_count * STRIP_COLUMNS) * STRIP_COLUMNS);
}

/* A slice keeps its matrix and its real eigenvectors from sheaf to sheaf, and may come to write all of them. */
static Needs needs_of_slice(const Demand *d, Size slice_count) {
    const Component *c = d->plan->components;
    Needs needs = needs_directly(d);
    Size of_sheaf = side_of(c) + writing_doubles(c, d->route, widest_sheaf(c, slice_count));
    needs.gap_doubles = MAX(needs.gap_doubles, eigenvectors_doubles(c->columns, c->count) + of_sheaf);
    needs.bytes = bytes_with_sites(d, needs);
    return needs;
}

/* Claim the memory of the quickest manner, or else go in one that needs less. False if none can be had. */
static bool claim_needs(const Demand *d, Needs *chosen) {
    Needs direct = *chosen = needs_directly(d);
    bool is_large = is_large_gate(direct);
    if (!is_large && is_granted(UNLIMITED_BYTES / 2)) return true; /* As in the loop over small gates. */
    chosen->bytes = direct.bytes = bytes_with_sites(d, direct);
    if (!is_large && is_granted(direct.bytes)) return true;
    Needs in_place = needs_in_place(d, direct), twice = needs_twice(d, 0);
    Needs lesser = in_place.bytes < direct.bytes ? in_place : direct;
    if (is_large) *chosen = lesser;
    if (forced_manner) *chosen = lesser = twice = forced_manner == TWICE ? twice : in_place;
    Size granted = claim(MIN(lesser.bytes, twice.bytes), chosen->bytes);
    if (granted < chosen->bytes) *chosen = granted >= lesser.bytes ? lesser : needs_twice(d, granted);
    return chosen->bytes <= granted;
}
