/* How much weight truncations elsewhere have moved among the states of one bond since its last gate.
 *
 * That gate left the bond with Schmidt values Λ, and its two sites in canonical form:
 *
 *     Σ_s B† Λ'² B = Λ²    for the left site, whose own left bond has Λ'
 *     Σ_s Λ B B† Λ = Λ²    for the right site
 *
 * Exact gates on other bonds keep both true. A truncation spoils them wherever it takes weight from, however
 * far away, and the bond's next gate mends them again. So they are measured before each gate. Forming the
 * products would take as long as the gate, so each is only applied to a *probe* of scrambled phases.
 *
 * The probe's *image* is a sum of terms, each of which needs only a few blocks. The left site has a term for
 * each tile of MERGE_ROWS rows that share a left sector and a value of the qubit. The right site has one for
 * each value of the qubit and right sector. The terms are added without rounding, so the parts of a gate can
 * share them out in any way. A part's `wanted` terms are, for the left site, where the rows of each such strip
 * start and stop, and for the right site a flag for each. Both are in the order of the strips of blocks.c. */

#define REGISTERS_FROM 6 /* Columns of a block. Fewer are quicker one at a time. */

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

/* A term is cut into a multiple of 2^-24 and a multiple of 2^-64, and what is below that is dropped. Neither sum
 * then rounds, unless it exceeds 2^29, which no state can make it, or has over 16,000 terms. */
INLINE void add_exactly(ExactSum *sum, Complex term) {
    double parts[] = {term.re, term.im};
    unrolled (int i = 0; i < 2; i++) {
        double coarse = (parts[i] + 0x3p27) - 0x3p27;
        sum->coarse[i] += coarse, sum->fine[i] += ((parts[i] - coarse) + 0x3p-13) - 0x3p-13;
    }
}

/* ---- A row of a block ---- */

INLINE Complex entry_of(const Tensor *t, bool is_single, Size index) {
    if (is_single) return (Complex){((float *)t->data)[2 * index], ((float *)t->data)[2 * index + 1]};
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
INLINE Complex apply_run(const Tensor *t, bool is_single, Size index, Size count, Row x, Complex factor,
                         bool is_back) {
    if (count < REGISTERS_FROM) {
        Complex sum = {0};
        for (Size i = 0; i < count; i++) {
            Complex z = entry_of(t, is_single, index + i), own = get(x, i);
            is_back ? add_product(&own, bar(z), factor), set(x, i, own) : add_product(&sum, z, own);
        }
        return sum;
    }
    Pack sums[PARTS] = {0};
    for (Size start = 0; start < count; start += LANES)
        unrolled (int p = 0; p < PARTS; p++) {
            Size i = start + p * WIDTH;
            if (i >= count) continue;
            Pack z = i + WIDTH <= count ? entries_of(t, is_single, index + i, WIDTH)
                                        : entries_of(t, is_single, index + i, count - i);
            if (is_back)
                store(x, i, plus_bar(load(x, i), z, spread(factor)));
            else
                sums[p] = plus(sums[p], z, load(x, i));
        }
    return folded(sums, PARTS);
}

/* ---- The two sites ---- */

/* Two vectors over the site's right bond. A sector that goes by registers has whole cache lines to itself. */
typedef struct {
    Row vectors[2];
    Size *starts, *first_states; /* Of each sector: in those vectors, and in the bond. */
} Probing;

/* The terms of B† Λ'² B. The first vector is the probe, and the second a term. */
INLINE void probe_left_site(const Tensor *t, bool is_single, Probing v, const int32_t *wanted, ExactSum *image) {
    const int32_t *sizes = right_sizes(t->table);
    const Place *next = places(t->table), *end = next + t->table->block_count;
    Phases phases = FIRST_PHASES;
    for (Size s = 0; s < t->table->right_count; s++)
        for (Size i = 0; i < sizes[s]; i++) set(v.vectors[0], v.starts[s] + i, next_phase(&phases));

    const double *schmidt = t->schmidt;
    for (Size sector = 0, offset = 0; sector < t->table->left_count; schmidt += t->table->lists[sector++]) {
        const Place *firsts[3] = {next};
        Size rows = t->table->lists[sector], widths[2] = {0};
        for (int qubit = 0; qubit < 2; firsts[++qubit] = next)
            for (; next < end && next->left == sector && next->qubit == qubit; next++) widths[qubit] += sizes[next->right];
        Size down = widths[0] + widths[1];
        for (int qubit = 0; qubit < 2; qubit++) {
            const Place *first = firsts[qubit], *last = firsts[qubit + 1], *p;
            const int32_t *range = wanted ? wanted + 2 * row_strip(sector, qubit) : NULL;
            Size top = range ? MAX(0, range[0]) : 0, stop = range ? MIN(rows, range[1]) : rows;
            for (; first < last && top < stop; top += MERGE_ROWS) {
                for (Size a = top; a < MIN(stop, top + MERGE_ROWS); a++) {
                    Size start = offset + a * down + qubit * widths[0], at;
                    Complex sum = {0};
                    for (p = first, at = start; p < last; at += sizes[p++->right]) {
                        Row probe = from(v.vectors[0], v.starts[p->right]);
                        Complex own = apply_run(t, is_single, at, sizes[p->right], probe, sum, false);
                        sum.re += own.re, sum.im += own.im;
                    }
                    sum = scaled(sum, schmidt[a] * schmidt[a]);
                    for (p = first, at = start; p < last; at += sizes[p++->right])
                        apply_run(t, is_single, at, sizes[p->right], from(v.vectors[1], v.starts[p->right]), sum, true);
                }
                for (p = first; p < last; p++) {
                    Row term = from(v.vectors[1], v.starts[p->right]);
                    for (Size i = 0; i < sizes[p->right]; i++)
                        add_exactly(image + v.first_states[p->right] + i, get(term, i)), set(term, i, (Complex){0});
                }
            }
        }
        offset += rows * down;
    }
}

/* The terms of Λ B B† Λ. On the way out, the probe goes into one vector for each value of the qubit. On the way
 * back, those go into the image. */
INLINE void probe_right_site(const Tensor *t, bool is_single, Probing v, const int32_t *wanted, ExactSum *image,
                             bool is_way_out) {
    const Place *first = places(t->table), *end = first + t->table->block_count, *p = first;
    Phases phases = FIRST_PHASES;
    for (Size sector = 0, a = 0, at = 0; sector < t->table->left_count; sector++, first = p)
        for (Size stop = a + t->table->lists[sector]; a < stop; a++) {
            Complex factor = is_way_out ? scaled(next_phase(&phases), t->schmidt[a]) : (Complex){0};
            for (p = first; p < end && p->left == sector; at += right_sizes(t->table)[p++->right]) {
                if (wanted && !wanted[p->qubit * t->table->right_count + p->right]) continue;
                Row x = from(v.vectors[p->qubit], v.starts[p->right]);
                Complex sum = apply_run(t, is_single, at, right_sizes(t->table)[p->right], x, factor, is_way_out);
                if (!is_way_out) add_exactly(image + a, scaled(sum, t->schmidt[a]));
            }
        }
}

INLINE void probe_either_site(const Tensor *t, bool is_single, bool is_left_site, Probing v, const int32_t *wanted,
                              ExactSum *image) {
    if (is_left_site) return probe_left_site(t, is_single, v, wanted, image);
    probe_right_site(t, is_single, v, wanted, image, true), probe_right_site(t, is_single, v, wanted, image, false);
}

INLINE Size padded(Size sector_size) { return sector_size < REGISTERS_FROM ? sector_size : ROUND_UP(sector_size, LANES); }

/* Add the wanted terms to the site's image, or all of them if that is NULL. Returns false if memory ran out. */
bool probe_site(const Tensor *t, bool is_left_site, const int32_t *wanted, ExactSum *image) {
    const int32_t *sizes = right_sizes(t->table);
    Size sector_count = t->table->right_count, length = 0;
    for (Size s = 0; s < sector_count; s++)
        length = (sizes[s] < REGISTERS_FROM ? length : ROUND_UP(length, LANES)) + padded(sizes[s]);
    length = ROUND_UP(length, LANES);
    double *room = calloc(LANES + 4 * length + 2 * sector_count, sizeof(double));
    if (!room) return false;
    double *aligned = (double *)ROUND_UP((uintptr_t)room, 64);
    Row first = {aligned, aligned + length};
    Probing v = {{first, from(first, 2 * length)}, (Size *)(aligned + 4 * length)};
    v.first_states = v.starts + sector_count;
    for (Size s = 0, next = 0, state = 0; s < sector_count; state += sizes[s++]) {
        v.starts[s] = sizes[s] < REGISTERS_FROM ? next : ROUND_UP(next, LANES), v.first_states[s] = state;
        next = v.starts[s] + padded(sizes[s]);
    }
    t->is_single ? probe_either_site(t, true, is_left_site, v, wanted, image)
                 : probe_either_site(t, false, is_left_site, v, wanted, image);
    return free(room), true;
}

/* Half the sum of the sizes of (product − Λ²) times the probe, over both sites' images. */
double reweighting_of(const ExactSum *images, const double *schmidt, Size size) {
    Phases phases = FIRST_PHASES;
    double sum = 0;
    for (Size k = 0; k < size; k++) {
        Complex expected = scaled(next_phase(&phases), schmidt[k] * schmidt[k]);
        for (const ExactSum *found = images + k; found < images + 2 * size; found += size) {
            double re = (found->coarse[0] - expected.re) + found->fine[0];
            double im = (found->coarse[1] - expected.im) + found->fine[1];
            sum += sqrt(re * re + im * im);
        }
    }
    return sum / 2;
}
