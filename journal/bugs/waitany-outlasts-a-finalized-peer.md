# `MPI_Waitany` outlasts a peer that has finalized

**How it showed.** A rank finalized in mid-step. Its neighbours waited for any of their sends to it and their receives from any rank, and all others waited for them. That hung 3 of 86 runs (measured).

**Cause.** `Engine::insist` fails a request whose peer has left only if all the requests of the wait are as hopeless, since the program may get another and then cancel this one.

**Test.** [A known issue](../../tests/known/waitany_outlasts_a_finalized_peer), with three ranks. It says which case can be mended without a false alarm.
