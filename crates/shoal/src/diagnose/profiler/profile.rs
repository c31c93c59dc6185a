//! One process's figures.

use std::time::{SystemTime, UNIX_EPOCH};

use rustc_hash::FxHashMap;
use shoal_engine::Observation;
use shoal_report::limits::SERIES;
use shoal_report::{Choice, Kind, RankTotals, Series, Span, Summary, Timeline};
use shoal_wire::{CommId, Control};

use crate::diagnose::recorder::CallKind;
use crate::progress::RealEngine;

/// A call that has started.
#[derive(Clone, Copy)]
pub struct Entry {
    call_kind: CallKind,
    comm: CommId,
    /// The size of the communicator, if the call is one that may have a series.
    ranks: Option<usize>,
    /// The serial number of its request.
    request: u64,
    start_ns: u64,
    is_background: bool,
}

/// A communicator, and a collective's name and size.
type Topic = (CommId, &'static str, usize);

pub struct Profile {
    /// This rank's totals. Until the end, their byte counts are those that start-up had moved.
    totals: RankTotals,
    /// When profiling began, on the fabric's clock.
    origin_ns: u64,
    /// When the last call that blocks began or ended, counted from `origin_ns`.
    last_call_ns: u64,
    /// Timings by topic, by the communicator's size, and by whether the calls are nonblocking.
    series: FxHashMap<(Topic, usize, bool), Series>,
    choices: FxHashMap<Topic, Choice>,
    /// The collectives that have not succeeded, by their requests.
    running: FxHashMap<u64, Entry>,
    timeline: Option<Timeline>,
}

impl Profile {
    pub fn new(engine: &mut RealEngine, has_timeline: bool) -> Self {
        engine.observe();
        let (rank, size) = (engine.config().me, engine.config().nodes.len() - engine.config().spares);
        let (node, [sent_bytes, received_bytes]) =
            (engine.config().nodes.at(rank), engine.fabric().recorder().traffic_bytes());
        let wall_ns = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64;
        Self {
            origin_ns: engine.fabric().now().as_nanos() as u64,
            last_call_ns: 0,
            totals: RankTotals { rank, node, sent_bytes, received_bytes, ..RankTotals::default() },
            series: FxHashMap::default(),
            choices: FxHashMap::default(),
            running: FxHashMap::default(),
            timeline: has_timeline.then(|| Timeline::new(rank, size, node, wall_ns)),
        }
    }

    pub fn enter(
        &mut self,
        engine: &mut RealEngine,
        comm: CommId,
        call_kind: CallKind,
        is_background: bool,
    ) -> Entry {
        self.catch_up(engine);
        let is_plain = matches!(call_kind, CallKind::Collective(call) if call.is_plain());
        let ranks = is_plain.then(|| engine.group(comm).size());
        let (request, start_ns) = (engine.requests_made(), self.now_ns(engine));
        let entry = Entry { call_kind, comm, ranks, request, start_ns, is_background };
        if !is_background {
            let stretch_ns = start_ns - std::mem::replace(&mut self.last_call_ns, start_ns);
            self.totals.longest_stretch_ns = self.totals.longest_stretch_ns.max(stretch_ns);
        }
        if is_plain {
            self.running.insert(request, entry);
        } else if is_background {
            // Only collectives tell when they end, so anything else is a mere moment on the rank's track.
            self.draw(Entry { is_background: false, ..entry }, 0);
        }
        entry
    }

    pub fn leave(&mut self, engine: &mut RealEngine, entry: Entry) {
        self.last_call_ns = self.now_ns(engine);
        let time_ns = self.last_call_ns - entry.start_ns;
        self.catch_up(engine);
        self.draw(entry, time_ns);
        let has_failed = entry.ranks.is_some() && self.running.remove(&entry.request).is_some();
        if entry.call_kind == CallKind::Finalize {
            let [sent_bytes, received_bytes] = engine.fabric().recorder().traffic_bytes();
            self.totals.sent_bytes = sent_bytes - self.totals.sent_bytes;
            self.totals.received_bytes = received_bytes - self.totals.received_bytes;
            self.totals.elapsed_ns = entry.start_ns;
        } else if !has_failed && self.add_to_series(entry, time_ns) {
            self.totals.collectives_ns += time_ns;
        } else {
            self.totals.others_ns += time_ns;
        }
    }

    /// Takes all the figures out of the profile. A spare that was never needed has nothing.
    pub fn summarize(&mut self, engine: &RealEngine) -> Summary {
        if engine.world().is_none() {
            return Summary::default();
        }
        let named = |((topic, ranks, is_background), mut series): ((Topic, _, _), Series)| {
            let (comm, name, bytes) = topic;
            series.choice = self.choices.get(&topic).cloned();
            ((comm.to_bits(), Kind { name: name.into(), bytes, ranks, is_background }), series)
        };
        Summary::new(self.totals.clone(), self.series.drain().map(named).collect(), self.timeline.take())
    }

    /// Takes in what the engine has done since the last call.
    fn catch_up(&mut self, engine: &mut RealEngine) {
        while let Some(observation) = engine.next_observation() {
            match observation {
                Observation::Planned { comm, call, algorithm, predicted_ns } => {
                    if self.choices.len() < 2 * SERIES {
                        self.choices
                            .insert((comm, call.name(), call.bytes()), Choice { algorithm, predicted_ns });
                    }
                }
                Observation::Ended { request, at } => {
                    if let Some(entry) =
                        self.running.remove(&request.serial()).filter(|entry| entry.is_background)
                    {
                        let time_ns = (at.as_nanos() as u64).saturating_sub(self.origin_ns + entry.start_ns);
                        self.draw(entry, time_ns);
                        self.add_to_series(entry, time_ns);
                    }
                }
            }
        }
    }

    /// Returns false if the call has no series.
    fn add_to_series(&mut self, entry: Entry, time_ns: u64) -> bool {
        let (CallKind::Collective(call), Some(ranks)) = (entry.call_kind, entry.ranks) else { return false };
        let key = ((entry.comm, call.name(), call.bytes()), ranks, entry.is_background);
        let has_room = self.series.len() < SERIES || self.series.contains_key(&key);
        if has_room {
            self.series.entry(key).or_default().add(self.totals.rank, time_ns);
        }
        has_room
    }

    fn draw(&mut self, Entry { call_kind, start_ns, is_background, .. }: Entry, time_ns: u64) {
        if let (Some(timeline), Some((name, bytes))) = (&mut self.timeline, label(call_kind)) {
            timeline.add(name, Span { start_ns, time_ns, bytes, is_background });
        }
    }

    fn now_ns(&self, engine: &mut RealEngine) -> u64 {
        engine.fabric().now().as_nanos() as u64 - self.origin_ns
    }
}

/// A call's name and size in the trace.
fn label(call_kind: CallKind) -> Option<(&'static str, usize)> {
    let name = match call_kind {
        CallKind::Nothing | CallKind::Standby => return None,
        CallKind::Collective(call) => return Some((call.name(), call.bytes())),
        CallKind::Send { bytes, .. } => return Some(("send", bytes)),
        CallKind::Receive { .. } => "receive",
        CallKind::Probe { .. } => "probe",
        CallKind::Wait { .. } => "wait",
        CallKind::Exchange => "neighbourhood collective",
        CallKind::Cross => "collective on an intercommunicator",
        CallKind::Found => "making a communicator",
        CallKind::Agree => "agree",
        CallKind::Shrink => "shrink",
        CallKind::Rebuild => "rebuild",
        CallKind::Finalize => "finalize",
        CallKind::Fail | CallKind::Abort => "abort",
    };
    Some((name, 0))
}
