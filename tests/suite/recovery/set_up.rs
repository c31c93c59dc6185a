//! What a program does to its files before the loop is done again in each pass, and must not harm what the loop has written.

use std::fs;
use std::io::Read;
use std::process::{Command, Stdio};

use shoal_tests::{Program, Run, built, repository};

use super::checkpoints::{Site, assert_failed};

const HEADLESS: [&str; 9] =
    ["clears", "maps", "empties", "removes", "truncates", "replaces", "removes_folder", "drains", "commands"];
const HEADED: [&str; 7] = ["heads", "appends", "keeps", "publishes", "deletes", "resizes", "reopens"];

fn run(site: &Site, settings: &str, habit: &str, options: &str) -> Run {
    site.job(settings, &Program::test("early_files"), habit).layout("3x1").options(options).run()
}

fn series_of(habit: &str) -> String {
    let steps = (1..=30).filter(|step| habit != "publishes" || step % 5 == 0);
    let head = if HEADED.contains(&habit) { "head\n" } else { "" };
    head.to_owned() + &String::from_iter(steps.map(|step| format!("{step}\n")))
}

#[track_caller]
fn assert_whole(site: &Site, name: &str, habit: &str, run: &Run) {
    assert!(run.status.success(), "{habit}: {run}");
    assert_eq!(fs::read_to_string(site.path(name)).unwrap(), series_of(habit), "{habit}: {run}");
}

#[track_caller]
fn each_habit_outlives(settings: &str, options: &str) {
    for habit in HEADLESS.into_iter().chain(HEADED) {
        let site = Site::new();
        let run = run(&site, settings, habit, options);
        assert_whole(&site, "out/series", habit, &run);
        assert!(run.stderr.contains("going on from"), "{habit}: {run}");
    }
}

#[test]
fn a_file_that_another_process_has_mapped_is_shared_again_after_a_repeated_set_up() {
    let (site, model) = (Site::new(), Program::test("shared_board"));
    fs::write(site.path("board"), [0; 4]).unwrap();
    let script =
        "import mmap; f = open('board', 'r+b'); m = mmap.mmap(f.fileno(), 4); print(flush=True); input()";
    let mut python = Command::new("python3");
    python.args(["-c", script]).current_dir(site.path("")).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut monitor = python.spawn().unwrap();
    monitor.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    let run = site.job("SHOAL_PROOF=off", &model, "").layout("3x1").run();
    monitor.kill().and_then(|()| monitor.wait()).unwrap();
    assert!(run.status.success() && run.stderr.contains("going on from"), "{run}");
    assert_eq!(fs::read(site.path("board")).unwrap(), 6i32.to_ne_bytes(), "{run}");
}

#[test]
fn a_series_outlives_the_set_up_of_survivors() {
    each_habit_outlives("", "");
}

#[test]
fn a_series_outlives_the_set_up_of_a_spare_that_takes_over_from_its_writer() {
    each_habit_outlives("VICTIM=0 FATE=keeper", "--spares 1");
}

#[test]
fn a_series_outlives_the_set_up_of_a_respawned_rank() {
    each_habit_outlives("VICTIM=0 FATE=keeper", "--respawn");
}

#[test]
fn a_series_outlives_a_second_loss_at_the_end_of_a_set_up() {
    each_habit_outlives("AGAIN=1", "--spares 1");
}

#[test]
fn a_series_has_one_header_after_a_fault_before_the_first_commit() {
    each_habit_outlives("AT=3", "");
}

#[test]
fn a_series_that_was_first_written_after_the_last_commit_is_kept() {
    for settings in ["AT=7", "AT=7 VICTIM=0 FATE=keeper"] {
        let site = Site::new();
        assert_whole(&site, "out/series", "publishes", &run(&site, settings, "publishes", "--spares 1"));
    }
    let site = Site::new();
    assert_failed(&run(&site, "AT=7 FATE=abort", "publishes", ""), "MPI_Abort");
    assert_whole(&site, "out/series", "publishes", &run(&site, "SHOAL_RESUME=on", "publishes", ""));
}

#[test]
fn a_file_that_the_ranks_set_up_together_keeps_all_its_parts() {
    for habit in ["shares", "slices"] {
        for settings in ["", "AT=3", "VICTIM=0 FATE=keeper", "FATE=abort"] {
            let site = Site::new();
            let mut last = run(&site, settings, habit, "--spares 1");
            if settings == "FATE=abort" {
                last = run(&site, "SHOAL_RESUME=on", habit, "");
            }
            assert_whole(&site, "out/series", habit, &last);
            assert_eq!(
                fs::read_to_string(site.path("out/grid")).unwrap(),
                "abc",
                "{habit} {settings}: {last}"
            );
        }
    }
}

#[test]
fn a_series_outlives_a_job_that_resumes_and_one_that_is_refused() {
    for habit in HEADLESS.into_iter().chain(HEADED) {
        let site = Site::new();
        assert_failed(&run(&site, "FATE=abort", habit, ""), "MPI_Abort");
        assert_failed(&run(&site, "", habit, ""), "has the checkpoint of an earlier job");
        assert_whole(&site, "out/series", habit, &run(&site, "SHOAL_RESUME=on", habit, ""));
    }
}

#[test]
fn a_set_up_may_again_make_the_names_that_must_not_be_there() {
    for settings in ["", "AT=3", "VICTIM=0", "VICTIM=0 FATE=keeper"] {
        let site = Site::new();
        assert_whole(&site, "out/series", "heads", &run(&site, settings, "claims", "--spares 1"));
    }
}

#[test]
fn a_series_outlives_the_commands_of_its_writers_set_up() {
    for command in [
        "cp head out/series",
        "cat head > out/series",
        "mv head out/series",
        "if [ -e out/series ]; then mv out/series old; fi; cp head out/series",
        "mv out old; mkdir out; cp head out/series",
    ] {
        let site = Site::new();
        fs::write(site.path("command"), command).unwrap();
        assert_whole(&site, "out/series", "heads", &run(&site, "", "runs", ""));
    }
}

#[test]
fn a_mapped_series_outlives_a_fault_just_after_the_first_commit() {
    for settings in ["AT=5", "AT=7 VICTIM=0 FATE=keeper"] {
        let site = Site::new();
        assert_whole(&site, "out/series", "maps", &run(&site, settings, "maps", "--spares 1"));
    }
}

#[test]
fn a_unit_that_appends_leaves_no_gap_after_a_fault_before_the_first_commit() {
    let (site, program) = (Site::new(), Program::fortran("early_units", "tests/programs/early_units.f90"));
    let run = site.job("", &program, "unknown append publishes 3").layout("2x1").run();
    assert_whole(&site, "series", "publishes", &run);
}

#[test]
fn an_earlier_runs_series_is_renamed_once() {
    for settings in ["", "AT=3", "VICTIM=0 FATE=keeper"] {
        let site = Site::new();
        fs::create_dir(site.path("out")).unwrap();
        fs::write(site.path("out/series"), "last week's").unwrap();
        let run = run(&site, settings, "rotates", "--spares 1");
        assert_whole(&site, "out/series", "rotates", &run);
        assert_eq!(fs::read_to_string(site.path("out/old")).unwrap(), "last week's", "{run}");
    }
}

#[test]
fn a_file_that_only_the_set_up_writes_is_made_anew() {
    let site = Site::new();
    assert_failed(&run(&site, "FATE=abort INPUT=winter", "derives", ""), "MPI_Abort");
    assert_whole(&site, "out/series", "derives", &run(&site, "SHOAL_RESUME=on INPUT=may", "derives", ""));
}

#[test]
fn a_unit_from_before_the_loop_keeps_its_records_however_it_was_opened() {
    let linked_in =
        Program::fortran("static_early_units", "-static-libgfortran tests/programs/early_units.f90");
    for program in [Program::fortran("early_units", "tests/programs/early_units.f90"), linked_in] {
        for opening in ["unknown asis", "replace asis", "new asis", "unknown append"] {
            for (habit, like) in [("skips", "keeps"), ("publishes", "publishes")] {
                let site = Site::new();
                let run = site.job("", &program, &format!("{opening} {habit}")).layout("2x1").run();
                assert_whole(&site, "series", like, &run);
            }
        }
    }
}

fn run_python(site: &Site, settings: &str, arguments: &str) -> Run {
    let (modules, script) =
        (built("prefix/lib/python", "make"), repository().join("tests/programs/early_files.py"));
    let python = Program::at(built("python/bin/python", "make mpi4py"));
    let settings = format!("PYTHONPATH={} {settings}", modules.display());
    site.job(&settings, &python, &format!("-B {} {arguments}", script.display())).layout("2x1").run()
}

#[test]
fn a_series_outlives_a_scripts_set_up_unless_that_is_refused_for_preceding_its_keeper() {
    let (site, late) = (Site::new(), Site::new());
    assert_failed(&run_python(&late, "LATE=1", ""), "series before its keeper takes over");
    assert_eq!(fs::read_to_string(late.path("series")).unwrap(), "head\n");
    assert_whole(&site, "series", "keeps", &run_python(&site, "", ""));
}

#[test]
fn a_job_does_not_resume_with_a_series_that_was_cut_before_its_keeper_began() {
    let site = Site::new();
    assert_failed(&run_python(&site, "", "aborts"), "MPI_Abort");
    assert_failed(
        &run_python(&site, "SHOAL_RESUME=on LATE=1", "aborts"),
        "but a wrapper or a command has since cut it to 5",
    );
}

#[test]
fn a_wrappers_redirections_are_made_once_and_its_input_is_read_again() {
    let (site, program) = (Site::new(), Program::test("sources"));
    let script = format!("exec {} inherits 3< sources >> log", program.path().display());
    fs::write(site.path("script"), script).unwrap();
    fs::write(site.path("sources"), "1\n2\n3\n4\n").unwrap();
    let run = site.job("", &Program::at("/bin/bash"), "script").layout("2x1").run();
    assert!(run.status.success() && run.stderr.contains("going on from"), "{run}");
    let log = fs::read_to_string(site.path("log")).unwrap();
    assert!(log.matches("set up with 10\n").count() >= 2 && !log.contains("with 0"), "{log}");
}
