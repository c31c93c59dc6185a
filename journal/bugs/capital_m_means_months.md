# `10M` meant ten months

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `SHOAL_CHECKPOINT_INTERVAL=10M` was accepted, so only the first commit would have reached the disk.

**Cause.** That is the unit's meaning in the library that parses times.

**Fix.** One function reads all times, and refuses `M`.

**Test.** `a_capital_m_is_not_taken_for_months` in [units.rs](../../crates/cli/src/units.rs).

**Cost.** Months must be spelt out.
