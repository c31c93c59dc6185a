//! One communicator: its state, its collectives, and the frames that arrive for it.
//!
//! | Module | Does |
//! |---|---|
//! | [`messages`] | Starts sends, receives and probes |
//! | [`window`] | Sends and serves one-sided commands |
//! | [`active`] | Lists the communicators that have work |
//! | [`error_state`] | Closes a communicator, ends its calls and announces its error |
//! | [`stalled_waits`] | Fails waits for the unreachable, and asks the rest why they have not come |
//! | [`departure`] | Proves that a departed member never entered a stalled collective |
//! | [`stalemate`] | Proves that no request to or from a departed member can end |
//! | [`given_up`] | Notes the peers whose messages may have been lost |
//! | [`draining`] | Sees freed requests through when the process finalizes |
//! | [`agreements`] | Queues agrees, shrinks and rebuilds |
//! | [`repeats`] | Refuses a repeated agreement that might get another's result |
//! | [`futility`] | Ends a loop of recovery that a broken link keeps going |
//! | [`creation`], [`intercomm_failure`] | Take part in calls that make other communicators, if those fail |

mod active;
mod agreements;
mod creation;
mod departure;
mod draining;
mod error_state;
mod futility;
mod given_up;
mod intercomm_failure;
mod messages;
mod repeats;
mod stalemate;
mod stalled_waits;
mod window;

use shoal_plan::{Lane, Rank};
use shoal_wire::{
    At, Cause, CollFrame, CommId, Fabric, Failure, Frame, FromReceiver, FromSender, Header, Origin, Signature,
};

pub(crate) use self::active::ActiveComms;
use self::active::Listing;
pub(crate) use self::agreements::{Agreements, Call, Lateness, pending_create};
use self::creation::Lapses;
pub(crate) use self::creation::PendingCreate;
use self::departure::Departure;
use self::error_state::ErrorState;
use self::intercomm_failure::Joining;
pub(crate) use self::messages::Counterpart;
use self::messages::Search;
pub(crate) use self::repeats::{has_no_quorum, out_of_step};
use self::stalled_waits::Watch;
pub(crate) use self::window::{OriginSide, Polling, Window, empty};
pub use self::window::{Sequel, Server, WindowStatus, WindowUse};
use crate::base::Request;
use crate::base::limits::RAISED_ALLOWANCE_BYTES;
use crate::coll::{Collectives, Envelope, Invocation, SEGMENT_BYTES};
use crate::p2p::{Incoming, Outgoing};
use crate::worker::{Guarding, Landing, Payload, PeerTable, Worker};

/// How far this member is from being done with a communicator.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CommState {
    InUse,
    /// The member will start nothing more, but has requests to finish.
    Left,
    /// The member only answers questions about the communicator.
    Retired,
}

/// One member's state of one communicator.
pub(crate) struct Comm<F: Fabric> {
    pub peer_table: PeerTable,
    pub collectives: Collectives<F>,
    pub incoming: Incoming<F::Region>,
    pub outgoing: Outgoing<F::Region>,
    /// Set if this is the communicator of a [window].
    pub window: Option<Box<Window<F::Region>>>,
    pub error_state: ErrorState,
    pub(crate) watch: Watch,
    pub(crate) departure: Option<Box<Departure>>,
    pub agreements: Agreements,
    pub joining: Joining,
    pub state: CommState,
    /// The calls that made it and might have failed for others: one, or one for each group of an intercommunicator.
    pub origins: Vec<Origin>,
    /// Set if this is a shadow communicator (`engine/shadow.rs`).
    pub parent: Option<CommId>,
    /// For a window or a file, which no program can revoke: the communicator that it was made from.
    pub revoked_with: Option<CommId>,
    /// How many tasks are under way, and how many of them are from-group creations.
    pub tasks: usize,
    pub creates_from_group: usize,
    /// One of those has failed here, and may have left messages that a later one would take for its own.
    pub has_failed_create_from_group: bool,
    pub lapses: Lapses,
    pub listing: Listing,
    /// Failed members in the order of discovery, and how many the program has acknowledged.
    pub failed: Vec<Rank>,
    pub acknowledged: usize,
    /// What makes receives from any rank fail, until it is acknowledged.
    pub(crate) unacknowledged: Option<Failure>,
    /// The sources that probes have tried in vain in this beat and in the one before.
    pub(crate) sought: [Vec<Option<Rank>>; 2],
    pub(crate) search: Option<Search>,
}

#[inline(never)]
pub(crate) fn out_of_line<T>(work: impl FnOnce() -> T) -> T {
    work()
}

impl<F: Fabric> Comm<F> {
    pub fn new(worker: &mut Worker<F>, peer_table: PeerTable) -> Self {
        let mut comm = Self {
            incoming: Incoming::new(peer_table.size()),
            peer_table,
            collectives: Collectives::new(),
            outgoing: Outgoing::new(),
            window: None,
            error_state: ErrorState::default(),
            watch: Watch::default(),
            departure: None,
            agreements: Agreements::default(),
            joining: Joining::default(),
            state: CommState::InUse,
            origins: Vec::new(),
            parent: None,
            revoked_with: None,
            tasks: 0,
            creates_from_group: 0,
            has_failed_create_from_group: false,
            lapses: Lapses::default(),
            listing: Listing::default(),
            failed: Vec::new(),
            acknowledged: 0,
            unacknowledged: None,
            sought: Default::default(),
            search: None,
        };
        // A member that is alone on its node tells nobody, so it can wait for its first collective. That may never come.
        if comm.peer_table.neighbours().len() > 1
            && comm.peer_table.neighbours().next() == Some(comm.peer_table.rank)
        {
            comm.make_segment(worker);
        }
        comm
    }

    #[cold]
    fn make_segment(&mut self, worker: &mut Worker<F>) {
        let neighbours: Vec<_> = self.peer_table.neighbours().collect();
        let key = worker.fabric.reserve_segment(SEGMENT_BYTES, neighbours.len());
        for &rank in &neighbours[1..] {
            self.peer_table.tell(worker, rank, Frame::Coll(CollFrame::SharedSegment { key }));
        }
        self.attach_segment(worker, key);
    }

    fn attach_segment(&mut self, worker: &mut Worker<F>, key: u64) {
        let sharers = self.peer_table.neighbours().len();
        match worker.fabric.attach_segment(key, SEGMENT_BYTES, sharers) {
            Ok(segment) => {
                self.collectives.segment = Some((segment, key)).filter(|_| self.state != CommState::Retired)
            }
            Err(_) => self.close(worker, self.peer_table.blame(self.peer_table.rank, Cause::Exhausted)),
        }
    }

    /// Starts a collective. `sign` makes the signature from the call's number. Also returns whether the call's guards are
    /// left to be [made](Collectives::make_guards).
    pub fn call(
        &mut self,
        worker: &mut Worker<F>,
        invocation: Invocation<F>,
        sign: impl FnOnce(u64) -> Signature,
        guarding: Guarding,
    ) -> (Request, bool) {
        let lane = invocation.call.lane(self.peer_table.size());
        let queued = self.enqueue(worker, invocation, sign, guarding, false);
        self.advance(worker, lane);
        queued
    }

    /// Numbers and queues a collective, which does not run until it is [released](Self::release).
    pub fn hold(
        &mut self,
        worker: &mut Worker<F>,
        invocation: Invocation<F>,
        sign: impl FnOnce(u64) -> Signature,
        guarding: Guarding,
    ) -> Request {
        self.enqueue(worker, invocation, sign, guarding, true).0
    }

    #[inline(always)]
    fn enqueue(
        &mut self,
        worker: &mut Worker<F>,
        invocation: Invocation<F>,
        sign: impl FnOnce(u64) -> Signature,
        guarding: Guarding,
        is_held: bool,
    ) -> (Request, bool) {
        let request = worker.requests.open(self.peer_table.id, false);
        if self.collectives.segment.is_none() && self.peer_table.neighbours().len() == 1 {
            self.make_segment(worker);
        }
        self.collectives.calls += 1;
        let signature = sign(self.collectives.calls);
        if let Some(comm_error) = self.error_state.comm_error {
            let call = signature.describe(worker.config.describe_operator);
            worker.requests.complete(request, Err(self.peer_table.error(worker, comm_error.failure, &call)));
            return (request, false);
        }
        let queued = self.collectives.enqueue(
            worker,
            &self.peer_table,
            (request, signature),
            invocation,
            guarding,
            is_held,
        );
        if let Err(failure) = queued {
            self.close(worker, failure);
        }
        (request, queued == Ok(true))
    }

    pub fn release(&mut self, worker: &mut Worker<F>, call: Request) {
        if let Some(lane) = self.collectives.release(worker, &self.peer_table, call) {
            self.advance(worker, lane);
        }
    }

    /// Ends the pending collectives without a word to anybody. No more may be called.
    pub fn abandon_calls(&mut self, worker: &mut Worker<F>) {
        self.collectives.fail(
            worker,
            &self.peer_table,
            self.peer_table.blame(self.peer_table.rank, Cause::Departed),
        );
    }

    pub fn has_work(&self) -> bool {
        !self.collectives.is_idle()
            || self.outgoing.is_streaming()
            || self.incoming.has_work()
            || self.window_has_work()
    }

    fn window_has_work(&self) -> bool {
        self.window.as_ref().is_some_and(|window| window.has_work())
    }

    pub fn advance(&mut self, worker: &mut Worker<F>, lane: Lane) -> bool {
        let mut moved =
            self.collectives.advance(worker, &mut self.peer_table, lane).unwrap_or_else(|failure| {
                self.close(worker, failure);
                true
            });
        if lane == Lane::Bulk {
            moved |= self.outgoing.advance(worker, &mut self.peer_table)
                | self.incoming.advance(worker, &mut self.peer_table, |to| self.outgoing.has_any_for(to));
        }
        if self.window_has_work() {
            moved |= self.advance_window(worker);
        }
        moved
    }

    /// Handles a frame, and returns whether it was a message that no receive waited for.
    #[inline(never)]
    pub fn deliver(
        &mut self,
        worker: &mut Worker<F>,
        from: Rank,
        lane: Lane,
        header: &Header,
        payload: At<F::Region>,
        landing: Landing,
    ) -> bool {
        let frame = match self.peer_table.admit(from, lane, header) {
            Ok(Some(frame)) => frame,
            Ok(None) => return false,
            Err(cause) => {
                self.fail_peer(worker, from, self.peer_table.blame(from, cause));
                return false;
            }
        };
        let (comm_error, bytes) = (self.error_state.comm_error, header.length());
        match frame {
            Frame::Fault(_) => {}
            Frame::Coll(CollFrame::SharedSegment { key }) => self.attach_segment(worker, key),
            // This member's allowance has been lowered, and it has no use for any of its share of the reserve.
            Frame::Receiver(FromReceiver::Credit { bytes: 0, allowance_bytes })
                if self.state == CommState::Retired =>
            {
                let bytes = RAISED_ALLOWANCE_BYTES.saturating_sub(allowance_bytes);
                self.peer_table.tell(worker, from, Frame::Sender(FromSender::Refund { bytes }));
            }
            Frame::Sender(FromSender::Retract { number }) if self.state == CommState::Retired => {
                self.peer_table.tell(worker, from, Frame::Receiver(FromReceiver::Retracted { number }));
            }
            _ if self.state == CommState::Retired
                || comm_error.is_some_and(|comm_error| self.ends_messages(comm_error)) => {}
            Frame::Coll(CollFrame::Data { .. } | CollFrame::Changed) if comm_error.is_some() => {}
            Frame::Coll(CollFrame::Changed) => {
                self.close(worker, self.peer_table.blame(from, Cause::Changed))
            }
            Frame::Coll(CollFrame::Data { signature, tag, left_bytes, .. }) => {
                let envelope = Envelope { from, signature, tag, left_bytes };
                if let Err(failure) =
                    self.collectives.deliver(worker, &self.peer_table, envelope, payload, bytes, landing)
                {
                    self.close(worker, failure);
                }
            }
            Frame::Coll(CollFrame::Fetch { fallback, offset, bytes }) => {
                let wanted = offset..offset.saturating_add(bytes);
                let request = self.collectives.running_on(lane);
                if let Err(cause) =
                    worker.run_fallback(&mut self.peer_table, (from, lane), request, fallback, wanted)
                {
                    self.close(worker, self.peer_table.blame(self.peer_table.rank, cause));
                }
            }
            Frame::Coll(CollFrame::Fetched { fallback }) => worker.take_fetched(fallback, payload, bytes),
            Frame::Sender(frame) => {
                if let FromSender::Eager { credit_bytes: bytes @ 1.., .. } = frame {
                    self.outgoing.add_credit(worker, &mut self.peer_table, from, bytes);
                }
                // Only frames from other nodes have checksums, which the transport has verified.
                let checksum =
                    Some(header.payload_checksum).filter(|&sum| sum != 0 || landing == Landing::InPlace);
                return self.incoming.hear(
                    worker,
                    &mut self.peer_table,
                    from,
                    frame,
                    Payload { at: payload, bytes, checksum },
                    landing,
                );
            }
            Frame::Rma(frame) => self.hear_rma(worker, from, frame, payload, bytes),
            Frame::Receiver(frame) => self.outgoing.hear(worker, &mut self.peer_table, from, frame),
        }
        false
    }

    /// Gives back a left communicator's memory if nothing is unfinished. Returns whether it did.
    pub fn try_retire(&mut self) -> bool {
        let unfinished = self.incoming.waits().next().is_some() || self.outgoing.waits().next().is_some();
        let done = self.state == CommState::Left
            && self.tasks == 0
            && self.collectives.is_idle()
            && !self.agreements.is_pending()
            && !self.serves_window()
            && !unfinished;
        if done {
            self.collectives.retire();
            (self.incoming, self.outgoing, self.state) =
                (Incoming::new(self.peer_table.size()), Outgoing::new(), CommState::Retired);
        }
        done
    }
}
