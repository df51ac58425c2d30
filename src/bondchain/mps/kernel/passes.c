/* Passes over a matrix that take one step for each entry. They are a hundredth of a gate on one thread, and
 * would be a third of it on 32. So threads share them, by rows or by columns: whichever splits no sum. */

#define PASS_COLUMNS (8 * LANES) /* A thread takes a multiple of so many. */

typedef struct {
    Matrix m, source;
    const double *factors;
    double *sums;
    const Size *order;
    Size first_moved;
} Pass; /* What one of them needs. */

INLINE void by_rows(Work work, RangeTask *task, Pass p) {
    share_range(work, p.m.rows, 1, p.m.columns, task, &p);
}
INLINE void by_columns(Work work, RangeTask *task, Pass p) {
    share_range(work, p.m.columns, PASS_COLUMNS, p.m.rows, task, &p);
}

INLINE void weigh_some_rows(Work work, void *input, Size start, Size stop) {
    const Pass *p = input;
    for (Size i = start; i < stop; i++) p->sums[i] = squared_norm(p->m.columns, at(p->m, i, 0));
}

/* The squared norm of each row. */
INLINE void find_row_norms(Work work, double *squares, Matrix m) {
    by_rows(work, weigh_some_rows, (Pass){m, .sums = squares});
}

static void weigh_some_columns(Work work, void *input, Size start, Size stop) {
    const Pass *p = input;
    double *weights = p->sums;
    memset(weights + start, 0, (stop - start) * sizeof(double));
    for (Size i = p->m.rows - 1; i >= 0; i--) {
        Row x = at(p->m, i, 0);
        double weight = p->factors ? p->factors[i] : 1;
        for (Size j = start; j < stop; j++)
            weights[j] += weight * ((double)x.re[j] * x.re[j] + (double)x.im[j] * x.im[j]);
    }
}

static void weigh_columns(Work work, double *weights, Matrix m, const double *row_weights) {
    by_columns(work, weigh_some_columns, (Pass){m, .factors = row_weights, .sums = weights});
}

static void scale_columns_in_rows(Work work, void *input, Size start, Size stop) {
    Pass p = *(Pass *)input;
    for (Size i = start; i < stop; i++) {
        Row x = at(p.m, i, 0);
        for (Size j = 0; j < p.m.columns; j++) x.re[j] *= p.factors[j], x.im[j] *= p.factors[j];
    }
}

static void scale_columns(Work work, Matrix m, const double *factors) {
    by_rows(work, scale_columns_in_rows, (Pass){m, .factors = factors});
}

static void scale_upper_rows(Work work, void *input, Size start, Size stop) {
    const Pass *p = input;
    for (Size j = start; j < stop; j++)
        scale_into(p->m.rows - j, at(p->m, j, j), *p->factors, at(p->m, j, j));
}

static void scale_upper_half(Work work, Matrix m, double factor) {
    by_rows(work, scale_upper_rows, (Pass){m, .factors = &factor});
}

static void copy_some_weighted(Work work, void *input, Size start, Size stop) {
    const Pass *p = input;
    for (Size to = start; to < stop; to++) {
        Size i = p->order ? p->order[to] : to;
        scale_into(p->m.columns, at(p->m, to, 0), sqrt(p->factors[i]), at(p->source, i, 0));
    }
}

/* Each row times the root of its weight, in this order unless that is NULL. */
static void copy_weighted(Work work, Matrix to, Matrix source, const double *row_weights, const Size *order) {
    by_rows(work, copy_some_weighted, (Pass){to, source, row_weights, .order = order});
}

static void reorder_columns_in_rows(Work work, void *input, Size start, Size stop) {
    Pass p = *(Pass *)input;
    Size n = p.m.columns;
    Row before = take_row(&work, n);
    for (Size i = start; i < stop; i++) {
        scale_into(n, before, 1, at(p.m, i, 0));
        for (Size j = p.first_moved; j < n; j++) set(at(p.m, i, 0), j, get(before, p.order[j]));
    }
}

/* Column j becomes what column `origins[j]` was. */
static void reorder_columns(Work work, Matrix m, const Size *origins) {
    Pass p = {m, .order = origins};
    while (p.first_moved < m.columns && origins[p.first_moved] == p.first_moved) p.first_moved++;
    if (p.first_moved < m.columns) by_rows(work, reorder_columns_in_rows, p);
}

static void send_rows_in_columns(Work work, void *input, Size start, Size stop) {
    Pass p = *(Pass *)input;
    Size n = stop - start;
    Size *places = memcpy(take_doubles(&work, p.m.rows), p.order, p.m.rows * sizeof(Size));
    Row other = take_row(&work, n);
    for (Size j = 0, to; j < p.m.rows; j++)
        while ((to = places[j]) != j) {
            Row here = at(p.m, j, start), there = at(p.m, to, start);
            scale_into(n, other, 1, there), scale_into(n, there, 1, here), scale_into(n, here, 1, other);
            places[j] = places[to], places[to] = to;
        }
}

/* Row j goes to `places[j]`. */
static void send_rows(Work work, Matrix m, const Size *places) {
    by_columns(work, send_rows_in_columns, (Pass){m, .order = places});
}

/* The sum of a matrix's rows, each times a factor that is found from that row. */
typedef struct RowSum {
    Matrix m;
    Complex (*find_factor)(const void *input, Size i, Row row);
    const void *input;
    Row sum, factors, part;
} RowSum;

static void find_some_factors(Work work, void *input, Size start, Size stop) {
    const RowSum *s = input;
    for (Size i = start; i < stop; i++) set(s->factors, i, s->find_factor(s->input, i, at(s->m, i, 0)));
}

#define ROWS_PER_SUM 64 /* Equal rows round alike, so one long sum would be off in proportion to its length. */

INLINE void add_rows_between(const RowSum *s, Size start, Size stop, bool has_factors) {
    Row part = from(s->part, start);
    for (Size top = 0, n = stop - start; top < s->m.rows; top += ROWS_PER_SUM) {
        memset(part.re, 0, n * sizeof *part.re), memset(part.im, 0, n * sizeof *part.im);
        for (Size i = top; i < MIN(s->m.rows, top + ROWS_PER_SUM); i++) {
            Complex factor = has_factors ? get(s->factors, i) : s->find_factor(s->input, i, at(s->m, i, 0));
            add_to(n, part, factor, at(s->m, i, start));
        }
        add_to(n, from(s->sum, start), (Complex){1, 0}, part);
    }
}

static void add_rows_in_columns(Work work, void *input, Size start, Size stop) {
    add_rows_between(input, start, stop, true);
}

/* Threads read the matrix twice, and one alone reads it once. The bits are the same. */
INLINE void add_rows(Work work, RowSum s) {
    s.part = take_row(&work, s.m.columns);
    if (!is_pass_cut(work, s.m.rows * s.m.columns)) return add_rows_between(&s, 0, s.m.columns, false);
    RowSum shared = s;
    shared.factors = take_row(&work, s.m.rows);
    share_range(work, s.m.rows, 1, s.m.columns, find_some_factors, &shared);
    share_range(work, s.m.columns, PASS_COLUMNS, s.m.rows, add_rows_in_columns, &shared);
}
