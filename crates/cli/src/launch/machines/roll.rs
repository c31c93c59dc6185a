//! The list of a job's machines, from which each works out the same layout.

use std::collections::HashMap;
use std::fmt;
use std::net::SocketAddr;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use shoal::diagnose::recorder::in_ranges;
use shoal_plan::Layout;
use shoal_pmi::STORE_PREFIX;

use crate::launch::Site;
use crate::shape::{Placement, Shape};

/// The options on which all machines must agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub machines: usize,
    pub place: Placement,
    pub spares: usize,
}

/// A machine, as it introduces itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub host: String,
    /// The processes on each of its nodes.
    pub sizes: Vec<usize>,
    /// Where its children call, if it has any and is not machine 0.
    pub listener: Option<SocketAddr>,
}

#[derive(Serialize, Deserialize)]
pub struct Roll {
    /// Drawn at random, to tell this job from others with the same secret.
    pub job: u64,
    pub entries: Vec<Entry>,
}

impl Roll {
    /// The last processes are the spares. The others are dealt as on one machine.
    pub fn site(&self, me: usize, terms: Terms) -> Result<Site> {
        let mut shape = Shape(self.entries.iter().flat_map(|entry| entry.sizes.clone()).collect());
        let (spares, size) = (terms.spares, shape.ranks());
        ensure!(spares < size, "--spares {spares} leaves no ranks among the machines' {size} processes");
        let spare_labels = shape.deal(Placement::Block).split_off(size - spares);
        spare_labels.iter().for_each(|&label| shape.0[label] -= 1);
        shape.0.retain(|&ranks| ranks > 0);
        let labels = [shape.deal(terms.place), spare_labels].concat();

        let layout = Layout::new(labels.iter().copied());
        let label_of = |node| labels[layout.rank_at(node, 0)];
        let first: usize = self.entries[..me].iter().map(|entry| entry.sizes.len()).sum();
        let own = first..first + self.entries[me].sizes.len();
        let names = self.node_names();
        Ok(Site {
            names: (0..layout.nodes()).map(|node| names[label_of(node)].clone()).collect(),
            own: (0..layout.nodes()).filter(|&node| own.contains(&label_of(node))).collect(),
            store: format!("{STORE_PREFIX}{:x}", self.job),
            layout,
        })
    }

    /// A machine as messages name it.
    pub fn describe(&self, machine: usize) -> String {
        format!("machine {machine} ({})", self.entries[machine].host)
    }

    /// A node is named after its host, with a number if the host has several.
    fn node_names(&self) -> Vec<String> {
        let mut counts = HashMap::new();
        let hosts = self.entries.iter().flat_map(|entry| entry.sizes.iter().map(|_| &entry.host));
        let numbered: Vec<(_, usize)> = hosts
            .map(|host| (host, *counts.entry(host).and_modify(|last| *last += 1).or_default()))
            .collect();
        let name = |(host, number): (&String, _)| match counts[host] {
            0 => host.clone(),
            _ => format!("{host}/{number}"),
        };
        numbered.into_iter().map(name).collect()
    }
}

impl fmt::Display for Terms {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "--machines {} --place {} --spares {}", self.machines, self.place, self.spares)
    }
}

/// Names machines, such as `machines 1, 4-7`.
pub fn name_machines(machines: &[usize]) -> String {
    let ranges = in_ranges(machines.iter().copied()).replace(',', ", ");
    format!("machine{} {ranges}", if machines.len() == 1 { "" } else { "s" })
}
