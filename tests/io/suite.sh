#!/bin/sh
# suite.sh build|check SUITE: builds a source package of Debian's in the current folder, or runs its parallel tests.
# Shoal's commands must be first on the PATH. NetCDF needs HDF5 and PnetCDF to have been built.
set -eu
tests=$(realpath "$(dirname "$0")/..")
mpiexec=$tests/io/mpiexec
prefix=$PWD/prefix

configure() { ./configure --quiet --prefix="$prefix" --enable-shared --disable-static CC=mpicc CFLAGS='-O0 -w' "$@"; }
compile() { make --silent --jobs "$(nproc)" "$@"; }

build_hdf5() {
    configure --enable-parallel --disable-tools --enable-optimization=none RUNPARALLEL="$mpiexec -n 6"
    for library in src hl/src; do compile -C $library install; done
    compile -C test libh5test.la
    compile -C testpar
}
check_hdf5() { make --silent -C testpar check-clean && make --silent -C testpar check; }

build_pnetcdf() {
    autoreconf --install
    configure MPICC=mpicc MPICXX=mpicxx MPIF77=mpifort MPIF90=mpifort CXXFLAGS=-O0 FFLAGS='-O0 -w' FCFLAGS='-O0 -w' \
        TESTSEQRUN="$mpiexec -n 1" TESTMPIRUN="$mpiexec -n NP"
    compile
    compile install
    compile tests
}
check_pnetcdf() { make --silent --keep-going check ptest; }

build_netcdf() {
    configure --enable-parallel-tests --enable-pnetcdf --disable-dap --disable-byterange --disable-nczarr --disable-libxml2 \
        --disable-plugins --with-mpiexec="$mpiexec" CPPFLAGS="-I$prefix/include" LDFLAGS="-L$prefix/lib"
    compile
    for folder in h5_test nc_test nc_test4; do compile -C $folder check TESTS=; done
}
check_netcdf() {
    for script in h5_test/run_par_tests.sh nc_test/run_pnetcdf_tests.sh nc_test4/run_par_test.sh; do
        make --silent -C "${script%/*}" check TESTS="${script#*/}"
    done
}

build_mpich() {
    cd test/mpi
    ./configure --quiet --enable-strictmpi --disable-fortran --disable-cxx MPICC=mpicc CC=mpicc
}
check_mpich() {
    cd test/mpi
    for folder in io errors/io; do
        while read -r name ranks options; do
            if grep "^$folder/$name:" "$tests/io/excused.txt"; then continue; fi
            make --silent -C $folder "$name" > /dev/null
            argument=$(echo "$options" | sed -n 's/^arg=//p')
            output=$(cd $folder && "$mpiexec" -n "$ranks" "./$name" ${argument:+"$argument"} < /dev/null) || output="$output FAILED"
            echo "$folder/$name:$output"
            [ "$output" = ' No Errors' ]
        done < $folder/testlist
    done
}

[ "$1" = check ] || "$tests/debian-source.sh" "$2" "$2"
cd "$2"
"$1_$2"
