#!/bin/sh
# fftw.sh PREFIX DIRECTORY: builds Debian's source package of FFTW against an installed Shoal, into DIRECTORY/fftw.
set -eu
prefix=$1
tests=$(realpath "$(dirname "$0")/..")
mkdir -p "$2"
cd "$2"
"$tests/debian-source.sh" fftw3 source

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
