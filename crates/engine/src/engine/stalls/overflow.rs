//! Stall queries for which the agents have no room. They go by the channels.
//!
//! A channel loses nothing, so each query is sent once, and once more to say that it holds no longer. Between
//! the two, the process that is asked treats it as if the view showed it. So the traffic does not grow with
//! the length of a stall.

use std::collections::BTreeMap;

use shoal_agent::control::{CommKey, StallQuery, Topic, decode, encode};
use shoal_plan::Lane;
use shoal_wire::{At, CommId, Fabric, FaultFrame, Frame, Header, Process, RangeSet};

use crate::worker::{Lifetime, Worker};

/// A stall query's communicator and topic, encoded.
type Question = Vec<u8>;

#[derive(Default)]
pub(crate) struct Overflow {
    /// Whom this process has asked.
    asked: BTreeMap<Question, RangeSet>,
    /// What others have asked this process.
    standing: BTreeMap<Question, StallQuery>,
}

impl Overflow {
    pub fn standing(&self) -> impl Iterator<Item = &StallQuery> {
        self.standing.values()
    }

    /// Makes `stall_queries` the only ones that this process has standing by the channels. Returns the one
    /// query that the agents must carry in their place.
    pub fn ask<F: Fabric>(
        &mut self,
        worker: &mut Worker<F>,
        stall_queries: &[StallQuery],
    ) -> Option<StallQuery> {
        let mut asked = BTreeMap::<Question, RangeSet>::new();
        for query in stall_queries {
            asked.entry(encode(&(query.comm, &query.topic))).or_default().add(&query.about);
        }
        for (holds, these, those) in [(true, &asked, &self.asked), (false, &self.asked, &asked)] {
            for (question, about) in these {
                let changed = about.without(those.get(question).unwrap_or(&RangeSet::EMPTY));
                for process in worker.processes(&changed) {
                    send(worker, process, question, holds);
                }
            }
        }
        self.asked = asked;
        // A process that has failed takes nothing back.
        if !self.standing.is_empty() {
            let failed = worker.health.view.failure_log.failed();
            self.standing.retain(|_, query| {
                query.askers = query.askers.without(&failed);
                !query.askers.is_empty()
            });
        }
        let about = RangeSet::from_ranges(self.asked.values().flat_map(RangeSet::ranges));
        let comm = CommKey { id: CommId::JOB, first: worker.sorted_index(0) };
        let askers = RangeSet::of(worker.sorted_index(worker.config.me));
        (!about.is_empty()).then_some(StallQuery { comm, topic: Topic::Overflow, askers, about })
    }

    #[cold]
    pub fn hear<F: Fabric>(&mut self, worker: &Worker<F>, from: Process, holds: bool, question: Question) {
        let Some((comm, topic)) = decode(&question) else { return };
        let [asker, about] =
            [from, worker.config.me].map(|process| RangeSet::of(worker.sorted_index(process)));
        let query = self.standing.entry(question).or_insert(StallQuery {
            comm,
            topic,
            askers: RangeSet::EMPTY,
            about,
        });
        query.askers = if holds { query.askers.union(&asker) } else { query.askers.without(&asker) };
    }
}

/// Sends a query, or takes it back. No data depends on it, so a peer that has no
/// descriptor left is no broken link.
fn send<F: Fabric>(worker: &mut Worker<F>, to: Process, question: &[u8], holds: bool) {
    if to == worker.config.me || worker.health.failed.contains_key(&to) {
        return;
    }
    let memory = worker.fabric.allocate(question.len());
    worker.fabric.write(At(&memory, 0), question);
    let header =
        Header::new(CommId::STALL_QUERIES, Frame::Fault(FaultFrame::StallQuery { holds }), question.len(), 0);
    worker.send_frame(to, Lane::Small, header, At(&memory, 0), Lifetime::Call);
}
