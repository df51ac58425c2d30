/* Which parts of a gate are independent. Only tables are read and made here: see tensor.py and update.py.
 *
 * The pair's rows come in *strips*, one for each left sector and value of the left qubit, and so do its
 * columns. Two blocks that meet in the middle bond, and an entry of the gate that is not zero, join a strip
 * of rows to a strip of columns. Strips that are joined, however indirectly, make a *component*. */

#define LARGEST_BOND (1 << 24) /* No count of entries or of bytes overflows. */

typedef struct {
    int32_t left, qubit, right;
} Place;
typedef struct {
    Size size, count;
    const int32_t *sizes; /* Of its sectors. */
} Bond;

/* Offsets count entries of a tensor's data, and so does `down`, from one row to the next. */
typedef struct {
    Size qubit, right, rows, columns, offset, down;
} Block;
typedef struct {
    Size rows, columns, kept;
    Size sector, first_state, offset; /* In the new bond, and in the new right site. */
    Size count;                       /* The most states that it may keep. */
    Size lasting_doubles, weighing_doubles; /* See needs.c. */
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
    Component *components, **order; /* They are worked through in that order, on which no bit depends. */
    Size count;
    Block **left_blocks, **right_blocks; /* In each site, the first block of each left sector. */
    bool makes_bundles; /* The new sites' blocks then lie one after another: see spread/header.py. */
} Plan;

INLINE Size row_strip(Size sector, int qubit) { return 2 * sector + qubit; }
INLINE Size column_strip(const Plan *plan, int qubit, Size sector) {
    return plan->row_strip_count + qubit * plan->right->right_count + sector;
}

INLINE const int32_t *right_sizes(const Table *t) { return t->lists + t->left_count; }
INLINE Place *places(const Table *t) { return (Place *)(right_sizes(t) + t->right_count); }

static Size table_bytes(const Table *t) {
    return sizeof(Table) + 4 * ((Size)t->left_count + t->right_count + 3 * (Size)t->block_count);
}

/* Fill in a tensor's sizes, if its table is sound. */
INLINE bool measure_tensor(Tensor *tensor, Size bytes) {
    const Table *t = tensor->table;
    if (bytes < (Size)sizeof(Table) || bytes != table_bytes(t)) return false;
    if (MIN(MIN(t->left_count, t->right_count), t->block_count) < 1) return false;
    tensor->left = tensor->right = tensor->entry_count = 0;
    for (Size i = 0; i < (Size)t->left_count + t->right_count; i++) {
        Size *bond = i < t->left_count ? &tensor->left : &tensor->right;
        if (t->lists[i] < 1 || (*bond += t->lists[i]) > LARGEST_BOND) return false;
    }
    for (Size i = 0, last_key = -1; i < t->block_count; i++) {
        Place p = places(t)[i];
        if (MIN(MIN(p.left, p.qubit), p.right) < 0 || p.left >= t->left_count || p.qubit > 1) return false;
        Size key = (2 * (Size)p.left + p.qubit) * t->right_count + p.right;
        if (p.right >= t->right_count || key <= last_key) return false;
        tensor->entry_count += (Size)t->lists[p.left] * right_sizes(t)[p.right], last_key = key;
    }
    return true;
}

INLINE Bond bond_of(const Tensor *t, bool is_right) {
    if (is_right) return (Bond){t->right, t->table->right_count, right_sizes(t->table)};
    return (Bond){t->left, t->table->left_count, t->table->lists};
}
INLINE bool are_alike(Bond a, Bond b) { return a.count == b.count && !memcmp(a.sizes, b.sizes, 4 * a.count); }

/* Say where each block lies, and where each left sector's blocks begin in the list. */
static void list_blocks(const Table *t, Block *next, Block **firsts) {
    const Place *p = places(t), *end = p + t->block_count;
    for (Size sector = 0, offset = 0; sector < t->left_count; sector++) {
        Size rows = t->lists[sector], width = 0;
        for (firsts[sector] = next; p < end && p->left == sector; width += next++->columns, p++)
            *next = (Block){p->qubit, p->right, rows, right_sizes(t)[p->right], offset + width};
        for (Block *x = firsts[sector]; x < next; x++) x->down = width;
        offset += rows * width;
    }
    firsts[t->left_count] = next;
}

/* Union-find, in which the lowest strip stands for its set. */
static Size root(Strip *strips, Size i) {
    while (strips[i].parent != i) i = strips[i].parent = strips[strips[i].parent].parent;
    return i;
}

static void join(Strip *strips, Size i, Size j) {
    if (strips[i].parent == strips[j].parent) return;
    strips[i].is_joined = strips[j].is_joined = true;
    i = root(strips, i), j = root(strips, j);
    strips[MAX(i, j)].parent = MIN(i, j);
}

static void join_strips(Plan *plan, const double (*matrix)[2]) {
    for (Size sector = 0; sector < plan->left->left_count; sector++)
        for (Block *x = plan->left_blocks[sector]; x < plan->left_blocks[sector + 1]; x++)
            for (Block *y = plan->right_blocks[x->right]; y < plan->right_blocks[x->right + 1]; y++)
                for (int pq = 0, st = 2 * x->qubit + y->qubit; pq < 4; pq++)
                    if (matrix[4 * pq + st][0] != 0 || matrix[4 * pq + st][1] != 0)
                        join(plan->strips, row_strip(sector, pq / 2), column_strip(plan, pq % 2, y->right));
}

static void number_components(Plan *plan) {
    for (Size i = 0; i < plan->strip_count; i++) {
        Strip *strip = plan->strips + i;
        if (!strip->is_joined) continue;
        if (strip->parent == i) plan->components[plan->count] = (Component){0};
        Component *c = strip->component =
            strip->parent == i ? plan->components + plan->count++ : plan->strips[strip->parent].component;
        Size *extent = i < plan->row_strip_count ? &c->rows : &c->columns;
        strip->start = *extent, *extent += strip->size;
    }
}

/* Returns false if memory ran out. With no matrix, the plan has only the pair's first corner. */
static bool make_plan(Plan *plan, const Table *left, const Table *right, const void *matrix) {
    Size rows = 2 * left->left_count, strip_count = rows + 2 * right->right_count;
    Size block_count = (Size)left->block_count + right->block_count;
    Strip *strips =
        malloc(strip_count * sizeof(Strip) + rows * sizeof(Component) + block_count * sizeof(Block) +
               (left->left_count + right->left_count + 2 + rows) * sizeof(void *));
    if (!strips) return false;
    *plan = (Plan){left, right, strips, rows, strip_count, (Component *)(strips + strip_count)};
    Block *blocks = (Block *)(plan->components + rows);
    plan->left_blocks = (Block **)(blocks + block_count);
    plan->right_blocks = plan->left_blocks + left->left_count + 1;
    plan->order = (Component **)(plan->right_blocks + right->left_count + 1);
    list_blocks(left, blocks, plan->left_blocks);
    list_blocks(right, blocks + left->block_count, plan->right_blocks);

    for (Size i = 0; i < rows; i++) strips[i] = (Strip){i, left->lists[i / 2]};
    for (Size r = 0; r < right->right_count; r++)
        for (int q = 0; q < 2; q++)
            strips[column_strip(plan, q, r)] = (Strip){column_strip(plan, q, r), right_sizes(right)[r]};
    if (matrix)
        join_strips(plan, matrix);
    else
        join(strips, row_strip(0, 0), column_strip(plan, 0, 0));
    number_components(plan);
    for (Size k = 0; k < plan->count; k++) plan->order[k] = plan->components + k;
    return true;
}

static int larger_first(const void *a, const void *b) {
    const Component *x = *(Component **)a, *y = *(Component **)b;
    Size surplus = y->rows * y->columns - x->rows * x->columns;
    return surplus ? (surplus > 0) - (surplus < 0) : (x > y) - (x < y);
}

INLINE Size kept_in(const Strip *strip) { return strip->component ? strip->component->kept : 0; }

/* One allocation holds a tensor's entries, its Schmidt values, and a table with these counts at most. */
INLINE Size tensor_bytes(Size entry_count, Size left, Table counts) {
    return entry_count * sizeof(Complex) + left * sizeof(double) + table_bytes(&counts);
}

static void place_tensor(Tensor *t, void *data, Table counts) {
    t->data = data, t->is_single = IS_SINGLE, t->schmidt = (double *)((Complex *)data + t->entry_count);
    t->table = (Table *)(t->schmidt + t->left);
    *t->table = (Table){counts.left_count, counts.right_count};
}

/* The counts of a new site's table, which has room for a block in each strip. */
INLINE Table new_counts(const Plan *plan, bool is_right, Size sector_count) {
    Size outer = is_right ? plan->right->right_count : plan->left->left_count;
    return is_right ? (Table){sector_count, outer, 2 * outer} : (Table){outer, sector_count, 2 * outer};
}

/* Find the sizes of both new sites, once `kept` is known. Returns the number of the new bond's sectors. */
static Size measure_sites(Plan *plan, Tensor *left, Tensor *right) {
    Size sector_count = 0, kept = 0;
    left->entry_count = right->entry_count = 0;
    for (Component *c = plan->components; c < plan->components + plan->count; c++) {
        c->sector = sector_count, c->first_state = kept, c->offset = right->entry_count;
        sector_count += c->kept > 0, kept += c->kept;
        left->entry_count += c->rows * c->kept, right->entry_count += c->kept * c->columns;
    }
    left->right = right->left = kept;
    return sector_count;
}

/* Fill in the new left site's table, and say where each strip lies in it. */
static void lay_out_left(Plan *plan, Table *t) {
    memcpy(t->lists, plan->left->lists, t->left_count * sizeof(int32_t));
    for (Size i = 0, offset = 0; i < plan->row_strip_count; i++) {
        Strip *strip = plan->strips + i, *first = strip - i % 2; /* A sector's two strips lie side by side. */
        strip->down = kept_in(first) + kept_in(first + 1), strip->offset = offset + i % 2 * kept_in(first);
        if (plan->makes_bundles) strip->down = kept_in(strip), strip->offset = offset;
        offset += (i % 2 || plan->makes_bundles) * strip->size * strip->down;
        if (kept_in(strip)) places(t)[t->block_count++] = (Place){i / 2, i % 2, strip->component->sector};
    }
    for (Component *c = plan->components; c < plan->components + plan->count; c++)
        if (c->kept) t->lists[t->left_count + c->sector] = c->kept;
}

static void lay_out_right(const Plan *plan, Table *t) {
    memcpy(t->lists + t->left_count, right_sizes(plan->right), t->right_count * sizeof(int32_t));
    for (Component *c = plan->components; c < plan->components + plan->count; c++) {
        if (!c->kept) continue;
        t->lists[c->sector] = c->kept;
        for (int q = 0; q < 2; q++)
            for (Size sector = 0; sector < t->right_count; sector++)
                if (plan->strips[column_strip(plan, q, sector)].component == c)
                    places(t)[t->block_count++] = (Place){c->sector, q, sector};
    }
}
