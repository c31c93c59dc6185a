//! Birth records: the environment and the standard input with which each rank first started, for a spare that takes its place.
//!
//! Ranks are nearly alike. So every keeper holds rank 0's record, and how those of its *circle* differ. With three circles,
//! one is of the ranks 1, 4, 7 and so on. A job of few nodes has a keeper of each circle on every node. Records may hold
//! tokens, so they travel [sealed](crate::sharing), and go to no disk.

use std::collections::BTreeMap;
use std::ffi::OsString;

use serde::{Deserialize, Serialize};
use shoal::init::variables::is_local;
use shoal::{Communicator, Rank};

use crate::input::Recording;
use crate::limits::CIRCLE_KEEPERS;
use crate::{Error, Result, sharing};

pub type Variables = BTreeMap<OsString, OsString>;

/// The variables in which launchers give a process its rank. A model finds its own there, whichever process its keeper is.
const RANKS: [&str; 3] = ["OMPI_COMM_WORLD_RANK", "PMIX_RANK", "SLURM_PROCID"];

/// How a rank's variables differ from rank 0's. `None` stands for one that it lacks.
type Difference = BTreeMap<OsString, Option<OsString>>;

/// The difference of each rank of a circle. It is empty in a spare that has yet to be told, and if no rank of the job differs.
pub type Circle = BTreeMap<Rank, Difference>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Births {
    first: Variables,
    /// A variable in which some rank differs.
    differing: Option<OsString>,
    circles: usize,
    /// What rank 0's standard input had, when the keepers last met.
    pub input: Recording,
}

/// Ranks may be dealt to the nodes in turn. So the count has no factor of theirs, or a circle would be on few of them.
fn count_circles(ranks: usize, nodes: usize) -> usize {
    let is_coprime = |&count: &usize| {
        (2..=nodes).all(|factor| !count.is_multiple_of(factor) || !nodes.is_multiple_of(factor))
    };
    (1..=ranks.div_ceil(CIRCLE_KEEPERS)).rev().find(is_coprime).expect("1 has no factor")
}

impl Births {
    /// All keepers call it, when they first meet.
    pub fn collect(comm: &Communicator) -> Result<(Self, Circle)> {
        let own: Variables =
            shoal_program::beginning::environment()?.into_iter().filter(|it| !is_local(&it.0)).collect();
        let first = sharing::broadcast(comm, &own, 0)?;
        let difference = difference(&first, &own);
        let circles = count_circles(comm.size(), comm.layout().nodes());
        let mut births = Self { first, differing: None, circles, input: Recording::default() };
        let Some(odd) = sharing::heaviest(comm, (!difference.is_empty()).into())? else {
            return Ok((births, Circle::new()));
        };
        births.differing = sharing::broadcast(comm, &difference.keys().next().cloned(), odd)?;
        if let Some(lost) = sharing::heaviest(comm, comm.is_replacement().into())? {
            births.require_alike(&format!("rank {lost} was lost as it started"))?;
        }
        let members = Vec::from_iter(births.circle_of(comm.rank(), comm.size()));
        let differences = sharing::gather_among(comm, &members, difference)?;
        Ok((births, members.into_iter().zip(differences).collect()))
    }

    fn circle_of(&self, rank: Rank, ranks: usize) -> impl Iterator<Item = Rank> {
        (rank % self.circles..ranks).step_by(self.circles)
    }

    /// Fails unless a rank that has met this `fate` must have had rank 0's variables.
    fn require_alike(&self, fate: &str) -> Result {
        let Some(name) = self.differing.as_ref().map(|name| name.display()) else { return Ok(()) };
        Err(Error::Final(format!("{fate}, and nobody knows its environment; the ranks differ in {name}")))
    }

    /// Each keeper that lacks its `circle` gets it from another of those ranks. All keepers call it.
    pub fn tell_circles(&self, comm: &Communicator, circle: &mut Circle) -> Result {
        if self.differing.is_none() {
            return Ok(());
        }
        let lacking = sharing::ranks_where(comm, !circle.contains_key(&comm.rank()))?;
        let (listeners, tellers): (Vec<_>, Vec<_>) =
            self.circle_of(comm.rank(), comm.size()).partition(|rank| lacking.binary_search(rank).is_ok());
        for (listener, &teller) in listeners.into_iter().zip(tellers.iter().cycle()) {
            if comm.rank() == teller {
                sharing::send(comm, circle, listener)?;
            } else if comm.rank() == listener {
                *circle = sharing::receive(comm, teller)?;
            }
        }
        Ok(())
    }

    /// The variables for the model of `rank`, on this host.
    pub fn variables(&self, circle: &Circle, rank: Rank, is_spare: bool) -> Result<Variables> {
        let own = Variables::from_iter(shoal_program::beginning::environment()?);
        if !is_spare {
            return Ok(own);
        } else if !circle.contains_key(&rank) {
            self.require_alike(&format!(
                "rank {rank} was lost together with all the keepers that knew of it"
            ))?;
        }
        Ok(self.take_over(rank, circle.get(&rank).cloned().unwrap_or_default(), own))
    }

    fn take_over(&self, rank: Rank, difference: Difference, mut own: Variables) -> Variables {
        own.retain(|name, _| is_local(name));
        own.extend(self.first.clone().into_iter().filter(|it| !is_local(&it.0)));
        for (name, value) in difference.into_iter().filter(|it| !is_local(&it.0)) {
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
        let (difference, births) = (difference(&first, &lost), Births { first, ..Births::default() });
        let spare =
            variables(&[("ROLE", "spare"), ("IDLE", "1"), ("SLURMD_NODENAME", "n9"), ("SLURM_PROCID", "8")]);
        let expected = [
            ("ROLE", "ice"),
            ("STEPS", "9"),
            ("TILE", "3"),
            ("SLURMD_NODENAME", "n9"),
            ("SLURM_PROCID", "3"),
        ];
        assert_eq!(births.take_over(3, difference, spare), variables(&expected));
    }

    #[test]
    fn a_circle_is_small_and_is_on_many_nodes_however_ranks_are_placed() {
        for (nodes, locals) in
            [(2, 1), (3, 64), (8, 32), (31, 32), (32, 32), (210, 32), (512, 64), (1024, 32), (1024, 192)]
        {
            let ranks = nodes * locals;
            let births = Births { circles: count_circles(ranks, nodes), ..Births::default() };
            let placements: [&dyn Fn(Rank) -> usize; 2] = [&|rank| rank / locals, &|rank| rank % nodes];
            for (rank, node_of) in (0..births.circles).flat_map(|rank| placements.map(|it| (rank, it))) {
                let hosts = std::collections::BTreeSet::from_iter(births.circle_of(rank, ranks).map(node_of));
                assert!(hosts.len() >= nodes.min(CIRCLE_KEEPERS - 1), "{hosts:?} of {nodes}x{locals}");
                assert!(births.circle_of(rank, ranks).count() <= 2 * CIRCLE_KEEPERS);
            }
        }
    }

    #[test]
    fn a_spare_whose_whole_circle_is_lost_refuses_to_guess() {
        let births = Births { differing: Some("TILE".into()), circles: 2, ..Births::default() };
        let others = Circle::from([(2, Difference::new())]);
        let error = births.variables(&others, 3, true).unwrap_err().to_string();
        assert!(error.contains("rank 3 was lost") && error.contains("TILE"), "{error}");
    }
}
