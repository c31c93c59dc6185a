#!/bin/sh
# fftw.sh PREFIX DIRECTORY: builds Debian's source package of FFTW against an installed Shoal, into DIRECTORY/fftw.
set -eu
prefix=$1
mkdir -p "$2/apt/lists/partial" "$2/apt/sources"
cd "$2"

# The machine's own Debian mirror, asked for sources. Its lists are kept here, so no privilege is needed.
# shellcheck disable=SC2016 # The variables are apt's.
apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) $(COMPONENT)' 'Created-By: Packages' 'Label: Debian' |
    sort -u > apt/sources/debian.list
apt="apt-get -qq -o Dir::Etc::SourceList=/dev/null -o Dir::Etc::SourceParts=$PWD/apt/sources
     -o Dir::State::Lists=$PWD/apt/lists -o Dir::Cache=$PWD/apt -o APT::Sandbox::User=$(id -un)"
$apt update
$apt source --download-only fftw3
mkdir -p source
tar -xf fftw3_*.orig.tar.gz -C source --strip-components 1

# mpi4py-fft tests every precision that it finds.
for precision in float long-double double; do
    mkdir -p "$precision"
    (
        cd "$precision"
        option=$([ $precision = double ] || echo "--enable-$precision")
        ../source/configure --quiet --prefix="$OLDPWD/fftw" --enable-shared --disable-static --enable-threads \
            --enable-mpi --disable-fortran --disable-doc ${option:+"$option"} MPICC="$prefix/bin/mpicc" MPIRUN="$prefix/bin/mpirun"
        make --silent --jobs "$(nproc)" install > make.log
    )
done
