! Shows the library how this compiler lays out C descriptors. It is called as the program is loaded.
subroutine shoal_show_descriptors() bind(c)
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: logical_kinds
  implicit none
  interface
    subroutine of_type(line, plane, type_code, digits) bind(c, name='mpi_shoal_sample_type')
      import
      type(*), intent(in) :: line(..), plane(..)
      integer(c_int), value :: type_code, digits
    end subroutine
    subroutine of_shapes(line, plane, cube) bind(c, name='mpi_shoal_sample_shapes')
      type(*), intent(in) :: line(..), plane(..), cube(..)
    end subroutine
    subroutine of_kinds(are_floats) bind(c, name='mpi_shoal_sample_kinds')
      import
      logical(c_bool), intent(in) :: are_floats(*)
    end subroutine
  end interface
  integer :: p, r
  logical(c_bool), parameter :: are_floats(7 * 38) = [((selected_real_kind(p, r) == c_float, r=0, 37), p=0, 6)]
  integer, parameter :: extended = max(selected_real_kind(18), c_double), quadruple = max(selected_real_kind(33), c_double)
  type, bind(c) :: derived
    integer(c_int) :: part
  end type
  type(derived), save :: things(1)
  integer(c_int8_t), save :: i1(1)
  integer(c_int16_t), save :: i2(1)
  integer(c_int32_t), save :: i4(1), plane(17, 37), cube(1, 1, 1)
  integer(c_int64_t), save :: i8(1)
  logical(c_bool), save :: l1(1)
  logical, save :: l4(1)
  logical(maxval(logical_kinds)), save :: l8(1)
  real(c_float), save :: r4(1)
  real(c_double), save :: r8(1)
  real(extended), save :: r10(1)
  real(quadruple), save :: r16(1)
  complex(c_float), save :: c4(1)
  complex(c_double), save :: c8(1)
  complex(extended), save :: c10(1)
  complex(quadruple), save :: c16(1)

  call of_kinds(are_floats)
  call of_type(things, plane(1:13:2, 1:31:3), 5, 0)
  call of_type(r8, plane(1:13:2, 1:31:3), 3, 0)
  call of_type(r4, plane(1:13:2, 1:31:3), 3, 0)
  call of_type(i4, plane(1:13:2, 1:31:3), 1, 0)
  call of_type(i8, plane(1:13:2, 1:31:3), 1, 0)
  call of_type(i2, plane(1:13:2, 1:31:3), 1, 0)
  call of_type(i1, plane(1:13:2, 1:31:3), 1, 0)
  call of_type(c8, plane(1:13:2, 1:31:3), 4, 0)
  call of_type(c4, plane(1:13:2, 1:31:3), 4, 0)
  call of_type(l4, plane(1:13:2, 1:31:3), 2, 0)
  call of_type(l8, plane(1:13:2, 1:31:3), 2, 0)
  call of_type(l1, plane(1:13:2, 1:31:3), 2, 0)
  call of_type(r10, plane(1:13:2, 1:31:3), 3, digits(r10))
  call of_type(r16, plane(1:13:2, 1:31:3), 3, digits(r16))
  call of_type(c10, plane(1:13:2, 1:31:3), 4, digits(r10))
  call of_type(c16, plane(1:13:2, 1:31:3), 4, digits(r16))
  call of_shapes(i4, plane(1:13:2, 1:31:3), cube)
end subroutine
