# A fault jumped over Python's interpreter

Found by a model that wrote none of the code, testing the clients.

**How it showed.** A Python model called a compiled kernel, whose window had the default, fatal handler. After one crash, the survivors died of "unknown opcode".

**Cause.** Such a call left the pass by a jump, whatever lay between.

**Fix.** Python's pass is never left so. The error ends the job, as its handler says, and names the fault.

**Test.** `no_fault_jumps_over_pythons_interpreter` in [rollback.rs](../../tests/suite/recovery/rollback.rs), whose job was seen to fail without the fix.

**Cost.** None.

**Still open.** [Such a job does not recover](../../tests/suite/recovery/keepers.rs). Returning the error was rejected: a kernel that checks no codes, and repeats a sum until it converges, would hang.

In the resilient loop, [the keeper](../keeper.md) has since mended what is called open here.
