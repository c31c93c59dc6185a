//! What each collective must give. It is worked out once for all ranks, or checking would cost more than the run.

use std::collections::VecDeque;
use std::rc::Rc;

use shoal_plan::{Call, Collective, Rank};

use super::history::Meeting;
use super::script;
use crate::reference;
use crate::traffic::Traffic;

/// Ranks are never further apart than a few meetings. What is forgotten is merely worked out again.
const KEPT_MEETINGS: usize = 16;

#[derive(Default)]
pub struct Reckoning {
    traffic: Recent<Meeting, Option<Rc<Traffic>>>,
    /// What every rank brought, as a rank that made this call sees it.
    inputs: Recent<(Meeting, Call), Rc<[Vec<u8>]>>,
    /// The results of allreduces.
    sums: Recent<(Meeting, Call), Vec<u8>>,
}

impl Reckoning {
    /// What is exchanged in a meeting, if `call` is uneven.
    pub fn traffic(&mut self, seed: u64, meeting: Meeting, call: &Call, size: usize) -> Option<Rc<Traffic>> {
        let draw =
            || script::traffic(call, size, &mut script::rng_for(seed, ("traffic", meeting))).map(Rc::new);
        matches!(call.collective, Collective::VectorColl(_)).then(|| self.traffic.get(meeting, draw))?
    }

    /// What `rank` must get from its `call`.
    pub fn output(&mut self, seed: u64, meeting: Meeting, call: &Call, rank: Rank, size: usize) -> Vec<u8> {
        let input = |call: &Call, rank: Rank| {
            script::data(seed, (meeting, rank), call.contribution_bytes(rank, size))
        };
        if let Collective::VectorColl(_) = call.collective {
            let traffic = self.traffic(seed, meeting, &script::UNEVEN, size).expect("the call is uneven");
            let inputs = || (0..size).map(|rank| input(&traffic.call(rank), rank)).collect();
            return traffic.output(&self.inputs.get((meeting, script::UNEVEN), inputs), rank);
        }
        let key = (meeting, call.clone());
        let inputs = self.inputs.get(key.clone(), || (0..size).map(|rank| input(call, rank)).collect());
        let output = || reference::output(call, &inputs, rank);
        if let Collective::Allreduce(_) = call.collective { self.sums.get(key, output) } else { output() }
    }
}

struct Recent<K, V>(VecDeque<(K, V)>);

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: PartialEq, V: Clone> Recent<K, V> {
    fn get(&mut self, key: K, make: impl FnOnce() -> V) -> V {
        if let Some((_, value)) = self.0.iter().find(|(known, _)| *known == key) {
            return value.clone();
        }
        self.0.truncate(KEPT_MEETINGS - 1);
        self.0.push_front((key, make()));
        self.0[0].1.clone()
    }
}
