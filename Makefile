# Every target works on a fresh Debian 12 machine: it first installs the packages that are missing.

# One job per core, and at most one per 2 GiB of memory, which a compiler or clang-tidy can need.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemTotal/ { jobs = int($$2 / 2097152); \
	print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
# A test may run several threads or processes.
TEST_JOBS ?= $(shell expr $(JOBS) / 2 + 1)
# A Python test runs several nodes, which mostly wait for timeouts.
PYTEST_JOBS ?= $(shell echo $$(( ($(JOBS) * 3 + 7) / 8 )))
SEEDS ?= 10000
FIRST_SEED ?= 1
FUZZ_SECONDS ?= 60
FUZZ_TARGETS ?= $$(bin/spantree_fuzz)
# The tests of rolling upgrades run release 0.2.0 beside this program.
PREVIOUS_RELEASE := cf42f5403aec948ebac1693036208b9d972739ec
THREADED_TESTS := graph_test forest_test shard_test net_test
# The processes among which each of those is divided. In one, shard_test takes 14 minutes.
TSAN_SHARD_COUNT := 16

# Debian's Python modules are installed for this interpreter only.
PYTHON := /usr/bin/python3
# Another Node.js than Debian's does not search Debian's module directory.
ESLINT := NODE_PATH=/usr/share/nodejs /usr/bin/eslint --format unix src/console/assets
CXX_FILES = $(shell find $(wildcard src tests bench) -name '*.cc' -o -name '*.h')
PYTHON_FILES = $(shell find $(wildcard tests bench scripts clients) -name '*.py')

.PHONY: build package test demo lint format simulate clean test-release test-sanitize test-python \
	lint-cxx lint-python lint-javascript build-packages test-packages fuzz fuzz-packages \
	build-release build-sanitize build-tsan test-tsan test-arrow test-postgres-18 \
	build-previous-release
.NOTPARALLEL:

build: build/release/build.ninja
	ninja -C build/release -j $(JOBS) spantree

package: build
	cpack --config build/release/CPackConfig.cmake -B build/package

# The tests of the release build mostly wait, so the sanitizer builds and the linters run
# concurrently, at the lowest priority. --default-signal lets SIGINT reach the background job.
test: test-packages build-release
	env --default-signal nice -n 19 $(MAKE) build-sanitize build-tsan lint NINJA_FLAGS=--quiet & \
		$(MAKE) test-release test-python; exit_status=$$?; wait $$! && exit $$exit_status
	$(MAKE) test-sanitize test-tsan

demo: build
	$(PYTHON) -u scripts/demo.py $(DEMO_FLAGS)

simulate: build/release/build.ninja
	ninja -C build/release -j $(JOBS) spantree_simulate
	build/release/bin/spantree_simulate --first-seed $(FIRST_SEED) --seed-count $(SEEDS) --jobs $(JOBS)

# An input that fails is saved as build/fuzz/TARGET-crash-HASH.
fuzz: fuzz-packages build/fuzz/build.ninja
	ninja -C build/fuzz -j $(JOBS) spantree_fuzz
	cd build/fuzz && printf '%s\n' $(FUZZ_TARGETS) | xargs -P $(JOBS) -I NAME sh -c \
		'mkdir -p corpus/NAME; \
		bin/spantree_fuzz --target=NAME -max_total_time=$(FUZZ_SECONDS) -timeout=30 \
			-artifact_prefix=NAME- corpus/NAME >NAME.log 2>&1 || { tail -n 40 NAME.log; exit 1; }; \
		echo NAME: $$(tail -n 1 NAME.log)'

build-release: build/release/build.ninja
	ninja -C build/release -j $(JOBS)

# A shallow clone lacks that commit, and pytest then reports those tests as skipped.
build-previous-release:
	if git cat-file -e $(PREVIOUS_RELEASE); then $(MAKE) build/previous-release/spantree; fi

# With $(MAKE), a dry run would enter the directory that it has not created.
build/previous-release/spantree: | build-packages
	rm -rf $(@D) && mkdir -p $(@D)/source
	git archive --output $(@D)/source.tar $(PREVIOUS_RELEASE)
	tar --extract --file $(@D)/source.tar --directory $(@D)/source
	make -C $(@D)/source build
	mv $(@D)/source/build/release/bin/spantree $@
	rm -rf $(@D)/source $(@D)/source.tar

build-sanitize: build/sanitize/build.ninja
	ninja -C build/sanitize -j $(JOBS) $(NINJA_FLAGS) test_executables

test-release test-sanitize: test-%: build-%
	ctest --test-dir build/$* -j $(TEST_JOBS) --output-on-failure --no-tests=error --timeout 900

build-tsan: build/tsan/build.ninja
	ninja -C build/tsan -j $(JOBS) $(NINJA_FLAGS) spantree $(THREADED_TESTS)

# The property tests use one thread, and would take minutes.
test-tsan: test-packages build-tsan
	for index in $$(seq 0 $$(($(TSAN_SHARD_COUNT) - 1))); do \
		printf "GTEST_SHARD_INDEX=$$index build/tsan/bin/%s\n" $(THREADED_TESTS); done | \
		GTEST_TOTAL_SHARDS=$(TSAN_SHARD_COUNT) GTEST_BRIEF=1 GTEST_FILTER='-*PropertyTest*' \
		xargs -P $(TEST_JOBS) -L 1 timeout 900 env
	SPANTREE_BINARY=$(CURDIR)/build/tsan/bin/spantree \
		$(PYTHON) -m pytest tests/integration/test_concurrent_operations.py

# loadgroup assigns single tests. The other modes give a file's long tests to one worker.
test-python: test-packages build-release build-previous-release
	$(PYTHON) -m pytest --numprocesses $(PYTEST_JOBS) --dist loadgroup

# Debian has no pyarrow, so this runs the tests of the package's input with that of conda-forge.
test-arrow: build
	micromamba create --quiet --yes --prefix $(CURDIR)/build/arrow --channel conda-forge \
		python=3.12 pandas=3.0 pyarrow=25 networkx pytest
	build/arrow/bin/python -m pytest tests/integration/test_python_input.py

# PostgreSQL 18 has stricter rules for publications than Debian's release, and treats slots
# differently in a failover.
test-postgres-18: test-packages build
	micromamba create --quiet --yes --prefix $(CURDIR)/build/postgres-18 --channel conda-forge \
		postgresql=18
	SPANTREE_POSTGRES_BIN=$(CURDIR)/build/postgres-18/bin \
		$(PYTHON) -m pytest --numprocesses $(PYTEST_JOBS) tests/integration/test_postgres_*.py

lint: lint-javascript lint-python lint-cxx

lint-cxx: test-packages build/release/build.ninja
	@clang-format-22 --dry-run --Werror $(CXX_FILES)
	ninja -C build/release spantree_wire
	@printf '%s\n' $(filter %.cc,$(CXX_FILES)) | xargs -P $(JOBS) -n 1 clang-tidy-22 -p build/release --quiet

lint-python: test-packages
	@$(PYTHON) -m black --check --quiet --diff $(PYTHON_FILES)
	@$(PYTHON) -m flake8 $(PYTHON_FILES)
	$(PYTHON) -m mypy

lint-javascript: test-packages
	$(ESLINT)

format: test-packages
	@clang-format-22 -i $(CXX_FILES)
	@$(PYTHON) -m black --quiet $(PYTHON_FILES)
	@$(ESLINT) --fix

clean:
	rm -rf build

build/%/build.ninja: CMakePresets.json | build-packages
	cmake --preset $*

build-packages test-packages fuzz-packages: %-packages:
	@scripts/install_packages.sh $*
