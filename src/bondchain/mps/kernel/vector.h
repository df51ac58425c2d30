/* Arithmetic on rows of complex numbers, with the same bits at every register width.
 *
 * Three rules keep them the same: the compiler fuses nothing by itself, `fused` does; a register's lanes
 * mostly hold unrelated numbers; and a sum along a row is made of 2 * LANES partial sums, at any WIDTH.
 *
 * `Real` is double, except in single.c, which compiles the arithmetic a second time with float. */
#pragma once

#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#ifdef IS_SINGLE
typedef float Real;
typedef uint32_t Word;
#define LANES 16 /* A cache line. */
#define INTRINSIC(name) name##_ps
#define SUFFIX "ps"
#else
#define IS_SINGLE 0
typedef double Real;
typedef uint64_t Word;
#define LANES 8
#define INTRINSIC(name) name##_pd
#define SUFFIX "pd"
#endif

#if defined(__AVX512F__)
#define PARTS 1 /* How many registers hold LANES numbers. */
#elif defined(__AVX2__)
#define PARTS 2
#else
#define PARTS 4
#endif
#define WIDTH (LANES / PARTS)

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#define INLINE static inline __attribute__((always_inline))
#define APART static __attribute__((noinline))
#define unrolled(...) _Pragma("GCC unroll 16") for (__VA_ARGS__)
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define DIVIDE_UP(a, step) (((a) + (step) - 1) / (step))
#define ROUND_UP(a, step) (DIVIDE_UP(a, step) * (step))

typedef ptrdiff_t Size;
typedef Real Vec __attribute__((vector_size(64 / PARTS), aligned(sizeof(Real))));
typedef float Floats __attribute__((vector_size(WIDTH * sizeof(float)), aligned(sizeof(float)), may_alias));
typedef Word Bits __attribute__((vector_size(64 / PARTS)));

typedef struct {
    Real re, im;
} Complex;

/* WIDTH complex numbers. */
typedef struct {
    Vec re, im;
} Pack;

/* The parts lie apart, so that no product needs a shuffle. */
typedef struct {
    Real *re, *im;
} Row;

#define VEC(pointer) (*(Vec *)(pointer))

INLINE Vec splat(Real x) {
    Vec lanes = x - (Vec){0};
#if PARTS < 4 && !defined(__clang__)
    /* Or GCC would negate the number and spread it again, though `fused` negates for free. */
    __asm__("" : "+v"(lanes));
#endif
    return lanes;
}

/* Lane i gets lane `first + i / 2 * step + i % 2 * jump` of the two registers, laid end to end. */
INLINE Vec shuffle(Vec a, Vec b, int first, int step, int jump) {
    Bits lanes = {0};
    unrolled (int i = 0; i < WIDTH; i++) lanes[i] = first + i / 2 * step + i % 2 * jump;
#if defined(__clang__)
    Vec both[] = {a, b};
    unrolled (int i = 0; i < WIDTH; i++) a[i] = both[lanes[i] / WIDTH][lanes[i] % WIDTH];
    return a;
#else
    return __builtin_shuffle(a, b, lanes);
#endif
}
INLINE Vec evens(Vec a, Vec b) { return shuffle(a, b, 0, 4, 2); }
INLINE Vec odds(Vec a, Vec b) { return shuffle(a, b, 1, 4, 2); }
INLINE Vec zip_low(Vec a, Vec b) { return shuffle(a, b, 0, 1, WIDTH); }
INLINE Vec zip_high(Vec a, Vec b) { return shuffle(a, b, WIDTH / 2, 1, WIDTH); }

/* a * b + c, rounded once. A processor that cannot do that gets other bits, and so another fingerprint. */
INLINE Vec fused(Vec a, Vec b, Vec c) {
#if PARTS == 1
    return INTRINSIC(_mm512_fmadd)(a, b, c);
#elif PARTS == 2
    return INTRINSIC(_mm256_fmadd)(a, b, c);
#else
    return a * b + c;
#endif
}

/* c - a * b. Given `fused(-a, b, c)`, GCC often spends an instruction and a register on the sign. */
INLINE Vec fused_minus(Vec a, Vec b, Vec c) {
#if PARTS == 1
    return INTRINSIC(_mm512_fnmadd)(a, b, c);
#elif PARTS == 2
    return INTRINSIC(_mm256_fnmadd)(a, b, c);
#else
    return c - a * b;
#endif
}

/* sum += a * b, in its register and in the order of the source. In a loop that needs nearly all registers, GCC
 * would otherwise move the sums about and spill some. */
INLINE void accumulate(Vec *sum, Vec a, Vec b) {
    Vec own = *sum;
#if PARTS < 4 && !defined(__clang__)
    __asm__ volatile("vfmadd231" SUFFIX " %2, %1, %0" : "+v"(own) : "v"(a), "v"(b));
#else
    own = fused(a, b, own);
#endif
    *sum = own;
}

/* Load or store only the first `count` lanes, which may be none or all. The others read as zero. */
#if PARTS == 1
INLINE unsigned first_lanes(Size count) { return (1 << MAX(0, MIN(count, WIDTH))) - 1; }
INLINE Vec load_some(const Real *p, Size n) { return INTRINSIC(_mm512_maskz_loadu)(first_lanes(n), p); }
INLINE void store_some(Real *p, Vec x, Size n) { INTRINSIC(_mm512_mask_storeu)(p, first_lanes(n), x); }
#elif PARTS == 2
INLINE __m256i first_lanes(Size count) {
    static const _Alignas(64) int32_t ONES_THEN_ZEROS[16] = {-1, -1, -1, -1, -1, -1, -1, -1};
    return _mm256_loadu_si256((void *)((Real *)(ONES_THEN_ZEROS + 8) - MAX(0, count)));
}
INLINE Vec load_some(const Real *p, Size count) {
    if (count >= WIDTH) return *(Vec *)p;
    return INTRINSIC(_mm256_maskload)(p, first_lanes(count));
}
INLINE void store_some(Real *p, Vec x, Size count) {
    if (count >= WIDTH)
        *(Vec *)p = x;
    else
        INTRINSIC(_mm256_maskstore)(p, first_lanes(count), x);
}
#else
INLINE Vec load_some(const Real *p, Size count) {
    if (count >= WIDTH) return *(Vec *)p;
    Vec x = {0};
    unrolled (int i = 0; i < WIDTH - 1; i++)
        if (i < count) x[i] = p[i];
    return x;
}
INLINE void store_some(Real *p, Vec x, Size count) {
    if (count >= WIDTH)
        *(Vec *)p = x;
    else
        unrolled (int i = 0; i < WIDTH - 1; i++)
            if (i < count) p[i] = x[i];
}
#endif

/* Read up to WIDTH rows of up to WIDTH numbers, `down` reals apart, into one register for each column. */
INLINE void load_turned(Vec out[WIDTH], const Real *p, Size down, Size rows, Size columns) {
    if (rows >= WIDTH && columns >= WIDTH)
        unrolled (int i = 0; i < WIDTH; i++) out[i] = load_some(p + i * down, WIDTH);
    else
        unrolled (int i = 0; i < WIDTH; i++) out[i] = load_some(p + i * down, i < rows ? columns : 0);
    unrolled (int round = 1; round < WIDTH; round *= 2) {
        Vec in[WIDTH];
        unrolled (int i = 0; i < WIDTH; i++) in[i] = out[i];
        unrolled (int i = 0; i < WIDTH; i += 2)
            out[i / 2] = evens(in[i], in[i + 1]), out[(WIDTH + i) / 2] = odds(in[i], in[i + 1]);
    }
}

INLINE Row from(Row x, Size i) { return (Row){x.re + i, x.im + i}; }
INLINE Complex get(Row x, Size i) { return (Complex){x.re[i], x.im[i]}; }
INLINE void set(Row x, Size i, Complex z) { x.re[i] = z.re, x.im[i] = z.im; }
INLINE Complex bar(Complex z) { return (Complex){z.re, -z.im}; }
INLINE Complex scaled(Complex z, Real factor) { return (Complex){z.re * factor, z.im * factor}; }
INLINE Real squared_size(Complex z) { return z.re * z.re + z.im * z.im; }

/* Fixed numbers with no pattern, of about size 1. */
INLINE Complex noise(uint64_t index) {
    uint64_t bits = (index + 1) * 0x9E3779B97F4A7C15u;
    bits = (bits ^ bits >> 32) * 0x9E3779B97F4A7C15u;
    return (Complex){(int8_t)(bits >> 56) / 128.0, (int8_t)(bits >> 48) / 128.0};
}

INLINE Pack spread(Complex z) { return (Pack){splat(z.re), splat(z.im)}; }
INLINE Pack load(Row x, Size i) { return (Pack){VEC(x.re + i), VEC(x.im + i)}; }
INLINE void store(Row x, Size i, Pack z) { VEC(x.re + i) = z.re, VEC(x.im + i) = z.im; }
INLINE Pack load_until(Row x, Size i, Size stop) {
    return (Pack){load_some(x.re + i, stop - i), load_some(x.im + i, stop - i)};
}
INLINE void store_until(Row x, Size i, Size stop, Pack z) {
    store_some(x.re + i, z.re, stop - i), store_some(x.im + i, z.im, stop - i);
}

/* c + a b,  c - a b,  c + conj(a) b  and  c - conj(a) b. */
#define WITH_SIGNS(re_re, im_im, re_im, im_re)                                                               \
    (Pack) { im_im(a.im, b.im, re_re(a.re, b.re, c.re)), im_re(a.im, b.re, re_im(a.re, b.im, c.im)) }
INLINE Pack plus(Pack c, Pack a, Pack b) { return WITH_SIGNS(fused, fused_minus, fused, fused); }
INLINE Pack minus(Pack c, Pack a, Pack b) { return WITH_SIGNS(fused_minus, fused, fused_minus, fused_minus); }
INLINE Pack plus_bar(Pack c, Pack a, Pack b) { return WITH_SIGNS(fused, fused, fused, fused_minus); }
INLINE Pack minus_bar(Pack c, Pack a, Pack b) {
    return WITH_SIGNS(fused_minus, fused_minus, fused_minus, fused);
}

INLINE Complex times(Complex a, Complex b) {
    Pack z = plus((Pack){0}, spread(a), spread(b));
    return (Complex){z.re[0], z.im[0]};
}

INLINE void clear(Size n, Row x) { memset(x.re, 0, n * sizeof(Real)), memset(x.im, 0, n * sizeof(Real)); }

/* y = factor x */
INLINE void scale_into(Size n, Row y, Real factor, Row x) {
    for (Size i = 0; i < n; i += WIDTH) {
        Pack z = load_until(x, i, n);
        store_until(y, i, n, (Pack){z.re * factor, z.im * factor});
    }
}

/* y += factor x */
INLINE void add_to(Size n, Row y, Complex factor, Row x) {
    Pack a = spread(factor);
    Size i = 0;
    for (; i + WIDTH <= n; i += WIDTH) store(y, i, plus(load(y, i), a, load(x, i)));
    if (i < n) store_until(y, i, n, plus(load_until(y, i, n), a, load_until(x, i, n)));
}

/* Fold the upper half of the partial sums onto the lower, until one is left. */
INLINE Complex folded(Pack *sums, int count) {
    unrolled (int half = count / 2; half > 0; half /= 2)
        unrolled (int p = 0; p < half; p++) sums[p].re += sums[p + half].re, sums[p].im += sums[p + half].im;
    Vec both = zip_low(sums->re, sums->im) + zip_high(sums->re, sums->im);
    unrolled (int left = WIDTH / 2; left > 1; left /= 2) both = zip_low(both, both) + zip_high(both, both);
    return (Complex){both[0], both[WIDTH / 2]};
}

/* Add the LANES partial sums of each of LANES numbers to `sums`, by adding neighbours again and again. */
INLINE void add_partials(Real *sums, Vec partial[LANES * PARTS]) {
    unrolled (int count = LANES * PARTS / 2; count >= PARTS; count /= 2)
        unrolled (int i = 0; i < count; i++)
            partial[i] = evens(partial[2 * i], partial[2 * i + 1]) + odds(partial[2 * i], partial[2 * i + 1]);
    unrolled (int p = 0; p < PARTS; p++) VEC(sums + p * WIDTH) += partial[p];
}

/* The sum of conj(x) y. */
INLINE Complex dot(Size n, Row x, Row y) {
    Pack sums[2 * PARTS] = {0}; /* With fewer, each addition would wait for the one before. */
    Size i = 0;
    for (; i + 2 * LANES <= n; i += 2 * LANES)
        unrolled (int p = 0; p < 2 * PARTS; p++)
            sums[p] = plus_bar(sums[p], load(x, i + p * WIDTH), load(y, i + p * WIDTH));
    unrolled (int p = 0; p < 2 * PARTS; p++)
        if (i + p * WIDTH < n)
            sums[p] = plus_bar(sums[p], load_until(x, i + p * WIDTH, n), load_until(y, i + p * WIDTH, n));
    return folded(sums, 2 * PARTS);
}

INLINE Real squared_norm(Size n, Row x) { return dot(n, x, x).re; }
