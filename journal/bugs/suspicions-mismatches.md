# Suspicions about what ranks compare

| Suspicion | Finding |
|---|---|
| Builds with different plans and one wire version are not told apart | True. [Fixed](unequal-settings.md). |
| An intercommunicator's allreduce with a user's operation is refused if the sides' element sizes differ | True, and the program is legal. The sides now compare only that the operation is a user's, and each compares sizes within itself. Test: `the_sides_of_an_intercommunicator_may_cut_the_same_data_into_different_elements`. |
| `SHOAL_ALGORITHM=tree:nonsense` is ignored in silence | True. Parameters that do not have the form of any algorithm's are now an error. Test: `parameters_that_no_algorithm_has_are_an_error`. A well-formed variant is still forced only on the calls that have it. |
| Different grids of one size are not caught | True. [Fixed](calls-that-escaped-the-signature.md). |
| Users' element sizes are compared modulo 509 | True. Fixed there too. |
| The 64-bit hashes of several wrong counts can cancel | Dismissed. It takes an erroneous program and a chance of one in 2^64. To compare the lists themselves would send every count to every node. |
| A plan's mark has 32 bits, and only the conveyor checks it | True, and worse: the counter has room for 30, above which a mark would pass for a later stage's. A step with a larger mark now fails the call on every rank, with an error that says to split it. Test: `a_mark_that_would_spill_into_the_stage_is_refused`, of the encoding only, since a real call would take a billion rounds. |

**Attacked.** A second reader took out the check of marks, and that of parameters, and each test failed.
