"""The native modules. The rest of the package is described in pyproject.toml."""

import copy
import fcntl
import hashlib
import os
import platform
import runpy
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy
from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SAME_BITS_EVERYWHERE = ["-ffp-contract=off"]
KERNEL = Path("src/bondchain/mps/kernel")
KERNEL_SOURCES = "module.c", "single.c", "work.c", "memory.c"  # They include the rest.
KERNEL_FLAGS = ["-O3", "-g0", "-fno-math-errno", "-fno-wrapv", "-fvisibility=hidden", "-pthread"]
KERNEL_BUILDS = {"portable": []}  # One for each instruction set; bondchain.mps.native chooses among them.
if platform.machine() == "x86_64":
    KERNEL_BUILDS |= {"avx2": ["-mavx2", "-mfma"], "avx512": ["-mavx512f", "-mfma"]}

# The package cannot be imported before it is built, so this one file of it is run by itself.
c_digest = runpy.run_path("src/bondchain/reference/code_digest.py")["c_digest"]
KERNEL_DIGEST = c_digest(KERNEL.rglob("*.[ch]"), KERNEL_FLAGS + SAME_BITS_EVERYWHERE)


class BuildSideBySide(build_ext):
    """Compiles all files at once, and names each object file after all that went into it.

    With BONDCHAIN_OBJECTS, which the Makefile sets, the objects stay in that folder for later builds.
    """

    def build_extensions(self):
        self.parallel = True
        self.objects = Path(os.environ.get("BONDCHAIN_OBJECTS") or self.build_temp)
        self.objects.mkdir(parents=True, exist_ok=True)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as self.compilers:
            super().build_extensions()

    def build_extension(self, ext):
        linked = copy.copy(ext)
        linked.sources, self.force = [], True
        linked.extra_objects = list(self.compilers.map(partial(self.object_of, ext), sorted(ext.sources)))
        super().build_extension(linked)

    def object_of(self, ext, source):
        compiler = [*self.compiler.compiler_so, *ext.extra_compile_args]
        includes = [f"-I{folder}" for folder in ext.include_dirs + self.compiler.include_dirs]
        command = [*compiler, *includes, *(f"-D{name}={value}" for name, value in ext.define_macros), source]
        version = subprocess.check_output([*compiler, "--version"])
        code = subprocess.check_output([*command, "-E", "-P"])  # It has all headers, and none of their paths.
        flags = repr(compiler).replace(sys.base_prefix, "")  # Conda's Python names its own folder in them.
        path = self.objects / f"{hashlib.sha256(repr([version, flags, code]).encode()).hexdigest()}.o"
        with path.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # Another build may be making the same object.
            if not path.exists():
                subprocess.check_call([*command, "-c", "-o", unfinished := path.with_suffix(".part")])
                unfinished.replace(path)
        return str(path)


loops = Extension(
    "bondchain.circuit._loops",
    sources=["src/bondchain/circuit/_loops.c"],
    extra_compile_args=["-O2", *SAME_BITS_EVERYWHERE],
)
annealing = Extension(
    "bondchain.circuit.chain._annealing",
    sources=["src/bondchain/circuit/chain/_annealing.c"],
    extra_compile_args=["-O2", *SAME_BITS_EVERYWHERE],
)
algebra = Extension(
    "bondchain.circuit.readers.gates._algebra",
    sources=["src/bondchain/circuit/readers/gates/_algebra.c"],
    extra_compile_args=["-O2", "-fcx-limited-range", "-fno-math-errno", *SAME_BITS_EVERYWHERE],
)
records = Extension("bondchain.runtime.net._records", sources=["src/bondchain/runtime/net/_records.c"])
trap = Extension("bondchain.circuit.sandbox._trap", sources=["src/bondchain/circuit/sandbox/_trap.c"])
kernels = [
    Extension(
        f"bondchain.mps._kernel_{build}",
        sources=[str(KERNEL / name) for name in KERNEL_SOURCES],
        depends=["setup.py", *sorted(map(str, KERNEL.rglob("*.[ch]")))],
        include_dirs=[numpy.get_include()],
        define_macros=[("MODULE_INIT", f"PyInit__kernel_{build}"), ("SOURCE_DIGEST", f'"{KERNEL_DIGEST}"')],
        extra_compile_args=KERNEL_FLAGS + SAME_BITS_EVERYWHERE + flags,
        extra_link_args=["-pthread"],
    )
    for build, flags in KERNEL_BUILDS.items()
]
setup(
    ext_modules=[loops, annealing, algebra, records, trap, *kernels], cmdclass={"build_ext": BuildSideBySide}
)
