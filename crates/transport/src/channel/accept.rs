//! The listening end of a handshake.
//!
//! An accepted stream is a [`PendingAccept`] until it has said a fresh hello. Those are few and short-lived,
//! and the oldest makes way for the newest. A peer's hello is normally there by the time that its stream is
//! accepted, so it never waits among them.

use std::io::ErrorKind;
use std::time::Duration;

use super::handshake::{Awaited, Hello};
use super::limits::{ACCEPT_BATCH, HELLO_TIMEOUT, RELAYED_YIELD_TIME};
use super::{Channels, PENDING_ACCEPT_TAG, Route};
use crate::link::{Clock, Ending, Ends, Interest, Link};

pub(super) struct PendingAccept<S> {
    stream: S,
    hello: Awaited<Hello>,
    age: Duration,
}

impl<L: Link, C: Clock> Channels<L, C> {
    pub(super) fn accept(&mut self) {
        if !self.has_room() {
            // The peers' connects stay in the host's queue until there is room.
            self.listen(false);
            return self.allot();
        }
        for _ in 0..ACCEPT_BATCH {
            match self.cx.link.accept() {
                Ok(stream) => {
                    self.accepts += 1;
                    self.read_hello(
                        self.accepts,
                        PendingAccept { stream, hello: Awaited::new(), age: Duration::ZERO },
                    );
                }
                Err(error)
                    if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::ConnectionAborted) =>
                {
                    return;
                }
                Err(_) => return self.fail_to_accept(),
            }
            if !self.has_room() {
                return;
            }
        }
    }

    /// The program has run out of files or memory. A pending accept or a connection makes way, if there is
    /// one.
    #[cold]
    fn fail_to_accept(&mut self) {
        if let Some((_, oldest)) = self.pending_accepts.pop_first() {
            return self.cx.link.close(oldest.stream, Ending::Abort);
        }
        self.listen(false);
        self.note_shortage();
        self.expect_tick(true);
        self.allot();
    }

    pub(super) fn advance_pending_accept(&mut self, number: u64) {
        if let Some(pending) = self.pending_accepts.remove(&number) {
            self.read_hello(number, pending);
        }
    }

    pub(super) fn age_pending_accepts(&mut self, step: Duration) {
        self.pending_accepts.values_mut().for_each(|pending| pending.age += step);
        while let Some(oldest) = self.pending_accepts.first_entry().filter(|it| it.get().age >= HELLO_TIMEOUT)
        {
            self.cx.link.close(oldest.remove().stream, Ending::Abort);
        }
    }

    /// Whatever goes wrong, hanging up is the answer. A peer will connect again.
    fn read_hello(&mut self, number: u64, mut pending: PendingAccept<L::Stream>) {
        match pending.hello.read(&mut self.cx.link, &mut pending.stream) {
            Ok(hello) => self.admit(pending.stream, &hello),
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.keep_pending(number, pending),
            Err(_) => self.cx.link.close(pending.stream, Ending::Abort),
        }
    }

    fn keep_pending(&mut self, number: u64, mut pending: PendingAccept<L::Stream>) {
        let interest = Interest { write: false, is_urgent: true };
        if self.cx.link.watch(&mut pending.stream, number << 2 | PENDING_ACCEPT_TAG, interest).is_err() {
            return self.cx.link.close(pending.stream, Ending::Abort);
        }
        self.pending_accepts.insert(number, pending);
        if self.pending_accepts.len() > self.caps.pending_accepts
            && let Some((_, oldest)) = self.pending_accepts.pop_first()
        {
            self.cx.link.close(oldest.stream, Ending::Abort);
        }
        self.expect_tick(false);
    }

    fn admit(&mut self, mut stream: L::Stream, hello: &Hello) {
        let ends =
            self.cx.link.addresses(&mut stream).map(|[listener, initiator]| Ends { initiator, listener });
        let claim = ends.ok().and_then(|ends| hello.open(&self.cx.secret, ends)).filter(|claim| {
            claim.to == self.cx.me && claim.from < self.cx.directory.size() && !self.forgotten.get(claim.from)
        });
        let Some(claim) = claim else { return self.cx.link.close(stream, Ending::Abort) };
        if claim.wants_room {
            self.cx.traffic(self.cx.me).yield_until(self.cx.clock.now() + RELAYED_YIELD_TIME);
        }
        let route = Route { peer: claim.from, lane: claim.lane };
        self.open(route);
        if self.update(route, |channel, cx| channel.accept(cx, stream, hello, claim.generation)) == Some(true)
        {
            self.turns.join(route);
        }
    }
}
