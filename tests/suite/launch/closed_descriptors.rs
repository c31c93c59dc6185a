//! A program may close its standard descriptors. The library's own never take their numbers.
//! If it closes those of the library, the files that it opens next are left alone.
//! `replaced` and `taken` can overwrite them only after they have raised their limit on open files.

use shoal_tests::Program;

use crate::passes_on;

#[test]
fn before_start_up() {
    passes_on("2,1", "block", "closed", "before");
}

#[test]
fn after_start_up() {
    passes_on("2x3", "block", "closed", "after");
}

#[track_caller]
fn is_untouched(kind: &str) {
    let run = Program::test("replaced").job(kind).layout("1x2").open_files(1024).run();
    assert!(run.stdout == "untouched\n".repeat(2), "{run}");
}

#[test]
fn a_file_on_the_number_of_a_bell_is_neither_written_nor_read() {
    is_untouched("eventfd");
}

#[test]
fn nor_is_an_event_counter_though_it_has_the_bells_inode() {
    is_untouched("eventfd counter");
}

#[test]
fn a_file_on_the_number_of_the_shared_memory_is_not_mapped() {
    is_untouched("memfd:shoal-");
}

#[test]
fn a_rank_that_can_no_longer_poll_its_connections_ends_and_says_why() {
    let run = Program::test("replaced").job("eventpoll").layout("2x1").open_files(1024).run();
    assert!(!run.status.success() && run.stderr.contains("closed or replaced a descriptor"), "{run}");
}

#[test]
fn a_socket_on_the_number_of_a_connection_is_left_alone_and_the_messages_arrive() {
    let run = Program::test("taken").job("connections").layout("2x1").open_files(1024).run();
    assert!(run.status.success() && run.stdout == "untouched\n", "{run}");
}

/// The job fails, since the launcher no longer hears the rank finalize.
#[test]
fn so_is_one_on_the_numbers_of_all_the_librarys_sockets() {
    let run = Program::test("taken").job("sockets").layout("1x2").open_files(1024).run();
    assert!(run.stdout == "untouched\n", "{run}");
}

#[test]
fn a_rank_ends_and_says_why_if_the_programs_own_timer_or_epoll_set_has_such_a_number() {
    for kind in ["timerfd", "eventpoll"] {
        let run = Program::test("taken").job(kind).layout("2x1").open_files(1024).run();
        assert!(!run.status.success() && run.stderr.contains("closed or replaced a descriptor"), "{run}");
    }
}

/// With the machine given, start-up measures nothing, and leaves most connections to be made later.
#[track_caller]
fn passes_with_room_above_the_limit(layout: &str, case: &str) {
    let job = Program::test("file_limit").job(case).layout(layout).limits("--nofile=1024:4096");
    job.env("SHOAL_MACHINE", "hop=50us,link=10gbit").run().assert_passed();
}

#[test]
fn above_the_limit_a_number_cannot_be_taken_over_even_just_before_a_send() {
    passes_with_room_above_the_limit("2x1", "reopens_just_before_a_send");
}

#[test]
fn nor_can_it_where_the_soft_limit_leaves_little_room_or_none() {
    for limits in ["128:128", "1024:1024", "1020:1024", "8192:8192"] {
        let job = Program::test("file_limit").job("reopens_just_before_a_send").layout("2x1");
        job.limits(&format!("--nofile={limits}"))
            .env("SHOAL_MACHINE", "hop=50us,link=10gbit")
            .run()
            .assert_passed();
    }
}

#[test]
fn equal_limits_make_room_for_every_connection_and_leave_the_program_the_rest() {
    let job = Program::test("file_limit").job("connects_with_equal_limits").layout("24x1");
    job.open_files(256).env("SHOAL_MACHINE", "hop=50us,link=10gbit").run().assert_passed();
}

#[test]
fn the_limit_is_not_lowered_onto_the_numbers_in_use() {
    // With some files of the program's own, the numbers in use reach to where the limit would be lowered.
    for own_files in ["0", "3", "6"] {
        let job = Program::test("file_limit").job("connects_with_few_files").layout("20x1").open_files(48);
        job.env("OWN_FILES", own_files).env("SHOAL_MACHINE", "hop=50us,link=10gbit").run().assert_passed();
    }
}

#[test]
fn equal_limits_make_room_for_the_datagram_sockets_and_a_program_may_still_take_their_numbers() {
    let job = Program::test("file_limit").job("steps_with_equal_limits").layout("2x1");
    job.limits("--nofile=8192:8192").run().assert_passed();
}

#[test]
fn a_new_connection_does_not_get_the_number_of_one_that_the_program_has_closed() {
    passes_with_room_above_the_limit("6x1", "closes_its_connections");
}

#[test]
fn a_program_that_raises_its_limit_has_the_numbers_checked_again() {
    passes_with_room_above_the_limit("2x1", "raises_its_limit_and_reopens");
}

#[test]
fn an_idle_connection_above_the_limit_makes_way_when_the_program_has_no_descriptor_left() {
    passes_with_room_above_the_limit("6x1", "uses_up_its_descriptors");
}

#[test]
fn a_thread_at_the_limit_gets_no_higher_number_while_connections_are_made() {
    passes_with_room_above_the_limit("8x1", "opens_at_its_limit");
}

#[test]
fn a_child_that_is_forked_while_connections_are_made_has_the_programs_limit() {
    passes_with_room_above_the_limit("12x1", "forks");
}

#[test]
fn a_program_that_replaces_a_descriptor_as_a_file_is_opened_gets_none_of_its_data() {
    let folder = tempfile::tempdir().unwrap();
    let own = folder.path().join("own");
    std::fs::write(&own, "").unwrap();
    let job = Program::test("usurper").job("races_with_an_open").layout("1x1");
    let run = job.env("OWN", own.to_str().unwrap()).run();
    let contents = [own.with_extension("tide"), own].map(|it| std::fs::read_to_string(it).unwrap());
    assert_eq!(contents, ["tide", ""]);
    run.assert_passed();
}
