//! Recognising launchers that offer no PMI-1. Unless they serve PMIx, Shoal cannot talk to them.
//!
//! A process that is offered no PMI-1 is a job of one. That is right when it was started by hand, and wrong when it is
//! one of N tasks: each would do the whole computation as rank 0, write the same files, and report success.
//!
//! Only variables that a launcher gives its *tasks* count. A batch script has `SLURM_NTASKS=64` too, and may run a
//! serial program.

use std::{env, fmt};

/// The variables by which a launcher tells a task its place.
struct Launcher {
    name: &'static str,
    rank: &'static str,
    size: Option<&'static str>,
    remedy: &'static str,
}

const USE_SRUN: &str = "use `srun --mpi=pmi2`";
const USE_ANOTHER: &str = "use Shoal's mpiexec, MPICH's Hydra or `srun --mpi=pmi2`";

/// Innermost first: Open MPI's `mpirun` starts its daemons with `srun`, so its tasks have Slurm's variables too.
const LAUNCHERS: &[Launcher] = &[
    Launcher::new("Open MPI's mpirun", "OMPI_COMM_WORLD_RANK", Some("OMPI_COMM_WORLD_SIZE")),
    Launcher::new("MVAPICH's mpirun_rsh", "MV2_COMM_WORLD_RANK", Some("MV2_COMM_WORLD_SIZE")),
    Launcher::new("mpirun_rsh", "MPIRUN_RANK", Some("MPIRUN_NPROCS")),
    Launcher::new("jsrun", "JSM_NAMESPACE_RANK", Some("JSM_NAMESPACE_SIZE")),
    Launcher {
        remedy: "use `flux run -o pmi=simple`",
        ..Launcher::new("Flux", "FLUX_TASK_RANK", Some("FLUX_JOB_SIZE"))
    },
    Launcher { remedy: USE_SRUN, ..Launcher::new("srun", "SLURM_PROCID", Some("SLURM_STEP_NUM_TASKS")) },
    Launcher::new("a launcher", "PMI_RANK", Some("PMI_SIZE")),
    Launcher::new("Cray's PALS", "PALS_RANKID", None),
    Launcher::new("aprun", "ALPS_APP_PE", None),
    Launcher::new("IBM's poe", "MP_CHILD", None),
    Launcher::new("a PMIx launcher", "PMIX_RANK", None),
];

impl Launcher {
    const fn new(name: &'static str, rank: &'static str, size: Option<&'static str>) -> Self {
        Self { name, rank, size, remedy: USE_ANOTHER }
    }
}

/// This process, as one of several that another launcher has started.
#[derive(Debug)]
pub struct ForeignTask {
    /// What users call the launcher.
    pub launcher: &'static str,
    /// The task's number, if the launcher gives it.
    pub rank: Option<u64>,
    /// How many tasks there are, likewise.
    pub size: Option<u64>,
    evidence: String,
    remedy: &'static str,
}

impl ForeignTask {
    /// `None` unless the environment shows that this process has, or may have, sibling tasks.
    pub fn from_env() -> Option<Self> {
        let sole_task_is_declared = LAUNCHERS.iter().any(|it| it.size.and_then(number) == Some(1));
        LAUNCHERS.iter().find_map(|launcher| {
            let rank = number(launcher.rank);
            let size = launcher.size.and_then(|variable| Some((variable, number(variable)?)));
            let (variable, value) = match (size, rank) {
                (Some((variable, size @ 2..)), _) => (variable, size),
                (_, Some(rank @ 1..)) => (launcher.rank, rank),
                // This launcher never says how many there are, and task 0 must not run on when the others refuse.
                (_, Some(0)) if launcher.size.is_none() && !sole_task_is_declared => (launcher.rank, 0),
                _ => return None,
            };
            let evidence = format!("{variable}={value}");
            Some(Self {
                launcher: launcher.name,
                rank,
                size: size.map(|(_, size)| size),
                evidence,
                remedy: launcher.remedy,
            })
        })
    }
}

impl fmt::Display for ForeignTask {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { launcher, evidence, remedy, .. } = self;
        write!(
            formatter,
            "{launcher} started this process ({evidence}) without PMI-1 or PMIx, so each task would be a job of one rank; \
             {remedy}, or put Shoal's `mpiexec -n 1` before the program if that is what you want"
        )
    }
}

fn number(variable: &str) -> Option<u64> {
    env::var(variable).ok()?.parse().ok()
}
