/* A bond's true Schmidt weights, from its two environments. See environment.py.
 *
 * They are the eigenvalues of L R, and so of U L U† if R = U† U. The factor U is upper triangular, and mixes
 * into each state only lighter ones. So U L U† is graded as L is (split.c), which spares the small weights. */

#define FACTORED_ROWS 48 /* These are factored one by one, and then taken from the rest in one product. */
#define WEIGHED_ROWS 192 /* Of U L U†, at a time. Their products leave out the zeros on the left of them. */
#define SMALL_SECTOR 1024 /* Up to this size, all but a sector's two matrices lie in its task's scratch. */

typedef struct {
    Matrix left, right; /* The environments' blocks in one sector. */
    double *weights;
    Work work; /* Of `own_sector_doubles`. */
    bool is_singular; /* Then R has no such factor, and no weights were found. */
} WeighedSector;

INLINE Size reduction_doubles(Size n); /* In needs.c. */
INLINE Size reducing_doubles(Size n);

INLINE Size weighing_task_doubles(Size n) { return 64 * n + 32768; }
INLINE Size passing_doubles(Size n) {
    Size of_one_stage = MAX(reducing_doubles(n), matrix_doubles(MIN(n, WEIGHED_ROWS), n));
    return of_one_stage + 16 * n + weighing_task_doubles(n);
}
INLINE Size own_sector_doubles(Size n) {
    Size passing = n > SMALL_SECTOR ? passing_doubles(n) + PRODUCT_DOUBLES : 0;
    return ROUND_UP(matrix_doubles(n, n) + reduction_doubles(n) + 10 * (n + 48) + passing, 8);
}

/* Cholesky's factorisation, in place. Returns false if the matrix is not positive definite. */
static bool factor_upper(Work work, Matrix u) {
    for (Size n = u.rows, top = 0; top < n; top += FACTORED_ROWS) {
        Size bottom = MIN(n, top + FACTORED_ROWS);
        for (Size i = top; i < bottom; i++) {
            Real pivot = *at(u, i, i).re;
            if (!(pivot > 0)) return false;
            clear(i, at(u, i, 0)), *at(u, i, i).im = 0;
            scale_into(n - i, at(u, i, i), 1 / sqrt(pivot), at(u, i, i));
            for (Size j = i + 1; j < bottom; j++)
                add_to(n - j, at(u, j, j), scaled(bar(get(at(u, i, j), 0)), -1), at(u, i, j));
        }
        if (bottom == n) break;
        Matrix done = block(u, top, bottom, bottom - top, n - bottom);
        Matrix rest = block(u, bottom, bottom, n - bottom, n - bottom);
        multiply(work, rest, SUBTRACT | UPPER, adjoint(done), done);
    }
    return true;
}

static void weigh_sector_task(Work work, void *input, Size index) {
    WeighedSector *sector = (WeighedSector *)input + index;
    Size n = sector->left.rows;
    Work kept = sector->work;
    Matrix u = take_matrix(&kept, n, n), graded = take_hermitian(&kept, n);
    if (n > SMALL_SECTOR) work = take_work(&kept, passing_doubles(n) + PRODUCT_DOUBLES);
    work.may_share = kept.may_share;
    copy(work, u, 1, sector->right);
    if ((sector->is_singular = !factor_upper(work, u))) return;
    for (Size top = 0; top < n; top += WEIGHED_ROWS) {
        Work own = work;
        Size rest = n - top, rows = MIN(WEIGHED_ROWS, rest);
        Matrix half = take_matrix(&own, rows, rest), corner = block(u, top, top, rest, rest);
        multiply(own, half, SET, block(corner, 0, 0, rows, rest), block(sector->left, top, top, rest, rest));
        multiply(own, block(graded, top, top, rows, rest), UPPER, half, adjoint(corner));
    }
    /* If the matrix is zero this finds nothing, and the weights stay 0. */
    weights_by_gram(&kept, &work, &(Split){.weights = sector->weights, .count = n}, graded);
}
