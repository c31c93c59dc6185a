//! A rank that ends early saves what its runtimes hold, but never writes a buffer twice or loses what was written.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use shoal_tests::{Program, built, repository};

const ABORTED: i32 = 7;
const CRASHED: i32 = 128 + 11;
const TERMINATED: i32 = 128 + 15;

fn plugin(name: &str, arguments: &str) -> String {
    Program::fortran(name, &format!("-shared -fPIC {arguments}")).path().display().to_string()
}

fn fortran() -> String {
    plugin("libwriter.so", "tests/fortran/writer.f90")
}

fn cpp() -> String {
    plugin("libwriter++.so", "-Wl,--no-as-needed -lstdc++ tests/fortran/writer.cpp")
}

/// How many lines the file has on which the case works, and how many a bystander has, to which one was added.
#[track_caller]
fn lines(case: &str, writer: &str, status: i32) -> [usize; 2] {
    lines_with_preloaded("", case, writer, status)
}

#[track_caller]
fn lines_with_preloaded(library: &str, case: &str, writer: &str, status: i32) -> [usize; 2] {
    lines_of(&Program::test("saving"), library, case, writer, status)
}

/// The program with a writer and its runtime linked in. It exports only the writer's functions, so as to find them.
fn statically_linked(name: &str, arguments: &str) -> Program {
    let exports = "put,flush_file,flush_all,put_item".replace(',', " -Wl,--export-dynamic-symbol=");
    Program::fortran(name, &format!("-Wl,--export-dynamic-symbol={exports} {arguments}"))
}

#[track_caller]
fn lines_of(program: &Program, library: &str, case: &str, writer: &str, status: i32) -> [usize; 2] {
    let folder = tempfile::tempdir().unwrap();
    let layout = if case.contains("beside") { "1x2" } else { "1x1" };
    let job = program.job(case).layout(layout).env("WRITER", writer);
    let run = job.env("LD_PRELOAD", library).env("FOLDER", folder.path().to_str().unwrap()).run();
    assert_eq!(run.status.code(), Some(status), "{run}");
    ["fort.10", "fort.11"].map(|name| {
        let text = fs::read_to_string(folder.path().join(name)).unwrap();
        assert!(text.lines().all(|line| line == "line"), "{text:?} from {run}");
        text.lines().count()
    })
}

#[test]
fn an_abort_saves_the_files_of_a_runtime_that_was_loaded_late() {
    for writer in [fortran(), cpp()] {
        assert_eq!(lines("aborts", &writer, ABORTED), [1, 1], "{writer}");
    }
}

#[test]
fn a_signal_just_after_a_write_does_not_repeat_it() {
    for writer in ["c".into(), "unlocked".into(), fortran(), cpp()] {
        assert_eq!(lines("signalled_in_a_write", &writer, TERMINATED), [1, 1], "{writer}");
    }
}

#[test]
fn nor_does_a_handler_that_aborts_there() {
    for writer in ["c".into(), "unlocked".into(), fortran(), cpp()] {
        assert_eq!(lines("handler_aborts_in_a_write", &writer, ABORTED), [1, 1], "{writer}");
    }
}

#[test]
fn a_thread_that_waits_for_input_costs_no_file() {
    for writer in ["c".into(), fortran()] {
        let [main, bystander] = lines("aborts_beside_a_reader_and_a_writer", &writer, ABORTED);
        assert!(main >= 1000 && bystander == 1, "{writer}: {main} and {bystander} lines");
    }
}

#[test]
fn each_slow_file_gets_its_own_time() {
    assert_eq!(lines("aborts_with_slow_files", "c", ABORTED), [12, 1]);
}

#[test]
fn the_programs_own_alarms_do_not_cut_a_flush_short() {
    assert_eq!(lines("aborts_among_alarms", "c", ABORTED), [1, 1]);
}

#[test]
fn a_flush_that_was_given_up_is_not_repeated() {
    assert_eq!(lines("aborts_with_a_stalled_file", "c", ABORTED), [1, 1]);
}

#[test]
fn under_hydra_no_rank_obeys_a_request_to_end_before_the_slowest_has_saved() {
    let folder = tempfile::tempdir().unwrap();
    let job = Program::test("saving").job("waits_with_a_slow_disk").env("WRITER", "c");
    let job = job.env("FOLDER", folder.path().to_str().unwrap()).start_under_hydra(2, "waiting");
    let (_, printed) = job.end_with(Signal::INT);
    assert_eq!(fs::read_to_string(folder.path().join("fort.10")).unwrap(), "line\n", "{printed}");
}

#[test]
fn under_hydra_no_rank_tells_of_an_abort_before_the_slowest_has_saved() {
    let folder = tempfile::tempdir().unwrap();
    let job = Program::test("saving").job("aborts_beside_a_slow_disk").env("WRITER", "c");
    let run = job.env("FOLDER", folder.path().to_str().unwrap()).run_under_hydra(2);
    assert_eq!(run.status.code(), Some(ABORTED), "{run}");
    assert_eq!(fs::read_to_string(folder.path().join("fort.10")).unwrap(), "line\n", "{run}");
}

#[test]
fn no_thread_is_stopped_with_the_lock_that_guards_all_fortran_units() {
    assert_eq!(lines("aborts_while_all_units_are_locked", &fortran(), ABORTED), [1, 1]);
    assert_eq!(lines("signalled_while_all_units_are_locked", &fortran(), TERMINATED), [1, 1]);
}

#[test]
fn a_handler_that_aborts_with_that_lock_saves_the_other_units() {
    assert_eq!(lines("handler_aborts_while_all_units_are_locked", &fortran(), ABORTED), [1, 1]);
}

#[test]
fn a_handler_that_aborts_as_fortran_closes_its_units_repeats_no_write() {
    let [main, bystander] = lines("handler_aborts_while_all_units_are_closed", &fortran(), ABORTED);
    assert!(main == 1 && bystander <= 1, "{main} and {bystander} lines");
}

#[test]
fn saving_needs_no_free_descriptor() {
    assert_eq!(lines("aborts_with_no_descriptor_left", &cpp(), ABORTED), [1, 1]);
}

#[test]
fn a_stream_that_is_half_swapped_does_not_write_the_others_text() {
    assert_eq!(lines("crashes_in_a_swap", &cpp(), CRASHED)[0], 0);
}

#[test]
fn a_flush_that_loses_its_core_as_it_gets_a_lock_is_not_given_up() {
    let shim = plugin("libpreempted_lock.so", "tests/programs/preempted_lock.c");
    assert_eq!(lines_with_preloaded(&shim, "aborts", &fortran(), ABORTED), [1, 1]);
}

#[test]
fn a_crash_saves_output_though_the_program_gave_a_small_signal_stack() {
    assert_eq!(lines("crashes_on_a_small_signal_stack", "c", 128 + 6), [1, 1]);
}

#[test]
fn so_does_one_in_another_thread_with_such_a_stack_and_halting_that_thread_does_no_harm() {
    assert_eq!(lines("a_thread_with_little_room_crashes", "c", 128 + 6), [1, 1]);
    assert_eq!(lines("a_thread_with_little_room_is_halted", &cpp(), ABORTED), [1, 1]);
}

#[test]
fn a_static_fortran_runtime_is_saved_inside_a_statement_and_repeats_no_write() {
    let sources = "-static-libgfortran tests/fortran/writer.f90 tests/programs/saving.c";
    let program = statically_linked("saving-static", sources);
    for (case, status) in [
        ("aborts_in_a_statement", ABORTED),
        ("signalled_in_a_write", TERMINATED),
        ("handler_aborts_in_a_write", ABORTED),
        ("handler_aborts_while_all_units_are_locked", ABORTED),
    ] {
        assert_eq!(lines_of(&program, "", case, "linked", status), [1, 1], "{case}");
    }
}

#[test]
fn so_is_a_static_cpp_library() {
    let sources = "tests/fortran/writer.cpp -l:libstdc++.a tests/programs/saving.c";
    let program = statically_linked("saving-static++", sources);
    for case in ["aborts", "handler_aborts_in_a_write"] {
        assert_eq!(lines_of(&program, "", case, "linked", ABORTED), [1, 1], "{case}");
    }
}

#[test]
fn wide_cpp_streams_are_saved() {
    assert_eq!(lines("aborts_with_wide_streams", &cpp(), ABORTED), [1, 1]);
}

#[test]
fn so_are_static_runtimes_whose_symbols_the_link_has_hidden() {
    for (name, writer) in [
        ("saving-hidden", "-static-libgfortran tests/fortran/writer.f90"),
        ("saving-hidden++", "tests/fortran/writer.cpp -l:libstdc++.a"),
    ] {
        let program =
            statically_linked(name, &format!("-Wl,--exclude-libs,ALL {writer} tests/programs/saving.c"));
        for case in ["aborts", "handler_aborts_in_a_write"] {
            assert_eq!(lines_of(&program, "", case, "linked", ABORTED), [1, 1], "{case} in {name}");
        }
    }
}

#[test]
fn so_are_those_that_are_stripped_too_or_hidden_in_a_library() {
    for (name, writer) in [
        ("saving-stripped", "-static-libgfortran tests/fortran/writer.f90"),
        ("saving-stripped++", "tests/fortran/writer.cpp -l:libstdc++.a"),
    ] {
        let program =
            statically_linked(name, &format!("-s -Wl,--exclude-libs,ALL {writer} tests/programs/saving.c"));
        for case in ["aborts", "handler_aborts_in_a_write", "handler_aborts_before_a_write"] {
            assert_eq!(lines_of(&program, "", case, "linked", ABORTED), [1, 1], "{case} in {name}");
        }
    }
    let library =
        plugin("libhidden++.so", "-s -Wl,--exclude-libs,ALL tests/fortran/writer.cpp -l:libstdc++.a");
    assert_eq!(lines("aborts_with_wide_streams", &library, ABORTED), [1, 1]);
    assert_eq!(lines("signalled_in_a_write", &library, TERMINATED), [1, 1]);
    assert_eq!(lines("crashes_in_a_swap", &library, CRASHED)[0], 0);
}

/// The program with Fortran's writer and its runtime, linked without `-lmpi_fortran`. No symbol of the runtime's is left.
fn with_hidden_runtime(folder: &Path) -> Program {
    let arguments = "-rdynamic tests/programs/saving.c tests/fortran/writer.f90 -l:libgfortran.a -lquadmath -lm -Wl,--exclude-libs,ALL -s";
    let (program, mut mpicc) = (folder.join("hidden"), Command::new(built("prefix/bin/mpicc", "make")));
    mpicc.current_dir(repository()).args(arguments.split(' ')).arg("-o").arg(&program);
    assert!(mpicc.status().unwrap().success());
    Program::at(program)
}

#[test]
fn a_runtime_that_cannot_be_flushed_is_unbuffered_and_loses_nothing() {
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(lines_of(&with_hidden_runtime(folder.path()), "", "aborts", "linked", ABORTED), [1, 1]);
}

#[test]
fn if_the_user_keeps_its_buffers_they_are_lost_and_the_status_is_not_0() {
    let folder = tempfile::tempdir().unwrap();
    let job = with_hidden_runtime(folder.path()).job("aborts").layout("1x1").env("WRITER", "linked");
    let run = job.env("GFORTRAN_UNBUFFERED_ALL", "n").env("FOLDER", folder.path().to_str().unwrap()).run();
    assert_eq!(run.status.code(), Some(ABORTED), "{run}");
    assert_eq!(fs::read_to_string(folder.path().join("fort.10")).unwrap(), "");
}

#[test]
fn a_write_that_a_handler_has_interrupted_is_finished_and_the_program_goes_no_further() {
    for writer in ["c".into(), "unlocked".into(), fortran(), cpp()] {
        assert_eq!(lines("handler_aborts_before_a_write", &writer, ABORTED), [1, 1], "{writer}");
        assert_eq!(lines("handler_aborts_on_its_own_stack", &writer, ABORTED), [1, 1], "{writer}");
        assert_eq!(lines("handler_crashes_before_a_write", &writer, 128 + 6), [1, 1], "{writer}");
    }
    assert_eq!(lines("handler_aborts_before_all_units_are_closed", &fortran(), ABORTED), [1, 1]);
}

#[test]
fn it_is_not_if_the_handler_has_flushed_the_stream_or_the_write_cannot_end() {
    for writer in ["c".into(), cpp()] {
        assert_eq!(lines("handler_flushes_before_a_write", &writer, ABORTED), [1, 1], "{writer}");
    }
    for writer in ["c".into(), fortran(), cpp()] {
        assert_eq!(lines("handler_aborts_in_an_endless_write", &writer, ABORTED), [0, 1], "{writer}");
    }
}

#[test]
fn a_handler_that_uses_the_interrupted_stream_has_no_line_written_twice() {
    for writer in ["c".into(), "unlocked".into(), cpp()] {
        // The handler's own line is not flushed, and may be lost.
        let [flushed, _] = lines("handler_flushes_and_adds", &writer, ABORTED);
        assert!((3..=4).contains(&flushed), "{flushed} lines of 4 from {writer}");
        let [added, _] = lines("handler_adds", &writer, ABORTED);
        assert!((1..=2).contains(&added), "{added} lines of 2 from {writer}");
    }
}

#[test]
fn a_handler_that_aborts_as_text_is_copied_saves_what_came_before() {
    for case in ["handler_aborts_in_a_copy", "handler_aborts_deep_in_a_copy", "handler_aborts_before_a_copy"]
    {
        assert_eq!(lines(case, "c", ABORTED), [1, 1], "{case}");
    }
}

#[test]
fn a_flush_that_has_yet_to_come_to_its_write_does_not_convert_its_text_again() {
    assert_eq!(lines("handler_aborts_after_a_conversion", &cpp(), ABORTED)[0], 1);
}

#[test]
fn a_file_that_a_handler_opens_gets_no_text_of_the_one_that_it_has_closed() {
    for case in ["handler_reopens_in_a_copy", "handler_reopens_after_a_line"] {
        // The handler's own line is not flushed, and may be lost.
        let [_, opened] = lines(case, "c", ABORTED);
        assert!((1..=2).contains(&opened), "{opened} lines of 2 in {case}");
    }
}

#[test]
fn a_signal_that_overtakes_an_abort_halts_the_aborting_thread_and_saves_all() {
    assert_eq!(lines("signalled_in_an_abort", &cpp(), TERMINATED), [1, 1]);
}

#[test]
fn an_aborting_thread_can_be_halted_though_it_gets_a_signal_itself() {
    assert_eq!(lines("signalled_as_an_abort_begins", &cpp(), TERMINATED), [1, 1]);
}

#[test]
fn the_time_in_which_a_writer_has_no_core_does_not_count_against_it() {
    for writer in [fortran(), cpp()] {
        assert_eq!(lines("aborts_while_a_writer_has_no_core", &writer, ABORTED), [1, 1], "{writer}");
        assert_eq!(lines("signalled_while_it_has_no_core", &writer, TERMINATED), [1, 1], "{writer}");
    }
}

#[test]
fn an_abort_waits_for_a_writer_that_has_no_core_for_three_seconds() {
    let program = Program::test("ending_races");
    assert_eq!(lines_of(&program, "", "aborts_beside_a_starved_writer 3000", "c", ABORTED), [1, 1]);
}

#[test]
fn a_writer_that_never_gets_a_core_costs_only_its_own_buffer_and_the_status_is_not_0() {
    let program = Program::test("ending_races");
    assert_eq!(lines_of(&program, "", "aborts_beside_a_starved_writer 600000", "c", ABORTED), [0, 1]);
}

#[test]
fn a_thread_that_was_seen_in_a_slow_write_costs_no_buffer_if_it_halts_later() {
    let program = Program::test("ending_races");
    assert_eq!(lines_of(&program, "", "aborts_during_a_slow_write", "c", ABORTED), [1, 1]);
}

#[test]
fn a_writer_finishes_though_another_thread_is_weighing_the_same_request_to_end() {
    let program = Program::test("ending_races");
    assert_eq!(lines_of(&program, "", "two_threads_are_signalled", "c", TERMINATED), [1, 1]);
}

#[test]
fn a_halt_spares_the_frames_of_a_handler_that_has_left_its_signal_stack() {
    assert_eq!(lines("aborts_while_a_crash_is_handled", "c", ABORTED), [1, 1]);
}

#[test]
fn runtimes_are_found_while_another_thread_keeps_the_loaders_lock() {
    for writer in [fortran(), cpp()] {
        assert_eq!(lines("aborts_while_the_loader_is_locked", &writer, ABORTED), [1, 1], "{writer}");
    }
    let sources = "-no-pie -static-libgfortran tests/fortran/writer.f90 tests/programs/saving.c";
    let program = statically_linked("saving-fixed", sources);
    assert_eq!(lines_of(&program, "", "aborts_while_the_loader_is_locked", "linked", ABORTED), [1, 1]);
}
