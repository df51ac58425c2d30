#!/bin/bash
# The rows of docs/performance.md, side by side on a core each: benchmarks/hamiltonians.sh bondchain|tenpy
own=("driven 64" "tilted 64" "disordered 32 0.5" "ions 40" "heisenberg 32" "gapped 16" "critical 32" "glassy 32"
     "frustrated 32" "stiff 32" "long 32" "driven 128")
peer=("driven 64 0.025" "tilted 64 0.125 4" "disordered 32 0.5 4" "ions 32 0.1" "heisenberg 32 4" "gapped 16 2"
      "critical 32 3" "glassy 32 3" "frustrated 32 3" "stiff 32 3" "long 32 5" "heisenberg 32")
[ "$1" = tenpy ] && rows=("${peer[@]}") && unset OPENBLAS_CORETYPE OPENBLAS_L2_SIZE || rows=("${own[@]}")
cd "$(dirname "$0")/.." || exit
for at in "${!rows[@]}"; do
    read -r name settings <<<"${rows[at]}"
    OPENBLAS_NUM_THREADS=1 timeout 200 taskset -c $((2 * at)) .venv/bin/python -m benchmarks.hamiltonians "$name" "$1" $settings &
done
wait
