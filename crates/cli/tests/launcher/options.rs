//! What the options ask for, and what is said when they cannot have it.

use std::collections::HashSet;
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::support::{Outcome, SHOAL, run, shell};

fn nodes(options: &str) -> String {
    let outcome = run(&mut shell(options, "echo $PMI_RANK ${SHOAL_NODE#node}"));
    outcome.sorted_lines().iter().map(|line| &line[2..]).collect()
}

#[test]
fn ranks_are_placed_as_asked() {
    assert_eq!(nodes("--layout 3,1,2"), "000122");
    assert_eq!(nodes("--layout 3,1,2 --place cyclic"), "012020");
    assert_eq!(nodes("-n 3"), "000");
}

#[test]
fn spares_come_last_on_nodes_as_large_as_the_largest() {
    assert_eq!(nodes("--layout 1,2 --spares 3"), "011223");
    assert_eq!(run(&mut shell("--spares 1", "echo $SHOAL_SPARES of $PMI_SIZE")).output, "1 of 2\n1 of 2\n");
}

#[test]
fn each_node_is_one_process_group() {
    let outcome =
        run(&mut shell("--layout 3x4 --place random:7", "echo $SHOAL_NODE $(cut -d' ' -f5 /proc/$$/stat)"));
    let pairs: HashSet<_> = outcome.output.lines().map(|line| line.split_once(' ').unwrap()).collect();
    let groups: HashSet<_> = pairs.iter().map(|(_, group)| group).collect();
    assert_eq!((pairs.len(), groups.len()), (3, 3));
}

#[test]
fn as_mpirun_it_takes_np_and_leaves_the_programs_arguments_alone() {
    let outcome =
        run(Command::new(SHOAL).arg0("/bin/mpirun").args(["-np", "2", "echo", "a", "-np", "--help"]));
    assert_eq!(outcome.output, "a -np --help\n".repeat(2));
}

#[test]
fn a_mistake_gets_one_line_that_says_what_to_do() {
    for (options, advice) in [
        ("--layuot 2x2", "--layout"),
        ("--layout 0x4", "ask for 1 to 65535 nodes"),
        ("--layout 2x5000", "ask for 1 to 4096 ranks on a node"),
        ("--layout two", "such as 8x3"),
        ("--layout 2x2 -n 5", "leave out one"),
        ("--layout 60000x4000", "raise"),
        ("--place random", "random:SEED"),
        ("--latency 50", "such as 50us"),
        ("--bandwidth 1gb", "such as 2500mbit"),
        ("-n 2 --fault kill:rank=2@1s", "ranks are 0 to 1"),
        ("-n 2 --fault cut:node=0@1s", "a different node at each end"),
        ("--layout 2x1 --fault slow:node=0@1s", "latency=2ms"),
        ("--report /", "it is a directory"),
        ("--report /proc/report.html", "cannot write /proc/report.html"),
        ("--fault melt:node=0@1s", "begin with kill"),
    ] {
        run(&mut shell(options, "true")).assert_one_line(2, advice);
    }
    run(Command::new(SHOAL).arg("run")).assert_one_line(2, "PROGRAM");
    run(shell("-n 4", "true").env("SHOAL_DEADLINE", "soon")).assert_one_line(2, "SHOAL_DEADLINE is `soon`");
}

#[test]
fn a_program_that_cannot_run_is_reported_once() {
    let launch = |program| run(Command::new(SHOAL).args(["run", "--layout", "4x200", program]));
    launch("./no-such-program").assert_one_line(127, "cannot run `./no-such-program`");
    launch("/dev/null").assert_one_line(126, "executable");
}

#[test]
fn a_job_is_spread_to_fit_the_limit_on_open_files() {
    let limited = |layout| {
        run(Command::new("sh").args(["-c", "ulimit -n 100; exec \"$0\" run --layout $1 echo", SHOAL, layout]))
    };
    assert_eq!(limited("40x5").output.len(), 200);
    limited("1x200").assert_one_line(2, "ulimit -Hn");
}

fn mpiexec(words: &str, script: &str) -> Command {
    let mut command = Command::new(SHOAL);
    command.arg0("mpiexec").args(words.split(' ').flat_map(|word| match word {
        "SCRIPT" => vec!["sh", "-c", script],
        _ => vec![word],
    }));
    command
}

#[test]
fn as_mpiexec_it_takes_the_flags_of_other_launchers() {
    let words = "--oversubscribe --mca btl tcp -bind-to none -host localhost:4 -np 3 -ppn 2 -x A=1=2 -genv B b \
                 -wdir /usr --place=cyclic SCRIPT";
    let outcome = run(&mut mpiexec(words, "echo $PMI_RANK $SHOAL_NODE $A $B $PWD"));
    assert_eq!(outcome.sorted_lines(), ["0 node0 1=2 b /usr", "1 node1 1=2 b /usr", "2 node0 1=2 b /usr"]);
    run(&mut mpiexec("-host far-away -n 2 true", "")).assert_one_line(2, "--machines");
    assert!(run(&mut mpiexec("-version", "")).output.starts_with("mpiexec (Shoal) "));
    run(&mut mpiexec("-n two true", "")).assert_one_line(2, "a number of ranks");
    run(&mut mpiexec("-n 2", "")).assert_one_line(2, "PROGRAM");
}

#[test]
fn programs_between_colons_get_their_own_ranks_and_variables() {
    let script = "echo $PMI_RANK of $PMI_SIZE $A$B";
    let outcome = run(&mut mpiexec("-genv A a -n 2 -env B b SCRIPT : SCRIPT", script));
    assert_eq!(outcome.sorted_lines(), ["0 of 3 ab", "1 of 3 ab", "2 of 3 a"]);
    run(&mut mpiexec("-n 2 true : ./no-such-program", "")).assert_one_line(127, "`./no-such-program`");
}

#[test]
fn a_variable_given_on_one_side_of_a_colon_stays_there() {
    let words = "-env A=a -env B=b -wdir /usr SCRIPT : -x C=c -genv=D d SCRIPT : -wdir / -genv E=e SCRIPT";
    let outcome = run(mpiexec(words, "echo $PMI_RANK $A$B$C$D$E $PWD").current_dir("/etc"));
    assert_eq!(outcome.sorted_lines(), ["0 abde /usr", "1 cde /etc", "2 de /"]);
}

#[test]
fn a_variable_exported_before_the_first_program_reaches_all_that_have_none_of_their_own() {
    let words = "-x A=a -x B=b SCRIPT : -x A=own SCRIPT : SCRIPT";
    assert_eq!(
        run(&mut mpiexec(words, "echo $PMI_RANK $A $B")).sorted_lines(),
        ["0 a b", "1 own b", "2 a b"]
    );
}

/// A shell would mend the variable by itself.
#[test]
fn pwd_names_each_programs_directory() {
    let mut command = mpiexec("-wdir ../usr printenv PWD : -wdir /dev/ printenv PWD : printenv PWD", "");
    assert_eq!(run(command.current_dir("/etc").env("PWD", "/etc")).sorted_lines(), ["/dev", "/etc", "/usr"]);
}

#[test]
fn a_program_that_starts_up_with_another_library_runs_and_draws_one_warning() {
    let start_up = |request: &str| {
        let requests = format!("init '{request}' barrier_in barrier_in finalize");
        let script = format!("for it in {requests}; do echo cmd=$it >&$PMI_FD; read -u $PMI_FD; done");
        run(Command::new(SHOAL).args(["run", "--layout", "2x2", "bash", "-c", &script]))
    };
    for request in ["put key=-allgather-shm-1-0 value=1", "get key=PMI_hwloc_xmlfile"] {
        start_up(request).assert_one_line(0, "not using Shoal");
    }
    let own = start_up("put key=shoal-secret value=1");
    assert_eq!((own.status, &*own.errors), (0, ""));
}

#[test]
fn a_program_that_needs_open_mpis_library_is_refused_unless_it_has_one_rank() {
    let folder = tempfile::tempdir().unwrap();
    let script = "echo 'int main(void) { return 0; }' > main.c && cc -shared main.c -o libmpi.so.40 &&
                  cc main.c -Wl,--no-as-needed,-rpath,$PWD -L. -l:libmpi.so.40 -o model";
    assert!(Command::new("sh").args(["-c", script]).current_dir(&folder).status().unwrap().success());
    let warning = "model is not using Shoal but Open MPI";
    run(&mut mpiexec(&format!("-n 2 -wdir {} ./model", folder.path().display()), ""))
        .assert_one_line(2, warning);
    run(mpiexec("-n 2 model", "").env("PATH", folder.path())).assert_one_line(2, warning);
    run(mpiexec("-n 1 model", "").env("PATH", folder.path())).assert_one_line(0, warning);
}

#[test]
fn flags_that_ask_for_what_happens_anyway_draw_no_warning() {
    let words = "--oversubscribe --allow-run-as-root --use-hwthread-cpus -genvall --bind-to none --map-by :OVERSUBSCRIBE \
                 --map-by slot --rank-by slot -x PATH -host localhost -n 2 -np 2 echo";
    let outcome = run(&mut mpiexec(words, ""));
    assert_eq!((outcome.status, &*outcome.output, &*outcome.errors), (0, "\n\n", ""));
}

#[test]
fn a_flag_that_has_no_effect_is_named_and_the_job_runs() {
    for (flags, warning) in [
        ("--bind-to board", "`--bind-to board`"),
        ("--map-by slot:PE=0", "`pe=0`"),
        ("--map-by=seq", "`--map-by seq`"),
        ("--map-by node -ppn 1", "`--map-by node`"),
        ("-rank-by node", "`-rank-by node`"),
        ("--mca btl tcp", "`--mca btl tcp`"),
        ("-x NO_SUCH_VARIABLE", "NO_SUCH_VARIABLE"),
        ("--latency 50us", "--latency"),
        ("--bandwidth 1gbit", "--bandwidth"),
    ] {
        let outcome = run(&mut mpiexec(&format!("{flags} -n 2 echo"), ""));
        outcome.assert_one_line(0, warning);
        assert_eq!(outcome.output, "\n\n");
    }
    run(shell("-n 2", "true").env("SHOAL_SPARES", "1")).assert_one_line(0, "--spares");
    run(shell("-n 1", "true").args([":", "-n", "2", "true"])).assert_one_line(0, "use mpiexec");
}

#[test]
fn a_flag_that_would_change_the_job_and_cannot_is_refused() {
    for (flags, advice) in [
        ("-n 2 -n 3", "contradicts"),
        ("-wdir / -wdir /usr", "contradicts"),
        ("-ppn 1 true : -ppn 2", "contradicts"),
        ("-n 4 -ppn 4 --layout 2x2", "leave out one"),
        ("--oversubscribe=false", "takes no value"),
        ("-env SHOAL_NODE mine", "the launcher sets it"),
        ("-host localhost:many", "a number of ranks"),
        ("--timestamp-output", "--timestamp-output"),
        ("-prepend-pattern", "no option -prepend-pattern"),
        ("--timeout 0", "above zero"),
        ("--layuot 2x2", "--layout"),
        ("--ports 10000-10099", "--machines"),
    ] {
        run(&mut mpiexec(&format!("{flags} true"), "")).assert_one_line(2, advice);
    }
}

#[test]
fn a_missing_count_comes_from_the_hosts_the_mapping_or_the_allocation() {
    let ranks = |command: &mut Command| run(command).output.len();
    assert_eq!(ranks(&mut mpiexec("-host localhost:2,localhost echo", "")), 3);
    assert_eq!(ranks(&mut mpiexec("--map-by ppr:3:node echo", "")), 3);
    assert_eq!(ranks(mpiexec("echo", "").envs([("SLURM_JOB_NUM_NODES", "1"), ("SLURM_NTASKS", "3")])), 3);
    assert_eq!(ranks(mpiexec("--map-by ppr:2:socket echo", "").env("HWLOC_SYNTHETIC", "package:3 pu:2")), 6);
    run(&mut mpiexec("true", "")).assert_one_line(0, "no -n");
}

#[test]
fn in_an_allocation_of_several_nodes_one_is_never_used_in_silence() {
    let hosts = format!("{}/hosts-{}", env!("CARGO_TARGET_TMPDIR"), std::process::id());
    std::fs::write(&hosts, "a\na\nb\nb\n").unwrap();
    let path = hosts.as_str();
    for (name, value) in [
        ("SLURM_JOB_NUM_NODES", "2"),
        ("SLURM_JOB_NODELIST", "n[1-4]"),
        ("PBS_NODEFILE", path),
        ("PE_HOSTFILE", path),
        ("LSB_MCPU_HOSTS", "a 2 b 2"),
    ] {
        let within = |mut command: Command| run(command.env(name, value));
        within(mpiexec("-n 4 true", "")).assert_one_line(2, name);
        within(mpiexec("true", "")).assert_one_line(2, "srun --mpi=pmi2");
        within(mpiexec("-n 1 true", "")).assert_one_line(0, name);
        within(shell("--layout 2x2", "true")).assert_one_line(0, name);
        let chosen = within(mpiexec("-host localhost -n 2 echo", ""));
        assert_eq!((&*chosen.output, &*chosen.errors), ("\n\n", ""));
    }
    std::fs::write(&hosts, "a\na\n").unwrap();
    let one_node = [("PBS_NODEFILE", path), ("SLURM_JOB_NODELIST", "rack-1n7"), ("LSB_MCPU_HOSTS", "a 2")];
    let outcome = run(mpiexec("echo", "").envs(one_node));
    std::fs::remove_file(path).unwrap();
    assert_eq!((&*outcome.output, &*outcome.errors), ("\n\n", ""));
}

#[test]
fn a_launcher_that_is_itself_one_of_several_tasks_says_so() {
    let second_task = [("SLURM_STEP_NUM_TASKS", "4"), ("SLURM_PROCID", "1")];
    run(mpiexec("-n 2 true", "").envs(second_task)).assert_one_line(0, "a job of its own");
}

#[test]
fn an_absurd_count_or_a_missing_directory_is_named() {
    let mpiexec = |words: &str| run(Command::new(SHOAL).arg0("mpiexec").args(words.split(' ')));
    mpiexec("-ppn 1 -n 4294967295 true").assert_one_line(2, "4294967295 processes need");
    mpiexec("-n 1 -wdir /nonexistent true").assert_one_line(2, "-wdir /nonexistent: No such file");
    mpiexec("-n 1 -wdir /dev/null true").assert_one_line(2, "-wdir /dev/null: Not a directory");
}

#[test]
fn each_line_can_be_labelled_with_its_rank() {
    let script = "printf 'a\\nb'; echo c >&2";
    assert_eq!(
        run(&mut mpiexec("-l -n 2 SCRIPT", script)).sorted_lines(),
        ["[0] a", "[0] b", "[1] a", "[1] b"]
    );
    let tagged = run(&mut shell("--tag-output -np 1", script));
    assert_eq!(
        (&*tagged.output, &*tagged.errors),
        ("[1,0]<stdout>: a\n[1,0]<stdout>: b", "[1,0]<stderr>: c\n")
    );
    assert_eq!(run(&mut shell("-l", "head -c 3000000 /dev/zero")).output.len(), "[0] ".len() + 3_000_000);
}

#[test]
fn a_timeout_ends_only_a_job_that_reaches_it() {
    run(&mut mpiexec("-timeout 1 -n 2 sleep 1000", "")).assert_one_line(110, "--timeout");
    assert_eq!(run(&mut mpiexec("--timeout 1h -n 2 true", "")).status, 0);
}

#[test]
fn mpiexec_reads_the_settings_that_it_gives_all_ranks() {
    run(&mut mpiexec("-genv SHOAL_TIMEOUTS perhaps -n 2 SCRIPT", "true"))
        .assert_one_line(2, "SHOAL_TIMEOUTS");
}

#[test]
fn each_rank_is_told_its_place_on_its_node() {
    let script = "echo $PMI_RANK $MPI_LOCALRANKID/$MPI_LOCALNRANKS $OMPI_COMM_WORLD_LOCAL_RANK/$OMPI_COMM_WORLD_LOCAL_SIZE";
    let outcome = run(&mut shell("--layout 2,1 --place cyclic", script));
    assert_eq!(outcome.sorted_lines(), ["0 0/2 0/2", "1 0/1 0/1", "2 1/2 1/2"]);
}

/// Runs `mpiexec` in a folder with one file, called `file`.
fn mpiexec_with(text: &str, words: &str) -> Outcome {
    let folder = tempfile::tempdir().unwrap();
    // A child of another thread could inherit a descriptor of this process's, and keep the file from being run.
    let write = ["-c", "printf %s \"$0\" > file; chmod +x file", text];
    assert!(Command::new("sh").args(write).current_dir(&folder).status().unwrap().success());
    run(mpiexec(words, "").current_dir(&folder))
}

#[test]
fn this_machine_may_be_named_in_any_way() {
    let own = shoal::init::host_name();
    let file = format!("# nodes\r\n{own}\r\n{own}.example.org slots=2\r\n\r\nLOCALHOST:1\r\n127.0.0.1");
    for flag in ["-machinefile", "--hostfile", "-f"] {
        let outcome = mpiexec_with(&file, &format!("{flag} file echo"));
        assert_eq!((outcome.output.len(), &*outcome.errors), (5, ""));
    }
    assert_eq!(mpiexec_with(&file, "-f file -n 2 echo").output.len(), 2);
    assert_eq!(mpiexec_with("", "-host localhost, -n 2 echo").output.len(), 2);
    mpiexec_with("localhost\nfar-away\n", "-f file true").assert_one_line(2, "far-away is not this machine");
    mpiexec_with("# none\n", "-f file true").assert_one_line(2, "-f file: it names no host");
    mpiexec_with("", "-f missing true").assert_one_line(2, "-f missing: No such file");
}

#[test]
fn programs_may_come_from_a_file() {
    let file = "# ocean and ice\r\n-n 2 \\\r\n sh -c 'echo $PMI_RANK $A  \"$0\"' \"a  b\" # why\r\n\r\n-env A y printenv A\r\n";
    for flag in ["-configfile", "--app"] {
        assert_eq!(
            mpiexec_with(file, &format!("-env A x {flag} file")).sorted_lines(),
            ["0 x a  b", "1 x a  b", "y"]
        );
    }
    mpiexec_with("-configfile file", "-configfile file").assert_one_line(2, "cannot name another");
    mpiexec_with("echo 'a", "-configfile file").assert_one_line(2, "a quote is not closed");
    mpiexec_with("-n 2", "-configfile file").assert_one_line(2, "names no program");
    mpiexec_with("true", "-configfile file true").assert_one_line(2, "give no other");
}

#[test]
fn a_script_whose_interpreter_is_missing_is_not_said_to_be_missing_itself() {
    mpiexec_with("#!/bin/sh\r\ntrue\r\n", "-n 2 ./file").assert_one_line(127, "Windows line end");
    mpiexec_with("#! /no/shell -e\n", "-n 2 ./file").assert_one_line(127, "interpreter `/no/shell`");
}

#[test]
fn mpichs_variable_sets_a_timeout() {
    let with = |value, words| run(mpiexec(words, "").env("MPIEXEC_TIMEOUT", value));
    with("1", "-n 2 sleep 1000").assert_one_line(110, "--timeout");
    with("soon", "-n 1 true").assert_one_line(2, "MPIEXEC_TIMEOUT");
    assert_eq!(with("-1", "-n 1 true").status, 0);
}

#[test]
fn so_does_intels() {
    run(mpiexec("-n 2 sleep 1000", "").env("I_MPI_JOB_TIMEOUT", "1")).assert_one_line(110, "--timeout");
}
