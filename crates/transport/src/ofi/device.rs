//! Messages through one provider, from and into a bounded pool of registered memory.

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use rustc_hash::FxHashMap;
use rustix::io::Errno;
use shoal_os::Region;
use shoal_os::libfabric::{Address, Completion, Domain, Error, NAME_BYTES, Provider, Shape};
use shoal_plan::Lane;

use super::arena::Arena;
use super::limits::{
    ABANDONED_DEVICES, CONNECTED_PEERS, JAM_TIME, KERNEL_PACKET_PIECES, LANES, PACKET_BYTES, PACKET_PIECES,
    PACKET_RECEIVES, PEER_NAMES, POOL_BYTES, SENDS, UNCACHED_BYTES,
};
use super::provider::needs_rendezvous;
use super::rendezvous::{Announced, PACKET_AREA, PACKET_HEADER_BYTES, Rendezvous};
use super::rules::Rules;
use crate::link::Span;

/// What peers know an endpoint by.
pub type Name = [u8; NAME_BYTES];

/// A message's tag is its lane. No other bit is compared, so a stranger's message is taken and dropped, and cannot pile up in the provider.
const TAG_MASK: u64 = 1;

/// What is left free before each message that is sent.
const HEADROOM_BYTES: usize = PACKET_HEADER_BYTES;

/// An operation, and its range of the pool.
pub(super) enum Label {
    Send {
        lane: Lane,
        range: Range<usize>,
        key: u64,
        bytes: usize,
    },
    Receive {
        lane: Lane,
        start: usize,
    },
    /// The last two are the [`Rendezvous`]'s own.
    Packet {
        start: usize,
    },
    Read {
        lane: Lane,
        start: usize,
        message: Announced,
    },
}

/// A message that has come. Its buffer takes no other until it is [given back](Device::give_back).
pub(super) struct Message {
    pub lane: Lane,
    start: usize,
    pub bytes: usize,
}

pub(super) enum Event {
    Received(Message),
    /// A send of so many `bytes` for the stream with this `key` needs its memory no longer.
    Sent {
        key: u64,
        bytes: usize,
        has_failed: bool,
    },
}

/// One lane's buffers.
struct Buffers {
    arena: Arena,
    sends: usize,
    /// The starts of the receive buffers that are free, and that the provider does not have yet.
    unposted: Vec<usize>,
    /// Since when data has waited with no send completing, and with no receive completing.
    starved_since: [Option<Duration>; 2],
}

/// Which of a lane's buffers are meant.
#[derive(Clone, Copy)]
pub(super) enum Direction {
    Out,
    In,
}

/// A provider's open endpoint, with the registered pool.
pub struct Device {
    domain: Domain<Label>,
    provider: Provider,
    rules: Rules,
    name: Name,
    /// The longest message that is injected, or zero.
    inject_bytes: usize,
    has_injected: bool,
    /// Where such a message is put together.
    draft: Region,
    lanes: [Buffers; 2],
    rendezvous: Option<Rendezvous>,
    addresses: FxHashMap<Name, Address>,
    completions: Vec<Completion<Label>>,
    /// How many of its forerunners could not be closed.
    abandoned: usize,
}

impl Device {
    /// The lanes share one endpoint, since a card has few and each takes megabytes.
    pub(super) fn new(provider: Provider) -> Result<Self, Error> {
        let (rules, has_rendezvous) = (Rules::of(&provider.name()), needs_rendezvous(&provider.name()));
        let shape = Shape {
            operations: LANES.iter().map(|lane| lane.receives + SENDS).sum::<usize>() + PACKET_RECEIVES,
            addresses: PEER_NAMES * rules.peers.min(CONNECTED_PEERS),
            pool_bytes: if has_rendezvous { PACKET_AREA.end } else { POOL_BYTES },
            wants_descriptor: rules.wakes,
        };
        let domain = Domain::open(&provider, shape)?;
        let mut name = domain.name();
        let rendezvous = has_rendezvous.then(|| Rendezvous::new(&mut name));
        let lanes = std::array::from_fn(|lane| {
            let (limits, start) = (&LANES[lane], lane * LANES[0].pool_bytes());
            let sends_end = start + limits.send_bytes;
            let unposted =
                (0..limits.receives).map(|index| sends_end + index * limits.message_bytes).collect();
            Buffers { arena: Arena::new(start..sends_end), sends: 0, unposted, starved_since: [None; 2] }
        });
        Ok(Self {
            inject_bytes: if rules.injects && !has_rendezvous {
                provider.inject_bytes().min(UNCACHED_BYTES - 1)
            } else {
                0
            },
            has_injected: false,
            draft: Region::zeroed(UNCACHED_BYTES),
            domain,
            provider,
            rules,
            name,
            lanes,
            rendezvous,
            addresses: FxHashMap::default(),
            completions: Vec::new(),
            abandoned: 0,
        })
    }

    /// Closes the endpoint and opens a new one. Nothing else gets back a buffer that waits for a peer which has failed.
    pub(super) fn renew(self) -> Result<Self, Error> {
        let Self { mut domain, provider, abandoned, .. } = self;
        let abandoned = abandoned + usize::from(!domain.cancel_receives());
        drop(domain);
        if abandoned > ABANDONED_DEVICES {
            return Err(Error { call: "fi_cancel", code: Errno::BUSY.raw_os_error() });
        }
        Ok(Self { abandoned, ..Self::new(provider)? })
    }

    /// The provider, and the adapter that it drives.
    pub fn provider(&self) -> &Provider {
        &self.provider
    }

    /// What another device needs in order to reach this one.
    pub fn name(&self) -> Name {
        self.name
    }

    /// The provider's last complaint.
    pub(super) fn latest_error(&self) -> Option<Error> {
        self.domain.latest_error()
    }

    /// Reads the errors that belong to no transfer. Returns whether the device has lost completions, and must be renewed.
    pub(super) fn read_events(&mut self) -> bool {
        self.domain.read_events();
        self.domain.is_broken()
    }

    /// The address for a name, which is inserted when first needed.
    pub(super) fn address(&mut self, name: Name) -> Result<Address, Error> {
        if let Some(&address) = self.addresses.get(&name) {
            return Ok(address);
        } else if self.addresses.len() == PEER_NAMES * self.rules.peers {
            return Err(Error { call: "fi_av_insert", code: Errno::NOSPC.raw_os_error() });
        }
        let address = self.domain.insert(name)?;
        self.addresses.insert(name, address);
        if let Some(rendezvous) = &mut self.rendezvous {
            rendezvous.add_peer(&name, address);
        }
        Ok(address)
    }

    /// Whether the pool has room to send a message of so many `bytes`.
    #[inline]
    pub(super) fn has_room(&self, lane: Lane, bytes: usize) -> bool {
        let buffers = &self.lanes[lane as usize];
        buffers.sends < SENDS && buffers.arena.has_room(HEADROOM_BYTES + bytes)
    }

    /// The lane whose receives take a message of this `lane`.
    #[inline]
    pub(super) fn queue(&self, lane: Lane) -> Lane {
        if self.rules.has_one_queue { Lane::Bulk } else { lane }
    }

    /// The longest message that goes by the provider's quickest protocol, and into how many such a write may be cut.
    #[inline]
    pub(super) fn quick_pieces(&self) -> (usize, usize) {
        match self.rendezvous {
            Some(_) if self.is_in_kernel() => (PACKET_BYTES - PACKET_HEADER_BYTES, KERNEL_PACKET_PIECES),
            Some(_) => (PACKET_BYTES - PACKET_HEADER_BYTES, PACKET_PIECES),
            None => (self.inject_bytes, self.rules.injected_pieces),
        }
    }

    /// Whether a message of so many `bytes` may be [injected](Self::inject).
    #[inline]
    pub(super) fn can_inject(&self, bytes: usize) -> bool {
        bytes <= self.inject_bytes
    }

    /// Whether it is this core's kernel that reads what is sent.
    #[inline]
    pub(super) fn is_in_kernel(&self) -> bool {
        self.rules.is_in_kernel
    }

    pub(super) fn has_injected(&self) -> bool {
        self.has_injected
    }

    /// Like [`send`](Self::send), but the message needs no room, and has no [`Event`].
    #[inline]
    pub(super) fn inject(
        &mut self,
        (lane, to): (Lane, Address),
        bytes: usize,
        fill: impl FnOnce(Span),
    ) -> Result<(), Error> {
        fill(Span { region: &self.draft, offset: 0, bytes });
        self.has_injected = true;
        self.domain.inject_from(&self.draft, bytes, to, self.queue(lane) as u64)
    }

    /// Sends a message, which `fill` writes, for the stream with this `key`. There must be [room](Self::has_room).
    #[inline]
    pub(super) fn send(
        &mut self,
        (lane, to): (Lane, Address),
        key: u64,
        bytes: usize,
        fill: impl FnOnce(Span),
    ) -> Result<(), Error> {
        let (queue, buffers) = (self.queue(lane), &mut self.lanes[lane as usize]);
        let range = buffers.arena.take(HEADROOM_BYTES + bytes).expect("there is room");
        let offset = range.start + HEADROOM_BYTES;
        fill(Span { region: self.domain.pool(), offset, bytes });
        let (message, label) =
            (offset..offset + bytes, Label::Send { lane, range: range.clone(), key, bytes });
        let outcome = match &mut self.rendezvous {
            Some(rendezvous) => rendezvous.send(&mut self.domain, message, (lane, to), label),
            None => self.domain.send(message, to, queue as u64, label),
        };
        match outcome {
            Ok(()) => buffers.sends += 1,
            Err(_) => buffers.arena.give_back(range),
        }
        outcome
    }

    #[inline]
    pub(super) fn contents(&self, message: &Message) -> Span<'_> {
        Span { region: self.domain.pool(), offset: message.start, bytes: message.bytes }
    }

    /// The buffer is posted again by the next poll, so that this does not delay the message's reader.
    #[inline]
    pub(super) fn give_back(&mut self, message: Message) {
        self.lanes[message.lane as usize].unposted.push(message.start);
    }

    #[inline]
    fn post_receives(&mut self) {
        for (lane, buffers) in [Lane::Small, Lane::Bulk].into_iter().zip(&mut self.lanes) {
            while let Some(&start) = buffers.unposted.last() {
                let (range, label) =
                    (start..start + LANES[lane as usize].message_bytes, Label::Receive { lane, start });
                if self.domain.receive(range, lane as u64, TAG_MASK, label).is_err() {
                    break;
                }
                buffers.unposted.pop();
            }
        }
    }

    /// Lets the provider make progress, and appends some of what has happened.
    #[inline]
    pub(super) fn poll(&mut self, events: &mut Vec<Event>) {
        if let Some(rendezvous) = &mut self.rendezvous {
            let free = self.lanes.each_mut().map(|buffers| &mut buffers.unposted);
            rendezvous.poll(&mut self.domain, free, &mut self.completions);
        } else {
            self.post_receives();
            self.domain.poll(&mut self.completions);
        }
        for completion in self.completions.drain(..) {
            match (completion.label, completion.bytes) {
                (Label::Send { lane, range, key, bytes }, outcome) => {
                    let buffers = &mut self.lanes[lane as usize];
                    buffers.arena.give_back(range);
                    buffers.sends -= 1;
                    buffers.starved_since[Direction::Out as usize] = None;
                    events.push(Event::Sent { key, bytes, has_failed: outcome.is_none() });
                }
                (Label::Receive { lane, start }, Some(bytes))
                    if bytes <= LANES[lane as usize].message_bytes =>
                {
                    self.lanes[lane as usize].starved_since[Direction::In as usize] = None;
                    events.push(Event::Received(Message { lane, start, bytes }));
                }
                (Label::Receive { lane, start }, _) => self.lanes[lane as usize].unposted.push(start),
                (Label::Packet { .. } | Label::Read { .. }, _) => unreachable!("the rendezvous takes them"),
            }
        }
    }

    /// Notes that data waits for a lane's buffers, or has not come. Returns whether the lane is [jammed](JAM_TIME).
    pub(super) fn note_wait(&mut self, lane: Lane, direction: Direction, now: Duration) -> bool {
        let lane = if matches!(direction, Direction::In) { self.queue(lane) } else { lane };
        now >= *self.lanes[lane as usize].starved_since[direction as usize].get_or_insert(now) + JAM_TIME
    }

    /// Whether some [wait](Self::note_wait) has lasted for `time`.
    pub(super) fn has_waited(&self, time: Duration, now: Duration) -> bool {
        self.lanes.iter().flat_map(|buffers| buffers.starved_since).flatten().any(|since| now >= since + time)
    }

    pub(super) fn is_sending(&self) -> bool {
        self.lanes.iter().any(|buffers| buffers.sends > 0)
            || self.rendezvous.as_ref().is_some_and(Rendezvous::needs_polling)
    }

    pub(super) fn wait_fd(&self) -> Option<BorrowedFd<'_>> {
        self.domain.wait_fd()
    }

    /// Asks the provider to announce its next work by [`wait_fd`](Self::wait_fd). False if a poll has something to do.
    pub(super) fn may_sleep(&self) -> bool {
        let has_free = self.lanes.each_ref().map(|buffers| !buffers.unposted.is_empty());
        let has_work = self.rendezvous.as_ref().map_or(has_free.contains(&true), |it| it.has_work(has_free));
        !has_work && self.domain.may_sleep()
    }
}
