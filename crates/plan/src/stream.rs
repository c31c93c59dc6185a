//! Bulk data from node to node, with credit granted by the receiver.
//!
//! A stream goes in rounds. In each, a node sends one *slab* to each of its targets in shifted order: to the
//! next node, then the one after. So at any moment every link has about one sender, and because every pair
//! moves the same fraction of its data in a round, the largest node's link is never idle on uneven layouts.
//!
//! Each slab has a *slab index*, which is the same at both ends. The first few slabs need no credit. Each later slab is
//! granted when the one a window before it has arrived, which bounds the queue at the receiver's switch port whoever
//! the senders are. Slabs are dealt among a node's ranks, so no one core is its limit.
//!
//! Where few nodes all send to each other, [the slabs themselves are the grants](Stream::credited_by_data).

use std::sync::Arc;

use crate::bands::{Bands, Position};
use crate::builder::{AWAIT_RECEIVE, PlanBuilder, await_one, stride};
use crate::hold::Hold;
use crate::{BufferOffset, Layout, Node, Rank, Space, Step, Strand};

/// Enough ranks to saturate all but the fastest links, and few enough to keep their connections warm.
const LEAST_LEADERS: usize = 12;

/// At most one rank in this many is [spared](Stream::sparing_leaders_of_small_calls).
const SPARED_ONE_IN: usize = 8;

/// How many leaders may take turns with each peer of a band. A node needs so many connections to each other node.
const BAND_SPREADS: [usize; 2] = [2, 3];

/// How many windows may be on their way to a rank that does nothing but wait for them. The deeper queue keeps the link
/// busy while a sender is held up for a few milliseconds.
pub(crate) const WIDEST_WINDOWS: usize = 8;

/// The windows among which a rank [chooses](Step::Pace): by how many halves each exceeds the narrowest. That one
/// opens last, so a sleeper that waits for it first is woken once.
pub(crate) const WIDENINGS: [usize; 6] = [0, 1, 2, 3, 5, 8];

/// The same where ranks [queue for their cores](crate::Machine::has_core_queues), and the narrowest is [`QUEUED_WINDOW_SLABS`].
const QUEUED_WIDENINGS: [usize; 9] = [0, 1, 2, 4, 6, 10, 14, 22, 30];
pub(crate) const QUEUED_WINDOW_SLABS: usize = 4;

pub(crate) fn widenings(is_queueing: bool) -> &'static [usize] {
    if is_queueing { &QUEUED_WIDENINGS } else { &WIDENINGS }
}

/// A window that has grown by `widening` halves.
pub(crate) fn widened(window: usize, widening: usize) -> usize {
    window + window * widening / 2
}

/// What a wider window may make one rank keep of slabs that come before their turn.
const SET_ASIDE_BYTES: usize = 2 << 20;

/// How far packing may run ahead of the link, so that a rank that is briefly away stalls nobody.
pub(crate) const RING_WINDOWS: usize = 2 * WIDEST_WINDOWS;

/// With fewer rounds of credit, a node would often wait for a peer that is only a little behind.
const LEAST_CREDIT_ROUNDS: usize = 2;

/// The strands that a stream adds to a plan.
pub(crate) const STREAM_STRANDS: usize = 3;

/// One message of a stream.
#[derive(Clone, Copy)]
pub(crate) struct Slab {
    pub from: Node,
    pub to: Node,
    pub round: usize,
    pub slab_index: usize,
}

/// What an algorithm puts on a stream.
pub(crate) trait SlabSource: Send + Sync + 'static {
    /// The size of a slab. An empty one is not sent.
    fn bytes(&self, slab: Slab) -> usize;

    /// Appends the steps after which an outgoing slab is ready, and returns where it is.
    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset;

    /// Appends the steps after which there is room for an incoming slab, and returns where.
    fn receive_slot(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset;
}

/// The shape of a stream, as one node sees it.
#[derive(Clone)]
pub(crate) struct Stream {
    layout: Arc<Layout>,
    node: Node,
    local: usize,
    rounds: usize,
    bands: Bands,
    window_slabs: usize,
    /// The window of a rank that has no other traffic.
    widest_slabs: usize,
    /// How many leaders take turns with one pair of nodes.
    spread: usize,
    /// Whether each pair of nodes [goes round](Self::rotating) all their ranks instead.
    rotates: bool,
    spares_first_ranks: bool,
    /// The most leaders, which are a node's last ranks.
    most_leaders: usize,
    /// Whether [every rank](Self::carried_by_all) has a slab for every other node.
    is_carried_by_all: bool,
    posts_ahead: bool,
    /// Whether its ranks [queue for their cores](Self::queueing).
    is_queueing: bool,
    /// From one target to the next.
    stride: usize,
    /// A slab [is the credit](Self::credited_by_data) for the one that goes the other way so many rounds later.
    credit_rounds: Option<usize>,
    hold: Hold,
    /// The distances to this node's targets and from its sources, ascending.
    target_shifts: Arc<[usize]>,
    source_shifts: Arc<[usize]>,
    /// The number of the first of its strands. It also serves as the tag.
    first_strand: usize,
}

/// The parameters of a stream, which are the same on every node.
pub(crate) struct Schedule {
    pub rounds: usize,
    /// How many slabs may be on their way to one node.
    pub window_slabs: usize,
    /// How many sources the busiest receiver has.
    pub sources: usize,
    pub first_strand: usize,
}

/// How many ranks of a node share a stream with so many peers.
pub(crate) fn leaders(locals: usize, peers: usize) -> usize {
    locals.min(peers.max(LEAST_LEADERS))
}

/// How many of a node's first ranks may be [spared](Stream::sparing_leaders_of_small_calls).
fn spared(locals: usize) -> usize {
    locals.saturating_sub(LEAST_LEADERS).min(locals / SPARED_ONE_IN)
}

impl Stream {
    /// `flows` says whether one node sends to another at all.
    pub fn new(builder: &PlanBuilder, schedule: Schedule, flows: impl Fn(Node, Node) -> bool) -> Self {
        let (nodes, node, sources) = (builder.layout.nodes(), builder.node, schedule.sources.max(1));
        let window_slabs = (schedule.window_slabs.max(1) * (nodes - 1)).div_ceil(sources);
        // Data that is passed on to or from a root must not queue behind data that has only set out.
        let windows = if builder.call.collective.root().is_some() { 1 } else { WIDEST_WINDOWS };
        Self {
            layout: builder.layout.clone(),
            node,
            local: builder.local,
            rounds: schedule.rounds,
            bands: Bands::whole(nodes - 1, schedule.rounds),
            window_slabs,
            widest_slabs: windows * window_slabs,
            spread: leaders(builder.layout.most_locals(), sources).div_ceil(sources),
            spares_first_ranks: false,
            most_leaders: usize::MAX,
            is_carried_by_all: false,
            posts_ahead: false,
            is_queueing: false,
            stride: 1,
            credit_rounds: None,
            rotates: false,
            hold: Hold::default(),
            target_shifts: (1..nodes).filter(|shift| flows(node, (node + shift) % nodes)).collect(),
            source_shifts: (1..nodes).filter(|shift| flows((node + nodes - shift) % nodes, node)).collect(),
            first_strand: schedule.first_strand,
        }
    }

    /// Has a stream between all pairs of nodes go in [bands](crate::bands), in which each of the leaders has one peer.
    /// [`outgoing`](Self::outgoing) and [`incoming`](Self::incoming) then count the rounds of all bands.
    ///
    /// A small call of two hops has about as many leaders as the root of the number of nodes. All of those are spared, provided that
    /// so many `carriers` are left.
    pub fn in_bands(self, carriers: usize) -> Self {
        let locals = self.layout.most_locals();
        let free = locals - self.peers().isqrt().min(locals.saturating_sub(carriers)).max(spared(locals));
        // A band's width is even, and a leader with two peers would hold all the others back.
        let width = |spread: usize| (free / spread / 2 * 2).max(2);
        let spread = BAND_SPREADS.into_iter().min_by_key(|&spread| free.abs_diff(spread * width(spread)));
        let spread = spread.expect("there are some");
        let (bands, most_leaders) = (self.bands.narrowed(width(spread)), spread * width(spread));
        Self { bands, spread, most_leaders, ..self.sparing_leaders_of_small_calls() }
    }

    /// Keeps the first ranks of a large node off the sockets. They lead small calls, each hop of which would otherwise
    /// wait for a slab to be written.
    pub fn sparing_leaders_of_small_calls(self) -> Self {
        Self { spares_first_ranks: true, ..self }
    }

    /// Deals the slabs of a stream between all pairs of nodes to at least so many ranks, if a node has them.
    pub fn among(self, ranks: usize) -> Self {
        let spread = ranks.min(self.layout.most_locals()).div_ceil(self.peers().max(1));
        Self { spread: self.spread.max(spread), ..self }
    }

    /// Has a node's ranks take turns with each pair of nodes: a slab's leader is its [turn](Self::turn), modulo their number.
    pub fn carried_by_all(self) -> Self {
        Self { is_carried_by_all: true, ..self }
    }

    /// Among a few small nodes, moves each pair to the next rank in each round. Otherwise one of four ranks would carry two
    /// of five peers throughout.
    pub fn rotating(self) -> Self {
        Self { rotates: self.layout.most_locals().max(self.peers()) <= LEAST_LEADERS, ..self }
    }

    /// Posts each receive as soon as its slot is free, and grants credit only then. So a slab that overtakes others still goes
    /// straight to its slot. The ring should be as deep as the widest window.
    pub fn posting_ahead(self) -> Self {
        Self { posts_ahead: true, ..self }
    }

    /// For a stream that [posts ahead](Self::posting_ahead) into a ring of `depth`, among ranks that queue for their cores. The
    /// engine finds the window by [timing](Step::Milestone) the stream, and a leader waits first for what comes last, so that it
    /// is woken once. So many `leaders` share the slabs.
    ///
    /// Each target is far from the last few. Nodes in a row share a host, and one that is late would otherwise hold up whole
    /// windows, and not a slab of each. The stream must be between all pairs of nodes.
    pub fn queueing(self, depth: usize, leaders: usize) -> Self {
        let spread = leaders.div_ceil(self.peers().max(1));
        let stride = stride(self.layout.nodes());
        Self { is_queueing: true, stride, widest_slabs: depth, most_leaders: leaders, spread, ..self }
    }

    /// For a stream that [posts ahead](Self::posting_ahead) between all pairs of nodes, into a ring of `depth`. If half of that holds
    /// a few rounds, a node sends a slab only once it has room for the one that comes back so many rounds later. The slab is then
    /// that one's grant. Both take the same connection, so it is the acknowledgement too.
    pub fn credited_by_data(self, depth: usize) -> Self {
        // Where ranks queue, a quarter of the ring waits to be unpacked.
        let rounds =
            self.widest_slabs.min(depth / if self.is_queueing { 3 } else { 2 }) / self.bands.widest();
        Self { credit_rounds: (rounds >= LEAST_CREDIT_ROUNDS).then_some(rounds), ..self }
    }

    /// Lets the slots of a ring of `depth` [serve as the copies](Hold) for sending again.
    pub fn holding_slots(self, depth: usize) -> Self {
        // The rest of the ring is how far other slabs can get ahead of one whose receiver is late.
        let is_brief = self.is_queueing && depth < self.slab_count();
        Self { hold: Hold::new(if is_brief { depth / 2 } else { depth }, self.slab_count()), ..self }
    }

    /// Numbers the slabs of a pair of nodes, as their rounds do. But each pair starts at another number, so that slabs whose
    /// indices are close have different ranks to carry, pack or unpack them.
    pub fn turn(&self, slab: Slab) -> usize {
        let Position { band, round, place } = self.bands.position(slab.slab_index);
        let gap = self.layout.most_locals().min(self.rounds).div_ceil(self.bands.width_of(band));
        (round + place * gap) % self.rounds
    }

    /// The number of slab indices, whether or not this node has a slab at each.
    pub fn slab_count(&self) -> usize {
        self.rounds * self.peers()
    }

    pub fn outgoing_at(&self, slab_index: usize) -> Slab {
        let (round, shift) = self.round_and_shift(slab_index);
        Slab { from: self.node, to: (self.node + shift) % self.layout.nodes(), round, slab_index }
    }

    pub fn incoming_at(&self, slab_index: usize) -> Slab {
        let ((round, shift), nodes) = (self.round_and_shift(slab_index), self.layout.nodes());
        Slab { from: (self.node + nodes - shift) % nodes, to: self.node, round, slab_index }
    }

    pub fn outgoing(&self, round: usize) -> impl Iterator<Item = Slab> {
        self.slab_indices(round, &self.target_shifts).map(|slab_index| self.outgoing_at(slab_index))
    }

    pub fn incoming(&self, round: usize) -> impl Iterator<Item = Slab> {
        self.slab_indices(round, &self.source_shifts).map(|slab_index| self.incoming_at(slab_index))
    }

    fn round_and_shift(&self, slab_index: usize) -> (usize, usize) {
        let position = self.bands.position(slab_index);
        (position.round, self.bands.shift(position) * self.stride % self.layout.nodes())
    }

    /// The slabs of a round that this node has, given the `shifts` of its peers. With several bands it has all.
    fn slab_indices(&self, round: usize, shifts: &[usize]) -> impl Iterator<Item = usize> {
        let (band, round) =
            if self.bands.count() > 1 { (round / self.rounds, round % self.rounds) } else { (0, round) };
        let first = self.bands.slab_index(Position { band, round, place: 0 });
        shifts.iter().take(self.bands.width_of(band)).map(move |shift| first + shift - 1)
    }

    /// Waits until an outgoing slab's memory may be used again.
    pub fn await_sent(&self, slab: Slab) -> Step {
        let leader = self.leader(self.node, slab);
        let releasing = self
            .hold
            .releasing(slab.slab_index, |slab_index| self.leader(self.node, self.outgoing_at(slab_index)));
        await_one(leader, self.first_strand, releasing + 1)
    }

    /// Keeps outgoing slabs in order, but for those of so many `writers`. Out of order, two nodes send to one at once.
    pub fn pace_behind(&self, slab: Slab, writers: usize) -> impl Iterator<Item = Step> {
        WIDENINGS.into_iter().filter(|_| !self.is_queueing).filter_map(move |widening| {
            // Among few nodes a burst goes round all the peers, so its order hardly matters.
            let burst_slabs =
                self.credit_rounds.map_or(0, |_| widened(self.window_slabs, widening) - self.window_slabs);
            let earlier =
                self.outgoing_at(slab.slab_index.checked_sub(widened(writers, widening).max(burst_slabs))?);
            Some(self.pace(earlier, self.first_strand, widening))
        })
    }

    fn pace(&self, slab: Slab, strand: usize, widening: usize) -> Step {
        Step::Pace { local: self.leader(self.node, slab), strand, mark: slab.slab_index + 1, widening }
    }

    /// Waits until an incoming slab is in its receive slot.
    pub fn await_received(&self, slab: Slab) -> Step {
        await_one(self.leader(self.node, slab), self.first_strand + 1, slab.slab_index + 1)
    }

    /// This rank's sending, receiving and granting.
    pub fn strands(&self, slab_source: Arc<impl SlabSource>) -> [Strand; STREAM_STRANDS] {
        type Write = fn(&Stream, &dyn SlabSource, usize, &mut Vec<Step>);
        let [send, receive, grant] = [Self::send as Write, Self::receive, Self::grant].map(|write| {
            let (stream, slab_source) = (self.clone(), slab_source.clone());
            let rounds = self.bands.count() * self.rounds;
            Strand::repeat(rounds, move |round, steps| {
                steps.extend(
                    (stream.is_queueing && round == 0).then_some(Step::Milestone { windows_per_mille: 0 }),
                );
                write(&stream, &*slab_source, round, steps)
            })
        });
        let send = self.hold.apply(send);
        [send, receive, if self.posts_ahead { grant.posting_for(self.first_strand + 1) } else { grant }]
    }

    fn send(&self, slab_source: &dyn SlabSource, round: usize, steps: &mut Vec<Step>) {
        for slab in self.outgoing(round).filter(|&slab| self.leads(slab)) {
            let (to, bytes) = (self.rank_on(slab.to, slab), slab_source.bytes(slab));
            let (start, from) = (steps.len(), slab_source.load(slab, steps));
            let loading_steps = steps.len() - start;
            if bytes > 0 {
                steps.extend(self.credited_by(slab_source, slab).map(|later| self.await_posted(later)));
                if let Some(credit) = self.credit_for(slab_source, slab) {
                    steps.push(self.await_received(credit));
                } else if slab.slab_index >= self.window_slabs {
                    steps.extend([
                        Step::PostReceive { from: to, tag: self.grant_tag(), to: from, bytes: 0 },
                        AWAIT_RECEIVE,
                    ]);
                }
                if self.credit_rounds.is_some() {
                    // All nodes keep step, so what has reached this one stands for what has reached the receiver.
                    self.keep_window(slab, steps);
                }
                if self.is_queueing {
                    // Packing is far ahead of the credit.
                    steps[start..].rotate_left(loading_steps);
                }
                steps.push(Step::Send { to, tag: self.data_tag(), from, bytes });
            }
            steps.extend(self.hold.release_after(slab.slab_index, |slab_index| {
                let slab = self.outgoing_at(slab_index);
                self.leads(slab).then(|| slab_source.bytes(slab))
            }));
            steps.push(Step::Signal { mark: slab.slab_index + 1 });
        }
    }

    fn receive(&self, slab_source: &dyn SlabSource, round: usize, steps: &mut Vec<Step>) {
        for slab in self.incoming(round).filter(|&slab| self.leads(slab)) {
            if !self.posts_ahead {
                self.post(slab_source, slab, steps);
            }
            if slab_source.bytes(slab) > 0 {
                steps.extend(self.posts_ahead.then(|| self.await_posted(slab)));
                steps.push(AWAIT_RECEIVE);
            }
            steps.push(Step::Signal { mark: slab.slab_index + 1 });
        }
    }

    fn post(&self, slab_source: &dyn SlabSource, slab: Slab, steps: &mut Vec<Step>) {
        let (to, bytes) = (slab_source.receive_slot(slab, steps), slab_source.bytes(slab));
        if bytes > 0 {
            steps.push(Step::PostReceive {
                from: self.rank_on(slab.from, slab),
                tag: self.data_tag(),
                to,
                bytes,
            });
        }
    }

    fn grant(&self, slab_source: &dyn SlabSource, round: usize, steps: &mut Vec<Step>) {
        for slab in self.incoming(round).filter(|&slab| self.leads(slab) && slab_source.bytes(slab) > 0) {
            if self.is_queueing && self.credit_rounds.is_none() {
                self.keep_window(slab, steps);
            }
            if self.posts_ahead {
                self.post(slab_source, slab, steps);
                steps.push(Step::Signal { mark: slab.slab_index + 1 });
            }
            if slab.slab_index < self.window_slabs || self.credit_for(slab_source, slab).is_some() {
                continue;
            }
            if self.credit_rounds.is_none() && !self.is_queueing {
                let oldest = self.incoming_before(slab, self.widest_slabs(slab_source.bytes(slab)));
                steps.extend(oldest.map(|slab| self.await_received(slab)));
                self.keep_window(slab, steps);
            }
            let to = self.rank_on(slab.from, slab);
            steps.push(Step::Send { to, tag: self.grant_tag(), from: Space::Shared.at(0), bytes: 0 });
        }
    }

    /// Holds a slab back until the incoming one that is a window before it has arrived.
    fn keep_window(&self, slab: Slab, steps: &mut Vec<Step>) {
        for &widening in widenings(self.is_queueing) {
            let oldest = self.incoming_before(slab, widened(self.window_slabs, widening));
            steps.extend(oldest.map(|slab| self.pace(slab, self.first_strand + 1, widening)));
        }
        if self.is_queueing {
            steps.push(Step::Milestone { windows_per_mille: 1000 * slab.slab_index / self.window_slabs });
        }
    }

    /// The slab whose arrival grants this one, if there is such a slab.
    fn credit_for(&self, slab_source: &dyn SlabSource, slab: Slab) -> Option<Slab> {
        self.reverse(slab_source, slab, slab.round.checked_sub(self.credit_rounds?)?)
    }

    /// The slab that this one grants, if any.
    fn credited_by(&self, slab_source: &dyn SlabSource, slab: Slab) -> Option<Slab> {
        self.reverse(slab_source, slab, slab.round + self.credit_rounds?)
    }

    /// The slab of `round` that goes the other way, if one is sent.
    fn reverse(&self, slab_source: &dyn SlabSource, slab: Slab, round: usize) -> Option<Slab> {
        let mirror = self.bands.mirror(self.bands.position(slab.slab_index));
        let slab_index = self.bands.slab_index(Position { round, ..mirror });
        let reverse = Slab { from: slab.to, to: slab.from, round, slab_index };
        (round < self.rounds && slab_source.bytes(reverse) > 0).then_some(reverse)
    }

    fn await_posted(&self, slab: Slab) -> Step {
        await_one(self.leader(self.node, slab), self.first_strand + 2, slab.slab_index + 1)
    }

    /// The last incoming slab that is at least so many `slabs` before this one.
    fn incoming_before(&self, slab: Slab, slabs: usize) -> Option<Slab> {
        self.incoming_up_to(slab.slab_index.checked_sub(slabs)?)
    }

    /// The widest window for slabs of `bytes`. Unless they are posted ahead, all but one for each leader may have to be copied aside.
    fn widest_slabs(&self, bytes: usize) -> usize {
        if self.posts_ahead {
            return self.widest_slabs;
        }
        let sources = self.source_shifts.len();
        let leaders = self.layout.locals(self.node).min(self.spread * sources);
        (leaders * SET_ASIDE_BYTES / bytes * self.peers() / sources)
            .clamp(self.window_slabs, self.widest_slabs)
    }

    /// The last incoming slab whose index is at most `slab_index`.
    fn incoming_up_to(&self, slab_index: usize) -> Option<Slab> {
        let round = slab_index / self.peers();
        let earlier = self.source_shifts.partition_point(|&shift| shift <= slab_index % self.peers() + 1);
        let (round, shift) = match earlier.checked_sub(1) {
            Some(index) => (round, self.source_shifts[index]),
            None => (round.checked_sub(1)?, *self.source_shifts.last()?),
        };
        Some(self.incoming_at(round * self.peers() + shift - 1))
    }

    fn peers(&self) -> usize {
        self.layout.nodes() - 1
    }

    fn leader(&self, node: Node, slab: Slab) -> usize {
        let locals = self.layout.locals(node);
        if self.is_carried_by_all {
            return self.turn(slab) % locals;
        }
        let spared = if self.spares_first_ranks { spared(locals) } else { 0 };
        let spared = spared.max(locals.saturating_sub(self.most_leaders));
        let turn = if self.rotates { slab.round } else { slab.round % self.spread };
        let position = self.bands.position(slab.slab_index);
        // Both ways then take one connection.
        let is_mirrored = (self.credit_rounds.is_some() || self.is_queueing) && node == slab.to;
        let Position { place, .. } = if is_mirrored { self.bands.mirror(position) } else { position };
        spared + (place * self.spread + turn) % (locals - spared)
    }

    fn leads(&self, slab: Slab) -> bool {
        self.leader(self.node, slab) == self.local
    }

    fn rank_on(&self, node: Node, slab: Slab) -> Rank {
        self.layout.rank_at(node, self.leader(node, slab))
    }

    fn data_tag(&self) -> u8 {
        self.first_strand as u8 + 1
    }

    fn grant_tag(&self) -> u8 {
        self.first_strand as u8 + 2
    }
}
