//! Long messages by RDMA read, in place of `ofi_rxm`'s own rendezvous.
//!
//! That leaks pinned memory when long messages come before their receives, as they must when all peers share a few buffers.
//! So the provider is given only *packets*, which it sends eagerly:
//!
//! ```text
//! sender                                        receiver
//! Inline { lane } and the message    ------>    copies it to a buffer of the lane
//!
//! Ready { lane, where, id }          ------>    waits for a buffer of the lane
//!                                    <======    reads the message
//! frees the message                  <------    Done { id }
//! ```
//!
//! A device has a random *cookie*, which its peers learn with its name. A packet without it is a stranger's, and is dropped.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use rustc_hash::FxHashMap;
use shoal_os::libfabric::{Address, Completion, Domain, Error, NAME_BYTES, RemoteAddress};
use shoal_plan::Lane;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use super::device::{Label, Name};
use super::limits::{LANES, PACKET_BYTES, PACKET_RECEIVES, POOL_BYTES, REFUSAL_TIMEOUT};

/// What a send needs in the pool before its message.
pub const PACKET_HEADER_BYTES: usize = size_of::<PacketHeader>();

/// The receives for packets lie after the lanes' parts of the pool.
pub const PACKET_AREA: Range<usize> = POOL_BYTES..POOL_BYTES + PACKET_RECEIVES * PACKET_BYTES;

/// `ofi_rxm` names an endpoint by a socket address, which ends before this.
const COOKIE_OFFSET: usize = NAME_BYTES - size_of::<u64>();

#[derive(Clone, Copy, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u16)]
enum Kind {
    Inline,
    Ready,
    Done,
}

#[derive(Clone, Copy, TryFromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct PacketHeader {
    /// The cookies of the two devices.
    to: u64,
    from: u64,
    kind: Kind,
    /// The rest describes the message.
    lane: u16,
    bytes: u32,
    id: u64,
    source: RemoteAddress,
}

/// A long message that is still in its sender's pool.
#[derive(Clone, Copy)]
pub struct Announced {
    sender: Address,
    header: PacketHeader,
    /// Since when the provider has put off its read, or its `Done`.
    refused_at: Option<Instant>,
}

impl Announced {
    /// The provider puts a dead peer off for ever. If a live one is given up, its stream stalls and is replaced.
    fn should_retry(&mut self, error: Error) -> bool {
        error.is_transient() && self.refused_at.get_or_insert_with(Instant::now).elapsed() < REFUSAL_TIMEOUT
    }
}

/// A message that waits for a buffer.
enum Waiting {
    /// With its sender's cookie. A stream's first can come before the sender's name has.
    Inline(u64, Vec<u8>),
    Announced(Announced),
}

impl Waiting {
    fn senders_cookie(&self) -> u64 {
        match self {
            Self::Inline(cookie, _) => *cookie,
            Self::Announced(message) => message.header.from,
        }
    }
}

pub struct Rendezvous {
    cookie: u64,
    cookies: FxHashMap<Address, u64>,
    addresses: FxHashMap<u64, Address>,
    /// The long sends that wait for their `Done`, by id.
    sends: FxHashMap<u64, Label>,
    last_id: u64,
    /// For each lane, in the order of arrival.
    waiting: [VecDeque<Waiting>; 2],
    /// Messages that have been read, and whose `Done` has yet to leave.
    finished: Vec<Announced>,
    /// The starts of the buffers for packets that the provider does not have.
    unposted: Vec<usize>,
    completions: Vec<Completion<Label>>,
}

impl Rendezvous {
    /// Puts the cookie in the endpoint's `name`.
    pub fn new(name: &mut Name) -> Self {
        let cookie = getrandom::u64().expect("the system has random numbers");
        name[COOKIE_OFFSET..].copy_from_slice(cookie.as_bytes());
        Self {
            cookie,
            cookies: FxHashMap::default(),
            addresses: FxHashMap::default(),
            sends: FxHashMap::default(),
            last_id: 0,
            waiting: Default::default(),
            finished: Vec::new(),
            unposted: PACKET_AREA.step_by(PACKET_BYTES).collect(),
            completions: Vec::new(),
        }
    }

    pub fn add_peer(&mut self, name: &Name, address: Address) {
        let cookie = u64::from_ne_bytes(*name.last_chunk().expect("a name is longer"));
        self.cookies.insert(address, cookie);
        self.addresses.insert(cookie, address);
    }

    /// Sends a `message` of the pool, which has room for a [header](PACKET_HEADER_BYTES) before it.
    #[inline]
    pub fn send(
        &mut self,
        domain: &mut Domain<Label>,
        message: Range<usize>,
        (lane, to): (Lane, Address),
        label: Label,
    ) -> Result<(), Error> {
        let packet = message.start - PACKET_HEADER_BYTES..message.end;
        self.last_id += 1;
        let header = PacketHeader {
            to: self.cookies[&to],
            from: self.cookie,
            kind: if packet.len() <= PACKET_BYTES { Kind::Inline } else { Kind::Ready },
            lane: lane as u16,
            bytes: message.len() as u32,
            id: self.last_id,
            source: domain.remote_address(message.start),
        };
        if header.kind == Kind::Inline {
            domain.pool().write(packet.start, header.as_bytes());
            return domain.send(packet, to, 0, label);
        }
        domain.inject(header.as_bytes(), to, 0)?;
        self.sends.insert(header.id, label);
        Ok(())
    }

    /// Like [`Domain::poll`], as if each lane's `free` buffers had been posted as receives.
    #[inline]
    pub fn poll(
        &mut self,
        domain: &mut Domain<Label>,
        free: [&mut Vec<usize>; 2],
        ended: &mut Vec<Completion<Label>>,
    ) {
        while let Some(&start) = self.unposted.last()
            && domain.receive(start..start + PACKET_BYTES, 0, 0, Label::Packet { start }).is_ok()
        {
            self.unposted.pop();
        }
        let mut completions = std::mem::take(&mut self.completions);
        domain.poll(&mut completions);
        for Completion { label, bytes } in completions.drain(..) {
            match label {
                Label::Packet { start } => {
                    ended.extend(bytes.and_then(|bytes| self.take_packet(domain, start..start + bytes)));
                    self.unposted.push(start);
                }
                Label::Read { lane, start, message } => {
                    self.finished.push(Announced { refused_at: None, ..message });
                    let bytes = bytes.and(Some(message.header.bytes as usize));
                    ended.push(Completion { label: Label::Receive { lane, start }, bytes });
                }
                label => ended.push(Completion { label, bytes }),
            }
        }
        self.completions = completions;
        self.finished.retain_mut(|message| {
            let done = PacketHeader {
                to: message.header.from,
                from: self.cookie,
                kind: Kind::Done,
                ..message.header
            };
            domain.inject(done.as_bytes(), message.sender, 0).is_err_and(|error| message.should_retry(error))
        });
        for (lane, free) in [Lane::Small, Lane::Bulk].into_iter().zip(free) {
            self.fill_buffers(domain, lane, free, ended);
        }
    }

    /// Returns the send that the packet completes, if it is a `Done`.
    #[inline]
    fn take_packet(&mut self, domain: &Domain<Label>, packet: Range<usize>) -> Option<Completion<Label>> {
        let (pool, mut header) = (domain.pool(), [0; PACKET_HEADER_BYTES]);
        let inline_bytes =
            packet.len().checked_sub(PACKET_HEADER_BYTES).filter(|_| packet.len() <= PACKET_BYTES)?;
        pool.read(packet.start, &mut header);
        let header = PacketHeader::try_read_from_bytes(&header).ok().filter(|it| it.to == self.cookie)?;
        let lane = usize::from(header.lane);
        let message = match header.kind {
            _ if header.bytes as usize > LANES.get(lane)?.message_bytes => return None,
            Kind::Inline => {
                Waiting::Inline(header.from, pool.to_vec(packet.end - inline_bytes, inline_bytes))
            }
            Kind::Ready => Waiting::Announced(Announced {
                sender: *self.addresses.get(&header.from)?,
                header,
                refused_at: None,
            }),
            Kind::Done => return Some(Completion { label: self.sends.remove(&header.id)?, bytes: Some(0) }),
        };
        self.waiting[lane].push_back(message);
        None
    }

    /// Each sender's messages get buffers in their order, or the later ones could hold all the buffers while they wait for the first.
    #[inline]
    fn fill_buffers(
        &mut self,
        domain: &mut Domain<Label>,
        lane: Lane,
        free: &mut Vec<usize>,
        ended: &mut Vec<Completion<Label>>,
    ) {
        let (waiting, mut index, mut put_off) = (&mut self.waiting[lane as usize], 0, Vec::new());
        while let (Some(&start), Some(next)) = (free.last(), waiting.get_mut(index)) {
            match next {
                _ if put_off.contains(&next.senders_cookie()) => {
                    index += 1;
                    continue;
                }
                Waiting::Inline(_, contents) => {
                    domain.pool().write(start, contents);
                    ended.push(Completion {
                        label: Label::Receive { lane, start },
                        bytes: Some(contents.len()),
                    });
                    free.pop();
                }
                Waiting::Announced(message) => {
                    let range = start..start + message.header.bytes as usize;
                    let label = Label::Read { lane, start, message: *message };
                    match domain.read(range, (message.sender, message.header.source), label) {
                        Ok(()) => _ = free.pop(),
                        Err(error) if message.should_retry(error) => {
                            put_off.push(message.header.from);
                            continue;
                        }
                        Err(_) => {}
                    }
                }
            }
            waiting.remove(index);
        }
    }

    /// Whether the next poll has something to do, given which lanes have a free buffer.
    pub fn has_work(&self, has_free: [bool; 2]) -> bool {
        let is_new =
            |first: &Waiting| !matches!(first, Waiting::Announced(Announced { refused_at: Some(_), .. }));
        !self.unposted.is_empty()
            || self
                .waiting
                .iter()
                .zip(has_free)
                .any(|(lane, has_free)| has_free && lane.front().is_some_and(is_new))
    }

    /// Whether a later poll may have something to do that no descriptor announces.
    pub fn needs_polling(&self) -> bool {
        !self.finished.is_empty() || self.waiting.iter().any(|lane| !lane.is_empty())
    }
}
