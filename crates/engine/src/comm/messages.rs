//! Starting a communicator's sends and receives, and knowing when they can never complete.

use std::time::Duration;

use shoal_plan::{Lane, Rank};
use shoal_wire::{At, Buffer, BufferGuard, Cause, Envelope, Fabric, Failure, Header, Tag};

use super::{Comm, CommState};
use crate::base::limits::{FAR_EAGER_BYTES, POLLED_SOURCES, RIDDEN_BYTES, SEARCH_PAUSE, SHORTEST_SEARCH};
use crate::base::{Error, Request};
use crate::p2p::{Claim, Credit, Pattern, SendMode, guard_of};
use crate::worker::{Guarding, PeerTable, Worker};

/// A run of probes that found nothing, with no request started or ended among them. A caller that sleeps between its
/// probes is waiting too.
#[derive(Clone, Copy)]
pub(crate) struct Search {
    history: u64,
    first_at: Duration,
    last_at: Duration,
}

impl Search {
    pub fn goes_on<F: Fabric>(self, worker: &Worker<F>) -> bool {
        self.history == worker.requests.history()
            && self.last_at >= self.first_at + SHORTEST_SEARCH
            && worker.clock < self.last_at + SEARCH_PAUSE
    }
}

/// Whom a request waits for, until it is matched.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Counterpart {
    Sender(Option<Rank>),
    Receiver(Rank),
}

impl<F: Fabric> Comm<F> {
    #[inline(always)]
    pub fn try_send(&mut self, worker: &mut Worker<F>, to: Rank, tag: Tag, data: &Buffer<F::Region>) -> bool {
        if self.obstacle(Some(to)).is_some() {
            return false;
        }
        if to == self.peer_table.rank
            && self.incoming.try_take_own(worker, self.outgoing.messages_sent(to), (to, tag), data)
        {
            return true;
        }
        self.outgoing.try_send(
            worker,
            &mut self.peer_table,
            to,
            tag,
            data,
            // A frame of credit to another node would cost as much as this message does.
            #[inline(always)]
            |is_remote| {
                if is_remote || data.bytes >= RIDDEN_BYTES { self.incoming.take_owed_credit(to) } else { 0 }
            },
        )
    }

    /// Copies the message of an eager frame straight into its receive. `None` if the frame has to be
    /// [delivered](Self::deliver) instead. Otherwise it says whether the communicator may have new work.
    #[inline(always)]
    pub fn try_take(
        &mut self,
        worker: &mut Worker<F>,
        (from, lane): (Rank, Lane),
        header: &Header,
        payload: At<F::Region>,
    ) -> Option<bool> {
        let (number, tag, ridden_bytes) = header.as_eager()?;
        if self.state == CommState::Retired
            || self.error_state.comm_error.is_some_and(|it| self.ends_messages(it))
        {
            return None;
        }
        let (me, envelope) = (self.peer_table.rank, Envelope { source: from, tag, bytes: header.length() });
        let credit = self.peer_table.admit_if(
            (from, lane),
            header,
            #[inline(always)]
            || self.incoming.take_directly(worker, me, (number, envelope), payload),
        )?;
        let has_more_to_do = ridden_bytes > 0 || credit == Credit::InUse;
        if has_more_to_do {
            self.settle_credit(worker, (from, envelope.bytes), ridden_bytes, credit);
        }
        Some(has_more_to_do)
    }

    /// Takes the credit that has ridden on such a message, and frees the message's own.
    #[inline(never)]
    fn settle_credit(
        &mut self,
        worker: &mut Worker<F>,
        message @ (from, _): (Rank, usize),
        ridden_bytes: usize,
        credit: Credit,
    ) {
        if ridden_bytes > 0 {
            self.outgoing.add_credit(worker, &mut self.peer_table, from, ridden_bytes);
        }
        if credit == Credit::InUse {
            self.incoming.free_credit_of(worker, &mut self.peer_table, message);
        }
    }

    /// Starts a send. Also returns whether the message is held for lack of credit.
    #[inline(always)]
    pub fn send(
        &mut self,
        worker: &mut Worker<F>,
        address: (Rank, Tag, SendMode),
        data: Buffer<F::Region>,
        guarding: Guarding,
    ) -> (Request, bool) {
        if self.is_long_and_far(worker, address.0, data.bytes) {
            return self.send_long(worker, address, data, guarding);
        }
        let guard = (guarding == Guarding::On).then(|| guard_of(&mut worker.fabric, &data));
        self.send_under(guard, worker, address, data)
    }

    /// Whether a message of this size would wait for a CTS from another node.
    #[inline(always)]
    pub fn is_long_and_far(&self, worker: &Worker<F>, to: Rank, bytes: usize) -> bool {
        bytes > FAR_EAGER_BYTES && worker.is_remote(self.peer_table.group.process(to))
    }

    #[inline(never)]
    fn send_long(
        &mut self,
        worker: &mut Worker<F>,
        address @ (to, _, mode): (Rank, Tag, SendMode),
        data: Buffer<F::Region>,
        guarding: Guarding,
    ) -> (Request, bool) {
        // A buffered send's copy is charged until it is matched, which its sender must know before the receive can end.
        if mode != SendMode::Buffered
            && self.obstacle(Some(to)).is_none()
            && self.outgoing.may_send_with_rts(worker, &self.peer_table, to, data.bytes)
        {
            let request = worker.requests.open(self.peer_table.id, true);
            self.outgoing.send_with_rts(worker, &mut self.peer_table, request, address, data, guarding);
            return (request, false);
        }
        // Only the fragments carry the guard, so it is made while the RTS and the CTS are on their way.
        let (request, is_held) = self.send_under(None, worker, address, data.clone());
        if guarding == Guarding::On {
            let guard = guard_of(&mut worker.fabric, &data);
            self.outgoing.set_guard(&worker.requests, request, guard);
        }
        (request, is_held)
    }

    /// Like [`send`](Self::send), with a buffer guard that was made earlier.
    #[inline(always)]
    pub fn send_under(
        &mut self,
        guard: Option<BufferGuard>,
        worker: &mut Worker<F>,
        address: (Rank, Tag, SendMode),
        data: Buffer<F::Region>,
    ) -> (Request, bool) {
        let (to, ..) = address;
        let request =
            worker.requests.open(self.peer_table.id, worker.is_remote(self.peer_table.group.process(to)));
        if let Some(failure) = self.obstacle(Some(to)) {
            worker.requests.complete(
                request,
                Err(self.peer_table.message_error(worker, failure, &format!("send to rank {to}"))),
            );
            return (request, false);
        }
        (request, self.outgoing.send(worker, &mut self.peer_table, request, address, data, guard))
    }

    /// Whether all there is to [`receive`](Self::receive) is to post: nothing has failed, come early or been held back.
    #[inline(always)]
    pub fn may_just_post(&self) -> bool {
        self.error_state.comm_error.is_none() && self.incoming.is_undisturbed()
    }

    #[inline(always)]
    pub fn just_post(
        &mut self,
        worker: &mut Worker<F>,
        pattern: Pattern,
        buffer: Buffer<F::Region>,
    ) -> Request {
        let request = worker.requests.open(self.peer_table.id, self.may_be_remote(worker, pattern.source));
        self.incoming.just_post(request, pattern, buffer);
        request
    }

    #[inline(always)]
    pub fn receive(
        &mut self,
        worker: &mut Worker<F>,
        pattern: Pattern,
        buffer: Buffer<F::Region>,
    ) -> Request {
        let request = worker.requests.open(self.peer_table.id, self.may_be_remote(worker, pattern.source));
        if let Some(key) = self.incoming.choose(pattern) {
            self.incoming.receive_unexpected(worker, &mut self.peer_table, key, (request, pattern), buffer);
        } else if let Some(failure) = self.obstacle(pattern.source) {
            self.note_given_up(worker, pattern.source, failure);
            worker
                .requests
                .complete(request, Err(self.peer_table.message_error(worker, failure, &pattern.describe())));
        } else {
            if pattern.source.is_none() && self.error_state.comm_error.is_some() {
                self.note_deaf_wildcard(worker);
            }
            self.incoming.post(worker, &mut self.peer_table, request, pattern, buffer);
        }
        request
    }

    pub fn receive_claimed(
        &mut self,
        worker: &mut Worker<F>,
        claim: Claim,
        buffer: Buffer<F::Region>,
    ) -> Request {
        let pattern = claim.pattern();
        let request = worker.requests.open(self.peer_table.id, self.may_be_remote(worker, pattern.source));
        if !self.incoming.receive_claimed(worker, &mut self.peer_table, request, claim, buffer) {
            let failure = self.obstacle(pattern.source).expect("only a failure drops a claimed message");
            self.note_given_up(worker, pattern.source, failure);
            worker
                .requests
                .complete(request, Err(self.peer_table.message_error(worker, failure, &pattern.describe())));
        }
        request
    }

    #[inline(always)]
    fn may_be_remote(&self, worker: &Worker<F>, source: Option<Rank>) -> bool {
        match source {
            Some(source) => worker.is_remote(self.peer_table.group.process(source)),
            None => self.peer_table.layout().nodes() > 1,
        }
    }

    pub fn probe(
        &mut self,
        worker: &mut Worker<F>,
        pattern: Pattern,
        insist: bool,
    ) -> Result<Option<Envelope>, Error> {
        let found = self.incoming.probe(worker, &mut self.peer_table, pattern);
        worker.is_seeking_afar = found.is_none() && self.may_be_remote(worker, pattern.source);
        if found.is_some() {
            self.sought.iter_mut().for_each(|sought| sought.retain(|&source| source != pattern.source));
            self.search = None;
            return Ok(found);
        }
        let (history, last_at) = (worker.requests.history(), worker.clock);
        let first_at =
            self.search.filter(|search| search.history == history).map_or(last_at, |it| it.first_at);
        self.search = Some(Search { history, first_at, last_at });
        if !self.sought[0].contains(&pattern.source) && (insist || self.sought[0].len() < POLLED_SOURCES) {
            self.sought[0].push(pattern.source);
        }
        if !insist {
            self.note_empty_probe(worker, pattern.source);
        }
        if pattern.source.is_none() && self.error_state.comm_error.is_some() {
            self.note_deaf_wildcard(worker);
        }
        let hopeless = || insist.then(|| self.hopelessness(worker, pattern.source)).flatten();
        let failure = self.obstacle(pattern.source).or_else(hopeless);
        failure.map_or(Ok(None), |failure| {
            self.note_given_up(worker, pattern.source, failure);
            Err(self.peer_table.message_error(worker, failure, &pattern.describe()))
        })
    }

    /// Why no message can pass to or from `peer`, or from any rank.
    #[inline(always)]
    pub(super) fn obstacle(&self, peer: Option<Rank>) -> Option<Failure> {
        let comm_error = self.error_state.comm_error?;
        if self.ends_messages(comm_error) {
            Some(comm_error.failure)
        } else {
            peer.map_or(self.unacknowledged, |peer| self.peer_table.broken(peer))
        }
    }

    /// Why waiting for `peer`, or for any rank, would last for ever although nothing has failed.
    fn hopelessness(&self, worker: &Worker<F>, peer: Option<Rank>) -> Option<Failure> {
        let failure = self.last_departure(peer)?;
        // This rank is a sender too. Its frames, and the asks for what it holds, wait for the next pass.
        let may_hear_itself = || !worker.loopback.is_empty() || self.incoming.has_unasked();
        if peer.is_none() && (worker.fabric.has_other_callers() || may_hear_itself()) {
            return None;
        }
        Some(failure)
    }

    /// Like [`hopelessness`](Self::hopelessness), but assuming that this process will not send the message itself.
    pub fn last_departure(&self, peer: Option<Rank>) -> Option<Failure> {
        let last = match peer {
            Some(peer) => Some(peer).filter(|&peer| self.has_sent_all(peer)),
            None if self.hopes().next().is_some() => None,
            None => self
                .peer_table
                .group
                .peers_of(self.peer_table.rank)
                .rev()
                .find(|&rank| rank != self.peer_table.rank),
        }?;
        Some(self.peer_table.broken(last).unwrap_or(self.peer_table.blame(last, Cause::Departed)))
    }

    /// The members that might yet send something.
    pub(crate) fn hopes(&self) -> impl Iterator<Item = Rank> {
        let PeerTable { rank, .. } = self.peer_table;
        let peers = self.peer_table.group.peers_of(rank);
        (1..self.peer_table.size())
            .map(move |distance| (rank + distance) % self.peer_table.size())
            .filter(move |&peer| peers.contains(&peer) && !self.has_sent_all(peer))
    }

    /// The receives that have no match, and the sends that have had no CTS.
    pub fn unmatched(&self) -> impl Iterator<Item = (Request, Counterpart)> {
        let receives = self.incoming.unmatched().filter(|&(request, _)| !self.awaits_server(request));
        let receives = receives.map(|(request, from)| (request, Counterpart::Sender(from)));
        receives.chain(self.outgoing.uncleared().map(|(request, to)| (request, Counterpart::Receiver(to))))
    }

    /// The members that might yet match a request, up to `most`.
    pub fn live_peers(&self, counterpart: Counterpart, most: usize) -> Vec<Rank> {
        match counterpart {
            Counterpart::Sender(None) => self.hopes().take(most).collect(),
            Counterpart::Sender(Some(from)) if self.has_sent_all(from) => Vec::new(),
            Counterpart::Receiver(to) if self.has_taken_all(to) => Vec::new(),
            Counterpart::Sender(Some(peer)) | Counterpart::Receiver(peer) => vec![peer],
        }
    }

    /// Why a pending request can never complete, if that is so.
    pub fn prognosis(&self, worker: &Worker<F>, request: Request) -> Option<Failure> {
        self.hopelessness(worker, self.peer_of(worker, request, |to| self.has_taken_all(to))?)
    }

    /// All the unmatched requests that have a [prognosis](Self::prognosis), found in one pass.
    pub fn hopeless_requests(&self, worker: &Worker<F>) -> impl Iterator<Item = (Request, Failure)> {
        self.unmatched().filter_map(|(request, counterpart)| {
            let peer = match counterpart {
                Counterpart::Sender(from) => from,
                Counterpart::Receiver(to) => Some(self.has_taken_all(to).then_some(to)?),
            };
            Some((request, self.hopelessness(worker, peer)?))
        })
    }

    /// The prognosis, if the peer is a [departed member](crate::worker::Health::departed_members).
    pub fn betrayal(&self, worker: &Worker<F>, request: Request) -> Option<Failure> {
        let mut departed_members = worker
            .health
            .departed_members
            .iter()
            .filter_map(|&process| self.peer_table.group.rank_of(process));
        // Finding the request is slow, so it comes last.
        departed_members.clone().find(|&rank| self.has_sent_all(rank))?;
        self.prognosis(worker, request).filter(|failure| departed_members.any(|rank| rank == failure.culprit))
    }

    /// The prognosis, assuming that this process will not send the message itself.
    pub fn bereavement(&self, worker: &Worker<F>, request: Request) -> Option<Failure> {
        self.last_departure(self.peer_of(worker, request, |to| self.has_taken_all(to))?)
    }

    /// The source of an unmatched receive, or the receiver of a pending send if `among` picks it.
    fn peer_of(
        &self,
        worker: &Worker<F>,
        request: Request,
        among: impl Fn(Rank) -> bool,
    ) -> Option<Option<Rank>> {
        match self.outgoing.receiver_of(&worker.requests, request) {
            Some(to) => among(to).then_some(Some(to)),
            None if self.awaits_server(request) => {
                self.incoming.pattern_of(request)?.source.filter(|&target| among(target)).map(Some)
            }
            None => self.incoming.pattern_of(request).map(|pattern| pattern.source),
        }
    }

    /// Fails a request for its deadline, if it is an unmatched receive or a send. Returns whether it was.
    pub fn expire(&mut self, worker: &mut Worker<F>, request: Request) -> bool {
        let Some(peer) = self.peer_of(worker, request, |_| true) else { return false };
        let failure = self.peer_table.blame(peer.unwrap_or(self.peer_table.rank), Cause::Overdue);
        if self.incoming.pattern_of(request).is_some() {
            self.give_up(worker, request, failure);
        } else {
            // No later message may follow one that is lost.
            self.fail_peer(worker, failure.culprit, failure);
        }
        true
    }

    pub fn give_up(&mut self, worker: &mut Worker<F>, request: Request, failure: Failure) {
        if self.incoming.pattern_of(request).is_some() {
            return self
                .incoming
                .fail_posted(worker, &self.peer_table, failure, |posted, _| posted == request);
        }
        // The other sends to that member fail too, but the program may have meant to cancel them.
        for (other, _) in self.outgoing.uncleared().filter(|&(it, to)| to == failure.culprit && it != request)
        {
            worker.requests.note_collateral(other);
        }
        if self.peer_table.is_spent(failure.culprit) {
            self.outgoing.fail(worker, &self.peer_table, failure, |to| to == failure.culprit);
        } else {
            // That member may still be listening, and no later message may follow one that is lost.
            self.fail_peer(worker, failure.culprit, failure);
        }
    }
}
