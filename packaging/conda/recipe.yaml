# `make conda` builds this with rattler-build. The tree goes in a folder of its own, since conda-forge's h5py and PETSc bring
# an MPICH with files of the same names. Activating the environment puts Shoal's commands first.
package:
  name: shoal-mpi
  version: ${{ env.get("SHOAL_VERSION") }}

source:
  path: ../..

build:
  script:
    - make install PREFIX="$PREFIX/opt/shoal" GFORTRAN="$FC"
    - $STRIP --strip-debug "$PREFIX"/opt/shoal/{bin/shoal,lib/libmpi_abi.so.1,lib/shoal/shoal_gfortran.so}
    - mkdir -p "$PREFIX/bin" "$PREFIX"/etc/conda/{activate,deactivate}.d
    - ln -s ../opt/shoal/bin/shoal "$PREFIX/bin/shoal"
    - cp packaging/conda/activate.sh "$PREFIX/etc/conda/activate.d/shoal.sh"
    - cp packaging/conda/deactivate.sh "$PREFIX/etc/conda/deactivate.d/shoal.sh"
  # The tree finds its own files wherever it is.
  dynamic_linking:
    binary_relocation: false

requirements:
  build:
    - ${{ compiler("c") }}
    - ${{ compiler("fortran") }}
    - ${{ stdlib("c") }}
    - rust >=1.90
    - make

tests:
  - script:
      - mpicc tests/cmake/count.c -o count-c && mpiexec -n 2 ./count-c | grep "2 ranks under Shoal"
      - mpifort tests/cmake/count.f90 -o count-fortran && mpiexec -n 2 ./count-fortran | grep "2 ranks under Shoal"
    requirements:
      run:
        - gcc
        - gfortran
    files:
      source:
        - tests/cmake/count.*

about:
  summary: An MPI library with exact results and errors within 10 seconds
  license: MIT OR Apache-2.0
  license_file:
    - LICENSE-APACHE
    - LICENSE-MIT
