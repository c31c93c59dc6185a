//! `mpiexec` in a Slurm allocation of several nodes.
//!
//! It becomes `srun`, which starts `shoal task` with the same command line for every rank. Each task picks its own program,
//! variables and cores from that, and becomes the program.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{env, iter};

use anyhow::{Context, Result};
use shoal::init::settings::Settings;

use crate::allocation::{self, number};
use crate::joining;
use crate::launch::Program;
use crate::run::Setup;

/// As under `shoal run`, the survivors of a failure decide whether the job goes on. The tasks bind themselves.
const FLAGS: [&str; 7] = [
    "--mpi=pmi2",
    "--no-kill",
    "--kill-on-bad-exit=0",
    "--wait=0",
    "--cpu-bind=none",
    "--export=ALL",
    "--quiet",
];

/// Stands for the colon between two programs, at which `srun` would cut the command line itself.
pub const COLON: &str = "--shoal-next-program";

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

/// Returns only if it fails.
pub fn hand_over(setup: &Setup, spread: Spread, words: &[OsString]) -> Result<u8> {
    setup.check_for_real_nodes()?;
    let ranks_per_node = spread.ranks_per_node.or(setup.binding.ranks_per_machine()?);
    let filling = || Some(ranks_per_node? * number("SLURM_JOB_NUM_NODES")?);
    let tasks = spread.ranks.map(|ranks| ranks + setup.spares as usize).or_else(filling);
    let mut settings = Settings::from_env()?;
    setup.joining.apply(&mut settings, true)?;
    let mut srun = Command::new("srun");
    srun.args(FLAGS).envs(setup.outputs.environment()?).envs(joining::environment(&settings));
    srun.args(tasks.map(|tasks| format!("--ntasks={tasks}")));
    if let (Some(tasks), Some(each)) = (tasks, ranks_per_node) {
        srun.args([format!("--ntasks-per-node={each}"), format!("--nodes={}", tasks.div_ceil(each))]);
    }
    // Some versions of srun do not take this over from the allocation.
    srun.args(number("SLURM_CPUS_PER_TASK").map(|cpus| format!("--cpus-per-task={cpus}")));
    srun.args(setup.timeout.map(|time| format!("--time={}", time.as_secs().div_ceil(60).max(1))));
    srun.args(spread.is_cyclic.then_some("--distribution=cyclic"));
    srun.args(spread.may_oversubscribe.then_some("--overcommit"));
    srun.args(setup.label().map(|_| "--label"));
    if setup.spares > 0 {
        srun.env("SHOAL_SPARES", setup.spares.to_string());
    }
    let words = words.iter().map(|word| if word == ":" { COLON.as_ref() } else { word.as_os_str() });
    Err(srun.arg(env::current_exe()?).arg("task").args(words).exec()).context("cannot run srun")
}

/// Returns only if it fails.
pub fn become_rank(setup: &Setup, programs: &[Program]) -> Result<u8> {
    let place = || Some((number("SLURM_PROCID")?, number("SLURM_LOCALID")?, tasks_on_this_node()?));
    let (rank, local, locals) = place().context("`shoal task` is for srun to start")?;
    let index = Program::number(programs, rank);
    let program = &programs[index];
    let mut command = program.command();
    command.env("SHOAL_PROGRAM", index.to_string());
    if let Some(processors) = setup.binding.plan(locals, |it| (it == local).then_some(rank)).get(local) {
        shoal_os::launch::start_bound(&mut command, processors);
    }
    Err(command.exec()).with_context(|| format!("cannot run `{}`", program.words[0].display()))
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
