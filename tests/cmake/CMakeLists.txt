# A user's project, which knows only that it wants some MPI.
cmake_minimum_required(VERSION 3.13)
project(model C CXX Fortran)
find_package(MPI REQUIRED)
if(NOT (MPI_Fortran_HAVE_F77_HEADER AND MPI_Fortran_HAVE_F90_MODULE AND MPI_Fortran_HAVE_F08_MODULE))
    message(FATAL_ERROR "a Fortran binding was not found")
endif()

add_executable(in-c count.c)
target_link_libraries(in-c MPI::MPI_C)
add_executable(in-fortran count.f90)
target_link_libraries(in-fortran MPI::MPI_Fortran)

enable_testing()
foreach(program in-c in-fortran)
    add_test(NAME ${program} COMMAND ${MPIEXEC_EXECUTABLE} ${MPIEXEC_NUMPROC_FLAG} 3 $<TARGET_FILE:${program}>)
    set_tests_properties(${program} PROPERTIES PASS_REGULAR_EXPRESSION "3 ranks under Shoal")
endforeach()
