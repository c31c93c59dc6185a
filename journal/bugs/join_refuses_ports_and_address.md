# `--join` refused `--ports` and `--address`

**Found by** a model that wrote none of the code, testing spares and launchers.

**How it showed.** The error asked for `--machines`, which `--join` forbids.

**Cause.** Both options were in the group for several machines.

**Fix.** They need either option, and stand for `SHOAL_PORTS` and `SHOAL_ADDRESS`.

**Test.** `a_newcomer_takes_its_address_and_ports_from_options` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost.** None.
