# A program that closed Shoal's descriptors was told of an internal error

Found by a model that wrote none of the code, [checking every promise](../record-of-every-promise.md).

**How it showed.** After `closefrom(3)` a rank ended, as the promises allow. But it printed a panic, and asked the user to report an internal error.

**Cause.** The loss of a timer or an epoll set ends the rank by a panic, and all panics were reported alike.

**Fix.** That one is reported in one line, as the program's error. A timer that fails for any other reason is no longer blamed on the program.

**Test.** `so_does_the_loss_of_a_descriptor_which_is_the_programs_error`, in `tests/suite/interface/bad_arguments.rs`. Without the fix its job prints the internal error.
The test of panics had used that loss to provoke one. It now forbids `timerfd_settime`, and demands what it did.

**Cost.** None.
