//! C's streams and Fortran's units in the resilient loop: what a commit covers is in its file, once.

use shoal_tests::{Program, Run};

use super::checkpoints::{Site, assert_failed};

fn in_c() -> Program {
    Program::test("series")
}

fn in_fortran() -> Program {
    Program::fortran("unit_series", "tests/programs/unit_series.f90")
}

fn run(site: &Site, program: &Program, arguments: &str) -> Run {
    site.job("", program, arguments).layout("3x1").options("--spares 1").run()
}

#[track_caller]
fn recovers_with_whole_series(program: &Program, arguments: &str) -> Run {
    let site = Site::new();
    let run = run(&site, program, arguments);
    assert!(run.status.success() && run.stderr.contains("going on from"), "{run}");
    let whole = String::from_iter((1..=40).map(|step| format!("{step}\n")));
    assert_eq!(std::fs::read_to_string(site.path("series")).unwrap(), whole, "{run}");
    run
}

#[test]
fn a_commit_fails_if_a_file_system_has_failed() {
    assert_failed(&run(&Site::new(), &in_c(), "failed_disk"), "series: Input/output error");
}

#[test]
fn a_commit_fails_if_a_stream_has_lost_a_buffer() {
    assert_failed(&run(&Site::new(), &in_c(), "lost_write"), "series: its stream has had an error");
}

#[test]
fn a_commit_fails_if_it_cannot_write_out_a_unit() {
    assert_failed(&run(&Site::new(), &in_fortran(), "10 full"), "series: File too large");
}

#[test]
fn a_commit_writes_out_a_stream_that_leads_to_a_pipe() {
    let (site, program) = (Site::new(), Program::test("hidden_series"));
    // A reader that is older than the keeper outlives each pass.
    let script = format!("exec {} 3> >(exec cat >> series)", program.path().display());
    std::fs::write(site.path("script"), script).unwrap();
    let run = site.job("", &Program::at("/bin/bash"), "script").layout("3x1").run();
    assert!(run.status.success() && run.stderr.contains("going on from"), "{run}");
    site.shell("timeout 60 sh -c 'until grep -qx 40 series; do sleep 0.01; done' && seq 40 | cmp - series");
}

#[test]
fn a_commit_refuses_a_pipe_to_the_models_own_child() {
    let run = run(&Site::new(), &Program::test("hidden_series"), "popen");
    assert_failed(&run, "a commit cannot keep what is written to the pipe to `");
}

#[test]
fn a_commit_writes_out_each_unit_of_a_library_that_was_loaded_locally() {
    let library = Program::fortran("libhidden_series.so", "-shared -fPIC tests/programs/hidden_series.f90");
    for routine in ["one_unit", "numbered_units", "new_units"] {
        recovers_with_whole_series(
            &Program::test("hidden_series"),
            &format!("{} {routine}", library.path().display()),
        );
    }
}

#[test]
fn a_commit_writes_out_a_reopened_standard_output() {
    recovers_with_whole_series(&in_c(), "reopened_stdout");
}

#[test]
fn a_rank_that_was_left_out_writes_no_buffer_as_it_ends() {
    recovers_with_whole_series(&in_c(), "pause");
}

#[test]
fn a_rank_that_was_left_out_writes_no_buffer_as_it_closes_its_stream() {
    recovers_with_whole_series(&in_c(), "pause_and_close");
}

#[test]
fn a_rank_that_wakes_to_an_older_error_writes_no_buffer() {
    recovers_with_whole_series(&in_c(), "revoke_pause_and_close");
}

#[test]
fn a_rank_that_was_left_out_flushes_nothing_as_it_wakes() {
    recovers_with_whole_series(&in_c(), "pause_and_flush");
}

#[test]
fn a_rank_in_rust_that_was_left_out_writes_no_buffer_and_the_world_outlives_the_loop() {
    let run = recovers_with_whole_series(&Program::at(env!("CARGO_BIN_EXE_rust-series")), "");
    assert_eq!(run.value("ranks"), "3");
}

#[test]
fn a_recovery_gives_a_standard_unit_its_stream_back() {
    let linked_in =
        Program::fortran("static_unit_series", "-static-libgfortran tests/programs/unit_series.f90");
    for (program, arguments) in [(in_fortran(), "6 crash"), (in_fortran(), "0 crash"), (linked_in, "6 crash")]
    {
        let run = recovers_with_whole_series(&program, arguments);
        for printed in [&run.stdout, &run.stderr] {
            assert!(printed.matches("a pass begins\n").count() >= 2, "{run}");
        }
    }
}

#[test]
fn the_loop_fails_and_keeps_its_checkpoint_if_output_is_lost_after_the_last_commit() {
    let site = Site::new();
    assert_failed(&run(&site, &in_c(), "lost_end"), "series: its stream has had an error");
    assert_eq!(site.path("saved").read_dir().unwrap().count(), 1);
}

/// `command` is for a shell, in which `$0` is the program.
fn read_sources(program: &Program, command: &str) -> Run {
    let site = Site::new();
    std::fs::write(site.path("sources"), "1\n2\n3\n4\n").unwrap();
    std::fs::write(site.path("forcing"), String::from_iter((1..=30).map(|it| format!("{it}\n")))).unwrap();
    std::fs::write(site.path("script"), command.replace("$0", program.path().to_str().unwrap())).unwrap();
    let run = run(&site, &Program::at("/bin/bash"), "script");
    assert!(run.stderr.contains("going on from"), "{run}");
    run
}

fn sources_in_fortran() -> Program {
    Program::fortran("unit_sources", "tests/programs/sources.f90")
}

const FILE_AND_PIPE: [&str; 2] = ["< sources", "< <(cat sources)"];

#[test]
fn a_stream_that_was_read_to_its_end_may_be_appended_to() {
    assert_eq!(read_sources(&Program::test("sources"), "exec $0 appends sources").value("level"), "15");
}

#[test]
fn each_pass_reads_a_file_on_its_standard_input_from_the_start() {
    for habit in ["again", "cycles"] {
        assert_eq!(
            read_sources(&Program::test("sources"), &format!("exec $0 {habit} < sources")).value("level"),
            "10"
        );
    }
    for habit in ["5", "5 rewinds"] {
        assert_eq!(
            read_sources(&sources_in_fortran(), &format!("exec $0 {habit} < sources")).value("level"),
            "300"
        );
    }
}

#[test]
fn each_pass_reads_a_writable_stream_from_the_start() {
    assert_eq!(read_sources(&Program::test("writable_table"), "exec $0 r+").value("level"), "300");
}

#[test]
fn a_reader_may_keep_what_it_has_read() {
    let run = read_sources(&Program::test("cached_forcing"), "exec $0 1");
    assert_eq!(run.value("total"), "1395", "{run}");
}

#[test]
fn a_stream_that_was_not_read_after_a_recovery_may_be_closed() {
    assert_eq!(read_sources(&Program::test("sources"), "exec $0 closes sources").value("level"), "3");
}

#[test]
fn after_the_loop_a_stream_is_where_the_passes_have_left_it() {
    for input in FILE_AND_PIPE.into_iter().chain(["sources"]) {
        assert_eq!(
            read_sources(&Program::test("sources"), &format!("exec $0 once {input}")).value("level"),
            "10"
        );
    }
}

#[test]
fn a_unit_with_stream_access_may_be_read_at_its_first_position() {
    let linked_in = Program::fortran("static_unit_sources", "-static-libgfortran tests/programs/sources.f90");
    for program in [sources_in_fortran(), linked_in] {
        assert_eq!(read_sources(&program, "exec $0 11").value("level"), "300");
        assert_eq!(read_sources(&program, "exec $0 12").value("level"), "30");
    }
}

#[test]
fn an_input_that_another_program_appends_to_is_not_taken_for_output() {
    assert_eq!(read_sources(&sources_in_fortran(), "exec $0 13").value("level"), "30");
}

#[test]
fn locking_memory_is_no_read() {
    assert_eq!(read_sources(&Program::test("sources"), "exec $0 locks sources").value("level"), "10");
}

#[test]
fn a_rank_that_was_left_out_opens_no_file() {
    recovers_with_whole_series(&in_c(), "pause_and_flush_at_exit");
}

#[test]
fn a_stream_to_a_monitor_fails_no_commit() {
    super::checkpoints::assert_finished(&Site::new().run("", "monitored"));
}

#[test]
fn fortran_keeps_what_it_has_read_ahead_of_a_pipe() {
    let command = "exec $0 14 < <(cat sources; until [ -e begun ]; do sleep 0.01; done)";
    let run = read_sources(&sources_in_fortran(), command);
    assert!(run.status.success() && run.stdout.matches("last 2").count() == 3, "{run}");
}

#[track_caller]
fn commits_beside_internal_writes(command: &str) {
    let (site, program) =
        (Site::new(), Program::fortran("formatting_thread", "-fopenmp tests/programs/formatting_thread.f90"));
    std::fs::write(site.path("script"), command.replace("$0", program.path().to_str().unwrap())).unwrap();
    let run =
        site.job("SHOAL_CHECKPOINT_INTERVAL=1h", &Program::at("/bin/bash"), "script").layout("1x1").run();
    assert!(run.status.success(), "{run}");
}

#[test]
fn a_commit_with_both_outputs_in_one_file_outlives_another_threads_internal_write() {
    commits_beside_internal_writes("exec $0 > log 2>&1");
}

#[test]
fn a_commit_with_one_file_on_several_units_outlives_another_threads_internal_write() {
    commits_beside_internal_writes("touch series; ln series again; ln series once_more; exec $0 opens");
}

#[test]
fn a_recovery_leaves_a_stream_that_has_grown_its_own_file_in_place() {
    let site = Site::new();
    let run = run(&site, &Program::test("progress_file"), "crash");
    assert!(run.status.success() && run.stderr.contains("going on from"), "{run}");
    assert_eq!(site.path("progress").metadata().unwrap().len(), "has done step 30\n".len() as u64, "{run}");
}

fn run_habit(command: &str) -> Run {
    read_sources(
        &Program::fortran("unit_habits", "tests/programs/unit_habits.f90"),
        &format!("exec $0 {command}"),
    )
}

const UNITS: [&str; 5] = [
    "read formatted sequential",
    "read unformatted sequential",
    "read unformatted stream",
    "readwrite formatted sequential",
    "readwrite unformatted sequential",
];

#[test]
fn each_pass_reads_a_unit_from_the_start() {
    for unit in UNITS {
        for habit in ["again", "rewinds", "cycles", "reopens"] {
            assert_eq!(run_habit(&format!("{habit} {unit}")).value("level"), "10");
        }
    }
}

#[test]
fn a_unit_that_was_read_to_its_end_may_be_closed_or_appended_to() {
    for unit in UNITS {
        assert_eq!(run_habit(&format!("closes {unit}")).value("level"), "10");
        if unit.starts_with("readwrite") {
            assert_eq!(run_habit(&format!("appends {unit}")).value("level"), "15");
        }
    }
}

#[test]
fn a_read_of_a_pipe_shows_even_if_fortrans_buffer_supplies_it() {
    for lines in [4, 500] {
        assert_failed(
            &run_habit(&format!("sips < <(seq {lines})")),
            "what the steps have read from standard input",
        );
    }
}

#[test]
fn each_pass_may_read_a_pipe_that_was_empty_from_the_start() {
    assert_eq!(run_habit("sips < <(true)").value("level"), "0");
    assert_eq!(run_habit("namelist < <(true)").value("level"), "0");
}

#[test]
fn each_pass_may_open_a_unit_on_the_null_device() {
    for output in ["", "> /dev/null"] {
        let run = run_habit(&format!("discards < /dev/null {output}"));
        assert!(run.status.success(), "{run}");
    }
}

#[test]
fn a_rank_that_was_left_out_ends_before_it_can_create_a_file_anew() {
    let run = recovers_with_whole_series(&in_c(), "pause_and_recreate");
    assert!(
        run.stderr.contains("rank 0: MPIX_Run_resilient: agree failed: rank 0 on node node0 was left out"),
        "{run}"
    );
}

#[test]
fn a_rank_that_was_left_out_and_has_asked_for_codes_creates_no_file_anew() {
    recovers_with_whole_series(&in_c(), "pause_and_recreate_and_close");
}

#[test]
fn a_rank_that_was_left_out_and_has_asked_for_codes_flushes_nothing_as_it_wakes() {
    recovers_with_whole_series(&in_c(), "pause_and_flush_and_close");
}

#[test]
fn a_rank_that_was_left_out_and_has_asked_for_codes_opens_no_file() {
    recovers_with_whole_series(&in_c(), "pause_and_flush_at_exit_and_close");
}

#[test]
fn a_rank_that_was_left_out_does_not_get_to_its_commit() {
    let run = recovers_with_whole_series(&in_c(), "pause_and_commit_and_close");
    assert!(!run.stderr.contains("the sleeper commits"), "{run}");
}

#[test]
fn a_write_of_no_characters_is_no_read() {
    assert_eq!(run_habit("mumbles readwrite formatted sequential").value("level"), "1");
}
