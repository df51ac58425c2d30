"""The native modules. The rest of the package is described in pyproject.toml."""

import copy
import platform
import runpy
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
    """The kernels share their sources, so each needs its own folder for object files."""

    def build_extensions(self):
        self.parallel = True
        super().build_extensions()

    def build_extension(self, ext):
        alone = copy.copy(self)
        alone.build_temp = str(Path(self.build_temp, ext.name))
        build_ext.build_extension(alone, ext)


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
