//! `mpiexec` in a job of PBS or LSF. No such system runs here: `tests/batch/starter` follows their manuals.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::{Command, Stdio};

use shoal_tests::{Program, Turn, built, repository};

const PBS: &str = "printf 'localhost\\nlocalhost\\nb\\nb\\nc\\n' > nodes; export PBS_JOBID=1.server PBS_NODEFILE=$PWD/nodes";
const LSF: &str = "export LSB_JOBID=1 LSB_MCPU_HOSTS='localhost 2 b 2 c 1 '";
const PLACES: &str = "sh -c 'echo $PMI_RANK${PBS_TASK_HOST:-a}$MPI_LOCALRANKID$0'";

struct Outcome {
    status: i32,
    /// Sorted, and joined by spaces.
    lines: String,
    errors: String,
}

/// Runs a batch script on the nodes `localhost`, `b` and `c`. `$MODEL` is `tests/programs/batch.c`.
#[track_caller]
fn submit(starter: &str, script: &str) -> Outcome {
    let (model, folder, _turn) = (Program::test("batch"), tempfile::tempdir().unwrap(), Turn::wait(5));
    let home = folder.path().join("home");
    fs::create_dir(&home).unwrap();
    symlink(repository().join("tests/batch/starter"), folder.path().join(starter)).unwrap();
    let job = if starter == "blaunch" { LSF } else { PBS };
    let mut shell = Command::new("timeout");
    shell.args(["300", "sh", "-c", &format!("PATH=$PWD:$BIN:$PATH; {job}; {script}")]).current_dir(&folder);
    shell.env("BIN", built("prefix/bin", "make")).env("MODEL", model.path()).env("HOME", &home);
    let output = shell.env("SHOAL_ADDRESS", "127.0.0.1").stdin(Stdio::null()).output().unwrap();
    let [text, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8_lossy(&it).into_owned());
    assert_eq!(fs::read_dir(home).unwrap().count(), 0, "the launch has left files behind: {errors}");
    let mut lines: Vec<_> = text.lines().collect();
    lines.sort_unstable();
    Outcome { status: output.status.code().unwrap(), lines: lines.join(" "), errors }
}

#[track_caller]
fn prints(starter: &str, script: &str, expected: &str) {
    let Outcome { status, lines, errors } = submit(starter, script);
    assert_eq!((status, &*lines), (0, expected), "{errors}");
}

#[track_caller]
fn fails(script: &str, expected: i32, cause: &str) {
    let Outcome { status, errors, .. } = submit("pbs_tmrsh", script);
    assert!(status == expected && errors.contains(cause), "status {status}: {errors}");
}

fn passed(ranks: usize) -> String {
    (0..ranks).map(|rank| format!("rank {rank} of {ranks} passed")).collect::<Vec<_>>().join(" ")
}

#[test]
fn each_starter_runs_a_rank_in_every_slot() {
    for starter in ["pbs_tmrsh", "pbsdsh", "blaunch"] {
        prints(starter, "mpiexec $MODEL sum", &passed(5));
    }
}

#[test]
fn ranks_are_placed_by_the_count_the_mapping_the_colons_and_the_host_file() {
    for (flags, places) in [
        (format!("-machinefile $PBS_NODEFILE -np 5 {PLACES} ''"), "0a0 1a1 2b0 3b1 4c0"),
        (format!("-ppn 1 {PLACES} ''"), "0a0 1b0 2c0"),
        (format!("-n 4 --map-by node {PLACES} ''"), "0a0 1b0 2c0 3a1"),
        (format!("-n 1 {PLACES} x : -n 2 {PLACES} y"), "0a0x 1a1y 2b0y"),
        (format!("-host c,b:2 {PLACES} ''"), "0c0 1b0 2b1"),
    ] {
        prints("pbs_tmrsh", &format!("mpiexec {flags}"), places);
    }
}

#[test]
fn ranks_get_the_scripts_variables_folder_words_and_input() {
    let rank = r#"sh -c 'test -f nodes && echo "$A $0 $(cat)."' 'b  $c'"#;
    prints(
        "blaunch",
        &format!("touch nodes; echo d | A='a;' mpiexec -n 3 {rank}"),
        "a; b  $c . a; b  $c . a; b  $c d.",
    );
}

#[test]
fn rank_0_gets_its_whole_input_on_another_node() {
    let copy = "mpiexec -host b,c sh -c 'cat > got$PMI_RANK'";
    let check = "cmp given got0 && cmp /dev/null got1 && echo same";
    for input in [format!("{copy} < given"), format!("cat given | {copy}")] {
        prints("pbs_tmrsh", &format!("seq 200000 > given && {input} && {check}"), "same");
    }
}

#[test]
fn a_file_on_standard_input_is_a_file_on_another_node_too() {
    let rank = "mpiexec -host b sh -c 'test -f /dev/stdin && cat'";
    prints("pbs_tmrsh", &format!("seq 3 > given && {{ read first; {rank}; }} < given"), "2 3");
}

#[test]
fn a_job_on_other_nodes_ends_though_its_input_does_not() {
    prints("pbs_tmrsh", "yes | mpiexec -host b,c head -n 1", "y");
    prints("pbs_tmrsh", "mkfifo silent && mpiexec -host b,c echo done <> silent", "done done");
}

#[test]
fn input_that_cannot_be_sent_fails_the_job() {
    fails("mpiexec -host b,c cat < .", 1, "cannot read the job's standard input");
}

#[test]
fn lines_from_several_nodes_stay_whole() {
    let script =
        "mpiexec -ppn 1 seq 300000 > all && for node in a b c; do seq 300000; done | sort > expected &&
        sort all | cmp - expected && echo same";
    prints("pbs_tmrsh", script, "same");
}

#[test]
fn a_signal_reaches_every_node() {
    let rank = "sh -c 'trap \"echo saved; exit\" USR1; touch ready$PMI_RANK; while :; do sleep 0.1; done'";
    let script = format!(
        "mpiexec -ppn 1 {rank} & until [ -e ready0 -a -e ready1 -a -e ready2 ]; do sleep 0.1; done; kill -USR1 $!; wait $!"
    );
    assert_eq!(submit("pbs_tmrsh", &script).lines, "saved saved saved");
}

#[test]
fn a_failure_on_any_node_is_the_jobs() {
    fails("mpiexec $MODEL aborted", 7, "MPI_Abort");
    fails("mpiexec sh -c 'exit $((PMI_RANK == 4 ? 3 : 0))'", 3, "");
    fails("mpiexec $MODEL lost_after_finalize", 1, "c was never seen to end");
    fails("mpiexec -host localhost,down true", 2, "cannot start the job on down");
    fails("mpiexec -n 5 -wdir /nonexistent true", 2, "-wdir /nonexistent");
    fails("mpiexec -n 5 echo > /dev/full", 1, "cannot write the job's output");
}

#[test]
fn a_job_that_outlives_a_killed_node_succeeds() {
    prints("pbs_tmrsh", "mpiexec $MODEL outlived 9", &passed(4));
}

#[test]
fn so_does_one_that_outlives_a_frozen_node() {
    prints("blaunch", "mpiexec $MODEL outlived 19", &passed(4));
}
