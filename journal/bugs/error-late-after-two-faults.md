# The ends of a broken link were cut off before they had reported it

Case: `error_late_after_two_faults`.

**Found by** a model that wrote none of the code, testing faults in a row.

**How it showed.** A link with no way round broke in a transpose, and 6 s later its two ends were cut off. The other nodes had their error after 13.2 s.
The same held if the only rank whose data was stuck was stopped.

**Cause.** Only a link's ends time it. [Their listing of it](stuck-data-was-not-listed.md) was deleted when detours came, so the others' time began with the silence.

**Fix.** A status lists the processes that have found no path for 1.6 s. One that then goes quiet counts as silent 8.8 s after it got stuck.
A link that is known to be full is not listed, nor is one to a node that is itself unheard. Evictions still need the whole silence.

**Test.** `when_the_ends_of_a_link_with_no_way_round_are_cut_off_before_they_say_so` in the simulator's in_a_row.rs, and `when_the_only_rank_whose_data_is_damaged_stops_before_it_says_so`, which was expected to fail.

**Cost.** Protocol: two more fields in a status. A stall and a pause that add up to 8.8 s are an error, though neither would be one by itself.
