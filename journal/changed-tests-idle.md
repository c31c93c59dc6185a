# Tests that changed with the one sleeper

| Test | Change | Why |
|---|---|---|
| `a_few_ranks_to_a_core_stretch_nothing_and_thousands_little_of_the_ten_seconds` | Moved to alarm.rs, with the same limits | `Turn` is gone |
| `among_dozens_to_a_core_a_waiter_sleeps_without_polling_and_by_itself_beside_a_large_call` | Now `among_dozens_to_a_core_only_those_that_do_nothing_but_talk_over_short_hops_yield` | It still demands a sleep at once over long hops. Its second half compared two times before a hand-over that no longer happens, which `a_message_for_a_sleeper_does_not_wake_its_service_thread` shows |
| `another_thread_ends_a_sleep_on_the_doorbell_and_rings_nobody_who_is_awake` | Now `..._even_if_a_ring_has_been_taken` | The waker is called only for a listed sleeper, and must ring even if a neighbour has claimed the flag |
| Those in progress/tests.rs | Ask `sleepers` in place of `parked` | The field's name |
