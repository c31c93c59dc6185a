//! What a model and its keeper say to each other about *moves*, in which ranks go to spares though nothing has failed.
//! docs/design/moves.md has the protocol.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::page::{Word, word};
use super::{Request, ask, tell};
use crate::diagnose::recorder::now;
use crate::progress::{RealEngine, ending};

/// What the keepers are to do once the model has asked to [start again](super::start_again).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plan {
    /// Some ranks go to spares.
    Away {
        /// How many spares the keepers take. It is the same on all ranks.
        recruits: usize,
        /// Whether this rank is one of those.
        is_leaving: bool,
    },
    /// The ranks of the last move go back to where they were.
    Back,
}

/// Idle spares, as the name of each node that has some and how many, in the order in which a rebuild would take them.
pub type Spares = Vec<(String, usize)>;

/// Whether the ranks are in the resilient loop, under keepers that were entered before the program ran.
/// Otherwise a spare would run the program up to its loop, in a world that has too many ranks.
pub fn are_possible() -> bool {
    word(Word::IsMovable).load(Relaxed) != 0
}

/// Asks that this keeper's rank be moved by a commit within `time`. It replaces an earlier request, so no time withdraws that.
pub fn ask_to_drain(time: Duration) {
    let until_ns = u64::try_from(now().saturating_add(time).as_nanos()).unwrap_or(u64::MAX);
    word(Word::DrainUntil).store(if time.is_zero() { 0 } else { until_ns }, Relaxed);
}

/// Whether such a request stands.
pub fn is_asked_to_drain() -> bool {
    let until_ns = word(Word::DrainUntil).load(Relaxed);
    until_ns != 0 && now().as_nanos() < until_ns.into()
}

/// Whether it has a time limit, and so comes of a signal to this node's launcher.
pub fn is_drain_urgent() -> bool {
    is_asked_to_drain() && word(Word::DrainUntil).load(Relaxed) != u64::MAX
}

/// Whether the keepers that the last move has left are still waiting to hear how it has gone.
pub fn has_way_back() -> bool {
    word(Word::HasWayBack).load(Relaxed) != 0
}

/// The spares of the keepers' job.
pub fn ready_spares() -> Spares {
    match super::is_kept() {
        true => ask(&Request::ReadySpares, None).map(|(spares, _)| spares).unwrap_or_default(),
        false => ending::with_engine(|engine| spares_of(engine)).unwrap_or_default(),
    }
}

pub(crate) fn spares_of(engine: &RealEngine) -> Spares {
    let (config, spares) = (engine.config(), engine.ready_spares());
    let nodes = spares.chunk_by(|&one, &next| config.nodes.at(one) == config.nodes.at(next));
    nodes.map(|node| (config.node_names[config.nodes.at(node[0])].to_string(), node.len())).collect()
}

/// Why the keeper could not give a new pass its standard input, if this rank stays or `is_leaving`.
pub fn objection(is_leaving: bool) -> Option<String> {
    ask(&Request::Objection { is_leaving }, None).ok()?.0
}

/// All ranks call it, before any asks to start again.
pub fn plan(plan: Plan) {
    tell(&Request::PlanMove(plan));
}

/// Says that the last move stands, so that the keepers which it has left may end.
pub fn settle() {
    word(Word::HasWayBack).store(0, Relaxed);
    tell(&Request::SettleMove);
}
