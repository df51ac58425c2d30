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

#define REGISTERS_FROM 12 /* Entries for each state of a site's left bond. Fewer are quicker one at a time. */

/* The entries of the probe, one after another. Their phases grow with the square of the index. */
typedef struct {
    Complex phase, turn;
} Phases;
#define FIRST_PHASES ((Phases){{1, 0}, {0.6, 0.8}})

INLINE Complex next_phase(Phases *p) {
    Complex phase = p->phase;
    *p = (Phases){times(phase, p->turn), times(p->turn, (Complex){0.28, 0.96})};
    return phase;
}

/* ---- One entry at a time ---- */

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
INLINE double strayed_by_entries(const Tensor *t, const double *schmidt, bool is_left_site) {
    Size size = is_left_site ? t->right : t->left, other_size = t->left + t->right - size;
    Complex *probe = calloc(4 * size + 2 * other_size + t->table->right_count, sizeof(Complex));
    if (!probe) return NAN;
    Complex *image = probe + 2 * size, *between = image + 2 * size;
    Size *starts = (Size *)(between + 2 * other_size); /* Of the right bond's sectors. */
    for (Size i = 1; i < t->table->right_count; i++) starts[i] = starts[i - 1] + right_sizes(t->table)[i - 1];
    Phases phases = FIRST_PHASES;
    for (Size k = 0; k < size; k++) probe[2 * k] = next_phase(&phases);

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

/* ---- The same, a register at a time ---- */

/* Up to WIDTH entries of a site, from `index` on, and then zeros. */
INLINE Pack entries_of(const Tensor *t, bool is_single, Size index, Size count) {
    if (!is_single) return gather(view(t->data, index, 1, 1, 1).first, 2, count);
    const float *p = (float *)t->data + 2 * index;
    float last[2 * WIDTH];
    if (index + WIDTH > t->entry_count) p = memcpy(memset(last, 0, sizeof last), p, 8 * count);
    Vec low = __builtin_convertvector(*(Floats *)p, Vec), lane = {0};
    Vec high = __builtin_convertvector(*(Floats *)(p + WIDTH), Vec);
    unrolled (int i = 0; i < WIDTH; i++) lane[i] = i;
    Bits is_there = (Bits)(lane < (double)count);
    return (Pack){(Vec)((Bits)evens(low, high) & is_there), (Vec)((Bits)odds(low, high) & is_there)};
}

/* The sum of `count` entries of a site, from `index` on, times those of x. With `is_back`, add their
 * conjugates times `factor` to x instead. */
INLINE Complex apply_run(const Tensor *t, bool is_single, Size index, Size count, Row x, Pack factor,
                         bool is_back) {
    Pack sums[PARTS] = {0};
    for (Size start = 0; start < count; start += LANES)
        unrolled (int p = 0; p < PARTS; p++) {
            Size i = start + p * WIDTH;
            if (i >= count) continue;
            Pack z = i + WIDTH <= count ? entries_of(t, is_single, index + i, WIDTH)
                                        : entries_of(t, is_single, index + i, count - i);
            if (is_back)
                store(x, i, plus_bar(load(x, i), z, factor));
            else
                sums[p] = plus(sums[p], z, load(x, i));
        }
    return folded(sums, PARTS);
}

/* As `apply_site`, but what goes with the qubit's value 1 lies after all that goes with its value 0. */
INLINE void apply_by_registers(const Tensor *t, bool is_single, const Size *starts, Row x, Row y,
                               bool x_has_qubit, bool is_back) {
    const Place *first = places(t->table), *end = first + t->table->block_count, *p = first;
    for (Size sector = 0, a = 0, at = 0; sector < t->table->left_count; sector++, first = p)
        for (Size stop = a + t->table->lists[sector]; a < stop; a++)
            for (p = first; p < end && p->left == sector; p++) {
                Row xs = from(x, starts[p->right] + x_has_qubit * p->qubit * starts[t->table->right_count]);
                Size own = a + !x_has_qubit * p->qubit * t->left, count = right_sizes(t->table)[p->right];
                Pack factor = spread(scaled(get(y, own), t->schmidt[a]));
                Complex sum = apply_run(t, is_single, at, count, xs, factor, is_back);
                if (!is_back) y.re[own] += sum.re * t->schmidt[a], y.im[own] += sum.im * t->schmidt[a];
                at += count;
            }
}

/* State k of the probed bond is at place i of the probe. */
#define FOR_EACH_STATE                                                                                       \
    for (Size s = 0, k = 0; s < (is_left_site ? sector_count : 1); s++)                                      \
        for (Size i = starts[s], stop = i + (is_left_site ? sizes[s] : t->left); i < stop; i++, k++)

INLINE double strayed_by_registers(const Tensor *t, bool is_single, const double *schmidt, bool is_left_site) {
    const int32_t *sizes = right_sizes(t->table);
    Size sector_count = t->table->right_count, padded = 0; /* Each sector on the right begins a cache line. */
    for (Size s = 0; s < sector_count; s++) padded += ROUND_UP(sizes[s], LANES);
    Size length = 2 * MAX(padded, ROUND_UP(t->left, LANES));
    double *room = calloc(LANES + 6 * length + sector_count + 1, sizeof(double)), sum = 0;
    if (!room) return NAN;
    double *aligned = (double *)ROUND_UP((uintptr_t)room, 64);
    Row probe = {aligned, aligned + length}, image = from(probe, 2 * length), between = from(probe, 4 * length);
    Size *starts = (Size *)(aligned + 6 * length);
    for (Size s = 0; s < sector_count; s++) starts[s + 1] = starts[s] + ROUND_UP(sizes[s], LANES);
    Phases phases = FIRST_PHASES;
    FOR_EACH_STATE set(probe, i, next_phase(&phases));

    if (is_left_site) {
        apply_by_registers(t, is_single, starts, probe, between, false, false);
        apply_by_registers(t, is_single, starts, image, between, false, true);
    } else {
        apply_by_registers(t, is_single, starts, between, probe, true, true);
        apply_by_registers(t, is_single, starts, between, image, true, false);
    }
    FOR_EACH_STATE {
        Complex z = get(image, i);
        add_product(&z, get(probe, i), (Complex){-schmidt[k] * schmidt[k], 0});
        sum += sqrt(squared_size(z));
    }
    return free(room), sum / 2;
}

INLINE double strayed(const Tensor *t, const double *schmidt, bool is_left_site) {
    if (t->entry_count < REGISTERS_FROM * t->left) return strayed_by_entries(t, schmidt, is_left_site);
    return t->is_single ? strayed_by_registers(t, true, schmidt, is_left_site)
                        : strayed_by_registers(t, false, schmidt, is_left_site);
}

double strayed_weight(const Tensor *site, const double *schmidt, bool is_left_site) {
    return is_left_site ? strayed(site, schmidt, true) : strayed(site, schmidt, false);
}

/* Of the bond between two sites. NaN if memory ran out. */
static double reweighting(const Tensor *left, const Tensor *right) {
    if (right->left == 1) return 0;
    return strayed_weight(left, right->schmidt, true) + strayed_weight(right, right->schmidt, false);
}
