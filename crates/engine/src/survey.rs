//! Testing the links that a stalled collective has yet to use.
//!
//! The ranks that would use a link may be computing, or waiting for others on their nodes that are. Then nobody waits
//! across it, and the tree has few of the links. So while a collective is stalled anywhere, links are probed, and soon
//! [sounded](crate::sounding) too. Among few nodes, their first ranks test all links. Among many, each member tests those
//! of its own plan, which is no more work than the call will be. One that is late makes that plan ahead of time, from the
//! *outline* of the call that comes with the probes.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::{Call, Collective, Lane, Layout, Rank, Step, Strand};

use crate::collective::Collectives;
use crate::host::Host;
use crate::limits::{SOUNDING, SURVEYED_NODES, SURVEYED_ROUNDS};
use crate::roster::Roster;
use crate::tree::first_on_node;
use crate::vigil::Stall;
use crate::{Fabric, GroupId};

/// All that another member needs to plan its own part in a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outline {
    collective: Collective,
    bytes: usize,
}

impl Outline {
    /// Lists of counts are too long to send.
    pub fn of(call: &Call) -> Option<Self> {
        (call.counts.blocks() == 0 && !matches!(call.collective, Collective::Uneven(_)))
            .then_some(Self { collective: call.collective, bytes: call.bytes })
    }
}

#[derive(Default)]
pub(crate) struct Survey {
    /// Those whom this member probes for the sake of their links, each with the lane to sound.
    peers: Vec<(Rank, Lane)>,
    since: Option<Duration>,
    /// The last call that was planned ahead of time, and its partners.
    foreseen: Option<(Outline, Vec<(Rank, Lane)>)>,
}

impl Survey {
    /// Chooses whom to test while `stall` lasts, which is this member's or another's.
    pub fn update<F: Fabric>(
        &mut self,
        host: &Host<F>,
        roster: &Roster,
        collectives: &Collectives<F>,
        stall: Option<Stall>,
    ) {
        self.peers.clear();
        // Finalizing stalls in every job whose ranks end at different times, and those that are through with it exit.
        let Some(stall) = stall.filter(|_| roster.id != GroupId::JOB) else {
            self.since = None;
            return;
        };
        self.since.get_or_insert(host.clock);
        let (layout, is_late) =
            (roster.layout(), stall.call.is_some_and(|call| call.is_beyond(collectives.calls)));
        if layout.nodes() <= SURVEYED_NODES {
            if roster.rank == first_on_node(layout, roster.rank) {
                self.peers.extend((0..layout.nodes()).map(|node| (layout.rank_at(node, 0), Lane::Small)));
            }
        } else if let Some(outline) = stall.outline.filter(|_| is_late) {
            self.foreseen.take_if(|foreseen| foreseen.0 != outline);
            self.peers
                .extend(&self.foreseen.get_or_insert_with(|| (outline, foresee(host, roster, outline))).1);
        } else {
            self.peers.extend(collectives.likely_partners(layout));
        }
    }

    pub fn peers(&self) -> impl Iterator<Item = Rank> {
        self.peers.iter().map(|peer| peer.0)
    }

    /// Whether a connection is to be sounded by now.
    pub fn sounds<F: Fabric>(&self, host: &Host<F>, peer: Rank, lane: Lane) -> bool {
        self.since.is_some_and(|since| host.has_expired(since, SOUNDING))
            && self.peers.contains(&(peer, lane))
    }
}

fn foresee<F: Fabric>(host: &Host<F>, roster: &Roster, outline: Outline) -> Vec<(Rank, Lane)> {
    let (layout, call) = (roster.layout(), Call::new(outline.collective, outline.bytes));
    let candidate = shoal_plan::choose(layout, &call, &host.job.machine, host.job.algorithm.as_deref());
    let plan = candidate.plan(roster.rank);
    partners(layout, plan.strands.iter()).into_iter().map(|peer| (peer, plan.lane)).collect()
}

/// One rank of each of the first few nodes that some strands send to or receive from.
pub(crate) fn partners<'a>(layout: &Layout, strands: impl Iterator<Item = &'a Strand> + Clone) -> Vec<Rank> {
    let (mut peers, mut steps) = (Vec::new(), Vec::new());
    for round in 0..SURVEYED_ROUNDS {
        for strand in strands.clone().filter(|strand| round < strand.rounds()) {
            strand.write_round(round, &mut steps);
            for step in &steps {
                if let Step::Send { to: peer, .. } | Step::Receive { from: peer, .. } = *step
                    && peers.iter().all(|&known| layout.node_of(known) != layout.node_of(peer))
                {
                    peers.push(peer);
                    if peers.len() == SURVEYED_NODES {
                        return peers;
                    }
                }
            }
        }
    }
    peers
}
