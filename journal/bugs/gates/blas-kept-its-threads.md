# BLAS kept its threads on a second Python thread

**How it showed.** The owner's check of a lent gate took 8 s instead of 0.1 s, and the profile showed OpenBLAS's threads spinning inside `single_threaded()`.

**Found by.** `benchmarks/lent_gate.py`, which runs one gate on the main thread and then checks answers on others.

**Cause.** From threadpoolctl 3.8 on, the first Python thread that sets OpenBLAS's limit *controls* it, and the calls of all others do nothing, without a word.
Control is given up only on leaving a `with` block of that library, which we cannot use: our first thread in sets the limit, and the last one out lifts it.
The command and the processes that it starts were safe, as they set `OPENBLAS_NUM_THREADS=1`. A Python program that ran the reference on two threads, even one
after the other, had the second run's readings on all of BLAS's threads, whose number can change the last bits.

**Fix.** `mps/native.py` calls the setter beneath that rule, where the library has one.

**Test.** `test_any_thread_can_hold_blas_to_one_thread_after_another_has` in `tests/mps/test_native.py`.

**Cost.** None.
