//! How many processes share a core, counted from what the kernel allows them.
//!
//! Nodes may be containers or namespaces with the same cores, so a node's own count is not enough. Launchers
//! hand out sets of cores that are equal or disjoint, and it suffices to recognise equal ones.

use std::collections::BTreeSet;
use std::fs;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::{Deserialize, Serialize};

/// The cores that a node's processes may run on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cores {
    /// The same for the same cores under the same kernel.
    identity: u64,
    /// Zero if unknown.
    count: u32,
}

impl Cores {
    /// The cores that any of these processes may run on.
    pub fn of(pids: impl Iterator<Item = u32>) -> Self {
        let Ok(kernel) = fs::read("/proc/sys/kernel/random/boot_id") else { return Self::default() };
        let sets = pids.filter_map(|pid| sched_getaffinity(Pid::from_raw(pid.try_into().ok()?)).ok());
        let cores: BTreeSet<usize> =
            sets.flat_map(|set| (0..CpuSet::MAX_CPU).filter(move |&core| set.is_set(core))).collect();
        Self { count: cores.len() as u32, identity: FxBuildHasher.hash_one((kernel, cores)) }
    }
}

/// Processes to a core where they are densest, given each node's cores and its number of processes.
pub fn crowding(nodes: impl Iterator<Item = (Cores, usize)>) -> usize {
    let mut tenants = FxHashMap::<Cores, usize>::default();
    for (cores, processes) in nodes.filter(|(cores, _)| cores.count > 0) {
        *tenants.entry(cores).or_default() += processes;
    }
    tenants.iter().map(|(cores, processes)| processes.div_ceil(cores.count as usize)).fold(1, usize::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_crowd_each_other_only_on_the_same_cores() {
        let node = |identity| (Cores { identity, count: 24 }, 24);
        assert_eq!(crowding([1, 2, 3].map(node).into_iter()), 1);
        assert_eq!(crowding([1, 2, 2, 2].map(node).into_iter()), 3);
        assert_eq!(crowding([(Cores::default(), 64)].into_iter()), 1);
    }
}
