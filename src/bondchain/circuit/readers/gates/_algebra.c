/* Decompositions of complex matrices by plane rotations. algebra.py checks the shapes and explains the use.
 *
 * Only +, -, *, / and sqrt are used, in a fixed order, so every processor gives the same bits.
 * Matrices are stored row by row.
 */
#define _GNU_SOURCE
#include <complex.h>
#include <float.h>
#include <math.h>
#include <stdbool.h>
#include <stdint.h>

typedef double complex number;

#define TINY_SQUARE 1e-60 /* Entries are at most about 1, so nothing this small matters. */
#define SHORT_SQUARE 1e-40 /* Of a row that has no direction worth keeping, as in algebra.py. */
#define MOST_SWEEPS 100
#define LONGEST_SUM 16

/* The unitary [[a, b], [-conj(b), conj(a)]]. */
typedef struct {
    number a, b;
} rotation;

/* Of two rows x and y: their squared lengths, and their inner product. */
typedef struct {
    double xx, yy;
    number overlap;
} products;

static double square(number z) { return creal(z) * creal(z) + cimag(z) * cimag(z); }

static number root(number z) {
    double larger = sqrt((sqrt(square(z)) + fabs(creal(z))) / 2);
    if (larger == 0) return 0;
    double other = cimag(z) / (2 * larger);
    return creal(z) >= 0 ? CMPLX(larger, other) : CMPLX(other, larger);
}

/* The rotation that takes (kept, cleared) to (their length, 0). */
static rotation clearing(number kept, number cleared) {
    double sum = square(kept) + square(cleared), length = sqrt(sum);
    return sum < TINY_SQUARE ? (rotation){1, 0} : (rotation){conj(kept) / length, conj(cleared) / length};
}

static void rotate(rotation by, number *first, number *second, int64_t count, int64_t stride) {
    for (int64_t at = 0; at < count * stride; at += stride) {
        number x = first[at], y = second[at];
        first[at] = by.a * x + by.b * y;
        second[at] = conj(by.a) * y - conj(by.b) * x;
    }
}

/* `out` begins as 0. */
void multiply(const number *left, const number *right, number *restrict out,
              int64_t rows, int64_t inner, int64_t columns) {
    for (int64_t row = 0; row < rows; row++)
        for (int64_t k = 0; k < inner; k++) {
            number factor = left[row * inner + k];
            if (factor == 0) continue;
            for (int64_t column = 0; column < columns; column++)
                out[row * columns + column] += factor * right[k * columns + column];
        }
}

/* The three `make_` functions rotate the rows of `matrix`, and those of the square `record` with them.
 * They return whether they have converged. */
bool make_triangular(number *matrix, number *record, int64_t rows, int64_t columns) {
    for (int64_t column = 0; column < columns; column++)
        for (int64_t row = column + 1; row < rows; row++) {
            number *kept = matrix + column * columns + column, *cleared = matrix + row * columns + column;
            if (*cleared == 0) continue;
            rotation by = clearing(*kept, *cleared);
            rotate(by, kept, cleared, columns - column, 1);
            rotate(by, record + column * rows, record + row * rows, rows, 1);
        }
    return true;
}

/* Summed by halves. In one long sum of equal terms, the roundings add up to more than Jacobi's noise. */
static products products_of(const number *x, const number *y, int64_t count) {
    if (count > LONGEST_SUM) {
        int64_t half = count / 2;
        products first = products_of(x, y, half), second = products_of(x + half, y + half, count - half);
        return (products){first.xx + second.xx, first.yy + second.yy, first.overlap + second.overlap};
    }
    products sums = {0, 0, 0};
    for (int64_t k = 0; k < count; k++) {
        sums.xx += square(x[k]);
        sums.yy += square(y[k]);
        sums.overlap += x[k] * conj(y[k]);
    }
    return sums;
}

void row_lengths(const number *matrix, double *out, int64_t rows, int64_t columns) {
    for (int64_t row = 0; row < rows; row++)
        out[row] = sqrt(products_of(matrix + row * columns, matrix + row * columns, columns).xx);
}

/* One-sided Jacobi (Hestenes, 1958). */
bool make_rows_orthogonal(number *matrix, number *record, int64_t rows, int64_t columns) {
    for (int sweep = 0; sweep < MOST_SWEEPS; sweep++) {
        bool is_done = true;
        for (int64_t p = 0; p < rows; p++)
            for (int64_t q = p + 1; q < rows; q++) {
                number *x = matrix + p * columns, *y = matrix + q * columns;
                products sums = products_of(x, y, columns);
                double xx = sums.xx, yy = sums.yy;
                number overlap = sums.overlap;
                double noise = 4 * DBL_EPSILON * DBL_EPSILON * (double)columns * xx * yy;
                if (xx < SHORT_SQUARE || yy < SHORT_SQUARE || square(overlap) <= noise) continue;
                double gap = (xx - yy) / 2;
                number tangent = conj(overlap) / (gap + copysign(sqrt(gap * gap + square(overlap)), gap));
                rotation by = clearing(1, tangent); /* By a ratio, so short rows turn like long ones. */
                rotate(by, x, y, columns, 1);
                rotate(by, record + p * rows, record + q * rows, rows, 1);
                is_done = false;
            }
        if (is_done) return true;
    }
    return false;
}

static void change_basis(rotation by, number *matrix, number *record, int64_t size, int64_t p, int64_t q) {
    rotate(by, matrix + p * size, matrix + q * size, size, 1);
    rotate((rotation){conj(by.a), conj(by.b)}, matrix + p, matrix + q, size, size);
    rotate(by, record + p * size, record + q * size, size, 1);
}

/* Schur's form, by way of Hessenberg's and the QR algorithm. */
bool make_schur(number *matrix, number *record, int64_t size, int64_t columns) {
#define AT(row, column) matrix[(row) * columns + (column)]
    for (int64_t column = 0; column < size; column++)
        for (int64_t row = column + 2; row < size; row++)
            if (AT(row, column) != 0) {
                rotation by = clearing(AT(column + 1, column), AT(row, column));
                change_basis(by, matrix, record, size, column + 1, row);
                AT(row, column) = 0;
            }
    int tries = 0;
    for (int64_t last = size - 1; last > 0;) {
        int64_t first = last;
        while (first > 0 && square(AT(first, first - 1)) > 16 * DBL_EPSILON * DBL_EPSILON) first--;
        if (first > 0) AT(first, first - 1) = 0;
        if (first == last) {
            last--;
            tries = 0;
            continue;
        }
        if (++tries > MOST_SWEEPS) return false;
        number gap = (AT(last - 1, last - 1) - AT(last, last)) / 2;
        number spread = root(gap * gap + AT(last, last - 1) * AT(last - 1, last));
        number step = square(gap - spread) < square(gap + spread) ? gap - spread : gap + spread;
        if (tries % 8 == 0) step += CMPLX(0.7, 0.3) * AT(last, last - 1); /* A permutation would cycle. */
        rotation by = clearing(AT(first, first) - AT(last, last) - step, AT(first + 1, first));
        change_basis(by, matrix, record, size, first, first + 1);
        for (int64_t row = first + 1; row < last; row++) {
            by = clearing(AT(row, row - 1), AT(row + 1, row - 1));
            change_basis(by, matrix, record, size, row, row + 1);
            AT(row + 1, row - 1) = 0;
        }
    }
    return true;
}

/* The angle is halved three times, so that the series of its arctangent is short. */
static double angle_of(number z) {
    double across = fabs(creal(z)), up = cimag(z), sum = 0;
    if (square(z) < TINY_SQUARE) return 0;
    for (int halving = 0; halving < 3; halving++) across += sqrt(across * across + up * up);
    double tangent = up / across;
    for (int power = 25; power > 0; power -= 2) sum = 1.0 / power - tangent * tangent * sum;
    return creal(z) >= 0 ? 8 * tangent * sum : (up < 0 ? -M_PI : M_PI) - 8 * tangent * sum;
}

void angles(const number *numbers, double *out, int64_t count) {
    for (int64_t at = 0; at < count; at++) out[at] = angle_of(numbers[at]);
}
