//! What a rank knows of the nodes that have [joined the running job](shoal_agent::Newcomer).

use shoal_agent::control::{SortedIndex, View};
use shoal_wire::{CommId, Fabric};

use crate::Engine;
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
    pub(super) fn vacant(&self, view: &View) -> std::ops::Range<SortedIndex> {
        self.first_vacant(view.failure_log.eviction_state.admitted.len())..self.everybody.size()
    }

    /// Learns their names and addresses. A decision that gives a newcomer a rank comes in the same view or a later one.
    pub(super) fn meet_newcomers(&mut self) {
        for (node, newcomer) in self.view.failure_log.newcomers(self.founders()) {
            if let Some(name) = std::sync::Arc::make_mut(&mut self.config.node_names).get_mut(node) {
                name.clone_from(&newcomer.name);
                self.fabric.introduce(node, &newcomer.address);
            }
        }
    }
}

impl<F: Fabric> Engine<F> {
    /// How many more nodes may join and bring spares for `comm`. None can if it has lost a rank of another program,
    /// or if the job has no timeouts and so holds no votes.
    pub fn vacancies(&self, comm: CommId) -> usize {
        let (Worker { config, view, .. }, comm) = (&self.worker, &self.comms[&comm]);
        let mut lost = comm.failed.iter().map(|&rank| comm.peer_table.group.process(rank));
        if !self.worker.admits_newcomers
            || lost.any(|process| config.other_programs.iter().any(|run| run.contains(&process)))
        {
            return 0;
        }
        config.vacancies.saturating_sub(view.failure_log.eviction_state.admitted.len())
    }
}
