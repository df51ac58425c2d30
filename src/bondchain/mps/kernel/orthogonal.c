/* Gram-Schmidt, for a batch of rows at a time, so that most of it is matrix products. */

/* One pass of Gram-Schmidt. Returns whether so little cancelled that a second is not needed. */
static bool project_out(Work work, Matrix rows, const double *values, double close, Size start, Size stop) {
    Size n = rows.columns, near = values ? start : 0;
    Real *weights = take(&work, stop - start), imaginary = values ? 0 : 1;
    for (Size j = start; j < stop; j++) weights[j - start] = squared_norm(n, at(rows, j, 0));
    while (near > 0 && values[near - 1] - values[start] < close) near--;
    if (start - near >= 16) {
        Matrix earlier = block(rows, near, 0, start - near, n);
        Matrix these = block(rows, start, 0, stop - start, n);
        Matrix overlaps = take_matrix(&work, earlier.rows, these.rows);
        multiply(work, overlaps, SET, conjugated(earlier), transposed(these));
        overlaps.sign = imaginary; /* Only packing allows a sign of 0. */
        multiply(work, these, SUBTRACT | (values ? PACKED : 0), transposed(overlaps), earlier);
        near = start;
    }
    bool is_clean = true;
    for (Size i = near; i < stop; i++) { /* In this order, one row's overlaps need not wait for each other. */
        Row x = at(rows, i, 0);
        if (i >= start) {
            Real weight = squared_norm(n, x);
            is_clean &= weight > 0.5 * weights[i - start];
            scale_into(n, x, 1 / sqrt(weight), x);
        }
        for (Size j = MAX(start, i + 1); j < stop && !(values && values[i] - values[j] >= close); j++) {
            Complex overlap = dot(n, x, at(rows, j, 0));
            add_to(n, at(rows, j, 0), (Complex){-overlap.re, -overlap.im * imaginary}, x);
        }
    }
    return is_clean;
}

/* Make rows start..end orthonormal, and orthogonal to those before. With `values`, they are real
 * eigenvectors, and only those whose values are `close` need to be compared. */
static bool orthonormalise(Work work, Matrix rows, const double *values, double close, Size start, Size end) {
    if (project_out(work, rows, values, close, start, end)) return true;
    return project_out(work, rows, values, close, start, end);
}
