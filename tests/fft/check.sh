#!/bin/sh
# check.sh PREFIX FFTW_BUILD MPI4PY_FFT_SOURCE VENV: runs the MPI tests of FFTW and of mpi4py-fft.
set -eu
shoal=$1/bin/shoal

# FFTW's own target uses 1 to 4 ranks of one node. Its script then runs again, longer, across uneven nodes.
make --silent -C "$2/double/mpi" check
for layout in 2,1 1,3,1 3x2; do
    perl "$2/source/tests/check.pl" --random --maxsize=100000 -c=20 \
        --mpi "$shoal run --layout $layout --place cyclic -- $2/double/mpi/mpi-bench"
    echo "FFTW passed on $layout"
done

# Of the other tests, test_io needs MPI-IO through HDF5 or NetCDF, and the rest make no MPI call.
cd "$3/tests"
for layout in 1x1 1,1 3,1; do
    for test in pencil darray mpifft; do
        "$shoal" run --layout $layout -- "$4/bin/python" test_$test.py
        echo "mpi4py-fft's test_$test passed on $layout"
    done
done
