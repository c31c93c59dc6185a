//! The part of a machine that the launcher may use, and dealing its cores to ranks.

use std::collections::BTreeSet;
use std::ffi::CStr;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};
use shoal::diagnose::recorder::in_ranges;
use shoal_os::hwloc::Topology;

use super::Processors;
use super::request::Request;

#[derive(Clone, Copy, PartialEq)]
pub enum Level {
    Hwthread,
    Core,
    L1Cache,
    L2Cache,
    L3Cache,
    Numa,
    Socket,
}

impl Level {
    pub fn named(word: &str) -> Option<Self> {
        Some(match word {
            "hwthread" => Self::Hwthread,
            "core" => Self::Core,
            "l1cache" => Self::L1Cache,
            "l2cache" => Self::L2Cache,
            "l3cache" => Self::L3Cache,
            "numa" => Self::Numa,
            "socket" | "package" => Self::Socket,
            _ => return None,
        })
    }

    fn in_hwloc(self) -> &'static CStr {
        [c"pu", c"core", c"l1cache", c"l2cache", c"l3cache", c"numa", c"package"][self as usize]
    }
}

pub struct Machine {
    topology: Topology,
    /// What `taskset` or a batch system has left the launcher. `None` if the topology is made up.
    allowed: Option<CpuSet>,
}

impl Machine {
    pub fn load() -> Result<Self> {
        let topology = Topology::load().map_err(|cause| anyhow!("install hwloc 2 ({cause})"))?;
        let allowed = topology.is_this_machine().then(|| sched_getaffinity(None)).transpose()?;
        Ok(Self { topology, allowed })
    }

    pub fn is_real(&self) -> bool {
        self.allowed.is_some()
    }

    /// The allowed processors of each object that has any. There is at least one.
    pub fn objects(&self, level: Level) -> Result<Vec<Processors>> {
        let mut objects = self.topology.objects(level.in_hwloc());
        for object in &mut objects {
            object
                .retain(|&it| self.allowed.is_none_or(|allowed| it < CpuSet::MAX_CPU && allowed.is_set(it)));
        }
        objects.retain(|object| !object.is_empty());
        // Fast and slow memory beside the same cores are two NUMA domains.
        objects.dedup();
        ensure!(!objects.is_empty(), "hwloc finds no {} on this machine", level.in_hwloc().to_string_lossy());
        Ok(objects)
    }

    /// Some virtual machines show only hardware threads.
    pub fn cores(&self) -> Result<Vec<Processors>> {
        self.objects(Level::Core).or_else(|_| self.objects(Level::Hwthread))
    }

    /// Gives each rank the next free cores of an object that it is mapped to, and binds it to the objects around those.
    pub fn place(&self, request: &Request, ranks: usize) -> Result<Vec<Processors>> {
        let cores = if request.counts_hwthreads { self.objects(Level::Hwthread)? } else { self.cores()? };
        let objects = |level: Option<Level>| level.map_or(Ok(cores.clone()), |level| self.objects(level));
        let width = request.cores_each.unwrap_or(1);
        let bound = objects(request.bind_to.or(request.map_by.filter(|_| request.cores_each.is_none())))?;
        let mut free: Vec<_> =
            objects(request.map_by.or(request.bind_to))?.iter().map(|it| touching(&cores, it)).collect();
        if request.ranks_each.is_none() && free.iter().all(|cores| cores.len() < width) {
            free = vec![cores.clone()];
        }
        let (count, mut turn) = (free.len(), 0);
        let mut next = |rank: usize| {
            let object = match request.ranks_each {
                Some(each) => rank / each,
                None => (turn..turn + count).map(|it| it % count).find(|&it| free[it].len() >= width)?,
            };
            turn = object + 1;
            let taken: Vec<_> = free.get_mut(object).filter(|it| it.len() >= width)?.drain(..width).collect();
            Some(union(&touching(&bound, &union(&taken))))
        };
        (0..ranks)
            .map(|rank| {
                next(rank).with_context(|| format!("the mapping has room for {rank} ranks, not {ranks}"))
            })
            .collect()
    }

    /// The end of a line of `--report-bindings`. Sockets and cores are numbered as `lstopo` shows them.
    pub fn describe(&self, set: &Processors) -> String {
        let [sockets, cores] = [Level::Socket, Level::Core].map(|level| {
            let objects = self.topology.objects(level.in_hwloc());
            in_ranges((0..objects.len()).filter(|&index| overlap(&objects[index], set)))
        });
        format!("is bound to socket {sockets}, core {cores}, processor {}", in_ranges(set.iter().copied()))
    }
}

fn overlap(one: &Processors, other: &Processors) -> bool {
    one.iter().any(|processor| other.binary_search(processor).is_ok())
}

fn touching(objects: &[Processors], set: &Processors) -> Vec<Processors> {
    objects.iter().filter(|object| overlap(object, set)).cloned().collect()
}

pub fn union(objects: &[Processors]) -> Processors {
    BTreeSet::from_iter(objects.concat()).into_iter().collect()
}
