/* Puts the functions of a small collective side by side, so that a call on cold caches misses few pages.
 * A pattern that matches nothing costs only speed. See journal/short-path.md. */
SECTIONS {
  .text.hot : ALIGN(4096) {
    /* What every rank runs. */
    *(.text.MPI_Allreduce .text.PMPI_Allreduce .text.*5entry15enter_Allreduce17h* .text.*7mpi_abi4coll9allreduce17h*)
    *(.text.*9reduction9catalogue4real17h* .text.*9Signature3new17h* .text.*drop_in_place*coll..Invocation*)
    *(.text.*4Node13wake_watchers17h* .text.*10NodeMemory5futex17h* .text.*11has_backlog17h*)
    *(.text.*shoal_plan..call..*PartialEq*2eq17h* .text.*7Backoff8give_way17h*)
    *(.text.*4Comm14run_collective*)
    *(.text.*MPI_Barrier .text.*5entry13enter_Barrier17h* .text.*7mpi_abi4coll7barrier17h*)
    *(.text.*MPI_Bcast .text.*5entry11enter_Bcast17h* .text.*7mpi_abi4coll5bcast17h*)
    *(.text.*MPI_Reduce .text.*5entry12enter_Reduce17h* .text.*7mpi_abi4coll6reduce17h*)
    *(.text.*MPI_Allgather .text.*5entry15enter_Allgather17h* .text.*7mpi_abi4coll9allgather17h*)
    *(.text.*MPI_Alltoall .text.*5entry14enter_Alltoall17h* .text.*7mpi_abi4coll8alltoall17h*)
    *(.text.*4coll5plans*7look_up17h*)

    /* What a leader runs to send and receive a datagram. */
    *(.text.*4coll8executor*4send17h* .text.*4coll8executor*12post_receive17h* .text.*4coll10short_path*13deliver_short17h*)
    *(.text.*15extend_checksum17h* .text.*3crc4wide* .text.*3crc8checksum17h* .text.*22crc32_iscsi_small_fast17h*)
    *(.text.*..Transport*4send17h* .text.*..Transport*6gather17h* .text.*..Transport*10next_event17h*)
    *(.text.*7channel*9end_burst17h* .text.*7channel*9send_from17h* .text.*7channel5table*6update17h*)
    *(.text.*7channel5state*4send17h* .text.*7channel5state*8take_ack17h* .text.*7channel8datagram*)
    *(.text.*7channel6outbox* .text.*16start_loss_timer17h* .text.*9LossTimer4list17h* .text.*16ConnectionCounts2of17h*)
    *(.text.*7skip_to17h* .text.*8note_ack17h* .text.*4Pool4take17h* .text.*9path_word17h* .text.*9append_to17h*)
    *(.text.*13send_datagram17h* .text.*13read_datagram17h* .text.*10descriptor*Checked*3get17h*)
    *(.text.*aes_gcm* .text.*3aes8backends*x86* .text.*7polyval* .text.*27try_apply_keystream_partial17h*)
  }
} INSERT BEFORE .text;
