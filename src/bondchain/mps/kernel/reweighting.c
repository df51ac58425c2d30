/* How much weight truncations elsewhere have moved among the states of one bond since its last gate.
 *
 * That gate left the bond with Schmidt values Λ, and its two sites in canonical form:
 *
 *     Σ_s B† Λ'² B = Λ²    for the left site, whose own left bond has Λ'
 *     Σ_s Λ B B† Λ = Λ²    for the right site
 *
 * Exact gates on other bonds keep both true. A truncation spoils them wherever it takes weight from, however
 * far away, and the bond's next gate mends them again. So they are measured before each gate. Forming the
 * products would take as long as the gate, so each is only applied to a *probe* of scrambled phases. */

INLINE Complex entry_of(const Tensor *t, Size index) {
    if (t->is_single) return (Complex){((float *)t->data)[2 * index], ((float *)t->data)[2 * index + 1]};
    return ((Complex *)t->data)[index];
}

/* Where GCC vectorises a complex product it fuses it, whatever its flags say, and not alike in every build. */
INLINE void add_product(Complex *sum, Complex a, Complex b) {
#if defined(__FMA__)
    sum->re = __builtin_fma(a.re, b.re, __builtin_fma(-a.im, b.im, sum->re));
    sum->im = __builtin_fma(a.re, b.im, __builtin_fma(a.im, b.re, sum->im));
#else
    sum->re += a.re * b.re - a.im * b.im, sum->im += a.re * b.im + a.im * b.re;
#endif
}

/* The site as a matrix M[a, s, b] = Λ'[a] B[a, s, b]. Adds M x to y, or with `is_back` the adjoint times y to
 * x. Entry b of x and entry a of y are at 2b and 2a, and the qubit's value is added to the first if
 * `x_has_qubit`, and else to the second. */
INLINE void apply_site(const Tensor *t, const Size *starts, Complex *x, Complex *y, bool x_has_qubit,
                       bool is_back) {
    const Place *first = places(t->table), *end = first + t->table->block_count, *p = first;
    for (Size sector = 0, a = 0, at = 0; sector < t->table->left_count; sector++, first = p)
        for (Size stop = a + t->table->lists[sector]; a < stop; a++)
            for (p = first; p < end && p->left == sector; p++) {
                Complex *xs = x + 2 * starts[p->right] + x_has_qubit * p->qubit;
                Complex *own = y + 2 * a + !x_has_qubit * p->qubit, sum = {0};
                Complex factor = scaled(*own, t->schmidt[a]);
                for (Size b = 0, count = right_sizes(t->table)[p->right]; b < count; b++, at++)
                    if (is_back) add_product(xs + 2 * b, bar(entry_of(t, at)), factor);
                    else add_product(&sum, entry_of(t, at), xs[2 * b]);
                add_product(own, sum, (Complex){t->schmidt[a], 0});
            }
}

/* Half the sum of the sizes of (product − Λ²) times the probe, for one of the bond's two sites. */
INLINE double strayed(const Tensor *t, const double *schmidt, bool is_left_site) {
    Size size = is_left_site ? t->right : t->left, other_size = t->left + t->right - size;
    Complex *probe = calloc(4 * size + 2 * other_size + t->table->right_count, sizeof(Complex));
    if (!probe) return NAN;
    Complex *image = probe + 2 * size, *between = image + 2 * size, turn = {0.6, 0.8}, phase = {1, 0};
    Size *starts = (Size *)(between + 2 * other_size); /* Of the right bond's sectors. */
    for (Size i = 1; i < t->table->right_count; i++) starts[i] = starts[i - 1] + right_sizes(t->table)[i - 1];
    for (Size k = 0; k < size; k++) /* The phases grow with the square of the index. */
        probe[2 * k] = phase, phase = times(phase, turn), turn = times(turn, (Complex){0.28, 0.96});

    if (is_left_site) {
        apply_site(t, starts, probe, between, false, false);
        apply_site(t, starts, image, between, false, true);
    } else {
        apply_site(t, starts, between, probe, true, true);
        apply_site(t, starts, between, image, true, false);
    }
    double sum = 0;
    for (Size k = 0; k < size; k++) {
        add_product(image + 2 * k, probe[2 * k], (Complex){-schmidt[k] * schmidt[k], 0});
        sum += sqrt(squared_size(image[2 * k]));
    }
    return free(probe), sum / 2;
}

/* Of the bond between two sites. NaN if memory ran out. */
static double reweighting(const Tensor *left, const Tensor *right) {
    if (right->left == 1) return 0;
    return strayed(left, right->schmidt, true) + strayed(right, right->schmidt, false);
}
