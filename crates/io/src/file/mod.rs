//! An open file: its life, its size and its settings.

mod pointers;
mod rollback;
mod transfers;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

use shoal::raw::{Comm, Purpose};

pub use self::pointers::Whence;
pub use self::transfers::Position;
use crate::background::Queue;
use crate::consensus::{Consensus, NOTHING};
use crate::disk::{Disk, Mode};
use crate::error::{Error, Result};
use crate::file_system::check_coherent;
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
    /// Nonblocking calls. An independent one must not queue behind a collective one, which waits for other ranks.
    independent: Queue,
    collective: Queue,
}

struct State {
    view: Arc<View>,
    /// This rank's file pointer, in etypes.
    pointer: u64,
    shared: SharedPointer,
    tuning: Tuning,
    is_atomic: bool,
}

impl File {
    /// Collective. Rank 0 goes first, and alone creates the file. A rank whose arguments are invalid gives the error.
    pub fn open(parent: &Comm, arguments: Result<(&Path, Mode, Hints)>) -> Result<Self> {
        let comm = parent.duplicate_hidden(Purpose::File.signature())?;
        let mode = arguments.as_ref().ok().map(|(_, mode, _)| *mode);
        let consensus = Consensus::new(&comm, ("open", mode));
        let (path, mode, hints) = consensus.check(arguments)?;
        let open = |create| Disk::open(path, Mode { create, ..mode }, hints.permissions.unwrap_or(0o666));
        let open_first = || {
            if mode.create {
                comm.await_lease("creating a file")?;
            }
            let evictions = comm.evictions() as u64;
            if mode.write {
                deleting::cancel_late_deletions(&comm, path)?;
            }
            Ok((if path.exists() { 0 } else { evictions }, Some(open(mode.create)?)))
        };
        let first = if comm.rank() == 0 { open_first() } else { Ok((NOTHING, None)) };
        let [earlier_evictions] = consensus.minima(first.as_ref().map(|it| [it.0]).map_err(Error::clone))?;
        let disk = first?.1.map_or_else(|| open(false), Ok);
        let (metadata, disk) = consensus.check(disk.and_then(|disk| {
            if mode.write {
                disk.fence(&comm).admit(earlier_evictions as usize)?;
            }
            Ok((disk.metadata()?, disk))
        }))?;

        let token = getrandom::u64().map_err(|cause| Error::of_system(&cause.into(), "open", path));
        let [token, bytes, least_inode, not_most_inode] =
            consensus.minima(token.map(|token| [token, metadata.len(), metadata.ino(), !metadata.ino()]))?;
        // Ranks may spell one file's name differently, and some file systems number it differently on each node.
        let name = (least_inode != !not_most_inode).then_some(&disk.path);
        let hints = Hints { stripe_bytes: hints.stripe_bytes.or(Some(metadata.blksize())), ..hints };
        let tuning = Tuning::DEFAULT.with(Ok(hints), &Consensus::new(&comm, ("open", name)))?;
        check_coherent(&consensus, &disk, &metadata, mode.write)?;

        let pointer = if mode.append { bytes } else { 0 };
        let shared = SharedPointer::new(pointer);
        let state = Mutex::new(State { view: Arc::default(), pointer, shared, tuning, is_atomic: false });
        let (sidecar, (independent, collective)) = (Sidecar::beside(&disk.path, token), Default::default());
        Ok(Self { comm, disk, mode, sidecar, state, independent, collective })
    }

    /// Collective. Syncs the file, or deletes it if its mode says so. Nothing but dropping it may follow.
    pub fn close(&self) -> Result {
        let consensus = self.begin("close");
        let synced = consensus.check(self.flush());
        let removed = self.on_first_rank(&consensus, || {
            self.sidecar.remove();
            if self.mode.delete_on_close { deleting::delete(&self.comm, &self.disk.path) } else { Ok(()) }
        });
        synced.and(removed)
    }

    /// Collective. What any rank has written survives a loss of power once this has succeeded.
    pub fn sync(&self) -> Result {
        self.begin("sync").check(self.disk.sync())
    }

    /// This rank's own part of closing: waits for its nonblocking calls, and syncs what it has written.
    pub fn flush(&self) -> Result {
        self.drain();
        if self.mode.delete_on_close { Ok(()) } else { self.disk.sync() }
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
        consensus.check(self.check_writable().and_then(|()| self.check_seekable()))?;
        self.on_first_rank(&consensus, || {
            let _lock = self.disk.fence(&self.comm).enter()?;
            self.comm.await_lease("resizing a file")?;
            change(&self.disk, call.1)
        })
    }

    /// Collective. Sets the view and rewinds both pointers. With no `displacement`, it starts at the shared pointer.
    /// Returns the displacement.
    pub fn set_view(&self, displacement: Option<u64>, view: View, hints: Hints) -> Result<u64> {
        let consensus = self.begin(("set_view", view.representation, displacement.is_none()));
        let displacement = match displacement {
            Some(given) => given,
            None => consensus.check(self.view().offset_of_etype(self.find_shared_pointer(&consensus)?))?,
        };
        self.tune(hints, &consensus)?;
        let mut state = lock(&self.state);
        (state.view, state.pointer) = (Arc::new(view.displaced(displacement)), 0);
        state.shared.set(0);
        Ok(displacement)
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
        self.independent.drain();
        self.collective.drain();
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
