/* The arithmetic of a local reading: density matrices from one site or two, and the Schmidt values on their
 * left. readout/local.py has the pictures, and says why the weights of the sectors are followed. */

#define LEAST_BLOCK_WEIGHT 1e-200 /* A lighter block counts as absent, so that no quotient overflows. */

/* What one block of a site adds to its qubit's density matrix. */
typedef struct {
    int32_t site, sectors[2], qubit; /* The sectors are those of its left bond and of its right one. */
    double weight;
    Complex flip; /* Its overlap with the block between the same sectors that has the qubit at 1. */
} BlockWeight;

/* What a site tells by itself, beside the weights of its blocks. */
typedef struct {
    double index, entropy, axis[3], left_bond;
    char totals[offsetof(Record, cuts) - offsetof(Record, discarded)];
} SiteRow;

typedef struct {
    double index; /* Of the left site. */
    Complex density[2][2][2][2];
} PairRow;

/* As `Wanted` in views.py. */
enum { TOTALS = 1, BLOCK_WEIGHTS = 2, ENTROPY = 4, LEFT_OF_PAIR = 8, RIGHT_OF_PAIR = 16, WITH_CUTS = 32 };

/* The blocks of one left sector of a tensor. They lie side by side, as one matrix. */
typedef struct {
    const Tensor *tensor;
    const Place *first, *end;
    Size sector, first_state, rows, offset, width;
} BlockRow;

INLINE Size columns_of(const BlockRow *r, const Place *p) { return right_sizes(r->tensor->table)[p->right]; }

static BlockRow next_block_row(BlockRow r) {
    const Table *t = r.tensor->table;
    r.sector++, r.first_state += r.rows, r.offset += r.rows * r.width, r.first = r.end, r.width = 0;
    r.rows = r.sector < t->left_count ? t->lists[r.sector] : 0;
    for (; r.end < places(t) + t->block_count && r.end->left == r.sector; r.end++) r.width += columns_of(&r, r.end);
    return r;
}
INLINE BlockRow first_block_row(const Tensor *t) {
    return next_block_row((BlockRow){t, .end = places(t->table), .sector = -1});
}

/* Each block of a row, with the column at which it begins. */
#define FOR_EACH_BLOCK(p, column, row)                                                                       \
    for (const Place *p = (column = 0, (row).first); p < (row).end; column += columns_of(&(row), p), p++)

/* The sum of Λ[a]² x[a, b] conj(y[a, b]) over two blocks that have the same sectors and precision. */
INLINE Complex overlap_in(bool is_single, const BlockRow *x, Size x_column, const BlockRow *y, Size y_column,
                          Size count, const double *schmidt) {
    Pack sums[PARTS] = {0};
    for (Size a = 0; a < x->rows; a++) {
        double weight = schmidt[x->first_state + a] * schmidt[x->first_state + a];
        Size x_at = x->offset + a * x->width + x_column, y_at = y->offset + a * y->width + y_column;
        for (Size start = 0; start < count; start += LANES)
            unrolled (int p = 0; p < PARTS; p++) {
                Size i = start + p * WIDTH, left = MIN(WIDTH, count - i);
                if (left <= 0) continue;
                Pack z = entries_of(x->tensor, is_single, x_at + i, left);
                z.re *= weight, z.im *= weight;
                sums[p] = plus_bar(sums[p], entries_of(y->tensor, is_single, y_at + i, left), z);
            }
    }
    return folded(sums, PARTS);
}

static Complex weighted_overlap(const BlockRow *x, Size x_column, const BlockRow *y, Size y_column, Size count,
                                const double *schmidt) {
    return x->tensor->is_single ? overlap_in(true, x, x_column, y, y_column, count, schmidt)
                                : overlap_in(false, x, x_column, y, y_column, count, schmidt);
}

/* Writes one entry for each block of the site. */
static void weigh_blocks(const Tensor *site, Size index, BlockWeight *out) {
    Size at, other_at;
    for (BlockRow row = first_block_row(site); row.rows; row = next_block_row(row))
        FOR_EACH_BLOCK(p, at, row) {
            Size count = columns_of(&row, p);
            *out = (BlockWeight){index, {p->left, p->right}, p->qubit};
            out->weight = weighted_overlap(&row, at, &row, at, count, site->schmidt).re;
            FOR_EACH_BLOCK(q, other_at, row)
                if (q->right == p->right && q->qubit > p->qubit)
                    out->flip = weighted_overlap(&row, at, &row, other_at, count, site->schmidt);
            out++;
        }
}

static double entropy_bits(const Tensor *site) {
    double entropy = 0;
    for (Size a = 0; a < site->left; a++) {
        double weight = site->schmidt[a] * site->schmidt[a];
        if (weight > 1e-300) entropy -= weight * log2(weight);
    }
    return MAX(entropy, 0);
}

/* Returns the count of the BlockWeights. */
static Size read_alone(const Tensor *site, Size index, const void *record, const double axis[3], int wanted,
                       SiteRow *row, BlockWeight *blocks) {
    *row = (SiteRow){index, wanted & ENTROPY ? entropy_bits(site) : 0, {axis[0], axis[1], axis[2]}, site->left};
    memcpy(row->totals, (const char *)record + offsetof(Record, discarded), sizeof row->totals);
    if (!(wanted & BLOCK_WEIGHTS)) return 0;
    return weigh_blocks(site, index, blocks), site->table->block_count;
}

/* Adds to out[left ket][left bra][right ket][right bra], unless the right ket is above the right bra. The two
 * sites are merged first, into one tensor for each value of the right qubit. */
static Route weigh_pair(const Tensor pair[2], bool may_share, Complex out[2][2][2][2]) {
    if (!are_alike(bond_of(pair, true), bond_of(pair + 1, false))) return MISFIT;
    Tensor merged[2];
    int made = 0;
    for (; made < 2; made++) {
        Contraction merging = {0, 1, pair[0].is_single && pair[1].is_single ? SINGLE : 0, .factor = 1};
        merging.weights[0][0][made][0] = merging.weights[1][1][made][0] = 1;
        if (!make_product(&merging, pair, merged + made, may_share)) break;
    }
    Size at, other_at;
    for (int ket = 0; made == 2 && ket < 2; ket++)
        for (int bra = ket; bra < 2; bra++)
            for (BlockRow x = first_block_row(merged + ket), y = first_block_row(merged + bra); x.rows;
                 x = next_block_row(x), y = next_block_row(y))
                FOR_EACH_BLOCK(p, at, x)
                    FOR_EACH_BLOCK(q, other_at, y) {
                        if (q->right != p->right || (ket == bra && q->qubit < p->qubit)) continue;
                        Complex z = weighted_overlap(&x, at, &y, other_at, columns_of(&x, p), pair->schmidt);
                        Complex *sum = &out[p->qubit][q->qubit][ket][bra];
                        sum->re += z.re, sum->im += z.im;
                    }
    for (int i = 0; i < made; i++) free_data(merged[i].data), hold(-entries_bytes(merged + i));
    return made == 2 ? SUCCESS : OUT_OF_MEMORY;
}

/* ---- Following the weights of the sectors along the chain ---- */

INLINE void add_block(Complex density[2][2], const BlockWeight *block, double factor) {
    density[block->qubit][block->qubit].re += factor * block->weight;
    density[0][1].re += factor * block->flip.re, density[0][1].im += factor * block->flip.im;
}

/* What leaves one site arrives at the next, which has sent nothing yet. */
INLINE void pass_on(double **arriving, double **leaving, Size sector_count) {
    double *emptied = memset(*arriving, 0, sector_count * sizeof(double));
    *arriving = *leaving, *leaving = emptied;
}

#define BOTH_WAYS 3
#define FOR_EACH_OWN(b, site)                                                                                \
    for (const BlockWeight *b = p->blocks + p->starts[site]; b < p->blocks + p->starts[(site) + 1]; b++)

/* The weights of a chain's blocks, in order of site. Those of site i begin at starts[i]. */
typedef struct {
    const BlockWeight *blocks;
    Size site_count, sector_count, *starts;
    uint8_t *ways;  /* By block: bit `near` says that a path leads from it to the end which is far from that side. */
    double *room;   /* Three numbers for each sector of a bond. */
} Paths;

/* Truncation may have left a sector from which no block leads on. Nothing may be sent into that. */
static void find_ways(int near, const Paths *p) {
    double *arriving = p->room, *leaving = p->room + p->sector_count;
    for (Size i = 0; i < p->sector_count; i++) arriving[i] = 1, leaving[i] = 0;
    for (Size step = 0; step < p->site_count; step++) {
        FOR_EACH_OWN(b, near ? step : p->site_count - 1 - step)
            if (b->weight > LEAST_BLOCK_WEIGHT && arriving[b->sectors[!near]])
                p->ways[b - p->blocks] |= 1 << near, leaving[b->sectors[near]] = 1;
        pass_on(&arriving, &leaving, p->sector_count);
    }
}

/* From the end of the chain on the side `near` to the other. Each site adds a chain that begins with its own
 * blocks and has the weight of its anchor. That runs both ways, so each way counts half of it at the site itself. */
static void follow_from(int near, const Paths *p, const double *anchors, Complex (*densities)[2][2]) {
    double *arriving = p->room, *leaving = p->room + p->sector_count, *totals = p->room + 2 * p->sector_count;
    for (Size i = 0; i < p->sector_count; i++) arriving[i] = 0.5, leaving[i] = 0;
    for (Size step = 0; step < p->site_count; step++) {
        Size site = near ? p->site_count - 1 - step : step;
        double on_whole_paths = 0;
        FOR_EACH_OWN(b, site) totals[b->sectors[near]] = 0;
        FOR_EACH_OWN(b, site) {
            totals[b->sectors[near]] += p->ways[b - p->blocks] >> near & 1 ? b->weight : 0;
            on_whole_paths += p->ways[b - p->blocks] == BOTH_WAYS ? b->weight : 0;
        }
        FOR_EACH_OWN(b, site) {
            if (!(p->ways[b - p->blocks] >> near & 1)) continue;
            double passed = arriving[b->sectors[near]] / totals[b->sectors[near]];
            double begun = p->ways[b - p->blocks] == BOTH_WAYS ? anchors[site] / on_whole_paths : 0;
            add_block(densities[site], b, passed + begun / 2);
            leaving[b->sectors[!near]] += (passed + begun) * b->weight;
        }
        pass_on(&arriving, &leaving, p->sector_count);
    }
}

/* Adds each qubit's density matrix to `plain`, as its own site gives it, and to `followed`. The blocks are in
 * order of site. They may come from another machine, so none of their numbers is trusted. */
EXPORT Route follow_sectors(const BlockWeight *blocks, Size count, Size site_count, const double *anchors,
                            Complex (*plain)[2][2], Complex (*followed)[2][2]) {
    Size sector_count = 1;
    for (const BlockWeight *b = blocks; b < blocks + count; b++) {
        if (b->site < (b > blocks ? b[-1].site : 0) || b->site >= site_count || b->qubit & ~1) return MISFIT;
        if (MIN(b->sectors[0], b->sectors[1]) < 0 || MAX(b->sectors[0], b->sectors[1]) >= LARGEST_BOND) return MISFIT;
        sector_count = MAX(sector_count, 1 + MAX(b->sectors[0], b->sectors[1]));
    }
    double *room = calloc(3 * sector_count + site_count + 1 + DIVIDE_UP(count, 8), 8);
    if (!room) return OUT_OF_MEMORY;
    Size *starts = (Size *)(room + 3 * sector_count);
    for (const BlockWeight *b = blocks; b < blocks + count; b++) starts[b->site + 1]++, add_block(plain[b->site], b, 1);
    for (Size site = 0; site < site_count; site++) starts[site + 1] += starts[site];
    Paths paths = {blocks, site_count, sector_count, starts, (uint8_t *)(starts + site_count + 1), room};
    for (int near = 0; near < 2; near++) find_ways(near, &paths);
    for (int near = 0; near < 2; near++) follow_from(near, &paths, anchors, followed);
    return free(room), SUCCESS;
}
