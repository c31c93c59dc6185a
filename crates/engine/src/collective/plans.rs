//! The plans that a lane keeps, so that a repeated call allocates nothing.

use std::ops::{Index, IndexMut};

use rustc_hash::FxHashMap;
use shoal_plan::{Call, Chooser};

use super::executor::Program;
use crate::host::Host;
use crate::limits::CACHED_PLANS;
use crate::roster::Roster;
use crate::signature::Signature;
use crate::{Fabric, Observation};

pub(super) struct Plans<M> {
    chooser: Chooser,
    /// What the members have agreed on in place of the job's algorithm.
    pub algorithm: Option<Option<String>>,
    kept: Vec<(Call, Program<M>)>,
    /// Where each call is in `kept`. If it is empty, what is there is out of date, though one may still be running.
    index: FxHashMap<Call, usize>,
    /// The one that was used last. Models repeat a call, and comparing is cheaper than hashing.
    latest: Option<usize>,
    /// The one to replace next, once there is no room for more.
    oldest: usize,
}

impl<M> Default for Plans<M> {
    fn default() -> Self {
        let (chooser, kept, index) = Default::default();
        Self { chooser, algorithm: None, kept, index, latest: None, oldest: 0 }
    }
}

impl<M: Clone> Plans<M> {
    /// Finds or makes the plan for a call, while none is running. Returns its index.
    #[inline(always)]
    pub fn find<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        call: &Call,
        signature: Signature,
    ) -> usize {
        match self.latest {
            Some(latest) if self.kept[latest].0 == *call => latest,
            _ => self.look_up(host, roster, call, signature),
        }
    }

    #[inline(never)]
    fn look_up<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        call: &Call,
        signature: Signature,
    ) -> usize {
        let index = self.index.get(call).copied().unwrap_or_else(|| {
            let Host { job, observations, .. } = host;
            let note = |name: &str, cost: shoal_plan::Cost| {
                if let Some(observations) = observations {
                    let (group, algorithm, predicted_ns) = (roster.id, name.to_owned(), cost.time_ns);
                    observations.push_back(Observation::Planned {
                        group,
                        call: signature,
                        algorithm,
                        predicted_ns,
                    });
                }
            };
            let plan = self.chooser.plan(
                roster.layout(),
                call,
                &job.machine,
                self.algorithm.as_ref().unwrap_or(&job.algorithm).as_deref(),
                roster.rank,
                note,
            );
            self.keep(call, Program::new(plan, call, roster))
        });
        self.latest = Some(index);
        index
    }

    fn keep(&mut self, call: &Call, program: Program<M>) -> usize {
        if self.index.is_empty() {
            self.kept.clear();
        }
        let mut index = self.kept.len();
        if index < CACHED_PLANS {
            self.kept.push((call.clone(), program));
        } else {
            (index, self.oldest) = (self.oldest, (self.oldest + 1) % CACHED_PLANS);
            let (replaced, _) = std::mem::replace(&mut self.kept[index], (call.clone(), program));
            self.index.remove(&replaced);
        }
        self.index.insert(call.clone(), index);
        index
    }

    pub fn latest(&self) -> Option<&Program<M>> {
        self.latest.map(|latest| &self[latest])
    }

    /// Has later calls choose and plan anew.
    pub fn forget(&mut self) {
        *self = Self {
            kept: std::mem::take(&mut self.kept),
            algorithm: self.algorithm.take(),
            ..Self::default()
        };
    }
}

impl<M> Index<usize> for Plans<M> {
    type Output = Program<M>;

    #[inline(always)]
    fn index(&self, index: usize) -> &Program<M> {
        &self.kept[index].1
    }
}

impl<M> IndexMut<usize> for Plans<M> {
    #[inline(always)]
    fn index_mut(&mut self, index: usize) -> &mut Program<M> {
        &mut self.kept[index].1
    }
}
