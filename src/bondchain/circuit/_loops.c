/* The compiler's loops that NumPy cannot express, as each step needs the one before.
 *
 * They know nothing of gate names or of OpenQASM's grammar. _loops.pyi says what each returns.
 * Build with -ffp-contract=off: a program's bytes must not depend on whether the CPU has FMA.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <locale.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#ifdef __APPLE__
#include <xlocale.h>
#endif

#define NONE (-1)

typedef struct { int32_t first, second, number; } Row;
typedef struct { double re, im; } Complex;
typedef struct { Complex at[4][4]; } Matrix;

/* Lengthen a bytearray and return its new end, or NULL with an exception set. */
static void *grow(PyObject *array, Py_ssize_t size) {
    Py_ssize_t old = PyByteArray_GET_SIZE(array);
    return PyByteArray_Resize(array, old + size) < 0 ? NULL : PyByteArray_AS_STRING(array) + old;
}

static PyObject *new_array(Py_ssize_t size) { return PyByteArray_FromStringAndSize(NULL, size); }

/* ---- scan: text to shapes and numbers. Bytes objects end in a NUL, so looking ahead is safe. ---- */

enum { INTEGER = 1, REAL = 2 }; /* What stands in a shape where a number was. */
static locale_t c_locale;

static int is_digit(char c) { return c >= '0' && c <= '9'; }
static int is_letter(char c) { return ((c | 32) >= 'a' && (c | 32) <= 'z') || c == '_' || (c & 128); }

static const char *skip_blanks(const char *at, const char *end) {
    for (;;) {
        const char *close;
        if (*at == ' ' || *at == '\n' || *at == '\t' || *at == '\r')
            at++;
        else if (at[0] == '/' && at[1] == '/')
            at = (close = memchr(at, '\n', end - at)) ? close : end;
        else if (at[0] == '/' && at[1] == '*' && (close = memmem(at + 2, end - at - 2, "*/", 2)))
            at = close + 2;
        else
            return at;
    }
}

static char read_number(const char **at, double *value) {
    const char *next = *at;
    for (*value = 0; is_digit(*next); next++) *value = *value * 10 + (*next - '0');
    int is_real = *next == '.' || (*next | 32) == 'e';
    if (is_real || *value > 1e15) *value = strtod_l(*at, (char **)&next, c_locale);
    *at = next;
    return is_real ? REAL : INTEGER;
}

/* Read one statement. Returns the length of its shape, or NONE with an exception set. */
static Py_ssize_t read_statement(const char **from, const char *end, char *shape, PyObject *numbers) {
    const char *at = *from, *next;
    char *out = shape;
    for (Py_ssize_t depth = 0; at < end;) {
        if (is_letter(*at)) {
            while (is_letter(*at) || is_digit(*at)) *out++ = *at++;
        } else if (is_digit(*at) || (*at == '.' && is_digit(at[1]))) {
            double *value = grow(numbers, sizeof *value);
            if (!value) return NONE;
            *out++ = read_number(&at, value);
        } else if ((next = skip_blanks(at, end)) > at) {
            *out++ = ' ', at = next;
        } else if (at[0] == '/' && at[1] == '*') { /* A comment that never ends. */
            *out++ = '?', at = end;
        } else {
            char c = *at++;
            *out++ = c < ' ' ? '?' : c;
            depth += (c == '{') - (c == '}');
            if (!depth && (c == ';' || (c == '}' && out - shape > 5 && !memcmp(shape, "gate ", 5)))) break;
        }
    }
    *from = at;
    return out - shape;
}

static PyObject *scan(PyObject *self, PyObject *args) {
    PyObject *text, *result = NULL;
    Py_ssize_t start, most;
    if (!PyArg_ParseTuple(args, "Snn", &text, &start, &most)) return NULL;
    const char *base = PyBytes_AS_STRING(text), *end = base + PyBytes_GET_SIZE(text);
    if (start < 0 || start > end - base) return PyErr_Format(PyExc_ValueError, "start is outside the text");
    const char *at = skip_blanks(base + start, end);
    PyObject *shapes = PyDict_New(), *statements = new_array(0), *numbers = new_array(0);
    char *shape = PyMem_Malloc(end - at + 1);
    if (!shape) PyErr_NoMemory();
    if (!shape || !shapes || !statements || !numbers) goto done;

    for (Py_ssize_t count = 0; at < end && count < most; count++, at = skip_blanks(at, end)) {
        int64_t *entry = grow(statements, 4 * sizeof *entry);
        if (!entry) goto done;
        entry[1] = PyByteArray_GET_SIZE(numbers) / sizeof(double);
        entry[2] = at - base;
        Py_ssize_t length = read_statement(&at, end, shape, numbers);
        entry[3] = at - base;
        PyObject *key = length == NONE ? NULL : PyBytes_FromStringAndSize(shape, length);
        PyObject *fresh = key ? PyLong_FromSsize_t(PyDict_GET_SIZE(shapes)) : NULL;
        PyObject *id = fresh ? PyDict_SetDefault(shapes, key, fresh) : NULL;
        Py_XDECREF(key);
        Py_XDECREF(fresh);
        if (!id) goto done;
        entry[0] = PyLong_AsSsize_t(id);
    }
    result = Py_BuildValue("OOOn", shapes, statements, numbers, at - base);
done:
    PyMem_Free(shape);
    Py_XDECREF(shapes);
    Py_XDECREF(statements);
    Py_XDECREF(numbers);
    return result;
}

/* ---- first_equal: find repeated records with an open-addressed hash table. ---- */

static PyObject *first_equal(PyObject *self, PyObject *args) {
    Py_buffer data;
    Py_ssize_t count, slot_count = 4;
    if (!PyArg_ParseTuple(args, "y*n", &data, &count)) return NULL;
    Py_ssize_t words = count > 0 ? data.len / count / 8 : 0;
    while (slot_count < 2 * count) slot_count *= 2;
    uint64_t *slots = PyMem_Calloc(slot_count, sizeof *slots); /* Half a hash, then a record's index + 1. */
    PyObject *result = slots ? new_array(count * sizeof(int32_t)) : PyErr_NoMemory();
    const uint64_t *records = data.buf;
    for (Py_ssize_t index = 0; result && index < count; index++) {
        const uint64_t *record = records + index * words;
        uint64_t hash = 0;
        for (Py_ssize_t k = 0; k < words; k++) {
            hash = (hash ^ record[k]) * 0x9E3779B97F4A7C15u;
            hash ^= hash >> 32;
        }
        uint64_t tag = hash * 0x9E3779B97F4A7C15u >> 32, slot = tag & (slot_count - 1);
        while (slots[slot] && (slots[slot] >> 32 != tag ||
                               memcmp(records + ((uint32_t)slots[slot] - 1) * words, record, words * 8)))
            slot = (slot + 1) & (slot_count - 1);
        if (!slots[slot]) slots[slot] = tag << 32 | (index + 1);
        ((int32_t *)PyByteArray_AS_STRING(result))[index] = (uint32_t)slots[slot] - 1;
    }
    PyMem_Free(slots);
    PyBuffer_Release(&data);
    return result;
}

/* ---- fuse: multiply runs of gates. A one-qubit matrix is the top left corner of a Matrix. ---- */

static void add_product(Complex *sum, Complex a, Complex b) {
    sum->re += a.re * b.re - a.im * b.im;
    sum->im += a.re * b.im + a.im * b.re;
}

static Matrix multiply(const Matrix *a, const Matrix *b) {
    Matrix out = {0};
    for (int i = 0; i < 4; i++)
        for (int k = 0; k < 4; k++)
            if (a->at[i][k].re != 0 || a->at[i][k].im != 0)
                for (int j = 0; j < 4; j++) add_product(&out.at[i][j], a->at[i][k], b->at[k][j]);
    return out;
}

/* A one-qubit matrix acting on the first or the second qubit of a pair. */
static Matrix widen(const Matrix *single, int on_first) {
    Matrix out = {0};
    int own = on_first ? 2 : 1, other = 3 - own;
    for (int i = 0; i < 2; i++)
        for (int j = 0; j < 2; j++)
            out.at[i * own][j * own] = out.at[i * own + other][j * own + other] = single->at[i][j];
    return out;
}

static Matrix mirror(const Matrix *pair) {
    static const int swapped[4] = {0, 2, 1, 3};
    Matrix out;
    for (int i = 0; i < 4; i++)
        for (int j = 0; j < 4; j++) out.at[i][j] = pair->at[swapped[i]][swapped[j]];
    return out;
}

typedef struct {
    const Matrix *given;
    Py_ssize_t given_count;
    PyObject *products; /* Numbered on from the given matrices. Each belongs to one row. */
} Table;

static Matrix *matrix_of(const Table *table, Row row) {
    if (row.number < table->given_count) return (Matrix *)table->given + row.number;
    return (Matrix *)PyByteArray_AS_STRING(table->products) + (row.number - table->given_count);
}

static int set_matrix(Table *table, Row *row, Matrix value) {
    if (row->number < table->given_count) {
        row->number = table->given_count + PyByteArray_GET_SIZE(table->products) / sizeof value;
        if (!grow(table->products, sizeof value)) return 0;
    }
    *matrix_of(table, *row) = value;
    return 1;
}

/* Apply a gate after a block that holds all of its qubits. */
static int append_gate(Table *table, Row *block, Row gate) {
    Matrix matrix = *matrix_of(table, gate);
    if (gate.second == NONE && block->second != NONE)
        matrix = widen(&matrix, gate.first == block->first);
    else if (gate.first != block->first)
        matrix = mirror(&matrix);
    return set_matrix(table, block, multiply(&matrix, matrix_of(table, *block)));
}

/* Move a one-qubit block to the start of a two-qubit block, and mark it as gone. */
static int absorb(Table *table, Row *block, Row *single) {
    Matrix matrix = widen(matrix_of(table, *single), single->first == block->first);
    single->number = NONE;
    return set_matrix(table, block, multiply(matrix_of(table, *block), &matrix));
}

static int check_rows(const Py_buffer *buffer, Py_ssize_t qubit_count, Py_ssize_t matrix_count) {
    const Row *row = buffer->buf, *end = row + buffer->len / sizeof *row;
    for (; row < end; row++)
        if (row->first != NONE && (row->first < 0 || row->first >= qubit_count || row->second < NONE ||
                                   row->second >= qubit_count || row->first == row->second ||
                                   row->number < 0 || row->number >= matrix_count))
            return PyErr_SetString(PyExc_ValueError, "a row is out of range"), 0;
    return 1;
}

static PyObject *fuse(PyObject *self, PyObject *args) {
    Py_buffer input, matrices;
    Py_ssize_t qubit_count, count = 0, kept = 0, floor = 0;
    if (!PyArg_ParseTuple(args, "y*y*n", &input, &matrices, &qubit_count)) return NULL;
    Table table = {matrices.buf, matrices.len / sizeof(Matrix), new_array(0)};
    PyObject *output = new_array(input.len), *result = NULL;
    Py_ssize_t *last = PyMem_Calloc(qubit_count, sizeof *last); /* Each qubit's last block, counted from 1. */
    if (!last) PyErr_NoMemory();
    if (!last || !output || !table.products || !check_rows(&input, qubit_count, table.given_count)) goto done;

    Row *blocks = (Row *)PyByteArray_AS_STRING(output);
    for (const Row *gate = input.buf, *end = gate + input.len / sizeof *gate; gate < end; gate++) {
        if (gate->first == NONE) {
            blocks[count++] = (Row){NONE, NONE, 0}, floor = count;
            continue;
        }
        int32_t qubits[2] = {gate->first, gate->second == NONE ? gate->first : gate->second};
        Py_ssize_t before[2] = {last[qubits[0]], last[qubits[1]]};
        if (before[0] == before[1] && before[0] > floor) {
            if (!append_gate(&table, &blocks[before[0] - 1], *gate)) goto done;
            continue;
        }
        Row *block = &blocks[count++];
        *block = *gate;
        if (qubits[0] > qubits[1]) {
            block->first = qubits[1], block->second = qubits[0];
            if (!set_matrix(&table, block, mirror(matrix_of(&table, *gate)))) goto done;
        }
        for (int side = 0; side < 2; side++) {
            Row *earlier = before[side] > floor ? &blocks[before[side] - 1] : NULL;
            if (earlier && earlier->second == NONE && !absorb(&table, block, earlier)) goto done;
            last[qubits[side]] = count;
        }
    }
    for (Py_ssize_t k = 0; k < count; k++)
        if (blocks[k].number != NONE) blocks[kept++] = blocks[k];
    if (PyByteArray_Resize(output, kept * sizeof(Row)) == 0) result = PyTuple_Pack(2, output, table.products);
done:
    PyMem_Free(last);
    Py_XDECREF(output);
    Py_XDECREF(table.products);
    PyBuffer_Release(&input);
    PyBuffer_Release(&matrices);
    return result;
}

/* ---- earliest_layers ---- */

static PyObject *earliest_layers(PyObject *self, PyObject *args) {
    Py_buffer input;
    Py_ssize_t qubit_count;
    if (!PyArg_ParseTuple(args, "y*n", &input, &qubit_count)) return NULL;
    Py_ssize_t count = input.len / sizeof(Row);
    int32_t *free_from = PyMem_Calloc(qubit_count, sizeof *free_from), floor = 0, depth = 0;
    PyObject *result = NULL;
    if (!free_from)
        PyErr_NoMemory();
    else if (check_rows(&input, qubit_count, INT32_MAX))
        result = new_array(count * sizeof(int32_t));
    for (Py_ssize_t k = 0; result && k < count; k++) {
        Row row = ((const Row *)input.buf)[k];
        int32_t layer;
        if (row.first == NONE) {
            layer = floor = depth;
        } else {
            int32_t *first = &free_from[row.first], *second = row.second == NONE ? first : &free_from[row.second];
            layer = Py_MAX(floor, Py_MAX(*first, *second));
            *first = *second = layer + 1;
            depth = Py_MAX(depth, layer + 1);
        }
        ((int32_t *)PyByteArray_AS_STRING(result))[k] = layer;
    }
    PyMem_Free(free_from);
    PyBuffer_Release(&input);
    return result;
}

/* ---- layer_ends: the layers of a circuit in written order, as cuts.py defines them. ---- */

static PyObject *layer_ends(PyObject *self, PyObject *args) {
    Py_buffer input;
    Py_ssize_t qubit_count, layer = 0; /* Counted from 1. */
    if (!PyArg_ParseTuple(args, "y*n", &input, &qubit_count)) return NULL;
    struct { Py_ssize_t layer; int32_t partner; } *last = PyMem_Calloc(qubit_count, sizeof *last);
    PyObject *result = NULL;
    if (!last)
        PyErr_NoMemory();
    else if (check_rows(&input, qubit_count, INT32_MAX))
        result = new_array(0);
    int64_t *end = NULL;
    for (Py_ssize_t k = 0; result && k < input.len / (Py_ssize_t)sizeof(Row); k++) {
        Row row = ((const Row *)input.buf)[k];
        if (row.first == NONE || row.second == NONE) continue;
        int overlaps = last[row.first].layer == layer || last[row.second].layer == layer;
        int is_same_pair = end && last[row.first].layer == layer && last[row.first].partner == row.second;
        if (overlaps && !is_same_pair) {
            layer++;
            if (!(end = grow(result, sizeof *end))) {
                Py_CLEAR(result);
                break;
            }
        }
        *end = k + 1;
        last[row.first].layer = last[row.second].layer = layer;
        last[row.first].partner = row.second, last[row.second].partner = row.first;
    }
    PyMem_Free(last);
    PyBuffer_Release(&input);
    return result;
}

static PyMethodDef methods[] = {
    {"scan", scan, METH_VARARGS},
    {"first_equal", first_equal, METH_VARARGS},
    {"fuse", fuse, METH_VARARGS},
    {"earliest_layers", earliest_layers, METH_VARARGS},
    {"layer_ends", layer_ends, METH_VARARGS},
    {NULL},
};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_loops", NULL, -1, methods};

PyMODINIT_FUNC PyInit__loops(void) {
    c_locale = newlocale(LC_ALL_MASK, "C", (locale_t)0);
    return c_locale ? PyModule_Create(&module) : PyErr_NoMemory();
}
