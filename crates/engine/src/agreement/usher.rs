//! One member of a node passes a coordinator's call on to the others, and their answers back in one datagram.
//!
//! An usher only carries. To the protocol it is a network that may lose or delay, so it has no bearing on safety. And
//! silence counts only from a call at first hand, so an usher's failure leaves nobody else out.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use super::Message;
use crate::datagram::Control;
use crate::host::Host;
use crate::limits::{BUNDLE_BYTES, gathering};
use crate::roster::Roster;
use crate::runs::Runs;
use crate::{Engine, Fabric, GroupId};

/// The four legs of a call by way of an usher, whose node's members go by their local numbers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Errand {
    Order { locals: Runs, message: Message },
    Call { coordinator: Rank, message: Message },
    Answer { coordinator: Rank, message: Message },
    Answers(Vec<(Runs, Message)>),
}

/// Where a call came from, and so where its answer goes.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub rank: Rank,
    pub usher: Option<Rank>,
}

impl Origin {
    pub fn direct(rank: Rank) -> Self {
        Self { rank, usher: None }
    }

    pub(super) fn reply<F: Fabric>(self, host: &mut Host<F>, roster: &Roster, number: u64, message: Message) {
        match self.usher {
            Some(usher) => {
                let errand = Errand::Answer { coordinator: self.rank, message };
                roster.post(host, usher, Control::Errand { number, errand })
            }
            None => roster.post(host, self.rank, Control::Agreement { number, message }),
        }
    }
}

/// The answers for one coordinator, each once, with those who gave it.
struct Bundle {
    coordinator: Rank,
    number: u64,
    answers: Vec<(Vec<usize>, Message)>,
    bytes: usize,
    /// How many of those that were called have yet to answer.
    owed: usize,
    due_at: Duration,
}

impl Bundle {
    fn add<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster, local: usize, message: Message) {
        if let Some((locals, _)) = self.answers.iter_mut().find(|answer| answer.1 == message) {
            return locals.push(local);
        }
        let bytes = postcard::to_allocvec(&message).expect("every message has an encoding").len();
        if self.bytes + bytes > BUNDLE_BYTES {
            self.send(host, roster);
        }
        self.bytes += bytes;
        self.answers.push((vec![local], message));
    }

    fn send<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster) {
        let pack = |(mut locals, message): (Vec<usize>, Message)| {
            locals.sort_unstable();
            locals.dedup();
            (locals.into_iter().collect(), message)
        };
        if !self.answers.is_empty() {
            let errand = Errand::Answers(self.answers.drain(..).map(pack).collect());
            roster.post(host, self.coordinator, Control::Errand { number: self.number, errand });
        }
        self.bytes = 0;
    }
}

#[derive(Default)]
pub(crate) struct Usher {
    bundles: Vec<Bundle>,
}

impl Usher {
    pub fn is_gathering(&self) -> bool {
        !self.bundles.is_empty()
    }

    /// Sends what has waited long enough for the rest.
    pub fn tick<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster) {
        let now = host.clock;
        self.bundles.extract_if(.., |bundle| now >= bundle.due_at).for_each(|mut due| due.send(host, roster));
    }

    fn pass_down<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        (coordinator, number): (Rank, u64),
        locals: &Runs,
        message: &Message,
    ) {
        let (layout, count) = (roster.layout(), roster.neighbours().len());
        for local in (0..message.copies()).flat_map(|_| locals.below(count)) {
            let errand = Errand::Call { coordinator, message: message.clone() };
            let rank = layout.rank_at(layout.node_of(roster.rank), local);
            roster.post(host, rank, Control::Errand { number, errand });
        }
        if message.is_call() {
            let index = self.find(host.clock, roster, (coordinator, number));
            self.bundles[index].owed += locals.below(count).count();
        }
    }

    fn pass_up<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        address: (Rank, u64),
        from: Rank,
        message: Message,
    ) {
        let index = self.find(host.clock, roster, address);
        let bundle = &mut self.bundles[index];
        bundle.add(host, roster, roster.layout().local_of(from), message);
        match bundle.owed {
            1 => self.bundles.swap_remove(index).send(host, roster),
            owed => bundle.owed = owed.saturating_sub(1),
        }
    }

    fn find(&mut self, now: Duration, roster: &Roster, (coordinator, number): (Rank, u64)) -> usize {
        let is_it = |bundle: &Bundle| (bundle.coordinator, bundle.number) == (coordinator, number);
        self.bundles.iter().position(is_it).unwrap_or_else(|| {
            let due_at = now + gathering(roster.layout().nodes());
            self.bundles.push(Bundle { coordinator, number, answers: Vec::new(), bytes: 0, owed: 0, due_at });
            self.bundles.len() - 1
        })
    }
}

impl<F: Fabric> Engine<F> {
    pub(crate) fn hear_errand(&mut self, id: GroupId, from: Rank, number: u64, errand: Errand) {
        let size = self.members(id).size();
        match errand {
            Errand::Call { coordinator, .. } | Errand::Answer { coordinator, .. } if coordinator >= size => {}
            Errand::Order { locals, message } => self.with_group(id, |group, host| {
                group.usher.pass_down(host, &group.roster, (from, number), &locals, &message)
            }),
            Errand::Call { coordinator, message } => {
                if !self.host.turn_away(self.members(id).process(coordinator)) {
                    self.hear_agreement(id, Origin { rank: coordinator, usher: Some(from) }, number, message);
                }
            }
            Errand::Answer { coordinator, message } => self.with_group(id, |group, host| {
                group.usher.pass_up(host, &group.roster, (coordinator, number), from, message)
            }),
            Errand::Answers(answers) => answers
                .into_iter()
                .for_each(|(locals, message)| self.hear_answer(id, from, number, &locals, message)),
        }
    }

    fn hear_answer(&mut self, id: GroupId, neighbour: Rank, number: u64, locals: &Runs, message: Message) {
        let members = self.members(id).clone();
        let (layout, node) = (members.layout(), members.layout().node_of(neighbour));
        let ranks = locals.below(layout.locals(node)).map(|local| layout.rank_at(node, local));
        let ranks: Vec<_> = ranks.filter(|&rank| !self.host.turn_away(members.process(rank))).collect();
        match (ranks.first(), &message) {
            (Some(_), Message::Vote(_) | Message::Accepted(_)) => self
                .with_agreements(id, |agreements, host, standing| {
                    agreements.count(host, standing, &ranks, number, message)
                }),
            (Some(&rank), _) if self.ousted.is_none() => {
                self.hear_agreement(id, Origin::direct(rank), number, message)
            }
            _ => {}
        }
    }
}
