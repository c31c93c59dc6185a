//! The listening end of a handshake.
//!
//! An accepted stream is a [`PendingAccept`] until it has said a fresh hello. Those are few and short-lived,
//! and the oldest makes way for the newest. A peer's hello is normally there by the time that its stream is
//! accepted, so it never waits among them. A stream may also begin with a [trial](super::trial).

use std::io::ErrorKind;
use std::time::Duration;

use super::handshake::{Awaited, Claim, Hello};
use super::limits::{ACCEPT_BATCH, HELLO_TIMEOUT};
use super::path::Path;
use super::trial::{Exchange, write_all};
use super::{Channels, PENDING_ACCEPT_TAG, Route};
use crate::link::{Clock, Ending, Ends, Interest, Link};

pub(super) struct PendingAccept<S> {
    stream: S,
    hello: Awaited<Hello>,
    age: Duration,
    /// The trial that the stream has begun with, until that has passed.
    trial: Option<Box<(Hello, Claim, Exchange)>>,
    /// The path by which the stream has come, once its trial has passed.
    tried_path: Option<Path>,
}

impl<S> PendingAccept<S> {
    fn new(stream: S) -> Self {
        Self { stream, hello: Awaited::new(), age: Duration::ZERO, trial: None, tried_path: None }
    }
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
                    self.read_hello(self.accepts, PendingAccept::new(stream));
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
        let tag = number << 2 | PENDING_ACCEPT_TAG;
        if let Some((hello, claim, exchange)) = pending.trial.as_deref_mut() {
            match (exchange.advance(&mut self.cx.link, &mut pending.stream, tag), claim.trial) {
                (Ok(false), _) => return self.keep_pending(number, pending),
                (Ok(true), Some(path)) if claim.to != self.cx.me => {
                    return self.open_tunnel(pending.stream, hello, *claim, path);
                }
                (Ok(true), path) => {
                    self.return_check(claim.from);
                    self.note_relay(path.unwrap_or(Path::Direct));
                    (pending.trial, pending.tried_path) = (None, path.map(Path::reversed));
                }
                (Err(error), _) if error.kind() == ErrorKind::InvalidData => {
                    // Wrong padding shows the initiator the damage. It would take a reset for a lack of room.
                    let _ = write_all(
                        &mut self.cx.link,
                        &mut pending.stream,
                        &mut vec![0; claim.padding_bytes()],
                    );
                    return self.cx.link.close(pending.stream, Ending::Flush);
                }
                (Err(_), _) => return self.cx.link.close(pending.stream, Ending::Abort),
            }
        }
        let link = &mut self.cx.link;
        let outcome = loop {
            match pending.hello.read(link, &mut pending.stream) {
                Ok(hello) if pending.tried_path.is_some() && hello.is_filler() => {
                    pending.hello = Awaited::new()
                }
                outcome => break outcome,
            }
        };
        match outcome {
            Ok(hello) => self.admit(number, pending, &hello),
            Err(error)
                if error.kind() == ErrorKind::WouldBlock
                    && link.watch(&mut pending.stream, tag, Interest::urgent(false)).is_ok() =>
            {
                self.keep_pending(number, pending)
            }
            Err(_) => link.close(pending.stream, Ending::Abort),
        }
    }

    fn keep_pending(&mut self, number: u64, pending: PendingAccept<L::Stream>) {
        self.pending_accepts.insert(number, pending);
        if self.pending_accepts.len()
            > (self.caps.pending_accepts - usize::from(self.has_borrowed_file())).max(1)
            && let Some((_, oldest)) = self.pending_accepts.pop_first()
        {
            self.cx.link.close(oldest.stream, Ending::Abort);
        }
        self.expect_tick(false);
    }

    /// The claim of a hello that a member has made for this stream. Only a trial may be for another member, and no more than one.
    fn check(&mut self, stream: &mut L::Stream, hello: &Hello, is_after_trial: bool) -> Option<Claim> {
        let ends = if is_after_trial {
            Ends::AFTER_TRIAL
        } else {
            let [listener, initiator] = self.cx.link.addresses(stream).ok()?;
            Ends { initiator, listener }
        };
        let claim = hello.open(&self.cx.secret, ends)?;
        let is_member = |process| process < self.cx.directory.size() && !self.forgotten.get(process);
        let is_in_order = match claim.trial {
            Some(_) if is_after_trial => false,
            Some(Path::Relay { .. }) => is_member(claim.to),
            _ => claim.to == self.cx.me,
        };
        (is_in_order && is_member(claim.from)).then_some(claim)
    }

    fn admit(&mut self, number: u64, pending: PendingAccept<L::Stream>, hello: &Hello) {
        let PendingAccept { mut stream, tried_path, .. } = pending;
        let Some(claim) = self.check(&mut stream, hello, tried_path.is_some()) else {
            return self.cx.link.close(stream, Ending::Abort);
        };
        if claim.trial.is_some() {
            if !self.answered_trials.entry(claim.from).or_default().admit(claim.serial()) {
                return self.cx.link.close(stream, Ending::Abort);
            }
            let trial = Some(Box::new((*hello, claim, Exchange::answering(hello, &claim, &self.cx.secret))));
            let stream = self.cx.link.identify(stream, claim.from, claim.lane);
            return self.read_hello(number, PendingAccept { trial, ..PendingAccept::new(stream) });
        }
        let route = Route { peer: claim.from, lane: claim.lane };
        let is_stale =
            self.channels.get(&route).is_some_and(|it| it.supersedes(self.cx.me, claim.generation));
        if let Some(path) = tried_path.filter(|_| !is_stale) {
            self.note_path(claim.from, path);
            if path == Path::Direct {
                self.end_trials_of(route);
            }
        }
        let stream = (stream, tried_path.unwrap_or(Path::Direct));
        self.open(route);
        if self.update(route, |channel, cx| channel.accept(cx, stream, hello, claim.generation)) == Some(true)
        {
            self.turns.join(route);
        }
    }
}
