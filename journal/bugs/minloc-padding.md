# MINLOC and MAXLOC wrote beyond their pairs

Case: `minloc_overwrites_bytes_outside_the_pair`.

**How it showed.** With `struct { double step; int rank; int cell; }`, an allreduce of one `MPI_DOUBLE_INT` succeeded and set `cell` to 0.

**Cause.** The kernels stepped through pairs as C lays them out, and so took the padding for data.

**Fix.** Pairs are reduced packed, as every other datatype with gaps is. The special case for arrays of pairs is deleted, and with it the refusal of pairs inside other derived types.

**Test.** `reductions::minloc_and_maxloc_write_nothing_but_their_pairs` checks every byte, for four types, six calls and four counts.

**Cost.** `MPI_DOUBLE_INT`, `MPI_LONG_INT`, `MPI_SHORT_INT` and `MPI_LONG_DOUBLE_INT` are now packed and unpacked, and fewer bytes travel. Not timed.

**Attacked.** A second reader checked every byte for pairs of 6, 12 and 20 bytes, alone and in contiguous and strided types, with 1 to 700,001 elements. That covered 14 kinds of call,
among them persistent ones, intercommunicators and a user's operation, under the default and nine forced algorithms, on three layouts. Nothing broke.
The rounding of the fold test's lengths is right: it changes none for an element whose size divides 32.
