//! What signals do to an idle spare.
//!
//! Most programs set their handlers only after `MPI_Init`, so a spare has none for a signal that is meant for the ranks. It
//! ignores those to which programs give a meaning of their own. At a request to end, it asks a working rank, and does as that does.

use std::sync::Arc;

use shoal_os::launch::outliving_user_signals;
use shoal_program::exit::with_appeals;
use shoal_wire::{CommId, Process};

use super::Runtime;
use super::limits::ASKED_WORKERS;
use crate::diagnose::status::{Answer, Asker, Query, Question};
use crate::directory::{Directory, Secret};

/// Waits until this spare is recruited or dismissed. Without the owner's `key` it obeys every request to end.
pub(crate) fn stand_by(
    runtime: &Arc<Runtime>,
    directory: Arc<Directory>,
    key: Option<Secret>,
) -> Option<CommId> {
    let wait = || runtime.wait_for_world();
    let Some(key) = key else { return outliving_user_signals(wait).flatten() };
    let is_spared = |signal| {
        let is_spared = do_workers_outlive(signal, runtime, &directory, &key);
        if is_spared {
            crate::progress::ending::report_ignored_request();
        }
        is_spared
    };
    let doorbell = Arc::downgrade(&runtime.descriptors.doorbell);
    let wake = move || _ = doorbell.upgrade().inspect(|doorbell| doorbell.ring_own());
    outliving_user_signals(|| with_appeals(wake, is_spared, wait))
}

fn do_workers_outlive(signal: i32, runtime: &Runtime, directory: &Directory, key: &Secret) -> bool {
    let (me, workers) = runtime.with(|engine| {
        let failed = engine.failed(CommId::JOB);
        let works = |process: &Process| !engine.is_idle_spare(*process) && !failed.contains(process);
        (engine.config().me, Vec::from_iter(directory.processes().filter(works)))
    });
    let inquiry = |&worker| (directory.node_of(worker), Question::For(worker, Query::Outlives(signal)));
    let inquiries = Vec::from_iter(workers.iter().step_by(workers.len() / ASKED_WORKERS + 1).map(inquiry));
    Asker::new(directory, directory.node_of(me), key)
        .is_ok_and(|mut asker| matches!(asker.ask_any(&inquiries), Some(Answer::Outlives(true))))
}
