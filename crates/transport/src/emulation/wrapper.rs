//! The emulator as a [`Link`] that wraps another.
//!
//! A stream to a node of the same emulated network is a *flow*. After the hello, which passes as it is, each
//! write becomes a *segment*: its stamp, its length and its bytes. The reading end takes segments off the
//! real stream as they come, and holds them in its delay line. Every other stream is passed through.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind, IoSlice};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_os::Region;
use shoal_plan::Lane;
use shoal_plan::limits::MESSAGE_BYTES;
use shoal_wire::Process;
use zerocopy::FromBytes;

use super::datagram::{self, STAMPED_BYTES, Trailer};
use super::limits::{CUT_POLL, FIRST_SYN_TIMEOUT_NS, LOSSY_SEGMENT_BYTES, PACKET_BYTES, SCRATCH_BYTES};
use super::network::Way;
use super::{DelayLine, Port, now_ns};
use crate::link::{Connect, Ending, HELLO_BYTES, Interest, Link, Receipt, Span, Token};

const SEGMENT_HEADER_BYTES: usize = 2 * size_of::<u64>();

/// Stands for a flow's number in the delay line, for what came as a datagram.
const NO_FLOW: u64 = 0;

pub(crate) enum Stream<S> {
    Plain(S),
    Flow(u64),
}

pub(crate) struct Emulated<L: Link> {
    pub inner: L,
    port: Option<Arc<Port>>,
    flows: FxHashMap<u64, Flow<L::Stream>>,
    next_flow: u64,
    /// Segments with their flows. An empty one is the flow's end.
    line: DelayLine<(u64, Vec<u8>)>,
    /// When flows that are still connecting take their next step.
    connects: BTreeSet<(u64, u64)>,
    /// Flows with something to read.
    readable: BTreeSet<u64>,
    /// The datagrams that have left the delay line.
    datagrams: VecDeque<Vec<u8>>,
    scratch: Region,
}

enum State<S> {
    /// The next SYN is yet to be sent, after so many that were lost.
    Connecting(u32),
    /// A SYN and its answer are on their way.
    Answering,
    Failed(ErrorKind),
    Open(S),
    /// The real stream has ended, and the news is in the delay line.
    Ended,
}

struct Flow<S> {
    state: State<S>,
    peer: Process,
    lane: Lane,
    connect: Connect,
    tag: u64,
    interest: Interest,
    /// To the peer and from it, when the flow began.
    ways: [Way; 2],
    /// Whether the way has dropped one of its packets for its size. Nothing that it writes after that arrives.
    is_choked: bool,

    /// How much of the hello is yet to be written.
    hello_bytes: usize,
    /// How much has been written after it, and how much has come in whole segments.
    sent_bytes: usize,
    received_bytes: usize,
    /// What the real stream has not taken yet.
    unsent: VecDeque<u8>,
    last_stamp_ns: u64,
    /// When each write will have been acknowledged, and its size. Queues are left out, so only loss delays that: the
    /// emulator serves writes first come first served, where TCP would let every flow move a little.
    unacknowledged: VecDeque<(u64, usize)>,
    /// When the way was last found clear.
    passed_ns: u64,

    /// The segment that is coming in.
    incoming: VecDeque<u8>,
    /// The segments that have left the delay line, and how far each has been read.
    arrived: VecDeque<(Vec<u8>, usize)>,
}

impl<S> Flow<S> {
    fn ways_now(&self, port: &Port) -> [Way; 2] {
        [port.way_to(self.peer), port.way_from(self.peer)]
    }

    fn is_dead(&self, port: &Port) -> bool {
        self.ways_now(port).iter().zip(self.ways).any(|(now, then)| now.has_killed_flows_since(then))
    }

    fn is_reset(&self, port: &Port) -> bool {
        self.ways_now(port).iter().zip(self.ways).any(|(now, then)| now.has_reset_since(then))
            && !self.is_dead(port)
    }

    fn passes(&self, port: &Port) -> bool {
        self.ways_now(port).iter().all(|way| way.passes_connections())
    }

    /// Takes the acknowledgements that are due, if the way is clear. Returns whether it is.
    fn acknowledge(&mut self, port: &Port, now_ns: u64) -> bool {
        let passes = self.passes(port) && !self.is_dead(port) && !self.is_choked;
        if passes {
            self.passed_ns = now_ns;
            self.unacknowledged.drain(..self.unacknowledged.partition_point(|write| write.0 <= now_ns));
        }
        passes
    }

    /// Writes what it can of `unsent`, and tells the real link what to wait for.
    fn push_on(&mut self, link: &mut impl Link<Stream = S>, number: u64) -> io::Result<()> {
        let State::Open(stream) = &mut self.state else { return Ok(()) };
        if !self.unsent.is_empty() {
            let (front, back) = self.unsent.as_slices();
            let bytes = link.write(stream, &[front, back].map(IoSlice::new)).unwrap_or(0);
            self.unsent.drain(..bytes);
            if self.unsent.is_empty() {
                self.unsent = VecDeque::new();
            }
        }
        // The caller believes that `unsent` has left, and may have gone back to computing.
        let is_owing = !self.unsent.is_empty();
        let Interest { write, is_urgent, is_full } = self.interest;
        link.watch(
            stream,
            number << 1 | 1,
            Interest { write: write || is_owing, is_urgent: is_urgent || is_owing, is_full },
        )
    }

    /// Adds bytes to the incoming segment, and puts each whole one in the delay line. False if they make no sense.
    fn take_in(&mut self, mut span: Span, number: u64, line: &mut DelayLine<(u64, Vec<u8>)>) -> bool {
        loop {
            let incoming = &*self.incoming.make_contiguous();
            let word =
                |index: usize| incoming.get(8 * index..)?.first_chunk().copied().map(u64::from_ne_bytes);
            let header = word(0).zip(word(1));
            let length = header.map_or(0, |(_, length)| length as usize);
            if length > 2 * MESSAGE_BYTES {
                return false;
            }
            match (header, SEGMENT_HEADER_BYTES + length - self.incoming.len()) {
                (Some((stamp_ns, _)), 0) => {
                    self.received_bytes += length;
                    line.push(
                        self.peer,
                        stamp_ns,
                        length,
                        self.received_bytes <= PACKET_BYTES,
                        (number, std::mem::take(&mut self.incoming).into()),
                    );
                }
                _ if span.bytes == 0 => return true,
                (_, missing) => {
                    let taken = missing.min(span.bytes);
                    self.incoming.reserve_exact(missing);
                    span.region.append_to(span.offset, taken, &mut self.incoming);
                    span = Span { offset: span.offset + taken, bytes: span.bytes - taken, ..span };
                }
            }
        }
    }
}

impl<L: Link> Emulated<L> {
    /// With no port it emulates nothing.
    pub fn new(inner: L, port: Option<Arc<Port>>) -> Self {
        let scratch = Region::zeroed(if port.is_some() { SCRATCH_BYTES } else { 0 });
        let (flows, next_flow, connects, readable, datagrams) = Default::default();
        Self { inner, port, flows, next_flow, line: DelayLine::new(), connects, readable, datagrams, scratch }
    }

    fn emulates(&self, peer: Process) -> bool {
        self.port.as_ref().is_some_and(|port| port.leads_to(peer))
    }

    fn add_flow(&mut self, state: State<L::Stream>, peer: Process, lane: Lane, hello_bytes: usize) -> u64 {
        let port = self.port.as_ref().expect("a flow has a port");
        self.next_flow += 1;
        let flow = Flow {
            state,
            peer,
            lane,
            connect: Connect::Plain,
            tag: 0,
            interest: Interest::default(),
            ways: [port.way_to(peer), port.way_from(peer)],
            is_choked: false,
            hello_bytes,
            sent_bytes: 0,
            received_bytes: 0,
            unsent: VecDeque::new(),
            last_stamp_ns: 0,
            unacknowledged: VecDeque::new(),
            passed_ns: 0,
            incoming: VecDeque::new(),
            arrived: VecDeque::new(),
        };
        self.flows.insert(self.next_flow, flow);
        self.next_flow
    }

    fn flow(&mut self, number: u64) -> (&mut Flow<L::Stream>, &mut L, &Port) {
        let flow = self.flows.get_mut(&number).expect("a flow lasts until it is closed");
        (flow, &mut self.inner, self.port.as_ref().expect("a flow has a port"))
    }

    /// Takes a connect's next step. The real one is made once the emulated handshake is over.
    fn advance_connect(&mut self, number: u64, now_ns: u64) {
        let (flow, link, port) = self.flow(number);
        let wait_ns = match flow.state {
            _ if !flow.passes(port) => CUT_POLL.as_nanos() as u64,
            State::Connecting(losses) => {
                let delay = port.handshake_delay(flow.peer);
                flow.state = if delay.is_some() { State::Answering } else { State::Connecting(losses + 1) };
                delay.map_or(FIRST_SYN_TIMEOUT_NS << losses.min(6), |delay| delay.as_nanos() as u64)
            }
            _ => {
                flow.ways = flow.ways_now(port);
                let outcome = link.connect(flow.peer, flow.lane, flow.connect).and_then(|stream| {
                    flow.state = State::Open(stream);
                    flow.push_on(link, number)
                });
                if let Err(error) = outcome {
                    flow.state = State::Failed(error.kind());
                    self.readable.insert(number);
                }
                return;
            }
        };
        match wait_ns {
            0 => self.advance_connect(number, now_ns),
            _ => drop(self.connects.insert((now_ns + wait_ns, number))),
        }
    }

    /// Serves a flow whose real stream is ready. Returns its tag if it wants to write, and can.
    fn pump(&mut self, number: u64) -> Option<u64> {
        let flow = self.flows.get_mut(&number)?;
        // Before the hello, reading would take away the reason why a connect has failed.
        while flow.hello_bytes < HELLO_BYTES
            && !flow.interest.is_full
            && let State::Open(stream) = &mut flow.state
        {
            let room = Span { region: &self.scratch, offset: 0, bytes: SCRATCH_BYTES };
            let bytes = match self.inner.read(stream, room) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                outcome => outcome.unwrap_or(0),
            };
            if bytes == 0 || !flow.take_in(Span { bytes, ..room }, number, &mut self.line) {
                if let State::Open(stream) = std::mem::replace(&mut flow.state, State::Ended) {
                    self.inner.close(stream, Ending::Abort);
                }
                self.line.push_last(flow.peer, (number, Vec::new()));
            } else if bytes < SCRATCH_BYTES {
                break;
            }
        }
        // A failure to watch shows when the channel next does so itself.
        let _ = flow.push_on(&mut self.inner, number);
        (flow.interest.write && flow.unsent.is_empty()).then_some(flow.tag)
    }

    /// Moves the datagrams that have crossed loopback into the delay line.
    fn pump_datagrams(&mut self) {
        let (mut room, port) = ([0; STAMPED_BYTES], self.port.as_ref().expect("it emulates"));
        while let Some(bytes) = self.inner.read_datagram(&mut room) {
            match Trailer::read_from_suffix(&room[..bytes]) {
                Ok((data, Trailer { from, stamp_ns })) if port.knows(from) && port.leads_to(from) => {
                    self.line.push(from, stamp_ns, data.len(), false, (NO_FLOW, data.to_vec()))
                }
                // It is from another machine, and ends in ciphertext.
                _ => self.datagrams.push_back(room[..bytes].to_vec()),
            }
        }
    }

    #[inline(never)]
    fn poll_flows(&mut self, ready: &mut Vec<Token>, start: usize) {
        // First, so that the end of a flow does not overtake them.
        if ready[start..].contains(&Token::Datagram) {
            self.pump_datagrams();
        }
        for token in ready.split_off(start) {
            match token {
                Token::Stream(tag) if tag & 1 == 1 => ready.extend(self.pump(tag >> 1).map(Token::Stream)),
                Token::Stream(tag) => ready.push(Token::Stream(tag >> 1)),
                Token::Datagram => {}
                other => ready.push(other),
            }
        }
        if !self.connects.is_empty() || !self.line.is_empty() {
            let now_ns = now_ns();
            while let Some(&(time_ns, number)) = self.connects.first().filter(|connect| connect.0 <= now_ns) {
                self.connects.remove(&(time_ns, number));
                self.advance_connect(number, now_ns);
            }
            let port = self.port.as_ref().expect("a flow has a port");
            while let Some((number, segment)) = self.line.pop(port, now_ns) {
                if number == NO_FLOW {
                    self.datagrams.push_back(segment);
                } else if let Some(flow) = self.flows.get_mut(&number).filter(|flow| !flow.is_dead(port)) {
                    flow.arrived.push_back((segment, SEGMENT_HEADER_BYTES));
                    self.readable.insert(number);
                }
            }
            self.line.retain_held(|(number, _)| self.flows.contains_key(number));
        }
        ready.extend((!self.datagrams.is_empty()).then_some(Token::Datagram));
        ready.extend(self.flows_to_read().map(|flow| Token::Stream(flow.tag)));
    }

    fn flows_to_read(&self) -> impl Iterator<Item = &Flow<L::Stream>> {
        self.readable.iter().map(|number| &self.flows[number]).filter(|flow| !flow.interest.is_full)
    }

    fn write_flow(&mut self, number: u64, parts: &[IoSlice]) -> io::Result<usize> {
        let (flow, link, port) = self.flow(number);
        if flow.is_reset(port) {
            self.readable.insert(number);
            return Err(ErrorKind::ConnectionReset.into());
        }
        if !flow.unsent.is_empty() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let offered_bytes: usize = parts.iter().map(|part| part.len()).sum();
        let (now_ns, hello_bytes) = (now_ns(), flow.hello_bytes.min(offered_bytes));
        let total_bytes = if flow.sent_bytes < PACKET_BYTES && port.is_overfull(flow.peer, now_ns) {
            offered_bytes.min(hello_bytes + PACKET_BYTES - flow.sent_bytes)
        } else if port.is_lossy() {
            offered_bytes.min(LOSSY_SEGMENT_BYTES)
        } else {
            offered_bytes
        };
        let length = total_bytes - hello_bytes;
        flow.hello_bytes -= hello_bytes;
        flow.sent_bytes += length;

        flow.acknowledge(port, now_ns);
        flow.is_choked |= length >= PACKET_BYTES && !port.way_to(flow.peer).passes_full_packets();
        let stall_ns = port.retransmission_ns(length);
        let acknowledged_ns = flow.unacknowledged.back().map_or(now_ns, |last| last.0.max(now_ns)) + stall_ns;
        match flow.unacknowledged.back_mut() {
            Some(last) if stall_ns == 0 => last.1 += total_bytes,
            _ => flow.unacknowledged.push_back((acknowledged_ns, total_bytes)),
        }
        let depart = if flow.sent_bytes <= PACKET_BYTES { Port::depart_first } else { Port::depart };
        let stamp_ns = depart(port, flow.lane, length, now_ns) + port.detour_ns(flow.peer);
        flow.last_stamp_ns = flow.last_stamp_ns.max(stamp_ns + (acknowledged_ns - now_ns));
        let is_dead = flow.is_dead(port) || flow.is_choked;
        let (State::Open(stream), false) = (&mut flow.state, is_dead) else { return Ok(total_bytes) };

        let header = [flow.last_stamp_ns, length as u64].map(u64::to_ne_bytes);
        let header = if length > 0 { header.as_flattened() } else { &[] };
        let damaged_byte = port.byte_to_corrupt(length);
        let mut copy = Vec::new();
        let mut pieces = if hello_bytes == 0 && total_bytes == offered_bytes && damaged_byte.is_none() {
            [&[IoSlice::new(header)], parts].concat()
        } else {
            parts.iter().for_each(|part| copy.extend(&part[..part.len().min(total_bytes - copy.len())]));
            if let Some(index) = damaged_byte {
                copy[hello_bytes + index] ^= 1;
            }
            [&copy[..hello_bytes], header, &copy[hello_bytes..]].map(IoSlice::new).to_vec()
        };
        let mut rest = &mut pieces[..];
        let bytes = link.write(stream, rest).unwrap_or(0);
        IoSlice::advance_slices(&mut rest, bytes);
        rest.iter().for_each(|piece| flow.unsent.extend(&**piece));
        flow.push_on(link, number).map(|()| total_bytes)
    }

    fn read_flow(&mut self, number: u64, room: Span) -> io::Result<usize> {
        let (flow, _, port) = self.flow(number);
        if flow.is_reset(port) {
            return Err(ErrorKind::ConnectionReset.into());
        }
        let mut total_bytes = 0;
        while let Some((segment, start)) = flow.arrived.front_mut().filter(|_| total_bytes < room.bytes) {
            if segment.is_empty() {
                return Ok(total_bytes);
            }
            let bytes = (segment.len() - *start).min(room.bytes - total_bytes);
            room.region.write(room.offset + total_bytes, &segment[*start..][..bytes]);
            (*start, total_bytes) = (*start + bytes, total_bytes + bytes);
            if *start == segment.len() {
                flow.arrived.pop_front();
            }
        }
        if flow.arrived.is_empty() {
            self.readable.remove(&number);
        }
        if total_bytes == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(total_bytes) }
    }

    fn flow_receipt(&mut self, number: u64) -> Receipt {
        let (flow, link, port) = self.flow(number);
        let passes = flow.acknowledge(port, now_ns());
        let real = match &mut flow.state {
            State::Open(stream) if passes => link.receipt(stream),
            _ => Receipt::default(),
        };
        let emulated_bytes: usize = flow.unacknowledged.iter().map(|&(_, bytes)| bytes).sum();
        // What was still in a queue when the way was cut has not arrived, whatever earlier receipts said.
        let is_caught = !passes && flow.last_stamp_ns > flow.passed_ns;
        let real_bytes = real.undelivered_bytes.saturating_add(flow.unsent.len());
        let receipt =
            Receipt { undelivered_bytes: emulated_bytes.max(real_bytes).max(is_caught.into()), ..real };
        if flow.is_reset(port) {
            self.readable.insert(number);
        }
        receipt
    }
}

impl<L: Link> Link for Emulated<L> {
    type Stream = Stream<L::Stream>;

    fn connect(&mut self, peer: Process, lane: Lane, connect: Connect) -> io::Result<Self::Stream> {
        if !self.emulates(peer) {
            return self.inner.connect(peer, lane, connect).map(Stream::Plain);
        }
        let number = self.add_flow(State::Connecting(0), peer, lane, HELLO_BYTES);
        self.flow(number).0.connect = connect;
        self.advance_connect(number, now_ns());
        Ok(Stream::Flow(number))
    }

    fn is_open(&mut self, stream: &mut Self::Stream) -> io::Result<bool> {
        match stream {
            Stream::Plain(stream) => self.inner.is_open(stream),
            Stream::Flow(number) => {
                let (flow, link, _) = self.flow(*number);
                match &mut flow.state {
                    State::Connecting(_) | State::Answering => Ok(false),
                    State::Open(stream) => link.is_open(stream),
                    State::Failed(kind) => Err((*kind).into()),
                    State::Ended => Err(ErrorKind::ConnectionReset.into()),
                }
            }
        }
    }

    fn addresses(&mut self, stream: &mut Self::Stream) -> io::Result<[SocketAddr; 2]> {
        match stream {
            Stream::Plain(stream) => self.inner.addresses(stream),
            Stream::Flow(number) => match self.flow(*number) {
                (Flow { state: State::Open(stream), .. }, link, _) => link.addresses(stream),
                _ => Err(ErrorKind::NotConnected.into()),
            },
        }
    }

    fn listen(&mut self, is_wanted: bool) -> io::Result<()> {
        self.inner.listen(is_wanted)
    }

    fn accept(&mut self) -> io::Result<Self::Stream> {
        self.inner.accept().map(Stream::Plain)
    }

    fn turn_away(&mut self) -> io::Result<()> {
        self.inner.turn_away()
    }

    fn identify(&mut self, stream: Self::Stream, peer: Process, lane: Lane) -> Self::Stream {
        let Stream::Plain(stream) = stream else { return stream };
        let stream = self.inner.identify(stream, peer, lane);
        if !self.emulates(peer) {
            return Stream::Plain(stream);
        }
        Stream::Flow(self.add_flow(State::Open(stream), peer, lane, 0))
    }

    #[inline]
    fn write(&mut self, stream: &mut Self::Stream, parts: &[IoSlice]) -> io::Result<usize> {
        match stream {
            Stream::Plain(stream) => self.inner.write(stream, parts),
            Stream::Flow(number) => self.write_flow(*number, parts),
        }
    }

    #[inline]
    fn write_frame(&mut self, stream: &mut Self::Stream, prefix: &[u8], payload: Span) -> io::Result<usize> {
        match stream {
            Stream::Plain(stream) => self.inner.write_frame(stream, prefix, payload),
            Stream::Flow(number) => {
                let payload = payload.region.to_vec(payload.offset, payload.bytes);
                self.write_flow(*number, &[prefix, &payload].map(IoSlice::new))
            }
        }
    }

    fn write_zero_copy(
        &mut self,
        stream: &mut Self::Stream,
        prefix: &[u8],
        payload: Span,
    ) -> io::Result<usize> {
        match stream {
            Stream::Plain(stream) => self.inner.write_zero_copy(stream, prefix, payload),
            Stream::Flow(_) => self.write_frame(stream, prefix, payload),
        }
    }

    #[inline]
    fn read(&mut self, stream: &mut Self::Stream, room: Span) -> io::Result<usize> {
        match stream {
            Stream::Plain(stream) => self.inner.read(stream, room),
            Stream::Flow(number) => self.read_flow(*number, room),
        }
    }

    #[inline]
    fn read_and_sum(&mut self, stream: &mut Self::Stream, room: Span, sum: &mut u32) -> io::Result<usize> {
        match stream {
            Stream::Plain(stream) => self.inner.read_and_sum(stream, room, sum),
            Stream::Flow(_) => self.read(stream, room).inspect(|&bytes| room.extend_sum(sum, bytes)),
        }
    }

    fn receipt(&mut self, stream: &mut Self::Stream) -> Receipt {
        match stream {
            Stream::Plain(stream) => self.inner.receipt(stream),
            Stream::Flow(number) => self.flow_receipt(*number),
        }
    }

    fn round_trip(&mut self, stream: &mut Self::Stream) -> Option<Duration> {
        let Stream::Plain(stream) = stream else { return None };
        self.inner.round_trip(stream)
    }

    fn average_round_trip(&mut self, stream: &mut Self::Stream) -> Option<Duration> {
        let Stream::Plain(stream) = stream else { return None };
        self.inner.average_round_trip(stream)
    }

    fn usual_round_trip(&mut self, stream: &mut Self::Stream) -> Option<Duration> {
        match stream {
            Stream::Plain(stream) => self.inner.usual_round_trip(stream),
            Stream::Flow(number) => {
                let (flow, _, port) = self.flow(*number);
                Some(port.round_trip(flow.peer))
            }
        }
    }

    #[inline]
    fn send_datagram(&mut self, beside: &mut Self::Stream, peer: Process, datagram: &[u8]) -> bool {
        match beside {
            Stream::Plain(stream) => self.inner.send_datagram(stream, peer, datagram),
            Stream::Flow(number) => match self.flow(*number) {
                (Flow { state: State::Open(stream), .. }, link, port) => {
                    datagram::stamp(port, peer, datagram)
                        .is_none_or(|it| link.send_datagram(stream, peer, &it))
                }
                _ => false,
            },
        }
    }

    fn send_datagram_to(&mut self, peer: Process, datagram: &[u8]) -> bool {
        match self.port.as_ref().filter(|port| port.leads_to(peer)) {
            Some(port) => {
                datagram::stamp(port, peer, datagram).is_none_or(|it| self.inner.send_datagram_to(peer, &it))
            }
            None => self.inner.send_datagram_to(peer, datagram),
        }
    }

    fn announce_datagrams(&mut self, is_wanted: bool) -> bool {
        self.inner.announce_datagrams(is_wanted || self.port.is_some())
    }

    #[inline]
    fn read_datagram(&mut self, room: &mut [u8]) -> Option<usize> {
        if self.port.is_none() {
            return self.inner.read_datagram(room);
        }
        io::Read::read(&mut &self.datagrams.pop_front()?[..], room).ok()
    }

    fn lost_packets(&mut self, stream: &mut Self::Stream) -> u32 {
        if let Stream::Plain(stream) = stream { self.inner.lost_packets(stream) } else { 0 }
    }

    fn hasten_resending(&mut self, stream: &mut Self::Stream, timeout: Duration) {
        if let Stream::Plain(stream) = stream {
            self.inner.hasten_resending(stream, timeout);
        }
    }

    fn merge_writes(&mut self, stream: &mut Self::Stream, is_wanted: bool) {
        if let Stream::Plain(stream) = stream {
            self.inner.merge_writes(stream, is_wanted);
        }
    }

    fn acknowledge_now(&mut self, stream: &mut Self::Stream) {
        if let Stream::Plain(stream) = stream {
            self.inner.acknowledge_now(stream);
        }
    }

    fn mtu(&self) -> Option<usize> {
        self.inner.mtu()
    }

    fn is_sending(&self) -> bool {
        self.inner.is_sending()
    }

    fn has_rdma(&self) -> bool {
        self.inner.has_rdma()
    }

    fn decline_rdma(&mut self, stream: &mut Self::Stream) {
        match stream {
            Stream::Plain(stream) => self.inner.decline_rdma(stream),
            Stream::Flow(number) => {
                if let (Flow { state: State::Open(stream), .. }, link, _) = self.flow(*number) {
                    link.decline_rdma(stream);
                }
            }
        }
    }

    fn note_lost_peer(&mut self, peer: Process) {
        self.inner.note_lost_peer(peer);
    }

    fn rdma_bytes(&self) -> u64 {
        self.inner.rdma_bytes()
    }

    fn rdma_error(&self) -> Option<String> {
        self.inner.rdma_error()
    }

    fn can_wake(&self) -> bool {
        self.inner.can_wake()
    }

    fn finish(&mut self) {
        self.inner.finish();
    }

    fn close(&mut self, stream: Self::Stream, ending: Ending) {
        let number = match stream {
            Stream::Plain(stream) => return self.inner.close(stream, ending),
            Stream::Flow(number) => number,
        };
        self.readable.remove(&number);
        match self.flows.remove(&number).map(|flow| flow.state) {
            Some(State::Open(stream)) => self.inner.close(stream, ending),
            _ => self.connects.retain(|&(_, connecting)| connecting != number),
        }
    }

    #[inline]
    fn watch(&mut self, stream: &mut Self::Stream, tag: u64, interest: Interest) -> io::Result<()> {
        match stream {
            Stream::Plain(stream) => {
                self.inner.watch(stream, tag << u32::from(self.port.is_some()), interest)
            }
            Stream::Flow(number) => {
                let (flow, link, _) = self.flow(*number);
                (flow.tag, flow.interest) = (tag, interest);
                flow.push_on(link, *number)
            }
        }
    }

    #[inline]
    fn poll(&mut self, ready: &mut Vec<Token>) {
        let start = ready.len();
        self.inner.poll(ready);
        if self.port.is_some() {
            self.poll_flows(ready, start);
        }
    }

    #[inline]
    fn poll_at(&mut self, now: Duration, ready: &mut Vec<Token>) {
        if self.port.is_some() { self.poll(ready) } else { self.inner.poll_at(now, ready) }
    }

    fn polls_in_kernel(&self) -> bool {
        self.inner.polls_in_kernel()
    }

    fn next_due(&self) -> Option<Duration> {
        if self.flows_to_read().next().is_some() || !self.datagrams.is_empty() {
            return Some(Duration::ZERO);
        }
        if self.connects.is_empty() && self.line.is_empty() {
            return self.inner.next_due();
        }
        let now_ns = now_ns();
        let connect =
            self.connects.first().map(|connect| Duration::from_nanos(connect.0.saturating_sub(now_ns)));
        [connect, self.line.next_due(now_ns), self.inner.next_due()].into_iter().flatten().min()
    }
}
