//! Watching the windows that have a silent member, in case the program polls them.

use std::sync::atomic::Ordering::Relaxed;

use shoal_wire::{Cause, CommId, Fabric};

use crate::comm::{Polling, WindowUse};
use crate::engine::Engine;

impl<F: Fabric> Engine<F> {
    /// Watches exactly the windows that have a silent member.
    pub(crate) fn review_windows(&mut self) {
        let windows: Vec<_> = self.comms.iter().filter(|it| it.1.window.is_some()).map(|it| *it.0).collect();
        for id in windows {
            let is_watched = self.first_silent(self.group(id)).is_some();
            let window = self.comms.get_mut(&id).expect("it was just listed").window_mut();
            window.status.is_watched.store(is_watched, Relaxed);
            if !is_watched {
                window.polling = Polling::default();
            }
        }
    }

    /// Must be told of each use of a window that [is watched](super::WindowStatus::is_watched), and may fail that.
    pub fn watch_window(&mut self, id: CommId, what: WindowUse) {
        let group = self.group(id);
        let Some(silent) = self.first_silent(group).and_then(|it| group.rank_of(it)) else { return };
        self.with_comm(id, |comm, worker| {
            if comm.window_mut().polling.note(what, worker.fabric.now()) {
                comm.lose_link(worker, silent, Cause::LinkDown);
            }
        });
    }

    /// Whether the window will fail as the rank unlocks its own part, unless a [store](WindowUse::Store) is noted first.
    /// None is looked for in memory that an exit handler may have freed.
    pub fn needs_own_stores(&self, id: CommId) -> bool {
        self.comms[&id].window.as_ref().is_some_and(|it| !it.is_withdrawn && it.polling.would_unlock_fail())
    }
}
