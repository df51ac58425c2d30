/* The kernel as Python sees it (the signatures are in native.py). All arithmetic runs with the GIL released.
 */
#define NPY_NO_DEPRECATED_API NPY_2_0_API_VERSION
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <numpy/arrayobject.h>

#include "kernel.h"

#define CLOCKS_PER_MISS 32     /* A vain try in single precision costs about a third of a gate. */
#define LONGEST_STRETCH_S 0.01 /* Beyond, bonds have grown, and gates are better shared one by one. */
#define HISTORY_FACTOR 0x9E3779B97F4A7C15u /* See program.extend_history. */

enum { TENSOR, SCHMIDT, LAYERS, BONDS, SLOTS, MATRICES, ARRAY_COUNT };

/* The fields of site.Site: six that say what the site is, and then its tallies, in this order. */
#define FIRST_TALLY 6
enum {
    DISCARDED,
    LOG_FIDELITY,
    CPU_S,
    PATH_S,
    DISCARDED_AMPLITUDE,
    WIPEOUTS,
    BLOCK_GATES,
    LAST_BLOCK_LAYER,
    SINGLE_GATES,
    SINGLE_MISSES,
    SAME_FROM_CAP,
    TALLY_COUNT
};

/* A site, with its page of the program. Its tensor and Schmidt values are borrowed until a gate replaces
 * them. */
typedef struct {
    PyArrayObject *arrays[ARRAY_COUNT];
    PyObject *tensor, *table, *data; /* The BlockTensor that it came with, and two of its fields. */
    Tensor now;
    Size index, step;
    unsigned long long clock, layer, history;
    double tallies[TALLY_COUNT];
    bool owns_tensor, owns_schmidt;
} Slot;

typedef struct {
    Size until_layer;
    Settings settings;
    int allows_single;
    double budget_s, cost_s[3];
} Order;

static Size route_counts[OUT_OF_MEMORY + 1];
static PyObject *table_name, *data_name;

INLINE bool is_single(PyObject *x) { return PyArray_Check(x) && PyArray_TYPE((void *)x) == NPY_COMPLEX64; }

static bool read_site(Slot *s, PyObject *site, PyObject **arrays) {
    if (!PyTuple_Check(site) || PyTuple_GET_SIZE(site) != FIRST_TALLY + TALLY_COUNT)
        return PyErr_Format(PyExc_TypeError, "the kernel was built for other sites: run `make setup`");
    for (int i = 0; i < TALLY_COUNT; i++)
        s->tallies[i] = PyFloat_AsDouble(PyTuple_GET_ITEM(site, FIRST_TALLY + i));
    PyObject *head = PyErr_Occurred() ? NULL : PyTuple_GetSlice(site, 0, FIRST_TALLY);
    bool is_read = head && PyArg_ParseTuple(head, "nOOKKK", &s->index, &s->tensor, arrays + SCHMIDT,
                                            &s->clock, &s->layer, &s->history);
    Py_XDECREF(head);
    if (!is_read || !(s->table = PyObject_GetAttr(s->tensor, table_name))) return false;
    return (s->now.table = (Table *)PyBytes_AsString(s->table)) &&
           (s->data = PyObject_GetAttr(s->tensor, data_name));
}

static PyObject *site_fields(const Slot *s) {
    PyObject *tensor =
        PyObject_CallFunction((PyObject *)Py_TYPE(s->tensor), "(nin)y#O", s->now.left, 2, s->now.right,
                              s->now.table, table_bytes(s->now.table), s->arrays[TENSOR]);
    PyObject *fields =
        Py_BuildValue("[nNOKKK]", s->index, tensor, s->arrays[SCHMIDT], s->clock, s->layer, s->history);
    for (int i = 0; fields && i < TALLY_COUNT; i++) {
        PyObject *tally = PyFloat_FromDouble(s->tallies[i]);
        if (!tally || PyList_Append(fields, tally) < 0) Py_CLEAR(fields);
        Py_XDECREF(tally);
    }
    return fields;
}

/* Read a site and a page, each given as the tuple of its fields. */
static bool read_slot(Slot *s, PyObject *site, PyObject *page) {
    int types[] = {NPY_COMPLEX128, NPY_FLOAT64, NPY_UINT32, NPY_UINT32, NPY_UINT32, NPY_COMPLEX128};
    static const int ranks[] = {1, 1, 1, 1, 1, 3};
    PyObject *given[ARRAY_COUNT], *unused;
    Size first_clock;
    if (!read_site(s, site, given) || !PyArg_Parse(page, "(nOOOOO)", &first_clock, &unused, given + LAYERS,
                                                   given + BONDS, given + SLOTS, given + MATRICES))
        return false;
    given[TENSOR] = s->data;
    if ((s->now.is_single = is_single(s->data))) types[TENSOR] = NPY_COMPLEX64;
    for (int i = 0; i < ARRAY_COUNT; i++)
        if (!(s->arrays[i] = (PyArrayObject *)PyArray_FROMANY(given[i], types[i], ranks[i], ranks[i],
                                                              NPY_ARRAY_IN_ARRAY)))
            return false;
#define DIM(array, axis) PyArray_DIM(s->arrays[array], axis)
    s->step = s->clock - first_clock;
    s->now.data = PyArray_DATA(s->arrays[TENSOR]), s->now.schmidt = PyArray_DATA(s->arrays[SCHMIDT]);
    if (measure_tensor(&s->now, PyBytes_GET_SIZE(s->table)) && DIM(TENSOR, 0) == s->now.entry_count &&
        DIM(SCHMIDT, 0) == s->now.left && s->step >= 0 && DIM(BONDS, 0) == DIM(LAYERS, 0) &&
        DIM(SLOTS, 0) == DIM(LAYERS, 0) && DIM(MATRICES, 1) == 4 && DIM(MATRICES, 2) == 4)
        return true;
    PyErr_Format(PyExc_ValueError, "the arrays of site %zd have the wrong shapes", s->index);
    return false;
}

static void free_capsule(PyObject *capsule) { free(PyCapsule_GetPointer(capsule, NULL)); }

/* Let an array take over memory from malloc, in place of the borrowed one. */
static bool adopt(PyArrayObject **array, void *data, bool *is_owned, npy_intp length, int type) {
    if (!*is_owned) return true;
    PyObject *owner = PyCapsule_New(data, NULL, free_capsule);
    if (!owner) return false;
    *is_owned = false;
    Py_SETREF(*array, (PyArrayObject *)PyArray_SimpleNewFromData(1, &length, type, data));
    if (!*array) return Py_DECREF(owner), false;
    return PyArray_SetBaseObject(*array, owner) == 0;
}

static PyObject *write_slot(Slot *s) {
    if (!s->owns_tensor) Py_RETURN_NONE;
    int type = s->now.is_single ? NPY_COMPLEX64 : NPY_COMPLEX128;
    if (!adopt(s->arrays + TENSOR, s->now.data, &s->owns_tensor, s->now.entry_count, type) ||
        !adopt(s->arrays + SCHMIDT, s->now.schmidt, &s->owns_schmidt, s->now.left, NPY_FLOAT64))
        return NULL;
    return site_fields(s);
}

static void replace(Slot *s, Tensor fresh) {
    bool has_new_schmidt = fresh.schmidt != s->now.schmidt;
    if (s->owns_tensor) free(s->now.data);
    if (s->owns_schmidt && has_new_schmidt) free(s->now.schmidt);
    s->now = fresh, s->owns_tensor = true, s->owns_schmidt |= has_new_schmidt;
}

INLINE double fill(Tensor t) { return t.entry_count / (2.0 * t.left * t.right); }

static Size step_field(const Slot *s, int array) {
    return s->step < DIM(LAYERS, 0) ? (Size)((uint32_t *)PyArray_DATA(s->arrays[array]))[s->step] : -1;
}

/* A bond's tallies are kept by the site on its right. */
static void tally_gate(double *left, double *right, Outcome out, Size layer, Times before, Times now) {
    right[DISCARDED] += out.discarded;
    right[DISCARDED_AMPLITUDE] += sqrt(out.discarded);
    right[LOG_FIDELITY] += out.log_fidelity;
    right[WIPEOUTS] += out.is_wiped_out;
    if (out.is_by_blocks) right[BLOCK_GATES]++, right[LAST_BLOCK_LAYER] = layer + 1;
    right[SINGLE_GATES] += out.right.is_single;
    right[CPU_S] += now.cpu_s - before.cpu_s;
    left[PATH_S] = right[PATH_S] = MAX(left[PATH_S], right[PATH_S]) + (now.path_s - before.path_s);
}

/* A cap plays no part in a gate whose pair cannot have more Schmidt values than that. In any other it may
 * change the bits, even if it cuts nothing, as only the weights up to the cap are computed one by one. */
static void tally_cap(double *tallies, Size most_values, Size cap) {
    tallies[SAME_FROM_CAP] = MAX(tallies[SAME_FROM_CAP], most_values <= cap ? most_values : INFINITY);
}

/* Try single precision where it may do, unless that has too often been in vain on this bond. */
static Outcome apply_next_gate(Slot *left, Slot *right, Order order) {
    const void *matrix = PyArray_GETPTR1(left->arrays[MATRICES], step_field(left, SLOTS));
    double discarded = right->tallies[DISCARDED], *misses = right->tallies + SINGLE_MISSES;
    if (order.allows_single && (*misses - 1) * CLOCKS_PER_MISS <= right->clock &&
        may_suit_single(left->now, right->now, matrix, order.settings.max_bond, discarded)) {
        order.settings.least_discarded = DISCARDED_FOR_SINGLE - discarded;
        Outcome out = apply_gate_in_single(left->now, right->now, matrix, order.settings);
        if (out.route != NO_ROUTE_PASSED) return out;
        ++*misses;
    }
    return apply_gate(left->now, right->now, matrix, order.settings);
}

/* Sweep over the row until no gate is ready or the budget is spent. Returns the left site of a gate that
 * failed. */
static Slot *run_gates(Slot *row, Size count, Order *order, Size *routes) {
    Times now = thread_times();
    for (bool moved = true; moved;) {
        moved = false;
        for (Slot *s = row, *right = row + 1; right < row + count; s++, right++) {
            Size layer = step_field(s, LAYERS), bond = s->index;
            if (step_field(s, BONDS) != bond || step_field(right, BONDS) != bond ||
                step_field(right, LAYERS) != layer || layer < 0 || layer >= order->until_layer)
                continue;
            if (!share_a_bond(s->now.table, right->now.table) || step_field(s, SLOTS) >= DIM(MATRICES, 0))
                return s;
            Slot *next = MIN(right + 1, row + count - 1); /* Fetching a matrix would show in a tiny gate. */
            for (int i = 0; i < 4; i++)
                __builtin_prefetch(PyArray_GETPTR2(next->arrays[MATRICES], step_field(next, SLOTS), i));
            tally_cap(right->tallies, 2 * MIN(s->now.left, right->now.right), order->settings.max_bond);
            Outcome out = apply_next_gate(s, right, *order);
            routes[out.route]++;
            if (out.route >= NO_ROUTE_PASSED) return s;

            replace(s, out.left), replace(right, out.right);
            Times before = now;
            tally_gate(s->tallies, right->tallies, out, layer, before, now = thread_times());
            for (Slot *each = s; each <= right; each++) {
                each->clock++, each->step++, each->layer = layer + 1;
                each->history = (each->history + ((uint64_t)layer << 32) + bond + 1) * HISTORY_FACTOR;
            }

            double a = s->now.left, b = right->now.right, f = (fill(s->now) + fill(right->now)) / 2;
            order->budget_s -= order->cost_s[0] +
                               a * b * (order->cost_s[1] * sqrt(f) + order->cost_s[2] * MIN(a, b) * f * f);
            if (order->budget_s <= 0) return NULL;
            moved = true;
        }
    }
    return NULL;
}

typedef struct {
    Slot *row, *_Atomic failed;
    Size count, stretch, offset;
    Order order;
    _Atomic bool has_run_out;
    _Atomic Size spent_ns, routes[OUT_OF_MEMORY + 1];
} Batch;

static void stretch_task(Work work, void *job, Size index) {
    Batch *b = job;
    Size start = MAX(0, index * b->stretch - b->offset), routes[OUT_OF_MEMORY + 1] = {0};
    Size stop = MIN(b->count, (index + 1) * b->stretch - b->offset);
    Order order = b->order;
    Slot *failed = run_gates(b->row + start, stop - start, &order, routes);
    if (failed) b->failed = failed;
    if (order.budget_s < 0) b->has_run_out = true;
    b->spent_ns += (Size)(1e9 * (b->order.budget_s - order.budget_s));
    for (int route = 0; route <= OUT_OF_MEMORY; route++)
        if (routes[route]) b->routes[route] += routes[route];
}

/* Cores share a long row of small gates by stretches, each of which runs until its ends need their other
 * neighbours. The next round's stretches lie across those ends. */
static void run_by_stretches(Batch *b) {
    Size budget_ns = 1 + 1e9 * b->order.budget_s;
    bool may_share = b->order.settings.threads > 1;
    b->order.budget_s = MIN(b->order.budget_s, LONGEST_STRETCH_S), b->order.settings.threads = 1;
    for (int vain_rounds = 0; vain_rounds < 2 && b->spent_ns < budget_ns && !b->has_run_out && !b->failed;) {
        Size before_ns = b->spent_ns;
        b->offset = b->offset ? 0 : b->stretch / 2;
        share((Work){.may_share = may_share}, DIVIDE_UP(b->count + b->offset, b->stretch), stretch_task, b);
        vain_rounds = b->spent_ns > before_ns ? 0 : vain_rounds + 1;
    }
}

static PyObject *advance(PyObject *module, PyObject *arguments) {
    PyObject *sites, *pages, *result = NULL;
    Batch b = {0};
    Order *o = &b.order;
    if (!PyArg_ParseTuple(arguments, "O!O!n(ndip)d(ddd)n", &PyTuple_Type, &sites, &PyTuple_Type, &pages,
                          &o->until_layer, &o->settings.max_bond, &o->settings.cutoff, &o->settings.threads,
                          &o->allows_single, &o->budget_s, o->cost_s, o->cost_s + 1, o->cost_s + 2,
                          &b.stretch))
        return NULL;
    Size count = b.count = PyTuple_GET_SIZE(sites), read = 0;
    if (count != PyTuple_GET_SIZE(pages) || o->settings.max_bond < 1 || !zgesvd)
        return PyErr_Format(PyExc_ValueError, "gates need a page for each site, a positive cap, and LAPACK");
    Slot *row = b.row = PyMem_Calloc(count + 1, sizeof(Slot));
    if (!row) return PyErr_NoMemory();
    while (read < count &&
           read_slot(row + read, PyTuple_GET_ITEM(sites, read), PyTuple_GET_ITEM(pages, read)))
        read++;

    if (read == count) {
        Py_BEGIN_ALLOW_THREADS
        bool took_core = o->settings.threads > 1 && take_core(o->settings.threads);
        if (b.stretch >= 4)
            run_by_stretches(&b);
        else
            b.stretch = count, stretch_task((Work){0}, &b, 0);
        if (took_core) drop_core();
        Py_END_ALLOW_THREADS
        Slot *failed = b.failed;
        for (int route = 0; route <= OUT_OF_MEMORY; route++) route_counts[route] += b.routes[route];
        if (!failed)
            result = PyList_New(count);
        else if (b.routes[OUT_OF_MEMORY])
            PyErr_Format(PyExc_MemoryError, "no room for the gate on bond %zd", failed->index);
        else if (b.routes[NO_ROUTE_PASSED])
            PyErr_Format(PyExc_ArithmeticError, "no factorisation on bond %zd passed its check",
                         failed->index);
        else
            PyErr_Format(PyExc_ValueError, "the sites and the gate on bond %zd do not fit together",
                         failed->index);
    }
    for (Size i = 0; i < count; i++) {
        PyObject *fields = result ? write_slot(row + i) : NULL;
        if (fields)
            PyList_SET_ITEM(result, i, fields);
        else
            Py_CLEAR(result);
        if (row[i].owns_tensor) free(row[i].now.data);
        if (row[i].owns_schmidt) free(row[i].now.schmidt);
        Py_XDECREF(row[i].table), Py_XDECREF(row[i].data);
        for (int array = 0; array < ARRAY_COUNT; array++) Py_XDECREF(row[i].arrays[array]);
    }
    PyMem_Free(row);
    return result;
}

static Strided strided(PyObject *object) {
    PyArrayObject *x = (PyArrayObject *)object;
    return (Strided){PyArray_DATA(x), PyArray_DIM(x, 0), PyArray_DIM(x, 1), PyArray_STRIDE(x, 0),
                     PyArray_STRIDE(x, 1)};
}

static PyObject *product(Strided a, Strided b, int type, int threads) {
    if (a.columns != b.rows)
        return PyErr_Format(PyExc_ValueError, "cannot multiply %zd columns by %zd rows", a.columns, b.rows);
    PyObject *result = PyArray_ZEROS(2, ((npy_intp[]){a.rows, b.columns}), type, 0);
    if (!result || !a.rows || !b.rows || !b.columns) return result;
    bool has_room;
    Py_BEGIN_ALLOW_THREADS
    bool took_core = threads > 1 && take_core(threads);
    has_room = (type == NPY_COMPLEX64 ? matmul_in_single : matmul)(strided(result), a, b, threads);
    if (took_core) drop_core();
    Py_END_ALLOW_THREADS
    return has_room ? result : (Py_DECREF(result), PyErr_NoMemory());
}

static PyObject *multiply_arrays(PyObject *module, PyObject *arguments) {
    PyObject *a, *b, *result = NULL;
    int threads;
    if (!PyArg_ParseTuple(arguments, "OOi", &a, &b, &threads)) return NULL;
    int type = is_single(a) && is_single(b) ? NPY_COMPLEX64 : NPY_COMPLEX128;
    a = PyArray_FROMANY(a, type, 2, 2, NPY_ARRAY_ALIGNED);
    b = a ? PyArray_FROMANY(b, type, 2, 2, NPY_ARRAY_ALIGNED) : NULL;
    if (b) result = product(strided(a), strided(b), type, threads);
    Py_XDECREF(a);
    Py_XDECREF(b);
    return result;
}

static PyObject *hold_core(PyObject *module, PyObject *argument) {
    long cores = PyLong_AsLong(argument);
    Py_BEGIN_ALLOW_THREADS
    cores > 0 ? (void)take_core(cores) : drop_core();
    Py_END_ALLOW_THREADS
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *allow_slack(PyObject *module, PyObject *argument) {
    set_slack(PyFloat_AsDouble(argument));
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *use_lapack(PyObject *module, PyObject *arguments) {
    PyObject *gesdd, *gesvd;
    if (!PyArg_ParseTuple(arguments, "O!O!", &PyCapsule_Type, &gesdd, &PyCapsule_Type, &gesvd)) return NULL;
    zgesdd = PyCapsule_GetPointer(gesdd, PyCapsule_GetName(gesdd));
    zgesvd = PyCapsule_GetPointer(gesvd, PyCapsule_GetName(gesvd));
    Py_RETURN_NONE;
}

static PyObject *count_routes(PyObject *module, PyObject *unused) {
    return Py_BuildValue("nnn", route_counts[BY_GRAM], route_counts[BY_GESDD], route_counts[BY_GESVD]);
}

static PyObject *builds(PyObject *module, PyObject *unused) {
#if defined(__x86_64__)
    if (__builtin_cpu_supports("avx512f")) return Py_BuildValue("(sss)", "avx512", "avx2", "portable");
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        return Py_BuildValue("(ss)", "avx2", "portable");
#endif
    return Py_BuildValue("(s)", "portable");
}

static PyObject *source_digest(PyObject *module, PyObject *unused) {
    return PyUnicode_FromString(SOURCE_DIGEST); /* From setup.py. */
}

static PyMethodDef methods[] = {
    {"advance", advance, METH_VARARGS},
    {"matmul", multiply_arrays, METH_VARARGS},
    {"hold_core", hold_core, METH_O},
    {"allow_slack", allow_slack, METH_O},
    {"use_lapack", use_lapack, METH_VARARGS},
    {"count_routes", count_routes, METH_NOARGS},
    {"builds", builds, METH_NOARGS},
    {"source_digest", source_digest, METH_NOARGS},
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kernel", NULL, -1, methods};

PyMODINIT_FUNC MODULE_INIT(void) {
    import_array();
    table_name = PyUnicode_InternFromString("table"), data_name = PyUnicode_InternFromString("data");
    return table_name && data_name ? PyModule_Create(&definition) : NULL;
}
