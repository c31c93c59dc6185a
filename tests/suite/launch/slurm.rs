//! Jobs under real Slurm daemons. Each also fails if it leaves a process or a file behind.

use std::path::Path;

use shoal_tests::{Job, Program};

/// Three nodes of four ranks.
const SBATCH: &str = "sbatch examples/slurm/job.sbatch";

/// Slurm reports the worst of the tasks' endings, here SIGKILL.
const KILLED: i32 = 128 + 9;

fn case(arguments: &str) -> Job {
    Program::test("slurm").job(arguments)
}

fn srun(distribution: &str) -> String {
    format!("srun --mpi=pmi2 --nodes=3 --ntasks-per-node=4 --distribution={distribution}")
}

#[test]
fn only_ranks_with_the_same_slurm_node_name_share_memory() {
    assert_eq!(case("nodes 0").run_under_slurm(&srun("block")).assert_passed(), 12);
    assert_eq!(case("nodes 1").run_under_slurm(&srun("cyclic")).assert_passed(), 12);
}

/// Hydra hands the batch script's variables on to every host. In the cluster's namespace no daemon is among its ancestors.
#[test]
fn a_node_name_that_is_only_inherited_is_not_used() {
    let hydra = shoal_tests::built("mpich/bin/mpiexec.hydra", "make hydra");
    let run = case("nodes 0").run_under_slurm(&format!(
        "env SLURM_NNODES=1 SLURMD_NODENAME=n0 {} -launcher fork -n 2",
        hydra.display()
    ));
    assert!(run.stderr.contains("n0 is called controller"), "{run}");
}

#[test]
fn block_and_cyclic_distributions_give_the_bits_of_shoal_run() {
    let tidal = Program::build("examples/tidal").job("--steps 600 --transpose-every 150").layout("1x12");
    let expected = tidal.run();
    for command in [&srun("block"), &srun("cyclic"), SBATCH] {
        assert_eq!(tidal.run_under_slurm(command).value("digest"), expected.value("digest"), "{command}");
    }
}

#[test]
fn the_survivors_of_a_killed_rank_get_errors_and_shrink() {
    for victim in [0, 6] {
        let run = case(&format!("killed_rank {victim}")).run_under_slurm(SBATCH);
        assert_eq!(run.assert_passed(), 11);
    }
}

#[test]
fn a_paused_node_is_left_out_and_learns_so_when_it_thaws() {
    let run = case("paused_node").run_under_slurm(SBATCH);
    assert_eq!(run.assert_passed(), 8);
    assert_eq!(run.stderr.lines().filter(|&line| line == "left out").count(), 4, "{run}");
}

#[test]
fn a_spare_takes_a_killed_ranks_place_and_idle_spares_leave() {
    let job = case("replaced_rank 5").env("SHOAL_SPARES", "4");
    let run = job.run_under_slurm("sbatch --nodes=4 examples/slurm/job.sbatch");
    assert_eq!(run.assert_passed(), 12);
}

#[test]
fn an_abort_ends_every_task_even_one_that_is_stopped() {
    let run = case("aborted").run_under_slurm(SBATCH);
    assert_eq!(run.status.code(), Some(7), "{run}");
    assert!(run.stdout.is_empty() && run.stderr.contains("MPI_Abort was called with code 7"), "{run}");
}

#[test]
fn an_abort_fails_the_job_even_if_a_wrapper_hides_each_status() {
    let arguments = format!("{} abort_with_code 7", Program::test("errors").path().display());
    let job = Program::at(shoal_tests::repository().join("tests/programs/pipe.sh")).job(&arguments);
    for tasks in [1, 2, 4] {
        let run = job.run_under_slurm(&format!("srun --mpi=pmi2 --ntasks={tasks}"));
        assert_eq!(run.status.code(), Some(KILLED), "{run}");
    }
}

#[test]
fn a_wrapper_may_use_the_descriptors_that_a_shell_leaves_to_it() {
    let wrapper = Program::at(shoal_tests::repository().join("tests/programs/scripted_files.sh"));
    let job = || wrapper.job(&Program::test("last_words").path().display().to_string());
    let run =
        job().env("ENDING", "fail").run_under_slurm("salloc --quiet --ntasks=2 build/prefix/bin/shoal srun");
    assert_eq!((run.status.code(), &*run.stdout), (Some(1), "result\nresult\n"), "{run}");
    let run = job().layout("2x1").options("--latency 1us").run();
    assert_eq!((run.status.code(), &*run.stdout), (Some(0), "result\nresult\n"), "{run}");
}

#[test]
fn srun_without_pmi_is_refused_unless_each_task_asks_to_be_a_job() {
    let job = Program::test("collectives").job("ragged 100");
    let run = job.run_under_slurm("srun --mpi=none --nodes=2 --ntasks=2");
    assert!(!run.status.success() && run.stdout.is_empty() && run.stderr.contains("--mpi=pmi2"), "{run}");
    let farm = job.run_under_slurm("srun --mpi=none --ntasks=2 --wait=0 build/prefix/bin/mpiexec -n 1");
    assert_eq!(farm.stdout, "rank 0 of 1 passed\n".repeat(2), "{farm}");
}

#[test]
fn mpiexec_in_a_batch_script_spreads_one_job_over_the_allocation() {
    let script = tempfile::NamedTempFile::new().unwrap();
    let lines = r#"#!/bin/sh -e
        PATH=$PWD/build/prefix/bin:$PATH
        mpiexec "$1" nodes 0
        mpiexec -n 12 --map-by node "$1" nodes 1
        mpiexec -n 2 "$1" numbered 0 : -n 3 "$1" numbered 1
        mpiexec "$1" killed_rank 6 || echo "status $?"
        HWLOC_SYNTHETIC='package:2 pu:2' mpiexec -l --report-bindings --map-by ppr:1:socket \
            -n 3 true : -env WHO server -wdir /usr sh -c 'echo $WHO on $SLURMD_NODENAME in $PWD'
        mpiexec --layout 2x2 true || echo "refused $?""#;
    std::fs::write(&script, lines).unwrap();
    let run = case("")
        .run_under_slurm(&format!("sbatch --nodes=3 --ntasks-per-node=4 {}", script.path().display()));
    let passes = [" of 12 passed", " of 11 passed"].map(|words| run.stdout.matches(words).count());
    assert!(run.status.success() && passes == [24, 11], "{run}");
    assert!(run.stdout.ends_with("3: server on n1 in /usr\nrefused 2\n"), "{run}");
    assert!(
        run.stderr.lines().any(|line| line.contains("rank 3 ") && line.ends_with("processor 2-3")),
        "{run}"
    );
}

fn resilient(victims: &str) -> Job {
    Program::test("resilient").job("loop").env("VICTIMS", victims).env("AT", "15")
}

#[test]
fn a_job_that_has_replaced_a_crashed_or_frozen_node_is_completed() {
    for signal in ["9", "19"] {
        let job = resilient("0xf0").env("SIGNAL", signal).env("SHOAL_SPARES", "4");
        let run = job.run_under_slurm("sbatch --nodes=4 examples/slurm/job.sbatch");
        assert!(run.status.success() && run.stdout.matches("of 12 passed").count() == 12, "{run}");
    }
}

#[test]
fn a_job_that_has_no_spares_or_no_survivors_is_not() {
    for victims in ["0x10", "0xfff"] {
        let run = resilient(victims).run_under_slurm(SBATCH);
        assert_eq!(run.status.code(), Some(KILLED), "{run}");
    }
}

#[test]
fn a_job_that_loses_its_batch_host_resumes_from_disk() {
    let job = resilient("0").env("TWIST", "idles");
    for (manner, job) in [("power", job.clone()), ("order", job.env("SHOAL_JOIN_DIR", "/run/join"))] {
        let run = job
            .run_under_slurm(&format!("tests/slurm/lose-batch-host.sh {manner} examples/slurm/job.sbatch"));
        assert_eq!(run.value("state"), "COMPLETED", "{run}");
        assert!(
            run.stdout.contains("from 10\n") && run.stdout.matches("of 12 passed").count() == 12,
            "{run}"
        );
    }
}

/// The lost tasks have the numbers 0 to 3, and so have the new ones in their own job.
#[test]
fn a_job_of_one_node_replaces_a_lost_node_of_another_and_answers_for_its_own_tasks() {
    for (wrapper, states) in
        [("", "COMPLETED,COMPLETED"), ("tests/slurm/fail-newcomer.sh", "COMPLETED,FAILED")]
    {
        let command = format!("tests/slurm/join.sh examples/slurm/job.sbatch {wrapper}");
        let run = resilient("0xf").run_under_slurm(&command);
        assert_eq!(run.value("states"), states, "{run}");
        assert_eq!(run.stdout.matches("of 12 passed").count(), 12, "{run}");
    }
}

#[test]
fn a_job_that_is_queued_again_does_not_run_beside_the_nodes_that_had_joined_it() {
    let run = Program::test("requeued_series")
        .job("")
        .run_under_slurm("tests/slurm/requeue.sh examples/slurm/job.sbatch");
    assert_eq!(run.value("lines"), "350", "{run}");
}

#[test]
fn a_job_that_is_queued_again_keeps_its_first_start_for_its_hook() {
    let run = case("").run_under_slurm("tests/slurm/requeue-hook.sh examples/slurm/job.sbatch");
    assert_eq!(run.value("starts"), "3,1", "{run}");
}

/// Runs the lines of a batch script, which has the program in `$1` and Shoal's commands on its path.
fn batch(options: &str, lines: &str) -> shoal_tests::Run {
    let script = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&script, format!("#!/bin/sh\nPATH=$PWD/build/prefix/bin:$PATH\n{lines}")).unwrap();
    case("").run_under_slurm(&format!("sbatch {options} {}", script.path().display()))
}

#[test]
fn a_rank_that_fails_late_in_start_up_ends_the_job() {
    let job = format!("mpiexec {}", Program::test("last_words").path().display());
    let run = batch(
        "--nodes=3",
        &format!(
            "export SHOAL_JOIN_DIR=$(mktemp -d)\n{job} && timeout 120 {job}\necho ended $?\nrm -r $SHOAL_JOIN_DIR"
        ),
    );
    assert!(run.stdout.contains("result") && run.stderr.contains("others wait for it in start-up"), "{run}");
    assert!(!["0", "124"].contains(&run.value("ended")), "{run}");
}

#[test]
fn what_a_lost_rank_has_left_running_may_last_as_long_as_the_job() {
    let helper =
        "[ $SLURM_PROCID != 1 ] || { (while kill -0 $$; do sleep 0.1; done; sleep 18; echo packed) & }";
    let run = batch(
        "--nodes=3 --ntasks-per-node=4",
        &format!("mpiexec sh -c '{helper}; exec $0 killed_rank 1' $1"),
    );
    assert!(run.status.success() && run.stdout.contains("packed"), "{run}");
}

#[test]
fn the_batch_script_names_a_launcher_that_is_too_old_for_it() {
    let folder = tempfile::tempdir().unwrap();
    let script =
        "echo 'echo unrecognized subcommand' > shoal && chmod +x shoal && PATH=$PWD:$PATH sh $0 true";
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", script]).arg(shoal_tests::repository().join("examples/slurm/job.sbatch"));
    let output = shell.current_dir(&folder).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("link the program"), "{output:?}");
    assert_eq!(output.status.code(), Some(127));
}

#[test]
fn a_copy_of_mpiexec_starts_its_tasks() {
    let program = Program::test("last_words").path().display().to_string();
    let lines = format!(
        "bin=$(mktemp -d)\ncp build/prefix/bin/mpiexec $bin\n$bin/mpiexec {program}\necho $?\nrm -r $bin"
    );
    let run = batch("--nodes=2", &lines);
    assert_eq!(run.stdout, "result\nresult\n0\n", "{run}");
}

#[test]
fn status_finds_a_job_by_the_id_of_its_mpiexec() {
    let program = Program::test("last_words").path().display().to_string();
    let lines = format!(
        "log=$(mktemp)\nENDING=never mpiexec {program} > $log &\nuntil grep -q ready $log; do sleep 0.1; done\nshoal status $!\nkill $!\nwait\nrm $log"
    );
    let run = batch("--nodes=2", &lines);
    assert!(run.stdout.contains("last_words, 2 ranks on 2 nodes"), "{run}");
}

#[test]
fn a_task_that_is_lost_with_its_node_fails_the_job() {
    let run = case("nodes 0").run_under_slurm(&format!("{SBATCH} tests/slurm/lose-node.sh"));
    assert!(run.status.code() == Some(1) && run.stderr.contains("never seen to end"), "{run}");
    let run = batch("--no-kill --nodes=2", "mpiexec -n 2 tests/slurm/lose-node.sh true");
    assert!(run.status.code() == Some(1) && run.stderr.contains("rank 1 was never seen to end"), "{run}");
}

#[test]
fn mpiexec_owns_the_input_the_output_and_the_signals() {
    let lines = r#"
        head -c 8000000 /dev/zero | mpiexec -n 2 wc -c | sort
        mpiexec -n 2 echo lost > /dev/full || echo "status $?"
        mpiexec -n 2 sh -c '[ $SLURM_PROCID = 1 ] || printf "%01020d" 0 >&2' 2>&1 | sed '/^srun: /d' | wc -c
        mpiexec -n 2 sh -c 'trap "echo saved; exit 0" TERM; echo ready; while :; do sleep 0.1; done' > /run/said &
        until [ "$(grep -c ready /run/said)" = 2 ]; do sleep 0.1; done
        kill $! && wait $! && grep -c saved /run/said"#;
    let run = batch("--nodes=2", lines);
    assert_eq!(run.stdout, "0\n8000000\nstatus 1\n1020\n2\n", "{run}");
}

/// Slurm cuts lines at 1,024 bytes, and with labels it ends each part.
#[test]
fn no_record_is_cut_whatever_a_rank_leaves_unfinished_among_its_errors() {
    let lines = r#"
        mpiexec -l sh -c 'printf "%0$((1002 + 2 * SLURM_PROCID))d" 0 | tr 0 x >&2' 2>&1 | sed '/^srun: /d' | tr -d '0-9: \n' | wc -c
        mpiexec sh -c 'head -c 500000 /dev/zero >&2 &' 2> /run/said && sed '/^srun: /d' /run/said | tr -d '\n' | wc -c"#;
    let run = batch("--nodes=3 --ntasks-per-node=4", lines);
    assert_eq!(run.stdout, "12156\n6000000\n", "{run}");
}

/// Slurm cuts anywhere what is backed up when a task ends.
#[test]
fn a_slow_reader_of_both_streams_gets_whole_lines() {
    let lines = r#"
        { mpiexec -l sh -c 'yes result | head -n 50000 & yes warning | head -n 50000 >&2; wait' 2>&1; echo "status $?"; } |
            { sleep 2; dd bs=512 2> /dev/null; } | sed '/^srun: /d; s/^ *[0-9]*: //' | sort | uniq -c | xargs"#;
    let run = batch("--nodes=3 --ntasks-per-node=4", lines);
    assert_eq!(run.stdout, "600000 result 1 status 0 600000 warning\n", "{run}");
}

/// Starts two ranks in the background, which answer SIGUSR1 and SIGTERM by ending well.
const OBLIGING: &str = r#"
    start() {
        mpiexec "$@" -n 2 sh -c 'trap "exit 0" USR1 TERM; echo $$; while :; do sleep 0.1; done' > /run/ranks &
        until [ "$(wc -l < /run/ranks)" = 2 ]; do sleep 0.1; done 2> /dev/null
    }"#;

#[track_caller]
fn assert_status_after(lines: &str, status: i32) {
    let run = batch("--nodes=2", &format!("{OBLIGING}\n{lines}\nwait $!"));
    assert_eq!(run.status.code(), Some(status), "{run}");
}

#[test]
fn a_job_that_ends_well_at_its_timeout_has_not_succeeded() {
    assert_status_after("start --timeout 10", 110);
}

#[test]
fn sigterm_wakes_a_stopped_rank() {
    assert_status_after("start; kill -STOP $(head -n 1 /run/ranks); kill $!", 0);
}

/// Puts these lines before the first call of `scancel`.
fn before_scancel(lines: &str) -> String {
    let script = format!(r#"#!/bin/sh\nmkdir /run/called 2> /dev/null && {{ {lines}; }}\nexec %s "$@"\n"#);
    format!("printf '{script}' $(command -v scancel) > /run/scancel; chmod +x /run/scancel; PATH=/run:$PATH")
}

#[test]
fn a_signal_waits_for_slurms_controller() {
    let absent = before_scancel("echo slurm_load_jobs error: Unable to contact slurm controller >&2; exit 1");
    assert_status_after(&format!("{absent}; start; kill -USR1 $!"), 0);
}

#[test]
fn mpiexec_does_not_stop_for_a_suspension_that_is_over() {
    let slow = before_scancel("kill -CONT $PPID; sleep 1");
    assert_status_after(&format!("{slow}; start; kill -TSTP $!; sleep 2; kill -USR1 $!"), 0);
}

#[test]
fn a_stopped_rank_is_killed_when_the_others_have_given_up() {
    assert_status_after("mpiexec -n 2 sh -c '[ $SLURM_PROCID = 0 ] || kill -STOP $$; sleep 3; exit 5' &", 5);
}

#[test]
fn a_signal_that_cuts_off_a_filter_fails_the_job() {
    let lines = "mpiexec -n 2 sh -c '(sleep 3; echo ready; sleep 100) &' > /run/said &
        until [ -s /run/said ]; do sleep 0.1; done; kill $!";
    assert_status_after(lines, 143);
}

#[test]
fn mpiexec_fills_each_node_as_ppn_says() {
    let lines = "mpiexec -n 9 -ppn 4 printenv SLURMD_NODENAME | grep -c n2";
    let run = batch("--nodes=3 --ntasks-per-node=4", lines);
    assert_eq!(run.stdout, "1\n", "{run}");
}

#[test]
fn nor_does_it_exceed_that_on_oversubscribed_nodes() {
    let lines = "mpiexec -n 16 -ppn 6 --oversubscribe printenv SLURMD_NODENAME | grep -c n0";
    let run = batch("--nodes=3 --ntasks-per-node=4", lines);
    assert_eq!(run.stdout, "6\n", "{run}");
}

#[test]
fn mpiexec_starts_as_many_ranks_as_srun_would() {
    let run = batch("--nodes=2 --cpus-per-task=2 --exclusive", "mpiexec echo | wc -l");
    assert_eq!(run.stdout, "4\n", "{run}");
}

/// The reader begins only when `srun` has gone.
#[test]
fn a_stalled_reader_costs_an_abort_neither_output_nor_its_code() {
    let lines = format!(
        r#"{{ mpiexec -n 2 sh -c 'yes | head -c 8000000; exec {} abort_with_code 7'; echo $? > /run/status; }} |
            {{ read line; while pgrep -x srun > /dev/null; do sleep 0.1; done; grep -cx y; }}; cat /run/status"#,
        Program::test("errors").path().display()
    );
    let run = batch("--nodes=2", &lines);
    assert!(run.stdout == "7999999\n7\n" && run.stderr.contains("with code 7"), "{run}");
}

#[test]
fn mpiexec_refuses_a_heterogeneous_job() {
    let run = batch("--nodes=1", "SLURM_HET_SIZE=2 mpiexec -n 2 true");
    assert!(run.status.code() == Some(2) && run.stderr.contains("heterogeneous"), "{run}");
}

#[test]
fn the_batch_scripts_settings_reach_the_tasks_whatever_sbatch_exports() {
    let job = case("")
        .env("PATH", &format!("{}:/usr/bin:/bin", shoal_tests::built("prefix/bin", "make").display()));
    let run =
        job.run_under_slurm("sbatch --export=PATH examples/slurm/job.sbatch printenv SHOAL_CHECKPOINT_DIR");
    assert_eq!(run.stdout.matches("/shoal-1\n").count(), 12, "{run}");
}

#[test]
fn a_missing_working_directory_is_named() {
    let run = case("nodes 0")
        .run_under_slurm("salloc --quiet --nodes=2 build/prefix/bin/mpiexec -wdir /nonexistent");
    assert!(!run.status.success() && run.stderr.contains("-wdir /nonexistent: No such file"), "{run}");
}

/// The default tracker signals only the task, and the others its children too.
#[test]
fn a_signal_reaches_each_model_once_under_every_tracker() {
    let has_freezer =
        rustix::process::geteuid().is_root() && Path::new("/sys/fs/cgroup/freezer/tasks").exists();
    if !has_freezer {
        eprintln!("proctrack/cgroup is skipped: it needs root, and the freezer of cgroups v1");
    }
    for tracker in ["linuxproc", "pgid"].into_iter().chain(has_freezer.then_some("cgroup")) {
        for launcher in ["build/prefix/bin/shoal srun", "srun --mpi=pmi2 --wait=0"] {
            let job = Program::test("kept").job("").env("TRACKER", tracker);
            let run = job.run_under_slurm(&format!("tests/slurm/signals.sh {launcher}"));
            assert!(run.status.success() && run.stdout.matches("has heard 1.").count() == 2, "{run}");
        }
    }
}

#[test]
fn a_member_of_an_array_that_loses_its_host_is_queued_again_alone() {
    let run = case("").run_under_slurm("tests/slurm/array.sh examples/slurm/job.sbatch");
    assert_eq!(run.value("restarts"), "0,1", "{run}");
}

#[test]
fn the_hidden_parent_of_slurms_task_is_its_daemon() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: it needs root");
    }
    let run = Program::test("crashing_at_once").job("").run_under_slurm("tests/slurm/hidden.sh");
    assert_eq!(run.value("status"), KILLED.to_string(), "{run}");
}
