PYTHON ?= python3
BIN := .venv/bin
# uv is much faster, but only pip knows this host's mirrors and certificates.
install = $(BIN)/uv pip install --quiet --python $(BIN)/python --constraints requirements.txt $(2) --editable $(1) || { \
	echo "Trying pip instead, which takes a minute." >&2; $(BIN)/pip install --quiet --constraint requirements.txt --editable $(1); }
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
NATIVE := setup.py $(shell find src -name '*.[ch]')
# Tests start clusters of their own, so each gets two cores.
TEST_PROCESSES ?= $(shell echo $$(( ($$(nproc) + 2) / 2 )))

.PHONY: accuracy calibration demo setup dev etcd browser slurm lint test simulate faults fuzz bench pin

demo: setup  ## Run a circuit whose entanglement piles up in one place after another.
	mkdir -p out
	$(BIN)/bondchain example hotspot out/demo.qasm --qubits 200 --layers 100
	$(BIN)/bondchain run out/demo.qasm --max-bond 128 --cutoff 1e-10 --machines 4 \
		--observe Z0 --observe "X10 Y11" --observe "Z100 Z101" --out out/demo.json

setup: .venv/.setup  ## Install .venv/bin/bondchain.
dev: .venv/.dev      ## Also install what the tests and benchmarks import.

$(BIN)/uv:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' || { \
		echo "bondchain needs Python 3.11 or newer. Name one, as in: make PYTHON=python3.12" >&2; exit 1; }
	@echo '#include <Python.h>' | $(CC) -E -I"$$($(PYTHON) -c 'import sysconfig; print(sysconfig.get_path("include"))')" - >/dev/null || { \
		echo "bondchain needs a C compiler and Python's headers. On Debian: apt install gcc python3-dev python3-venv" >&2; exit 1; }
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet uv

.venv/.setup: $(BIN)/uv pyproject.toml requirements.txt $(NATIVE)
	@echo Installing bondchain into .venv
	@$(call install,.,--compile-bytecode --reinstall-package bondchain)
	@$(BIN)/python -m compileall -q src  # Python may be told not to cache bytecode, and each process would compile it.
	@touch $@

.venv/.dev: .venv/.setup
	@echo Installing what the tests import
	@$(call install,'.[dev]')
	@touch $@

# Only unpacks Debian's package: installing it would start a system service.
etcd: $(BIN)/uv  ## Put etcd in .venv/bin, unless it is on the PATH.
	@command -v etcd >/dev/null || test -x $(BIN)/etcd || { \
		$(SUDO) apt-get update -qq && cd .venv && apt-get download -qq etcd-server && \
		dpkg-deb --extract etcd-server_*.deb etcd-server && ln -s ../etcd-server/usr/bin/etcd bin/etcd; }

browser:  ## Install Debian's Chromium and its driver, unless they are on the PATH.
	@command -v chromium >/dev/null && command -v chromedriver >/dev/null || { \
		$(SUDO) apt-get update -qq && $(SUDO) apt-get install -qq --no-install-recommends chromium chromium-driver; }

# Unpacked in the same way, with the libraries that this host lacks. Without it, its tests are skipped.
slurm: $(BIN)/uv  ## Put Slurm in .venv/slurm, for the tests.
	@test -d .venv/slurm || ( $(if $(filter 0,$(shell id -u)),apt-get update -qq &&) \
		rm -rf .venv/debs && mkdir .venv/debs && cd .venv/debs && \
		apt-get download -qq $$(apt-get install --simulate --reinstall --no-install-recommends \
			slurmctld slurmd slurm-client slurm-wlm-basic-plugins munge | awk '/^Inst/ {print $$2}') && \
		for deb in *.deb; do dpkg-deb --extract $$deb root || exit; done && mv root ../slurm \
	) || echo "Slurm could not be fetched with apt-get, so its tests will be skipped." >&2

lint: dev
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint etcd browser slurm
	$(BIN)/pytest --numprocesses $(TEST_PROCESSES) --dist worksteal

FIRST ?= 0
SEEDS ?= 10000
simulate: dev  ## Run SEEDS seeds of the fault simulator from FIRST on, on every core.
	$(BIN)/python -m tests.simulation $(FIRST) $(SEEDS)

faults: dev etcd  ## 500 faults on real processes. Needs Linux, iproute2 and nftables. Try FAULTS=--help.
	$(BIN)/python -m tests.faults.campaign $(FAULTS)
ifndef FAULTS  # The whole campaign ends with a seed that once failed.
	$(BIN)/python -m tests.faults.campaign --seed 72001 --clusters 1 --faults 28
endif

# A copy of the package with its own native modules, so that the ordinary build stays as it is.
SANITISED := build/sanitised
SANITISERS := -fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer
$(SANITISED)/.built: $(NATIVE) | $(BIN)/uv
	rm -rf $(SANITISED) && mkdir -p $(SANITISED)/source && touch $(SANITISED)/began
	tar --exclude='*.so' -c setup.py pyproject.toml README.md src/bondchain | tar -C $(SANITISED)/source -x
	CFLAGS="$(SANITISERS)" LDFLAGS="$(SANITISERS)" \
		$(BIN)/pip install --quiet --no-deps --target $(SANITISED) ./$(SANITISED)/source
	@mv $(SANITISED)/began $@  # Dated from the start, in case a source changed during the minutes it took.

# Python's own allocator would hide small overruns, and Python never frees everything, so leaks are not sought.
fuzz: dev $(SANITISED)/.built  ## Ten minutes of fuzzing, with the C code under sanitisers. Try FUZZ=--help.
	tar -C src --exclude='*.so' --exclude=__pycache__ -c bondchain | tar -C $(SANITISED) -x
	LD_PRELOAD="$$($(CC) -print-file-name=libasan.so) $$($(CC) -print-file-name=libstdc++.so)" \
		ASAN_OPTIONS=detect_leaks=0 UBSAN_OPTIONS=print_stacktrace=1 PYTHONMALLOC=malloc PYTHONPATH=$(SANITISED) \
		$(BIN)/python -m tests.fuzz --processes $$(nproc) $(FUZZ)

accuracy: dev  ## Hold each shortcut against exact answers, at 4,000 layers and at 1,500 qubits. About two hours of one core.
	$(BIN)/python benchmarks/shortcuts.py $(ACCURACY)

calibration: dev  ## Score the error bars against exact answers. About an hour of one core, shared among all.
	OMP_NUM_THREADS=1 $(BIN)/python -m benchmarks.calibration collect held-out out/calibration
	$(BIN)/python -m benchmarks.calibration score held-out out/calibration \
		--out benchmarks/calibration/held-out.json --plot docs/images/calibration.png

ROWS ?= large steps shapes gates lab small hotspot peers whole uneven compile readout series bars transport recovery leader nodes queue
BENCH := PATH=$(CURDIR)/$(BIN):$$PATH $(BIN)/python
CORES = $(shell nproc)
bench: dev etcd $(ROWS:%=bench-%)  ## Every one-host figure of docs/performance.md: hours. Or choose: ROWS="gates lab".
bench-large: dev
	for job in "hopping --layers 33" "parity --layers 35" "lab --layers 16"; do for precision in auto double; do \
		$(BENCH) benchmarks/job.py $$job --qubits 84 --cores $(CORES) --default-shape -- --max-bond 1024 --precision $$precision; \
	done; done
	$(BENCH) benchmarks/job.py lab --layers 100 --cores $(CORES) --default-shape -- --max-bond 256
bench-shapes: dev
	for threads in 1 8 $(CORES); do \
		for job in "hotspot --layers 80 -- --max-bond 256 --cutoff 1e-10" "windows --layers 120 -- --max-bond 256 --cutoff 1e-10" \
			"front --layers 800 -- --max-bond 128 --cutoff 1e-10" "lab --layers 1500 -- --max-bond 8" \
			"lab --qubits 512 --layers 400 -- --max-bond 64" \
			"lab --qubits 1000 --layers 1000 -- --max-bond 24" "lab --qubits 128 --layers 60 -- --max-bond 256"; do \
			$(BENCH) benchmarks/job.py --cores $(CORES) $$job --threads $$threads; \
	done; done
bench-steps: dev
	for job in "steps --qubits 256 --layers 2000 -- --max-bond 64" "steps --qubits 64 --layers 1400 -- --max-bond 256" \
		"wide_steps --qubits 40 --layers 60 -- --max-bond 1024" "steps_z2 --qubits 256 -- --max-bond 64" \
		"steps_u1 --qubits 256 -- --max-bond 64" "steps_u1 --qubits 128 --layers 2000 -- --max-bond 256"; do \
		for update in auto full; do $(BENCH) benchmarks/job.py --cores $(CORES) --default-shape $$job --update $$update; \
	done; done
bench-gates: dev
	$(BENCH) benchmarks/kernel.py gates --bonds 64 256 1024 --threads 1 8
bench-lab: dev
	$(BENCH) benchmarks/job.py lab --cores $(CORES) --qubits $$((16 * $(CORES))) --layers 2000 --check -- --max-bond 64
	$(BENCH) benchmarks/job.py lab --cores $(CORES) --qubits $$((16 * $(CORES))) --layers 2000 -- --max-bond 64 \
		--nodes $$((($(CORES) + 7) / 8)) --threads 8
bench-small: dev
	for bond in 2 4 16; do $(BENCH) benchmarks/job.py lab --cores 1 --qubits 200 --layers 2000 -- --max-bond $$bond; done
bench-hotspot: dev
	$(BENCH) benchmarks/balance.py hotspot
bench-uneven: dev
	$(BENCH) benchmarks/balance.py uneven even slow ahead jump
bench-peers: dev
	$(BENCH) benchmarks/kernel.py peers
bench-whole: dev
	$(BENCH) benchmarks/whole_job.py --layers 100
bench-nodes: dev
	$(BENCH) benchmarks/many_nodes.py
bench-queue: dev etcd
	$(BENCH) -m benchmarks.busy_queue
	$(BENCH) -m benchmarks.busy_queue --steady
bench-recovery: dev etcd
	$(BENCH) -m benchmarks.recovery
bench-leader: dev etcd
	$(BENCH) -m benchmarks.leader kept
	$(BENCH) -m benchmarks.leader cut
bench-bars: dev
	$(BENCH) benchmarks/error_bar_cost.py lab --qubits 40 --layers 60 --bond 256
	$(BENCH) benchmarks/error_bar_cost.py lab --qubits 28 --layers 40 --bond 512
	$(BENCH) benchmarks/error_bar_cost.py heisenberg --qubits 64 --layers 100 --bond 256
	$(BENCH) benchmarks/error_bar_cost.py heisenberg --qubits 40 --layers 50 --bond 1024
bench-compile bench-readout bench-series bench-transport: dev
	$(BENCH) benchmarks/$(@:bench-%=%).py

pin: $(BIN)/uv  ## Refresh requirements.txt after changing the dependencies.
	$(BIN)/uv pip compile --quiet pyproject.toml --extra dev --no-header --no-annotate --python-version 3.11 -o requirements.txt
