//! Birth records: the environment and the standard input with which each rank first started, for a spare that takes its place.
//!
//! Ranks are nearly alike. So every keeper holds rank 0's record, and how each other rank's differs. They are thus never
//! lost while any keeper lives. They may hold tokens, so they travel [sealed](crate::sharing), and go to no disk.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::ops::Range;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use shoal::init::settings::Settings;
use shoal::{Communicator, Rank};

use crate::input::Recording;
use crate::{Error, Result, sharing};

pub type Variables = BTreeMap<OsString, OsString>;

/// The variables that describe a launcher or a host, or lead to the code that a spare was admitted with. It keeps its own.
/// A name that ends in `*` stands for all that begin so.
const LOCAL: &str = "PMI_* PMIX_* OMPI_* PRTE_* OPAL_* HYDRA_* MPI_LOCAL* MPIR_CVAR_CH3_* SLURM* SRUN_* FLUX_* PBS_* LSB_* SHOAL_* \
    SSH_* XDG_* DBUS_* DISPLAY KRB5CCNAME TMPDIR PWD OLDPWD \
    HOST HOSTNAME HOST_NAME NODE NODENAME NODE_NAME \
    CUDA_VISIBLE_DEVICES ROCR_VISIBLE_DEVICES HIP_VISIBLE_DEVICES GPU_DEVICE_ORDINAL ZE_AFFINITY_MASK OMP_PLACES GOMP_CPU_AFFINITY \
    PATH LD_LIBRARY_PATH LD_PRELOAD PYTHONPATH PYTHONHOME";

/// The variables in which launchers give a process its rank. A model finds its own there, whichever process its keeper is.
const RANKS: [&str; 3] = ["OMPI_COMM_WORLD_RANK", "PMIX_RANK", "SLURM_PROCID"];

/// Those of `SHOAL_HOST_VARIABLES`.
static SITES_OWN: LazyLock<Vec<String>> =
    LazyLock::new(|| Settings::from_env().map(|it| it.host_variables).unwrap_or_default());

fn is_local(name: &OsString) -> bool {
    LOCAL.split(' ').chain(SITES_OWN.iter().map(String::as_str)).any(|local| match local.strip_suffix('*') {
        Some(start) => name.as_encoded_bytes().starts_with(start.as_bytes()),
        None => name == local,
    })
}

/// How a rank's variables differ from rank 0's. `None` stands for one that it lacks.
type Difference = BTreeMap<OsString, Option<OsString>>;

/// The ranks that differ, in runs that are alike, as a node's usually are. A [`Difference`] stays encoded, since a map takes 600 bytes.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Differences(Vec<(Range<Rank>, Vec<u8>)>);

impl Differences {
    fn encode(difference: &Difference) -> Vec<u8> {
        postcard::to_allocvec(difference).expect("it is plain data")
    }

    /// The ranks must ascend.
    fn new(encoded: impl Iterator<Item = (Rank, Vec<u8>)>) -> Self {
        let mut runs = Vec::<(Range<Rank>, _)>::new();
        for (rank, difference) in encoded {
            match runs.last_mut() {
                Some((ranks, same)) if ranks.end == rank && *same == difference => ranks.end += 1,
                _ => runs.push((rank..rank + 1, difference)),
            }
        }
        Self(runs)
    }

    fn of(&self, rank: Rank) -> Difference {
        let run = self.0.iter().find(|(ranks, _)| ranks.contains(&rank));
        run.map(|(_, encoded)| postcard::from_bytes(encoded).expect("a keeper has encoded it"))
            .unwrap_or_default()
    }

    fn any_name(&self) -> Option<OsString> {
        self.of(self.0.first()?.0.start).into_keys().next()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Births {
    first: Variables,
    differences: Differences,
    /// What rank 0's standard input had, when the keepers last met.
    pub input: Recording,
}

impl Births {
    /// All keepers call it, when they first meet.
    pub fn collect(comm: &Communicator) -> Result<Self> {
        let own: Variables =
            shoal_program::beginning::environment()?.into_iter().filter(|it| !is_local(&it.0)).collect();
        let first = sharing::broadcast(comm, &own, 0)?;
        let difference = Some(difference(&first, &own)).filter(|it| !it.is_empty());
        let differences =
            Differences::new(sharing::gather(comm, difference.as_ref().map(Differences::encode).as_ref())?);
        if let Some(lost) = sharing::heaviest(comm, comm.is_replacement().into())?
            && let Some(name) = differences.any_name()
        {
            let name = name.display();
            return Err(Error::Final(format!(
                "rank {lost} was lost as it started, and nobody knows its environment; the ranks differ in {name}"
            )));
        }
        Ok(Self { first, differences, input: Recording::default() })
    }

    /// The variables for the model of `rank`, on this host.
    pub fn variables(&self, rank: Rank, is_spare: bool) -> io::Result<Variables> {
        let own = Variables::from_iter(shoal_program::beginning::environment()?);
        Ok(if is_spare { self.take_over(rank, own) } else { own })
    }

    fn take_over(&self, rank: Rank, mut own: Variables) -> Variables {
        own.retain(|name, _| is_local(name));
        own.extend(self.first.clone().into_iter().filter(|it| !is_local(&it.0)));
        for (name, value) in self.differences.of(rank).into_iter().filter(|it| !is_local(&it.0)) {
            match value {
                Some(value) => own.insert(name, value),
                None => own.remove(&name),
            };
        }
        for name in RANKS {
            own.entry(name.into()).and_modify(|value| *value = rank.to_string().into());
        }
        own
    }
}

fn difference(first: &Variables, own: &Variables) -> Difference {
    let differing = first.keys().chain(own.keys()).filter(|&name| first.get(name) != own.get(name));
    differing.map(|name| (name.clone(), own.get(name).cloned())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn variables(pairs: &[(&str, &str)]) -> Variables {
        pairs.iter().map(|&(name, value)| (name.into(), value.into())).collect()
    }

    #[test]
    fn a_spare_gets_the_lost_ranks_variables_and_keeps_those_of_its_host() {
        let first = variables(&[("ROLE", "ocean"), ("LEADS", "1"), ("STEPS", "9")]);
        let lost = variables(&[("ROLE", "ice"), ("STEPS", "9"), ("TILE", "3"), ("NODE", "3")]);
        let differences =
            Differences::new([(3, Differences::encode(&difference(&first, &lost)))].into_iter());
        let births = Births { first, differences, input: Recording::default() };
        let spare =
            variables(&[("ROLE", "spare"), ("IDLE", "1"), ("SLURMD_NODENAME", "n9"), ("SLURM_PROCID", "8")]);
        let expected = [
            ("ROLE", "ice"),
            ("STEPS", "9"),
            ("TILE", "3"),
            ("SLURMD_NODENAME", "n9"),
            ("SLURM_PROCID", "3"),
        ];
        assert_eq!(births.take_over(3, spare), variables(&expected));
    }

    #[test]
    fn a_variable_that_numbers_the_nodes_takes_one_entry_for_each() {
        let difference_of = |rank: Rank| {
            difference(&variables(&[("BLADE", "0")]), &variables(&[("BLADE", &(rank / 64 % 4).to_string())]))
        };
        let differing = (0..32_768).filter(|&rank| !difference_of(rank).is_empty());
        let differences =
            Differences::new(differing.map(|rank| (rank, Differences::encode(&difference_of(rank)))));
        assert_eq!(differences.0.len(), 384);
        assert!((0..32_768).all(|rank| differences.of(rank) == difference_of(rank)));
        assert_eq!(differences.any_name(), Some("BLADE".into()));
    }
}
