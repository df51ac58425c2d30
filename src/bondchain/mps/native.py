"""The compiled kernel, in the fastest build that this processor can run, and the BLAS thread limit."""

import threading
from functools import cache
from importlib import import_module
from typing import Any, Protocol, cast

from threadpoolctl import ThreadpoolController

from bondchain.mps.site import Array

Fields = tuple[Any, ...]


class Kernel(Protocol):
    """The functions of kernel/module.c."""

    def advance(
        self,
        sites: tuple[Fields, ...],
        pages: tuple[Fields, ...],
        until_layer: int,
        cap_cutoff_threads_single: tuple[int, float, int, bool],
        budget_s: float,
        cost_terms_s: tuple[float, float, float],
        stretch: int,
        /,
    ) -> list[list[Any] | None]:
        """The new fields of each site, or None where it had no gate."""

    def matmul(self, a: Array, b: Array, threads: int, /) -> Array: ...

    def hold_core(self, cores: int, /) -> None:
        """Wait until this thread holds one of the pool's `cores`. With 0, let go of it."""

    def allow_slack(self, slack_s: float, /) -> None:
        """Say how long this thread's next work may have to give way to urgent work. With 0, it is urgent."""

    def use_lapack(self, zgesdd: object, zgesvd: object, /) -> None: ...

    def count_routes(self) -> tuple[int, int, int]:
        """How many gates have been split by the Gram matrix, by zgesdd and by zgesvd."""

    def builds(self) -> tuple[str, ...]:
        """The builds that this processor can run, fastest first."""

    def source_digest(self) -> str:
        """Of the code and the flags that it was compiled from. All builds of one kernel have the same."""


def load(build: str) -> Kernel:
    return _with_lapack(_import(build))


def _import(build: str) -> Kernel:
    try:
        return cast(Kernel, import_module(f"bondchain.mps._kernel_{build}"))
    except ModuleNotFoundError as error:
        raise ImportError("bondchain's kernel has not been compiled. Run `make setup`.") from error


def _with_lapack(module: Kernel) -> Kernel:
    from scipy.linalg import cython_lapack

    module.use_lapack(cython_lapack.__pyx_capi__["zgesdd"], cython_lapack.__pyx_capi__["zgesvd"])
    return module


@cache
def _blas_libraries() -> ThreadpoolController:
    """SciPy is a third of a command's start, so it waits for the first gate, which takes the limit."""
    _with_lapack(kernel)
    return ThreadpoolController().select(user_api="blas")


def blas_versions() -> list[str]:
    """Of the libraries that NumPy and SciPy were built with, whatever else this process has loaded."""
    import numpy
    import scipy

    configs: list[Any] = [numpy.show_config("dicts"), scipy.show_config("dicts")]
    libraries = (config["Build Dependencies"][kind] for config in configs for kind in ("blas", "lapack"))
    return [f"{library.get('name')} {library.get('version')}" for library in libraries]


class _ThreadLimit:
    """Holds every BLAS to one thread, because its bits change with the number.

    The limit belongs to the whole process: the first thread in sets it, and the last one out lifts it.
    """

    def __init__(self) -> None:
        self._lock, self._holders = threading.Lock(), 0

    def __call__(self) -> "_ThreadLimit":
        return self

    def __enter__(self) -> None:
        with self._lock:
            if self._holders == 0:
                self._limit = _blas_libraries().limit(limits=1)
            self._holders += 1

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self._holders -= 1
            if self._holders == 0:
                self._limit.restore_original_limits()


kernel = _import(_import("portable").builds()[0])
single_threaded = _ThreadLimit()
