import os
import signal

# Before NumPy loads. Tests run side by side, and spinning BLAS threads in each would starve them all.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# A shell's background jobs ignore Ctrl-C, and so would the commands that tests start and then interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)
