//! Sparing a member the probes of a crowd.
//!
//! Thousands may wait for one member's messages, and it gets no more of a shared core than any of them. If each
//! probed it, the answers would take longer than a silence may last. So on each node one member, the deputy, probes
//! it for all, and tells those that inquire how long it has been silent. Only a probe of its own shows a member that
//! frames are overdue, so the deputy also lets them take turns at that.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use crate::limits::{CROWD, DEPUTIES, DEPUTY_PATIENCE, probe_period, turn_period};
use crate::roster::Roster;

/// A deputy's answer to an inquiry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Report {
    /// The member has yet to answer the deputy at all.
    Pending,
    /// It has left probes unanswered for so long, which is no time if it answered the last.
    Heard {
        silence: Duration,
        /// The inquirer is to send one probe of its own.
        is_your_turn: bool,
    },
    /// It has nothing more to say to the deputy, though it may to the inquirer.
    Spent,
}

/// Whom this member asks about `peer`, when its inquiries have been `unreported` for so long. None if it is to find
/// out for itself.
pub(crate) fn deputy_for(roster: &Roster, peer: Rank, unreported: Duration) -> Option<Rank> {
    let passed_over = unreported.div_duration_f32(DEPUTY_PATIENCE) as usize;
    if roster.size() <= CROWD || passed_over >= DEPUTIES {
        return None;
    }
    // From the last, since a node's first ranks have the tree to look after.
    let (mut locals, count) = (roster.neighbours(), roster.neighbours().len());
    locals.nth(count - 1 - (peer + passed_over) % count).filter(|&rank| rank != roster.rank && rank != peer)
}

struct Client {
    until: Duration,
    turn_at: Duration,
}

/// For each member that this one probes as a deputy, those that have lately inquired.
#[derive(Default)]
pub(crate) struct Clients(FxHashMap<Rank, FxHashMap<Rank, Client>>);

impl Clients {
    /// Notes an inquiry. Returns whether it is the client's turn to probe.
    pub fn admit(&mut self, now: Duration, roster: &Roster, client: Rank, about: Rank) -> bool {
        let clients = self.0.entry(about).or_default();
        let others = clients.len() - usize::from(clients.contains_key(&client));
        let next_turn = now + turn_period(roster.size(), roster.layout().nodes()) * others as u32;
        let client = clients.entry(client).or_insert(Client { until: now, turn_at: next_turn });
        client.until = now + 3 * probe_period(roster.size());
        let is_due = client.turn_at <= now;
        if is_due {
            client.turn_at = next_turn;
        }
        is_due
    }

    /// The members that somebody still wants probed.
    pub fn charges(&mut self, now: Duration) -> impl Iterator<Item = Rank> {
        self.0.retain(|_, clients| {
            clients.retain(|_, client| client.until > now);
            !clients.is_empty()
        });
        self.0.keys().copied()
    }
}
