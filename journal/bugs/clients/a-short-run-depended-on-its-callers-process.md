# A short run depended on the state of its caller's process

**Fixed.** Found by a model, in a test of the clients. All three were new since 0.3.

**How it showed.** `bondchain.run` died in a thread once the main thread had ended, and at a limit on processes. With error bars it raised `FloatingPointError` under `numpy.seterr(all="raise")`.

**Cause.** Short runs had moved into the caller's process. Python's pools take no work after the main thread's end, and raise if a thread cannot be started. NumPy's settings are the caller's.

**Fix.** All five pools that work in a user's process are `OptionalThreads` (`system/threads.py`): those of short runs, the density method, the primitives, the scanner of files and plans. If no thread will do the work, the caller's does.
The wrapper around each call from Python sets NumPy's defaults, and puts the caller's back.

**Left.** `plan` needs one thread for its timer, and a client of a cluster one for each call.

**Cost.** After the main thread's end a job has one thread, and a primitive's `run` returns only with the result.

**Test.** `tests/frontend/test_callers_process.py`, for seven kinds of job.

The campaign's checker compiles circuits, and so now loads `system/threads.py`. `tests/faults/test_check.py` lists the modules of `system/` that it may load, and has gained that one. It has two pools of threads, and imports only the standard library.
