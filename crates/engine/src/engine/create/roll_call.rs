//! Roll calls: what a stalled [from-group creation](super::from_group) asks all its members, since one that will never
//! come may be hidden behind others that compute.
//!
//! All may be asking all, and the question outlives the call. So only those answer that are the reason for the wait:
//! one that has left without making this call, or one that has [rejected](super::invalid) it. Creations match in order,
//! so the question names the call by its members, its tag, and how many such calls came before it, however those ended.
//!
//! A process cannot count every kind of creation for ever. One that has forgotten a count starts again in a later
//! *era*, and a creation that succeeds gives all its members the highest era and count. Until then they can compare
//! only their failures.
//!
//! A program may also have made a call on some members only. So in a small job a count excuses a process only for a [while](ROLL_LIFE).

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use shoal_agent::control::{StallQuery, Topic};
use shoal_plan::Rank;
use shoal_wire::{Cause, CommId, Fabric, Place, RangeSet, RollCall, Title};

use super::invalid::Address;
use crate::base::Group;
use crate::base::limits::{REMEMBERED_CREATES_FROM_GROUP, ROLL_LIFE, ROLL_LIFE_NODES};
use crate::engine::Engine;

/// What is remembered of a kind of creation.
#[derive(Clone, Copy)]
struct Record {
    parent: CommId,
    /// The next creation, if this process rejects none.
    next: RollCall,
    /// How many calls since the last success came up to the last that may have succeeded for others.
    doubtful: usize,
    /// Until when the roll call of an earlier creation may be heard.
    until: Duration,
}

/// A roll call that this process is making.
struct Calling {
    roll_call: RollCall,
    stall_query: StallQuery,
    rejecter: Option<Rank>,
}

#[derive(Default)]
pub(crate) struct RollCalls {
    /// Oldest first.
    records: VecDeque<Record>,
    /// Higher than the era of any record that has been forgotten.
    era: u64,
    calling: Vec<Calling>,
}

impl RollCalls {
    pub fn stall_queries(&self) -> impl Iterator<Item = StallQuery> {
        self.calling.iter().map(|calling| calling.stall_query.clone())
    }

    pub fn hear_of_invalid_create(&mut self, roll_call: RollCall, from: Rank) {
        self.calling
            .iter_mut()
            .filter(|it| it.roll_call == roll_call)
            .for_each(|it| it.rejecter = Some(from));
    }

    /// Whether the question may be left over from a creation that this process has just made.
    pub fn is_left_over(&self, parent: CommId, asked: RollCall, now: Duration) -> bool {
        let Record { next: own, until, .. } = self.record(parent, asked.title);
        let has_made = if own.place.era == asked.place.era {
            own.place > asked.place
        } else {
            own.follows_success_unknown_to(asked) || own.failed > asked.failed
        };
        has_made && now < until
    }

    fn record(&self, parent: CommId, title: Title) -> Record {
        let known = self.records.iter().rfind(|it| (it.parent, it.next.title) == (parent, title));
        let next = RollCall { title, place: Place { era: self.era, number: 0 }, failed: 0 };
        known.copied().unwrap_or(Record { parent, next, doubtful: 0, until: Duration::ZERO })
    }

    fn remember(&mut self, record: Record) {
        self.records.retain(|it| (it.parent, it.next.title) != (record.parent, record.next.title));
        if self.records.len() == REMEMBERED_CREATES_FROM_GROUP {
            // To forget a failure would make a later rejection seem to be of an earlier call.
            let mut older = self.records.iter().take(REMEMBERED_CREATES_FROM_GROUP / 2);
            let index = older.position(|it| it.parent != CommId::JOB || it.next.failed == 0);
            let forgotten = self.records.remove(index.unwrap_or(0)).expect("the table is full");
            self.era = self.era.max(forgotten.next.place.era + 1);
        }
        self.records.push_back(record);
    }
}

impl<F: Fabric> Engine<F> {
    /// The name of the creation that this process is about to make.
    pub(crate) fn next_roll(&self, parent: CommId, title: Title) -> RollCall {
        let rejected =
            if parent == CommId::JOB { self.invalid_creates.of_creates_from_group(title).count() } else { 0 };
        self.roll_calls.record(parent, title).next.after_failures(rejected)
    }

    /// Asks the members of `group`, until the creation [ends](Self::end_roll). Returns one that says that it has
    /// rejected the call.
    pub(crate) fn call_roll(&mut self, parent: CommId, group: &Group, roll_call: RollCall) -> Option<Rank> {
        let is_it = |it: &&Calling| (it.stall_query.comm.id, it.roll_call.title) == (parent, roll_call.title);
        if let Some(calling) = self.roll_calls.calling.iter().find(is_it) {
            return calling.rejecter;
        }
        let stall_query = StallQuery {
            comm: self.comms[&parent].peer_table.key(&self.worker),
            topic: Topic::RollCall(roll_call),
            askers: RangeSet::of(self.worker.sorted_index(self.config().me)),
            about: group.sorted_indices(&self.worker.everybody).clone(),
        };
        self.roll_calls.calling.push(Calling { roll_call, stall_query, rejecter: None });
        None
    }

    /// Notes that a creation has ended, with the place that its members agreed on or the cause of its failure.
    pub(crate) fn end_roll(&mut self, parent: CommId, title: Title, end: Result<Place, Cause>) {
        if parent == CommId::JOB && end.is_ok() {
            self.invalid_creates.forget_creates_from_group(title);
        }
        self.worker.read_clock();
        let is_small = self.worker.everybody.layout().nodes() <= ROLL_LIFE_NODES;
        let until = if is_small { self.worker.clock + ROLL_LIFE } else { Duration::MAX };
        let old = self.roll_calls.record(parent, title);
        let (next, doubtful) = match end {
            Ok(place) => {
                (RollCall { title, place: Place { number: place.number + 1, ..place }, failed: 0 }, 0)
            }
            Err(Cause::InvalidArgument) => (old.next.after_failures(1), old.doubtful),
            Err(_) => (old.next.after_failures(1), self.next_roll(parent, title).failed + 1),
        };
        self.roll_calls.calling.retain(|it| (it.stall_query.comm.id, it.roll_call.title) != (parent, title));
        self.roll_calls.remember(Record { parent, next, doubtful, until });
    }

    /// The `askers` that are to be told that this process has rejected the creation `asked`, on the job's communicator.
    /// If their era differs, their call is taken to be the latest that it can be, since a retry must not fail.
    pub(crate) fn owed_an_invalid_create(&self, asked: RollCall, askers: &RangeSet) -> RangeSet {
        let Title { members, tag } = asked.title;
        if self.is_barred(Address { comm: CommId::JOB, tag, members: Some(members) }, self.config().me) {
            return askers.clone();
        }
        let Record { next: own, doubtful, .. } = self.roll_calls.record(CommId::JOB, asked.title);
        if own.has_overtaken(asked) {
            return RangeSet::default();
        }
        let skipped = match asked.place.era.cmp(&own.place.era) {
            Ordering::Equal => asked.place.number.saturating_sub(own.place.number),
            // One of the askers' failures is this process's last success, if it has had one.
            Ordering::Less => {
                asked.failed.saturating_sub(own.failed + usize::from(own.follows_success_unknown_to(asked)))
            }
            // Any of this process's doubtful calls may be the askers' last success.
            Ordering::Greater => (asked.failed + doubtful).saturating_sub(own.failed),
        };
        // The askers may still be waiting for the news of a success that this process has forgotten.
        let may_be_behind = asked.place.era < own.place.era && !own.follows_success_unknown_to(asked);
        let invalid_creates = self.invalid_creates.of_creates_from_group(asked.title).skip(skipped);
        invalid_creates
            .filter(|&(_, made_at)| !may_be_behind || self.worker.clock >= made_at + ROLL_LIFE)
            .fold(RangeSet::default(), |owed, (settled, _)| owed.union(&askers.without(settled)))
    }
}
