/* The arithmetic once more, from the same source, in single precision. batch.c chooses between the two. */
#define IS_SINGLE 1
#define apply_gate apply_gate_in_single
#define begin_gate_part begin_gate_part_in_single
#define contract contract_in_single

#include "gate.c"
