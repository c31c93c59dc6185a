# Locking memory was taken for a read

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** A model that rewound, and then called `mlockall`, failed after a recovery.

**Cause.** That call maps in the page by which [a read shows](closing_an_input_fails_a_recovered_model.md).

**Fix.** A second page, to which no stream points, voids the evidence if it is mapped in too.

**Test.** `locking_memory_is_no_read` in [streams.rs](../../tests/suite/recovery/streams.rs).

**Cost.** In such a model, a close or a rewind hides a read again.
