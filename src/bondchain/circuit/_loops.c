/* The compiler's loops that NumPy cannot express, as each step needs the one before.
 *
 * They know nothing of Python, of gate names or of OpenQASM's grammar. loops.py checks what they are given,
 * makes room for what they write, and says what each is for.
 * Build with -ffp-contract=off: a program's bytes must not depend on whether the CPU has FMA. */
#define _GNU_SOURCE
#include <locale.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

/* ---- From text to shapes and numbers. The text has no comments, and ends in a NUL. ---- */

enum { INTEGER = 1, REAL = 2 }; /* What stands in a shape where a number was. */

static locale_t c_locale;
__attribute__((constructor)) static void start(void) { c_locale = newlocale(LC_ALL_MASK, "C", (locale_t)0); }

static bool is_blank(char c) { return c == ' ' || c == '\n' || c == '\t' || c == '\r'; }
static bool is_digit(char c) { return c >= '0' && c <= '9'; }
static bool is_letter(char c) { return ((c | 32) >= 'a' && (c | 32) <= 'z') || c == '_' || (c & 128); }

static char read_number(const char **at, double *value) {
    const char *next = *at;
    for (*value = 0; is_digit(*next); next++) *value = *value * 10 + (*next - '0');
    bool is_real = *next == '.' || (*next | 32) == 'e';
    if (is_real || *value > 1e15) *value = strtod_l(*at, (char **)&next, c_locale);
    *at = next;
    return is_real ? REAL : INTEGER;
}

typedef struct { int64_t shape_stop, number_stop, start, stop; } Statement;

/* Returns how many statements it read. Each shape ends in a NUL. Numbers beyond `room` are only counted. */
int64_t scan(const char *text, int64_t start, int64_t stop, Statement *table, int64_t most, char *shapes,
             double *numbers, int64_t room) {
    const char *at = text + start, *end = text + stop;
    int64_t count = 0, number_count = 0;
    for (char *out = shapes; count < most; count++) {
        while (is_blank(*at)) at++;
        if (at >= end) break;
        const char *shape = out, *first = at;
        for (int64_t depth = 0; at < end;)
            if (is_letter(*at)) {
                while (is_letter(*at) || is_digit(*at)) *out++ = *at++;
            } else if (is_digit(*at) || (*at == '.' && is_digit(at[1]))) {
                *out++ = read_number(&at, numbers + MIN(number_count, room - 1));
                number_count++;
            } else if (is_blank(*at)) {
                for (*out++ = ' '; is_blank(*at);) at++;
            } else {
                char c = *at++;
                *out++ = c < ' ' ? '?' : c;
                depth += (c == '{') - (c == '}');
                bool ends_definition = c == '}' && out - shape > 5 && !memcmp(shape, "gate ", 5);
                if (!depth && (c == ';' || ends_definition)) break;
            }
        table[count] = (Statement){out - shapes, number_count, first - text, at - text};
        *out++ = '\0';
    }
    return count;
}

/* ---- Rows of gates, as in operations.py. A one-qubit matrix is the top left corner of a Matrix. ---- */

#define NONE (-1)

typedef struct { int32_t first, second, number; } Row;
typedef struct { double _Complex at[4][4]; } Matrix;

static Matrix multiply(Matrix a, Matrix b) {
    Matrix out = {0};
    for (int i = 0; i < 4; i++)
        for (int k = 0; k < 4; k++)
            for (int j = 0; j < 4 && a.at[i][k] != 0; j++) out.at[i][j] += a.at[i][k] * b.at[k][j];
    return out;
}

/* The matrix of a gate on the qubits of a block that holds it, and in the block's order. */
static Matrix within(Row block, Row gate, const Matrix *matrices) {
    if (gate.first == block.first && gate.second == block.second) return matrices[gate.number];
    Matrix out = {0};
    int high = gate.first == block.first ? 2 : 1, low = 3 - high; /* The bits of its first and other qubit. */
    for (int i = 0; i < 4; i++)
        for (int j = 0; j < 4; j++)
            if (gate.second != NONE) /* The pair is the other way round. */
                out.at[i][j] = matrices[gate.number].at[i / 2 + i % 2 * 2][j / 2 + j % 2 * 2];
            else if ((i & low) == (j & low))
                out.at[i][j] = matrices[gate.number].at[(i & high) != 0][(j & high) != 0];
    return out;
}

/* Give a block the product of two gates that it holds. Either may be the block itself. Of the `total`
 * matrices, the first are `given` and the others are products. With none, these are only counted. */
static void combine(Matrix *all, int64_t given, int64_t *total, Row *block, Row later, Row earlier) {
    if (block->number < given) block->number = (*total)++;
    if (all) all[block->number] = multiply(within(*block, later, all), within(*block, earlier, all));
}

/* Fuse rows in place, and return the new number of matrices. A row that went into another gets the number
 * NONE. `last` has room for the row of each qubit's last block, and begins as NONE. */
int64_t fuse(Row *rows, int64_t count, int32_t *last, Matrix *matrices, int64_t given) {
    int64_t total = given;
    for (int64_t k = 0, barrier = NONE; k < count; k++) {
        Row gate = rows[k];
        if (gate.first == NONE) {
            barrier = k, rows[k].number = 0;
            continue;
        }
        int32_t qubits[2] = {gate.first, gate.second == NONE ? gate.first : gate.second};
        int32_t before[2] = {last[qubits[0]], last[qubits[1]]};
        if (before[0] == before[1] && before[0] > barrier) { /* An earlier block holds all of its qubits. */
            combine(matrices, given, &total, rows + before[0], gate, rows[before[0]]);
            rows[k].number = NONE;
            continue;
        }
        if (qubits[0] > qubits[1]) {
            rows[k] = (Row){qubits[1], qubits[0], total++};
            if (matrices) matrices[rows[k].number] = within(rows[k], gate, matrices);
        }
        for (int side = 0; side < 2; side++) {
            last[qubits[side]] = k;
            bool follows_lone_qubit = before[side] > barrier && rows[before[side]].second == NONE;
            if (!follows_lone_qubit) continue;
            combine(matrices, given, &total, rows + k, rows[k], rows[before[side]]);
            rows[before[side]].number = NONE;
        }
    }
    return total;
}

/* `free_from` has room for each qubit's first free layer, and begins as 0. */
void earliest_layers(const Row *rows, int64_t count, int32_t *free_from, int32_t *layers) {
    for (int64_t k = 0, floor = 0, depth = 0; k < count; k++)
        if (rows[k].first == NONE) {
            layers[k] = floor = depth;
        } else {
            int32_t first = rows[k].first, second = rows[k].second == NONE ? first : rows[k].second;
            layers[k] = MAX(floor, MAX(free_from[first], free_from[second]));
            free_from[first] = free_from[second] = layers[k] + 1;
            depth = MAX(depth, layers[k] + 1);
        }
}
