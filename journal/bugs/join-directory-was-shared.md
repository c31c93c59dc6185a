# Other users could write in a join directory

Cases: `other_user_disables_respawn`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** Under `umask 002`, another user removed the ticket, and the job could not respawn.

**Cause.** The directory had whatever mode the umask left.

**Fix.** It is made with mode 0700. A given one is tightened if it is empty, and refused otherwise.

**Test.** `no_other_user_can_write_in_a_join_directory` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost.** Another user's directory is refused.
