# `MPI_Bsend` found no room, though all earlier messages had been received

Cases: `bsend_finds_no_room_for_messages_that_were_received`.

**Found by** a model that wrote none of the code, testing messages.

**How it showed.** A ring with a buffer for one step's halos of 200 kB failed, with no fault.

**Cause.** A message that goes with its RTS ends only at the CTS, and was charged until then. The program can know by another way that it has been received.

**Fix.** A buffered send never goes with its RTS, and its copy is charged only until all its data has left, which is before any receive of it can end. At first it still went so, and a full buffer then took a third message, against `buffered_sends_copy_their_data_and_keep_to_the_attached_size`. A flush still waits for the send's end. A bounded wait for room would have been one more timer.

**Test.** `a_buffered_send_has_left_once_it_has_been_received`, with each lane late in turn. It fails if such a send is charged to its end.

**Cost.** A long buffered send to another node takes a round trip more. The heap may hold more than the attached size, by what the receivers have matched.
