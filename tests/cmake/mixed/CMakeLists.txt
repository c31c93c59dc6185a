# A model with widened reals, optimised at link time, which C++ starts and links.
cmake_minimum_required(VERSION 3.13)
project(mixed CXX Fortran)
find_package(MPI REQUIRED)

# Global Arrays takes MPI's options for one word, as this does.
string(CONCAT word ${MPI_Fortran_COMPILE_OPTIONS})
set_property(TARGET MPI::MPI_Fortran PROPERTY INTERFACE_COMPILE_OPTIONS ${word})

set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ON)
string(APPEND CMAKE_Fortran_FLAGS " -O2 -fdefault-real-8")
add_executable(mixed driver.cpp model.f90)
target_link_libraries(mixed MPI::MPI_CXX MPI::MPI_Fortran)
