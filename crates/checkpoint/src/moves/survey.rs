//! Measuring a window on each rank, and putting the ranks' figures together. No rank gets a figure for each rank.

use std::fs;
use std::time::Duration;

use shoal::{Communicator, InPlace, Operation, Vitals};
use shoal_report::links::{Links, Path, Speed};

use super::judge::{Node, Outlier, Survey};
use super::limits::{POLLS_IN_A_WAIT, SHARE_OF_LOSSES, TELLING_LOSSES};
use crate::error::Result;
use crate::partners::kernel_label;

/// A node times its paths to so many others at most, and each takes so many words.
const PATHS: usize = 3;
const PATH_WORDS: usize = 3;

#[derive(Clone, Copy)]
struct Reading {
    vitals: Vitals,
    /// How long this thread has waited for a core.
    starved: Duration,
}

impl Reading {
    fn take(comm: &Communicator) -> Self {
        let figures = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let starved_ns = figures.split(' ').nth(1).and_then(|it| it.parse().ok());
        Self { vitals: comm.vitals(), starved: Duration::from_nanos(starved_ns.unwrap_or(0)) }
    }
}

/// One rank's figures for the window so far. A commit's own time counts towards its length alone.
#[derive(Default)]
pub struct Meter {
    /// As the window began, and as the last commit returned. The model's set-up comes before both.
    start: Option<Reading>,
    resumed: Option<Reading>,
    latest: Vitals,
    computing: Duration,
    starved: Duration,
    calls: u64,
    polls: u64,
}

impl Meter {
    pub fn enter_commit(&mut self, comm: &Communicator) {
        let Some(Reading { vitals: then, starved }) = self.resumed.take() else { return };
        let now = Reading::take(comm);
        self.latest = now.vitals;
        // A pause inside a call is taken off twice, which can only excuse a node. The recorder scales its ticks anew at each
        // reading, so its times may fall a little.
        let absent =
            self.latest.inside.saturating_sub(then.inside) + self.latest.paused.saturating_sub(then.paused);
        self.computing += self.latest.age.saturating_sub(then.age + absent);
        self.starved += now.starved.saturating_sub(starved);
        self.calls += self.latest.calls.saturating_sub(then.calls) + 1;
        self.polls += self.latest.polls.saturating_sub(then.polls);
    }

    pub fn leave_commit(&mut self, comm: &Communicator) {
        self.resumed = Some(Reading::take(comm));
        self.start = self.start.or(self.resumed);
    }

    /// The window's length when this commit was entered.
    pub fn time(&self) -> Duration {
        self.start.map_or(Duration::ZERO, |start| self.latest.age.saturating_sub(start.vitals.age))
    }

    /// All ranks call it, and get the same.
    pub fn survey(&self, comm: &Communicator) -> Result<Survey> {
        let (now, start) = (comm.vitals(), self.start.map(|it| it.vitals).unwrap_or_default());
        let label = kernel_label();
        let mut most = [now.age.saturating_sub(start.age).as_micros() as u64, label, !label];
        comm.allreduce(InPlace, &mut most, Operation::Max)?;
        // Nodes that are parts of one machine wait for the same cores, so that is no fault of any one.
        let excused = if most[1] == !most[2] { self.starved } else { Duration::ZERO };
        let is_polling = self.polls > POLLS_IN_A_WAIT * self.calls;
        let computing = if is_polling { Duration::ZERO } else { self.computing };
        let own = [computing, now.paused.saturating_sub(start.paused)];
        let [computing, pauses] = outliers(comm, [computing.saturating_sub(excused), own[1]], own)?;
        let calls = comm.allreduce_one(self.calls, Operation::Sum)?;
        Ok(Survey { time: Duration::from_micros(most[0]), calls, computing, pauses, link: None })
    }

    /// The node whose link is slow or lossy, if there is just one. All ranks call it, and get the same.
    pub fn find_poor_link(&self, comm: &Communicator) -> Result<Option<(Node, String)>> {
        let nodes = comm.layout().nodes();
        let (mut words, mut losses) = (vec![0; nodes * PATHS * PATH_WORDS], vec![0; nodes]);
        for (place, Path { from, to, speed }) in comm.time_paths().into_iter().take(PATHS).enumerate() {
            let path = [to as u64 + 1, speed.delay_ns, speed.bytes_per_s];
            words[(from * PATHS + place) * PATH_WORDS..][..PATH_WORDS].copy_from_slice(&path);
        }
        crate::reduce_table(comm, &mut words, Operation::Max)?;
        let (now, before) = (self.latest.losses, self.start.map(|it| it.vitals.losses).unwrap_or_default());
        for end in [own_node(comm), now.node] {
            losses[end] += now.packets.saturating_sub(before.packets);
        }
        comm.allreduce(InPlace, &mut losses, Operation::Sum)?;
        let paths = words.as_chunks::<PATH_WORDS>().0.iter().enumerate().filter(|(_, path)| path[0] > 0);
        let paths = Vec::from_iter(paths.map(|(place, &[to, delay_ns, bytes_per_s])| Path {
            from: place / PATHS,
            to: to as usize - 1,
            speed: Speed { delay_ns, bytes_per_s },
        }));
        Ok(only(Links::new(nodes, &paths).slow()).or_else(|| lossy(&losses)))
    }
}

pub fn own_node(comm: &Communicator) -> Node {
    comm.layout().node_of(comm.rank())
}

fn only<T>(all: Vec<T>) -> Option<T> {
    <[T; 1]>::try_from(all).ok().map(|[one]| one)
}

/// Each packet is counted in the `losses` of both its ends.
fn lossy(losses: &[u64]) -> Option<(Node, String)> {
    let all = losses.iter().sum::<u64>() / 2;
    let has_most =
        |&node: &Node| losses[node] >= TELLING_LOSSES && losses[node] as f64 >= SHARE_OF_LOSSES * all as f64;
    Some((only((0..losses.len()).filter(has_most).collect())?, "loses packets".into()))
}

/// A node has as much as the rank of its that has most. Only what a rank is `blamed` for can make its node the outlier, but
/// that is held against all that the others have, so an excuse never adds to a lead.
fn outliers(comm: &Communicator, blamed: [Duration; 2], own: [Duration; 2]) -> Result<[Outlier; 2]> {
    const NODE_BITS: u32 = 20;
    let (node, micros) = (own_node(comm), own.map(|it| it.as_micros() as u64));
    let mut first = blamed.map(|it| (it.as_micros() as u64) << NODE_BITS | node as u64);
    comm.allreduce(InPlace, &mut first, Operation::Max)?;
    let nodes = first.map(|it| it as Node % (1 << NODE_BITS));
    let mut next = [0, 1].map(|kind| if nodes[kind] == node { 0 } else { micros[kind] });
    comm.allreduce(InPlace, &mut next, Operation::Max)?;
    Ok([0, 1].map(|kind| Outlier {
        node: nodes[kind],
        most: Duration::from_micros(first[kind] >> NODE_BITS),
        next: Duration::from_micros(next[kind]),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_lossy_only_if_it_alone_has_a_part_in_nearly_all_of_many_losses() {
        assert_eq!(lossy(&[14, 30, 16, 2]).unwrap().0, 1);
        for losses in [[4, 10, 6, 0], [30, 30, 0, 0], [30, 40, 30, 20]] {
            assert_eq!(lossy(&losses), None);
        }
    }
}
