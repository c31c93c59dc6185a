# A resilient model that closes its input at the end fails if there was a recovery

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/closing_an_input_fails_a_recovered_model) is expected to fail. No fix has been tried.

**Promise:** P158, P103. docs/recovery.md now states the refusal, but it is no known issue.

**Symptom:** the model rewinds and reads its first state only at step 0, and calls `fclose` when it has finished. It never reads after a recovery.
After one crash it computes the exact result, and then the loop ends with status 35 and "a read has found nothing", though no read was made.
A regression of c6885b5b. Before it the status was 0.

**Cause:** `Parked::may_have_been_read` in crates/os/src/bookmarks.rs takes every stream that was closed where it was parked for one that was read there.

**Suggested fix:** find evidence of a read that outlasts `fclose`. If there is none, list the false refusal, and have the message say "closed".
