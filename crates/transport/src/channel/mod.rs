//! Frames between two processes, exactly once and in order, over connections that come and go.
//!
//! A *channel* is a peer and a lane. It numbers its frames and keeps each until the peer acknowledges it, so
//! its connection, which is used both ways, is disposable. If that is reset, damaged or stuck, the end that
//! has frames opens another and sends them again, by a [detour](detours) if the link itself is at fault. A channel never gives up, and knows nothing of life or
//! death: it only says when its frames have made no progress for a long time. docs/design/channels.md has the
//! protocol.
//!
//! All I/O goes through a [`Link`] and all time through a [`Clock`], so the tests run it in a seeded world.

mod accept;
mod batch;
mod budget;
mod bundle;
mod calm;
mod connect_limit;
mod connection;
mod datagram;
pub mod deframer;
mod detours;
mod forwarding;
pub mod handshake;
mod in_place;
mod intake;
pub mod limits;
mod link_tests;
mod loss_timer;
mod merging;
mod outbox;
mod path;
mod port;
mod reach;
pub mod record;
mod relay;
mod replay_window;
mod state;
mod table;
#[cfg(test)]
mod tests;
mod timers;
mod trial;
mod turns;
mod watchdog;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;
use std::{io, mem};

use rustc_hash::FxHashMap;
use shoal_os::Region;
use shoal_plan::Lane;
use shoal_wire::{At, BrokenLink, CommId, Event, Header, PeerMap, Process, Sources, Transfer};

use self::accept::PendingAccept;
use self::batch::Batches;
use self::budget::Budget;
use self::bundle::Bundles;
pub use self::bundle::{DESK_BYTES, is_bundle};
use self::connect_limit::ConnectLimit;
use self::datagram::Cipher;
pub(crate) use self::datagram::job_tag;
use self::deframer::{Pool, Record};
use self::detours::Detours;
use self::forwarding::Forwarding;
pub use self::in_place::PostedReceive;
use self::in_place::PostedReceives;
use self::intake::Intake;
use self::limits::{Caps, DATAGRAM_BATCH, DATAGRAM_STREAK};
use self::link_tests::{LinkTests, SharedTests};
use self::loss_timer::LossClock;
pub use self::loss_timer::Losses;
use self::merging::{Run, may_be_merged};
use self::outbox::Store;
pub use self::path::Path;
use self::path::SharedAdvice;
use self::port::Port;
pub use self::reach::Reach;
use self::relay::Tunnels;
use self::replay_window::ReplayWindow;
use self::state::{Channel, Summary, Writing};
use self::table::ConnectionCounts;
use self::timers::Pauses;
use self::turns::Turns;
use crate::directory::{Directory, Secret};
use crate::link::{Clock, DATAGRAM_BYTES, Link, Span, Token};

const LANES: [Lane; 2] = [Lane::Small, Lane::Bulk];

/// The low two bits of a stream's tag are its channel's lane, or one of these.
const PENDING_ACCEPT_TAG: u64 = 2;
const DETOUR_TAG: u64 = 3;

/// The tag of the trial or the tunnel that has this number.
fn detour_tag(number: u64) -> u64 {
    number << 2 | DETOUR_TAG
}

/// Which channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Route {
    /// The process at its other end.
    pub peer: Process,
    /// Its lane.
    pub lane: Lane,
}

impl Route {
    fn tag(self) -> u64 {
        (self.peer as u64) << 2 | self.lane as u64
    }
}

/// What channels have to tell.
pub enum Arrival {
    /// The next frame of a channel, intact.
    Frame(Route, Record),
    /// The next frame of a channel, intact and in the buffer of its posted receive.
    Received(Transfer, Header),
    /// A frame that was sent in place no longer needs its source.
    Sent(Transfer),
    /// Frames have made no progress for [`LINK_TIMEOUT`](limits::LINK_TIMEOUT). It is repeated while that lasts.
    Broken {
        /// Whom the frames are for.
        peer: Process,
        /// The communicators of the frames that are that old.
        comms: Vec<CommId>,
        /// Whether a connection has ended in damage meanwhile.
        is_damaged: bool,
    },
}

impl From<Arrival> for Event<Region> {
    #[inline]
    fn from(arrival: Arrival) -> Self {
        match arrival {
            Arrival::Frame(Route { peer, lane }, Record { prefix, buffer, offset }) => {
                let payload = (Arc::unwrap_or_clone(buffer), offset);
                Self::Frame { from: peer, lane, header: prefix.header, payload }
            }
            Arrival::Received(transfer, header) => Self::Received(transfer, header),
            Arrival::Sent(transfer) => Self::Sent(transfer),
            Arrival::Broken { peer, comms, is_damaged } => Self::Broken { peer, comms, is_damaged },
        }
    }
}

/// What all of a process's channels share.
struct Context<L, C> {
    link: L,
    clock: C,
    me: Process,
    directory: Arc<Directory>,
    secret: Secret,
    inbox: VecDeque<Arrival>,
    pool: Pool,
    posted: PostedReceives,
    store: Store,
    /// The process's running time, as of the last tick.
    running: Duration,
    /// The clock by which connections are retired.
    uses: u64,
    /// Whether a connect has found no file free, and the table has yet to hear of it.
    lacks_files: bool,
    loss_clock: LossClock,
    losses: Losses,
    cipher: Cipher,
    /// Where a datagram is made or read.
    datagram_room: Vec<u8>,
    /// `None` until the node's memory for them has been given.
    bundles: Option<Box<Bundles>>,
    /// Whether the small lane's latest frame was a datagram, so that the next is likely to be one.
    expects_datagram: bool,
    /// The serial number of the last trial to each listener.
    trial_serials: FxHashMap<Process, u32>,
    /// The advice for channels within this node, which stays direct.
    local_path: AtomicU64,
}

impl<L, C> Context<L, C> {
    fn connect_limit(&self, route: Route) -> ConnectLimit<'_> {
        ConnectLimit(self.directory.connect_limits(route.peer)[0])
    }

    fn port(&self, process: Process) -> Port<'_> {
        Port(self.directory.traffic(process)[0])
    }

    fn budget(&self, peer: Process) -> Budget<'_> {
        Budget([self.me, peer].map(|end| self.directory.traffic(end)[1]))
    }

    /// Whether `peer` is on this node. Only [envelopes](forwarding) go to such a process.
    fn is_local(&self, peer: Process) -> bool {
        self.directory.node_of(peer) == self.directory.node_of(self.me)
    }

    fn advice(&self, peer: Process) -> SharedAdvice<'_> {
        if self.is_local(peer) {
            return SharedAdvice(&self.local_path);
        }
        SharedAdvice(self.directory.path_word(self.directory.node_of(peer)))
    }

    fn reach(&self) -> Reach<'_> {
        Reach::of(&self.directory, self.directory.node_of(self.me))
    }

    fn tests(&self, peer: Process) -> SharedTests<'_> {
        self.reach().tests(peer)
    }

    fn node_connect_limit(&self, route: Route) -> ConnectLimit<'_> {
        ConnectLimit(self.directory.connect_limits(route.peer)[1])
    }
}

impl<L, C: Clock> Context<L, C> {
    fn has_busy_port(&self, process: Process) -> bool {
        self.port(process).calm(self.clock.now()) < limits::FLOW_MEMORY
    }

    /// Whether only some connects to the peer's node are answered, and no queue explains that.
    fn has_patchy_ports(&self, route: Route) -> bool {
        self.node_connect_limit(route).is_patchy() && !self.has_busy_port(route.peer)
    }
}

/// All the channels of one process.
pub struct Channels<L: Link, C> {
    cx: Context<L, C>,
    /// The channels that have a stream or a frame. They are boxed, since a table that churns is mostly empty,
    /// and never shrinks.
    channels: FxHashMap<Route, Box<Channel<L::Stream>>>,
    /// What is remembered of all other channels, by lane.
    summaries: [PeerMap<Summary>; 2],
    forgotten: PeerMap<bool>,
    ready: Vec<Token>,
    turns: Turns,
    intake: Intake,
    batches: Batches,
    run: Option<Run>,
    forwarding: Forwarding,
    acks_due: Vec<Route>,
    /// How many more datagrams may be read before the next `gather`.
    datagrams_due: usize,
    /// How many gathers in a row have not polled the link. While streams are busy it stays at its limit.
    datagram_streak: u32,
    /// How many datagrams have been read without asking since the last gather from all sources.
    unasked_datagrams: u32,
    /// Whether the link announces datagrams. It must before any thread sleeps.
    are_datagrams_announced: bool,

    caps: Caps,
    counts: ConnectionCounts,
    connect_queue: VecDeque<Route>,
    is_allotting: bool,
    is_listening: bool,
    /// Whether the link has failed to listen again after it turned its callers away.
    is_deaf: bool,
    /// How many connections there were when the files ran out. The table holds no more until the next tick.
    shortage: Option<usize>,
    /// Who is told of detours, and once if the files have run out and no connection can make way.
    pub(crate) warn: Option<fn(String)>,
    has_warned_of_files: bool,
    /// In order of arrival.
    pending_accepts: BTreeMap<u64, PendingAccept<L::Stream>>,
    accepts: u64,
    /// By initiator.
    answered_trials: FxHashMap<Process, ReplayWindow>,
    detours: Detours<L::Stream>,
    tunnels: Tunnels<L::Stream>,
    link_tests: LinkTests,

    /// The channels that ticks visit. The rest are dormant.
    awake: BTreeSet<Route>,
    /// Whether frames are read without a tick to see to that.
    is_watched: bool,
    last_tick: Duration,
    next_tick: Option<Duration>,
    is_ticking_often: bool,
    pauses: Pauses,
    standbys_due: BTreeSet<(Duration, Route)>,
    dice: u64,
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// No connections yet.
    pub fn new(
        link: L,
        clock: C,
        me: Process,
        directory: Arc<Directory>,
        secret: Secret,
        caps: Caps,
    ) -> io::Result<Self> {
        Self::with_pool(link, clock, me, directory, secret, caps, Pool::stocked())
    }

    /// Like [`new`](Self::new), with receive buffers from `pool`.
    pub fn with_pool(
        mut link: L,
        clock: C,
        me: Process,
        directory: Arc<Directory>,
        secret: Secret,
        caps: Caps,
        pool: Pool,
    ) -> io::Result<Self> {
        link.listen(true)?;
        let (inbox, store, running, uses) = Default::default();
        Ok(Self {
            detours: Detours::new(me, link.mtu()),
            tunnels: Tunnels::new(),
            link_tests: LinkTests::default(),
            cx: Context {
                loss_clock: LossClock::default(),
                losses: Losses::default(),
                cipher: Cipher::new(&secret, me)?,
                datagram_room: vec![0; DATAGRAM_BYTES],
                bundles: None,
                expects_datagram: false,
                trial_serials: FxHashMap::default(),
                local_path: AtomicU64::new(0),
                link,
                clock,
                me,
                directory,
                secret,
                inbox,
                pool,
                posted: PostedReceives::default(),
                store,
                running,
                uses,
                lacks_files: false,
            },
            channels: FxHashMap::default(),
            summaries: Default::default(),
            forgotten: PeerMap::default(),
            ready: Vec::new(),
            turns: Turns::default(),
            intake: Intake::default(),
            batches: Batches::default(),
            run: None,
            forwarding: Forwarding::default(),
            acks_due: Vec::new(),
            datagrams_due: 0,
            datagram_streak: 0,
            unasked_datagrams: 0,
            are_datagrams_announced: true,
            caps,
            counts: ConnectionCounts::default(),
            connect_queue: VecDeque::new(),
            is_allotting: false,
            is_listening: true,
            is_deaf: false,
            shortage: None,
            warn: None,
            has_warned_of_files: false,
            pending_accepts: BTreeMap::new(),
            accepts: 0,
            answered_trials: FxHashMap::default(),
            awake: BTreeSet::new(),
            is_watched: false,
            last_tick: Duration::ZERO,
            next_tick: None,
            is_ticking_often: false,
            pauses: Pauses::default(),
            standbys_due: BTreeSet::new(),
            dice: (me as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15),
        })
    }

    /// Sends a frame, after all earlier ones on its channel, and keeps it until it is acknowledged.
    #[inline]
    pub fn send(&mut self, route: Route, header: &Header, payload: Span) {
        if self.try_hold_answer(route, header, payload) {
            return;
        }
        if may_be_merged(route, header) {
            self.send_in_run(route, header, payload);
        } else {
            self.send_from(route, header, payload, None);
        }
    }

    /// Sends a frame. Returns whether `source` is kept in place of a copy.
    #[inline]
    fn send_from(
        &mut self,
        route: Route,
        header: &Header,
        payload: Span,
        source: Option<(Transfer, At<Region>)>,
    ) -> bool {
        self.end_run();
        self.make_way(route);
        self.update_or_open(route, |channel, cx| channel.send(cx, header, payload, source, Writing::Now))
            == Some(true)
    }

    /// Like [`update`](Self::update), for a channel that need not be in the table. `None` if its peer is forgotten.
    #[inline]
    fn update_or_open<T>(
        &mut self,
        route: Route,
        mut act: impl FnMut(&mut Channel<L::Stream>, &mut Context<L, C>) -> T,
    ) -> Option<T> {
        let outcome = self.update(route, &mut act);
        if outcome.is_some() || self.forgotten.get(route.peer) {
            return outcome;
        }
        self.open(route);
        self.update(route, act)
    }

    /// Puts a channel in the table. The next [`update`](Self::update) takes it out again if it has no need to be there.
    fn open(&mut self, route: Route) {
        let summary = self.summaries[route.lane as usize].get(route.peer);
        self.channels.entry(route).or_insert_with(|| Box::new(Channel::new(route, summary)));
        if self.channels.len() >= self.caps.connections {
            self.cx.directory.note_overflowing(self.cx.me);
        }
    }

    /// What its streams go by.
    pub fn link(&self) -> &L {
        &self.cx.link
    }

    /// Whether earlier frames have yet to be written, or too many to be acknowledged.
    #[inline]
    pub fn is_congested(&self, route: Route) -> bool {
        self.channels.get(&route).is_some_and(|channel| channel.is_congested())
            || route.lane == Lane::Bulk && self.cx.link.has_rdma() && self.counts.fill_rdma_pool()
    }

    /// Whether anything waits that should not be left to the next tick.
    #[inline]
    pub fn has_backlog(&self) -> bool {
        self.counts.backlogs > 0 || !self.acks_due.is_empty()
    }

    /// See [`Network::needs_driving`](crate::net::Network::needs_driving).
    #[inline]
    pub fn needs_driving(&self) -> bool {
        self.has_backlog() || self.cx.link.is_sending()
    }

    /// See [`LinkHealth::is_stuck`](shoal_wire::LinkHealth::is_stuck).
    pub fn is_stuck(&self, peer: Process) -> bool {
        let mut channels = LANES.iter().filter_map(|&lane| self.channels.get(&Route { peer, lane }));
        channels.any(|channel| {
            let comms = channel.outbox.comms_sent_by(Duration::MAX);
            channel.watchdog.waited() >= limits::STANDBY_DELAY
                && comms.iter().any(|&id| id != CommId::STALL_QUERIES)
        })
    }

    /// See [`LinkHealth::longest_stall`](shoal_wire::LinkHealth::longest_stall).
    pub fn longest_stall(&self) -> Option<(BrokenLink, Duration)> {
        let is_in_doubt = |it: &Channel<_>| {
            it.watchdog.doubts_path()
                && !it.outbox.is_empty()
                && !it.is_crowded(&self.cx)
                && !it.has_only_envelopes()
        };
        let channels = self.awake_channels().filter(|it| is_in_doubt(it));
        let doubts = self.link_tests.doubts().filter(|(link, _)| !self.cx.has_busy_port(link.peer));
        let link = |it: &Channel<_>| BrokenLink { peer: it.route.peer, is_damaged: it.watchdog.is_damaged() };
        let stalls = channels.map(|it| (link(it), it.watchdog.stall)).chain(doubts);
        stalls
            .filter(|&(_, stall)| stall < limits::LINK_TIMEOUT)
            .max_by_key(|&(link, stall)| (stall, link.peer))
    }

    /// Drops the frames for a failed process, now and from now on, and takes no more from it.
    pub fn forget(&mut self, peer: Process) {
        *self.forgotten.entry(peer) = true;
        for lane in LANES {
            self.update(Route { peer, lane }, Channel::abandon);
        }
        self.close_tunnels(|process| process == peer);
        self.cx.link.note_lost_peer(peer);
    }

    /// Lets go of the buffers that are kept for reuse.
    pub fn tidy(&mut self) {
        self.cx.pool.tidy();
        self.cx.store.tidy();
    }

    /// Whether the receive buffers that are kept for reuse take more memory than `bytes`.
    #[inline]
    pub fn idles_over(&self, bytes: usize) -> bool {
        self.cx.pool.idles_over(bytes)
    }

    /// Gives back the pages of the receive buffers that are kept for reuse.
    pub fn tidy_receive_buffers(&mut self) {
        self.cx.pool.give_back_pages();
    }

    /// Finds out what there is to do, which takes one poll if that is nothing. Follow it with
    /// [`next_arrival`](Self::next_arrival) until there is none.
    pub fn gather(&mut self) {
        self.gather_from(Sources::All);
    }

    /// Like [`gather`](Self::gather). Short of [`Sources::All`], a process that keeps polling reads a datagram that it
    /// expects without asking first, and leaves the rest to its next call.
    #[inline]
    pub fn gather_from(&mut self, sources: Sources) {
        self.batches.is_answering = false;
        self.send_held();
        self.write_envelopes();
        self.intake.begin_pass(!self.cx.inbox.is_empty());
        if !self.acks_due.is_empty() {
            self.send_acks();
        }
        let was_loss_due = self.cx.loss_clock.is_due();
        let now = self.cx.clock.now();
        let is_polling = self.cx.loss_clock.advance(now) && sources != Sources::All;
        let reads_unasked = is_polling && self.cx.expects_datagram;
        if sources == Sources::All {
            self.announce_datagrams();
        } else if reads_unasked {
            self.help_crew();
            self.datagram_streak += 1;
            // One that has come is handed out at once, unless a flood of them would starve the streams.
            let longest = DATAGRAM_STREAK * if self.read_unasked_datagram() { 2 } else { 1 };
            if self.datagram_streak <= longest {
                return;
            }
        }
        self.turns.renew_budgets();
        let mut ready = mem::take(&mut self.ready);
        self.cx.link.poll_at(now, &mut ready);
        if !(self.are_datagrams_announced || reads_unasked && ready.is_empty()) || self.has_mail() {
            self.datagrams_due = DATAGRAM_BATCH;
        }
        self.datagram_streak =
            if ready.iter().all(|&token| token == Token::Datagram) { 0 } else { DATAGRAM_STREAK };
        // Acknowledgements that have come are read first.
        if was_loss_due || self.cx.loss_clock.is_due() && ready.iter().all(|&token| token == Token::Clock) {
            self.check_loss_timers();
        }
        for token in ready.drain(..) {
            match token {
                Token::Stream(tag) if tag & 3 == PENDING_ACCEPT_TAG => self.advance_pending_accept(tag >> 2),
                Token::Stream(tag) if tag & 3 == DETOUR_TAG => {
                    self.advance_attempt(tag >> 2);
                    self.advance_tunnel(tag >> 2);
                }
                Token::Stream(tag) => {
                    self.turns.join(Route { peer: (tag >> 2) as Process, lane: LANES[tag as usize & 1] });
                }
                Token::Datagram => self.datagrams_due = DATAGRAM_BATCH,
                Token::Listener => self.accept(),
                Token::Clock => self.ring(),
            }
        }
        self.ready = ready;
    }

    /// Leaves the bulk lane's connections until after the next `gather`, once they have moved `bytes`.
    pub fn limit_bulk(&mut self, bytes: usize) {
        self.turns.limit(Lane::Bulk, bytes);
    }

    /// Sends the acknowledgements that no frame has carried since the last `gather`.
    fn send_acks(&mut self) {
        for route in mem::take(&mut self.acks_due) {
            self.update(route, |channel, cx| {
                if channel.is_ack_due {
                    channel.flush(cx);
                    channel.watch(cx);
                }
            });
        }
    }

    /// A connection is read only when the arrivals before it have been taken, so the first frame does not wait for the
    /// rest, and one warm buffer serves them all.
    #[inline]
    pub fn next_arrival(&mut self) -> Option<Arrival> {
        // Every pass over shared memory ends here.
        let is_over = self.intake.is_cut_short
            || !self.has_arrivals() && self.turns.is_empty() && self.datagrams_due == 0;
        if mem::take(&mut self.batches.is_answering) && (is_over || self.cx.inbox.is_empty()) {
            self.send_batches();
        }
        if is_over {
            return None;
        }
        let arrival = self.serve_until_arrival();
        self.batches.is_answering = arrival.is_some();
        if arrival.is_none() {
            self.send_batches();
        }
        arrival
    }

    #[inline]
    fn has_arrivals(&self) -> bool {
        !self.cx.inbox.is_empty() || !self.cx.store.sent.is_empty()
    }

    fn serve_until_arrival(&mut self) -> Option<Arrival> {
        loop {
            match self.cx.inbox.pop_front() {
                Some(Arrival::Frame(route, record)) if record.prefix.header.comm() == CommId::ENVELOPES => {
                    self.take_envelope(route, record);
                    continue;
                }
                Some(Arrival::Frame(route, record)) => {
                    self.intake.note_frame();
                    return Some(self.cx.posted.complete(route, record));
                }
                Some(arrival) => return Some(arrival),
                None => {}
            }
            if let Some(transfer) = self.cx.store.sent.pop_front() {
                return Some(Arrival::Sent(transfer));
            }
            // Before the connections, which may hold their copies, or may have ended since they were sent.
            if self.datagrams_due > 0 {
                self.datagrams_due = if self.read_datagram() { self.datagrams_due - 1 } else { 0 };
                continue;
            }
            let Some(route) = self.turns.next() else {
                self.write_envelopes();
                return None;
            };
            let bytes = self.update(route, Channel::serve).unwrap_or(0);
            self.turns.charge(route, bytes);
        }
    }

    /// How soon there will be something to do that neither the link's descriptors nor the alarm announce.
    pub fn next_due(&self) -> Option<Duration> {
        if !self.has_arrivals()
            && !self.has_mail()
            && self.acks_due.is_empty()
            && (self.batches.is_empty() || self.batches.due.is_some())
            && !self.forwarding.has_unwritten()
        {
            self.cx.link.next_due()
        } else {
            Some(Duration::ZERO)
        }
    }

    #[cfg(test)]
    pub(crate) fn parts(&mut self) -> (&mut L, &mut Caps, Vec<(Route, &L::Stream)>) {
        let streams = self.channels.iter().flat_map(|(&route, channel)| {
            let connection = channel.connection.iter().map(|open| &open.stream);
            connection.chain(&channel.connects).map(move |stream| (route, stream))
        });
        (&mut self.cx.link, &mut self.caps, streams.collect())
    }

    #[cfg(test)]
    pub(crate) fn stop_clock(&mut self) {
        self.cx.clock.set_alarm(None);
    }

    /// How many streams it has accepted, and how many of them are still pending accepts.
    #[cfg(test)]
    pub(crate) fn accepts(&self) -> (u64, usize) {
        (self.accepts, self.pending_accepts.len())
    }

    /// Winds down, for a process that is ending. Call it after each `gather` until it returns true.
    ///
    /// It asks for every frame to be acknowledged. It waits for no peer that refuses connections or whose link is
    /// broken, and once `is_late`, for none whose host has taken all that it will, or that needs a detour: the
    /// relays are ending too.
    pub fn wind_down(&mut self, is_late: bool) -> bool {
        self.send_held();
        self.retire_up_to(usize::MAX);
        let is_over = |channel: &mut Box<Channel<_>>| {
            channel.outbox.is_empty()
                || channel.watchdog.was_refused
                || channel.watchdog.is_broken()
                || is_late && channel.has_only_envelopes()
                || is_late && self.cx.advice(channel.route.peer).get().path.is_relayed()
                || is_late && channel.is_up_to_peer(&mut self.cx.link)
        };
        self.channels.values_mut().all(is_over)
    }

    /// Closes every stream for good. What the link has been given goes on. Returns whether every frame was acknowledged.
    pub fn close(&mut self) -> bool {
        let mut is_complete = true;
        for (_, mut channel) in self.channels.drain() {
            channel.hang_up(&mut self.cx);
            channel.leave_connect_limits(&self.cx);
            is_complete &= channel.outbox.is_empty() || channel.has_only_envelopes();
            *self.forgotten.entry(channel.route.peer) = true;
        }
        (self.counts, self.awake) = Default::default();
        self.close_detours();
        self.cx.link.finish();
        is_complete
    }
}
