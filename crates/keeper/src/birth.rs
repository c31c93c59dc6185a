//! Birth records: the environment and the standard input with which each rank first started, for a spare that takes its place.
//!
//! Ranks are nearly alike. So every keeper holds rank 0's record, and how those of its *circle* differ. With three circles,
//! one is of the ranks 1, 4, 7 and so on. A job of few nodes has a keeper of each circle on every node. Records may hold
//! tokens, so they travel [sealed](crate::sharing), and go to no disk.

use std::collections::BTreeMap;
use std::ffi::OsString;

use serde::{Deserialize, Serialize};
use shoal::init::variables::is_local;
use shoal::{Communicator, Layout, Rank};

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

/// If the nodes have their ranks in a row, the count is a multiple of a node's where it can be, so that couriers serve their own nodes.
/// If ranks are dealt to the nodes in turn, it must have no factor of their number, or a circle would be on few of them.
fn count_circles(layout: &Layout) -> usize {
    let (most, nodes, locals) =
        (layout.size().div_ceil(CIRCLE_KEEPERS), layout.nodes(), layout.most_locals());
    if layout.is_block() && most >= locals {
        return most - most % locals;
    }
    let is_coprime = |&count: &usize| {
        (2..=nodes).all(|factor| !count.is_multiple_of(factor) || !nodes.is_multiple_of(factor))
    };
    (1..=most).rev().find(is_coprime).expect("1 has no factor")
}

impl Births {
    /// All keepers call it, when they first meet.
    pub fn collect(comm: &Communicator) -> Result<(Self, Circle)> {
        let own: Variables =
            shoal_program::beginning::environment()?.into_iter().filter(|it| !is_local(&it.0)).collect();
        let first = sharing::broadcast(comm, &own, 0)?;
        let difference = difference(&first, &own);
        let (name, mut lost) = (difference.keys().next(), [0]);
        if comm.is_replacement() {
            lost = [!comm.rank() as u64];
        }
        let differing = sharing::heaviest(comm, name.map(|it| (0, it)), &mut lost)?;
        let births =
            Self { first, differing, circles: count_circles(comm.layout()), input: Recording::default() };
        if births.differing.is_none() {
            return Ok((births, Circle::new()));
        } else if lost != [0] {
            births.require_alike(&format!("rank {} was lost as it started", !lost[0]))?;
        }
        let circle = births.gather_circle(comm, difference)?;
        // The first meeting counts once any keeper has finished it, so all must have their circles by then.
        comm.barrier()?;
        Ok((births, circle))
    }

    /// Neighbours have neighbouring circles, so one of them, their *courier*, trades for all. That takes a few connections for each
    /// node, and not for each keeper.
    fn gather_circle(&self, comm: &Communicator, own: Difference) -> Result<Circle> {
        let (me, locals) = (comm.rank(), comm.layout().most_locals());
        let courier = me - me % self.circles % locals;
        if me != courier {
            sharing::send(comm, &own, courier)?;
            return sharing::receive(comm, courier);
        }
        let neighbours = me + 1..comm.size().min(me + locals.min(self.circles - me % self.circles));
        let mut load = vec![own];
        for rank in neighbours.clone() {
            load.push(sharing::receive(comm, rank)?);
        }
        let couriers = Vec::from_iter(self.circle_of(me, comm.size()));
        let mut circles = vec![Circle::new(); load.len()];
        for (first, load) in couriers.iter().zip(sharing::gather_among(comm, &couriers, load)?) {
            // Only the last courier can have fewer neighbours than the others.
            for (place, (circle, difference)) in circles.iter_mut().zip(load).enumerate() {
                circle.insert(first + place, difference);
            }
        }
        for (rank, circle) in neighbours.zip(&circles[1..]) {
            sharing::send(comm, circle, rank)?;
        }
        Ok(circles.swap_remove(0))
    }

    fn circle_of(&self, rank: Rank, ranks: usize) -> impl Iterator<Item = Rank> {
        (rank % self.circles..ranks).step_by(self.circles)
    }

    /// Fails unless a rank that has met this `fate` must have had rank 0's variables.
    fn require_alike(&self, fate: &str) -> Result {
        let Some(name) = self.differing.as_ref().map(|name| name.display()) else { return Ok(()) };
        Err(Error::Final(format!("{fate}, and nobody knows its environment; the ranks differ in {name}")))
    }

    /// Whether the keeper of `rank` has yet to be [told](Self::tell_circles) its `circle`.
    pub fn is_lacking(&self, circle: &Circle, rank: Rank) -> bool {
        self.differing.is_some() && !circle.contains_key(&rank)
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
            let placements: [&dyn Fn(Rank) -> usize; 2] = [&|rank| rank / locals, &|rank| rank % nodes];
            for node_of in placements {
                let circles = count_circles(&Layout::new((0..ranks).map(node_of)));
                let births = Births { circles, ..Births::default() };
                for rank in 0..circles {
                    let hosts =
                        std::collections::BTreeSet::from_iter(births.circle_of(rank, ranks).map(node_of));
                    assert!(hosts.len() >= nodes.min(CIRCLE_KEEPERS - 1), "{hosts:?} of {nodes}x{locals}");
                    assert!(births.circle_of(rank, ranks).count() <= 2 * CIRCLE_KEEPERS);
                }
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
