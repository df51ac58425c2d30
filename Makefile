PYTHON ?= python3
BIN := .venv/bin
# uv is much faster, but only pip knows this host's mirrors and certificates.
install = $(BIN)/uv pip install --quiet --python $(BIN)/python --constraints requirements.txt $(2) --editable $(1) || { \
	echo "Trying pip instead, which takes a minute." >&2; $(BIN)/pip install --quiet --constraint requirements.txt --editable $(1); }
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
NATIVE := setup.py $(shell find src -name '*.[ch]')
# Only one apt-get can run at a time.
APT := flock $(CURDIR)/Makefile apt-get
# A C file is compiled only once for all checkouts and environments: see setup.py. The folder may be deleted.
.venv/.setup .venv/.dev oldest newest dist: export BONDCHAIN_OBJECTS ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/bondchain
# A test waits for free cores, whatever the number of processes: see tests/scheduling.py.
TEST_PROCESSES ?= $(shell nproc)
PYTEST_ARGUMENTS = -p tests.scheduling --dist worksteal --numprocesses $(TEST_PROCESSES)

# Downloads, builds, lint and tests go side by side.
ifneq ($(filter test durations,$(MAKECMDGOALS)),)
MAKEFLAGS += --jobs
endif

.PHONY: accuracy audit calibration demo setup dev dist etcd browser firewall slurm pennylane lint quick oldest newest test suite durations simulate fifty-hours faults soak fuzz bench pin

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
	@$(call install,'.[dev]',--compile-bytecode)
	@$(BIN)/python -m compileall -q tests benchmarks
	@touch $@

# Only unpacks Debian's package: installing it would start a system service.
FIND_ETCD := $(BIN)/python -c 'from bondchain.runtime.store.etcd.process import find_etcd; find_etcd()'
etcd: setup  ## Put etcd in .venv/bin, unless there is one on the PATH that bondchain accepts.
	@$(FIND_ETCD) 2>/dev/null || { \
		$(SUDO) $(APT) update -qq && cd .venv && rm -rf etcd-server* && $(APT) download -qq etcd-server && \
		dpkg-deb --extract etcd-server_*.deb etcd-server && ln -sf ../etcd-server/usr/bin/etcd bin/etcd; }
	@refusal=$$($(FIND_ETCD) 2>&1) || { echo "$$refusal" | tail -n 2 >&2; exit 1; }

browser:  ## Install Debian's Chromium and its driver, unless they are on the PATH.
	@command -v chromium >/dev/null && command -v chromedriver >/dev/null || { \
		$(SUDO) $(APT) update -qq && $(SUDO) $(APT) install -qq --no-install-recommends chromium chromium-driver; }

firewall:  ## Install iproute2 and nftables, with which tests cut their own private networks.
	@command -v ip >/dev/null && command -v nft >/dev/null || { \
		$(SUDO) $(APT) update -qq && $(SUDO) $(APT) install -qq --no-install-recommends iproute2 nftables; }

# Unpacked as etcd is, with the libraries that this host lacks. Without it, its tests are skipped, or fail in CI.
slurm: $(BIN)/uv  ## Put Slurm in .venv/slurm, for the tests.
	@test -d .venv/slurm || ( $(if $(filter 0,$(shell id -u)),$(APT) update -qq &&) \
		rm -rf .venv/debs && mkdir .venv/debs && cd .venv/debs && \
		$(APT) download -qq $$($(APT) install --simulate --reinstall --no-install-recommends \
			slurmctld slurmd slurm-client slurm-wlm-basic-plugins munge | awk '/^Inst/ {print $$2}') && \
		for deb in *.deb; do dpkg-deb --extract $$deb root || exit; done && mv root ../slurm \
	) || echo "Slurm could not be fetched with apt-get, so its tests will be skipped." >&2

# PennyLane's plugin needs an older Qiskit, Aer and autoray. Its test puts this folder first on Python's path.
PENNYLANE_PINS := tests/primitives/pennylane-requirements.txt
pennylane: .venv/lib/pennylane/.installed  ## Put PennyLane and all that it needs in .venv/lib/pennylane, for the tests.
.venv/lib/pennylane/.installed: $(PENNYLANE_PINS) | $(BIN)/uv
	rm -rf $(@D)
	$(BIN)/uv pip install --quiet --python $(BIN)/python --compile-bytecode --target $(@D) --requirement $< || \
		$(BIN)/pip install --quiet --target $(@D) --requirement $<
	@touch $@

lint: dev
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

QUICK := circuit config mps protocol readout reference results test_layout.py test_links.py \
	test_python_reference.py simulation/test_old_bugs.py simulation/test_recovery.py
QUICK_ARGUMENTS = $(PYTEST_ARGUMENTS) -m "not needs" $(QUICK:%=tests/%)
quick: dev  ## The tests that need no cluster, etcd, Slurm, PennyLane or browser.
	$(BIN)/pytest $(QUICK_ARGUMENTS)

# The package is built from a copy, so that the native modules in src/ stay as they are.
NEWEST_PYTHON := 3.15.1
oldest: $(BIN)/uv  ## The quick tests at the lowest versions that pyproject.toml allows.
oldest: INTERPRETER := $(BIN)/python
newest: $(BIN)/uv build/python-$(NEWEST_PYTHON)/.installed  ## The quick tests on the newest Python. Needs micromamba.
newest: INTERPRETER := build/python-$(NEWEST_PYTHON)/bin/python
# Beside the whole suite, more processes would only collect the tests and then wait.
oldest newest: TEST_PROCESSES = $(shell echo $$(( $$(nproc) / $(if $(filter test,$(MAKECMDGOALS)),3 + 1,1) )))
oldest newest:
	rm -rf build/$@ && $(BIN)/uv venv --quiet --python $(INTERPRETER) build/$@ && mkdir build/$@/source
	tar --exclude='*.so' --exclude=__pycache__ -c setup.py pyproject.toml README.md src/bondchain | tar -C build/$@/source -x
	$(BIN)/uv pip install --quiet --python build/$@/bin/python --compile-bytecode build/$@/source \
		--requirements tests/versions/$@.txt --build-constraints tests/versions/$@.txt
	build/$@/bin/pytest $(QUICK_ARGUMENTS)

build/python-%/.installed:
	rm -rf $(@D)
	micromamba create --quiet --yes --prefix "$(CURDIR)/$(@D)" --override-channels --channel conda-forge python=$*
	@touch $@

test: lint suite  ## Lint, and every test. Try PYTEST='-k drain'.
suite: dev etcd browser firewall slurm pennylane
	$(BIN)/pytest $(PYTEST_ARGUMENTS) --durations 10 $(PYTEST)

durations: suite  ## Run every test, and list the long ones in tests/durations.txt, so that they start first.
durations: override PYTEST += --record-durations

# The wheels are built from the sdist. auditwheel checks that they need only glibc, and notes its oldest version.
# One is tried with the newest dependencies that it allows, as a user's would get.
WHEEL_PYTHONS ?=  # Others than that of .venv, such as "3.12 3.13". They need micromamba.
dist: $(BIN)/uv $(WHEEL_PYTHONS:%=build/python-%/.installed)  ## Build an sdist and portable wheels in dist/, and follow the README with one.
	rm -rf dist build/wheels src/*.egg-info/SOURCES.txt
	$(BIN)/uv build --quiet --python $(BIN)/python --sdist
	for python in $(BIN)/python $(WHEEL_PYTHONS:%=build/python-%/bin/python); do \
		LDSHARED='$(CC) -shared' $(BIN)/uv build --quiet --python $$python --wheel --out-dir build/wheels dist/*.tar.gz || exit; done
	$(BIN)/uv tool run --quiet --python $(BIN)/python --with patchelf auditwheel repair --wheel-dir dist build/wheels/*.whl
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python build/clean
	$(BIN)/uv pip install --quiet --python build/clean/bin/python --compile-bytecode \
		dist/*-$$($(BIN)/python -c 'import sys; print("cp%d%d" % sys.version_info[:2])')-*.whl
	build/clean/bin/python tests/release/try_installation.py

FIRST ?= 0
SEEDS ?= 10000
simulate: dev  ## Run SEEDS seeds of the fault simulator from FIRST on, on every core.
	$(BIN)/python -m tests.simulation $(FIRST) $(SEEDS)

soak: dev etcd firewall  ## Two hours of ordinary faults, to see what grows. Try SOAK="--seed 7 --faults 16".
	$(BIN)/python -m tests.faults.campaign --profile soak --clusters 1 $(SOAK)

fifty-hours: dev  ## Simulate 50 hours of losses on 96 machines. It takes most of an hour on one core.
	$(BIN)/python -m tests.simulation.fifty_hours

faults: dev etcd firewall  ## 500 faults on real processes. Try FAULTS=--help.
	$(BIN)/python -m tests.faults.campaign $(FAULTS)
ifndef FAULTS  # The whole campaign goes on with the cluster's own swings and tiles, and the seeds that once failed.
	$(BIN)/python -m tests.faults.campaign --faults 100 --profile own-sizes
	$(BIN)/python -m tests.faults.campaign --clusters 2 --faults 32 --profile false-losses
	$(BIN)/python -m tests.faults.campaign --clusters 2 --faults 72 --profile groups
	$(BIN)/python -m tests.faults.campaign --seed 72001 --clusters 1 --faults 28 --profile unitary
	$(BIN)/python -m tests.faults.campaign --seed 72001 --clusters 1 --faults 28
	$(BIN)/python -m tests.faults.campaign --seed 81002 --clusters 1 --faults 30
	$(BIN)/python -m tests.faults.campaign --seed 82200 --clusters 1 --faults 6 --profile sweeps
	$(BIN)/python -m tests.faults.campaign --seed 82000 --clusters 1 --faults 14 --profile old
	$(BIN)/python -m tests.faults.campaign --seed 91203 --clusters 1 --faults 25 --profile hostile
	$(BIN)/python -m tests.faults.campaign --seed 41 --clusters 1 --faults 6 --profile unitary --only 'lose a rack'
	for seed in 21301 21401 21410 22000; do \
		$(BIN)/python -m tests.faults.campaign --seed $$seed --clusters 1 --faults 2 --profile unitary \
			--only 'failover with thousands of kept files' || exit 1; \
	done
	for seed in 41 21100 21101 21301 21401 21410 22000 22104 71011 71012; do \
		$(BIN)/python -m tests.faults.campaign --seed $$seed --clusters 1 --faults 45 --profile unitary || exit 1; \
	done
endif

audit: dev etcd firewall  ## Check tests/promises.md from outside, with each kind of fault once: about three hours. Try AUDIT=--help.
	$(BIN)/python -m tests.audit $(AUDIT)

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
	$(BIN)/python -m benchmarks.shortcuts $(ACCURACY)

calibration: dev  ## Score error bars and estimates against exact answers, and try to fool them. Two hours of one core, shared among all.
	OMP_NUM_THREADS=1 $(BIN)/python -m benchmarks.calibration collect held-out out/calibration
	$(BIN)/python -m benchmarks.calibration score held-out out/calibration \
		--out benchmarks/calibration/held-out.json --plot docs/images/calibration.png
	for rule in plain compensated; do \
		OMP_NUM_THREADS=1 $(BIN)/python -m benchmarks.calibration collect newest out/calibration-$$rule --truncation $$rule && \
		$(BIN)/python -m benchmarks.calibration score newest out/calibration-$$rule --out out/estimates-$$rule.json || exit; done
	OMP_NUM_THREADS=1 $(BIN)/python -m benchmarks.calibration.search
	OMP_NUM_THREADS=1 $(BIN)/python -m benchmarks.calibration.climbs --seeds 6
	OMP_NUM_THREADS=1 $(BIN)/python -m benchmarks.calibration.readings
	OMP_NUM_THREADS=1 $(BIN)/python -m benchmarks.calibration.sums
	OMP_NUM_THREADS=1 $(BIN)/python -m benchmarks.calibration.responses

# The groups of benchmarks/cases.py that need only this host, and then the benchmarks that have scripts of their own.
ROWS ?= small large steps shapes hot readings whole balancing gates recovery leader queue
BENCH_PYTHON := PATH=$(CURDIR)/$(BIN):$$PATH $(BIN)/python
bench: $(ROWS:%=bench-%)  ## Every benchmark on this host: hours. Or choose: ROWS="small large". Try BENCH=--help.
bench-%: dev
	$(BENCH_PYTHON) -m benchmarks $* $(BENCH)
bench-balancing: dev
	$(BENCH_PYTHON) -m benchmarks balancing $(filter-out --publish,$(BENCH)) -- --nodes $$(nproc)
bench-gates: dev
	$(BENCH_PYTHON) -m benchmarks.gate --bonds 64 256 1024 --threads 1 8
bench-recovery: dev etcd
	$(BENCH_PYTHON) -m benchmarks.cluster.recovery
bench-leader: dev etcd
	$(BENCH_PYTHON) -m benchmarks.cluster.leader kept
	$(BENCH_PYTHON) -m benchmarks.cluster.leader cut
bench-queue: dev etcd
	$(BENCH_PYTHON) -m benchmarks.cluster.busy_queue
	$(BENCH_PYTHON) -m benchmarks.cluster.busy_queue --steady

COMPILE := $(BIN)/uv pip compile --quiet --no-header --no-annotate pyproject.toml
pin: $(BIN)/uv  ## Refresh the pinned versions after changing the dependencies.
	$(COMPILE) --extra dev --python-version 3.11 -o requirements.txt
	$(COMPILE) --extra pennylane --python-version 3.11 -o $(PENNYLANE_PINS)
	$(COMPILE) --resolution lowest-direct --python-version 3.11 | \
		$(COMPILE) tests/versions/tools.in --constraints - --python-version 3.11 -o tests/versions/oldest.txt
	$(COMPILE) tests/versions/tools.in --only-binary :all: --python-version $(NEWEST_PYTHON) -o tests/versions/newest.txt
