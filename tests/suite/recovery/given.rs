//! A pass gets the input that the first one got, or fails. And a keeper that takes over late repeats nothing that does harm.

use shoal_tests::{Program, built, repository};

use super::keepers::{assert_prints, assert_refused};

const RUN: &str = "shoal run --layout 3x1";
const LATE: &str = "before its keeper takes over";
const LAST_RUN: &str = "echo last run > result;";
const BOTH_RUNS: &str = "[ \"$(cat result.old result | xargs)\" = 'last run this run' ]";

fn model() -> String {
    Program::test("given").path().display().to_string()
}

/// The same, but it also names this call of a recovery by hand.
fn naming(call: &str) -> String {
    let flags = format!("-DBY_HAND=MPIX_Comm_{call} tests/programs/given.c");
    Program::fortran(&format!("given-{call}"), &flags).path().display().to_string()
}

fn python() -> String {
    let script = repository().join("tests/programs/given.py");
    format!("{} -B {}", built("python/bin/python", "make mpi4py").display(), script.display())
}

/// The job is refused, and has moved the last run's result aside only once.
#[track_caller]
fn assert_refused_harmlessly(command: &str) {
    assert_prints(&format!("{LAST_RUN} ! {RUN} -- {command} && {BOTH_RUNS}"), &[LATE, "MPIX_Enter_keeper"]);
}

#[test]
fn a_late_keeper_refuses_a_program_that_has_changed_a_file_before_it_does_so_again() {
    let late = naming("shrink");
    assert_refused_harmlessly(&format!("{late} renames"));
    assert_refused_harmlessly(&format!("{late} commands"));
    assert_refused_harmlessly(&format!("{} renames", python()));
    assert_prints(&format!("{LAST_RUN} {RUN} -- {late} renames enters && {BOTH_RUNS}"), &["level 0"]);
}

#[test]
fn a_program_that_only_agrees_has_its_keeper_from_the_start() {
    let job = format!("{RUN} -- {} renames peeks", naming("agree"));
    assert_prints(&format!("{LAST_RUN} seq 7 2000 | {job} && {BOTH_RUNS}"), &["level 7"]);
}

#[test]
fn a_late_keeper_refuses_a_program_that_has_read_input_which_it_cannot_give_again() {
    let (late, cause) = (format!("{RUN} -- {}", naming("shrink")), "reads standard input before its keeper");
    assert_refused(&format!("seq 7 2000 | {late} peeks"), cause);
    assert_refused(&format!("seq 7 9 > input; {RUN} -- {} peeks < input", python()), cause);
    assert_prints(&format!("seq 7 2000 > input; {late} peeks < input"), &["level 7"]);
    assert_prints(&format!("seq 40 | {late} reads"), &["level 820"]);
}

#[test]
fn with_restarts_the_launcher_has_a_script_kept_from_its_first_line() {
    let script = "import os\nos.chdir('run')\nos.write(os.open('starts', os.O_CREAT | os.O_APPEND | os.O_WRONLY), b'x')\n\
        from mpi4py import MPI\nprint('preloaded:', os.environ.get('LD_PRELOAD', '') + '.')";
    let job =
        format!("{RUN} --restarts 1 -- {} model.py", built("python/bin/python", "make mpi4py").display());
    let line = format!("mkdir run; echo \"{script}\" > model.py; {job} && echo starts: $(cat run/starts).");
    assert_prints(&line, &["starts: xxx.", "preloaded: ."]);
}

#[test]
fn a_recovery_is_refused_if_the_settings_that_its_set_up_reads_have_changed() {
    let job = format!("{RUN} --spares 1 -- {} settings", model());
    let after =
        |deed: &str, victim: &str| format!("echo 1000 > settings; MIDWAY='{deed}; kill -9 ${victim}' {job}");
    for (deed, victim) in
        [("echo 2000 > settings", "model"), ("echo 2000 > settings", "keeper"), ("rm settings", "model")]
    {
        assert_prints(&format!("{}; [ $? != 0 ]", after(deed, victim)), &["settings has changed"]);
    }
    assert_prints(&after("echo 1000 > settings", "model"), &["going on from", "level 1000"]);
    assert_prints(&format!("{} overwrites", after("true", "model")), &["going on from", "level 1000"]);
    let late = format!("{} protects_first; [ $? != 0 ]", after("echo 2000 > settings", "model"));
    assert_prints(&late, &["settings has changed"]);
}

#[test]
fn so_is_one_whose_file_on_standard_input_has_changed() {
    let job = format!("MIDWAY='echo 8 > input; kill -9 $model' {RUN} -- {} peeks < input", model());
    assert_prints(&format!("echo 7 > input; ! {job}"), &["the file on standard input has changed"]);
}

#[test]
fn so_is_one_whose_set_up_reads_an_inherited_file_that_has_changed() {
    let job = |flood, habit| {
        let rank = format!("bash -c 'exec {} {habit} 7< settings'", model());
        format!("echo 1000 > settings; MIDWAY='echo {flood} > settings; kill -9 $model' {RUN} -- {rank}")
    };
    assert_prints(&format!("{}; [ $? != 0 ]", job(2000, "inherits")), &["settings has changed"]);
    assert_prints(&job(1000, "inherits"), &["going on from", "level 1000"]);
    assert_prints(&job(2000, ""), &["going on from", "level 0"]);
}

#[test]
fn so_is_one_that_reads_another_inherited_pipe_again() {
    let job = |habit| {
        let rank = format!("bash -c 'exec {} {habit} 7< <(echo 1000)'", model());
        format!("SETTINGS=/dev/fd/7 MIDWAY='kill -9 $model' {RUN} -- {rank}")
    };
    assert_prints(&format!("! {}", job("settings")), &["a pipe that it has inherited"]);
    assert_prints(&job(""), &["going on from", "level 0"]);
}

#[test]
fn what_a_keeper_cannot_follow_is_refused_at_once() {
    assert_prints(&format!("! {RUN} --timeout 60 -- {} forks", model()), &["has forked before MPI_Init"]);
    assert_prints(&format!("! {RUN} -- {} sets", model()), &["has set SHOAL_JOIN_DIR after its keeper"]);
}

#[test]
fn a_spare_for_rank_0_can_seek_in_a_long_file_on_standard_input() {
    let job = |deed: &str| {
        let job = format!("{RUN} --spares 1 -- {} seeks < input", model());
        format!("seq -f %49999.0f 40 > input; MIDWAY='{deed} kill -9 $keeper' {job}")
    };
    assert_prints(&job(""), &["going on from", "level 820"]);
    assert_prints(&format!("{}; [ $? != 0 ]", job("rm input;")), &["cannot open the file that was"]);
}

#[test]
fn a_job_that_resumes_does_not_take_old_records_of_standard_input_for_new_ones() {
    for (stop, input) in [(20, "< <(seq 40)"), (10, "< <(seq 40)"), (20, "< input")] {
        let job = |habits| format!("{RUN} -- {} {habits} {input}", model());
        let twice = |habits| {
            let settings = "export SHOAL_CHECKPOINT_DIR=saved SHOAL_RESUME=finished";
            format!("seq 40 > input; {settings}; STOP={stop} {0} && {0}", job(habits))
        };
        let refused = format!("{}; [ $? != 0 ] && ls saved/*/*/confirmed", twice("reads"));
        assert_prints(&refused, &["have read standard input from its beginning again"]);
        assert_prints(&twice("reads skips"), &["level 820"]);
    }
    let job = format!("SHOAL_CHECKPOINT_DIR=saved SHOAL_RESUME=finished {RUN} -- {} reads", model());
    assert_prints(&format!("seq 40 | STOP=20 {job} && seq 21 40 | {job}"), &["level 820"]);
}

#[test]
fn nor_does_a_script_that_has_buffered_all_of_its_input() {
    let twice = |habit| {
        let job =
            format!("SHOAL_CHECKPOINT_DIR=saved SHOAL_RESUME=finished {RUN} -- {} {habit} < input", python());
        format!("seq 40 > input; STOP=20 {job} && {job}")
    };
    let refused = format!("{}; [ $? != 0 ]", twice("reads"));
    assert_prints(&refused, &["have read standard input from its beginning again"]);
    assert_prints(&twice("skips"), &["level 820"]);
}

#[test]
fn an_array_is_not_restored_as_another_type_or_in_another_order() {
    let job = format!("MIDWAY='kill -9 $model' {RUN} -- {} retypes", model());
    assert_prints(&format!("! {job}"), &["the array `level` has the type"]);
    for (habit, what) in [("transposes", "order C, but had F"), ("swaps_bytes", "type >f8, but had float64")]
    {
        assert_prints(&format!("! {RUN} -- {} {habit}", python()), &[&format!("`heat` has the {what}")]);
    }
}

#[test]
fn a_python_model_may_have_workers_and_a_variable_with_the_name_of_an_array() {
    assert_prints(&format!("{RUN} -- {} pools", python()), &["going on from", "level 120"]);
}

#[test]
fn a_file_that_a_model_depends_on_may_be_larger_than_its_memory() {
    let job = format!("shoal run -n 1 -- sh -c 'ulimit -d 500000; exec {} depends'", model());
    assert_prints(&format!("truncate -s 600M forcing; {job}"), &["level 0"]);
}
