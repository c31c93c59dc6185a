//! The other way between nodes, chosen by `SHOAL_RELAY=on`: only a node's first process, its *leader*, has connections.
//!
//! A frame travels as *parcels*: through a ring to its sender's leader, over that one's connection, and through a
//! ring to its receiver. Each hop cuts parcels to its own size. Checksums and sequence numbers stay end to end.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use shoal_engine::wire::{HEADER_BYTES, Header, Label};
use shoal_engine::{At, Event, Process};
use shoal_os::Region;
use shoal_plan::Lane;
use shoal_plan::limits::MESSAGE_BYTES;
use zerocopy::IntoBytes;

use super::node::Node;
use crate::directory::Directory;
use crate::net::Network;

const FRAME_BYTES: usize = HEADER_BYTES + MESSAGE_BYTES;

pub struct Relay {
    me: Process,
    directory: Arc<Directory>,
    /// By node.
    leaders: Vec<Process>,
    /// The others on this node that may still send something.
    followers: usize,
    /// Where a header and its payload are put side by side.
    wrapping: Region,
    /// The frames that come in several parcels, each with the bytes that have.
    assemblies: FxHashMap<(Process, Lane), (Region, usize)>,
}

impl Relay {
    pub fn new(me: Process, directory: Arc<Directory>) -> Self {
        let mut leaders = vec![0; directory.nodes().len()];
        (0..directory.size()).rev().for_each(|process| leaders[directory.node_of(process)] = process);
        let followers = directory.residents(directory.node_of(me)).count() - 1;
        let (wrapping, assemblies) = (Region::zeroed(FRAME_BYTES), FxHashMap::default());
        Self { me, directory, leaders, followers, wrapping, assemblies }
    }

    /// Whether others depend on this process to look at its rings and sockets.
    pub fn has_followers(&self) -> bool {
        self.leader_of(self.me) == self.me && self.followers > 0
    }

    pub fn next_hop(&self, to: Process) -> Process {
        match (self.leader_of(self.me), self.leader_of(to)) {
            (ours, theirs) if ours == theirs => to,
            (ours, theirs) if ours == self.me => theirs,
            (ours, _) => ours,
        }
    }

    pub fn send(&self, links: Links, to: Process, lane: Lane, header: &Header, payload: At<Region>) {
        self.wrapping.write(0, header.as_bytes());
        if header.length() > 0 {
            payload.0.copy_to(payload.1, &self.wrapping, HEADER_BYTES, header.length());
        }
        let label = Label { from: self.me, to, is_last: true };
        self.pass_on(links, label, lane, At(&self.wrapping, 0), HEADER_BYTES + header.length());
    }

    /// Tells the leader, by a parcel to itself, that this process will send no more.
    pub fn take_leave(&self, node: &mut Node) {
        let leader = self.leader_of(self.me);
        if let Some(local) = node.local(leader).filter(|_| leader != self.me) {
            let label = Label { from: leader, to: leader, is_last: true };
            node.send(local, Lane::Small, &Header::parcel(label, 0), At(&self.wrapping, 0));
        }
    }

    /// Forwards or unwraps a parcel. Returns what the engine is to see of the event.
    pub fn sort(&mut self, links: Links, event: Event<Region>) -> Option<Event<Region>> {
        let Event::Frame { lane, header, payload: (memory, offset), .. } = &event else { return Some(event) };
        let Some(label) = header.label() else { return Some(event) };
        if label.from == label.to {
            self.followers -= 1;
        } else if label.to == self.me {
            return self.unwrap(label, *lane, At(memory, *offset), header.length());
        } else {
            self.pass_on(links, label, *lane, At(memory, *offset), header.length());
        }
        None
    }

    fn pass_on(&self, (node, network): Links, label: Label, lane: Lane, data: At<Region>, bytes: usize) {
        let hop = self.next_hop(label.to);
        let local = node.local(hop);
        let most_bytes = local.map_or(MESSAGE_BYTES, |_| node.frame_bytes());
        for start in (0..bytes).step_by(most_bytes) {
            let end = bytes.min(start + most_bytes);
            let header =
                Header::parcel(Label { is_last: label.is_last && end == bytes, ..label }, end - start);
            match local {
                Some(local) => node.send(local, lane, &header, At(data.0, data.1 + start)),
                None => network.send(hop, lane, &header, At(data.0, data.1 + start)),
            }
        }
    }

    /// A frame that has lost a parcel is dropped or fails its checksum, and the engine reports either.
    fn unwrap(&mut self, label: Label, lane: Lane, data: At<Region>, bytes: usize) -> Option<Event<Region>> {
        let (from, key) = (label.from, (label.from, lane));
        let is_whole = label.is_last && self.assemblies.get(&key).is_none_or(|assembly| assembly.1 == 0);
        let (At(memory, offset), bytes) = if is_whole {
            (data, bytes)
        } else {
            let (frame, filled_bytes) =
                self.assemblies.entry(key).or_insert_with(|| (Region::zeroed(FRAME_BYTES), 0));
            let start = std::mem::take(filled_bytes);
            let end = Some(start + bytes).filter(|&end| end <= FRAME_BYTES)?;
            data.0.copy_to(data.1, frame, start, bytes);
            if !label.is_last {
                *filled_bytes = end;
                return None;
            }
            (At(&*frame, 0), end)
        };
        let header = memory.with_bytes(offset, bytes, |frame| Header::parse(frame.first_chunk()?))?;
        let payload = (memory.clone(), offset + HEADER_BYTES);
        (HEADER_BYTES + header.length() == bytes).then_some(Event::Frame { from, lane, header, payload })
    }

    fn leader_of(&self, process: Process) -> Process {
        self.leaders[self.directory.node_of(process)]
    }
}

type Links<'a> = (&'a mut Node, &'a mut Network);
