# A spare took the rank of another folder

Cases: `spare_takes_a_rank_of_another_folder`, `newcomer_with_other_input_takes_a_rank`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** The spare read other input, and the sum was wrong, with status 0.

**Cause.** Only the commands were compared.

**Fix.** The working directory is too, or `SHOAL_ROLE` in its place.

**Test.** `a_spare_takes_no_rank_of_another_folder_unless_both_have_one_role` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost.** Ranks that are alike in different folders need `SHOAL_ROLE`.
