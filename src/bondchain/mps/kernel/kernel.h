/* What the kernel's files offer one another. None of them but module.c knows about Python. */
#pragma once

#include <stdlib.h>

#include "vector.h"

/* Marks a function that exists once for each precision. single.c keeps its copies to itself. */
#if IS_SINGLE
#define TWIN static __attribute__((unused))
#else
#define TWIN
#endif

/* ---- work.c: memory and threads ---- */

/* Scratch memory. It is passed by value, so what a function takes is free on return. */
typedef struct {
    double *next, *end;
    bool may_share; /* Other cores may help. A task starts with this unset. */
} Work;
typedef void Task(Work work, void *job, Size index);
typedef struct {
    double cpu_s;  /* Useful work only, its helpers' included. */
    double path_s; /* The same, had all that it shared been spread evenly over the pool's cores. */
} Times;

/* Each task may take `task_doubles`, and run a product besides. Returns false if memory ran out. */
bool begin_work(Work *work, Size doubles, Size task_doubles, bool may_share);
void end_work(void);
void share(Work work, Size count, Task *task, void *job);      /* Tasks start in order, on any threads. */
Size piece_size(Work work, Size total, Size least, Size most); /* So that each free core gets a piece. */
void touch_pages(Work work, void *start, Size bytes); /* Or tasks would all wait for the same page faults. */
void await(_Atomic Size *progress, Size least);       /* Of an earlier task, which shares nothing. */
bool take_core(int cores); /* Before anything is shared. Returns false if the thread held one already. */
void drop_core(void), set_slack(double slack_s); /* See native.py. */
Times thread_times(void);

INLINE double *take_doubles(Work *work, Size count) {
    double *start = work->next;
    work->next += ROUND_UP(count, 8);    /* Whole cache lines. */
    if (work->next > work->end) abort(); /* The bound given to begin_work is wrong: our bug. */
    return start;
}
INLINE Real *take(Work *work, Size count) { return (Real *)take_doubles(work, DIVIDE_UP(count, LANES) * 8); }
/* Numbers of either precision as reals: the same memory if they are that already, and else a copy. */
INLINE const Real *as_reals(Work *work, const void *numbers, bool are_single, Size count) {
    if (are_single == IS_SINGLE) return numbers;
    Real *reals = take(work, count);
    for (Size i = 0; i < count; i++) reals[i] = IS_SINGLE ? ((double *)numbers)[i] : ((float *)numbers)[i];
    return reals;
}
INLINE Row take_row(Work *work, Size count) {
    Real *re = take(work, count), *im = take(work, count);
    if (work->may_share) touch_pages(*work, re, 2 * count * sizeof(Real));
    return (Row){re, im};
}

/* ---- product.c: matrices ---- */

/* A view: entry (i, j) lies `i * down + j * across` reals in, and its imaginary part counts `sign` times.
 */
typedef struct {
    Row first;
    Size rows, columns, down, across;
    Real sign;
} Matrix;

INLINE Matrix take_matrix(Work *work, Size rows, Size columns) {
    Size down = ROUND_UP(columns, LANES) | LANES; /* An odd number of cache lines: rows share no sets. */
    return (Matrix){take_row(work, rows * down), rows, columns, down, 1, 1};
}
INLINE Matrix interleaved(const Real *data, Size rows, Size columns) {
    return (Matrix){{(Real *)data, (Real *)data + 1}, rows, columns, 2 * columns, 2, 1};
}
INLINE Row at(Matrix m, Size i, Size j) { return from(m.first, i * m.down + j * m.across); }
INLINE Matrix block(Matrix m, Size i, Size j, Size rows, Size columns) {
    return (Matrix){at(m, i, j), rows, columns, m.down, m.across, m.sign};
}
INLINE Matrix transposed(Matrix m) { return (Matrix){m.first, m.columns, m.rows, m.across, m.down, m.sign}; }
INLINE Matrix conjugated(Matrix m) { return m.sign = -m.sign, m; }
INLINE Matrix adjoint(Matrix m) { return conjugated(transposed(m)); }

enum { SET = 0, ADD = 1, SUBTRACT = 2, UPPER = 4 }; /* With UPPER, what is below the diagonal is undefined. */

TWIN void multiply(Work work, Matrix c, int how, Matrix a, Matrix b); /* `c` must have across = 1. */
TWIN void gram_matrix(Work work, Matrix c, Matrix a, const double *row_weights); /* The upper half of a†Wa. */
TWIN void copy(Work work, Matrix to, Real factor, Matrix source);

typedef struct {
    void *data;
    Size rows, columns, down_bytes, across_bytes;
} Strided; /* A complex NumPy array. */

/* c = a b. They return false if memory ran out. The second is the first as single.c compiles it. */
bool matmul(Strided c, Strided a, Strided b, int threads);
bool matmul_in_single(Strided c, Strided a, Strided b, int threads);

/* ---- orthogonal.c ---- */

/* Make rows start..stop orthonormal, and orthogonal to those before. With `values`, they are real
 * eigenvectors, and only those whose values are `close` need to be compared. */
TWIN bool orthonormalise(Work work, Matrix rows, const double *values, double close, Size start, Size stop);

/* ---- eigen.c: the real tridiagonal eigenproblem. T's norm must be at most 1, and not far below. ---- */

typedef struct {
    Size n;
    double *diagonal, *off_diagonal; /* Entry i of the second joins i - 1 and i; entries 0 and n are 0. */
    double close; /* Vectors whose values are further apart come out orthogonal enough by themselves. */
} Tridiagonal;

void find_eigenvalues(Work work, const Tridiagonal *t, Size start, Size stop, double *descending);
bool find_eigenvectors(Work work, const Tridiagonal *t, const double *values, Size count, double *rows,
                       Size down);

/* ---- tridiagonal.c and band.c: from a Hermitian matrix to a real tridiagonal one, and back ---- */

#define BAND 32

/* H = Q T Q†. Q is a product of reflectors 1 - u u†, with |u|² = 2, and of a diagonal of phases. */
typedef struct {
    Size n;
    Tridiagonal t;
    Row phases;
    Matrix reflectors; /* One in each row j, from column j + band on. */
    Size band;         /* 1, or BAND if the reduction took two stages. */
    Row bulges;        /* The reflectors of the second stage. */
} Reduction;

/* Row j of `h` holds column j of H, from the diagonal on. It is overwritten. */
TWIN Reduction tridiagonalise(Work *work, Matrix h);
TWIN void reduce_in_two_stages(Work *work, Reduction *reduction);
TWIN Matrix bulge_chain(const Reduction *reduction, Size level);
TWIN Complex make_reflector(Size n, Row x);
TWIN void transform_back(Work work, const Reduction *reduction, const Real *rows, Size down, Matrix columns);

/* ---- split.c ---- */

typedef enum { BY_GRAM, BY_GESDD, BY_GESVD, NO_ROUTE_PASSED, OUT_OF_MEMORY } Route;

#define GRAM_RESOLUTION 1e-14 /* Rounding blurs smaller shares of the weight in a Gram matrix. */

/* The factorisation of one matrix. It takes two steps, as all of a gate's matrices are truncated together. */
typedef struct {
    Matrix matrix;
    double *row_weights, weight;
    Size likely_rank; /* Only a hint. */
    Size *origins;    /* If the columns have been sorted, where each of them was. */

    double *weights, rest; /* The leading squared singular values, descending, and the sum of the others. */
    Size count;
    double lacking; /* If this is not 0, the weights lack that sliver. Measure them with the vectors. */
    Matrix vectors; /* conj(V). */

    bool is_by_gram; /* Then the vectors are yet to be found, from what follows. */
    Reduction reduction;
    double *eigenvalues;
    Matrix wide; /* If this has rows, it has the same weights and vectors, and its other side was reduced. */
} Split;

TWIN bool find_weights(Work *work, Split *split, Route route, Size cap, double cutoff);
TWIN bool find_vectors(Work *work, Split *split, Route route, Size kept); /* False if they fail a check. */
TWIN void weigh_columns(double *weights, Matrix m, const double *row_weights);

/* From SciPy's LAPACK. */
typedef void Gesdd(const char *, int *, int *, double *, int *, double *, double *, int *, double *, int *,
                   double *, int *, double *, int *, int *);
typedef void Gesvd(const char *, const char *, int *, int *, double *, int *, double *, double *, int *,
                   double *, int *, double *, int *, double *, int *);
extern Gesdd *zgesdd;
extern Gesvd *zgesvd;

/* ---- blocks.c: tables of blocks, and the independent parts of a gate ---- */

#define LARGEST_BOND (1 << 24) /* No count of entries or of bytes overflows. */

typedef struct {
    int32_t left, qubit, right;
} Place;
typedef struct {
    int32_t left_count, right_count, block_count, lists[]; /* Both bonds' sizes, then the places. */
} Table;
typedef struct {
    Table *table;
    void *data;
    double *schmidt;
    Size left, right, entry_count;
    bool is_single; /* The precision of the data. */
} Tensor;

/* Offsets count entries of a tensor's data, and so does `down`, from one row to the next. */
typedef struct {
    Size qubit, right, rows, columns, offset, down;
} Block;
typedef struct {
    Size rows, columns, kept;
    Size sector, first_state, offset; /* In the new bond, and in the new right site. */
} Component;
typedef struct {
    Size parent, size;
    bool is_joined; /* If not, the strip is all zeros, and has no component. */
    Component *component;
    Size start;        /* Among the component's rows or columns. */
    Size offset, down; /* Where a strip of rows lies in the new left site. */
} Strip;
typedef struct {
    const Table *left, *right;
    Strip *strips; /* Those of rows come first. Freeing this frees the plan. */
    Size row_strip_count, strip_count;
    Component *components;
    Size count;
    Block **left_blocks, **right_blocks; /* In each site, the first block of each left sector. */
} Plan;

INLINE bool is_zero(Complex z) { return z.re == 0 && z.im == 0; }
INLINE Size row_strip(Size sector, int qubit) { return 2 * sector + qubit; }
INLINE Size column_strip(const Plan *plan, int qubit, Size sector) {
    return plan->row_strip_count + qubit * plan->right->right_count + sector;
}

Size table_bytes(const Table *table);
bool measure_tensor(Tensor *tensor, Size table_bytes); /* Fills in its sizes, if the table is sound. */
bool share_a_bond(const Table *left, const Table *right);

/* These two return false if memory ran out. With no matrix, the plan has only the pair's first corner. */
bool make_plan(Plan *plan, const Table *left, const Table *right, const void *matrix);
bool lay_out_sites(Plan *plan, Tensor *left, Tensor *right, Size entry_bytes); /* Once `kept` is known. */

/* ---- gate.c ---- */

typedef struct {
    Size max_bond;
    double cutoff;
    int threads;
    double least_discarded; /* A gate in single precision stands only if it discards this much. */
} Settings;

typedef struct {
    Route route;
    Tensor left, right; /* Their data and the right one's Schmidt values are the caller's to free. */
    double discarded, log_fidelity;
    bool is_wiped_out; /* Earlier truncations had left nothing of the pair. */
    bool is_by_blocks; /* The pair was not one whole matrix. */
} Outcome;

/* The matrix is 16 complex doubles. The second is the first as single.c compiles it, and may well fail. */
Outcome apply_gate(Tensor left, Tensor right, const void *matrix, Settings settings);
Outcome apply_gate_in_single(Tensor left, Tensor right, const void *matrix, Settings settings);

/* ---- single.c: when single precision is harmless ---- */

#define DISCARDED_FOR_SINGLE 1e-6 /* By all gates of the bond, this one included. */
#define LEAST_SINGLE_WEIGHT 1e-11 /* Single precision blurs smaller shares of the weight. */

bool may_suit_single(Tensor left, Tensor right, const void *matrix, Size cap, double discarded);
