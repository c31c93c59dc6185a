//! Inquiries for which the agents have no room. They go by the channels.
//!
//! A channel loses nothing, so each is sent once, and once more to say that it holds no longer. Between the two, the
//! process that is asked treats it as if the view showed it. So the traffic does not grow with the length of a stall.

use std::collections::BTreeMap;

use shoal_plan::Lane;

use crate::control::{CommKey, Inquiry, Topic, decode, encode};
use crate::host::Host;
use crate::range_set::RangeSet;
use crate::wire::{Frame, Header};
use crate::{At, Fabric, GroupId, Lifetime, Process};

/// An inquiry's communicator and topic, encoded.
type Question = Vec<u8>;

#[derive(Default)]
pub(crate) struct Overflow {
    /// Whom this process has asked.
    asked: BTreeMap<Question, RangeSet>,
    /// What others have asked it.
    standing: BTreeMap<Question, Inquiry>,
}

impl Overflow {
    pub fn standing(&self) -> impl Iterator<Item = &Inquiry> {
        self.standing.values()
    }

    /// From now on just these of this process's inquiries hold. Returns the one that the agents must carry in their place.
    pub fn ask<F: Fabric>(&mut self, host: &mut Host<F>, inquiries: &[Inquiry]) -> Option<Inquiry> {
        let mut asked = BTreeMap::<Question, RangeSet>::new();
        for inquiry in inquiries {
            asked.entry(encode(&(inquiry.comm, &inquiry.topic))).or_default().add(&inquiry.about);
        }
        for (holds, these, those) in [(true, &asked, &self.asked), (false, &self.asked, &asked)] {
            for (question, about) in these {
                let changed = about.without(those.get(question).unwrap_or(&RangeSet::EMPTY));
                for process in host.processes(&changed) {
                    send(host, process, question, holds);
                }
            }
        }
        self.asked = asked;
        // A process that has failed takes nothing back.
        if !self.standing.is_empty() {
            let failed = host.view.ledger.failed();
            self.standing.retain(|_, inquiry| {
                inquiry.askers = inquiry.askers.without(&failed);
                !inquiry.askers.is_empty()
            });
        }
        let about = RangeSet::from_ranges(self.asked.values().flat_map(RangeSet::ranges));
        let comm = CommKey { id: GroupId::JOB, first: host.position(0) };
        let askers = RangeSet::of(host.position(host.job.me));
        (!about.is_empty()).then_some(Inquiry { comm, topic: Topic::Overflow, askers, about })
    }

    #[cold]
    pub fn hear<F: Fabric>(&mut self, host: &Host<F>, from: Process, holds: bool, question: Question) {
        let Some((comm, topic)) = decode(&question) else { return };
        let [asker, about] = [from, host.job.me].map(|process| RangeSet::of(host.position(process)));
        let inquiry =
            self.standing.entry(question).or_insert(Inquiry { comm, topic, askers: RangeSet::EMPTY, about });
        inquiry.askers = if holds { inquiry.askers.union(&asker) } else { inquiry.askers.without(&asker) };
    }
}

/// As with a sounding, no data depends on it, so a peer that has no descriptor left is no broken link.
fn send<F: Fabric>(host: &mut Host<F>, to: Process, question: &[u8], holds: bool) {
    if to == host.job.me || host.failed.contains_key(&to) {
        return;
    }
    let memory = host.fabric.allocate(question.len());
    host.fabric.write(At(&memory, 0), question);
    let header = Header::new(GroupId::SOUNDINGS, Frame::Inquiry { holds }, question.len(), 0);
    host.send_frame(to, Lane::Small, header, At(&memory, 0), Lifetime::Call);
}
