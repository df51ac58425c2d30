/* Blocks of a spread site go from its bundles into a tensor: see spread/bundles.py.
 *
 * On the way they get compensation's factors in their own precision, and then the tensor's precision. Those are
 * the roundings of a whole site, with the same flushing of denormals. */

typedef struct {
    const char *source; /* Some rows of a block, or of a slice of one. */
    Size rows, columns, source_down_bytes;
    Size offset, down; /* Of the whole block in the tensor. */
    Size first_row;    /* Among the rows that the bundle has. */
    Slice of_rows, of_columns;
    const double *factors; /* For each row of the whole block, or NULL. */
    bool is_single, is_target_single;
    char *target;
} Span;

#define SCALE_RUN(From, To)                                                                                  \
    for (Size i = 0; i < 2 * count; i++) ((To *)to)[i] = ((const From *)source)[i] * (From)factor

INLINE void place_run(const Span *s, char *to, const char *source, Size count, double factor) {
    if (!s->factors && s->is_single == s->is_target_single)
        memcpy(to, source, count * (s->is_single ? 8 : 16));
    else if (s->is_single && s->is_target_single)
        SCALE_RUN(float, float);
    else if (s->is_single)
        SCALE_RUN(float, double);
    else if (s->is_target_single)
        SCALE_RUN(double, float);
    else
        SCALE_RUN(double, double);
}

static void place_rows(Work work, void *input, Size start, Size stop) {
    const Span *s = input;
    Size run = s->of_columns.count > 1 ? STRIP_COLUMNS : s->columns;
    Size source_size = s->is_single ? 8 : 16, target_size = s->is_target_single ? 8 : 16;
    for (Size i = start; i < stop; i++) {
        Size row = whole_column(s->of_rows, s->first_row + i);
        for (Size j = 0; j < s->columns; j += run)
            place_run(s, s->target + target_size * (s->offset + row * s->down + whole_column(s->of_columns, j)),
                      s->source + i * s->source_down_bytes + j * source_size, MIN(run, s->columns - j),
                      s->factors ? s->factors[row] : 1);
    }
}

static void placing_task(Work work, void *input, Size count) {
    for (Span *s = input; s < (Span *)input + count; s++) share_range(work, s->rows, 1, s->columns, place_rows, s);
}

static Route place_spans(Span *spans, Size count, bool may_share) {
    Work work;
    if (!begin_work(&work, 0, 0, may_share)) return OUT_OF_MEMORY;
    bool is_done = fits(work, placing_task, spans, count);
    return end_work(), is_done ? SUCCESS : OUT_OF_MEMORY;
}

/* Does it lie within a tensor of so many entries, and within so many factors? */
static bool is_span_inside(const Span *s, Size entry_count, Size factor_count) {
    Size last_row = whole_column(s->of_rows, s->first_row + s->rows - 1);
    bool is_forward = MIN(MIN(s->offset, s->down), MIN(s->first_row, MIN(s->of_rows.index, s->of_columns.index))) >= 0;
    if (!is_forward || MIN(MIN(s->rows, s->columns), MIN(s->of_rows.count, s->of_columns.count)) < 1) return false;
    return s->offset + last_row * s->down + whole_column(s->of_columns, s->columns - 1) < entry_count &&
           (!s->factors || last_row < factor_count);
}
