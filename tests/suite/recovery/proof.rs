//! Each recovery proves itself: forgotten state is an error, and a right model is never refused.

use std::fs;

use shoal_tests::{Program, Run, built, repository};

use super::checkpoints::{Site, assert_failed};

const REFUSAL: &str = "the model has state that its checkpoints lack";
const WARNING: &str = "warning: the model is not deterministic";
const RESTART: &str = "starting again from checkpoint";

/// One of the programs that are called `forgetful`, with the arguments that come before its habits.
struct Model(Program, String);

fn c() -> Model {
    Model(Program::fortran("forgetful-c", "-fopenmp tests/programs/forgetful.c"), String::new())
}

fn fortran() -> Model {
    Model(Program::fortran("forgetful", "-fopenmp tests/programs/forgetful.f90"), String::new())
}

fn python() -> Model {
    let script = repository().join("tests/programs/forgetful.py");
    Model(Program::at(built("python/bin/python", "make mpi4py")), format!("-B {}", script.display()))
}

impl Model {
    fn run_in(&self, site: &Site, options: &str, settings: &str, habits: &str) -> Run {
        fs::write(site.path("forcing"), String::from_iter((1..100).map(|day| format!("{day}\n")))).unwrap();
        let job = site.job(settings, &self.0, &format!("{} {habits}", self.1)).layout("3x1").options(options);
        let job = job.env("OMP_WAIT_POLICY", "passive").env("OPENBLAS_NUM_THREADS", "1");
        job.env("PYTHONPATH", built("prefix/lib/python", "make").to_str().unwrap()).run()
    }

    fn run(&self, settings: &str, habits: &str) -> Run {
        self.run_in(&Site::new(), "--spares 2", settings, habits)
    }

    /// The site of a job that has lost a node, and had no spare.
    #[track_caller]
    fn fail_for_good(&self, settings: &str, habits: &str) -> Site {
        let site = Site::new();
        let run = self.run_in(&site, "", &format!("LOST=1 {settings}"), habits);
        assert!(!run.status.success(), "{run}");
        site
    }

    #[track_caller]
    fn resume(&self, site: &Site, habits: &str) -> Run {
        let run = self.run_in(site, "", "SHOAL_RESUME=finished", habits);
        assert!(run.stderr.contains(" is read from "), "{run}");
        run
    }

    #[track_caller]
    fn assert_refused(&self, settings: &str, habits: &str, array: &str) -> Run {
        let run = self.run(settings, habits);
        assert_failed(&run, REFUSAL);
        let differing =
            run.stderr.split_once("has other values in").unwrap().1.split_once("than it had").unwrap().0;
        assert!(
            differing.contains(&format!("`{array}`")) && run.stderr.contains("That rank protects"),
            "{run}"
        );
        run
    }

    /// It ends on the result of a run without faults, and prints that once.
    #[track_caller]
    fn assert_right(&self, settings: &str, habits: &str) -> Run {
        let [plain, run] = ["", settings].map(|settings| self.run(settings, habits));
        assert!(plain.status.success() && run.status.success(), "{plain}{run}");
        assert!(run.stderr.contains(" from checkpoint "), "{run}");
        assert_eq!(run.value("result"), plain.value("result"), "{run}");
        run
    }

    /// The check refuses it for this `array`, or else it is right.
    #[track_caller]
    fn assert_never_wrong(&self, settings: &str, habits: &str, array: &str) {
        let run = self.run(settings, habits);
        if run.status.success() {
            assert!(run.stderr.contains(" from checkpoint "), "{run}");
            assert_eq!(run.value("result"), self.run("", habits).value("result"), "{run}");
        } else {
            assert_failed(&run, "has other values in");
            assert_failed(&run, &format!("`{array}`"));
        }
    }

    #[track_caller]
    fn assert_proved_at_once(&self, settings: &str, habits: &str) {
        let run = self.assert_right(settings, habits);
        assert!(!run.stderr.contains(RESTART) && !run.stderr.contains("warning: the"), "{run}");
    }

    #[track_caller]
    fn assert_warned(&self, habits: &str, array: &str) {
        let run = self.assert_right("CRASHES=17", habits);
        assert!(
            run.stderr.matches(WARNING).count() == 1 && run.stderr.contains(&format!("`{array}`")),
            "{run}"
        );
    }
}

#[test]
fn a_right_model_is_proved_with_no_further_start() {
    for habits in [
        "plain",
        "gathers",
        "counts_first",
        "overlaps",
        "commits_first",
        "commits_first gathers",
        "swaps names_again",
    ] {
        c().assert_proved_at_once("CRASHES=17", habits);
    }
    fortran().assert_proved_at_once("CRASHES=17", "plain");
    python().assert_proved_at_once("CRASHES=17", "plain");
}

#[test]
fn forgotten_state_is_refused_in_c() {
    for (habits, array) in [
        ("forgets_speed", "height"),
        ("forgets_position", "rainfall"),
        ("forgets_push", "speed"),
        ("forgets_drift", "total"),
        ("forgets_on_rank_2", "soil"),
        ("swaps", "height"),
    ] {
        c().assert_refused("CRASHES=17", habits, array);
    }
}

#[test]
fn forgotten_state_is_refused_whatever_the_shape_of_the_loop() {
    for habit in [
        "counts_first",
        "commits_first",
        "gathers",
        "swaps names_again",
        "silent",
        "timer",
        "timers",
        "padding",
    ] {
        c().assert_refused("CRASHES=17", &format!("forgets_speed {habit}"), "height");
    }
    c().assert_refused("CRASHES=17 LOST=1", "forgets_speed", "height");
}

#[test]
fn an_array_that_stood_still_in_the_record_is_rehearsed_once() {
    c().assert_refused("CRASHES=17", "seldom forgets_seldom", "soil");
    // The interval after that of the fault has no step that adds the mean.
    c().assert_refused("CRASHES=7", "forgets_mean", "soil");
    c().assert_refused("CRASHES=17 LOST=1", "forgets_on_rank_1", "soil");
    let run = c().assert_right("CRASHES=7,0,22", "seldom");
    assert_eq!([RESTART, "going on from"].map(|text| run.stderr.matches(text).count()), [1, 2], "{run}");
}

#[test]
fn what_only_the_lost_node_forgot_is_found_by_one_rehearsal_in_a_job() {
    for habits in ["forgets_only_on_rank_1", "forgets_only_on_rank_1 commits_first"] {
        c().assert_refused("CRASHES=17 LOST=1", habits, "soil");
    }
    let run = c().assert_right("CRASHES=7,0,22 LOST=1", "plain");
    assert_eq!([RESTART, "going on from"].map(|text| run.stderr.matches(text).count()), [1, 2], "{run}");
    assert!(!run.stderr.contains("warning: the"), "{run}");
    c().assert_proved_at_once("CRASHES=7,17 LOST=2", "plain");
}

/// Rank 1 crashes a step after a commit, before any look has seen its soil change. The others get a step further.
#[test]
fn what_only_a_rank_that_lagged_forgot_is_found_by_a_rehearsal() {
    for shape in ["commits_first counts_first", "commits_first silent", "counts_first overlaps"] {
        c().assert_refused("CRASHES=11", &format!("forgets_only_on_rank_1 {shape}"), "soil");
        c().assert_right("CRASHES=11", shape);
    }
}

#[test]
fn a_checkpoint_of_the_level_before_is_refused_though_every_second_step_matches() {
    for crash in ["CRASHES=15", "CRASHES=17", "CRASHES=19"] {
        c().assert_refused(crash, "leaps", "height");
    }
}

#[test]
fn a_monitor_is_not_taken_for_forgotten_state() {
    for settings in ["CRASHES=12", "CRASHES=14", "CRASHES=22", "SHOAL_PROOF=rehearse"] {
        c().assert_right(settings, "monitors");
        c().assert_right(settings, "monitors_alike");
    }
    c().assert_refused("CRASHES=14", "monitors_alike forgets_speed", "height");
}

/// Each of these could as well be forgotten state, and all fresh passes agree on it.
#[test]
fn no_difference_is_excused_for_its_size_or_its_place() {
    for (habits, array) in [
        ("halves_once", "share"),
        ("clears", "edged"),
        ("diagnoses", "timers"),
        ("steady_padding", "buoys"),
        ("many_timers forgets_on_rank_2", "soil"),
    ] {
        c().assert_refused("CRASHES=19", habits, array);
    }
    c().assert_warned("many_timers", "many_timers");
}

/// Both models are right, and their refusals are known issues.
#[test]
fn a_diagnostic_or_steady_padding_never_ends_on_a_wrong_result() {
    for settings in ["CRASHES=12", "CRASHES=14", "CRASHES=22", "SHOAL_PROOF=rehearse"] {
        c().assert_never_wrong(settings, "diagnoses", "timers");
    }
    c().assert_never_wrong("CRASHES=17", "steady_padding", "buoys");
}

#[test]
fn a_count_of_restarts_is_no_forgotten_state_early_in_an_interval_either() {
    c().assert_right("CRASHES=17", "counts_restarts");
}

#[test]
fn cells_that_only_the_set_up_has_written_are_no_forgotten_state() {
    for habits in [
        "fills_edge",
        "fills_edge commits_first counts_first",
        "counts_restarts",
        "counts_restarts counts_commits commits_first",
    ] {
        let run = c().assert_right("CRASHES=19", habits);
        assert!(!run.stderr.contains("warning: the"), "{run}");
    }
    c().assert_refused("CRASHES=19", "fills_edge forgets_speed", "height");
}

#[test]
fn results_that_the_set_up_has_wiped_are_not_excused() {
    c().assert_refused("CRASHES=19", "wipes_series counts_first", "series");
    c().assert_refused("CRASHES=19", "wipes_count", "floods");
}

#[test]
fn nor_are_those_that_it_has_overwritten_with_first_values() {
    for habits in ["overwrites_series counts_first", "overwrites_series counts_first commits_first"] {
        c().assert_refused("CRASHES=19", habits, "series");
    }
}

#[test]
fn an_unused_halo_that_the_set_up_fills_from_a_neighbour_is_no_forgotten_state() {
    c().assert_right("CRASHES=19", "fetches_edge counts_first");
}

#[test]
fn commits_at_different_steps_are_not_compared_though_their_count_is_the_same() {
    let run = c().run("", "commits_when_fresh counts_commits crashes_late");
    assert!(run.status.success() && run.stderr.contains("going on from checkpoint 3"), "{run}");
    assert_eq!(run.value("result"), c().run("", "").value("result"));
}

#[test]
fn a_commit_of_the_restored_state_is_no_progress() {
    for (settings, habits, cause) in [
        ("", "", "3 times with no new checkpoint"),
        ("", "counts_commits", "3 times with no new checkpoint"),
        ("SHOAL_PROOF=off", "", "times before its second commit"),
    ] {
        assert_failed(&c().run(settings, &format!("always_crashes commits_first {habits}")), cause);
    }
}

#[test]
fn a_counter_that_is_wrong_itself_is_refused() {
    c().assert_refused("CRASHES=17", "forgets_step", "rainfall");
}

#[test]
fn a_set_up_that_fills_halos_is_no_step() {
    // The first check has every rank's record, so the loss of a node needs no rehearsal.
    c().assert_proved_at_once("CRASHES=7,17 LOST=2", "commits_first counts_first");
    // A job whose first fault is that loss needs one, as a plain model does.
    let run = c().assert_right("CRASHES=17 LOST=1", "commits_first counts_first");
    assert!(run.stderr.matches(RESTART).count() == 1 && !run.stderr.contains("warning: the"), "{run}");
    c().assert_refused("CRASHES=15", "commits_first counts_first forgets_speed", "height");
}

#[test]
fn the_step_may_share_a_structure_with_what_goes_wrong() {
    for habit in ["one_structure", "large_structure", "one_structure silent"] {
        c().assert_refused("CRASHES=17", &format!("forgets_position {habit}"), "state");
    }
}

#[test]
fn forgotten_state_is_refused_in_fortran_and_python() {
    fortran().assert_refused("CRASHES=17", "forgets_speed", "height");
    fortran().assert_refused("CRASHES=17", "forgets_position", "speed");
    python().assert_refused("CRASHES=17", "forgets_generator", "speed");
    python().assert_refused("CRASHES=17", "swaps", "level");
    python().assert_refused("CRASHES=17", "forgets_speed rebinds", "level");
}

#[test]
fn an_array_that_move_alloc_has_left_is_refused_though_its_memory_is_in_use() {
    let program = Program::fortran("grow_reused", "-cpp -DREUSED tests/programs/grow.f90");
    Model(program, String::new()).assert_refused("", "crash", "level");
}

#[test]
fn an_array_whose_memory_has_a_new_owner_is_taken_for_no_timer_and_no_constant() {
    let model = Model(Program::test("abandoned"), String::new());
    for habit in ["varies", "rests"] {
        assert_failed(&model.run("", habit), "the protected array `level` of rank 0 has been freed");
    }
    assert_eq!(model.run("", "keeps").value("result"), "2000");
}

#[test]
fn a_refusal_leaves_the_checkpoint_from_which_the_mended_model_goes_on() {
    let site = Site::new();
    assert_failed(&c().run_in(&site, "", "CRASHES=17", "forgets_position"), REFUSAL);
    assert_eq!(fs::read_to_string(site.path("published")).unwrap(), "5 10 15 ");
    // The forcing now begins where the model goes on.
    let shifted = Program::at("/usr/bin/env");
    let script = site.path("shifted");
    fs::write(
        &script,
        format!("seq 16 99 > forcing.$$ && mv forcing.$$ forcing && exec {} \"$@\"", c().0.path().display()),
    )
    .unwrap();
    let resumed = Model(shifted, format!("sh {}", script.display())).run_in(
        &site,
        "",
        "SHOAL_RESUME=on",
        "forgets_position",
    );
    assert_eq!(resumed.value("result"), c().run("", "forgets_position").value("result"));
}

#[test]
fn a_late_refusal_leaves_the_disk_what_it_had_before_the_recovery() {
    let site = Site::new();
    assert_failed(&c().run_in(&site, "", "CRASHES=15", "forgets_speed"), "may be wrong");
    let resumed = c().run_in(&site, "", "SHOAL_RESUME=on", "forgets_speed");
    assert!(resumed.stderr.contains("checkpoint 3 is read from"), "{resumed}");
}

#[test]
fn a_late_refusal_saves_the_checkpoint_from_which_the_recovery_started() {
    let site = Site::new();
    let run = c().run_in(&site, "", "CRASHES=15 SHOAL_CHECKPOINT_INTERVAL=1h", "forgets_speed");
    assert_failed(&run, "may be wrong");
    let resumed = c().run_in(&site, "", "SHOAL_RESUME=on SHOAL_PROOF=off", "forgets_speed");
    assert!(resumed.stderr.contains("checkpoint 3 is read from"), "{run}{resumed}");
}

/// The keepers put checkpoint 3 on disk as the job fails. Or the models have, and have waited for their records to be there too.
const WAYS_TO_DISK: [(&str, &str); 2] = [("SHOAL_CHECKPOINT_INTERVAL=1h", ""), ("", "waits")];

#[test]
fn a_job_that_resumes_is_held_to_the_steps_that_the_last_had_made() {
    for (settings, habit) in WAYS_TO_DISK {
        for mistake in ["forgets_position", "forgets_speed commits_first", "leaps", "forgets_push"] {
            let habits = format!("{mistake} {habit}");
            let site = c().fail_for_good(&format!("CRASHES=17 {settings}"), &habits);
            assert_failed(&c().resume(&site, &habits), REFUSAL);
        }
    }
}

#[test]
fn a_job_that_resumes_is_held_to_a_difference_that_takes_several_steps() {
    let habits = "forgets_late commits_first";
    let site = c().fail_for_good("CRASHES=20 SHOAL_CHECKPOINT_INTERVAL=1h", habits);
    assert_failed(&c().resume(&site, habits), REFUSAL);
}

#[test]
fn a_right_job_that_resumes_repeats_no_step() {
    for (settings, habit) in WAYS_TO_DISK {
        let site = c().fail_for_good(&format!("CRASHES=17 {settings}"), habit);
        site.shell("ls saved/*/3-*/steps-0");
        let run = c().resume(&site, habit);
        assert!(run.status.success() && !run.stderr.contains(RESTART), "{run}");
        assert_eq!(run.value("result"), c().run("", "").value("result"));
    }
}

#[test]
fn a_job_that_resumes_repeats_no_step_without_a_whole_record_though_it_has_a_timer() {
    let (stopped, damaged) = (Site::new(), c().fail_for_good("CRASHES=17", "timer waits"));
    assert!(c().run_in(&stopped, "", "STOP=15", "timer waits").status.success());
    damaged.shell("truncate -cs -1 saved/*/3-*/steps-*");
    for site in [stopped, damaged] {
        let run = c().resume(&site, "timer waits");
        assert!(run.status.success() && !run.stderr.contains(RESTART), "{run}");
    }
}

#[test]
fn a_job_that_resumes_may_have_a_timer_but_another_input_only_with_the_proof_off() {
    let run = c().resume(&c().fail_for_good("CRASHES=17", "timer waits"), "timer waits");
    assert!(run.status.success() && run.stderr.contains(WARNING), "{run}");
    assert_eq!(run.value("result"), c().run("", "").value("result"));
    for habits in ["waits", "commits_first waits"] {
        let site = c().fail_for_good("CRASHES=17", habits);
        assert_failed(
            &c().run_in(&site, "", "SHOAL_RESUME=on RAIN=2", habits),
            "other inputs or another build",
        );
        let run = c().run_in(&site, "", "SHOAL_RESUME=on RAIN=2 SHOAL_PROOF=off", habits);
        assert!(run.status.success() && run.stderr.contains(" is read from "), "{run}");
    }
}

#[test]
fn a_fault_right_after_a_commit_is_proved_after_the_next() {
    for model in [c(), fortran()] {
        let run = model.assert_refused("CRASHES=15", "forgets_speed", "height");
        assert!(run.stderr.contains("since it went on from checkpoint 3 may be wrong"), "{run}");
    }
    c().assert_refused("CRASHES=15", "forgets_speed commits_first", "height");
    for (model, habits) in
        [(c(), "plain"), (c(), "gathers counts_first"), (fortran(), "plain"), (python(), "rebinds")]
    {
        let run = model.assert_right("CRASHES=15", habits);
        assert!(run.stderr.contains("checkpoint 4, to check the recovery from checkpoint 3"), "{run}");
        assert!(!run.stderr.contains("warning: the"), "{run}");
    }
}

#[test]
fn a_fault_before_the_first_commit_needs_no_proof() {
    let (plain, run) = (c().run("", "forgets_speed"), c().run("CRASHES=3", "forgets_speed"));
    assert!(run.stderr.contains("going on from the beginning") && !run.stderr.contains(RESTART), "{run}");
    assert_eq!(run.value("result"), plain.value("result"));
}

#[test]
fn a_fault_near_the_end_is_proved_or_else_said_not_to_be() {
    c().assert_refused("CRASHES=27", "forgets_speed", "height");
    c().assert_right("CRASHES=30", "unmaps");
    let run = c().assert_right("CRASHES=25", "plain");
    assert!(run.stderr.contains("ended before the recovery from checkpoint 5 could be checked"), "{run}");
}

#[test]
fn faults_during_the_check_change_no_verdict() {
    for crashes in ["17,16", "17,0,16,16", "15,21", "15,0,21"].map(|it| format!("CRASHES={it}")) {
        c().assert_refused(&crashes, "forgets_speed", "height");
        c().assert_right(&crashes, "timer");
    }
    c().assert_refused("CRASHES=17,16 LOST=1", "forgets_push", "speed");
}

#[test]
fn no_check_repeats_or_loses_what_follows_a_wait() {
    for (options, settings) in [("", "CRASHES=17"), ("", "CRASHES=15"), ("--rehearse", "")] {
        let site = Site::new();
        let run = c().run_in(&site, options, settings, "timer");
        assert!(run.status.success() && run.stderr.contains(RESTART), "{run}");
        assert_eq!(fs::read_to_string(site.path("published")).unwrap(), "5 10 15 20 25 ", "{run}");
    }
}

#[test]
fn timers_and_padding_that_vary_only_cause_a_warning() {
    for (habit, array) in [("timer", "seconds"), ("padding", "buoys")] {
        c().assert_warned(habit, array);
    }
    // A clock of seconds may not have moved at all.
    c().assert_right("CRASHES=17", "coarse_timer");
    fortran().assert_warned("timer", "seconds");
    python().assert_warned("timer", "seconds");
}

#[test]
fn a_timer_costs_one_more_start_in_all_and_not_one_for_each_fault() {
    let run = c().assert_right("CRASHES=7,0,17,22", "timer");
    assert_eq!([RESTART, WARNING].map(|text| run.stderr.matches(text).count()), [1, 1], "{run}");
}

#[test]
fn sums_over_threads_and_wildcards_end_no_job() {
    for crash in ["CRASHES=16", "CRASHES=17", "CRASHES=19"] {
        c().assert_right(crash, "threads");
        c().assert_right(crash, "wildcards");
        fortran().assert_right(crash, "threads");
    }
}

#[test]
fn wildcards_end_no_job_though_one_sender_is_nearly_always_first() {
    let model = Model(Program::fortran("drifters", "tests/programs/drifters.c"), String::new());
    for crash in ["17", "19", "28"] {
        let run = model.run("", crash);
        assert!(run.status.success() && run.stderr.contains("going on from checkpoint"), "{run}");
        assert_eq!(run.value("result"), model.run("", "0").value("result"));
    }
}

#[test]
fn memory_that_an_array_has_left_between_two_commits_proves_nothing_against_it() {
    for crash in ["CRASHES=12", "CRASHES=13", "CRASHES=14"] {
        c().assert_right(crash, "allocates names_again");
    }
    c().assert_refused("CRASHES=12", "allocates names_again forgets_speed", "height");
}

#[test]
fn requests_in_flight_hide_only_the_arrays_that_they_write() {
    c().assert_refused("CRASHES=17", "overlaps forgets_push", "speed");
    c().assert_right("CRASHES=17", "receives_ahead");
    c().assert_refused("CRASHES=17", "receives_ahead forgets_speed", "height");
}

#[test]
fn a_model_that_commits_by_the_clock_is_not_refused() {
    for crash in ["CRASHES=12", "CRASHES=15", "CRASHES=18"] {
        c().assert_right(crash, "commits_by_the_clock");
        c().assert_right(crash, "commits_by_the_clock silent");
    }
}

#[test]
fn a_rehearsal_finds_forgotten_state_with_no_fault() {
    assert_failed(&c().run_in(&Site::new(), "--rehearse", "", "forgets_speed"), REFUSAL);
    c().assert_refused("SHOAL_PROOF=rehearse", "forgets_speed commits_first", "height");
    c().assert_refused("SHOAL_PROOF=Rehearse", "forgets_push silent", "speed");
    fortran().assert_refused("SHOAL_PROOF=rehearse", "forgets_position", "speed");
    python().assert_refused("SHOAL_PROOF=rehearse", "forgets_speed rebinds", "level");
}

#[test]
fn a_right_model_passes_its_two_rehearsals() {
    for (model, habits) in
        [(c(), "plain"), (c(), "commits_first"), (fortran(), "plain"), (python(), "rebinds")]
    {
        let run = model.assert_right("SHOAL_PROOF=rehearse", habits);
        assert_eq!(run.stderr.matches("has found nothing forgotten").count(), 2, "{run}");
    }
}

#[test]
fn the_proof_can_be_turned_off() {
    let (plain, run) = (c().run("", "forgets_speed"), c().run("CRASHES=17 SHOAL_PROOF=off", "forgets_speed"));
    assert!(run.status.success() && run.value("result") != plain.value("result"), "{run}");
}
