! What the buffers of forms.py are made of.
module things
  use, intrinsic :: iso_c_binding
  implicit none
  type cell
    integer :: depth, salt
  end type
  type, extends(cell) :: wet_cell
    integer :: ice
  end type
  type pair
    type(cell) :: top, bottom
  end type
  type list
    character(:), allocatable :: owned(:)
  end type
  type domain
    integer :: nx = 3, picks(2) = [2, 4], fixed(3, 4)
    integer, allocatable :: owned(:, :)
    integer, pointer :: borrowed(:)
    type(cell), allocatable :: cells(:)
    class(cell), allocatable :: mixed(:)
  contains
    procedure, nopass :: bound_one => one, bound_row => row, bound_word => word, bound_numbers => numbers
    procedure, nopass :: bound_cell => one_cell, bound_any_cell => any_cell
  end type
  integer, target :: u(3, 4)
  type(cell), target :: cells(4)
  character(4), target :: words(4)
  character(8), target :: phrases(4)
  character(:), allocatable, target :: shared(:)
  complex(4), target :: z(4)
  integer :: two = 2, picks(2) = [2, 4]
contains
  function one()
    integer, pointer :: one
    one => u(2, 2)
  end function
  function row()
    integer, pointer :: row(:)
    row => u(2, :)
  end function
  function from_zero()
    integer, pointer :: from_zero(:)
    from_zero(0:) => u(:, 2)
  end function
  function word()
    character(4), pointer :: word
    word => words(2)
  end function
  function one_cell()
    type(cell), pointer :: one_cell
    one_cell => cells(2)
  end function
  function any_cell()
    class(cell), pointer :: any_cell
    any_cell => cells(2)
  end function
  integer function number()
    number = u(2, 2)
  end function
  function allocated_number()
    integer, allocatable :: allocated_number
    allocated_number = u(2, 2)
  end function
  function numbers()
    integer :: numbers(4)
    numbers = u(2, :)
  end function
end module
