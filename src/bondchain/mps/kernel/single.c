/* The arithmetic once more, from the same source, in single precision. batch.c chooses between the two. */
#define IS_SINGLE 1
#define apply_gate apply_gate_in_single
#define begin_loan begin_loan_in_single
#define contract contract_in_single
#define tridiagonalise tridiagonalise_in_single
#define reduce_corner_to_band reduce_corner_to_band_in_single
#define find_mixing find_mixing_in_single
#define reflect_block reflect_block_in_single
#define transform_back transform_back_in_single

#include "gate.c"
