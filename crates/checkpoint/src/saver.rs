//! Sending a checkpoint to disk every so often, on threads, so that the program never waits for the disk.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use shoal::{Communicator, InPlace, Operation};

use crate::announce;
use crate::disk::Disk;
use crate::error::Result;
use crate::image::{Image, Label};
use crate::limits::STACK_BYTES;

/// Work on a thread of its own. When that ends, this has the text of its error, if it had one.
type Task = Arc<OnceLock<Option<String>>>;

fn spawn(work: impl FnOnce() -> Result + Send + 'static) -> Task {
    let task = Task::default();
    let result = task.clone();
    let run = move || _ = result.set(work().err().map(|error| error.to_string()));
    if let Err(cause) = shoal_os::process::spawn_library_thread("shoal-checkpoint", STACK_BYTES, run) {
        task.get_or_init(|| Some(format!("cannot start a thread: {cause}")));
    }
    task
}

pub struct Saver {
    pub disk: Disk,
    interval: Duration,
    last_start: Option<Instant>,
    /// The checkpoint that all ranks of this pass are writing.
    unconfirmed: Option<Label>,
    /// Whether all ranks have decided to write the next.
    is_due: bool,
    /// Whether the last write that has ended failed on any rank.
    pub has_failed: bool,
    writing: Task,
    tidying: Task,
}

impl Saver {
    pub fn new(disk: Disk, interval: Duration) -> Self {
        let [writing, tidying] = [(); 2].map(|()| Arc::new(None.into()));
        Self {
            disk,
            interval,
            last_start: None,
            unconfirmed: None,
            is_due: false,
            has_failed: false,
            writing,
            tidying,
        }
    }

    /// A fault may have kept some ranks from the write that was under way, so it is done again.
    pub fn begin_pass(&mut self) {
        if self.unconfirmed.take().is_some() || self.has_failed {
            self.last_start = None;
        }
        self.has_failed = false;
    }

    /// Finds out whether the write that was under way has ended, and whether the next is due. All ranks call it.
    pub fn review(&mut self, comm: &Communicator) -> Result {
        let error = self.writing.get().and_then(Option::as_ref);
        let ranks_from_here = comm.size() - comm.rank();
        let mut facts = [
            usize::from(self.writing.get().is_none() || self.tidying.get().is_none()),
            usize::from(self.last_start.is_none_or(|start| start.elapsed() >= self.interval)),
            error.map_or(0, |_| ranks_from_here),
        ];
        comm.allreduce(InPlace, &mut facts, Operation::Max)?;
        let [any_busy, any_due, ranks_from_first_error] = facts;
        self.is_due = any_busy == 0 && any_due > 0;
        let Some(label) = self.unconfirmed.take_if(|_| any_busy == 0) else { return Ok(()) };

        let has_failed = ranks_from_first_error > 0;
        self.has_failed = has_failed;
        if let Some(error) = error.filter(|_| ranks_from_first_error == ranks_from_here) {
            announce(format_args!("checkpoint {} is in memory only: {error}", label.number));
        }
        if comm.rank() == 0 {
            let disk = self.disk.clone();
            let tidy = move || if has_failed { disk.remove(label) } else { disk.confirm(label) };
            self.tidying = spawn(move || tidy().inspect_err(|error| announce(format_args!("{error}"))));
        }
        Ok(())
    }

    pub fn save_if_due(&mut self, image: &Image) {
        if std::mem::take(&mut self.is_due) {
            (self.unconfirmed, self.last_start) = (Some(image.header.label), Some(Instant::now()));
            let (disk, image) = (self.disk.clone(), image.clone());
            self.writing = spawn(move || disk.write(&image));
        }
    }

    /// Waits until this rank has nothing more to do on the disk.
    pub fn wait(&self) {
        self.writing.wait();
        self.tidying.wait();
    }
}
