# Tests that went with two undone fixes

| Test | Now | Why |
|---|---|---|
| `a_hard_link_that_the_set_up_makes_leads_to_the_series` | [Expected to fail](../tests/known/set_ups_hard_link_is_left_behind) | Its fix [lost data](bugs/recovery-overwrites-a-snapshot-through-its-hard-link.md) |
| `a_repeated_set_up_may_insist_on_making_the_folder_of_its_output` | [Expected to fail](../tests/known/repeated_mkdir_fails) | Its fix [let every rank win](bugs/every-ranks-mkdir-succeeds-in-a-recovery.md) |
