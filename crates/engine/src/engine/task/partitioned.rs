//! A partitioned message, which travels whole once all its parts are ready.
//!
//! Partitioned sends and receives match in the order in which they are made, not started. So each receive takes a tag
//! of the library's own as its *channel* when it is made, and names it in an *invitation*. Those match in order.

use shoal_plan::Rank;
use shoal_wire::{At, Buffer, BufferGuard, Cause, CommId, Fabric, Tag, channel_tag, invitation_tag};

use super::{Ending, Task, Work};
use crate::base::{Error, ErrorKind, Request, Requests};
use crate::engine::Engine;
use crate::p2p::{SendMode, guard_of_parts};

const CALL: &str = "partitioned send";

/// The channel, which is never zero.
type Invitation = [u8; size_of::<Tag>()];

/// The sender's end of a partitioned message.
#[derive(Clone, Debug)]
pub struct Channel<M> {
    to: Rank,
    invitation: M,
    /// The invitation's receive, which is detached.
    invited: Request,
}

pub(crate) struct Partitioned<M> {
    channel: Channel<M>,
    /// `None` once the send has been abandoned.
    data: Option<Buffer<M>>,
    /// Covers each part as it was when it became ready.
    guard: Option<BufferGuard>,
    ready: Request,
    send: Option<Request>,
}

impl<F: Fabric> Engine<F> {
    /// Makes the receiver's end. Returns the tag with which to receive.
    pub fn open_channel(&mut self, comm: CommId, from: Rank, tag: Tag) -> Tag {
        self.channels += 1;
        let (channel, buffer) = (channel_tag(self.channels), self.blank_invitation());
        self.worker.fabric.write(At(&buffer.memory, 0), &channel.to_le_bytes());
        let send = self.send(comm, from, invitation_tag(tag), buffer, SendMode::Standard);
        self.detach(send);
        channel
    }

    /// Makes the sender's end.
    pub fn find_channel(&mut self, comm: CommId, to: Rank, tag: Tag) -> Channel<F::Region> {
        let buffer = self.blank_invitation();
        let invitation = buffer.memory.clone();
        let invited = self.receive(comm, Some(to), Some(invitation_tag(tag)), buffer);
        self.detach(invited);
        Channel { to, invitation, invited }
    }

    /// Starts a send that waits for `ready`, a [generalized request](Self::start_grequest) that it takes over.
    pub fn send_partitioned(
        &mut self,
        comm: CommId,
        channel: Channel<F::Region>,
        data: Buffer<F::Region>,
        ready: Request,
    ) -> Request {
        self.detach(ready);
        self.begin(
            comm,
            Work::Partitioned(Partitioned { channel, data: Some(data), guard: None, ready, send: None }),
        )
    }

    /// Guards a partitioned send that is about to become ready, by the checksums of its parts.
    pub fn guard_partitions(&mut self, send: Request, checksums: &[u32], part_bytes: usize) {
        let task = self.tasks.get_mut(&send.index).filter(|task| task.request == send);
        if let Some(Work::Partitioned(partitioned)) = task.map(|task| &mut task.work) {
            partitioned.guard = Some(guard_of_parts(checksums, part_bytes));
        }
    }

    /// Has the partitioned sends that have yet to leave fail instead.
    pub(crate) fn abandon_partitioned_sends(&mut self) {
        for task in self.tasks.values_mut() {
            if let Work::Partitioned(partitioned) = &mut task.work {
                partitioned.data = None;
            }
        }
        self.worker.requests.wake_all();
    }

    fn blank_invitation(&mut self) -> Buffer<F::Region> {
        let memory = self.worker.fabric.allocate(size_of::<Invitation>());
        self.worker.fabric.write(At(&memory, 0), &Invitation::default());
        Buffer { memory, bytes: size_of::<Invitation>() }
    }
}

impl<M> Task<M> {
    /// The data of a partitioned send that is ready, and waits only for its invitation.
    pub fn waiting_message(&mut self, requests: &Requests) -> Option<(Request, &mut M)> {
        let Work::Partitioned(Partitioned { data: Some(data), ready, send: None, .. }) = &mut self.work
        else {
            return None;
        };
        requests.pending_in(*ready).is_none().then_some((self.request, &mut data.memory))
    }
}

impl<M> Partitioned<M> {
    pub fn parts(&self) -> impl Iterator<Item = Request> {
        [self.ready, self.channel.invited].into_iter().chain(self.send)
    }
}

impl<M: Clone> Partitioned<M> {
    pub fn advance<F: Fabric<Region = M>>(&mut self, engine: &mut Engine<F>, comm: CommId) -> Ending {
        if self.send.is_none() {
            let Some(data) = &self.data else {
                return Some(Err(Error::new(ErrorKind::ProcessFailed, CALL, "this process is ending")));
            };
            if !engine.is_complete(self.ready) {
                return None;
            }
            if !engine.has_ended_or_is_given_up(self.channel.invited) {
                return None;
            }
            let tag = match self.channel.read_invitation(engine, comm) {
                Ok(tag) => tag,
                Err(error) => return Some(Err(error)),
            };
            let address = (self.channel.to, tag, SendMode::Standard);
            self.send = Some(engine.with_comm(comm, |comm, worker| {
                comm.send_under(self.guard, worker, address, data.clone()).0
            }));
        }
        self.send.filter(|&send| engine.has_ended_or_is_given_up(send)).and_then(|send| engine.take(send))
    }
}

impl<M> Channel<M> {
    fn read_invitation<F: Fabric<Region = M>>(
        &self,
        engine: &mut Engine<F>,
        comm: CommId,
    ) -> Result<Tag, Error> {
        let mut channel = Invitation::default();
        engine.worker.fabric.read(At(&self.invitation, 0), &mut channel);
        match Tag::from_le_bytes(channel) {
            0 => Err(engine.refusal(comm, CALL).unwrap_or_else(|| {
                let peer_table = &engine.comms[&comm].peer_table;
                peer_table.error(&engine.worker, peer_table.blame(self.to, Cause::Departed), CALL)
            })),
            channel => Ok(channel),
        }
    }
}
