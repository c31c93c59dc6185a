//! `mpiexec` in a Slurm allocation of several nodes.
//!
//! It runs `srun`, which starts `shoal --shoal-task` with the same command line for every rank. Each task picks its own program,
//! variables and cores from that, and runs the program.

use std::ffi::OsString;
use std::process::Command;
use std::{env, iter};

use anyhow::{Context, Result, ensure};
use shoal::init::settings::{Join, Settings};

use crate::allocation::{self, number};
use crate::joining;
use crate::launch::{self, Program, StepJob};
use crate::run::Setup;

/// As under `shoal run`, the survivors of a failure decide whether the job goes on.
const FLAGS: [&str; 8] = [
    "--mpi=pmi2",
    "--no-kill",
    "--kill-on-bad-exit=0",
    "--wait=0",
    "--input=0",
    "--export=ALL",
    "--quiet",
    "--label",
];

/// These would have `srun` send the tasks' records elsewhere, or through a terminal.
const REDIRECTIONS: [&str; 5] =
    ["SLURM_STDOUTMODE", "SLURM_STDERRMODE", "SRUN_OUTPUT", "SRUN_ERROR", "SLURM_UNBUFFEREDIO"];

/// Stands for the colon between two programs, at which `srun` would cut the command line itself.
pub const COLON: &str = "--shoal-next-program";

/// Makes this program a task, under whatever name it was installed.
pub const TASK: &str = "--shoal-task";

/// Tasks do not descend from their launcher, so this variable has its host and process id.
const LAUNCHER: &str = "PMI_SHOAL_LAUNCHER";

fn launcher_prefix() -> String {
    shoal::init::host_name() + ":"
}

/// The process of this machine that has had `srun` start that one.
pub fn launcher_of(pid: u32) -> Option<u32> {
    let (variables, start) =
        (std::fs::read(format!("/proc/{pid}/environ")).ok()?, format!("{LAUNCHER}={}", launcher_prefix()));
    String::from_utf8_lossy(&variables).split('\0').find_map(|it| it.strip_prefix(&start)?.parse().ok())
}

/// What the command line says of the ranks and their nodes. The allocation decides the rest.
pub struct Spread {
    pub ranks: Option<usize>,
    pub ranks_per_node: Option<usize>,
    pub is_cyclic: bool,
    pub may_oversubscribe: bool,
}

/// Whether this is a batch script or the shell of `salloc`, and not one of the tasks of a step.
pub fn can_start_step() -> bool {
    env::var_os("SLURM_JOB_ID").is_some() && !allocation::is_users_step()
}

/// `shoal srun`, for the batch script: one rank for each of the allocation's tasks, bound as Slurm likes, even on one node.
pub fn run_on_all_tasks(command: &[OsString]) -> Result<u8> {
    let words = [&["--bind-to".into(), "none".into(), "--".into()], command].concat();
    run(Command::new("srun"), None, &words, &Settings::from_env()?, None)
}

/// Returns the job's exit status.
pub fn hand_over(setup: &Setup, spread: Spread, words: &[OsString]) -> Result<u8> {
    setup.check_for_real_nodes()?;
    let ranks_per_node = spread.ranks_per_node.or(setup.binding.ranks_per_machine()?);
    let filling = || Some(ranks_per_node? * number("SLURM_JOB_NUM_NODES")?);
    let tasks = spread.ranks.map(|ranks| ranks + setup.spares as usize).or_else(filling);
    let mut settings = Settings::from_variables(env::vars_os().chain(setup.restarts.environment()))?;
    setup.joining.apply(&mut settings, true)?;
    let mut srun = Command::new("srun");
    // The tasks bind themselves.
    srun.arg("--cpu-bind=none").envs(setup.outputs.environment()?).envs(joining::environment(&settings, 0));
    srun.envs(setup.restarts.environment());
    srun.envs(setup.rehearse.then(crate::run::rehearsal));
    if let (Some(tasks), Some(each)) = (tasks, ranks_per_node) {
        srun.args([format!("--ntasks-per-node={each}"), format!("--nodes={}", tasks.div_ceil(each))]);
        // By itself that is only a maximum. But a plane that is larger than a node's processors can exceed it.
        let needs_plane = !spread.is_cyclic && !spread.may_oversubscribe && tasks % each != 0;
        srun.args(needs_plane.then(|| format!("--distribution=plane={each}")));
    }
    // Some versions of srun do not take this over from the allocation.
    srun.args(number("SLURM_CPUS_PER_TASK").map(|cpus| format!("--cpus-per-task={cpus}")));
    srun.args(spread.is_cyclic.then_some("--distribution=cyclic"));
    srun.args(spread.may_oversubscribe.then_some("--overcommit"));
    if setup.spares > 0 {
        srun.env("SHOAL_SPARES", setup.spares.to_string());
    }
    run(srun, tasks, words, &settings, Some(setup))
}

fn run(
    mut srun: Command,
    tasks: Option<usize>,
    words: &[OsString],
    settings: &Settings,
    setup: Option<&Setup>,
) -> Result<u8> {
    ensure!(
        number("SLURM_HET_SIZE") <= Some(1),
        "this Slurm job is heterogeneous; start the program with `srun --mpi=pmi2 --het-group=...`, or add `-host localhost` to use only this node"
    );
    ensure!(
        env::var_os("SLURM_JOB_ID").is_some(),
        "there is no Slurm allocation that says how many ranks to start"
    );
    for variable in REDIRECTIONS {
        srun.env_remove(variable);
    }
    let words = words.iter().map(|word| if word == ":" { COLON.as_ref() } else { word.as_os_str() });
    srun.args(FLAGS).args(tasks.map(|tasks| format!("--ntasks={tasks}")));
    srun.arg(env::current_exe()?).arg(TASK).args(words);
    srun.env(LAUNCHER, format!("{}{}", launcher_prefix(), std::process::id()));
    let job = StepJob {
        is_newcomer: settings.join == Join::On,
        timeouts: settings.timeouts,
        is_labelled: setup.and_then(Setup::label).is_some() || number("SLURM_LABELIO") > Some(0),
        time_limit: setup.and_then(|setup| setup.timeout),
    };
    launch::run_step(srun, job)
}

/// Runs this task's rank, and returns its status.
pub fn run_rank(setup: &Setup, programs: &[Program]) -> Result<u8> {
    let place = || Some((number("SLURM_PROCID")?, number("SLURM_LOCALID")?, tasks_on_this_node()?));
    let (rank, local, locals) = place().context("`shoal --shoal-task` is for srun to start")?;
    let index = Program::number(programs, rank);
    let program = &programs[index];
    let mut command = program.command();
    command.env("SHOAL_PROGRAM", index.to_string()).envs(launch::place_on_node(local, locals));
    if let Some(processors) = setup.binding.plan(locals, |it| (it == local).then_some(rank)).get(local) {
        shoal_os::launch::start_bound(&mut command, processors);
    }
    launch::run_task(program, command)
}

/// Slurm lists the nodes' tasks like `4(x2),3`.
fn tasks_on_this_node() -> Option<usize> {
    let list = env::var("SLURM_STEP_TASKS_PER_NODE").ok()?;
    let mut counts = list.split(',').flat_map(|run| {
        let (tasks, nodes) = run.trim_end_matches(')').split_once("(x").unwrap_or((run, "1"));
        iter::repeat_n(tasks, nodes.parse().unwrap_or(0))
    });
    counts.nth(number("SLURM_NODEID")?)?.parse().ok()
}
