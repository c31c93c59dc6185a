//! The [`Link`] for RDMA: streams whose bytes go by libfabric's reliable unconnected endpoints.
//!
//! A stream begins as a TCP connection. With the hello, its two ends trade the names of their endpoints, and from then on
//! its bytes travel in messages. SMC-R (RFC 7609) does the same. The connection stays, and tells what libfabric cannot:
//! that the peer has closed the stream, and whether silence is a pause or a broken path.
//!
//! Only a channel's direct path is treated so. Every detour is plain TCP, so falling back to TCP is one more detour.
//! docs/design/libfabric.md has the protocol.

mod adapters;
mod arena;
mod check;
mod device;
mod flow;
mod limits;
mod note;
mod provider;
mod receipts;
mod rendezvous;
mod rules;

use std::cell::Cell;
use std::fmt;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_plan::Lane;
use shoal_wire::Process;
use zerocopy::IntoBytes;

pub use self::adapters::{Adapter, adapters};
pub use self::device::{Device, Name};
use self::device::{Direction, Event};
use self::flow::{Flow, HEADER_BYTES, MessageHeader, Outlet};
use self::limits::{
    EVENT_INTERVAL, LAST_WORDS_TIME, LINGER_TIME, LONG_JAM_TIME, LONGEST_SLEEP, QUIET_TIME, RENEWAL_INTERVAL,
    SHORTEST_SLEEP, SOCKET_INTERVAL,
};
pub use self::provider::{Unavailable, Wish};
use crate::directory::{Directory, Secret};
use crate::link::{Connect, Ending, Interest, Link, Receipt, Span, Token};
use crate::tcp::Tcp;
use crate::tcp::poller::{Events, Poller, Watched, monotonic_time};

/// A key has this many bits, so that it fits in a tag.
const KEY_BITS: u32 = 58;

pub(crate) enum Stream {
    /// One that has been accepted, and has not said who it is.
    Unknown(Watched),
    /// The key of a [`Flow`].
    Flow(u64),
}

/// What all of a process's flows share.
struct Context {
    tcp: Tcp,
    /// `None` if the process cannot reach the job by libfabric, or could not renew it. All new streams are then plain TCP.
    device: Option<Device>,
    me: Process,
    secret: Secret,
    /// The live peers that have been offered the device, and how many may be.
    peers: FxHashSet<Process>,
    most_peers: usize,
    warn: fn(String),
    has_warned_of_tcp: bool,
    /// How many flows are plain TCP.
    tcp_flows: usize,
    /// The incomplete sends on each lane, without those of flows that have been closed.
    sends: [usize; 2],
    sent_bytes: u64,
    is_jammed: bool,
    /// Whether a message has left, or a stream has begun, since the last poll.
    has_worked: bool,
    /// When a poll last found that the provider had nothing more.
    drained_at: Duration,
}

impl Context {
    /// Whether a stream may use the device. If not, it is plain TCP.
    fn admits(&mut self, peer: Process) -> bool {
        if self.peers.len() < self.most_peers {
            self.peers.insert(peer);
        } else if self.device.is_some() && !self.peers.contains(&peer) {
            let count = self.most_peers;
            self.warn_of_tcp(format_args!("has room for only {count} peers on libfabric"));
        }
        self.peers.contains(&peer)
    }

    /// Says, once, why some of the process's peers get TCP.
    #[cold]
    fn warn_of_tcp(&mut self, reason: fmt::Arguments) {
        if !std::mem::replace(&mut self.has_warned_of_tcp, true) {
            (self.warn)(format!("process {} {reason}, so further ones get TCP", self.me));
        }
    }

    /// Notes that data waits for the buffers of a lane, and returns whether the device is jammed.
    #[cold]
    fn note_wait(&mut self, lane: Lane, direction: Direction) -> bool {
        self.is_jammed |=
            self.device.as_mut().is_some_and(|it| it.note_wait(lane, direction, monotonic_time()));
        self.is_jammed
    }
}

/// The keys of the flows that may be [active](Flow::is_active), each once. Some may have been closed.
#[derive(Default)]
struct Active(Vec<u64>);

impl Active {
    #[inline]
    fn add(&mut self, key: u64, flow: &mut Flow) {
        if !std::mem::replace(&mut flow.is_listed, true) {
            self.0.push(key);
        }
    }
}

pub(crate) struct Ofi {
    cx: Context,
    directory: Arc<Directory>,
    poller: Poller,
    flows: FxHashMap<u64, Box<Flow>>,
    active: Active,
    events: Vec<Event>,
    /// What the poller watches the provider's descriptor for. That slows every message, so it does so only while somebody sleeps.
    watched: Cell<Events>,
    /// Whether the provider's next work must wake the service thread.
    has_urgent_flows: bool,
    sockets_polled_at: Cell<Duration>,
    events_read_at: Duration,
    /// Whether the device has lost completions.
    is_broken: bool,
    worked_at: Duration,
    /// When an operation last completed.
    heard_at: Duration,
    /// When the flows of a jammed device were first ended.
    draining_since: Option<Duration>,
    renewed_at: Option<Duration>,
    lost_peer_at: Option<Duration>,
}

impl Ofi {
    pub(crate) fn new(tcp: Tcp, device: Option<Device>, warn: fn(String)) -> Self {
        let (directory, poller, me, secret) =
            (tcp.directory.clone(), tcp.poller.clone(), tcp.me, tcp.secret.clone());
        Self {
            cx: Context {
                tcp,
                peers: FxHashSet::default(),
                most_peers: device.as_ref().map_or(0, |it| provider::most_peers(it.provider())),
                warn,
                has_warned_of_tcp: false,
                device,
                me,
                secret,
                tcp_flows: 0,
                sends: [0; 2],
                sent_bytes: 0,
                is_jammed: false,
                has_worked: false,
                drained_at: Duration::ZERO,
            },
            directory,
            poller,
            flows: FxHashMap::default(),
            active: Active::default(),
            events: Vec::new(),
            watched: Cell::new(Events::NONE),
            has_urgent_flows: false,
            sockets_polled_at: Cell::default(),
            events_read_at: Duration::ZERO,
            is_broken: false,
            worked_at: Duration::ZERO,
            heard_at: Duration::ZERO,
            draining_since: None,
            renewed_at: None,
            lost_peer_at: None,
        }
    }

    fn add_flow(&mut self, socket: Watched, route: (Process, Lane), outlet: Outlet) -> Stream {
        let key = getrandom::u64().expect("start-up has drawn random numbers") >> (u64::BITS - KEY_BITS);
        let mut flow = Box::new(Flow::new(socket, key, route, outlet));
        flow.read_notes(&mut self.cx);
        self.flows.insert(key, flow);
        self.cx.has_worked = true;
        Stream::Flow(key)
    }

    #[inline]
    fn flow(&mut self, key: u64) -> (&mut Flow, &mut Context) {
        (self.flows.get_mut(&key).expect("a flow lasts until its stream is closed"), &mut self.cx)
    }

    fn with_socket<T>(&mut self, stream: &mut Stream, act: impl FnOnce(&mut Tcp, &mut Watched) -> T) -> T {
        match stream {
            Stream::Unknown(socket) => act(&mut self.cx.tcp, socket),
            Stream::Flow(key) => {
                let (flow, cx) = self.flow(*key);
                act(&mut cx.tcp, &mut flow.socket)
            }
        }
    }

    /// Acts on a flow in a way that may make it active.
    #[inline]
    fn update<T>(&mut self, key: u64, act: impl FnOnce(&mut Flow, &mut Context) -> T) -> T {
        let flow = self.flows.get_mut(&key).expect("a flow lasts until its stream is closed");
        let outcome = act(flow, &mut self.cx);
        if flow.is_active() {
            self.active.add(key, flow);
        }
        outcome
    }

    fn is_plain(&self, stream: &Stream) -> bool {
        !matches!(stream, Stream::Flow(key) if self.flows[key].outlet != Outlet::Tcp)
    }

    /// Hands the provider's completions to their flows.
    #[inline]
    fn poll_device(&mut self, now: Duration) {
        if let Some(device) = &mut self.cx.device {
            device.poll(&mut self.events);
        }
        if self.events.is_empty() {
            self.cx.drained_at = now;
        } else {
            self.heard_at = now;
        }
        if std::mem::take(&mut self.cx.has_worked) || !self.events.is_empty() {
            self.worked_at = now;
        }
        let Some(device) = &mut self.cx.device else { return };
        for event in self.events.drain(..) {
            match event {
                Event::Sent { key, bytes, has_failed } => {
                    let Some(flow) = self.flows.get_mut(&key) else { continue };
                    flow.note_sent(bytes, has_failed);
                    self.cx.sends[flow.lane as usize] -= 1;
                    if has_failed {
                        self.active.add(key, flow);
                    }
                }
                Event::Received(message) => {
                    let (Span { region, offset, bytes }, mut header) =
                        (device.contents(&message), MessageHeader::default());
                    region.read(offset, header.as_mut_bytes());
                    match self
                        .flows
                        .get_mut(&header.key)
                        .filter(|flow| bytes > HEADER_BYTES && !flow.reads_tcp)
                    {
                        Some(flow) if flow.has_had(&header) => {
                            device.give_back(message);
                            flow.end();
                            self.active.add(header.key, flow);
                        }
                        Some(flow) => {
                            flow.take_message(header, message);
                            self.active.add(header.key, flow);
                        }
                        // It is a stranger's, or its stream has been closed.
                        None => device.give_back(message),
                    }
                }
            }
        }
    }

    /// The sockets of flows are watched under their keys, and others under their owners' tags. The lowest bit says which.
    fn poll_sockets(&mut self, ready: &mut Vec<Token>) {
        let start = ready.len();
        self.cx.tcp.poll(ready);
        for token in &mut ready[start..] {
            let Token::Stream(tag) = token else { continue };
            *tag = match *tag & 1 {
                0 => *tag >> 1,
                _ => self.update(*tag >> 1, |flow, cx| {
                    flow.read_notes(cx);
                    flow.watch.expect("the poller has it").0
                }),
            };
        }
    }

    #[inline]
    fn watch_device(&self, events: Events) {
        if events != self.watched.get() {
            self.change_watch(events);
        }
    }

    #[cold]
    fn change_watch(&self, events: Events) {
        if let Some(fd) = self.cx.device.as_ref().and_then(Device::wait_fd) {
            let mut watched = self.watched.get();
            // After an error, the next call tries again.
            let _ = self.poller.change(fd, Token::Datagram, &mut watched, events);
            self.watched.set(watched);
        }
    }

    /// Takes a step towards replacing a jammed device. To the channels that is a reset of their connections.
    ///
    /// It cannot be closed while long messages arrive. So the flows end first, and the device goes once it is quiet.
    #[cold]
    fn renew_device(&mut self, now: Duration) {
        // A slow link jams it too, and would cost one device after another.
        let is_hopeless = self.draining_since.is_some()
            || self.is_broken
            || self.lost_peer_at.is_some_and(|time| now < time + LONG_JAM_TIME)
            || self.cx.device.as_ref().is_some_and(|device| device.has_waited(LONG_JAM_TIME, now));
        if !is_hopeless || self.renewed_at.is_some_and(|time| now < time + RENEWAL_INTERVAL) {
            self.cx.is_jammed = false;
            return;
        }
        for (&key, flow) in &mut self.flows {
            flow.leave_device(&mut self.cx);
            self.active.add(key, flow);
        }
        if self.cx.drained_at < self.heard_at.max(*self.draining_since.get_or_insert(now)) + QUIET_TIME {
            return;
        }
        (self.renewed_at, self.draining_since, self.cx.is_jammed) = (Some(now), None, false);
        self.is_broken = false;
        self.watch_device(Events::NONE);
        match self.cx.device.take().map(Device::renew).transpose() {
            Ok(device) => self.cx.device = device,
            Err(error) => (self.cx.warn)(format!(
                "process {} has lost RDMA ({error}), so its data now goes by TCP",
                self.cx.me
            )),
        }
    }
}

impl Link for Ofi {
    type Stream = Stream;

    /// Waits briefly for the last sends, which no kernel would finish, and closes the device.
    fn finish(&mut self) {
        let start = monotonic_time();
        // Nothing says when an injected message has left.
        let wait = |device: &Device| match device.is_sending() {
            true => LINGER_TIME,
            false if device.has_injected() => LAST_WORDS_TIME,
            false => Duration::ZERO,
        };
        while self.cx.device.as_ref().is_some_and(|device| monotonic_time() < start + wait(device)) {
            self.poll_device(monotonic_time());
            std::thread::yield_now();
        }
        self.watch_device(Events::NONE);
        self.cx.device = None;
    }

    fn connect(&mut self, peer: Process, lane: Lane, connect: Connect) -> io::Result<Stream> {
        let socket = self.cx.tcp.connect(peer, lane, connect)?;
        let may_offer = !matches!(connect, Connect::OnRail(_))
            && self.directory.node_of(peer) != self.directory.node_of(self.cx.me)
            && self.cx.admits(peer);
        Ok(self.add_flow(socket, (peer, lane), Outlet::Hello { may_offer }))
    }

    fn is_open(&mut self, stream: &mut Stream) -> io::Result<bool> {
        self.with_socket(stream, Tcp::is_open)
    }

    fn addresses(&mut self, stream: &mut Stream) -> io::Result<[SocketAddr; 2]> {
        self.with_socket(stream, Tcp::addresses)
    }

    fn listen(&mut self, is_wanted: bool) -> io::Result<()> {
        self.cx.tcp.listen(is_wanted)
    }

    fn accept(&mut self) -> io::Result<Stream> {
        self.cx.tcp.accept().map(Stream::Unknown)
    }

    fn turn_away(&mut self) -> io::Result<()> {
        self.cx.tcp.turn_away()
    }

    fn identify(&mut self, stream: Stream, peer: Process, lane: Lane) -> Stream {
        let Stream::Unknown(socket) = stream else { return stream };
        let socket = self.cx.tcp.identify(socket, peer, lane);
        self.add_flow(socket, (peer, lane), Outlet::Undecided { has_offered: false })
    }

    #[inline]
    fn write(&mut self, stream: &mut Stream, parts: &[IoSlice]) -> io::Result<usize> {
        match stream {
            Stream::Unknown(socket) => self.cx.tcp.write(socket, parts),
            Stream::Flow(key) => self.update(*key, |flow, cx| match flow.outlet {
                Outlet::Hello { may_offer } => flow.write_hello(cx, parts, may_offer),
                Outlet::Tcp => cx.tcp.write(&mut flow.socket, parts),
                _ => flow.write(cx, parts, None),
            }),
        }
    }

    #[inline]
    fn write_frame(&mut self, stream: &mut Stream, prefix: &[u8], payload: Span) -> io::Result<usize> {
        match stream {
            Stream::Unknown(socket) => self.cx.tcp.write_frame(socket, prefix, payload),
            Stream::Flow(key) => self.update(*key, |flow, cx| match flow.outlet {
                Outlet::Tcp => cx.tcp.write_frame(&mut flow.socket, prefix, payload),
                _ => flow.write(cx, &[IoSlice::new(prefix)], Some(payload)),
            }),
        }
    }

    #[inline]
    fn read(&mut self, stream: &mut Stream, room: Span) -> io::Result<usize> {
        match stream {
            Stream::Unknown(socket) => self.cx.tcp.read(socket, room),
            Stream::Flow(key) => match self.flow(*key) {
                (flow, cx) if flow.reads_tcp && !flow.needs_polling() => cx.tcp.read(&mut flow.socket, room),
                (flow, cx) => flow.read(cx, room, None),
            },
        }
    }

    #[inline]
    fn read_and_sum(&mut self, stream: &mut Stream, room: Span, sum: &mut u32) -> io::Result<usize> {
        if let Stream::Flow(key) = stream
            && let (flow, cx) = self.flow(*key)
            && !flow.reads_tcp
        {
            return flow.read(cx, room, Some(sum));
        }
        self.read(stream, room).inspect(|&bytes| room.extend_sum(sum, bytes))
    }

    fn receipt(&mut self, stream: &mut Stream) -> Receipt {
        match stream {
            Stream::Unknown(socket) => self.cx.tcp.receipt(socket),
            Stream::Flow(key) => self.update(*key, Flow::receipt),
        }
    }

    fn round_trip(&mut self, stream: &mut Stream) -> Option<Duration> {
        self.with_socket(stream, Tcp::round_trip)
    }

    fn average_round_trip(&mut self, stream: &mut Stream) -> Option<Duration> {
        self.with_socket(stream, Tcp::average_round_trip)
    }

    /// The provider repairs its own losses, so a channel needs no timer for them.
    fn usual_round_trip(&mut self, stream: &mut Stream) -> Option<Duration> {
        self.is_plain(stream).then(|| self.with_socket(stream, Tcp::usual_round_trip))?
    }

    fn lost_packets(&mut self, stream: &mut Stream) -> u32 {
        self.with_socket(stream, Tcp::lost_packets)
    }

    fn mtu(&self) -> Option<usize> {
        self.cx.tcp.mtu()
    }

    fn is_sending(&self) -> bool {
        self.cx.sends[Lane::Bulk as usize] > 0
    }

    fn has_rdma(&self) -> bool {
        true
    }

    fn decline_rdma(&mut self, stream: &mut Stream) {
        if let Stream::Flow(key) = stream
            && let Outlet::Hello { may_offer } = &mut self.flow(*key).0.outlet
        {
            *may_offer = false;
        }
    }

    fn polls_in_kernel(&self) -> bool {
        self.cx.device.as_ref().is_none_or(Device::is_in_kernel)
    }

    fn can_wake(&self) -> bool {
        self.cx.device.as_ref().is_none_or(|device| device.wait_fd().is_some())
    }

    fn rdma_bytes(&self) -> u64 {
        self.cx.sent_bytes
    }

    fn rdma_error(&self) -> Option<String> {
        Some(self.cx.device.as_ref()?.latest_error()?.to_string())
    }

    fn note_lost_peer(&mut self, peer: Process) {
        self.cx.peers.remove(&peer);
        self.lost_peer_at = Some(monotonic_time());
    }

    fn extra_files(&self) -> u64 {
        self.cx.device.as_ref().and_then(|it| provider::file_share(it.provider())).unwrap_or(0)
    }

    fn close(&mut self, stream: Stream, ending: Ending) {
        match stream {
            Stream::Unknown(socket) => self.cx.tcp.close(socket, ending),
            Stream::Flow(key) => {
                self.flows.remove(&key).expect("it is closed once").close(&mut self.cx, ending);
            }
        }
    }

    fn send_datagram(&mut self, beside: &mut Stream, peer: Process, datagram: &[u8]) -> bool {
        self.is_plain(beside)
            && self.with_socket(beside, |tcp, socket| tcp.send_datagram(socket, peer, datagram))
    }

    fn send_datagram_to(&mut self, peer: Process, datagram: &[u8]) -> bool {
        self.cx.tcp.send_datagram_to(peer, datagram)
    }

    fn read_datagram(&mut self, room: &mut [u8]) -> Option<usize> {
        self.cx.tcp.read_datagram(room)
    }

    #[inline]
    fn watch(&mut self, stream: &mut Stream, tag: u64, interest: Interest) -> io::Result<()> {
        match stream {
            Stream::Unknown(socket) => self.cx.tcp.watch(socket, tag << 1, interest),
            Stream::Flow(key) => self.update(*key, |flow, cx| {
                let is_unchanged = flow.watch.replace((tag, interest)) == Some((tag, interest));
                if is_unchanged { Ok(()) } else { flow.watch_socket(cx) }
            }),
        }
    }

    fn poll(&mut self, ready: &mut Vec<Token>) {
        self.poll_at(monotonic_time(), ready);
    }

    #[inline]
    fn poll_at(&mut self, now: Duration, ready: &mut Vec<Token>) {
        // Messages come first, so that the answer to a query counts them.
        self.poll_device(now);
        if self.cx.tcp_flows > 0 || now >= self.sockets_polled_at.get() + SOCKET_INTERVAL {
            self.sockets_polled_at.set(now);
            self.poll_sockets(ready);
            if now >= self.events_read_at + EVENT_INTERVAL {
                self.events_read_at = now;
                self.is_broken = self.cx.device.as_mut().is_some_and(Device::read_events);
                self.cx.is_jammed |= self.is_broken;
            }
        }
        if self.cx.is_jammed {
            self.renew_device(now);
        }
        self.has_urgent_flows = false;
        self.active.0.retain(|key| {
            let Some(flow) = self.flows.get_mut(key) else { return false };
            ready.extend(flow.token(self.cx.device.as_ref(), self.cx.drained_at));
            self.has_urgent_flows |= flow.watch.is_some_and(|(_, interest)| interest.is_urgent);
            flow.is_listed = flow.is_active();
            flow.is_listed
        });
        if self.has_urgent_flows
            && let Some(device) = &self.cx.device
        {
            // The caller may go back to computing with a handshake half done. Whatever the provider has now, the next poll finds.
            device.may_sleep();
        }
        self.watch_device(if self.has_urgent_flows { Events::READ } else { Events::NONE });
    }

    /// A thread asks this before it sleeps, so this is where the provider is told to wake it.
    fn next_due(&self) -> Option<Duration> {
        let (device, now) = (self.cx.device.as_ref(), monotonic_time());
        let flows = || self.active.0.iter().filter_map(|key| self.flows.get(key));
        self.sockets_polled_at.set(Duration::ZERO);
        let is_ready =
            |flow: &Flow| flow.has_bytes() || !flow.needs_polling() && flow.token(device, now).is_some();
        if flows().any(|flow| is_ready(flow)) || device.is_some_and(|device| !device.may_sleep()) {
            return Some(Duration::ZERO);
        }
        self.watch_device(if self.has_urgent_flows { Events::READ } else { Events::FRAMES });
        // Some providers repeat a lost packet only when they are polled.
        let is_unannounced = self.cx.is_jammed
            || flows().any(|flow| flow.needs_polling())
            || device.is_some_and(|device| {
                device.is_sending() || device.wait_fd().is_none() && !self.flows.is_empty()
            });
        let idle = if self.cx.has_worked { Duration::ZERO } else { now - self.worked_at };
        is_unannounced.then(|| (idle / 4).clamp(SHORTEST_SLEEP, LONGEST_SLEEP))
    }
}
