//! Files. Each job runs in a new folder.

use std::time::Duration;

use shoal_tests::{Job, Program, built};
use tempfile::TempDir;

use crate::SHAPES;

const SIGKILL: i32 = 9;
const SIGSTOP: i32 = 19;

fn in_folder(job: Job) -> (Job, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    (job.env("FOLDER", folder.path().to_str().unwrap()), folder)
}

fn job(case: &str, layout: &str) -> (Job, TempDir) {
    in_folder(Program::test("files").job(case).layout(layout))
}

#[track_caller]
fn passes(case: &str, layouts: &[&str]) {
    for layout in layouts {
        job(case, layout).0.run().assert_passed();
    }
}

#[test]
fn a_thousand_random_views_write_and_read_what_a_serial_reference_does() {
    // The full node has more in a round than its leader may hold.
    for (index, (layout, placement)) in SHAPES.into_iter().chain([("20,1,1,1", "block")]).enumerate() {
        let job = Program::test("file_views").job(&format!("random_views {}", 125 * index));
        in_folder(job.layout(layout).place(placement)).0.run().assert_passed();
    }
}

#[test]
fn a_node_whose_data_lies_apart_writes_and_reads_it_itself() {
    for case in ["bands", "views_by_node 1000"] {
        in_folder(Program::test("file_views").job(case).layout("5,1,2")).0.run().assert_passed();
    }
}

#[test]
fn a_file_is_made_sized_viewed_appended_to_and_deleted() {
    passes("life", &["1x1", "3,2"]);
}

#[test]
fn one_ranks_mistake_fails_a_collective_call_on_all() {
    passes("mistakes", &["3,2"]);
}

#[test]
fn the_shared_pointer_gives_each_record_a_place_of_its_own() {
    passes("shared_pointer", &["1x1", "4,1,2"]);
}

#[test]
fn writes_in_atomic_mode_are_never_mixed() {
    passes("atomic", &["3,2"]);
}

#[test]
fn external32_is_big_endian_with_the_standards_sizes() {
    passes("external32", &["1x1", "3,2"]);
}

#[test]
fn nonblocking_calls_wait_neither_for_other_ranks_nor_for_each_other() {
    passes("nonblocking", &["1x1", "3,2"]);
}

#[test]
fn a_view_that_descends_or_would_overwrite_itself_is_refused() {
    passes("illegal_views", &["1x1", "2,1"]);
}

#[test]
fn finalize_waits_for_the_writes_to_a_file_that_was_never_closed() {
    for layout in ["1x1", "2,1"] {
        let (job, folder) = job("unclosed", layout);
        let ints = (job.run().assert_passed() << 18) as i32;
        let written = std::fs::read(folder.path().join("tide")).unwrap();
        assert!(written.into_iter().eq((0..ints).flat_map(i32::to_ne_bytes)), "{layout}");
    }
}

#[test]
fn the_thread_of_a_file_runs_no_users_operation() {
    passes("user_operation", &["1x2", "2x1"]);
}

#[test]
fn a_file_does_not_take_the_place_of_a_closed_standard_stream() {
    passes("closed_stream", &["1x1"]);
}

#[test]
fn several_machines_may_only_read_a_file_that_is_not_on_a_parallel_file_system() {
    let program = Program::test("files");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/programs/own_boot_id.sh");
    let arguments = format!("--map-root-user --mount {script} {} several_machines", program.path().display());
    in_folder(Program::at("unshare").job(&arguments).layout("2x1")).0.run().assert_passed();
}

#[test]
fn each_fortran_binding_has_files_and_sections_are_converted() {
    let program = Program::fortran("files-fortran", "tests/fortran/check.f90 tests/fortran/files.f90");
    in_folder(program.job("").layout("2,1")).0.run().assert_passed();
}

#[test]
fn a_hole_of_a_terabyte_takes_no_time() {
    passes("sparse", &["3,2"]);
}

#[test]
fn millions_of_runs_take_bounded_memory() {
    passes("many_runs", &["2x2"]);
}

#[test]
fn a_full_disk_is_an_error_on_every_rank_with_the_file_and_the_cause() {
    for layout in ["1x1", "3,2"] {
        let run = job("full_disk", layout).0.run();
        assert_eq!(run.stderr.matches("cannot write /dev/full").count(), run.assert_passed(), "{run}");
    }
}

#[test]
fn a_lost_write_that_the_program_never_checks_fails_the_job_and_says_why() {
    for (way, cause) in ["No such file", "No space", "No space", "No space", "No space"].iter().enumerate() {
        let run = job(&format!("unchecked {way}"), "2,1").0.run();
        let says_why = run.stderr.lines().any(|line| line.contains("MPI_Finalize") && line.contains(cause));
        assert!(!run.status.success() && says_why, "{run}");
    }
}

#[test]
fn a_program_may_probe_for_files_or_ask_for_the_codes_of_its_writes() {
    passes("probes", &["2,1"]);
}

#[test]
fn a_write_with_many_small_holes_keeps_what_they_hold() {
    passes("many_holes 70001", &["1x2", "3,2"]);
    passes("many_holes_alone 70001", &["3,2"]);
}

#[test]
fn a_write_with_many_small_holes_fails_on_every_rank_when_it_fills_the_disk() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/programs/small_disk.sh");
    let (shoal, program) = (built("prefix/bin/shoal", "make"), Program::test("files"));
    let launch = format!("{} run --layout 2,1 -- {}", shoal.display(), program.path().display());
    for case in ["many_holes_fill_the_disk", "many_holes_fill_the_disk_alone"] {
        let arguments = format!("--map-root-user --mount {script} {launch} {case} 70001");
        assert_eq!(in_folder(Program::at("unshare").job(&arguments)).0.run_alone().assert_passed(), 3);
    }
}

#[test]
fn a_write_that_is_one_byte_short_on_one_aggregator_fails_on_every_rank() {
    passes("short_write", &["3,2,1"]);
}

#[test]
fn a_collective_write_fails_in_time_if_an_aggregator_is_killed_or_paused() {
    loses_a_rank("lost_aggregator");
}

#[test]
fn a_rank_that_is_killed_or_paused_strands_no_lock() {
    loses_a_rank("lost_lock_holder");
}

/// Runs the cases side by side, since each waits for a silence. Each must leave the survivors' data, and no hidden file.
fn keeps_fresh_data(cases: &[&str], options: &str) {
    let program = Program::test("file_fence");
    let check = |case| {
        let (job, folder) = in_folder(program.job(case).layout("2,1,1").options(options));
        job.out_of_turn(Duration::from_secs(60)).run().assert_passed();
        assert_eq!(
            std::fs::read_to_string(folder.path().join("tide")).ok().as_deref(),
            Some("fresh"),
            "{case}"
        );
        for entry in folder.path().read_dir().unwrap() {
            assert!(!entry.unwrap().file_name().to_string_lossy().starts_with('.'), "{case}");
        }
    };
    std::thread::scope(|scope| {
        for &case in cases {
            scope.spawn(move || check(case));
        }
    });
}

#[test]
fn a_file_must_be_replaced_if_a_rank_was_left_out_just_before_it_wrote() {
    keeps_fresh_data(&["writing", "aggregating", "truncating", "without_locks", "apart_without_locks"], "");
}

#[test]
fn a_rank_that_was_left_out_just_before_it_deleted_deletes_nothing() {
    let cases = ["deleting", "closing", "deleting_without_locks", "deleting_on_full_disk", "deleting_link"];
    keeps_fresh_data(&cases, "");
}

#[test]
fn a_late_deletion_spares_a_file_that_was_put_in_place_without_mpi() {
    keeps_fresh_data(&["deleting_a_replacement"], "");
}

#[test]
fn a_rank_left_out_between_writes_does_not_bar_a_file() {
    keeps_fresh_data(&["idle"], "");
}

#[test]
fn no_rank_writes_while_the_program_has_locked_the_whole_file() {
    keeps_fresh_data(&["locked_by_program", "locked_for_a_while"], "");
}

#[test]
fn a_rank_that_is_cut_off_from_the_job_but_not_from_the_disk_changes_no_file() {
    keeps_fresh_data(&["cut_off 0", "cut_off 1", "cut_off 2"], "--fault cut:node=2@3s");
}

#[test]
fn both_halves_of_an_even_split_can_write() {
    keeps_fresh_data(&["split_evenly"], "--fault cut:node=0@3s --fault heal@17s");
}

fn loses_a_rank(case: &str) {
    for signal in [SIGKILL, SIGSTOP] {
        let run = job(&format!("{case} {signal}"), "3,2,1").0.run();
        assert_eq!(run.assert_passed_with_status(128 + SIGKILL), 5);
    }
}

#[test]
fn a_rank_that_was_left_out_changes_no_file() {
    let (job, folder) = job("left_out", "2,1,1");
    assert_eq!(job.run().value("refused:"), "1");
    assert_eq!(std::fs::read(folder.path().join("tide")).unwrap(), b"fresh");
}

#[test]
fn revoking_a_communicator_ends_only_the_collective_calls_of_its_files() {
    let (job, folder) = job("revoked", "2,1");
    job.run().assert_passed();
    assert_eq!(std::fs::read(folder.path().join("tide")).unwrap(), b"fresh");
}
