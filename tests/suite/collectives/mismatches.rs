//! Ranks that disagree on a call, a setting or the build.

use std::fs;
use std::time::Duration;

use shoal_tests::{Program, Run, built};

/// A call that would wait for ever ends at the deadline, with an error of another class.
#[track_caller]
fn passes(layout: &str, case: &str) {
    Program::test("mismatches").job(case).layout(layout).env("SHOAL_DEADLINE", "60s").run().assert_passed();
}

#[test]
fn a_call_that_makes_something_matches_no_other_call() {
    passes("1x6", "makers");
}

#[test]
fn ranks_that_describe_different_grids_graphs_or_groups_all_get_an_error() {
    passes("3,1,2", "shapes");
}

#[test]
fn a_neighbourhood_collective_is_refused_on_a_graph_whose_edges_do_not_pair_up() {
    passes("3,1,2", "unpaired_edges");
}

#[test]
fn an_extra_neighbourhood_collective_is_a_mismatch() {
    passes("3,1,2", "halos");
}

#[test]
fn making_a_group_against_a_wait_for_a_collective_is_a_mismatch() {
    for (way, layout) in ["2x1", "1x2", "2x1"].into_iter().enumerate() {
        passes(layout, &format!("collective_against_a_group {way}"));
    }
}

#[test]
fn any_two_sizes_of_a_users_element_are_told_apart() {
    passes("2,1", "element_sizes");
}

#[test]
fn the_sides_of_an_intercommunicator_compare_operations_types_counts_and_roots() {
    passes("2x2", "sides");
}

#[test]
fn the_sides_of_an_intercommunicator_may_cut_the_same_data_into_different_elements() {
    passes("2x2", "sides_cut_the_same_data_differently");
}

#[test]
fn nobody_waits_for_a_rank_that_has_left_a_call_for_an_invalid_argument() {
    for case in ["without_a_parent", "between_leaders", "agreements"] {
        Program::test("rejections")
            .job(case)
            .layout("2x2")
            .env("SHOAL_DEADLINE", "60s")
            .run()
            .assert_passed();
    }
}

#[test]
fn a_call_on_a_communicator_that_is_still_being_made_keeps_its_place() {
    Program::test("rejections").job("before_it_is_made").layout("2x2").run().assert_passed();
}

#[test]
fn the_others_hear_of_it_before_its_request_is_completed() {
    Program::test("rejections").job("while_it_is_uncollected").layout("2x2").run().assert_passed();
}

#[test]
fn they_do_so_in_ten_seconds_while_that_rank_computes() {
    Program::test("rejections").job("while_it_computes").layout("2x2").run().assert_passed();
}

/// How many kinds of call `play` in `rejections.c` makes: collectives, a start, a fence, agree, shrink and rebuild.
const KINDS_OF_CALL: usize = 14;

#[track_caller]
fn assert_ended_for_its_handle(run: &Run) {
    let says_why =
        run.stderr.contains("ends the job under any error handler, since other ranks may be waiting");
    assert!(!run.status.success() && says_why && run.stdout.is_empty(), "{run}");
}

#[test]
fn a_collective_with_an_invalid_handle_ends_a_job_of_several_ranks_under_any_handler() {
    let program = Program::test("rejections");
    for kind in 0..KINDS_OF_CALL {
        assert_ended_for_its_handle(
            &program.job(&format!("one_names_no_communicator {kind}")).layout("2x2").run(),
        );
    }
    assert_ended_for_its_handle(&program.job("all_name_a_freed_communicator").layout("1x2").run());
}

#[test]
fn a_collective_on_files_with_an_invalid_handle_ends_a_job_of_several_ranks() {
    let program = Program::test("rejections");
    for call in 0..6 {
        assert_ended_for_its_handle(&program.job(&format!("all_name_no_file {call}")).layout("2x1").run());
    }
}

#[test]
fn a_job_of_one_rank_goes_on_after_a_collective_with_an_invalid_handle() {
    let program = Program::test("rejections");
    for kind in 0..KINDS_OF_CALL {
        program.job(&format!("one_names_no_communicator {kind}")).layout("1x1").run().assert_passed();
    }
}

#[test]
fn the_call_after_an_unsupported_collective_succeeds_only_if_all_made_that() {
    Program::test("rejections").job("unsupported").layout("2x2").run().assert_passed();
}

#[test]
fn a_start_with_no_valid_list_of_requests_ends_a_job_of_several_ranks() {
    let program = Program::test("rejections");
    for flaw in 0..4 {
        assert_ended_for_its_handle(
            &program.job(&format!("start_without_a_list {flaw}")).layout("2x2").run(),
        );
    }
}

#[test]
fn one_ranks_unsupported_collective_is_an_error_in_time_for_those_in_another_call() {
    Program::test("rejections").job("unsupported_on_one_rank").layout("2x2").run().assert_passed();
}

#[test]
fn a_program_that_overlooks_an_unsupported_call_does_not_end_with_status_0() {
    let program = Program::test("rejections");
    for (kind, call) in ["MPI_File_", "MPI_Group_from_session_pset", "MPI_Bcast"].iter().enumerate() {
        let run = program.job(&format!("unsupported_and_unchecked {kind}")).layout("2x1").run();
        assert!(!run.status.success() && run.stderr.contains(call) && run.stdout.is_empty(), "{run}");
    }
}

#[test]
fn a_collective_whose_buffers_overlap_gives_the_exact_result() {
    for layout in ["1x4", "2x2"] {
        Program::test("overlapping").job("one_buffer_for_both").layout(layout).run().assert_passed();
    }
}

#[test]
fn so_does_one_whose_buffers_have_gaps_and_overlap_in_part() {
    for layout in ["1x4", "2x2"] {
        Program::test("overlapping").job("displaced").layout(layout).run().assert_passed();
    }
}

#[test]
fn large_buffers_that_only_interleave_are_not_copied() {
    Program::test("overlapping").job("interleaved").layout("1x2").run().assert_passed();
}

#[test]
fn nor_are_they_if_their_runs_are_in_disorder_or_shared_among_many_calls() {
    for case in ["disordered 0", "disordered 1", "disordered 2"] {
        Program::test("overlapping").job(case).layout("1x2").run().assert_passed();
    }
}

#[test]
fn a_call_made_at_once_after_a_rejected_one_does_not_stand_in_for_it() {
    for case in ["retried_without_a_parent", "retried_between_leaders", "other_calls_go_on"] {
        Program::test("rejections")
            .job(case)
            .layout("2x2")
            .env("SHOAL_DEADLINE", "60s")
            .run()
            .assert_passed();
    }
}

/// A job of 2x2 whose odd ranks have one more variable, written as `NAME=VALUE`.
fn run_with_odd_ranks_given(variable: &str) -> Run {
    let script = tempfile::NamedTempFile::new().unwrap();
    let program = Program::test("collectives");
    let text = format!(
        "[ $((PMI_RANK % 2)) = 0 ] || export {variable}; exec {} ragged 100",
        program.path().display()
    );
    fs::write(&script, text).unwrap();
    Program::at("sh")
        .job(script.path().to_str().unwrap())
        .layout("2x2")
        .out_of_turn(Duration::from_secs(120))
        .run()
}

#[track_caller]
fn assert_one_complaint(run: &Run, words: &[&str]) {
    let complaints: Vec<_> = run.stderr.lines().filter(|line| line.contains("MPI_Init")).collect();
    assert!(!run.status.success() && run.stdout.is_empty() && complaints.len() == 1, "{run}");
    assert!(words.iter().all(|word| complaints[0].contains(word)), "{run}");
}

#[test]
fn a_setting_that_all_must_share_is_compared_at_start_up() {
    for (name, value) in
        [("SHOAL_ALGORITHM", "tree"), ("SHOAL_SPARES", "1"), ("SHOAL_TIMEOUTS", "off"), ("SHOAL_DSCP", "10")]
    {
        assert_one_complaint(&run_with_odd_ranks_given(&format!("{name}={value}")), &[name, value, "rank 0"]);
    }
}

#[test]
fn only_rank_0s_machine_counts() {
    run_with_odd_ranks_given("SHOAL_MACHINE=crowding=64").assert_passed();
}

#[test]
fn another_build_of_the_same_version_cannot_join() {
    const MARK: &[u8] = b" from sources ";
    let mut library = fs::read(built("prefix/lib/libmpi_abi.so.1", "make")).unwrap();
    for start in 0..library.len() {
        if library[start..].starts_with(MARK) {
            library[start + MARK.len()] = b'z';
        }
    }
    let copy = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fs::write(&copy, library).unwrap();
    let run = run_with_odd_ranks_given(&format!("LD_PRELOAD={}", copy.path().display()));
    assert_one_complaint(&run, &["build", "from sources z"]);
}
