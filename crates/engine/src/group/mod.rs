//! One group: its state, its collectives, and the frames that arrive for it.

pub(crate) mod desertion;
mod draining;
mod failing;
pub(crate) mod joining;
mod messages;
mod stalemate;
mod watching;

use shoal_plan::{Lane, Rank};

use self::desertion::Desertion;
use self::failing::Closure;
use self::joining::Joining;
pub(crate) use self::messages::Counterpart;
use self::messages::Search;
use self::watching::Watch;
use crate::collective::{Collectives, ROOM_BYTES};
use crate::error::{Cause, Failure};
use crate::fault::Agreements;
use crate::host::Host;
use crate::limits::RAISED_ALLOWANCE_BYTES;
use crate::mailbox::{Incoming, Outgoing};
use crate::miscarriage::Origin;
use crate::roster::Roster;
use crate::signature::Signature;
use crate::wire::{Frame, FromReceiver, FromSender, Header};
use crate::working::Listing;
use crate::{At, Fabric, GroupId, Invocation, Request};

/// How far this member is from being done with a group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tenure {
    InUse,
    /// It will start nothing more, but has requests to finish.
    Left,
    /// It only answers questions.
    Retired,
}

pub(crate) struct Group<F: Fabric> {
    pub roster: Roster,
    pub collectives: Collectives<F>,
    pub incoming: Incoming<F::Memory>,
    pub outgoing: Outgoing<F::Memory>,
    pub closure: Closure,
    watch: Watch,
    desertion: Option<Box<Desertion>>,
    pub agreements: Agreements,
    pub joining: Joining,
    pub tenure: Tenure,
    /// The calls that made it and might have failed for others: one, or one for each side.
    pub origins: Vec<Origin>,
    /// Set if it is an [annex](crate::annex).
    pub parent: Option<GroupId>,
    /// The compound requests that are under way, and those of them that make a group of some members.
    pub compounds: usize,
    pub musters: usize,
    pub listing: Listing,
    /// Failed members in the order of discovery, and how many the program has acknowledged.
    pub failed: Vec<Rank>,
    pub acknowledged: usize,
    /// What makes receives from any rank fail, until it is acknowledged.
    unacknowledged: Option<Failure>,
    /// The sources that probes have tried in vain in this beat and in the one before.
    sought: [Vec<Option<Rank>>; 2],
    search: Option<Search>,
}

impl<F: Fabric> Group<F> {
    pub fn new(host: &mut Host<F>, roster: Roster) -> Self {
        let mut group = Self {
            incoming: Incoming::new(roster.size()),
            roster,
            collectives: Collectives::new(),
            outgoing: Outgoing::new(),
            closure: Closure::default(),
            watch: Watch::default(),
            desertion: None,
            agreements: Agreements::default(),
            joining: Joining::default(),
            tenure: Tenure::InUse,
            origins: Vec::new(),
            parent: None,
            compounds: 0,
            musters: 0,
            listing: Listing::default(),
            failed: Vec::new(),
            acknowledged: 0,
            unacknowledged: None,
            sought: Default::default(),
            search: None,
        };
        let neighbours: Vec<_> = group.roster.neighbours().collect();
        if neighbours[0] == group.roster.rank {
            let key = host.fabric.reserve_room(ROOM_BYTES, neighbours.len());
            neighbours[1..].iter().for_each(|&rank| group.roster.tell(host, rank, Frame::Room { key }));
            group.enter_room(host, key);
        }
        group
    }

    fn enter_room(&mut self, host: &mut Host<F>, key: u64) {
        let occupants = self.roster.neighbours().len();
        match host.fabric.enter_room(key, ROOM_BYTES, occupants) {
            Ok(room) => self.collectives.room = Some((room, key)).filter(|_| self.tenure != Tenure::Retired),
            Err(_) => self.close(host, self.roster.blame(self.roster.rank, Cause::Exhausted)),
        }
    }

    /// `sign` makes the signature from the call's number.
    pub fn call(
        &mut self,
        host: &mut Host<F>,
        invocation: Invocation<F>,
        sign: impl FnOnce(u64) -> Signature,
    ) -> Request {
        let lane = invocation.call.lane(self.roster.size());
        let request = self.enqueue(host, invocation, sign, false);
        self.advance(host, lane);
        request
    }

    /// Gives a call its place without running it.
    #[inline(always)]
    pub fn enqueue(
        &mut self,
        host: &mut Host<F>,
        invocation: Invocation<F>,
        sign: impl FnOnce(u64) -> Signature,
        is_held: bool,
    ) -> Request {
        let request = host.requests.open(self.roster.id, false);
        self.collectives.calls += 1;
        let signature = sign(self.collectives.calls);
        if let Some(verdict) = self.closure.verdict {
            let call = signature.describe(host.job.describe_operator);
            host.requests.complete(request, Err(self.roster.error(host, verdict.failure, &call)));
        } else if let Err(failure) =
            self.collectives.enqueue(host, &self.roster, request, signature, invocation, is_held)
        {
            self.close(host, failure);
        }
        request
    }

    pub fn release(&mut self, host: &mut Host<F>, call: Request) {
        if let Some(lane) = self.collectives.release(host, &self.roster, call) {
            self.advance(host, lane);
        }
    }

    /// Ends the pending collectives without a word to anybody. No more may be called.
    pub fn abandon_calls(&mut self, host: &mut Host<F>) {
        self.collectives.fail(host, &self.roster, self.roster.blame(self.roster.rank, Cause::Departed));
    }

    pub fn has_work(&self) -> bool {
        !self.collectives.is_idle() || self.outgoing.is_streaming() || self.incoming.has_work()
    }

    pub fn advance(&mut self, host: &mut Host<F>, lane: Lane) -> bool {
        let mut moved = self.collectives.advance(host, &mut self.roster, lane).unwrap_or_else(|failure| {
            self.close(host, failure);
            true
        });
        if lane == Lane::Bulk {
            moved |=
                self.outgoing.advance(host, &mut self.roster) | self.incoming.advance(host, &mut self.roster);
        }
        moved
    }

    #[inline(always)]
    pub fn deliver(
        &mut self,
        host: &mut Host<F>,
        from: Rank,
        lane: Lane,
        header: &Header,
        payload: At<F::Memory>,
    ) {
        let frame = match self.roster.admit(from, lane, header) {
            Ok(Some(frame)) => frame,
            Ok(None) => return,
            Err(cause) => return self.sever(host, from, self.roster.blame(from, cause)),
        };
        let (verdict, bytes) = (self.closure.verdict, header.length());
        match frame {
            Frame::Answer | Frame::Sounding | Frame::Echo { .. } | Frame::Inquiry { .. } => {}
            Frame::Room { key } => self.enter_room(host, key),
            // Its allowance has been lowered, and it has no use for any of what it was lent.
            Frame::Receiver(FromReceiver::Credit { bytes: 0, allowance_bytes })
                if self.tenure == Tenure::Retired =>
            {
                let bytes = RAISED_ALLOWANCE_BYTES.saturating_sub(allowance_bytes);
                self.roster.tell(host, from, Frame::Sender(FromSender::Refund { bytes }));
            }
            Frame::Sender(FromSender::Retract { number }) if self.tenure == Tenure::Retired => {
                self.roster.tell(host, from, Frame::Receiver(FromReceiver::Retracted { number }));
            }
            _ if self.tenure == Tenure::Retired || verdict.is_some_and(|verdict| verdict.revoked) => {}
            Frame::Collective { .. } if verdict.is_some() => {}
            Frame::Collective { signature, tag } => {
                if let Err(failure) =
                    self.collectives.deliver(host, &self.roster, (from, signature, tag), payload, bytes)
                {
                    self.close(host, failure);
                }
            }
            Frame::Fetch { errand, offset, bytes } => {
                let wanted = offset..offset.saturating_add(bytes);
                if let Some(request) = self.collectives.running_on(lane)
                    && let Err(cause) =
                        host.run_errand(&mut self.roster, (from, lane), request, errand, wanted)
                {
                    self.close(host, self.roster.blame(self.roster.rank, cause));
                }
            }
            Frame::Fetched { errand } => host.take_fetched(errand, payload, bytes),
            Frame::Sender(frame) => self.incoming.hear(host, &mut self.roster, from, frame, payload, bytes),
            Frame::Receiver(frame) => self.outgoing.hear(host, &mut self.roster, from, frame),
        }
    }

    /// Gives back a left group's memory if nothing is unfinished. Returns whether it did.
    pub fn try_retire(&mut self) -> bool {
        let unfinished = self.incoming.waits().next().is_some() || self.outgoing.waits().next().is_some();
        let done = self.tenure == Tenure::Left
            && self.compounds == 0
            && self.collectives.is_idle()
            && !self.agreements.is_pending()
            && !unfinished;
        if done {
            self.collectives.retire();
            (self.incoming, self.outgoing, self.tenure) =
                (Incoming::new(self.roster.size()), Outgoing::new(), Tenure::Retired);
        }
        done
    }
}
