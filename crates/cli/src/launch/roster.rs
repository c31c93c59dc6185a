//! What has become of each rank, and the exit status that follows from it.

use shoal_plan::Rank;

use super::Site;
use super::wire::Ending;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Running,
    Stopped,
    Ended,
    /// On another machine.
    Elsewhere,
}

pub struct Roster {
    states: Vec<State>,
    /// The number of ranks in each state.
    counts: [usize; 4],
    /// Whether an injected fault has hit each rank, or the job has left it out. How a victim ends is not the job's concern.
    victims: Vec<bool>,
    has_bystander_ended: bool,
    /// Each bystander that has failed, in order.
    failures: Vec<(Rank, Ending)>,
    first_victims_failure: Option<u8>,
}

impl Roster {
    pub fn new(site: &Site) -> Self {
        let size = site.layout.size();
        let states: Vec<_> =
            (0..size).map(|rank| if site.holds(rank) { State::Running } else { State::Elsewhere }).collect();
        let own = states.iter().filter(|&&state| state == State::Running).count();
        Self {
            states,
            counts: [own, 0, 0, size - own],
            victims: vec![false; size],
            has_bystander_ended: false,
            failures: Vec::new(),
            first_victims_failure: None,
        }
    }

    pub fn count(&self, state: State) -> usize {
        self.counts[state as usize]
    }

    /// Whether all of this machine's have.
    pub fn have_all_ended(&self) -> bool {
        self.count(State::Running) + self.count(State::Stopped) == 0
    }

    pub fn first(&self, state: State) -> Option<Rank> {
        self.states.iter().position(|&other| other == state)
    }

    pub fn set(&mut self, rank: Rank, state: State) {
        let before = std::mem::replace(&mut self.states[rank], state);
        self.counts[before as usize] -= 1;
        self.counts[state as usize] += 1;
    }

    pub fn end(&mut self, rank: Rank, ending: Ending) {
        let status = ending.status();
        self.set(rank, State::Ended);
        self.has_bystander_ended |= !self.victims[rank];
        if status != 0 && self.victims[rank] {
            self.first_victims_failure.get_or_insert(status);
        } else if status != 0 {
            self.failures.push((rank, ending));
        }
    }

    pub fn hit(&mut self, rank: Rank) {
        self.victims[rank] = true;
    }

    pub fn is_victim(&self, rank: Rank) -> bool {
        self.victims[rank]
    }

    pub fn has_failure(&self) -> bool {
        !self.failures.is_empty()
    }

    pub fn failures(&self) -> impl Iterator<Item = (Rank, Ending)> {
        self.failures.iter().copied()
    }

    /// Whether the job has finished without its stopped ranks. If all are stopped, it is merely suspended.
    pub fn are_only_stragglers_left(&self) -> bool {
        self.count(State::Running) == 0 && self.has_bystander_ended
    }

    /// Victims' failures count only if there was nobody else.
    pub fn status(&self) -> u8 {
        let first_failure = self.failures().next().map(|(_, ending)| ending.status());
        if self.has_bystander_ended { first_failure } else { self.first_victims_failure }.unwrap_or(0)
    }
}
