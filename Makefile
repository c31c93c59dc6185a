# make                      build, and stage an installed tree in build/prefix
# make draft                the same, for work on Shoal: optimised, and quick to build again. Take no timings from it
# make install PREFIX=DIR   copy that tree to DIR; it can be moved afterwards
# make wheel, make deb      the same tree as a Python wheel or a Debian package, in build/packages
# make conda                the same as a conda package, if rattler-build is installed
# make demo                 the tidal model on two emulated clusters
# make demo-faults          the same model, through the loss of two nodes
# make forecast             simulate the main job at 512x64; FORECAST=--help lists the options
# make check                the tests of plans, matching and guards, and a few seeds of faults, on a draft
# make test                 the quick tests; first installs any Debian package that they miss
# make long-tests           the other tests that CI runs, some of them as root
# make lint                 rustfmt, clippy, ruff, mypy and shellcheck
# make pages                rewrite docs/calls.md and docs/settings.md from the tables in the code
# make clean
#
# tests/run lists the larger trials, with their needs and times. docs/testing.md says more.

PREFIX ?= /usr/local
CARGO ?= cargo
CFLAGS ?= -std=c11 -O2 -Wall -Wextra
GFORTRAN ?= gfortran
# A profile of Cargo.toml. `make test BUILD_PROFILE=draft` tests a draft.
BUILD_PROFILE ?= release
# Cargo gives these to a test, and ring's build script watches them, so a test's `make` would build the release again.
unexport CARGO_MANIFEST_DIR CARGO_MANIFEST_LINKS CARGO_PKG_NAME OUT_DIR $(addprefix CARGO_PKG_VERSION_,MAJOR MINOR PATCH PRE)

STAGE := build/prefix
TARGET := $(or $(CARGO_TARGET_DIR),target)
RELEASE := $(TARGET)/$(BUILD_PROFILE)
RELEASED := shoal-cli shoal-mpi shoal-fortran shoal-gfortran shoal-mpich

# Copies a file unless it is unchanged, and by renaming, so that running jobs keep the one that they have.
put = cmp -s $(1) $(2) || { cp $(1) $(2).$$$$ && mv -f $(2).$$$$ $(2); }

VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
# These flags come after the user's -L, so they name the library as no other MPI does.
pkg_config = sed 's/@VERSION@/$(VERSION)/; s/@LIBRARIES@/$(1)-lshoal_mpi/; s|@FLAGS@|$(2)|' crates/mpi/shoal.pc.in

FORTRAN_FILES := $(RELEASE)/libmpi_fortran.so.1 build/fortran/mpi_fortran_blocks.o
FORTRAN_LIBRARY := $(notdir $(FORTRAN_FILES))

# MPICH's ABI. The first has all the code, and the others are its names for Fortran and in Debian.
MPICH_FILES := $(addprefix $(RELEASE)/mpich/,libmpi.so.12 libmpifort.so.12 libmpich.so.12 libmpichfort.so.12)

# gfortran's plug-in picks among these forms of the modules: by the flag that widens reals, then with -c for C descriptors or -a for addresses.
# Those that start with old- are for -std=f95 and -std=f2003.
MODULE_FORMS := $(foreach name,default default-real-8 default-real-16 real-4-real-8 real-4-real-16,$(name) $(name)-c $(name)-a)
MODULE_FORMS += $(MODULE_FORMS:%=old-%)

# mpif.h and the procedures behind it need no Fortran compiler. The modules do.
ifneq ($(shell command -v $(GFORTRAN)),)
FORTRAN_MODULES := mpi_shoal_common.mod mpi.mod mpi_f08.mod mpi_ext.mod mpi_f08_ext.mod
PICKED_MODULES := $(foreach name,$(MODULE_FORMS),$(FORTRAN_MODULES:%=$(name)/%))
FORTRAN_OBJECT := build/fortran/mpi.o
FORTRAN_FLAGS := -fplugin=$${prefix}/lib/shoal/shoal_gfortran_pc.so
endif

define install_tree
	@mkdir -p "$(1)/bin" "$(1)/lib/pkgconfig" "$(1)/lib/shoal" "$(1)/include"
	@$(call put,$(RELEASE)/shoal,"$(1)/bin/shoal")
	@$(call put,crates/mpi/wrapper,"$(1)/bin/mpicc")
	@$(call put,$(RELEASE)/libmpi_abi.so,"$(1)/lib/libmpi_abi.so.1")
	@$(call put,build/mpi.h,"$(1)/include/mpi.h")
	@$(call put,crates/mpi/mpi-ext.h,"$(1)/include/mpi-ext.h")
	@for file in $(FORTRAN_FILES); do $(call put,$$file,"$(1)/lib/$$(basename $$file)"); done
	@$(call put,crates/mpi/fortran/link.ld,"$(1)/lib/libmpi_fortran.so")
	@for name in mpif.h $(FORTRAN_MODULES); do $(call put,build/fortran/$$name,"$(1)/include/$$name"); done
	@mkdir -p $(patsubst %,"$(1)/include/shoal/%",c plain buffers wide $(MODULE_FORMS))
	@$(call put,$(RELEASE)/libshoal_gfortran.so,"$(1)/lib/shoal/shoal_gfortran.so")
	@ln -sf shoal_gfortran.so "$(1)/lib/shoal/shoal_gfortran_pc.so"
	@ln -sf ../../mpif.h "$(1)/include/shoal/plain/mpif.h"
	@for name in mpi.h mpi-ext.h; do ln -sf ../../$$name "$(1)/include/shoal/c/$$name"; done
	@$(call put,build/fortran/standard.f90,"$(1)/include/shoal/standard.f90")
	@$(call put,crates/mpi/fortran/build-modules,"$(1)/lib/shoal/build-modules")
	@for name in buffers wide; do $(call put,build/fortran/$$name.h,"$(1)/include/shoal/$$name/mpif.h"); done
	@for name in $(PICKED_MODULES); do $(call put,build/fortran/$$name,"$(1)/include/shoal/$$name"); done
	@for name in mpicxx mpic++ mpifort mpif90 mpif77; do ln -sf mpicc "$(1)/bin/$$name"; done
	@for name in mpiexec mpirun; do ln -sf shoal "$(1)/bin/$$name"; done
	@for name in shoal mpi mpi-c mpi-cxx; do $(call pkg_config,) > "$(1)/lib/pkgconfig/$$name.pc"; done
	@for name in shoal-fort mpi-fort; do $(call pkg_config,-lmpi_fortran ,$(FORTRAN_FLAGS) ) > "$(1)/lib/pkgconfig/$$name.pc"; done
	@for name in mpi_abi mpi shoal_mpi; do ln -sf libmpi_abi.so.1 "$(1)/lib/lib$$name.so"; done
	@for name in libmpi.so libmpi_abi.so libmpi_abi.so.1 libmpi_fortran.so $(FORTRAN_LIBRARY); do ln -sf ../$$name "$(1)/lib/shoal/$$name"; done
	@mkdir -p "$(1)/lib/python" "$(1)/lib/mpich"
	@for file in $(MPICH_FILES); do $(call put,$$file,"$(1)/lib/mpich/$$(basename $$file)"); done
	@for name in shoal_checkpoint.py shoal_sums.py; do $(call put,crates/mpi/python/$$name,"$(1)/lib/python/$$name"); done
	@$(RELEASE)/shoal share "$(1)/share"
endef

# What an installation has beyond the staged tree.
define install_extras
	@install -D -m 644 packaging/modulefile "$(1)/share/modulefiles/shoal/$(VERSION)"
	@cp -R README.md CHANGELOG.md LICENSE-APACHE LICENSE-MIT docs examples "$(1)/share/doc/shoal"
endef

.PHONY: all draft release fortran install wheel deb conda demo demo-faults forecast pages check test long-tests lint clean

all: fortran
	$(call install_tree,$(STAGE))

draft:
	@$(MAKE) --no-print-directory BUILD_PROFILE=draft

release:
	$(CARGO) build --profile $(BUILD_PROFILE) --locked $(RELEASED:%=-p %)
	@mkdir -p build/fortran
	@$(RELEASE)/mpi-header > build/mpi.h
	@$(RELEASE)/mpi-fortran-source build/fortran

# A make of its own, which sees the dates of what Cargo has just built.
fortran: release
	@$(MAKE) --silent --no-print-directory $(FORTRAN_FILES) $(MPICH_FILES) $(if $(FORTRAN_MODULES),$(MODULE_FORMS:%=build/fortran/%/built))
	@[ -n "$(FORTRAN_MODULES)" ] || echo "No $(GFORTRAN): built mpif.h, but not the modules mpi and mpi_f08."

build/fortran/mpi.o: build/fortran/mpi.f90
	$(GFORTRAN) -O2 -fPIC -cpp -DUNKNOWN_FLAGS -ffree-line-length-none -J$(@D) -c $< -o $@

# gfortran looks for modules beside the source first, so each form has a copy.
build/fortran/%/built: build/fortran/mpi.f90
	mkdir -p $(@D) && cp $< $(@D)
	$(GFORTRAN) -fsyntax-only -cpp $(filter-out -fdefault,-f$(patsubst old-%,%,$(patsubst %-a,%,$(*:-c=)))) \
		$(if $(filter %-c,$*),-DC_DESCRIPTORS) $(if $(filter %-a,$*),-DADDRESSES) $(if $(findstring real-4-,$*),-DNO_REAL_4) \
		$(if $(filter old-%,$*),-DOLD_STANDARD) -ffree-line-length-none -J$(@D) $(@D)/$(<F)
	touch $@

build/fortran/mpi_fortran_blocks.o: crates/mpi/fortran/blocks.c
	$(CC) -O2 -fPIC -c $< -o $@

$(RELEASE)/libmpi_fortran.so.1: $(RELEASE)/libmpi_fortran.a $(FORTRAN_OBJECT) crates/mpi/fortran/exports.map
	$(CC) -shared -o $@ $(FORTRAN_OBJECT) -Wl,--whole-archive $< -Wl,--no-whole-archive,--gc-sections,--strip-debug \
		-Wl,--version-script=crates/mpi/fortran/exports.map,-soname,$(@F),-rpath,'$$ORIGIN',--disable-new-dtags,--no-undefined \
		-L$(RELEASE) -lmpi_abi -pthread -ldl -lm

# A wheel has these in lib too, hence the two run paths.
$(RELEASE)/mpich/libmpi.so.12: $(RELEASE)/libmpi_mpich.a crates/mpi/mpich/exports.map
	mkdir -p $(@D)
	$(CC) -shared -o $@ -Wl,--whole-archive $< -Wl,--no-whole-archive,--gc-sections,--strip-debug,-z,nodelete \
		-Wl,--version-script=crates/mpi/mpich/exports.map,-soname,$(@F),-rpath,'$$ORIGIN/shoal:$$ORIGIN/../shoal' \
		-Wl,--disable-new-dtags,--no-undefined -L$(RELEASE) -Wl,--push-state,--no-as-needed -lmpi_abi -Wl,--pop-state -pthread -ldl -lm

$(filter-out %/libmpi.so.12,$(MPICH_FILES)): $(RELEASE)/mpich/libmpi.so.12
	$(CC) -shared -o $@ -Wl,-soname,$(@F),-rpath,'$$ORIGIN',--disable-new-dtags,--no-as-needed $<

install: fortran
	$(call install_tree,$(DESTDIR)$(PREFIX))
	$(call install_extras,$(DESTDIR)$(PREFIX))
	@echo "Shoal is installed in $(DESTDIR)$(PREFIX)"

build/wheel/tree build/deb/shoal-mpi/tree: fortran
	@rm -rf $(@D)
	$(call install_tree,$@)
	$(call install_extras,$@)
	strip --strip-debug $@/bin/shoal $@/lib/libmpi_abi.so.1 $@/lib/shoal/shoal_gfortran.so
	python3 packaging/licences.py '$(CARGO)' $(RELEASED) > $@/share/doc/shoal/THIRD-PARTY-LICENSES

# Packages are compiled and linked by a cc that has glibc 2.28, so that they load on RHEL 8.
FOR_OLD_GLIBC := PATH="$(abspath build/sysroot)/wrapper:$$PATH" CARGO_TARGET_DIR=$(TARGET)/packages
build/sysroot/wrapper/cc: packaging/sysroot.py build/wheel-tools/installed
	build/wheel-tools/bin/python $< build/sysroot

# The build has make fill build/wheel/tree. Then auditwheel tags the wheel, and fails if it needs a newer glibc.
wheel: build/wheel-tools/installed build/sysroot/wrapper/cc
	rm -rf build/untagged build/packages/*.whl
	$(FOR_OLD_GLIBC) $(<D)/bin/python -m build --wheel --outdir build/untagged
	PATH="$(abspath $(<D))/bin:$$PATH" auditwheel repair --plat manylinux_2_28_x86_64 --wheel-dir build/packages build/untagged/*.whl

# Whoever builds a Debian package is its maintainer. The default is the author of the last commit.
MAINTAINER ?= $(shell git log -1 --format='%an <%ae>')
DEB := build/deb/shoal-mpi
deb: build/sysroot/wrapper/cc
	$(if $(MAINTAINER),,$(error say who maintains the package, as in MAINTAINER='Name <address>'))
	tests/install.sh deb
	$(FOR_OLD_GLIBC) $(MAKE) $(DEB)/tree
	cp -R packaging/debian $(DEB)
	sed -i "1a Maintainer: $(MAINTAINER)" $(DEB)/debian/control
	printf 'shoal-mpi (%s) unstable; urgency=medium\n\n  * See CHANGELOG.md.\n\n -- %s  %s\n' \
		$(VERSION) "$(MAINTAINER)" "$$(date -R)" > $(DEB)/debian/changelog
	cd $(DEB) && DEB_BUILD_OPTIONS=noautodbgsym dpkg-buildpackage --build=binary --no-sign
	mkdir -p build/packages && rm -f build/packages/*.deb && mv build/deb/*.deb build/packages

conda:
	SHOAL_VERSION=$(VERSION) rattler-build build --recipe packaging/conda --channel conda-forge --output-dir build/packages/conda

build/tidal: $(wildcard examples/tidal/*.[ch]) all
	$(STAGE)/bin/mpicc $(CFLAGS) $(filter %.c,$^) -lm -o $@

demo demo-faults: build/tidal
	@examples/tidal/$@.sh $(STAGE)/bin/shoal $<

forecast:
	$(CARGO) run --release --locked --package shoal-sim --bin forecast -- $(FORECAST)

pages:
	$(CARGO) run --quiet --locked -p shoal-cli -- share build/share
	$(CARGO) run --quiet --locked -p shoal-mpi --bin mpi-calls > build/calls.md
	@cp build/calls.md build/share/doc/shoal/settings.md docs

include tests/tools.mk

# Sets of tests, in nextest's filter language. The simulated ones fill every core, and the others hold real processes to a time.
SIMULATED := package(/^shoal-(sim|engine|agent|wire|plan)/)
LONG := test(/(^|::)long::/) | binary(endurance) | binary(launcher) | binary(flood)
# What work on speed can break: the quick tests of collectives and messages, and three long ones.
CHECKED := package(shoal-plan) | test(/^(collectives|messages)::/) & not ($(LONG)) \
	| test(::conformance::) | test(::buffer_guards::) | test(::soak::every_promise_holds_under_seeded_faults)

NEXTEST_RUN := $(NEXTEST) nextest run --locked
CORES := $(shell nproc)
# On a large machine the steps of a make run side by side.
SIDE_BY_SIDE := --no-print-directory --keep-going $$([ $(CORES) -le 16 ] || echo --jobs --output-sync=line)

# It uses the profile of a plain `cargo test`, which builds only what an edit has changed.
CHECK_PROGRAMS := --package shoal-plan --package shoal-sim --package shoal-tests
check:
	@mkdir -p $(TARGET)
	@$(MAKE) $(SIDE_BY_SIDE) draft nextest check-programs
	@$(NEXTEST_RUN) $(CHECK_PROGRAMS) --filterset '($(CHECKED)) & ($(SIMULATED))'
	@$(NEXTEST_RUN) $(CHECK_PROGRAMS) --filterset '($(CHECKED)) & not ($(SIMULATED))' --test-threads $$((3 * $(CORES)))

test: CHOSEN = not ($(LONG))
test: TOOLS = hydra
test: MEANWHILE = doc-tests
long-tests: CHOSEN = $(LONG)
long-tests: TOOLS = hydra open-mpi mpi4py $(TRIAL_PROGRAMS)
long-tests: $(filter test,$(MAKECMDGOALS))

# The first pass is a make of its own, which sees the compilers that have just been installed. It builds and simulates.
# The timed tests begin when all that could fill the cores has ended. They mostly wait, so there are three for each core.
# The target folder is made first, since two Cargos race for it.
test long-tests:
	tests/install.sh $(sort test $@)
	@mkdir -p $(TARGET)
	@$(MAKE) $(SIDE_BY_SIDE) CHOSEN='$(CHOSEN)' all $(TOOLS) $(MEANWHILE) simulated-tests; first_pass=$$?; \
		$(MAKE) --silent --no-print-directory all $(TOOLS) && \
		$(NEXTEST_RUN) --workspace --cargo-profile quick --test-threads $$((3 * $(CORES))) \
			--filterset '($(CHOSEN)) & not ($(SIMULATED))' && exit $$first_pass

# These steps are nice, so that they do not slow the release build beside them, which can use only a few cores.
.PHONY: check-programs test-programs doc-tests simulated-tests
check-programs:
	nice $(CARGO) test --locked $(CHECK_PROGRAMS) --no-run

test-programs:
	nice $(CARGO) test --locked --workspace --profile quick --no-run

doc-tests: test-programs
	nice $(CARGO) test --locked --workspace --profile quick --doc --no-fail-fast

simulated-tests: nextest test-programs
	@nice $(NEXTEST_RUN) --workspace --cargo-profile quick --filterset '($(CHOSEN)) & ($(SIMULATED))'

build/linters/installed: tests/lint/requirements.txt
build/wheel-tools/installed: packaging/requirements.txt
build/linters/installed build/wheel-tools/installed:
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check --requirement $<
	@touch $@

# Clippy has a directory of its own, since Cargo lets only one build at a time use each.
lint:
	tests/install.sh lint
	@$(MAKE) --silent --no-print-directory build/linters/installed
	tests/lint/run.sh
	@$(CARGO) fmt --version > /dev/null 2>&1 || rustup component add rustfmt
	@$(CARGO) clippy --version > /dev/null 2>&1 || rustup component add clippy
	$(CARGO) fmt --all --check
	nice $(CARGO) clippy --workspace --all-targets --locked --target-dir $(TARGET)/lint -- -D warnings
	nice $(CARGO) check --manifest-path fuzz/Cargo.toml --locked --target-dir $(TARGET)/lint

clean:
	$(CARGO) clean
	rm -rf build
