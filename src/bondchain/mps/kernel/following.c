/* A gate whose matrix a recipe makes from its two sites. The kernel asks a follower (dynamic/following.py) for
 * the matrix, and gives it the density matrices that it wants. */

/* What the follower raises becomes its `error`. That includes an interrupt, which a ctypes callback would drop. */
static Route ask(const Batch *b, const Site *left, Question *q) {
    if (!left->follower || !are_alike(bond_of(&left->tensor, true), bond_of(&left[1].tensor, false))) return MISFIT;
    q->left = left, q->may_share = b->threads > 1;
    PyGILState_STATE state = PyGILState_Ensure();
    PyObject *answer = PyObject_CallFunction(left->follower, "nnn", q, left->index, left->step), *kind, *error, *trace;
    const char *matrix;
    Size bytes;
    bool is_given = answer && PyArg_ParseTuple(answer, "y#dn", &matrix, &bytes, &q->log_chance, &q->slot_mark);
    if (is_given) {
        memcpy(q->matrix, matrix, sizeof q->matrix);
    } else {
        PyErr_Fetch(&kind, &error, &trace), PyErr_NormalizeException(&kind, &error, &trace);
        if (trace) PyException_SetTraceback(error, trace);
        if (PyObject_SetAttrString(left->follower, "error", error)) PyErr_Clear();
        Py_DECREF(kind), Py_DECREF(error), Py_XDECREF(trace);
    }
    Py_XDECREF(answer), PyGILState_Release(state);
    return is_given ? SUCCESS : OUT_OF_MEMORY;
}

/* The site's entries in double precision, with its rows weighted by the Schmidt values. NULL if there is no room. */
static double *weighted_entries(const Tensor *site) {
    double *out = allocate_data(16 * site->entry_count);
    for (BlockRow row = first_block_row(site); out && row.rows; row = next_block_row(row))
        for (Size a = 0, i = 2 * row.offset; a < row.rows; a++)
            for (Size end = i + 2 * row.width; i < end; i++)
                out[i] = (site->is_single ? ((float *)site->data)[i] : ((double *)site->data)[i]) *
                         site->schmidt[row.first_state + a];
    return out;
}

/* The first two merge the sites, with the left qubit at 0 and at 1. The others join those, as in contraction.py. */
#define JOIN(a, b) {a, b, TRACED | ADJOINT_B, .factor = 1, .weights[0] = {{{1}, {1}}, {{1}, {1}}}}
#define MERGED(value) {-2, -1, .factor = 1, .weights = {[0][value][0][0] = 1, [1][value][1][0] = 1}}
static const Contraction OF_LEFT[] = {JOIN(-2, -2)};
static const Contraction OF_PAIR[] = {MERGED(0), MERGED(1), JOIN(0, 0), JOIN(0, 1), JOIN(1, 0), JOIN(1, 1)};

/* Of the left qubit, as [ket][bra], or of both, as [left ket][left bra][right ket][right bra]. */
EXPORT Route find_density(Question *q, int is_of_pair) {
    const Contraction *list = is_of_pair ? OF_PAIR : OF_LEFT;
    Size count = is_of_pair ? 6 : 1, first_join = is_of_pair ? 2 : 0, most_bytes, kept_bytes;
    Tensor tensors[8] = {q->left->tensor, q->left[1].tensor}, *weighted = tensors, *made = tensors + 2;
    weighted->is_single = false, hold(entries_bytes(weighted));
    Route route = claim_products(list, count, tensors, made);
    hold(-entries_bytes(weighted));
    if (route != SUCCESS) return route;
    if (!(weighted->data = weighted_entries(&q->left->tensor))) return OUT_OF_MEMORY;
    double numbers[6][8] = {0};
    route = make_products(list, count, made, (double *)numbers, q->may_share, &most_bytes, &kept_bytes);
    memcpy(q->density, numbers + first_join, sizeof q->density);
    return free_data(weighted->data), free_data(made[0].data), free_data(made[1].data), route;
}
