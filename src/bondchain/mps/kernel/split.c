/* The leading right singular vectors of a matrix, and their check: by its Gram matrix, by several of those
 * where one would blur too much, or by rotations if it has only a few rows or all else has failed.
 *
 * What must last until the vectors are found is taken from `kept`, and all else from `work`. The two may be
 * the same. needs.c says how much is taken from each. */

#define PROBE_TOLERANCE 1e-11
#define SINGLE_PROBE_TOLERANCE 1e-5
#define ROTATIONS_UNTIL 5 /* Rows. Beyond, the Gram matrix is quicker. */
#define MAX_SWEEPS 60
#define GRAM_RESOLUTION 1e-14 /* Rounding blurs smaller shares of the weight in a Gram matrix. */
#define LEVEL_SPAN 1e-9       /* From the largest weight of a level to its smallest. */
#define ROUNDING_SHARE 2e-30  /* Of the weight, for each column: what rounding leaves after a subtraction. */

extern int spoiled_routes; /* For tests: so many of the first routes give wrong vectors. */

/* The strips of a large component's vectors can be dealt out in turn to `count` sheaves. See sheaves.c. */
typedef struct {
    Size index, count;
} Slice;

/* Which of all those vectors is this one of a sheaf. */
INLINE Size whole_column(Slice s, Size j) {
    return (j / STRIP_COLUMNS * s.count + s.index) * STRIP_COLUMNS + j % STRIP_COLUMNS;
}

/* The factorisation of one matrix. It takes two steps, as all of a gate's matrices are truncated together. */
typedef struct {
    Matrix matrix;
    double *row_weights, weight;
    Size *origins; /* If the columns have been sorted, where each of them was. */

    double *weights, rest; /* The leading squared singular values, descending, and the sum of the others. */
    Size count;
    Matrix vectors; /* conj(V). */
    Matrix left;    /* The matrix times V. */

    bool is_by_gram; /* Then the vectors are yet to be found, from what follows. */
    Reduction reduction;
    double *eigenvalues;
    Matrix wide; /* If this has rows, it has the same weights and vectors, and its other side was reduced. */
    Matrix gram; /* Of a matrix that is not wide. Slices may have filled it beforehand. */
    const Real *early;            /* Its first vectors, if a part has found them before the choice. */
    Size early_count, early_down; /* These three and the next are for sheaves.c. */
    bool is_sheaf;                /* It has only some of the kept vectors. */
} Split;

/* A Gram matrix whose diagonal descends is *graded*, and Householder's reduction then blurs each eigenvalue
 * only by rounding at about its own scale. Single precision needs that, or it would lose all below 1e-7. */
static Size *heaviest_first(Work *work, const double *weights, Size n) {
    Size *order = (Size *)take_doubles(work, n);
    for (Size i = 0; i < n; i++) { /* Sorting by insertion is nothing beside a gate's n³ steps. */
        Size place = i;
        for (; place > 0 && weights[order[place - 1]] < weights[i]; place--) order[place] = order[place - 1];
        order[place] = i;
    }
    return order;
}

/* Put the heaviest columns first. Returns where each of them was. */
static Size *sort_columns(Work *work, Matrix m, const double *row_weights) {
    Size n = m.columns;
    double *unsorted = take_doubles(work, n);
    weigh_columns(*work, unsorted, m, row_weights);
    Size *origins = heaviest_first(work, unsorted, n);
    reorder_columns(*work, m, origins);
    return origins;
}

/* Tridiagonalise a Gram matrix, and find its leading eigenvalues. */
static bool weights_by_gram(Work *kept, const Work *work, Split *s, Matrix gram) {
    Size n = gram.rows, known = n <= 16 ? n : MIN(n, s->count);
    Tridiagonal t = (s->reduction = tridiagonalise(kept, work, gram)).t;
    double bound = 0, total = 0, *values = s->eigenvalues = take_doubles(kept, n);
    for (Size i = 0; i < n; i++)
        bound = MAX(bound, t.diagonal[i] + t.off_diagonal[i] + t.off_diagonal[i + 1]);
    if (!(bound > 0)) return false;
    for (Size i = n - 1; i >= 0; i--) {
        t.diagonal[i] /= bound, t.off_diagonal[i] /= bound;
        total += t.diagonal[i];
    }

    /* What lies beyond the cap is the trace less the rest, unless that would be mostly rounding. */
    double rest = total;
    find_eigenvalues(*work, &t, 0, known, values);
    for (Size i = 0; i < known; i++) rest -= values[i];
    if (known == n || rest < 1e3 * GRAM_RESOLUTION * total) {
        if (known < n) find_eigenvalues(*work, &t, known, n, values);
        known = n, rest = 0;
    }
    s->count = MIN(s->count, n), s->is_by_gram = true;
    while (known > s->count) rest += values[--known];
    for (Size i = 0; i < s->count; i++) s->weights[i] = values[i] * bound;
    s->rest = rest * bound;
    return true;
}

INLINE Panels take_panels(Work *work, Size rows, Size columns) {
    Size count = DIVIDE_UP(columns, PANEL_WIDTH), height = panel_height(rows);
    Panels z = {take_doubles(work, count * height * PANEL_WIDTH), height};
    return z.reach = (Size *)take_doubles(work, count), z;
}

INLINE Panels panels_from(Panels z, Size column) {
    return (Panels){panel_at(z, column / PANEL_WIDTH), z.height, z.reach + column / PANEL_WIDTH};
}

/* Find only those eigenvectors that are kept. */
static bool vectors_by_gram(Work work, const Split *s, Matrix vectors) {
    Size n = vectors.rows, kept = vectors.columns, early = s->early_count;
    Panels z = take_panels(&work, n, kept);
    if (!find_eigenvectors(work, &s->reduction.t, s->eigenvalues, 0, kept, z)) return false;
    if (early) copy(work, block(vectors, 0, 0, n, early), 1, view(s->early, 0, n, early, s->early_down));
    if (early < kept) transform_back(work, &s->reduction, panels_from(z, early), block(vectors, 0, early, n, kept - early));
    return true;
}

/* A matrix's left vectors U give Σ V† = U† matrix. Append those to the first `known` of the rows of V†. */
static bool append_right_vectors(Work work, const Split *s, Matrix rows, Size known) {
    Size count = rows.rows - known;
    Matrix other = take_matrix(&work, s->wide.rows, count);
    if (!vectors_by_gram(work, s, other)) return false;
    multiply(work, block(rows, known, 0, count, rows.columns), SET, transposed(other), s->wide);
    for (Size start = known; start < rows.rows; start += 32)
        if (!orthonormalise(work, rows, start, MIN(start + 32, rows.rows))) return false;
    return true;
}

/* A wide matrix has the smaller Gram matrix on its other side. */
INLINE bool is_wide(Size rows, Size columns) { return 4 * rows <= 3 * columns; }

static bool weights_of_wide(Work *kept, const Work *work, Split *s) {
    Matrix gram = take_hermitian(kept, s->wide.rows);
    multiply(*work, gram, UPPER, s->wide, adjoint(s->wide));
    return weights_by_gram(kept, work, s, gram);
}

static bool vectors_of_wide(Work work, const Split *s) {
    Matrix rows = take_matrix(&work, s->vectors.columns, s->wide.columns);
    if (!append_right_vectors(work, s, rows, 0)) return false;
    copy(work, s->vectors, 1, transposed(rows));
    return true;
}

static Matrix weighted_copy(Work *work, const Split *s) {
    Matrix weighted = take_matrix(work, s->matrix.rows, s->matrix.columns);
    Size *order = IS_SINGLE ? heaviest_first(work, s->row_weights, weighted.rows) : NULL;
    copy_weighted(*work, weighted, s->matrix, s->row_weights, order);
    return weighted;
}

static void begin_gram(Work *kept, Split *s) {
    if (IS_SINGLE) s->origins = sort_columns(kept, s->matrix, s->row_weights);
    s->gram = take_hermitian(kept, s->matrix.columns);
}

/* Some rows of the Gram matrix. With PACKED, they have the bits of the whole of a large one. */
INLINE void fill_gram(Work work, const Split *s, Size top, Size rows, int how) {
    Size m = s->matrix.rows, rest = s->matrix.columns - top;
    run(work, block(s->gram, top, top, rows, rest), UPPER | how, adjoint(block(s->matrix, 0, top, m, rows)),
        block(s->matrix, 0, top, m, rest), s->row_weights);
}

static bool weights_of_smaller_side(Work *kept, const Work *work, Split *s) {
    if (is_wide(s->matrix.rows, s->matrix.columns))
        return s->wide = weighted_copy(kept, s), weights_of_wide(kept, work, s);
    if (!s->gram.rows) begin_gram(kept, s), fill_gram(*work, s, 0, s->matrix.columns, SET);
    return weights_by_gram(kept, work, s, s->gram);
}

/* Turn two rows until they are orthogonal, with the heavier one first. Returns whether they were already. */
INLINE bool rotate_apart(Size n, Row x, Row y, double *x_weight, double *y_weight, double negligible,
                         double tolerance) {
    Complex overlap = dot(n, x, y);
    double heavy = MAX(*x_weight, *y_weight), light = MIN(*x_weight, *y_weight), gap = (heavy - light) / 2;
    double square = overlap.re * overlap.re + overlap.im * overlap.im;
    bool is_in_order = *x_weight >= *y_weight;
    bool is_apart = square <= tolerance * tolerance * heavy * light || light <= negligible;
    if (is_apart && (is_in_order || gap < tolerance * heavy || heavy <= negligible)) return true;
    double lever = gap + sqrt(gap * gap + square), norm = 1 / sqrt(lever * lever + square);
    Vec cosine = splat(lever * norm);
    Pack sine = spread(scaled(is_in_order ? overlap : bar(overlap), norm));
    for (Size j = 0; j < n; j += WIDTH) {
        Pack u = load(is_in_order ? x : y, j), v = load(is_in_order ? y : x, j);
        store(x, j, plus_bar((Pack){cosine * u.re, cosine * u.im}, sine, v));
        store(y, j, minus((Pack){cosine * v.re, cosine * v.im}, sine, u));
    }
    *x_weight = heavy + square / lever, *y_weight = light - square / lever;
    return false;
}

/* Each rotation changes the lengths of its rows by a rounding, and in a large matrix those add up. The rows'
 * directions stay good, so the matrix itself can say what the heavy ones weigh. */
static void weigh_again(const Split *s, Matrix rows, double *weights) {
    for (Size j = 0; j < rows.rows && weights[j] > GRAM_RESOLUTION * s->weight; j++) {
        double along = 0;
        count_terms(s->matrix.rows * rows.columns);
        Row row = at(rows, j, 0);
        for (Size i = s->matrix.rows - 1; i >= 0; i--)
            along += s->row_weights[i] * squared_size(dot(rows.columns, row, at(s->matrix, i, 0)));
        double weight = along / weights[j];
        scale_into(rows.columns, row, sqrt(weight / weights[j]), row);
        weights[j] = weight;
    }
}

/* Jacobi's one-sided method, a true SVD: once all rows are orthogonal, they are Σ V†. That checks it too. */
static bool split_by_rotations(Work *kept, Split *s) {
    Matrix rows = weighted_copy(kept, s);
    Size m = rows.rows, n = rows.columns;
    double *weights = s->weights, negligible = 1e-34 * s->weight; /* Such a row is only rounding. */
    for (int sweep = 0, is_done = false; !is_done; sweep++) {
        if (sweep == MAX_SWEEPS) return false;
        for (Size i = 0; i < m; i++) weights[i] = squared_norm(n, at(rows, i, 0));
        double tolerance = 0x1p-51 * MAX(1, sweep - 8); /* Or rounding could keep equal rows turning. */
        is_done = true;
        for (Size sum = 1; sum < 2 * m - 2; sum++) /* Pairs with one sum share no row, and overlap in time. */
            for (Size j = MIN(sum, m - 1), i = sum - j; i < j; i++, j--) {
                if (m > ROTATIONS_UNTIL) count_terms(4 * n);
                is_done &= rotate_apart(n, at(rows, i, 0), at(rows, j, 0), weights + i, weights + j,
                                        negligible, tolerance);
            }
    }
    if (m > ROTATIONS_UNTIL) weigh_again(s, rows, weights);
    while (weights[s->count - 1] <= negligible) s->count--;
    for (Size i = m - 1; i >= s->count; i--) s->rest += weights[i];
    for (Size i = 0; i < s->count; i++) scale_into(n, at(rows, i, 0), 1 / sqrt(weights[i]), at(rows, i, 0));
    s->vectors = transposed(rows);
    return true;
}

/* A Gram matrix resolves only the weights near its largest. So take those, a *level*, subtract them from the
 * matrix itself, and start again on what remains. This is as accurate as an SVD, and threads can share it. */
static bool split_by_levels(Work *kept, Work work, Split *s, double cutoff) {
    Size known = 0, n = s->matrix.columns;
    Matrix rows = take_matrix(kept, s->count, n), remains = weighted_copy(&work, s);
    double negligible = MAX(1e-3 * cutoff, ROUNDING_SHARE * n) * s->weight;
    for (s->rest = s->weight; known < s->count && s->rest > negligible;) {
        Work room = work;
        Split level = {.wide = remains, .weights = s->weights + known, .count = s->count - known};
        if (!weights_of_wide(&room, &room, &level)) return false;
        Size count = 1;
        while (count < level.count && level.weights[count] > LEVEL_SPAN * level.weights[0]) count++;
        if (!append_right_vectors(room, &level, block(rows, 0, 0, known + count, n), known)) return false;

        Matrix found = block(rows, known, 0, count, n), overlaps = take_matrix(&room, remains.rows, count);
        multiply(room, overlaps, SET, remains, adjoint(found));
        multiply(room, remains, SUBTRACT, overlaps, found);
        known += count, s->rest = 0;
        for (Size i = remains.rows - 1; i >= 0; i--) s->rest += squared_norm(n, at(remains, i, 0));
    }
    s->count = known, s->vectors = transposed(rows);
    return true;
}

typedef struct {
    const Split *s;
    Row entries, weighted, mixture, residual;
} Probe;

INLINE Complex probe_vectors(const void *input, Size i, Row row) {
    const Probe *p = input;
    set(p->mixture, i, dot(p->s->vectors.columns, p->entries, row));
    set(p->residual, i, dot(p->s->vectors.columns, p->weighted, row));
    return bar(get(p->mixture, i));
}

INLINE Complex probe_matrix(const void *input, Size i, Row row) {
    const Probe *p = input;
    return scaled(dot(p->s->matrix.columns, row, p->mixture), p->s->row_weights[i]);
}

/* Are the vectors orthonormal eigenvectors of the Gram matrix, as far as one fixed mixture of them can tell?
 * And do the weights that are kept and discarded add up? */
static bool passes_probe(Work work, const Split *s) {
    Matrix z = s->vectors;
    Size n = z.rows, kept = z.columns;
    Row probe = take_row(&work, kept), weighted = take_row(&work, kept), overlaps = take_row(&work, kept);
    Row mixture = take_row(&work, n), residual = take_row(&work, n);
    double total = 0;
    for (Size j = 0; j < kept; j++) {
        Complex entry = {(j * j % 7 - 2.5) / 4, (j * j % 11 - 4.5) / 4};
        set(probe, j, entry);
        set(weighted, j, scaled(entry, -s->weights[j]));
        set(overlaps, j, scaled(entry, -1));
        total += s->weights[j];
    }
    Probe p = {s, probe, weighted, mixture, residual};
    add_rows(work, (RowSum){z, probe_vectors, &p, overlaps});
    add_rows(work, (RowSum){s->matrix, probe_matrix, &p, residual});
    double error = sqrt(squared_norm(n, residual)) / total + sqrt(squared_norm(kept, overlaps));
    for (Size j = kept; j < s->count; j++) total += s->weights[j];
    double imbalance = fabs((total + s->rest) / s->weight - 1);
    double tolerance = IS_SINGLE ? SINGLE_PROBE_TOLERANCE : PROBE_TOLERANCE;
    return error / sqrt(squared_norm(kept, probe)) + imbalance < tolerance;
}

INLINE bool is_tiny(Size rows, Route route) {
    return !IS_SINGLE && route == BY_GRAM && rows <= ROTATIONS_UNTIL;
}

static bool find_weights(Work *kept, Work work, Split *s, Route route, Size cap, double cutoff) {
    s->count = MIN(MIN(s->matrix.rows, s->matrix.columns), cap);
    if (route == BY_ROTATIONS || is_tiny(s->matrix.rows, route)) return split_by_rotations(kept, s);
    return route == BY_GRAM ? weights_of_smaller_side(kept, &work, s)
                            : split_by_levels(kept, work, s, cutoff);
}

/* Vectors that went through single precision come out slightly short, gate after gate. That would add up. */
static void restore_lengths(Work work, Matrix vectors) {
    double *factors = take_doubles(&work, vectors.columns);
    weigh_columns(work, factors, vectors, NULL);
    for (Size j = 0; j < vectors.columns; j++) factors[j] = 1 / sqrt(factors[j]);
    scale_columns(work, vectors, factors);
}

INLINE void finish_vectors(Work work, Matrix vectors, Route route) {
    if (IS_SINGLE) restore_lengths(work, vectors);
    if ((int)route < spoiled_routes) *vectors.first.re += 1e-6;
}

/* Returns false if they fail a check. */
static bool find_vectors(Work *work, Split *s, Route route, Size kept) {
    Matrix found = block(s->vectors, 0, 0, s->matrix.columns, kept);
    if (is_tiny(s->matrix.rows, route)) return s->vectors = found, true;
    s->vectors = take_matrix(work, s->matrix.columns, kept);
    if (!s->is_by_gram) copy(*work, s->vectors, 1, found); /* The probe reads along its rows. */
    if (s->is_by_gram && !(s->wide.rows ? vectors_of_wide(*work, s) : vectors_by_gram(*work, s, s->vectors)))
        return false;
    return finish_vectors(*work, s->vectors, route), passes_probe(*work, s);
}
