# `MPI_Isendrecv` refused a count that overstated its section

Found by a model that wrote none of the code, testing the fixes to Fortran. 8e622f71 has it too.

**How it showed.** A message that fitted a section with gaps gave `MPI_ERR_COUNT`, with a predefined datatype.

**Cause.** The bindings cut such a count only in calls with a status or a single buffer.

**Fix.** They cut it in this call too.

**Test.** The last check of `a_receive_that_overstates_its_section_takes_just_the_messages_that_fit`, which failed before.

**Cost.** None.
