//! What a healthy job is spared.
//!
//! Two runs of the agent in three only answer a ping or take its answer. While nothing is amiss such a run is *routine*: it
//! judges nobody, makes no view, and is not saved. To a successor it is as if those packets had been lost.
//!
//! A new view costs two wake-ups in each process that is told of it, which adds up where 64 share a core. So only those that
//! it [concerns](View::concerns) are woken. The others find it when they next make progress.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_plan::Node;
use shoal_wire::RangeSet;

use super::control::{Report, SortedIndex, StallQuery, View};
use super::limits::COMPARED_STALL_QUERIES;
use super::packet::{Body, Outbox, Packet};
use super::stall_queries::is_known;
use super::{Actions, Agent, Context, State, Vitals};

impl Agent {
    /// Whether no heartbeat can change what the agent shows or sends before its next tick.
    pub(crate) fn has_nothing_amiss(&self) -> bool {
        let State { clock, detector, gossip, agreements, .. } = &self.state;
        let is_plain = |view: &View| view.has_heard_all_nodes && !view.is_in_doubt && view.errors.is_empty();
        self.published.as_ref().is_some_and(is_plain)
            && agreements.is_empty()
            && gossip.has_told_neighbours(&self.job, detector)
            && detector.is_all_well(&self.job, *clock)
    }

    /// Whether a run between two ticks is routine.
    pub(crate) fn is_routine(&self, inbox: &VecDeque<(Node, Packet)>, vitals: &[Vitals]) -> bool {
        let dead = &self.state.detector.failure_log().dead;
        self.is_at_rest
            && !self.has_new_reports
            && !self.state.detector.isolation.is_cut_off
            && !inbox.is_empty()
            && inbox.iter().all(|(from, packet)| *from < self.job.nodes() && packet.is_routine())
            && self.job.own().zip(vitals).all(|(process, it)| *it != Vitals::Ended || dead.contains(process))
    }

    pub(crate) fn run_routine(&mut self, now: Duration, inbox: VecDeque<(Node, Packet)>) -> Actions {
        let Self { job, state: State { clock, detector, gossip, .. }, reports, attendance, .. } = self;
        let mut context =
            Context { job, clock: *clock, reports, attendance, detector, outbox: Outbox::default() };
        let mut pings = Vec::new();
        for (from, packet) in inbox {
            match packet.body {
                Body::Ping(ping) => pings.push((from, ping)),
                Body::Pong(pong) => gossip.hear(&mut context, from, pong),
                _ => unreachable!("no other packet is routine"),
            }
        }
        gossip.answer_all(&mut context, pings);
        let packets = context.outbox.encode();
        Actions { packets, view: None, next_tick: self.next_tick(now), is_routine: true }
    }
}

impl View {
    /// The processes, by index on the node, that must act on this view if they have the `old` one. `first` is the sorted
    /// index of the node's first.
    pub(crate) fn concerns(&self, mut old: Self, first: SortedIndex, reports: &[Report]) -> RangeSet {
        let receipts = std::mem::replace(&mut old.receipts, self.receipts.clone());
        let queries = std::mem::replace(&mut old.stall_queries, self.stall_queries.clone());
        if old != *self || queries.len() > COMPARED_STALL_QUERIES {
            return (0..reports.len()).into();
        }
        // A process that is being asked keeps looking, so it sees by itself when a query has lapsed.
        let new_queries: Vec<_> = self.stall_queries.iter().filter(|it| !queries.contains(it)).collect();
        let is_concerned = |&local: &usize| {
            let own = &reports[local].waits.stall_queries;
            let is_asked = |it: &&StallQuery| it.about.contains(first + local) && !is_known(it, own);
            receipts[local] != self.receipts[local] || new_queries.iter().any(is_asked)
        };
        (0..reports.len()).filter(is_concerned).collect()
    }
}
