! What ocean models call beyond basics.inc: groups, grids, uneven collectives, datatypes and shared memory.
program models
  use, intrinsic :: iso_c_binding
  use mpi
  implicit none
  integer, parameter :: world = MPI_COMM_WORLD, int = MPI_INTEGER
  integer :: rank, ranks, left, right, i, e
  integer, allocatable :: ones(:), places(:), everyone(:)

  call MPI_Init(e)
  call MPI_Comm_rank(world, rank, e)
  call MPI_Comm_size(world, ranks, e)
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  everyone = [(i, i = 0, ranks - 1)]
  ones = everyone * 0 + 1
  places = ranks - 1 - everyone

  call groups
  call uneven
  call datatypes
  call removed_names
  call grids
  call strings
  call memory
  call finish

contains

  subroutine groups
    integer :: whole, evens, comm, half, inter, size, ranges(3, 1)
    logical :: flag
    call MPI_Comm_group(world, whole, e)
    ranges(:, 1) = [0, ranks - 1, 2]
    call MPI_Group_range_incl(whole, 1, ranges, evens, e)
    call MPI_Comm_create(world, evens, comm, e)
    call check((comm == MPI_COMM_NULL) .eqv. mod(rank, 2) == 1, 'a communicator of the even ranks')
    call MPI_Group_free(evens, e)
    if (ranks == 1) return
    call MPI_Comm_split(world, mod(rank, 2), 0, half, e)
    call MPI_Intercomm_create(half, 0, world, 1 - mod(rank, 2), 3, inter, e)
    call MPI_Comm_test_inter(inter, flag, e)
    call MPI_Comm_remote_size(inter, size, e)
    call check(flag .and. size == (ranks + mod(rank, 2)) / 2, 'an intercommunicator')
  end subroutine

  subroutine uneven
    integer :: got(ranks), types(ranks), one, none(0)
    call MPI_Gatherv(rank, 1, int, got, ones, places, int, 0, world, e)
    call check(rank > 0 .or. all(got == places), 'gatherv')
    call MPI_Scatterv(got, ones, places, int, one, 1, int, 0, world, e)
    call check(one == rank, 'scatterv')
    call MPI_Allgatherv(rank, 1, int, got, ones, places, int, world, e)
    call check(all(got == places), 'allgatherv')
    call MPI_Alltoallv(100 * rank + everyone, ones, everyone, int, got, ones, places, int, world, e)
    call check(all(got == 100 * places + rank), 'alltoallv')
    types = int
    call MPI_Alltoallw(100 * rank + everyone, ones, 4 * everyone, types, got, ones, 4 * places, types, world, e)
    call check(all(got == 100 * places + rank), 'alltoallw')
    got = 100 * rank + everyone
    call MPI_Alltoallw(MPI_IN_PLACE, none, none, none, got, ones, 4 * everyone, types, world, e)
    call check(all(got == 100 * everyone + rank), 'alltoallw in place')
  end subroutine

  subroutine datatypes
    integer :: label, both, inner, block(4, 4), counts(4), types(2)
    real(8) :: depth
    integer(MPI_ADDRESS_KIND) :: addresses(2)
    label = rank + 5
    depth = rank + 0.5
    call MPI_Get_address(label, addresses(1), e)
    call MPI_Get_address(depth, addresses(2), e)
    call MPI_Type_create_struct(2, [1, 1], addresses, [int, MPI_DOUBLE_PRECISION], both, e)
    call MPI_Type_commit(both, e)
    call MPI_Bcast(MPI_BOTTOM, 1, both, 0, world, e)
    call check(label == 5 .and. depth == 0.5, 'absolute addresses from MPI_BOTTOM')
    call MPI_Type_get_contents(both, 4, 2, 2, counts, addresses, types, e)
    call check(all(types == [int, MPI_DOUBLE_PRECISION]), 'an array of handles comes back')
    call MPI_Type_free(both, e)
    call check(both == MPI_DATATYPE_NULL, 'the type is freed')

    block = rank
    call MPI_Type_create_subarray(2, [4, 4], [2, 1], [1, 2], MPI_ORDER_FORTRAN, int, inner, e)
    call MPI_Type_commit(inner, e)
    call MPI_Bcast(block, 1, inner, 0, world, e)
    call check(all(block(2:3, 3) == 0) .and. sum(block) == 14 * rank, 'a subarray')
  end subroutine

  subroutine removed_names
    integer :: values(8), got(4), first, third, strided, marked, bytes
    values = [(10 * rank + i, i = 1, 8)]
    call MPI_Address(values(1), first, e)
    call MPI_Address(values(3), third, e)
    call MPI_Type_hvector(2, 1, third - first, int, strided, e)
    call MPI_Type_extent(strided, bytes, e)
    call check(bytes == 12, 'hvector and extent')
    call MPI_Type_struct(2, [1, 1], [4, 20], [strided, MPI_UB], marked, e)
    call MPI_Type_lb(marked, first, e)
    call MPI_Type_ub(marked, bytes, e)
    call check(first == 4 .and. bytes == 20, 'a struct with MPI_UB')
    call MPI_Type_commit(marked, e)
    call MPI_Sendrecv(values, 2, marked, right, 0, got, 4, int, left, 0, world, MPI_STATUS_IGNORE, e)
    call check(all(got == 10 * left + [2, 4, 6, 8]), 'its data')
    call MPI_Type_hindexed(2, [1, 1], [-4, 8], int, marked, e)
    call MPI_Type_lb(marked, first, e)
    call check(first == -4, 'hindexed')
  end subroutine

  subroutine grids
    integer :: grid, ring, dims(2), coords(2), got(2), request, from, to
    logical :: periods(2), weighted
    call MPI_Cart_create(world, 2, [ranks, 1], [.true., .false.], .false., grid, e)
    call MPI_Cart_get(grid, 2, dims, periods, coords, e)
    call check(all(periods .eqv. [.true., .false.]) .and. all(coords == [rank, 0]), 'a grid')
    call MPI_Cart_shift(grid, 1, 1, from, to, e)
    call check(from == MPI_PROC_NULL, 'its edge')

    call MPI_Dist_graph_create_adjacent(world, 1, [left], MPI_UNWEIGHTED, 1, [right], MPI_UNWEIGHTED, &
                                        MPI_INFO_NULL, .false., ring, e)
    call MPI_Dist_graph_neighbors_count(ring, from, to, weighted, e)
    call check(from == 1 .and. .not. weighted, 'MPI_UNWEIGHTED')
    call MPI_Ineighbor_alltoallv(rank, [1], [0], int, got, [1], [1], int, ring, request, e)
    call MPI_Wait(request, MPI_STATUS_IGNORE, e)
    call MPI_Neighbor_alltoallw(rank, [1], [0_8], [int], got, [1], [0_8], [int], ring, e)
    call check(all(got == left), 'neighbours')
  end subroutine

  subroutine strings
    character(len=MPI_MAX_PROCESSOR_NAME) :: name
    character(len=8) :: value
    integer :: info, length
    logical :: flag
    call MPI_Get_processor_name(name, length, e)
    call check(length > 0 .and. length == len_trim(name), 'the processor name')
    call MPI_Comm_set_name(world, ' the sea  ', e)
    call MPI_Comm_get_name(world, name, length, e)
    call check(name == ' the sea' .and. length == 8, 'a name keeps its leading blanks')
    call MPI_Info_create(info, e)
    call MPI_Info_set(info, ' tide ', ' spring ', e)
    value = 'as ever'
    call MPI_Info_get(info, 'wind', 8, value, flag, e)
    call check(.not. flag .and. value == 'as ever', 'a missing key changes nothing')
    length = 3
    call MPI_Info_get_string(info, 'tide', length, value, flag, e)
    call check(flag .and. value == 'spr' .and. length == 6, 'lengths count no terminator')
  end subroutine

  subroutine memory
    type(c_ptr) :: base
    integer, pointer :: values(:)
    integer(MPI_ADDRESS_KIND) :: bytes
    integer :: node, local, window, unit
    call MPI_Alloc_mem(40_8, MPI_INFO_NULL, base, e)
    call c_f_pointer(base, values, [10])
    values = 1
    call MPI_Free_mem(values, e)

    call MPI_Comm_split_type(world, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, node, e)
    call MPI_Comm_rank(node, local, e)
    call MPI_Win_allocate_shared(merge(4_8, 0_8, local == 0), 4, MPI_INFO_NULL, node, base, window, e)
    call MPI_Win_shared_query(window, 0, bytes, unit, base, e)
    call c_f_pointer(base, values, [1])
    if (local == 0) values = 42
    call MPI_Win_fence(0, window, e)
    call check(values(1) == 42 .and. bytes == 4, 'a shared window')
    call MPI_Win_free(window, e)
  end subroutine
end program
