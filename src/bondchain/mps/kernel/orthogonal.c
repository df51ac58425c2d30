/* Gram-Schmidt, for a batch of rows at a time, so that most of it is matrix products. Batches are tasks in a
 * pipeline: each is cleared of the rows that are finished, while those just before it are still under way. */

typedef struct Batches {
    Matrix rows;
    Size size;
    bool (*make)(Work work, struct Batches *b, Size start, Size stop);
    const double *values; /* With these, the rows are real eigenvectors of `t`. Only close ones are compared. */
    const Tridiagonal *t;
    const double *noise;
    _Atomic Size finished, failures;
} Batches;

/* One pass of Gram-Schmidt. Returns whether so little cancelled that a second is not needed. */
static bool project_out(Work work, Batches *b, Size start, Size stop) {
    const double *values = b->values, close = values ? b->t->close : 0;
    Matrix rows = b->rows, these = block(rows, start, 0, stop - start, rows.columns);
    Size n = rows.columns, near = values ? start : 0;
    Real *weights = take(&work, stop - start), imaginary = values ? 0 : 1;
    for (Size j = start; j < stop; j++) weights[j - start] = squared_norm(n, at(rows, j, 0));
    while (near > 0 && values[near - 1] - values[start] < close) near--;
    for (Size count; start - near >= 16; near += count) { /* Two thirds of what is left at a time. */
        count = start - near - (start - near) / (3 * 32) * 32;
        Work rest = work;
        Matrix earlier = block(rows, near, 0, count, n), overlaps = take_matrix(&rest, count, these.rows);
        await(&b->finished, near + count);
        multiply(rest, overlaps, SET, conjugated(earlier), transposed(these));
        overlaps.sign = imaginary;
        multiply(rest, these, SUBTRACT, transposed(overlaps), earlier);
    }
    await(&b->finished, start);
    bool is_clean = true;
    for (Size j = start; j < stop; j++) {
        Row x = at(rows, j, 0);
        while (values && values[near] - values[j] >= close) near++;
        for (Size i = near; i < j; i++) {
            Complex overlap = dot(n, at(rows, i, 0), x);
            add_to(n, x, (Complex){-overlap.re, -overlap.im * imaginary}, at(rows, i, 0));
        }
        Real weight = squared_norm(n, x);
        is_clean &= weight > 0.5 * weights[j - start];
        scale_into(n, x, 1 / sqrt(weight), x);
    }
    return is_clean;
}

/* Make rows start..stop orthonormal, and orthogonal to those before. */
static bool orthonormalise(Work work, Batches *b, Size start, Size stop) {
    return project_out(work, b, start, stop) || project_out(work, b, start, stop);
}

static void batch_task(Work work, void *job, Size index) {
    Batches *b = job;
    Size start = index * b->size, stop = MIN(start + b->size, b->rows.rows);
    if (!b->failures && !b->make(work, b, start, stop)) b->failures++;
    await(&b->finished, start), b->finished = stop;
}

static bool in_batches(Work work, Batches b) {
    share(work, DIVIDE_UP(b.rows.rows, b.size), batch_task, &b);
    return !b.failures;
}
