# A revocation was lost in a long cut

Case: `revoke_is_lost_in_long_cut`.

**How it showed.** A node was cut off for 35 s while the world was revoked. Its ranks then waited for each other's messages for ever.

**Cause.** Agents drop a notice after 30 s. A member that missed it was told again only if it asked somebody who knew.

**Fix.** Whoever knows of a revocation announces it again when its notice lapses, if a member was silent meanwhile
([revocations.rs](../../crates/engine/src/worker/health/revocations.rs)). That outlasts freeing the communicator, and ends once the member is heard or has failed.

**Test.** `a_revocation_reaches_members_that_were_cut_off_or_paused_for_minutes` in crates/sim/tests/sim/recovery/missed_news.rs.

**Cost.** While a member stays silent, each revoked communicator that it is in keeps a place among the agents' notices, and is spread again every 30 s. Not measured.

**Attacked.** A second reader revoked 3,000 communicators while a member was cut off for 90 s, in the simulator. It learnt of all, and another error still came in time. That is now a test.
