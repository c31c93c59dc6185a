! A program for MPICH's mpif.h. The part of that header which it needs is written out, since MPICH's wheel has no Fortran.
module mpich
  implicit none
  integer, parameter :: world = int(z'44000000'), mpi_integer = int(z'4c00041b'), mpi_sum = int(z'58000003')
  integer, parameter :: tag_ub = int(z'64400002'), info_null = int(z'1c000000'), request_null = int(z'2c000000')
  integer, parameter :: any_source = -2, any_tag = -1, scratch = 1 + 8 + 16
  integer :: bottom, in_place, status_ignore(5), statuses_ignore(5), errcodes_ignore(1)
  common /mpipriv1/ bottom, in_place, status_ignore
  common /mpipriv2/ statuses_ignore, errcodes_ignore
contains
  subroutine multiply(in, inout, count, datatype)
    integer :: count, datatype, in(count), inout(count)
    if (datatype /= mpi_integer) error stop 'datatype'
    inout = in * inout
  end subroutine
end module

program prebuilt
  use mpich
  implicit none
  integer :: rank, ranks, e, total, got, op, key, copy, file, index, length, status(5), requests(2)
  integer(8) :: value
  logical :: found
  character(128) :: name
  external :: mpi_comm_dup_fn, mpi_comm_null_delete_fn

  call mpi_init(e)
  call mpi_comm_rank(world, rank, e)
  call mpi_comm_size(world, ranks, e)
  total = 2
  call mpi_allreduce(in_place, total, 1, mpi_integer, mpi_sum, world, e)
  if (total /= 2 * ranks) error stop 'in place'
  call mpi_op_create(multiply, .true., op, e)
  call mpi_allreduce(2, total, 1, mpi_integer, op, world, e)
  if (total /= 2**ranks) error stop 'operation'

  requests(1) = request_null
  call mpi_irecv(got, 1, mpi_integer, any_source, any_tag, world, requests(2), e)
  call mpi_send(rank, 1, mpi_integer, mod(rank + 1, ranks), 7, world, e)
  call mpi_waitany(2, requests, index, status, e)
  if (index /= 2 .or. status(3) /= got .or. status(4) /= 7 .or. requests(2) /= request_null) error stop 'status'
  call mpi_waitall(2, requests, statuses_ignore, e)

  call mpi_comm_get_attr(world, tag_ub, value, found, e)
  if (.not. found .or. value < 32767 .or. value > huge(1)) error stop 'tag_ub'
  call mpi_comm_create_keyval(mpi_comm_dup_fn, mpi_comm_null_delete_fn, key, 0_8, e)
  call mpi_comm_set_attr(world, key, 42_8, e)
  call mpi_comm_dup(world, copy, e)
  call mpi_comm_get_attr(copy, key, value, found, e)
  if (.not. found .or. value /= 42) error stop 'attribute'
  call mpi_comm_get_name(world, name, length, e)
  if (name /= 'MPI_COMM_WORLD') error stop 'name'

  call get_command_argument(1, name)
  call mpi_file_open(world, name, scratch, info_null, file, e)
  call mpi_file_write_at_all(file, 4_8 * rank, rank, 1, mpi_integer, status_ignore, e)
  call mpi_file_read_at(file, 4_8 * rank, got, 1, mpi_integer, status_ignore, e)
  call mpi_file_close(file, e)
  if (got /= rank .or. file /= 0 .or. any(status_ignore /= 0) .or. any(statuses_ignore /= 0)) error stop 'file'
  call mpi_finalize(e)
  print '(a, i0, a, i0, a)', 'rank ', rank, ' of ', ranks, ' passed'
end program
