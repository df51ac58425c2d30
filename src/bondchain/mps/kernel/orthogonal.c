/* Gram-Schmidt, for a batch of rows at a time, so that most of it is matrix products. */

/* One pass of Gram-Schmidt. Returns whether so little cancelled that a second is not needed. */
static bool project_out(Work work, Matrix rows, Size start, Size stop) {
    Size n = rows.columns, near = 0;
    Real *weights = take(&work, stop - start);
    for (Size j = start; j < stop; j++) weights[j - start] = squared_norm(n, at(rows, j, 0));
    if (start >= 16) {
        Matrix earlier = block(rows, 0, 0, start, n);
        Matrix these = block(rows, start, 0, stop - start, n);
        Matrix overlaps = take_matrix(&work, earlier.rows, these.rows);
        multiply(work, overlaps, SET, conjugated(earlier), transposed(these));
        multiply(work, these, SUBTRACT, transposed(overlaps), earlier);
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
        for (Size j = MAX(start, i + 1); j < stop; j++) {
            Complex overlap = dot(n, x, at(rows, j, 0));
            add_to(n, at(rows, j, 0), (Complex){-overlap.re, -overlap.im}, x);
        }
    }
    return is_clean;
}

/* Make rows start..end orthonormal, and orthogonal to those before. */
static bool orthonormalise(Work work, Matrix rows, Size start, Size end) {
    return project_out(work, rows, start, end) || project_out(work, rows, start, end);
}
