/* Reduction in two stages, for matrices beyond the cache (Bischof, Lang and Sun 2000): first to a band, by
 * matrix products that threads can share, and then to a tridiagonal matrix, by chasing bulges down the band.
 */
#include "kernel.h"

#define SLAB 128

typedef struct {
    Matrix h, u, u_columns, y;
} HermitianProduct;

/* One slab of the columns of y = u h, where only the upper half of h is stored. */
static void slab_task(Work work, void *job, Size index) {
    const HermitianProduct *p = job;
    Size start = index * SLAB, width = MIN(SLAB, p->h.rows - start), stop = start + width,
         rest = p->h.rows - stop;
    Matrix y = block(p->y, 0, start, p->y.rows, width), turned = take_matrix(&work, width, y.rows);
    for (Size i = start; i < stop; i++) {
        for (Size j = start; j < i; j++) set(at(p->h, i, j), 0, bar(get(at(p->h, j, i), 0)));
        *at(p->h, i, i).im = 0;
    }
    if (rest) {
        multiply(work, turned, SET, conjugated(block(p->h, start, stop, width, rest)),
                 block(p->u_columns, stop, 0, rest, y.rows));
        copy(work, y, 1, transposed(turned));
    }
    multiply(work, y, rest ? ADD : SET, block(p->u, 0, 0, y.rows, stop), block(p->h, 0, start, stop, width));
}

/* Reflect H from both sides by the rows of `u`, first to last: H -= u w† + w u† for each. */
static void reflect_both_sides(Work work, Matrix h, Matrix u) {
    Size n = h.rows, count = u.rows;
    Matrix uwu = take_matrix(&work, 3 * count, n), w = block(uwu, count, 0, count, n);
    Matrix u_columns = take_matrix(&work, n, count);
    copy(work, u_columns, 1, transposed(u));
    share(work, DIVIDE_UP(n, SLAB), slab_task, &(HermitianProduct){h, u, u_columns, w});
    for (Size j = 0; j < count; j++) {
        Row uj = at(u, j, 0), wj = at(w, j, 0);
        for (Size i = 0; i < j; i++) {
            add_to(n, wj, scaled(dot(n, at(w, i, 0), uj), -1), at(u, i, 0));
            add_to(n, wj, scaled(dot(n, at(u, i, 0), uj), -1), at(w, i, 0));
        }
        add_to(n, wj, (Complex){-dot(n, uj, wj).re / 2, 0}, uj);
        scale_into(n, at(uwu, j, 0), 1, uj), scale_into(n, at(uwu, 2 * count + j, 0), 1, uj);
    }
    multiply(work, h, SUBTRACT | UPPER, adjoint(block(uwu, count, 0, 2 * count, n)),
             block(uwu, 0, 0, 2 * count, n));
}

static void reduce_to_band(Work work, Matrix h, Matrix band) {
    Size n = h.rows;
    for (Size top = 0; top < n; top += BAND) {
        Size corner = top + BAND, rest = n - corner;
        for (Size j = top; j < MIN(corner, n); j++) {
            Size start = j + BAND, length = n - start;
            if (length > 0) {
                Row u = at(h, j, start);
                set(at(band, j, start), 0, make_reflector(length, u));
                for (Size later = j + 1; later < corner; later++)
                    add_to(length, at(h, later, start), scaled(dot(length, u, at(h, later, start)), -1), u);
            }
            for (Size i = j; i < MIN(start, n); i++) {
                set(at(band, j, i), 0, get(at(h, j, i), 0)), set(at(band, i, j), 0, bar(get(at(h, j, i), 0)));
                set(at(h, j, i), 0, (Complex){0, 0});
            }
            *at(band, j, j).im = 0;
        }
        if (rest > 0)
            reflect_both_sides(work, block(h, corner, corner, rest, rest),
                               block(h, top, corner, MIN(BAND, rest), rest));
    }
}

/* The reflector that each sweep makes `level` steps down the band. They lie end to end, with zeros between.
 */
Matrix bulge_chain(const Reduction *r, Size level) {
    Size count = r->n - 1 - level * BAND, before = level * (r->n - 1) - level * (level - 1) / 2 * BAND;
    return (Matrix){from(r->bulges, 1 + before * (BAND + 1)), count, count, BAND, 1, 1};
}

/* Clear `column` below row `start`, which leaves a bulge BAND rows further down. */
static void chase(Matrix band, Size column, Size start, Row u) {
    Row x = at(band, column, start);
    scale_into(BAND, u, 1, x), clear(BAND, x);
    set(x, 0, make_reflector(BAND, u)), set(u, BAND, (Complex){0, 0});
    for (Size j = column + 1; j < start; j++)
        add_to(BAND, at(band, j, start), scaled(dot(BAND, u, at(band, j, start)), -1), u);

    /* The block on the diagonal is kept whole. Only its last column is new since the sweep before. */
    Size last = start + BAND - 1;
    for (Size j = start; j < last; j++) set(at(band, last, j), 0, bar(get(at(band, j, last), 0)));
    Real re[2 * BAND] = {0}, im[2 * BAND] = {0};
    Row w = {re, im};
    for (Size j = 0; j < BAND; j++) add_to(2 * BAND, w, get(u, j), at(band, start + j, start));
    add_to(BAND, w, (Complex){-dot(BAND, u, w).re / 2, 0}, u);
    for (Size j = 0; j < BAND; j++) {
        add_to(2 * BAND, at(band, start + j, start), scaled(bar(get(u, j)), -1), w);
        add_to(BAND, at(band, start + j, start), scaled(bar(get(w, j)), -1), u);
    }
}

void reduce_in_two_stages(Work *kept, Reduction *r) {
    Size n = r->n, levels = DIVIDE_UP(n - 1, BAND), width = 3 * BAND + LANES;
    r->bulges = take_row(kept, 1 + (levels * (n - 1) - levels * (levels - 1) / 2 * BAND) * (BAND + 1));
    set(r->bulges, 0, (Complex){0, 0});

    /* Column j of H, from BAND above the diagonal to twice that below, with zeros beyond the matrix. */
    Work work = *kept;
    Row storage = take_row(&work, (n + BAND) * (width + 1));
    clear((n + BAND) * (width + 1), storage);
    Matrix band = {from(storage, BAND), n, n, width, 1, 1};

    reduce_to_band(work, r->reflectors, band);
    for (Size sweep = 0; sweep < n - 1; sweep++) {
        for (Size level = 0, start = sweep + 1; start < n; level++, start += BAND)
            chase(band, level ? start - BAND : sweep, start, at(bulge_chain(r, level), sweep, sweep));
        set(r->phases, sweep + 1, get(at(band, sweep, sweep + 1), 0));
    }
    for (Size j = 0; j < n; j++) r->t.diagonal[j] = *at(band, j, j).re;
}
