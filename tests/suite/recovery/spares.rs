//! Who may become a spare, and what must not cost a job its spares.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use shoal_tests::{Job, Program, built};
use tempfile::TempDir;

use crate::output;

/// Three ranks of the resilient loop, of which rank 1 crashes. Each starts in `lines`, with the command in `$@` and a new folder in `$DIR`.
pub fn scripted(lines: &str) -> (Job, TempDir) {
    let folder = TempDir::new().unwrap();
    let script = folder.path().join("script");
    fs::write(&script, lines).unwrap();
    let arguments = format!("{} {} loop", script.display(), Program::test("resilient").path().display());
    let job = Program::at("/bin/sh").job(&arguments).layout("3x1").env("VICTIMS", "0x2").env("AT", "15");
    (job.env("DIR", folder.path().to_str().unwrap()), folder)
}

#[test]
fn a_spare_takes_no_rank_of_another_folder_unless_both_have_one_role() {
    let (job, _folder) = scripted(r#"[ $PMI_RANK != 3 ] || cd "$DIR"; exec "$@""#);
    let run = job.clone().options("--spares 1").run();
    assert!(!run.status.success() && run.stderr.contains("another working directory"), "{run}");
    let run = job.clone().options("--spares 1").env("VICTIMS", "0").run();
    assert!(run.status.success() && run.stderr.contains("can replace no rank"), "{run}");
    let run = job.options("--spares 1").env("SHOAL_ROLE", "ocean").run();
    assert!(run.status.success() && !run.stderr.contains("can replace no rank"), "{run}");
}

#[test]
fn no_other_user_can_write_in_a_join_directory() {
    let (job, folder) = scripted(r#"exec "$@""#);
    let empty = folder.path().join("join");
    fs::create_dir(&empty).unwrap();
    let join = |directory: &std::path::Path| {
        fs::set_permissions(directory, Permissions::from_mode(0o777)).unwrap();
        job.clone().options(&format!("--respawn --join-dir {}", directory.display())).run()
    };
    let run = join(&empty);
    assert!(run.status.success() && fs::metadata(&empty).unwrap().permissions().mode() & 0o022 == 0, "{run}");
    let run = join(folder.path());
    assert!(!run.status.success() && run.stderr.contains("other users can write"), "{run}");
}

#[test]
fn a_respawn_that_cannot_start_leaves_the_job_to_its_spare() {
    let folder = TempDir::new().unwrap();
    let shell = folder.path().join("sh");
    std::os::unix::fs::symlink("/bin/sh", &shell).unwrap();
    let script = folder.path().join("script");
    fs::write(&script, format!(r#"[ $PMI_RANK != 3 ] || rm {}; exec "$@""#, shell.display())).unwrap();
    let arguments = format!("{} {} loop", script.display(), Program::test("resilient").path().display());
    let job = Program::at(shell).job(&arguments).layout("3x1").env("VICTIMS", "0x2").env("AT", "15");
    let run = job.options("--spares 1 --respawn").run();
    assert!(run.status.success() && run.stderr.contains("is not respawned"), "{run}");
}

#[test]
fn a_request_to_end_that_the_ranks_outlive_leaves_respawning_on() {
    let lines = r#"trap 'has_heard=1' HUP
        : > "$DIR/rank-$PMI_RANK"
        parent() { ps -o ppid= -p $1; }
        if [ $PMI_RANK = 0 ]; then
            until [ -e "$DIR/rank-1" ] && [ -e "$DIR/rank-2" ]; do sleep 0.1; done
            kill -HUP $(parent $(parent $PPID))
        fi
        until [ "$has_heard$SHOAL_JOIN" ]; do sleep 0.1; done
        exec "$@""#;
    let (job, _folder) = scripted(lines);
    let run = job.options("--respawn").env("SHOAL_OUTAGE_DEADLINE", "30s").run();
    assert!(run.status.success(), "{run}");
}

/// Runs `lines` in the folder, with the installed tree in `$1`.
fn prepare(folder: &TempDir, lines: &str) {
    output(Command::new("sh").args(["-ec", lines, "sh"]).arg(built("prefix", "make")).current_dir(folder));
}

#[test]
fn a_respawned_process_must_have_the_same_libraries() {
    for build_id in ["sha1", "none"] {
        // The preloaded library only brings in the other.
        let (job, folder) =
            scripted(r#"LD_LIBRARY_PATH=$DIR/${SHOAL_JOIN:+$NEW} LD_PRELOAD=$DIR/hook.so exec "$@""#);
        let lines = format!(
            "mkdir copy upgrade
            library() {{ echo \"int rate(void) {{ return $1; }}\" | cc -shared -xc - -Wl,--build-id={build_id} -o $2/libphysics.so; }}
            library 1 .; library 1 copy; library 7 upgrade
            cc -shared -Wl,--no-as-needed -L. -lphysics -o hook.so"
        );
        prepare(&folder, &lines);
        let job = job.options("--respawn");
        let run = job.clone().env("NEW", "copy").run();
        assert!(run.status.success(), "{run}");
        let run = job.env("NEW", "upgrade").env("SHOAL_OUTAGE_DEADLINE", "5s").run();
        assert!(!run.status.success() && run.stderr.contains("other libraries"), "{run}");
    }
}

#[test]
fn a_process_is_respawned_in_a_folder_that_has_been_renamed() {
    let (job, folder) = scripted(r#"cd "$DIR/run"; [ -z "$SHOAL_JOIN" ] || mv ../run ../renamed; exec "$@""#);
    prepare(&folder, "mkdir run");
    let run = job.options("--respawn").env("SHOAL_OUTAGE_DEADLINE", "30s").run();
    assert!(run.status.success(), "{run}");
}

#[test]
fn a_launcher_of_another_build_has_a_dead_node_confirmed() {
    let (job, folder) = scripted(r#"LD_PRELOAD=$DIR/lib/libmpi_abi.so.1 exec "$@""#);
    let lines = "mkdir bin lib; cp $1/bin/shoal bin; cp $1/lib/libmpi_abi.so.1 lib
        LC_ALL=C sed -i 's/ from sources [0-9a-f]/ from sources z/g' bin/* lib/*";
    prepare(&folder, lines);
    let run = job.options("--spares 1").run();
    assert!(run.status.success() && run.stderr.contains("node1 has died"), "{run}");
}

fn relieved(case: &str, options: &str) -> Job {
    Program::test("relieved").job(case).layout("3x1").options(options).env("SHOAL_OUTAGE_DEADLINE", "40s")
}

#[test]
fn an_idle_spare_has_no_more_threads_than_a_rank() {
    let (job, _folder) = scripted(
        r#"[ $PMI_RANK = 3 ] || exec "$WORKER" /dev/null; "$WORKER" /dev/null &
        threads() { ls /proc/$!/task | wc -l; }; until [ $(threads) -ge 3 ]; do sleep 0.1; done; sleep 5; echo "threads: $(threads).""#,
    );
    let worker = Program::test("exit_status");
    let job = job.env("WORKER", worker.path().to_str().unwrap()).env("IDLE_MS", "600000");
    let printed = job.options("--spares 1").start("threads:").printed();
    assert!(printed.contains("threads: 3."), "{printed}");
}

#[test]
fn an_idle_spare_outlives_a_signal_that_the_ranks_handle() {
    let run = relieved("signal", "--spares 1").run();
    assert!(run.status.success() && run.stdout.contains("finished"), "{run}");
}

#[test]
fn an_idle_spare_obeys_sigterm_only_if_the_ranks_do() {
    let run = relieved("signal", "--spares 1").env("SIGNAL", "TERM").run();
    assert!(run.status.success() && run.stdout.contains("finished"), "{run}");
    let (job, _folder) = scripted(
        r#"[ $PMI_RANK = 3 ] || exec "$WORKER" /dev/null; "$WORKER" /dev/null & sleep 3; kill $!; wait $!; echo "the spare has $?.""#,
    );
    let job =
        job.env("WORKER", Program::test("exit_status").path().to_str().unwrap()).env("IDLE_MS", "600000");
    let printed = job.options("--spares 1").start("the spare has").printed();
    assert!(printed.contains("the spare has 143."), "{printed}");
}

#[test]
fn a_rank_that_exits_with_a_failure_is_respawned() {
    let run = relieved("exit-by-hand", "--respawn").run();
    assert!(run.status.success() && run.stdout.contains("finished"), "{run}");
}

#[test]
fn a_respawned_process_waits_for_a_job_that_is_silent() {
    let folder = TempDir::new().unwrap();
    let stopped = folder.path().join("stopped");
    output(Command::new("mkfifo").arg(&stopped));
    let script = r#"read -r groups < "$0" && sleep 13 && kill -CONT $groups"#;
    let mut waker = Command::new("sh").args(["-c", script]).arg(&stopped).spawn().unwrap();
    let run = relieved("silence", "--respawn").env("STOPPED", stopped.to_str().unwrap()).run();
    waker.kill().and_then(|()| waker.wait()).unwrap();
    assert!(run.status.success() && run.stdout.contains("finished"), "{run}");
}

#[test]
fn a_respawned_process_does_not_wait_for_a_job_that_has_ended() {
    let run = relieved("all", "--respawn").run();
    assert!(!run.status.success() && !run.stderr.contains("none of its nodes answers"), "{run}");
}

#[test]
fn a_range_of_ports_must_have_room_for_respawned_processes() {
    let folder = TempDir::new().unwrap();
    let options = format!("--respawn --join-dir {} --ports 10000-10011", folder.path().display());
    let run = &relieved("crash", &options).run_on_machines(1)[0];
    assert!(run.stderr.contains("needs 13 ports"), "{run}");
    let run = relieved("crash", "--respawn").env("SHOAL_PORTS", "10000-10005").run();
    assert!(run.stderr.contains("needs 12 ports"), "{run}");
}

#[test]
fn respawning_without_timeouts_is_said_to_be_futile_before_any_crash() {
    let run = Program::at("/bin/true").job("").options("--respawn").env("SHOAL_TIMEOUTS", "off").run();
    assert!(run.status.success() && run.stderr.contains("--respawn can replace no rank"), "{run}");
}

/// The script stands for an applicant that gets no answer.
#[test]
fn nor_does_the_launcher_wait_for_one_once_all_members_have_died() {
    let (job, _folder) = scripted(r#"[ -z "$SHOAL_JOIN" ] || exec sh -c 'sleep 10; echo waited'; exec "$@""#);
    let run = job.env("VICTIMS", "0x7").options("--respawn").run();
    assert!(run.status.code() == Some(137) && !run.stdout.contains("waited"), "{run}");
}

/// Runs `lines` in a new folder, with `shoal` in `PATH` and `relieved.c` in `$RELIEVED`. Returns the status and the errors.
fn in_shell(lines: &str) -> (Option<i32>, String) {
    let (folder, prefix) = (TempDir::new().unwrap(), built("prefix", "make"));
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("PATH=$1/bin:$PATH; {lines}"), "sh"]).arg(&prefix).current_dir(&folder);
    shell.env("RELIEVED", Program::test("relieved").path()).env("LD_LIBRARY_PATH", prefix.join("lib"));
    let output = shell.output().unwrap();
    (output.status.code(), String::from_utf8_lossy(&output.stderr).into())
}

#[test]
fn a_spare_that_is_rank_0_may_not_take_its_empty_input_for_the_jobs() {
    for spares in ["--spares 1", "--respawn"] {
        for (command, is_refused) in [
            ("$RELIEVED input-before-by-hand < input", true),
            ("$RELIEVED input-inside-by-hand < input", true),
            ("$RELIEVED input-inside-by-hand < /dev/null", false),
            ("$RELIEVED input-closed-by-hand < input", true),
            ("$RELIEVED input-unread-by-hand < input", false),
            ("$RELIEVED input-before-by-hand < /dev/null", false),
            ("env KEEP_FIRST=1 $RELIEVED input-before-by-hand < input", false),
            ("sh -c 'cat | $RELIEVED input-early-by-hand' < input", true),
            ("sh -c 'cat input - | $RELIEVED input-before-by-hand' < input", true),
            ("sh -c 'cat > in$$; exec $RELIEVED input-before-by-hand < in$$' < input", true),
            ("sh -c 'cat input - | $RELIEVED input-before-by-hand' < /dev/null", false),
            ("sh -c 'cat input | $RELIEVED input-early-by-hand' < input", false),
        ] {
            let (status, errors) = in_shell(&format!(
                "echo 5 > input; shoal run --timeout 120 --layout 3x1 {spares} -- {command}"
            ));
            let outcome = (status != Some(0), errors.contains("has read standard input"));
            assert_eq!(outcome, (is_refused, is_refused), "{spares} {command}: {errors}");
        }
    }
}

#[test]
fn nor_may_it_under_other_launchers() {
    let hydra = format!("{} -disable-auto-cleanup", built("mpich/bin/mpiexec.hydra", "make hydra").display());
    // A wrapper gives the other ranks /dev/null, as Open MPI's and Slurm's launchers do.
    let nothing = r#"sh -c '[ $PMI_RANK = 0 ] || exec < /dev/null; exec "$@"' -"#;
    for (wrapper, way, is_refused) in [
        ("", "input-inside", true),
        (nothing, "input-inside", true),
        (nothing, "input-early", true),
        (nothing, "input-unread", false),
        (r#"sh -c 'exec "$@" < input' -"#, "input-inside", false),
        (r#"sh -c 'exec "$@" < /dev/null' -"#, "input-early", false),
    ] {
        let (status, errors) = in_shell(&format!(
            "echo 5 > input; SHOAL_SPARES=1 timeout 100 {hydra} -n 4 {wrapper} $RELIEVED {way}-by-hand < input >&2"
        ));
        assert_eq!(errors.contains("has read standard input"), is_refused, "{wrapper} {way}: {errors}");
        assert!(
            if is_refused { status != Some(0) } else { errors.matches("finished").count() == 3 },
            "{wrapper} {way}: {errors}"
        );
    }
}

#[test]
fn a_rank_that_obeys_a_request_to_end_is_neither_respawned_nor_waited_for() {
    for code in [3, 255] {
        let (status, errors) = in_shell(&format!(
            "SIGNAL=TERM OBEY={code} shoal run --timeout 120 --layout 3x1 --respawn $RELIEVED signal"
        ));
        let has_gone_on = errors.contains("have joined") || errors.contains("waiting for more");
        assert!(status == Some(code) && !has_gone_on, "{status:?}: {errors}");
    }
}

#[test]
fn a_respawned_process_must_have_the_same_python_script_whatever_its_name() {
    let text = "import os, shoal_checkpoint
from mpi4py import MPI
def model() -> None:
    MPI.COMM_WORLD.Barrier()
    if os.environ['PMI_RANK'] == '1' and not os.environ.get('SHOAL_JOIN'):
        with open(__file__, 'a') as script:
            script.write(os.environ['EDIT'])
        os.kill(os.getppid(), 9)
        while True:
            MPI.COMM_WORLD.Iprobe()
    MPI.COMM_WORLD.Barrier()
shoal_checkpoint.run_resilient(model)
";
    let folder = TempDir::new().unwrap();
    let path = folder.path().display();
    let search = format!("{path}:{}", built("prefix/lib/python", "make").display());
    for (name, arguments) in
        [("forecast", format!("-BW ignore {path}/forecast")), ("forecast.py", "-Bm forecast".into())]
    {
        fs::write(folder.path().join(name), text).unwrap();
        let job = Program::at(built("python/bin/python", "make mpi4py")).job(&arguments);
        let job = job.layout("3x1").options("--respawn").env("PYTHONPATH", &search);
        let run = job.clone().env("EDIT", "").run();
        assert!(run.status.success(), "{run}");
        let run = job.env("EDIT", "pass").env("SHOAL_OUTAGE_DEADLINE", "8s").run();
        assert!(!run.status.success() && run.stderr.contains("another program"), "{run}");
    }
}

#[test]
fn a_newcomer_takes_its_address_and_ports_from_options() {
    let (status, errors) = in_shell(
        "SHOAL_PORTS=9000-9999 shoal run --join-dir . --join --address 127.0.0.2 --ports 24000-24999 \
         sh -c 'echo $SHOAL_ADDRESS $SHOAL_PORTS >&2'",
    );
    assert_eq!((status, errors.as_str()), (Some(0), "127.0.0.2 24000-24999\n"));
}

#[test]
fn a_rank_that_crashes_behind_a_pipeline_is_respawned() {
    let (job, _folder) = scripted(r#""$@" | cat"#);
    let run = job.options("--respawn").env("SHOAL_OUTAGE_DEADLINE", "30s").run();
    assert!(run.status.success() && run.stdout.matches("of 3 passed").count() == 3, "{run}");
}

/// A folder in the place of its file stands for a full disk.
#[test]
fn a_respawned_process_that_cannot_leave_its_address_still_joins() {
    let (job, _folder) = scripted(r#"[ -z "$SHOAL_JOIN" ] || mkdir "$SHOAL_JOIN_DIR/node-3"; exec "$@""#);
    let run = job.options("--respawn").env("SHOAL_OUTAGE_DEADLINE", "30s").run();
    assert!(run.status.success() && run.stderr.contains("cannot find this node yet"), "{run}");
}

#[test]
fn respawning_is_refused_at_once_if_the_machines_do_not_share_the_join_directory() {
    let (job, folder) = scripted(r#"SHOAL_JOIN_DIR=$DIR/own-$PMI_RANK exec "$@""#);
    let job = job.options(&format!("--respawn --join-dir {}", folder.path().display())).env("VICTIMS", "0");
    let runs = job.run_on_machines(2);
    let all = String::from_iter(runs.iter().map(ToString::to_string));
    assert!(runs.iter().all(|run| !run.status.success()) && all.contains("that all machines share"), "{all}");
}

/// A respawned process would run the script from its start, and bring the first day's settings into the second.
#[test]
fn a_script_may_run_a_second_program_under_respawn_whose_ranks_are_not_respawned() {
    let (job, _folder) = scripted(r#"VICTIMS=0 "$@" && "$@""#);
    let run = job.clone().options("--respawn").env("VICTIMS", "0").run();
    assert!(run.status.success() && run.stdout.matches("of 3 passed").count() == 6, "{run}");
    let run = job.options("--respawn").run();
    assert!(!run.status.success() && run.stderr.contains("0 spares are left"), "{run}");
}

/// To the other launchers, one that is stopped is as silent as one behind an outage.
#[test]
fn a_machine_that_has_lost_its_ranks_waits_out_a_silence_for_the_jobs_status() {
    let lines = r#"parent() { ps -o ppid= -p $1; }
        [ $PMI_RANK != 0 ] || {
            until [ -e "$DIR/lost" ]; do sleep 0.1; done
            launcher=$(parent $(parent $PPID))
            sleep 10; kill -STOP $launcher; sleep 11; kill -CONT $launcher
        } &
        "$@" || { status=$?; : > "$DIR/lost"; exit $status; }
        wait"#;
    let folder = TempDir::new().unwrap();
    let script = folder.path().join("script");
    fs::write(&script, lines).unwrap();
    let job = Program::at("/bin/sh").job(&format!(
        "{} {} crash",
        script.display(),
        Program::test("relieved").path().display()
    ));
    let job = job.layout("1x1").options("--spares 1").env("DIR", folder.path().to_str().unwrap());
    for run in job.env("LINGER_S", "25").run_on_machines(4) {
        assert!(run.status.success(), "{run}");
    }
}

#[test]
fn a_rank_that_dies_of_a_second_request_to_end_is_not_respawned() {
    let (job, _folder) = scripted(
        r#"trap '' HUP; [ -z "$SHOAL_JOIN" ] || echo respawned; [ $PMI_RANK = 1 ] || trap '' TERM; exec $WORKER stoppable"#,
    );
    let job = job
        .env("WORKER", Program::test("troubles").path().to_str().unwrap())
        .options("--respawn --timeout 20");
    let job = job.start("troubled");
    kill_process(Pid::from_raw(job.pid().cast_signed()).unwrap(), Signal::HUP).unwrap();
    job.await_cue("were asked to end");
    let (_, printed) = job.end_with(Signal::TERM);
    assert!(!printed.contains("respawned") && !printed.contains("was killed by SIGTERM"), "{printed}");
}

#[test]
fn a_terminated_job_does_not_get_the_status_of_a_crash_that_it_had_recovered_from() {
    let job = relieved("crash", "--spares 1").env("LINGER_S", "100").start("going on from");
    std::thread::sleep(std::time::Duration::from_secs(2));
    let (status, printed) = job.end_with(Signal::TERM);
    assert_eq!(status.code(), Some(143), "{printed}");
}

#[test]
fn a_rank_that_was_left_out_and_stays_stopped_is_respawned() {
    let (job, _folder) = scripted(r#"exec "$@""#);
    let run = job.env("SIGNAL", "19").env("SHOAL_OUTAGE_DEADLINE", "40s").options("--respawn").run();
    assert!(run.status.success() && run.stdout.matches("of 3 passed").count() == 3, "{run}");
}

#[test]
fn a_spare_on_another_machine_may_read_its_empty_input_if_rank_0_had_none() {
    let job = Program::test("relieved").job("input-before-by-hand").layout("1x1").options("--spares 1");
    // Each launcher is told its own start.
    let runs = job.env("SHOAL_HOST_VARIABLES", "LAUNCHED_S").run_on_machines(4);
    assert!(runs[3].status.success() && runs[3].stdout.contains("finished"), "{}", runs[3]);
}

#[test]
fn a_respawn_keeps_the_log_that_its_wrapper_would_empty() {
    for (redirection, kept) in [("> log", "log1.lost-1"), ("| tee log", "log1.lost-1"), (">> log", "log1")] {
        let (job, folder) = scripted(&format!(
            r#"cd "$DIR"; sh -c 'echo "${{SHOAL_JOIN:-first}}"; exec "$@"' - "$@" {redirection}$PMI_RANK"#
        ));
        let run = job.options("--respawn").run();
        let log = fs::read_to_string(folder.path().join(kept)).unwrap_or_default();
        assert!(run.status.success() && log.starts_with("first\n"), "{redirection}: {run}");
    }
}

#[test]
fn a_signal_that_the_ranks_outlive_does_not_fail_a_machine_that_later_loses_them() {
    let job = Program::test("relieved").job("signal").layout("1x1").options("--spares 1");
    for run in job.env("SIGNAL", "TERM").env("LINGER_S", "5").run_on_machines(4) {
        assert!(run.status.success(), "{run}");
    }
}

#[test]
fn sigterm_ends_the_wait_for_new_spares_though_the_ranks_handle_it() {
    let folder = TempDir::new().unwrap();
    let job = relieved("crash", &format!("--timeout 100 --join-dir {}", folder.path().display()));
    let job = job.env("SIGNAL", "TERM").env("SHOAL_OUTAGE_DEADLINE", "10m").start("waiting for more to join");
    let (status, printed) = job.end_with(Signal::TERM);
    assert!(!status.success() && printed.contains("0 spares are left"), "{printed}");
}

/// The script stands for an applicant that gets no answer.
#[test]
fn no_launcher_waits_once_the_ranks_of_all_machines_have_died() {
    let (job, _folder) = scripted(r#"[ -z "$SHOAL_JOIN" ] || exec sleep 200; exec "$@""#);
    let folder = TempDir::new().unwrap();
    let job = job.options(&format!("--timeout 100 --respawn --join-dir {}", folder.path().display()));
    for run in job.env("VICTIMS", "0x1ff").run_on_machines(3) {
        assert_eq!(run.status.code(), Some(137), "{run}");
    }
}

/// Starts a job of `lost_twice.c` in the background as `$first`, and waits until it lacks a spare.
fn after_first_loss(fault: i32, lines: &str) -> (Option<i32>, String) {
    in_shell(&format!(
        "MODEL={}; await() {{ until grep -qs \"$1\" $2; do kill -0 $first || exit 99; sleep 0.1; done; }}
        FAULT={fault} shoal run --timeout 90 --layout 3x1 --join-dir join $MODEL 2> errors & first=$!
        trap 'cat errors >&2' EXIT
        await 'too few spares' errors
        {lines}",
        Program::test("lost_twice").path().display()
    ))
}

#[test]
fn a_node_that_has_joined_respawns_its_only_rank_if_that_stays_stopped() {
    let (status, errors) = after_first_loss(
        19,
        "shoal run --timeout 90 --join --respawn --join-dir join -n 1 $MODEL && wait $first",
    );
    assert!(status == Some(0) && errors.contains("killing it to respawn it"), "{status:?}: {errors}");
}

#[test]
fn sigterm_ends_the_wait_for_new_spares_after_a_crash_on_a_node_that_has_joined() {
    let (status, errors) = after_first_loss(
        9,
        "shoal run --timeout 90 --join --join-dir join -n 1 $MODEL
        until [ $(grep -c 'too few spares' errors) = 2 ]; do kill -0 $first || exit 99; sleep 0.1; done
        kill $first; wait $first",
    );
    assert!(status != Some(0) && errors.contains("0 spares are left"), "{status:?}: {errors}");
}

/// Silences a node by `options`, and sends SIGTERM `delay_s` after `cue`.
fn assert_sigterm_ends_the_wait(options: &str, cue: &str, delay_s: u64) {
    let (job, folder) = scripted(r#"trap '' TERM; exec "$RELIEVED" endless"#);
    let job = job.env("RELIEVED", Program::test("relieved").path().to_str().unwrap()).options(options);
    let join = folder.path().join("join");
    let job = job.options(&format!("--timeout 80 --join-dir {}", join.display())).start(cue);
    std::thread::sleep(std::time::Duration::from_secs(delay_s));
    let (status, printed) = job.end_with(Signal::TERM);
    assert!(
        !status.success() && printed.contains("0 spares are left") && !printed.contains("--timeout"),
        "{printed}"
    );
}

#[test]
fn sigterm_ends_the_wait_for_the_spare_of_a_silent_rank() {
    assert_sigterm_ends_the_wait("--fault pause:node=1@1s", "waiting for more to join", 0);
}

#[test]
fn sigterm_ends_the_wait_though_it_came_before_the_rank_was_left_out() {
    assert_sigterm_ends_the_wait("--fault cut:node=1@1s", "applied at", 6);
}

#[test]
fn sigterm_ends_the_wait_for_a_respawn_that_does_not_come() {
    assert_sigterm_ends_the_wait("--fault cut:node=1@1s --respawn", "waiting for more to join", 0);
}

#[test]
fn spares_do_not_replace_ranks_that_obey_sigterm_by_exiting() {
    for options in ["--spares 2", "--spares 4 --respawn"] {
        let job = Program::test("obedient").job("").layout("2x1").options(options);
        let (status, printed) = job.start("step 3\n").end_with(Signal::TERM);
        assert!(!status.success() && !printed.contains("step 30"), "{status}: {printed}");
    }
}
