//! Messages whose parts become ready one by one. Each leaves whole, when the last of its parts is.

use std::sync::{Mutex, MutexGuard, PoisonError};

use shoal_engine::Channel;
use shoal_os::Region;
use shoal_plan::Rank;
use shoal_wire::{At, Memory, Tag};

use super::action::whole;
use super::{Action, Comm, Job, Request};

/// A send that can be started again and again. Any thread may mark its partitions ready.
pub struct PartitionedSend {
    /// None for a send to nobody.
    route: Option<(Channel<Region>, Region)>,
    round: Mutex<Round>,
}

struct Round {
    is_awaited: Vec<bool>,
    awaited: usize,
    /// The generalized request that completes once no partition is awaited.
    grequest: Request,
    send: Request,
    /// The checksum of each partition that is ready, as it was then.
    checksums: Vec<u32>,
}

impl Comm {
    /// A receive, to be started again and again, for the next [`PartitionedSend`] that `from` makes with this tag.
    /// Its envelope has another tag.
    pub fn partitioned_receive(&self, from: Rank, tag: Tag, space: Region) -> Action {
        let channel = self.runtime.with(|engine| engine.open_channel(self.comm, from, tag));
        Action::Receive { from: Some(from), tag: Some(channel), space }
    }
}

impl PartitionedSend {
    /// Without a receiver, a tag and data, it sends nothing.
    pub fn new(comm: &Comm, message: Option<(Rank, Tag, Region)>, partitions: usize) -> Self {
        let route = message.map(|(to, tag, data)| {
            (comm.runtime.with(|engine| engine.find_channel(comm.comm, to, tag)), data)
        });
        let round = Round {
            is_awaited: vec![false; partitions],
            awaited: 0,
            grequest: Request(None),
            send: Request(None),
            checksums: vec![0; partitions],
        };
        Self { route, round: round.into() }
    }

    /// Begins a round on the communicator that it was made for. The last must have ended.
    pub fn start(&self, comm: &Comm) -> Request {
        let mut round = self.round();
        round.is_awaited.fill(true);
        round.awaited = round.is_awaited.len();
        round.send = Request(Some(comm.runtime.with(|engine| {
            let grequest = engine.start_grequest();
            round.grequest = Request(Some(grequest));
            if round.awaited == 0 {
                engine.fulfil(grequest);
            }
            self.route.clone().map_or(grequest, |(channel, data)| {
                engine.send_partitioned(comm.comm, channel, whole(data), grequest)
            })
        })));
        round.send
    }

    /// Returns false, and does nothing, unless the round awaits this partition.
    pub fn mark_ready(&self, job: &Job, partition: usize) -> bool {
        let mut round = self.round();
        if !round.is_awaited.get_mut(partition).is_some_and(std::mem::take) {
            return false;
        }
        round.awaited -= 1;
        if let (Some((_, data)), Request(Some(send))) = (&self.route, round.send) {
            let bytes = data.len() / round.checksums.len();
            job.runtime.with(|engine| {
                round.checksums[partition] = engine.fabric().checksum(At(data, partition * bytes), bytes);
                if round.awaited == 0 {
                    engine.guard_partitions(send, &round.checksums, bytes);
                }
            });
        }
        if round.awaited == 0 {
            job.fulfil(round.grequest);
        }
        true
    }

    fn round(&self) -> MutexGuard<'_, Round> {
        self.round.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
