#!/bin/sh
# suite.sh build|check SUITE: builds a source package of Debian's in the current folder, or runs its parallel tests.
# Shoal's commands must be first on the PATH. NetCDF needs HDF5 and PnetCDF to have been built, and MUMPS ScaLAPACK.
set -eu
tests=$(realpath "$(dirname "$0")/..")
mpiexec=$tests/upstream/mpiexec
excused=$tests/upstream/excused.txt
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
    check_commit pnetcdf.c "-I$prefix/include -L$prefix/lib -lpnetcdf" parallel 'parallel idle'
    check_commit netcdf.c '-DPARALLEL -Iinclude -Lliblib/.libs -lnetcdf' parallel,classic parallel,netcdf4 parallel,netcdf4,defining
    (cd committed && shoal run --layout 3x1 -- ../records parallel,netcdf4,early 2>&1) | grep 'makes it and leaves it open'
}

# check_commit SOURCE FLAGS ARGUMENTS...: a model that never flushes its parallel file outlives a crash.
check_commit() {
    records=$tests/programs/records libraries=$PWD/liblib/.libs:$prefix/lib
    # shellcheck disable=SC2086 # There are several flags.
    mpicc -fopenmp "$records/model.c" "$records/$1" $2 -Wl,-rpath,"$libraries" -o records
    shift 2
    for arguments; do
        rm -rf committed && mkdir committed
        # shellcheck disable=SC2086 # There may be two arguments.
        (cd committed && shoal run --layout 3x1 -- ../records $arguments) | grep 'the series is whole'
    done
}

build_mpich() {
    cd test/mpi
    ./configure --quiet --enable-strictmpi --disable-fortran --disable-cxx MPICC=mpicc CC=mpicc
}
check_mpich() { check_folders io errors/io; }
check_mpich_rma() { check_folders rma errors/rma threads/rma; }

# Runs every line of the folders' lists, and fails at the end if any test has.
check_folders() {
    cd test/mpi
    failures=0
    for folder; do
        cat "$folder/testlist" "$folder/testlist.dtp" 2> /dev/null | grep '^[a-z]' > "$folder/lines"
        while read -r name ranks options; do
            if grep "^$folder/$name:" "$excused"; then continue; fi
            make --silent -C "$folder" "$name" > /dev/null
            arguments=$(echo "$options" | tr ' ' '\n' | sed -n 's/^arg=//p')
            # shellcheck disable=SC2086 # One word for each argument.
            output=$(cd "$folder" && "$mpiexec" -n "$ranks" "./$name" $arguments < /dev/null) || output="$output FAILED"
            echo "$folder/$name:$output"
            [ "$output" = ' No Errors' ] || failures=$((failures + 1))
        done < "$folder/lines"
    done
    [ $failures = 0 ]
}

build_by_cmake() {
    cmake -B build --log-level=ERROR -DCMAKE_BUILD_TYPE=Release -DMPI_C_COMPILER=mpicc -DMPI_Fortran_COMPILER=mpifort \
        -DMPIEXEC_EXECUTABLE="$mpiexec" "$@"
    compile -C build
}
check_by_ctest() {
    left_out=$(sed -n "s|^$package/\([^:]*\):.*|\1|p" "$excused" | paste -s -d '|')
    ctest --test-dir build --output-on-failure --timeout 300 ${left_out:+--exclude-regex "^($left_out)\$"}
}

build_open_coarrays() { build_by_cmake; }
check_open_coarrays() { check_by_ctest; }

# Global Arrays is given plain compilers, and the flags that CMake finds.
# Its test of mirrored arrays indexes beyond its array on nodes of 1 and 3 ranks, so it runs on one.
build_ga() { build_by_cmake -DMPIEXEC_EXECUTABLE="$(command -v mpiexec)" -DMPIEXEC_MAX_NUMPROCS=4; }
check_ga() { check_by_ctest; }

# Its estimates of condition read a real that they have not set, and a test or two then fail under any MPI.
build_scalapack() {
    build_by_cmake -DCMAKE_C_COMPILER=mpicc -DCMAKE_Fortran_COMPILER=mpifort -DCMAKE_Fortran_FLAGS=-finit-real=zero
}
check_scalapack() { check_by_ctest; }

build_mumps() {
    cp Make.inc/Makefile.debian.PAR Makefile.inc
    compile all ORDERINGSF=-Dpord LMETIS= LSCOTCH= SCALAP="$PWD/../scalapack/build/lib/libscalapack.a"
}
# Each of these systems has the solution 1 to 5.
check_mumps() {
    cd examples
    for test in s:real d:real c:cmplx z:cmplx; do
        for ranks in 2 6; do
            OMP_NUM_THREADS=1 "$mpiexec" -n $ranks "./${test%:*}simpletest" < "input_simpletest_${test#*:}" > output
            sed -n 's/,[^)]*)//g; s/(/ /g; s/.*Solution is//p' output | xargs printf '%.3f ' | grep -x '1.000 2.000 3.000 4.000 5.000 '
        done
    done
}

package=${2%-rma}
[ "$1" = check ] || "$tests/debian-source.sh" "$package" "$package"
cd "$package"
"$1_$(echo "$2" | tr - _)"
