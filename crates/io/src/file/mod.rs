//! An open file: its life, its size and its settings.

mod opening;
mod pointers;
mod transfers;

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use shoal::raw::Comm;

use self::pointers::OwnPointer;
pub use self::pointers::{Advance, Whence};
pub use self::transfers::Position;
use crate::background::Queue;
use crate::consensus::{Consensus, NOTHING};
use crate::disk::{Disk, Mode};
use crate::error::{Error, Result, fail};
use crate::fence::retry_while_in_use;
use crate::hints::{Hints, Tuning};
use crate::sidecar::{SharedPointer, Sidecar};
use crate::view::{Representation, View};
use crate::{deleting, lock};

/// A file that all ranks of a communicator have opened together.
///
/// A collective call fails on every rank or on none, unless a process or a link fails in it. A rank that cannot make its
/// call, say for a bad argument, must [decline](Self::decline) it.
pub struct File {
    /// A duplicate, so that calls on the file and on the program's communicator need no common order.
    comm: Comm,
    disk: Disk,
    mode: Mode,
    sidecar: Sidecar,
    state: Mutex<State>,
    /// The shared pointer, or the fault after which ranks may differ on it. It is locked before `state`.
    shared: Mutex<Result<SharedPointer>>,
    /// When a fault last ended a nonblocking write of this rank alone.
    last_fault: Mutex<Option<(Instant, Error)>>,
    /// Nonblocking calls. An independent one must not queue behind a collective one, which waits for other ranks.
    independent: Queue,
    collective: Queue,
}

struct State {
    view: Arc<View>,
    pointer: OwnPointer,
    tuning: Tuning,
    is_atomic: bool,
    /// Whether this rank has written at its own pointer, and at the shared one.
    has_written_at: [bool; 2],
}

impl File {
    /// Collective. Syncs the file, or deletes it if its mode says so. Nothing but dropping it may follow.
    pub fn close(&self) -> Result {
        let consensus = self.begin("close");
        let own_part = self.save(self.comm.rank() == 0).and_then(|()| self.check_closing());
        let saved = consensus.check(own_part).and_then(|()| self.check_shared_pointer(&consensus));
        let removed = self.on_first_rank(&consensus, || {
            match saved {
                Ok(()) => self.sidecar.remove(&self.disk),
                Err(_) => self.sidecar.remove_after_finalizing(),
            }
            if saved.is_ok() && self.mode.write {
                self.disk.end_log()?;
            }
            if self.mode.delete_on_close { self.delete() } else { Ok(()) }
        });
        saved.and(removed).and_then(|()| self.for_scratch_files(shoal::link::scratch::forget))
    }

    /// Does something with each path that closing removes, and that this rank's keeper is to remove after a fault.
    fn for_scratch_files(&self, act: fn(&Path) -> io::Result<()>) -> Result {
        // A sidecar that stays behind harms no data, so two ranks are enough.
        let sidecar = [0, self.comm.size() - 1].contains(&self.comm.rank()).then(|| self.sidecar.path());
        let mut paths = self.mode.delete_on_close.then_some(&self.disk.path).into_iter().chain(&sidecar);
        paths.try_for_each(|path| act(path).map_err(|cause| Error::of_system(&cause, "keep track of", path)))
    }

    /// Collective. What any rank has written survives a loss of power once this has succeeded.
    pub fn sync(&self) -> Result {
        let consensus = self.begin("sync");
        let own_part = self.sync_own_part(self.comm.rank() == 0).and_then(|()| self.disk.refresh());
        consensus.check(own_part)?;
        if self.mode.write && self.disk.has_log() {
            self.on_first_rank(&consensus, || self.disk.end_log())?;
        }
        self.check_shared_pointer(&consensus)
    }

    /// Waits for this rank's nonblocking calls, and syncs the file without the other ranks' help.
    pub fn flush(&self) -> Result {
        self.drain();
        self.save(true)
    }

    /// Asks for the errors that a file system keeps until a file is closed. That drops the program's `lockf` locks on it.
    pub fn check_closing(&self) -> Result {
        if self.mode.write && !self.mode.delete_on_close { self.disk.check_closing() } else { Ok(()) }
    }

    fn save(&self, with_name: bool) -> Result {
        if self.mode.delete_on_close { Ok(()) } else { self.sync_own_part(with_name) }
    }

    fn sync_own_part(&self, with_name: bool) -> Result {
        if !self.mode.write {
            return Ok(());
        }
        self.disk.sync()?;
        if with_name { self.disk.sync_name() } else { Ok(()) }
    }

    /// Deletes this file, and no other that has taken its name.
    fn delete(&self) -> Result {
        if !self.disk.has_its_name()? {
            fail!(
                NoSuchFile,
                "the file was moved or deleted while it was open: cannot delete {}",
                self.path().display()
            );
        }
        deleting::delete(&self.comm, self.path())
    }

    /// Stands in for any collective call, which then fails on the other ranks with `error`.
    pub fn decline(&self, error: Error) {
        let _ = self.begin("decline").check::<()>(Err(error));
    }

    /// The ranks that have opened it.
    pub fn comm(&self) -> &Comm {
        &self.comm
    }

    /// Its absolute name.
    pub fn path(&self) -> &Path {
        &self.disk.path
    }

    /// Its size in bytes.
    pub fn size(&self) -> Result<u64> {
        let _turn = self
            .takes_turns()
            .then(|| self.sidecar.lock_despite_failures(&self.comm, &self.disk))
            .transpose()?;
        Ok(self.disk.metadata()?.len())
    }

    /// Collective. Cuts the file short, or extends it with zeroes.
    pub fn set_size(&self, bytes: u64) -> Result {
        self.resize(("set_size", bytes), Disk::set_size)
    }

    /// Collective. Reserves space on the disk for the first `bytes`.
    pub fn preallocate(&self, bytes: u64) -> Result {
        self.resize(("preallocate", bytes), Disk::preallocate)
    }

    fn resize(&self, call: (&str, u64), change: fn(&Disk, u64) -> Result) -> Result {
        let consensus = self.begin(call);
        let fence = self.disk.fence(&self.comm);
        let stand_in =
            |()| (self.comm.rank() == 0).then(|| retry_while_in_use(|| fence.stand_in())).transpose();
        let held =
            consensus.check(self.check_writable().and_then(|()| self.check_seekable()).and_then(stand_in));
        let changed = held.and_then(|_held| {
            self.on_first_rank(&consensus, || {
                let _lock = fence.enter()?;
                self.comm.await_lease("resizing a file")?;
                change(&self.disk, call.1)
            })
        });
        changed.inspect_err(|error| fence.note_failed_call(error))
    }

    /// Collective. Sets the view and rewinds both pointers. With no `displacement`, it starts at the shared pointer.
    /// Returns the displacement.
    pub fn set_view(&self, displacement: Option<u64>, view: View, hints: Hints) -> Result<u64> {
        let consensus = self.begin(("set_view", view.representation, displacement.is_none()));
        self.tune(hints, &consensus)?;
        self.with_shared_pointer(&consensus, |shared, current| {
            let displacement = match displacement {
                Some(given) => given,
                None => consensus.check(self.view().offset_of_etype(current))?,
            };
            let mut state = lock(&self.state);
            state.view = Arc::new(view.displaced(displacement));
            state.pointer.move_to(0);
            shared.set(0);
            Ok(displacement)
        })
    }

    /// That of the view.
    pub fn representation(&self) -> Representation {
        self.view().representation
    }

    /// Collective.
    pub fn set_hints(&self, hints: Hints) -> Result {
        self.tune(hints, &self.begin("set_hints"))
    }

    /// The values in use.
    pub fn hints(&self) -> Hints {
        self.tuning().as_hints()
    }

    /// Collective. In atomic mode, ranks take turns with the whole file.
    pub fn set_atomic(&self, is_atomic: bool) -> Result {
        lock(&self.state).is_atomic = self.begin(("set_atomic", is_atomic)).check(Ok(is_atomic))?;
        Ok(())
    }

    /// Whether it is in atomic mode.
    pub fn is_atomic(&self) -> bool {
        lock(&self.state).is_atomic
    }

    fn view(&self) -> Arc<View> {
        lock(&self.state).view.clone()
    }

    fn tuning(&self) -> Tuning {
        lock(&self.state).tuning
    }

    fn tune(&self, hints: Hints, consensus: &Consensus) -> Result {
        lock(&self.state).tuning = self.tuning().with(Ok(hints), consensus)?;
        Ok(())
    }

    /// Begins a blocking collective call, once the nonblocking calls before it have ended.
    fn begin(&self, call: impl std::hash::Hash) -> Consensus<'_> {
        self.drain();
        Consensus::new(&self.comm, call)
    }

    fn drain(&self) {
        self.independent.drain(&self.comm);
        self.collective.drain(&self.comm);
    }

    /// Has rank 0 make a change for all.
    fn on_first_rank(&self, consensus: &Consensus, change: impl FnOnce() -> Result) -> Result {
        consensus.check(if self.comm.rank() == 0 {
            self.check_own_membership().and_then(|()| change())
        } else {
            Ok(())
        })
    }

    /// The number that `rank` finds.
    fn ask(&self, rank: usize, consensus: &Consensus, find: impl FnOnce() -> Result<u64>) -> Result<u64> {
        let own = if self.comm.rank() == rank { find() } else { Ok(NOTHING) };
        Ok(consensus.minima(own.map(|number| [number]))?[0])
    }
}
