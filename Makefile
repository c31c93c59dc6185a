# make                      build, and stage an installed tree in build/prefix
# make install PREFIX=DIR   copy that tree to DIR; it can be moved afterwards
# make test                 formatting, lints and all tests

PREFIX ?= /usr/local
CARGO ?= cargo

STAGE := build/prefix
RELEASE := $(or $(CARGO_TARGET_DIR),target)/release

# Copies a file unless it is unchanged, and by renaming, so that running jobs keep the one that they have.
put = cmp -s $(1) $(2) || { cp $(1) $(2).$$$$ && mv -f $(2).$$$$ $(2); }

define install_tree
	@mkdir -p "$(1)/bin" "$(1)/lib" "$(1)/include"
	@$(call put,$(RELEASE)/shoal,"$(1)/bin/shoal")
	@$(call put,crates/mpi/mpicc,"$(1)/bin/mpicc")
	@$(call put,$(RELEASE)/libmpi_abi.so,"$(1)/lib/libmpi_abi.so.1")
	@$(call put,build/mpi.h,"$(1)/include/mpi.h")
	@ln -sf shoal "$(1)/bin/mpiexec"
	@ln -sf shoal "$(1)/bin/mpirun"
	@ln -sf libmpi_abi.so.1 "$(1)/lib/libmpi_abi.so"
	@ln -sf libmpi_abi.so.1 "$(1)/lib/libmpi.so"
endef

.PHONY: all release install test lint clean

all: release
	$(call install_tree,$(STAGE))

release:
	$(CARGO) build --release --locked -p shoal-cli -p shoal-mpi
	@mkdir -p build
	@$(RELEASE)/mpi-header > build/mpi.h

install: release
	$(call install_tree,$(DESTDIR)$(PREFIX))
	@echo "Shoal is installed in $(DESTDIR)$(PREFIX)"

test: lint all
	$(CARGO) test --workspace --locked

lint:
	@$(CARGO) fmt --version > /dev/null 2>&1 || rustup component add rustfmt
	@$(CARGO) clippy --version > /dev/null 2>&1 || rustup component add clippy
	$(CARGO) fmt --all --check
	$(CARGO) clippy --workspace --all-targets --locked -- -D warnings

clean:
	$(CARGO) clean
	rm -rf build
