//! Keepers: what starts a model again and what is final, and what a fresh process must find as the first did.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use shoal_tests::{Job, Program, Run, built, repository};

use super::checkpoints::Site;
use super::saving::{idlers, model};
use crate::diagnosis::long::debugging::shoal;

/// Three nodes of one rank of kept.c.
fn kept(site: &Site, settings: &str) -> Job {
    site.job(settings, &Program::test("kept"), "").env("SHOAL_CHECKPOINT_DIR", "").layout("3x1")
}

/// Runs `line` by bash in a new folder, with the installed tree in `PATH`, kept.c in `$MODEL` and other launchers in `$HYDRA` and `$MPIRUN`.
fn in_shell(line: &str) -> (Option<i32>, String) {
    let (site, prefix) = (Site::new(), built("prefix", "make"));
    let mut shell = Command::new("timeout");
    shell.args(["120", "bash", "-c", &format!("PATH={}/bin:$PATH; exec 2>&1; {line}", prefix.display())]);
    shell.current_dir(site.path("")).env("MODEL", Program::test("kept").path());
    shell.env("LD_LIBRARY_PATH", prefix.join("lib")).env("PYTHONPATH", prefix.join("lib/python"));
    let hydra = built("mpich/bin/mpiexec.hydra", "make hydra");
    let mpirun = built("openmpi/bin/mpirun", "make open-mpi");
    shell.env("HYDRA", format!("{} -disable-auto-cleanup", hydra.display()));
    shell.env(
        "MPIRUN",
        format!("{} --allow-run-as-root --oversubscribe --runtime-options recoverable", mpirun.display()),
    );
    let output = shell.output().unwrap();
    (output.status.code(), String::from_utf8_lossy(&output.stdout).into())
}

#[track_caller]
pub fn assert_prints(line: &str, texts: &[&str]) {
    let (status, printed) = in_shell(line);
    assert!(
        status == Some(0) && texts.iter().all(|text| printed.contains(text)),
        "{line}: {status:?}\n{printed}"
    );
}

#[track_caller]
pub fn assert_refused(line: &str, cause: &str) {
    let (status, printed) = in_shell(line);
    assert!(status == Some(1) && printed.contains(cause), "{line}: {status:?}\n{printed}");
}

fn starts(run: &Run) -> usize {
    run.stdout.matches("a start").count()
}

#[track_caller]
fn assert_recovers(run: &Run, cause: &str) {
    assert!(run.status.success() && run.value("sum") == "120" && run.stderr.contains(cause), "{run}");
}

#[test]
fn a_crash_needs_no_spare_whichever_thread_meets_it() {
    for (harm, cause) in
        [("segv", "killed by SIGSEGV"), ("kill", "killed by SIGKILL"), ("thread", "killed by SIGKILL")]
    {
        assert_recovers(&kept(&Site::new(), &format!("HARM={harm}")).run(), cause);
    }
}

#[test]
fn a_model_that_stays_stopped_is_started_again() {
    assert_recovers(&kept(&Site::new(), "HARM=stop").run(), "going on from checkpoint 5");
}

#[test]
fn so_is_one_that_is_stopped_before_mpi_init() {
    assert_recovers(&kept(&Site::new(), "HARM=stop WHEN=start").run(), "stayed stopped in start-up");
}

#[test]
fn idle_spares_do_not_wait_for_a_keeper_that_is_stopped_after_the_loop() {
    assert_refused(
        "HARM=stop_keeper WHEN=after shoal run --layout 3x1 --spares 1 --timeout 60 -- $MODEL",
        "finalize failed",
    );
}

#[test]
fn spares_that_the_program_asks_for_too_late_do_not_work_as_ranks() {
    assert_refused("SPARES=1 shoal run -n 4 -- $MODEL", "set it before the program starts");
    assert_prints("SPARES=1 shoal run -n 3 --spares 1 -- $MODEL", &["sum 120"]);
}

#[test]
fn a_lost_keeper_needs_a_spare() {
    assert_recovers(
        &kept(&Site::new(), "HARM=keeper").options("--spares 1").run(),
        "going on from checkpoint 5",
    );
    let run = kept(&Site::new(), "HARM=keeper").run();
    assert!(run.status.code() == Some(137) && run.stderr.contains("0 spares are left"), "{run}");
}

#[test]
fn keepers_that_lack_a_quorum_say_so_and_go_on_when_it_is_back() {
    let faults = "--fault pause:node=0,1@0ms --fault resume:node=0,1@25s";
    let run = kept(&Site::new(), "READS=some").options(faults).run();
    assert!(run.status.success() && run.stderr.matches("waiting for a quorum").count() == 1, "{run}");
}

/// Only the model sends enough to find that out.
#[test]
fn a_node_that_only_short_packets_reach_is_replaced() {
    let job = Program::build("examples/tidal")
        .job("--steps 3000 --pace 1000 --survive --checkpoint-every 200")
        .layout("4x1");
    let run = job.clone().options("--spares 1 --fault blackhole:node=2:large@500ms").run();
    assert!(run.status.success() && run.value("digest") == job.run().value("digest"), "{run}");
}

#[test]
fn a_crash_is_outlived_under_any_launcher_and_under_none() {
    let job = |site: &Site| site.job("HARM=segv", &Program::test("kept"), "");
    assert_recovers(&job(&Site::new()).run_under_hydra(3), "going on from");
    assert_recovers(&job(&Site::new()).run_under_open_mpi("", 3), "going on from");
    for kind in ["pmi2", "pmix"] {
        assert_recovers(
            &job(&Site::new()).run_under_slurm(&format!("srun --mpi={kind} --ntasks=3")),
            "going on from",
        );
    }
    assert_prints("HARM=segv VICTIM=0 $MODEL", &["going on from", "sum 40"]);
}

#[test]
fn a_crash_is_outlived_behind_a_wrapper_under_hydra_and_in_a_scripts_second_program() {
    assert_prints("HARM=kill $HYDRA -n 3 sh -c '$MODEL; exit'", &["going on from", "sum 120"]);
    assert_prints(
        "shoal run --layout 3x1 --respawn -- sh -c '$MODEL && SHARE=2 HARM=kill $MODEL'",
        &["sum 120", "sum 240"],
    );
}

#[test]
fn a_model_that_the_loader_runs_is_started_again_by_it() {
    let loader = "$(ldd $MODEL | grep -o '/[^ ]*/ld-[^ ]*')";
    assert_prints(
        &format!("HARM=segv shoal run --layout 3x1 -- {loader} $MODEL"),
        &["going on from", "sum 120"],
    );
}

#[test]
fn a_pipeline_hides_no_abort_from_an_mpirun_that_lets_survivors_go_on() {
    for harm in ["HARM=abort", "HARM=exit", "HARM=segv WHEN=always", "HARM=keeper"] {
        assert_refused(&format!("{harm} $MPIRUN -n 3 sh -c '$MODEL | cat'"), "the launcher might miss");
    }
}

#[test]
fn a_models_own_abort_or_exit_is_final() {
    for (harm, status, text) in
        [("abort", 7, "MPI_Abort was called"), ("exit", 5, "rank 1 on node node1 exited with status 5")]
    {
        let run = kept(&Site::new(), &format!("HARM={harm}")).options("--spares 1").run();
        assert!(run.status.code() == Some(status) && starts(&run) == 1 && run.stderr.contains(text), "{run}");
    }
}

#[test]
fn a_model_that_always_crashes_is_given_up() {
    let run = kept(&Site::new(), "HARM=segv WHEN=always").env("SHOAL_PROOF", "off").run();
    assert!(
        run.status.code() == Some(139) && starts(&run) == 3 && run.stderr.contains("failed 3 times"),
        "{run}"
    );
}

#[test]
fn a_crash_before_the_loop_is_outlived_only_if_the_program_enters_it_or_has_spares() {
    for harm in ["kill", "keeper"] {
        let settings = format!("HARM={harm} WHEN=before");
        assert_recovers(
            &kept(&Site::new(), &settings).options("--spares 1").run(),
            "going on from the beginning",
        );
        let run = kept(&Site::new(), &format!("{settings} NO_LOOP=1")).run();
        assert!(run.status.code() == Some(137) && starts(&run) <= 1, "{run}");
    }
}

#[test]
fn a_crash_after_the_loop_fails_the_job() {
    for (harm, status) in [("segv", 139), ("keeper", 137)] {
        let run = kept(&Site::new(), &format!("HARM={harm} WHEN=after")).options("--spares 1").run();
        assert!(run.status.code() == Some(status) && starts(&run) == 1, "{run}");
    }
}

#[test]
fn a_program_that_ends_before_mpi_init_has_its_own_status() {
    assert_prints("$MODEL 0", &["usage"]);
    assert_prints("shoal run --layout 3x1 --spares 1 $MODEL 0", &["usage"]);
    assert_eq!(in_shell("shoal run --layout 3x1 $MODEL 2").0, Some(2));
    assert_refused(
        "shoal run --layout 3x1 -- sh -c 'exec $MODEL ${PMI_RANK%[12]}'",
        "rank 0 exited with status 0 without calling MPI_Init",
    );
}

#[test]
fn a_spare_has_the_environment_of_the_rank_that_it_replaces() {
    for spares in ["--spares 1", "--respawn"] {
        let wrapper = "sh -c '[ $PMI_RANK$SHOAL_JOIN != 1 ] || export SHARE=100; exec $MODEL'";
        assert_prints(
            &format!("HARM=keeper shoal run --layout 3x1 {spares} -- {wrapper}"),
            &["going on from", "sum 4080"],
        );
    }
}

#[test]
fn environments_that_the_keepers_gather_in_several_pieces_arrive_whole() {
    let long = "[ $PMI_RANK = 0 ] || export A=$(printf %0100000d $PMI_RANK) B=$(printf %0100000d 1)";
    let wrapper = format!("sh -c '{long}; [ $PMI_RANK != 1 ] || export SHARE=100; exec $MODEL'");
    assert_prints(
        &format!("HARM=keeper shoal run --layout 3x1 --spares 1 -- {wrapper}"),
        &["going on from", "sum 4080"],
    );
}

/// These ranks make two circles. Each adds its own number to the sum.
#[test]
fn a_spare_gets_its_ranks_environment_from_the_keepers_of_its_circle() {
    let wrapper = "sh -c 'export SHARE=$PMI_RANK; exec $MODEL'";
    assert_prints(
        &format!("HARM=keeper VICTIM=17 shoal run --layout 3x11 --spares 1 -- {wrapper}"),
        &["going on from", &format!("sum {}", 40 * (0..33).sum::<u32>())],
    );
}

#[test]
fn a_spare_keeps_the_variables_of_its_host() {
    let wrapper = "sh -c '[ $PMI_RANK != 1 ] || export SHARE=100; exec $MODEL'";
    let line = format!("HARM=keeper shoal run --layout 3x1 --spares 1 -- {wrapper}");
    // Rank 1 adds 100 in the 25 steps before its loss, and the spare adds 1.
    assert_prints(
        &format!("SHOAL_PROOF=off SHOAL_HOST_VARIABLES=SITE,SHA* {line}"),
        &["going on from", "sum 2595"],
    );
}

#[test]
fn each_start_gets_what_the_set_up_has_read_from_standard_input() {
    for harm in ["kill", "keeper"] {
        let settings = format!("HARM={harm} VICTIM=0 READS=setup");
        for input in ["< input", "< <(cat input)", "< <(cat input; until [ -e done ]; do sleep 0.1; done)"] {
            assert_prints(
                &format!("seq 8 9 > input; {settings} shoal run --layout 3x1 --spares 1 $MODEL {input}"),
                &["going on from", "sum 400"],
            );
        }
        for launcher in ["$HYDRA", "$MPIRUN"] {
            let line = format!(
                "printf '# share\\n8\\n' | {settings} SHOAL_SPARES=1 {launcher} -n 4 bash -c '[ ${{PMI_RANK:-$PMIX_RANK}} = 0 ] || exec $MODEL; exec $MODEL < <(grep -m 1 -v \"#\")'"
            );
            // These launchers count a lost process against the job.
            assert_prints(&format!("{line} || [ {harm} = keeper ]"), &["going on from", "sum 400"]);
        }
    }
}

#[test]
fn steps_that_read_on_in_a_pipe_are_refused_after_a_recovery() {
    assert_prints("seq 40 | READS=steps shoal run --layout 3x1 $MODEL", &["sum 900"]);
    for habit in ["HARM=kill READS=steps", "HARM=keeper VICTIM=0 READS=steps", "HARM=kill READS=some"] {
        assert_refused(
            &format!("seq 40 | {habit} shoal run --layout 3x1 --spares 1 $MODEL"),
            "what the steps have read from standard input",
        );
    }
}

/// The second command comes while steps are repeated, so the check would find that they differ.
#[test]
fn a_pipe_that_has_been_idle_since_the_checkpoint_may_be_polled() {
    let typist = "await() { until grep -qs \"$1\" log; do sleep 0.01; done; }; await 'step 8'; echo 7; await 'going on'; echo 50; await sum";
    assert_prints(
        &format!(
            "({typist}) | SHOAL_PROOF=off HARM=kill READS=some shoal run --layout 3x1 $MODEL > log 2>&1; cat log"
        ),
        &["going on from", "sum 57"],
    );
}

#[test]
fn a_command_from_well_before_the_checkpoint_passes_the_check() {
    let typist = "await() { until grep -qs \"$1\" log; do sleep 0.01; done; }; await 'step 8'; echo 7; await 'sum\\|error'";
    assert_prints(
        &format!("({typist}) | HARM=kill READS=some shoal run --layout 3x1 $MODEL > log 2>&1; cat log"),
        &["going on from", "sum 7\n"],
    );
}

/// The pipe stays open and idle until the job has ended. A set-up that got the steps' old command would carry it out twice.
#[test]
fn a_polled_pipe_repeats_no_command_in_silence_and_hangs_no_reader() {
    for place in ["steps", "setup"] {
        let job = format!("WAITS={place} HARM=kill READS=some shoal run --layout 3x1 $MODEL < pipe");
        assert_refused(
            &format!("mkfifo pipe; exec 7<> pipe; echo 7 >&7; {job}"),
            "what the steps have read from standard input",
        );
    }
}

/// Start-up times a round among many nodes if hops are long, and once counted the vacant places among those.
#[test]
fn two_distant_nodes_that_others_may_join_can_start() {
    assert_prints(
        "SHOAL_MACHINE=crowding=1 shoal run --layout 2x1 --latency 1ms --join-dir join $MODEL",
        &["sum 80"],
    );
}

/// The spare has the line from the record of the job's start, and its steps never read again.
#[test]
fn a_spares_set_up_does_not_get_a_line_that_the_steps_have_used() {
    let job = "WAITS=setup HARM=keeper VICTIM=0 READS=once shoal run --layout 3x1 --spares 1 $MODEL < pipe";
    assert_refused(
        &format!("mkfifo pipe; exec 7<> pipe; echo 7 >&7; {job}"),
        "what the steps have read from standard input",
    );
}

#[test]
fn a_keeper_takes_no_more_of_a_pipe_than_its_model_does() {
    assert_prints("seq 3 | { READS=setup $MODEL; echo left: $(cat); }", &["sum 40", "left: 2 3"]);
}

#[test]
fn a_large_input_with_no_lines_is_given_again_in_good_time() {
    let line = "head -c 200M /dev/zero | READS=all HARM=kill shoal run --layout 3x1 $MODEL";
    assert_prints(line, &["going on from", "sum 8080"]);
}

#[test]
fn a_python_model_is_kept_from_its_import_on() {
    let python = built("python/bin/python", "make mpi4py");
    let script = repository().join("tests/programs/kept.py");
    let line =
        format!("seq 3 500 | shoal run --layout 3x1 --spares 1 {} -B {}", python.display(), script.display());
    assert_prints(&line, &["going on from", "level 36"]);
    assert_prints(&format!("{line} keeper"), &["going on from", "level 36"]);
    assert_refused(&format!("{line} steps"), "what the steps have read from standard input");
}

#[test]
fn what_a_model_has_left_running_ends_before_it_starts_again() {
    let site = Site::new();
    let run = kept(&site, "HARM=segv VICTIM=0 ORPHAN=log").env("SHOAL_PROOF", "off").run_alone();
    assert!(run.status.success(), "{run}");
    let log = fs::read_to_string(site.path("log")).unwrap();
    let mut writers = Vec::from_iter(log.lines());
    writers.dedup();
    assert!(writers.len() <= 2 && run.stderr.contains("going on from"), "{writers:?}: {run}");
    std::thread::sleep(Duration::from_millis(200));
    assert_eq!(
        fs::read_to_string(site.path("log")).unwrap().lines().filter(|&it| it == writers[0]).count(),
        log.matches(writers[0]).count()
    );
}

#[test]
fn openmp_binds_a_kept_model_as_it_would_any() {
    let program = Program::fortran("kept_places", "tests/programs/kept_places.c -fopenmp");
    let run = program.job("").env("OMP_PROC_BIND", "true").env("OMP_PLACES", "threads").run_alone();
    assert_eq!(
        run.value("places"),
        rustix::thread::sched_getaffinity(None).unwrap().count().to_string(),
        "{run}"
    );
}

/// The processes of each rank that has said `ready`: its model and its keeper.
fn ready(printed: &str) -> Vec<[Pid; 2]> {
    let pids =
        |line: &str| Vec::from_iter(line.split(' ').map(|it| Pid::from_raw(it.parse().unwrap()).unwrap()));
    printed.lines().filter_map(|line| pids(line.strip_prefix("ready ")?).try_into().ok()).collect()
}

#[test]
fn a_signal_reaches_the_model_once_and_the_tools_see_the_model() {
    let site = Site::new();
    let job = kept(&site, "IDLE=1").options("--spares 1").start("ready");
    let start = Instant::now();
    while ready(&job.printed()).len() < 3 && start.elapsed() < Duration::from_secs(60) {
        std::thread::sleep(Duration::from_millis(10));
    }
    let status = shoal("status --json", &job);
    assert!(status.contains(r#""size":3"#) && !status.contains("shoal-keeper"), "{status}");

    shoal("suspend-timeouts 1m", &job);
    let ranks = ready(&job.printed());
    ranks[0].iter().for_each(|&pid| kill_process(pid, Signal::STOP).unwrap());
    std::thread::sleep(Duration::from_secs(10));
    ranks[0].iter().for_each(|&pid| kill_process(pid, Signal::CONT).unwrap());

    for [_, keeper] in ranks {
        kill_process(keeper, Signal::USR2).unwrap();
    }
    std::thread::sleep(Duration::from_secs(1));
    kill_process(Pid::from_raw(job.pid().cast_signed()).unwrap(), Signal::USR2).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let (status, printed) = job.end_with(Signal::USR1);
    assert!(
        status.success() && printed.matches("has heard 2.").count() == 3 && !printed.contains("going on"),
        "{printed}"
    );
}

#[test]
fn a_new_pass_keeps_the_timeouts_suspended() {
    let site = Site::new();
    let job = model(&site, "ENDING=idle").start("ready");
    // Signals the first model that has idled, once so many have.
    let signal_after = |count, signal| {
        job.await_printed("that all ranks idle", |printed| idlers(printed).len() >= count);
        kill_process(Pid::from_raw(idlers(&job.printed())[count - 4][1]).unwrap(), signal).unwrap();
    };
    shoal("suspend-timeouts 20m", &job);
    signal_after(4, Signal::KILL);
    signal_after(8, Signal::STOP);
    std::thread::sleep(Duration::from_secs(9));
    let (_, printed) = job.end_with(Signal::KILL);
    assert_eq!(printed.matches("going on from").count(), 1, "{printed}");
}

#[test]
fn spares_do_not_replace_ranks_that_obey_sigterm_under_another_launcher() {
    let line = format!(
        "SHOAL_SPARES=2 $HYDRA -n 4 {} > log 2>&1 & until grep -qx 'step 3' log; do sleep 0.1; done; kill $!; wait $!; status=$?; cat log; exit $status",
        Program::test("obedient").path().display()
    );
    let (status, printed) = in_shell(&line);
    assert!(
        status != Some(124) && !printed.contains("step 30") && !printed.contains("going on"),
        "{status:?}: {printed}"
    );
}

#[test]
fn the_report_is_the_models() {
    assert_prints(
        "SHOAL_TRACE=trace.json HARM=kill shoal run --layout 3x1 $MODEL && grep -qi allreduce trace.json && ! grep -qi rebuild trace.json",
        &["sum 120"],
    );
}
