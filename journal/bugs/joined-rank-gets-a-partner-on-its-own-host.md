# A rank that joined got a partner on its own host

Found by a model that wrote none of the code, testing the resilient loop. Case: `joined_rank_gets_a_partner_on_its_own_host`.

**How it showed.** The loss of one host destroyed a confirmed checkpoint.

**Cause.** Hosts were known by names, and a newcomer's differed from its neighbours'.

**Fix.** They are known by the kernel's boot id, then by network namespace, and only then by name.

**Test.** `a_newcomer_is_paired_off_its_own_host_whatever_its_name` in [partners.rs](../../crates/checkpoint/src/partners.rs).

**Cost.** None known.
