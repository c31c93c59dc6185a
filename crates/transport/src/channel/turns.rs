//! Which ready connection is served next.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use shoal_plan::Lane;

use super::Route;
use super::limits::{LEAST_TURN_BYTES, TURN_BYTES};

/// Round robin within each lane, the small lane first, and a budget for each.
///
/// The poller's own order will not do: it is the same every time, so the first would spend the whole budget.
#[derive(Default)]
pub(super) struct Turns {
    lanes: [Line; 2],
    waiting: FxHashSet<Route>,
}

#[derive(Default)]
struct Line {
    routes: VecDeque<Route>,
    spent_bytes: usize,
}

impl Turns {
    pub fn renew_budgets(&mut self) {
        self.lanes.iter_mut().for_each(|line| line.spent_bytes = 0);
    }

    pub fn limit(&mut self, lane: Lane, bytes: usize) {
        self.lanes[lane as usize].spent_bytes = TURN_BYTES.saturating_sub(bytes);
    }

    pub fn join(&mut self, route: Route) {
        if self.waiting.insert(route) {
            self.lanes[route.lane as usize].routes.push_back(route);
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn next(&mut self) -> Option<Route> {
        let mut solvent = self.lanes.iter_mut().filter(|line| line.spent_bytes < TURN_BYTES);
        let route = solvent.find_map(|line| line.routes.pop_front())?;
        self.waiting.remove(&route);
        Some(route)
    }

    pub fn charge(&mut self, route: Route, bytes: usize) {
        self.lanes[route.lane as usize].spent_bytes += bytes.max(LEAST_TURN_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use shoal_plan::Lane::{Bulk, Small};

    use super::*;

    #[test]
    fn small_frames_go_first_and_streams_take_turns() {
        let routes = [(0, Bulk), (1, Bulk), (2, Small)].map(|(peer, lane)| Route { peer, lane });
        let mut turns = Turns::default();
        let mut pass = || {
            turns.renew_budgets();
            routes.into_iter().for_each(|route| turns.join(route));
            let serve = || turns.next().inspect(|&route| turns.charge(route, TURN_BYTES));
            std::iter::from_fn(serve).map(|route| route.peer).collect::<Vec<_>>()
        };
        assert_eq!([pass(), pass(), pass()], [[2, 0], [2, 1], [2, 0]]);
    }
}
