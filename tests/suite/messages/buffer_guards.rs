//! A send or collective whose buffer changes while it is pending gives the others the original data or an error.

use shoal_tests::Program;

use crate::passes_on;

/// To the rank itself, by a loan, through the ring and over the network. The lengths take one piece, several, and several fetches.
fn passes_on_every_route(case: &str) {
    for bytes in [10, 40_000, 300_002, 5_000_000] {
        for (layout, single_copy) in [("1x1", "on"), ("1x2", "on"), ("1x2", "off"), ("2x1", "on")] {
            let job = Program::test("seals").job(&format!("{case} {bytes}")).layout(layout);
            job.env("SHOAL_SINGLE_COPY", single_copy).run().assert_passed();
        }
    }
}

#[test]
fn no_kind_of_send_delivers_a_buffer_that_has_changed() {
    passes_on_every_route("changed");
}

#[test]
fn no_kind_of_send_fails_for_a_write_that_mpi_allows() {
    passes_on_every_route("intact");
}

#[test]
fn both_hold_for_a_send_that_goes_to_another_node_with_its_envelope() {
    for case in ["changed 200000", "intact 200000"] {
        passes_on("2x1", "block", "seals", case);
    }
}

#[test]
fn a_short_send_that_was_held_back_fails_alone_if_it_has_changed() {
    for layout in ["1x2", "2x1"] {
        passes_on(layout, "block", "seals", "flood");
    }
}

#[test]
fn receives_that_share_their_space_do_not_break_each_others_seals() {
    for layout in ["1x2", "2x1"] {
        passes_on(layout, "block", "seals", "one_space 5000000");
    }
}

/// The lengths are in words: part of one block, a few blocks, and many slices with a ragged end.
fn collectives_pass_on_every_route(case: &str) {
    for words in [3, 1_500, 100_001] {
        for (layout, single_copy) in [("1x4", "on"), ("1x4", "off"), ("4x1", "on"), ("3,1,2", "on")] {
            let job = Program::test("sealed_collectives").job(&format!("{case} {words}")).layout(layout);
            job.env("SHOAL_SINGLE_COPY", single_copy).run().assert_passed();
        }
    }
}

#[test]
fn no_kind_of_collective_passes_on_a_buffer_that_has_changed() {
    collectives_pass_on_every_route("changed");
}

#[test]
fn nor_does_one_pass_on_what_is_written_over_its_result() {
    for layout in ["1x4", "4x1"] {
        passes_on(layout, "block", "sealed_collectives", "scribbled 300000");
    }
}

#[test]
fn no_kind_of_collective_fails_for_a_write_that_mpi_allows() {
    collectives_pass_on_every_route("intact");
}

#[test]
fn a_changed_block_that_is_sent_without_a_copy_fails_only_its_own_call() {
    for (layout, algorithm) in [("2x1", "flat"), ("2x2", "flat"), ("2x2", "streamed")] {
        let job = Program::test("sealed_collectives").job("transposes 600001").layout(layout);
        job.env("SHOAL_ALGORITHM", algorithm).env("SHOAL_MACHINE", "link=100000mbit").run().assert_passed();
    }
}

#[test]
fn blocks_that_are_sent_without_a_copy_are_repaired() {
    let faults =
        "--fault corrupt:node=1:frames=5@100ms --fault reset:node=0@300ms --fault reset:node=1@500ms";
    for algorithm in ["flat", "streamed"] {
        let job =
            Program::test("sealed_collectives").job("many_transposes 600001").layout("2x2").options(faults);
        let run = job.env("SHOAL_ALGORITHM", algorithm).env("SHOAL_MACHINE", "link=100000mbit").run();
        run.assert_passed();
        assert_eq!(run.stderr.matches(" applied at ").count(), 3, "{run}");
    }
}

#[test]
fn the_root_of_a_scatter_in_place_may_work_on_its_own_block() {
    collectives_pass_on_every_route("own_block_changed");
}

#[test]
fn the_blocking_call_of_another_thread_passes_on_no_buffer_that_has_changed() {
    for layout in ["1x2", "2x1"] {
        passes_on(layout, "block", "sealed_collectives", "changed_beside_a_thread 2000000");
    }
}

#[test]
fn a_buffer_that_changes_as_it_leaves_does_not_look_like_a_damaged_link() {
    let run = Program::test("seals").job("changed_while_it_leaves").layout("2x1").run();
    run.assert_passed();
    assert!(!run.stderr.contains("damage"), "{run}");
}
