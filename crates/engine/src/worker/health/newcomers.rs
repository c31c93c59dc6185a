//! What a rank knows of the nodes that have [joined the running job](shoal_agent::Newcomer).

use shoal_agent::control::{SortedIndex, View};
use shoal_wire::Fabric;

use crate::worker::Worker;

impl<F: Fabric> Worker<F> {
    /// How many nodes the job began with.
    fn founders(&self) -> usize {
        self.everybody.layout().nodes() - self.config.vacancies
    }

    /// Where the numbers of the vacancies begin, once `admitted` have been used. Vacancies come last, so that is both a
    /// process and a sorted index.
    pub(super) fn first_vacant(&self, admitted: usize) -> SortedIndex {
        let (layout, node) = (self.everybody.layout(), self.founders() + admitted);
        if node < layout.nodes() { layout.first_sorted_rank(node) } else { layout.size() }
    }

    /// The processes that do not exist yet, by this view.
    pub fn vacant(&self, view: &View) -> std::ops::Range<SortedIndex> {
        self.first_vacant(view.failure_log.eviction_state.admitted.len())..self.everybody.size()
    }

    /// Learns their names and addresses. A decision that gives a newcomer a rank comes in the same view or a later one.
    pub fn meet_newcomers(&mut self) {
        for (node, newcomer) in self.health.view.failure_log.newcomers(self.founders()) {
            if let Some(name) = std::sync::Arc::make_mut(&mut self.config.node_names).get_mut(node) {
                name.clone_from(&newcomer.name);
                self.fabric.introduce(node, &newcomer.address);
            }
        }
    }
}
