//! Who has failed, and for how long each of the others has been silent.
//!
//! Each node raises a counter ten times a second, and every node keeps the latest *heartbeat* of every other. Silence is
//! the age of that heartbeat, so all nodes find a failure at about the same time, each by itself, and no accusation has
//! to travel. A heartbeat also names the version of its node's [`Status`], which lists the processes that have stopped beating.
//!
//! Time in transit is not counted as age. So a deep queue delays heartbeats without making them look old.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::RangeSet;
use shoal_wire::limits::SILENCE;

use super::isolation::Isolation;
use super::limits::{
    AGE_UNIT_MS, DISTRUST, GOSSIP_DOUBLING, HEALING, LISTED_STALL, LONGEST_GAP, LULL, QUIET, RISING,
    SHORT_PAUSE, SHORTEST_PAUSE, STALE_TICKS, STALL_AND_SILENCE, SUCCESSION, SUSPICION, TICK, WAKING,
    WAKING_SILENCE, WATCH, WATCHED_ALLOWANCE,
};
use super::status::Status;
use super::{JobMap, Vitals, admission};
use crate::control::{FailureLog, Phase, Report, Stall, digest, ring_neighbours};

#[derive(Serialize, Deserialize)]
pub struct FailureDetector {
    failure_log: FailureLog,
    derived: Derived,
    /// When the failure log last gained a failure.
    failed_at: Duration,
    /// The nodes that are neither silent nor have failed, and this one's neighbours among them.
    ring: RangeSet,
    neighbours: Vec<Node>,
    /// The latest heartbeat of each node.
    heard: Vec<Heard>,
    /// This node's own status, even while it is empty.
    status: Status,
    /// The latest beat of each of this node's processes.
    beats: Vec<Beat>,
    /// The time for which the node has run. Unlike the clock, it leaves out all of every pause.
    awake: Duration,
    /// The clock at the end of the latest pause that was not short.
    long_pause_at: Option<Duration>,
    /// The clock at the end of the latest pause, and of the latest that was long enough to be a suspension.
    resumed_at: Option<Duration>,
    woke_at: Option<Duration>,
    /// For how long the node had run by the end of that suspension.
    awake_on_waking: Duration,
    /// What the clock has left out of that suspension, and of all suspensions.
    slept: Duration,
    suspended: Duration,
    /// The suspended time that has yet to be counted against unheard nodes.
    arrears: Duration,
    /// The clock at the end of a suspension that was long enough to be evicted, until a node that kept running has answered.
    doubted_since: Option<Duration>,
    /// The last tick at which the nodes that are not distrusted held no majority.
    outage_at: Option<Duration>,
    /// For each node that has lately been unheard together with a majority, the last tick at which it was.
    lulls: BTreeMap<Node, Duration>,
    /// The silent nodes that were stuck on this one.
    stuck_here: RangeSet,
    /// When data last passed between this node and each of those, or of the nodes on which its own processes are stuck.
    passed_at: BTreeMap<Node, Duration>,
    relays_tried: usize,
    /// When the latest ping to be answered had left.
    pub answered_ping_at: Duration,
    /// Set while most neighbours do not answer this node: the last node that did.
    pub gateway: Option<Node>,
    pub isolation: Isolation,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Beat {
    /// When the process beat, on the clock of the vitals.
    made_at: Duration,
    /// The clock when the beat was first seen, and for how long the node had run by then.
    seen_at: Duration,
    awake: Duration,
}

/// What follows from the failure log.
#[derive(Serialize, Deserialize)]
struct Derived {
    digest: u32,
    failed: RangeSet,
    /// The nodes that have a process which has not failed.
    living: RangeSet,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Heard {
    /// Zero until the node has been heard.
    counter: u32,
    /// When the heartbeat was made, on this node's clock.
    at_ms: u64,
    /// What `at_ms` leaves out of the heartbeat's true age, since the clock stands still during a suspension.
    /// Other nodes are told.
    uncounted_ms: u64,
    /// Age that was left out at first, and counts now that the node has had time to be heard.
    made_up_ms: u64,
    /// Age that does not count, since the heartbeat [was old already](FailureDetector::date_partition) when a partition began.
    excused_ms: Option<u64>,
    /// The heartbeat arrived after a pause of this node, and is dated less than [`SUSPICION`] after that.
    is_early: bool,
    work: Work,
    /// The version of the status that the heartbeat names, or zero if that is empty.
    version: u32,
    /// The latest status to have arrived, which may be older than `version`.
    status: Option<Box<Status>>,
    /// The counter of the last heartbeat for which the silences in `status` are known to hold.
    confirmed: u32,
}

/// Whether a node keeps the job from ending. The least of its processes' values is the node's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Work {
    #[default]
    GoesOn,
    /// Whoever is not done has been silent for [`SILENCE`].
    Stopped,
    /// Whoever is not done has been silent for as long as idle spares wait.
    LongStopped,
    Done,
}

/// A heartbeat as it travels, which as a rule takes three bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// How far the counter is behind that of the packet's sender.
    lag: i32,
    age: u32,
    /// The status's version, above two bits for the [`Work`].
    mark: u64,
}

/// A status as it travels.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    node: Node,
    confirmed: u32,
    status: Status,
}

/// How much longer a heartbeat takes to cross this job than one of a few nodes.
pub fn time_to_cross(job: &JobMap) -> Duration {
    GOSSIP_DOUBLING * (job.nodes() / 8).max(1).ilog2()
}

/// The shortest silence that gossip does not explain.
fn lull(job: &JobMap) -> Duration {
    SUSPICION.min(LULL + time_to_cross(job))
}

fn is_majority_of(electors: &RangeSet, job: &JobMap, nodes: &RangeSet) -> bool {
    2 * electors.intersection(&job.on_all(nodes)).len() > electors.len()
}

impl FailureDetector {
    pub fn new(job: &JobMap) -> Self {
        Self {
            ring: RangeSet::EMPTY,
            neighbours: Vec::new(),
            failure_log: FailureLog::default(),
            derived: Derived::new(job, &FailureLog::default()),
            heard: vec![Heard::default(); job.nodes()],
            status: Status::default(),
            beats: vec![Default::default(); job.own().len()],
            failed_at: Duration::ZERO,
            awake: Duration::ZERO,
            long_pause_at: None,
            resumed_at: None,
            woke_at: None,
            awake_on_waking: Duration::ZERO,
            slept: Duration::ZERO,
            suspended: Duration::ZERO,
            arrears: Duration::ZERO,
            doubted_since: None,
            outage_at: None,
            lulls: BTreeMap::new(),
            stuck_here: RangeSet::EMPTY,
            passed_at: BTreeMap::new(),
            relays_tried: job.node,
            answered_ping_at: Duration::ZERO,
            gateway: None,
            isolation: Isolation::default(),
        }
    }

    pub fn failure_log(&self) -> &FailureLog {
        &self.failure_log
    }

    pub fn digest(&self) -> u32 {
        self.derived.digest
    }

    pub fn failed(&self) -> &RangeSet {
        &self.derived.failed
    }

    pub fn living_nodes(&self) -> &RangeSet {
        &self.derived.living
    }

    /// The nodes that are neither silent nor have failed, and this one.
    pub fn ring(&self) -> &RangeSet {
        &self.ring
    }

    /// The nodes with which this one gossips.
    pub fn neighbours(&self) -> &[Node] {
        &self.neighbours
    }

    /// One, unless this node has failed. Failed nodes ping only the living, and take turns if those are fewer.
    pub fn ticks_per_ping(&self, job: &JobMap) -> usize {
        let living = self.living_nodes();
        if living.contains(job.node) { 1 } else { (job.nodes() - living.len()).div_ceil(self.ring.len()) }
    }

    /// The gateway that `node` names in its status.
    pub fn gateway_of(&self, job: &JobMap, node: Node) -> Option<Node> {
        self.heard[node].status.as_ref()?.gateway.filter(|&gateway| gateway < job.nodes())
    }

    /// A relay that is known to work, if this node or `to` has lost most of its links.
    pub fn known_relay(&self, job: &JobMap, to: Node) -> Option<Node> {
        self.gateway_of(job, to).into_iter().chain(self.gateway).find(|&it| it != to && it != job.node)
    }

    /// A node by which to try to reach `to`, and a different one each time.
    pub fn next_relay(&mut self, job: &JobMap, to: Node, clock: Duration) -> Option<Node> {
        let is_usable = |&it: &Node| it != to && it != job.node && !self.is_suspect(it, clock);
        let mut usable: Vec<_> = self.ring.below(job.nodes()).filter(is_usable).collect();
        let is_apart =
            |&node: &Node| ![job.node, to].map(|end| job.host_of(end)).contains(&job.host_of(node));
        if usable.iter().any(is_apart) {
            usable.retain(is_apart);
        }
        self.relays_tried += 1;
        // Steps of the golden ratio leave no node out for long, and do not stay in one rack.
        let fraction = (self.relays_tried as u32).wrapping_mul(0x9e37_79b9);
        usable.get(((u64::from(fraction) * usable.len() as u64) >> 32) as usize).copied()
    }

    pub fn record(&mut self, job: &JobMap, clock: Duration, news: &FailureLog) {
        let before = self.failure_log.clone();
        self.failure_log.merge(news);
        admission::settle(job, &mut self.failure_log);
        // A newcomer's silence counts from now, and it has only idle spares.
        self.heard.resize(job.nodes(), Heard { at_ms: millis(clock), work: Work::Done, ..Heard::default() });
        if let Some(abort) =
            self.failure_log.abort.filter(|abort| abort.is_in_doubt && before.abort.is_none())
            && (!self.is_in_doubt(job, clock) || self.unheard(job, clock).contains(abort.author))
        {
            self.failure_log.abort = None;
        }
        if self.failure_log != before {
            self.derived = Derived::new(job, &self.failure_log);
            if self.derived.failed != before.failed() {
                self.failed_at = clock;
            }
            self.set_ring(job, self.ring.intersection(&self.derived.living));
        }
    }

    /// A node whose processes have all failed stays in its own ring, to tell the others so.
    fn set_ring(&mut self, job: &JobMap, mut ring: RangeSet) {
        ring.add(&RangeSet::of(job.node));
        if ring != self.ring {
            let nodes: Vec<_> = ring.below(job.nodes()).collect();
            let neighbours = ring_neighbours(nodes.partition_point(|&node| node < job.node), nodes.len());
            (self.ring, self.neighbours) = (ring, neighbours.into_iter().map(|index| nodes[index]).collect());
        }
    }

    /// Makes this node's next heartbeat. `now` is on the clock of the vitals.
    pub fn beat(
        &mut self,
        job: &JobMap,
        (now, clock): (Duration, Duration),
        vitals: &[Vitals],
        reports: &[Report],
    ) {
        self.make_up_for_suspensions(job);
        self.date_partition(job, clock);
        self.note_outage(job, clock);
        let (mut work, mut quiet, mut finalizing) = (Work::Done, Vec::new(), Vec::new());
        let mut stalls = Vec::new();
        for (local, process) in job.own().enumerate() {
            if self.derived.failed.contains(process) {
                continue;
            }
            let silence = self.local_silence(local, vitals[local], (now, clock));
            let is_quiet = job.timeouts && silence >= QUIET;
            if is_quiet {
                quiet.push((local, silence));
            }
            let own_stall = reports[local].stall.filter(|it| it.node < job.nodes());
            let own_stall = own_stall.and_then(|Stall { node, time, is_damaged }| {
                // A stopped process no longer updates its report. The other node's silence is no news to anybody.
                let total = time + if silence >= SHORTEST_PAUSE { silence } else { Duration::ZERO };
                // While other data crosses the link, the process may only be short of files or of a core.
                let most = if is_damaged { Duration::MAX } else { self.age_of_pass(node, clock) };
                let (time, total) = (time.min(most), total.min(most));
                let is_news = self.status.stuck.contains(local) || time >= self.silence(node, clock) + QUIET;
                (time >= LISTED_STALL && is_news).then_some((total, if is_damaged { job.node } else { node }))
            });
            let isolation = self.isolation.stuck_for.map(|time| (time, job.node));
            stalls.extend(own_stall.into_iter().chain(isolation).map(|(time, node)| (local, time, node)));
            if reports[local].phase == Phase::Working {
                work = work.min(if is_quiet { Work::after(job, silence) } else { Work::GoesOn });
            } else if !job.spares.contains(process) || reports[local].is_recruited {
                finalizing.push(local);
            }
        }
        self.set_ring(job, self.present_nodes(job, clock));
        let is_watched = !quiet.is_empty() && quiet.iter().all(|&(local, _)| self.is_watched(local));
        self.stuck_here = self.stuck_here(job, clock);
        let is_freed =
            |&node: &Node| self.age_of_pass(node, clock) <= self.silence(node, clock) - SHORTEST_PAUSE;
        let freed = self.stuck_here.below(job.nodes()).filter(is_freed).collect();
        let own = &mut self.heard[job.node];
        // It is the age of the last heartbeat that gets a node evicted, whoever has run its agent since.
        if millis(clock) - own.at_ms + own.uncounted_ms >= millis(SUSPICION) {
            self.doubted_since = Some(clock);
        }
        // Only the launcher runs the agent of such a node, to tell of a death. To the others its heartbeat must go on ageing.
        if Vitals::are_all_stopped(vitals, now) {
            own.uncounted_ms += millis(clock) - std::mem::replace(&mut own.at_ms, millis(clock));
            return;
        }
        (own.counter, own.at_ms, own.uncounted_ms) = (own.counter + 1, millis(clock), 0);
        let mut status = Status::new(own.counter, &quiet);
        if let Some(longest) = stalls.iter().map(|it| it.1).max() {
            status.stuck = stalls.iter().map(|it| it.0).collect();
            status.stuck_on = stalls.iter().map(|it| it.2).collect();
            status.stuck_at = i64::from(own.counter) - (millis(longest) / millis(TICK)).cast_signed();
        }
        if work != Work::Done {
            status.finalizing = finalizing.into_iter().collect();
        }
        status.recruits = self.failure_log.recruited.within(job.own()).len();
        status.freed = freed;
        status.gateway = self.gateway;
        status.is_watched = is_watched;
        self.status.update(status, job.own().len());
        own.status = (!self.status.is_empty()).then(|| self.status.clone().into());
        own.version = own.status.as_ref().map_or(0, |status| status.version);
        (own.work, own.confirmed) = (work, own.counter);
    }

    /// The time for which the whole node was suspended counts in full only once its processes have had time to wake. It must
    /// count then, or suspending a node would put off the error for a process that was already stopped.
    fn local_silence(
        &mut self,
        local: usize,
        vitals: Vitals,
        (now, clock): (Duration, Duration),
    ) -> Duration {
        let Vitals::BeatAt(beat) = vitals else { return Duration::ZERO };
        if self.beats[local].made_at != beat {
            self.beats[local] = Beat { made_at: beat, seen_at: clock, awake: self.awake };
        }
        let silence = if beat.is_zero() { clock + self.suspended } else { now.saturating_sub(beat) };
        if self.woke_at.is_none_or(|then| clock >= then + RISING) {
            return silence;
        }
        let counted = silence.min(WAKING_SILENCE).max(clock - self.beats[local].seen_at);
        if self.is_watched(local) { counted.max(silence.saturating_sub(WATCHED_ALLOWANCE)) } else { counted }
    }

    /// Whether the node has run for a while since the last beat of one of its processes, and had only short pauses.
    fn is_watched(&self, local: usize) -> bool {
        let Beat { seen_at, awake, .. } = self.beats[local];
        self.awake >= awake + WATCH && self.long_pause_at.is_none_or(|then| then < seen_at)
    }

    /// Takes the time since the agent's last run, of which the clock has counted at most [`LONGEST_GAP`].
    pub fn note_gap(&mut self, clock: Duration, length: Duration) {
        if length >= SHORTEST_PAUSE {
            self.resumed_at = Some(clock);
        } else {
            self.awake += length;
        }
        if length > SHORT_PAUSE {
            self.long_pause_at = Some(clock);
        }
        if length <= LONGEST_GAP {
            return;
        }
        (self.woke_at, self.awake_on_waking, self.slept) = (Some(clock), self.awake, length - LONGEST_GAP);
        self.suspended += self.slept;
        // After a longer suspension no error could be in time, and the rest of a suspended job gets the full
        // timeout.
        self.arrears = if length < SILENCE { self.arrears + self.slept } else { Duration::ZERO };
        self.heard.iter_mut().for_each(|heard| heard.uncounted_ms += millis(self.slept));
    }

    /// A short suspension of this node must not put off the error for another. So it counts against those that are still
    /// unheard when it has listened for as long as makes them suspects anyway, and as their heartbeats take to cross a large job.
    fn make_up_for_suspensions(&mut self, job: &JobMap) {
        let timeout = SUSPICION + time_to_cross(job);
        if self.arrears.is_zero() || self.awake < self.awake_on_waking + timeout {
            return;
        }
        let (arrears_ms, woke_ms) =
            (millis(std::mem::take(&mut self.arrears)), self.woke_at.map_or(0, millis));
        for (_, heard) in
            self.heard.iter_mut().enumerate().filter(|(node, it)| *node != job.node && it.at_ms < woke_ms)
        {
            let due_ms = heard.uncounted_ms.min(arrears_ms);
            (heard.uncounted_ms, heard.made_up_ms) = (heard.uncounted_ms - due_ms, heard.made_up_ms + due_ms);
        }
    }

    /// When a cut begins, the heartbeats from its far side are as old as gossip has made them, and no later ones can follow. So
    /// nodes that fall silent together count from the last that was heard of any.
    fn date_partition(&mut self, job: &JobMap, clock: Duration) {
        let most_ms = millis(lull(job) - LULL);
        if most_ms == 0 || !self.suspects_a_partition(job, clock) {
            return;
        }
        let suspects = self.suspects(clock);
        let silences = suspects.below(job.nodes()).map(|node| self.heard[node].silence_ms(clock));
        let least_ms = silences.min().expect("there are suspects");
        for node in suspects.below(job.nodes()) {
            let silence_ms = self.heard[node].silence_ms(clock);
            // By now all that fell silent with it are suspects.
            if silence_ms >= millis(SUSPICION) + most_ms {
                self.heard[node].excused_ms.get_or_insert(most_ms.min(silence_ms - least_ms));
            }
        }
    }

    /// Whether over a sixteenth of the nodes are suspects.
    pub fn suspects_a_partition(&self, job: &JobMap, clock: Duration) -> bool {
        16 * self.suspects(clock).len() > job.nodes()
    }

    /// Whether this node is at work and sure of its place, and hears every process as promptly as gossip allows.
    pub fn is_all_well(&self, job: &JobMap, clock: Duration) -> bool {
        self.heard[job.node].work == Work::GoesOn
            && !self.is_unheard_since_waking()
            && self.silent(job, clock, lull(job)).is_empty()
    }

    /// The silent nodes that were stuck on this one.
    fn stuck_here(&self, job: &JobMap, clock: Duration) -> RangeSet {
        let names_this =
            |node: &Node| self.heard[*node].status.as_ref().is_some_and(|it| it.stuck_on.contains(job.node));
        self.silent_nodes(clock, lull(job)).below(job.nodes()).filter(names_this).collect()
    }

    /// Takes how long ago data last passed on the links on which either end is stuck. One that has stopped cannot say so itself.
    pub fn note_passes(
        &mut self,
        reports: &[Report],
        age_of_pass: impl Fn(Node) -> Option<Duration>,
        clock: Duration,
    ) {
        let own = reports.iter().filter_map(|report| Some(report.stall?.node));
        let earlier = std::mem::take(&mut self.passed_at);
        for node in own.chain(self.stuck_here.below(self.heard.len())) {
            let latest = age_of_pass(node).and_then(|age| clock.checked_sub(age));
            self.passed_at.extend(latest.max(earlier.get(&node).copied()).map(|at| (node, at)));
        }
    }

    fn age_of_pass(&self, node: Node, clock: Duration) -> Duration {
        self.passed_at.get(&node).map_or(Duration::MAX, |&at| clock - at)
    }

    pub fn is_waking(&self, clock: Duration) -> bool {
        self.doubted_since.is_some_and(|since| clock < since + WAKING)
    }

    /// Whether this node has had a long suspension, and no running node has answered it since.
    pub fn is_unheard_since_waking(&self) -> bool {
        self.doubted_since.is_some()
    }

    /// A node that kept running has answered a ping of this time, and so has said whether this one was evicted.
    pub fn reassure(&mut self, asked_at: Duration) {
        self.doubted_since.take_if(|since| *since <= asked_at);
    }

    /// Whether others may have evicted this node's processes without its knowing.
    pub fn is_in_doubt(&self, job: &JobMap, clock: Duration) -> bool {
        let mut reached = self.derived.living.without(&self.silent_nodes(clock, SUSPICION));
        if self.is_waking(clock) {
            reached = reached.within(job.node..job.node + 1);
        }
        let unreached = self.derived.living.without(&reached);
        job.timeouts && self.electorates(job).any(|electors| is_majority_of(&electors, job, &unreached))
    }

    /// The processes on other nodes that would be suspects, if this node's suspensions counted in full.
    pub fn unheard(&self, job: &JobMap, clock: Duration) -> RangeSet {
        let age_ms = |node: Node| self.heard[node].age_ms(clock);
        job.on_all(
            &(0..job.nodes()).filter(|&it| it != job.node && age_ms(it) >= millis(SUSPICION)).collect(),
        )
    }

    /// The processes that have a vote: all but those that have failed, and spares that have not been enrolled.
    pub fn electors(&self, job: &JobMap) -> RangeSet {
        let voteless = job.spares.without(&self.failure_log.eviction_state.enrolled);
        RangeSet::from(0..job.size()).without(&voteless).without(self.failed())
    }

    /// Whether these nodes hold more than half of the electors.
    pub fn is_majority(&self, job: &JobMap, nodes: &RangeSet) -> bool {
        is_majority_of(&self.electors(job), job, nodes)
    }

    /// Those who may hold the job's next vote. A proposal in the failure log may have been carried already, and have changed them.
    pub fn electorates(&self, job: &JobMap) -> impl Iterator<Item = RangeSet> + use<> {
        let electors = self.electors(job);
        let proposal = self.failure_log.eviction_state.proposal.as_ref();
        let next =
            proposal.map(|(_, it)| electors.union(&it.enrolled).without(&it.evicted).without(self.failed()));
        [electors].into_iter().chain(next)
    }

    /// The processes that may yet be heard, if they are silent, because an outage has only lately ended.
    pub fn excused(&self, job: &JobMap, clock: Duration) -> RangeSet {
        if self.outage_at.is_some_and(|then| clock < then + HEALING) {
            return (0..job.size()).into();
        }
        job.on_all(&self.lulls.keys().copied().filter(|&node| self.is_suspect(node, clock)).collect())
    }

    /// Notes whether no majority is heard. A short lull may also come of losses or a pause, again and again. So it
    /// excuses only the nodes whose silence is young enough to be its doing, and cannot put an eviction off for ever.
    fn note_outage(&mut self, job: &JobMap, clock: Duration) {
        self.lulls.retain(|_, then| clock < *then + HEALING);
        let unheard = self.silent_nodes(clock, lull(job));
        let leaves_majority = |silent: &RangeSet| self.is_majority(job, &self.derived.living.without(silent));
        if leaves_majority(&unheard) {
            return;
        }
        if !leaves_majority(&self.silent_nodes(clock, DISTRUST)) {
            self.outage_at = Some(clock);
        }
        for node in unheard.without(&self.silent_nodes(clock, DISTRUST + LULL)).below(job.nodes()) {
            self.lulls.insert(node, clock);
        }
    }

    /// The node that calls the job's votes. There is none where too few are heard to carry one.
    pub fn coordinator(&self, job: &JobMap, clock: Duration) -> Option<Node> {
        let present = self.present_nodes(job, clock);
        let first = job.nodes_of(&self.electors(job)).find(|&node| present.contains(node));
        first.filter(|_| job.timeouts && self.is_majority(job, &present))
    }

    pub fn counter(&self, node: Node) -> u32 {
        self.heard[node].counter
    }

    pub fn heartbeat(&self, job: &JobMap, node: Node, clock: Duration) -> Heartbeat {
        let heard @ Heard { counter, work, version, .. } = &self.heard[node];
        Heartbeat {
            lag: self.counter(job.node).wrapping_sub(*counter).cast_signed(),
            age: (heard.age_ms(clock) / AGE_UNIT_MS) as u32,
            mark: u64::from(*version) << 2 | *work as u64,
        }
    }

    /// `heartbeat` without any news that `node` has stopped working. Only its sender's failure log can tell
    /// whether the node's processes finished or failed.
    pub fn still_at_work(&self, node: Node, heartbeat: Heartbeat) -> Heartbeat {
        let work = heartbeat.work().min(self.heard[node].work);
        Heartbeat { mark: heartbeat.mark & !3 | work as u64, ..heartbeat }
    }

    /// Takes a heartbeat of `node` from a sender whose own counter is given, if it is newer than the one held.
    pub fn hear(
        &mut self,
        node: Node,
        heartbeat: Heartbeat,
        senders_counter: u32,
        (asked_at, clock): (Duration, Duration),
    ) {
        let counter = senders_counter.wrapping_sub(heartbeat.lag.cast_unsigned());
        let (heard, age_ms) = (&mut self.heard[node], u64::from(heartbeat.age) * AGE_UNIT_MS);
        let woke_at = self.woke_at.filter(|&woke_at| asked_at < woke_at);
        if counter == heard.counter {
            // The heartbeat may first have come ahead of its failure log, and been taken as still at work.
            heard.work = heard.work.max(heartbeat.work());
        } else if counter > heard.counter {
            // An answer that may have waited through a suspension of this node counts as having come when that began.
            let (clock, slept_ms) = match woke_at {
                Some(woke_at) => (woke_at - LONGEST_GAP, millis(self.slept)),
                None => (clock, 0),
            };
            let at_ms = millis(clock).saturating_sub(age_ms).max(heard.at_ms);
            let left_out_ms = slept_ms + age_ms.saturating_sub(millis(clock).saturating_sub(at_ms));
            // A heartbeat that was made before the suspension still has that to answer for.
            heard.made_up_ms = heard.made_up_ms.min(left_out_ms);
            let uncounted_ms = left_out_ms - heard.made_up_ms;
            // When a cut heals, the first heartbeat to come may be from before it too.
            heard.excused_ms =
                heard.excused_ms.and_then(|excused_ms| excused_ms.checked_sub(at_ms - heard.at_ms));
            (heard.counter, heard.at_ms, heard.uncounted_ms) = (counter, at_ms, uncounted_ms);
            heard.is_early = self.resumed_at.is_some_and(|then| at_ms < millis(then + SUSPICION));
            (heard.version, heard.work) = ((heartbeat.mark >> 2) as u32, heartbeat.work());
            if heard.version == 0 {
                heard.status = None;
            }
            heard.confirm();
        }
    }

    /// The nodes that are still heard, and whose heartbeats name a status that has not arrived.
    pub fn lacking_statuses(&self, job: &JobMap) -> RangeSet {
        self.ring.below(job.nodes()).filter(|&node| self.lacks_status(node)).collect()
    }

    pub fn lacks_status(&self, node: Node) -> bool {
        let heard = &self.heard[node];
        heard.version != heard.status.as_ref().map_or(0, |status| status.version)
    }

    pub fn listing(&self, node: Node) -> Option<Listing> {
        let Heard { status, confirmed, .. } = &self.heard[node];
        Some(Listing { node, confirmed: *confirmed, status: status.as_deref()?.clone() })
    }

    /// Takes a status if it is newer than the one held. One that has overtaken its heartbeat will be asked for again.
    pub fn hear_status(&mut self, job: &JobMap, Listing { node, confirmed, status }: Listing) {
        let Some(heard) = self.heard.get_mut(node).filter(|heard| node != job.node && heard.version != 0)
        else {
            return;
        };
        let confirmed = confirmed.min(heard.counter);
        let is_newer = match &heard.status {
            Some(held) => (status.version, confirmed) > (held.version, heard.confirmed),
            None => confirmed > heard.confirmed,
        };
        if is_newer && status.made <= heard.counter {
            (heard.status, heard.confirmed) = (Some(status.into()), confirmed);
            heard.confirm();
        }
    }

    /// Newcomers do not count, since one may never be heard.
    pub fn has_heard_all_nodes(&self, job: &JobMap) -> bool {
        self.heard[..job.founders].iter().all(|heard| heard.counter > 0)
    }

    pub fn silence(&self, node: Node, clock: Duration) -> Duration {
        Duration::from_millis(self.heard[node].silence_ms(clock))
    }

    /// The age of a node's latest heartbeat, with this node's pauses in full. The answer that brought it may have lain in the queue,
    /// so it is no younger than the last ping that was answered.
    pub fn true_age(&self, job: &JobMap, node: Node, clock: Duration) -> Duration {
        let age = Duration::from_millis(self.heard[node].age_ms(clock));
        if node == job.node { age } else { age.max(clock - self.answered_ping_at) }
    }

    /// A node's silence, if that is longer than gossip takes. One that has never been heard may still be starting.
    pub fn notable_silence(&self, job: &JobMap, node: Node, clock: Duration) -> Option<Duration> {
        let silence = self.silence(node, clock);
        (self.counter(node) > 0 && silence >= lull(job)).then_some(silence)
    }

    pub fn is_suspect(&self, node: Node, clock: Duration) -> bool {
        self.silence(node, clock) >= SUSPICION
    }

    /// Whether a node is not to be waited for: it has been silent for `limit`, or all its processes have failed.
    pub fn is_absent(&self, job: &JobMap, node: Node, clock: Duration, limit: Duration) -> bool {
        !self.derived.living.contains(node) || job.timeouts && self.silence(node, clock) >= limit
    }

    /// The nodes that are not [absent](Self::is_absent) by the usual limit.
    pub fn present_nodes(&self, job: &JobMap, clock: Duration) -> RangeSet {
        let silent = if job.timeouts { self.silent_nodes(clock, SILENCE) } else { RangeSet::EMPTY };
        self.derived.living.without(&silent)
    }

    /// The living nodes that are [suspects](Self::is_suspect).
    pub fn suspects(&self, clock: Duration) -> RangeSet {
        self.silent_nodes(clock, SUSPICION).intersection(&self.derived.living)
    }

    /// The processes on the nodes whose accusations are not believed.
    pub fn distrusted(&self, job: &JobMap, clock: Duration) -> RangeSet {
        job.on_all(&self.silent_nodes(clock, DISTRUST))
    }

    fn silent_nodes(&self, clock: Duration, limit: Duration) -> RangeSet {
        let (clock_ms, limit_ms) = (millis(clock), millis(limit));
        let is_silent = |(_, heard): &(_, &Heard)| heard.silence_at(clock_ms) >= limit_ms;
        self.heard.iter().enumerate().filter(is_silent).map(|(node, _)| node).collect()
    }

    /// The processes that have been silent for `limit`, with or without their nodes, and have not failed.
    pub fn silent(&self, job: &JobMap, clock: Duration, limit: Duration) -> RangeSet {
        let mut ranges = Vec::new();
        let (clock_ms, limit_ms) = (millis(clock), millis(limit));
        for (node, heard) in self.heard.iter().enumerate().filter(|_| job.timeouts) {
            let silence_ms = heard.silence_at(clock_ms);
            if silence_ms >= limit_ms {
                ranges.push(job.on(node));
            } else if let Some(status) = &heard.status
                && heard.counter - heard.confirmed <= STALE_TICKS
            {
                // To count on from a status that may have been taken back would blame a process that has woken.
                let is_confirmed = heard.confirmed == heard.counter;
                let since_ms =
                    if is_confirmed { silence_ms.saturating_sub(self.grace_ms(heard, clock)) } else { 0 };
                let (on, rest) = (job.on(node), Duration::from_millis(limit_ms - since_ms));
                let overdue = status.silent_at(heard.confirmed, rest, on.len());
                ranges.extend(overdue.map(|local| on.start + local..on.start + local + 1));
            }
        }
        RangeSet::from_ranges(ranges).without(&self.derived.failed)
    }

    /// The processes that are quiet, and have been [stuck](Status::stuck) or quiet for so long that an error is due.
    pub fn silent_since_stuck(&self, job: &JobMap, clock: Duration) -> RangeSet {
        let has_freed = |far_end: Node, node| {
            self.heard[far_end].status.as_ref().is_some_and(|it| it.freed.contains(node))
        };
        let mut overdue = RangeSet::EMPTY;
        for (node, heard) in self.heard.iter().enumerate() {
            if let Some(status) =
                heard.status.as_ref().filter(|it| it.version == heard.version && !it.stuck.is_empty())
                && let Ok(ticks) = u32::try_from(i64::from(heard.counter).saturating_sub(status.stuck_at))
                && TICK * ticks + self.silence(node, clock) >= STALL_AND_SILENCE
                && !status.stuck_on.below(job.nodes()).all(|far_end| has_freed(far_end, node))
            {
                let on = job.on(node);
                overdue.add(&status.stuck.below(on.len()).map(|local| on.start + local).collect());
            }
        }
        if overdue.is_empty() {
            overdue
        } else {
            overdue.intersection(&self.silent(job, clock, QUIET + time_to_cross(job)))
        }
    }

    /// The time that a node's quiet processes get to wake.
    ///
    /// An [early](Heard::is_early) heartbeat may list a process that had yet to wake. If this node has paused
    /// since that heartbeat, the other node may have too, before it could take the listing back. The grace
    /// puts off a real error by as much. If the process was watched, what the clock has left out of short
    /// pauses is part of the grace.
    fn grace_ms(&self, heard: &Heard, clock: Duration) -> u64 {
        let is_rising = |then| heard.at_ms < millis(then) && clock < then + RISING;
        let Some(status) = heard.status.as_ref().filter(|it| heard.is_early && !it.was_listed_when_due())
        else {
            return 0;
        };
        let has_slept_long = self.long_pause_at.is_some_and(|then| heard.at_ms < millis(then));
        let spent_ms = if status.is_watched && !has_slept_long { heard.uncounted_ms } else { 0 };
        if self.resumed_at.is_some_and(is_rising) { millis(RISING).saturating_sub(spent_ms) } else { 0 }
    }

    /// The processes that may be about to count as silent.
    pub fn quiet(&self, job: &JobMap, clock: Duration) -> RangeSet {
        self.silent(job, clock, QUIET).without(&self.silent(job, clock, SILENCE))
    }

    /// The processes of a node that have entered `MPI_Finalize`.
    pub fn finalizing(&self, job: &JobMap, node: Node) -> RangeSet {
        let (heard, on) = (&self.heard[node], job.on(node));
        if heard.work == Work::Done {
            return RangeSet::from(on).without(&job.spares.without(&self.failure_log.recruited));
        }
        let locals = heard.status.iter().flat_map(|status| status.finalizing.below(on.len()));
        locals.map(|local| on.start + local).collect()
    }

    /// The processes that have failed or are silent, are not known to have reached `MPI_Finalize` before that, and that
    /// the program has not done without. Idle spares do not count.
    pub fn lost(&self, job: &JobMap, clock: Duration) -> RangeSet {
        let FailureLog { dead, unfinished, recovered, recruited, is_finished, .. } = &self.failure_log;
        let silent = if *is_finished { RangeSet::EMPTY } else { self.stopped(job, clock) };
        // A node that tells of a death also tells whether that was in time. For the others there are only heartbeats.
        let absent = self.failed().without(dead).union(&silent).without(&job.spares.without(recruited));
        let mut lost = unfinished.clone();
        for node in job.nodes_of(&absent) {
            let mut finalizing = self.finalizing(job, node);
            if !self.has_counted_recruits(job, node) {
                finalizing = finalizing.without(recruited);
            }
            lost.add(&absent.within(job.on(node)).without(&finalizing));
        }
        lost.without(recovered)
    }

    /// The silent processes, and those on whose account a heartbeat says that work has stopped. That can be a
    /// tick ahead of the silences in the node's status, or come without the status.
    fn stopped(&self, job: &JobMap, clock: Duration) -> RangeSet {
        let (mut stopped, quiet) = (self.silent(job, clock, SILENCE), self.silent(job, clock, QUIET));
        let has_stopped = |node: &Node| matches!(self.heard[*node].work, Work::Stopped | Work::LongStopped);
        for node in (0..job.nodes()).filter(has_stopped) {
            let is_listed = self.heard[node].status.as_deref().is_some_and(Status::has_quiet_processes)
                && self.heard[node].confirmed == self.heard[node].counter;
            stopped.add(&if is_listed { quiet.within(job.on(node)) } else { job.on(node).into() });
        }
        stopped.without(self.failed())
    }

    /// Whether a node's latest word on work is from after all its known recruits had joined.
    fn has_counted_recruits(&self, job: &JobMap, node: Node) -> bool {
        let counted = self.heard[node].status.as_ref().map_or(0, |status| status.recruits);
        counted >= self.failure_log.recruited.within(job.on(node)).len()
    }

    /// Whether every process is done, has failed or has been silent for `timeout`, which is one of those that
    /// [`Work`] tells apart, or endless.
    pub fn is_nobody_working(&self, job: &JobMap, clock: Duration, timeout: Duration) -> bool {
        let enough = if timeout > job.spare_timeout() { Work::Done } else { Work::after(job, timeout) };
        // A node's other processes may leave before its next heartbeat has spread, but its status tells as much.
        let gone = LazyCell::new(|| self.silent(job, clock, SILENCE).union(self.failed()));
        let works_only_in_silence = |node| {
            let at_rest = self.finalizing(job, node).union(&self.idle_beside_a_pause(job, node));
            gone.union(&at_rest).covers_range(job.on(node))
        };
        // Nobody evicts idle spares, so a lost node that has any never fails, and its last heartbeat is never taken back.
        let has_lost_its_workers = |node| {
            self.is_absent(job, node, clock, SILENCE)
                && self.idle_spares(job).union(self.failed()).covers_range(job.on(node))
        };
        let is_idle = |node: Node| {
            let Heard { work, status, .. } = &self.heard[node];
            let has_stopped =
                *work >= enough || status.is_some() && timeout == SILENCE && works_only_in_silence(node);
            has_stopped && self.has_counted_recruits(job, node)
                || self.is_absent(job, node, clock, timeout)
                || has_lost_its_workers(node)
        };
        self.failure_log.is_finished || (0..job.nodes()).all(is_idle) && !self.may_have_heirs(job, clock)
    }

    /// The spares of a node that lists a quiet process, if its latest heartbeat shows that they have no work.
    fn idle_beside_a_pause(&self, job: &JobMap, node: Node) -> RangeSet {
        let recruited = self.failure_log.recruited.within(job.on(node));
        let tells = |status: &Status| status.has_quiet_processes() && status.recruits == recruited.len();
        if self.lacks_status(node) || !self.heard[node].status.as_deref().is_some_and(tells) {
            return RangeSet::EMPTY;
        }
        job.spares.within(job.on(node)).without(&recruited)
    }

    fn idle_spares(&self, job: &JobMap) -> RangeSet {
        job.spares.within(0..job.size()).without(&self.failure_log.recruited).without(self.failed())
    }

    /// Whether the last known worker has only just failed. It may have given ranks to spares, who have yet to say so.
    fn may_have_heirs(&self, job: &JobMap, clock: Duration) -> bool {
        let idle_spares = self.idle_spares(job);
        clock < self.failed_at + SUCCESSION
            && !idle_spares.is_empty()
            && self.failed().len() + idle_spares.len() == job.size()
    }
}

impl Heartbeat {
    fn work(&self) -> Work {
        Work::ALL[self.mark as usize & 3]
    }
}

impl Heard {
    fn silence_ms(&self, clock: Duration) -> u64 {
        self.silence_at(millis(clock))
    }

    fn silence_at(&self, clock_ms: u64) -> u64 {
        clock_ms - self.at_ms + self.made_up_ms - self.excused_ms.unwrap_or(0)
    }

    /// The heartbeat's true age.
    fn age_ms(&self, clock: Duration) -> u64 {
        millis(clock) - self.at_ms + self.made_up_ms + self.uncounted_ms
    }

    fn confirm(&mut self) {
        if self.status.as_ref().map_or(self.version == 0, |status| status.holds_for(self.version)) {
            self.confirmed = self.counter;
        }
    }
}

impl Work {
    const ALL: [Self; 4] = [Self::GoesOn, Self::Stopped, Self::LongStopped, Self::Done];

    /// The value for a process that is not done, and has been silent for `silence`.
    fn after(job: &JobMap, silence: Duration) -> Self {
        if silence >= job.spare_timeout() {
            Self::LongStopped
        } else if silence >= SILENCE {
            Self::Stopped
        } else {
            Self::GoesOn
        }
    }
}

impl Derived {
    fn new(job: &JobMap, failure_log: &FailureLog) -> Self {
        let failed = failure_log.failed();
        let living: RangeSet = (0..job.nodes()).filter(|&node| !failed.covers_range(job.on(node))).collect();
        // Every node starts with the empty failure log, and takes a neighbour that has said nothing to have
        // that.
        let digest = digest(failure_log) ^ digest(&FailureLog::default());
        Self { digest, failed, living }
    }
}

fn millis(time: Duration) -> u64 {
    time.as_secs().saturating_mul(1000).saturating_add(time.subsec_millis().into())
}
