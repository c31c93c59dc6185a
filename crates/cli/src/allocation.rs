//! What a batch system has given the job that this launcher runs in.
//!
//! Other libraries' `mpirun` spreads its ranks over an allocation, and batch scripts count on that. Shoal's can only
//! where the batch system has a starter for it, so it has to notice.

use std::path::Path;
use std::{env, fmt};

use crate::hosts::{Host, Hosts};

/// Variables that hold a number of nodes.
const NODE_COUNTS: [&str; 6] =
    ["SLURM_HET_SIZE", "SLURM_JOB_NUM_NODES", "SLURM_NNODES", "PBS_NUM_NODES", "NHOSTS", "FLUX_JOB_NNODES"];

/// Variables that name a file with a host at the start of each line.
const HOST_FILES: [&str; 8] = [
    "PBS_NODEFILE",
    "LSB_DJOB_HOSTFILE",
    "PE_HOSTFILE",
    "OAR_NODEFILE",
    "COBALT_NODEFILE",
    "LOADL_HOSTFILE",
    "HYDRA_HOST_FILE",
    "I_MPI_HYDRA_HOST_FILE",
];

/// Variables that list hosts, with how many words each host takes.
const HOST_LISTS: [(&str, usize); 2] = [("LSB_MCPU_HOSTS", 2), ("LSB_HOSTS", 1)];

/// Variables that hold a number of tasks.
const TASK_COUNTS: [&str; 5] =
    ["SLURM_NTASKS", "SLURM_TASKS_PER_NODE", "PBS_NP", "LSB_DJOB_NUMPROC", "NSLOTS"];

/// Variables that name a batch job, or count how often it has been queued again.
const JOB_IDS: [&str; 6] =
    ["SLURM_JOB_ID", "SLURM_RESTART_COUNT", "PBS_JOBID", "LSB_JOBID", "OAR_JOB_ID", "COBALT_JOBID"];

/// Slurm numbers its own steps, such as `salloc`'s shell, from here on.
const SLURM_SPECIAL_STEPS: usize = 0xffff_fff0;

/// An allocation of more than one node.
pub struct SeveralNodes {
    /// The variable that shows it.
    variable: &'static str,
}

impl SeveralNodes {
    pub fn from_env() -> Option<Self> {
        // `srun --nodes=1 mpirun` has chosen one node of the allocation.
        if is_users_step() && number("SLURM_STEP_NUM_NODES") == Some(1) {
            return None;
        }
        let counted = NODE_COUNTS.into_iter().find(|&variable| number(variable) > Some(1));
        let filed = || HOST_FILES.into_iter().find(|&variable| hosts_in_file(variable).0.len() > 1);
        let listed =
            || HOST_LISTS.into_iter().find(|&list| hosts_in_list(list).0.len() > 1).map(|list| list.0);
        let ranged = || ["SLURM_JOB_NODELIST", "SLURM_NODELIST"].into_iter().find(|it| is_range(&text(it)));
        counted.or_else(filed).or_else(listed).or_else(ranged).map(|variable| Self { variable })
    }
}

impl fmt::Display for SeveralNodes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "this allocation has several nodes (see {}), but Shoal starts ranks on others only as mpiexec, and by srun, \
             pbs_tmrsh, pbsdsh or blaunch; else use `srun --mpi=pmi2`, MPICH's Hydra, or --machines on each",
            self.variable
        )
    }
}

/// Whether `srun` has started this process.
pub fn is_users_step() -> bool {
    number("SLURM_STEP_ID").is_some_and(|step| step < SLURM_SPECIAL_STEPS)
}

/// What names the batch job that holds a launch on so many `machines`.
///
/// An allocation with fewer nodes holds only a part of it. The rest is in other batch jobs, as in an array, which have other names.
pub fn batch_job_of(machines: usize) -> Option<Vec<String>> {
    let ids = JOB_IDS.map(text);
    let is_part = number("SLURM_HET_SIZE").is_some() || nodes().is_some_and(|nodes| nodes < machines);
    (!is_part && ids.iter().any(|id| !id.is_empty())).then(|| ids.into())
}

/// How many nodes the allocation has, if it says.
fn nodes() -> Option<usize> {
    let hosts = HOST_FILES.map(hosts_in_file).into_iter().chain(HOST_LISTS.map(hosts_in_list));
    let mut counts = hosts.map(|hosts| hosts.0.len());
    NODE_COUNTS.into_iter().find_map(number).or_else(|| counts.find(|&count| count > 0))
}

/// How many tasks the allocation is for, if there is one.
pub fn tasks() -> Option<usize> {
    let counted = TASK_COUNTS.into_iter().find_map(number);
    counted.or_else(|| Some(hosts_in_file("PBS_NODEFILE").slots())).filter(|&tasks| tasks > 0)
}

/// The nodes of an allocation of PBS or LSF, each with a slot for each of its tasks.
pub fn hosts() -> Option<Hosts> {
    let filed = ["PBS_NODEFILE", "LSB_DJOB_HOSTFILE"].into_iter().map(hosts_in_file);
    filed.chain(HOST_LISTS.map(hosts_in_list)).find(|hosts| !hosts.0.is_empty())
}

fn hosts_in_file(variable: &str) -> Hosts {
    Hosts::from_file(Path::new(&text(variable))).unwrap_or_default()
}

fn hosts_in_list((variable, words): (&str, usize)) -> Hosts {
    let (list, mut hosts) = (text(variable), Hosts::default());
    for entry in list.split_whitespace().collect::<Vec<_>>().chunks(words) {
        let slots = entry.get(1).and_then(|it| it.parse().ok()).unwrap_or(1);
        hosts.add(Host { name: entry[0].to_owned(), slots });
    }
    hosts
}

/// Whether a Slurm host list, such as `a,b` or `rack-1n[3-8]`, names several.
fn is_range(hosts: &str) -> bool {
    hosts.contains(',') || hosts.split_once('[').is_some_and(|(_, numbers)| numbers.contains('-'))
}

fn text(variable: &str) -> String {
    env::var(variable).unwrap_or_default()
}

pub fn number(variable: &str) -> Option<usize> {
    text(variable).parse().ok()
}
