#!/bin/sh
# install.sh [TARGET...]: installs the Debian packages that these targets of the Makefile, or trials of tests/run, need, unless they are there.
# The default is those that CI runs. Nothing needs configuring.
set -eu
PATH=$PATH:/usr/sbin:/sbin
has() { command -v "$1" > /dev/null; }
as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }

missing=
# need COMMAND:PACKAGE...
need() {
    for each; do
        has "${each%:*}" || missing="$missing ${each#*:}"
    done
}

[ $# -gt 0 ] || set -- test long-tests lint
for target; do
    case $target in
        test)
            need ip:iproute2 hostname:hostname ps:procps mount:mount gfortran:gfortran c++:g++ cmake:cmake pkg-config:pkgconf perl:perl fi_info:libfabric-bin
            [ -e /usr/include/rdma/fabric.h ] || missing="$missing libfabric-dev" ;;
        long-tests)
            need slurmctld:slurmctld slurmd:slurmd srun:slurm-client nft:nftables strace:strace valgrind:valgrind
            # Slurm's plugin loads it by its name for linking. It brings hwloc.
            pkg-config --exists pmix 2> /dev/null || missing="$missing libpmix-dev"
            pkg-config --exists netcdf hdf5 2> /dev/null || missing="$missing libnetcdf-dev libhdf5-dev"
            need ncdump:netcdf-bin
            pkg-config --exists fuse3 2> /dev/null || missing="$missing libfuse3-dev"
            [ -e /usr/include/c++/v1/fstream ] || missing="$missing libc++-dev libc++abi-dev" ;;
        rdma)
            need qemu-system-x86_64:qemu-system-x86 depmod:kmod rdma:iproute2 nft:nftables fi_info:libfabric-bin
            [ -e /usr/share/doc/busybox-static ] || missing="$missing busybox-static"
            [ -e /etc/libibverbs.d/rxe.driver ] || missing="$missing ibverbs-providers" ;;
        deb) need dh:debhelper dpkg-buildpackage:build-essential ;;
        packages) need modulecmd:environment-modules strace:strace gfortran:gfortran c++:g++ cmake:cmake pkg-config:pkgconf ;;
        other-compilers) need flang-new-19:flang-19 cmake:cmake ;;
        lint) need shellcheck:shellcheck ;;
        known-issues)
            need bindfs:bindfs fusermount3:fuse3 strace:strace gdb:gdb
            pkg-config --exists fuse3 2> /dev/null || missing="$missing libfuse3-dev" ;;
        upstream)
            need gfortran:gfortran c++:g++ m4:m4 autoreconf:autoconf automake:automake libtoolize:libtool xz:xz-utils cmake:cmake
            [ -e /usr/include/zlib.h ] || missing="$missing zlib1g-dev" ;;
        solvers) pkg-config --exists lapack 2> /dev/null || missing="$missing liblapack-dev" ;;
        *) echo "install.sh: '$target' is not one of test, long-tests, lint, deb, packages, other-compilers, known-issues, upstream, solvers and rdma" >&2; exit 2 ;;
    esac
done
python3 -c 'import ensurepip, os, sysconfig; os.stat(sysconfig.get_path("include") + "/Python.h")' 2> /dev/null ||
    missing="$missing python3-venv python3-dev"

[ -n "$missing" ] || exit 0
if ! has apt-get || { [ "$(id -u)" != 0 ] && ! has sudo; }; then
    echo "The tests need these of Debian's packages, or their like. Please have them installed:$missing" >&2
    exit 1
fi
echo "Installing what the tests need:$missing"
as_root apt-get update
# shellcheck disable=SC2086 # One word for each package.
as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends $missing
