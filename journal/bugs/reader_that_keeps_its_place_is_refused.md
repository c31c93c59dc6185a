# A model that keeps its own records is refused

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A model reads each record once, from a stream from before the loop, and keeps it. It was right in the first release, and now fails at its first fault.

**Cause.** [Parking](recovery-rewinds-a-stream.md) refuses every pass that reads on.

**No fix is possible.** Two models read a record (`r`) and call a barrier (`b`) in each step, and commit (`C`) after every second. One keeps its records. The other keeps none, and calls one barrier to set itself up after a restore (`P`).
With the first release, which left streams alone, and a crash in step 3, they gave:

| Model | Calls | Sum, where 10 is right |
|---|---|--:|
| Keeps its records | `PrbrbCrb Pbr bC` | 10 |
| Keeps none | `PrbrbCrb Pbr brbC` | 12 |

Their calls are the same up to the first read after the recovery. That must give one record 4 and the other record 3, so any record is wrong for one of them.
Nor can a later commit judge: a valid model that reads two records in some steps goes on just as the second does.

**Test.** `a_reader_may_keep_what_it_has_read` in [streams.rs](../../tests/suite/recovery/streams.rs). It has passed since [a recovery starts the model afresh](../files-and-restarts.md).
