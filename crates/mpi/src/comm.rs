//! Communicators.

use std::borrow::Cow;
use std::cell::Cell;
use std::ffi::c_int;
use std::ops::{Deref, Range};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use shoal::Rank;
use shoal::raw::{self, Action};

use crate::abi::*;
use crate::buffered::Berth;
use crate::error::{Result, fail};
use crate::group;
use crate::handle::{Handle, Table, invalid};
use crate::request::{Mode, Sequel};
use crate::topology::Shape;

/// What an `MPI_Comm` stands for. Pending requests share it, so it outlasts `MPI_Comm_free` for them.
///
/// Each begins in [`new`](Self::new), most by way of [`child`](Self::child), and is its maker's to change until it
/// is [registered](Self::register). What only a duplicate inherits is added in [`comm_dup`].
pub struct Communicator {
    /// Empty while a nonblocking call is still making it, and [`get`] refuses it until then.
    raw: OnceLock<raw::Comm>,
    errhandler: AtomicUsize,
    pub shape: Option<Arc<Shape>>,
    /// For buffered sends.
    pub berth: Berth,
}

static PREDEFINED: OnceLock<[Arc<Communicator>; 2]> = OnceLock::new();
static COMMS: Table<Comm, Arc<Communicator>> = Table::new(ERR_COMM);

pub fn predefine(world: raw::Comm, alone: raw::Comm) {
    PREDEFINED
        .get_or_init(|| [world, alone].map(|raw| Arc::new(Communicator::new(raw.into(), ERRORS_ARE_FATAL))));
}

#[inline(always)]
pub fn get<'call>(comm: Comm) -> Result<&'call Arc<Communicator>> {
    let found = match (comm, PREDEFINED.get()) {
        (COMM_WORLD, Some([world, _])) => world,
        (COMM_SELF, Some([_, alone])) => alone,
        // SAFETY: by the caller's contract no other thread frees it, and no call keeps the reference.
        _ => unsafe { COMMS.get(comm)? },
    };
    found.raw.get().map(|_| found).ok_or_else(|| invalid(ERR_COMM, comm))
}

#[inline(always)]
pub fn is_inter(comm: Comm) -> bool {
    comm != COMM_WORLD && get(comm).is_ok_and(|comm| comm.is_inter())
}

/// For the calls that are not defined on intercommunicators.
pub fn get_intra<'call>(comm: Comm) -> Result<&'call Arc<Communicator>> {
    match get(comm)? {
        comm if comm.is_inter() => fail!(ERR_COMM, "this call does not take an intercommunicator"),
        comm => Ok(comm),
    }
}

pub fn get_inter<'call>(comm: Comm) -> Result<&'call Arc<Communicator>> {
    match get(comm)? {
        comm if comm.is_inter() => Ok(comm),
        _ => fail!(ERR_COMM, "this call needs an intercommunicator"),
    }
}

/// Keeps a communicator alive. The predefined ones never end, which spares them two atomic operations.
#[inline]
pub fn hold(comm: &Arc<Communicator>) -> Cow<'static, Arc<Communicator>> {
    let predefined = PREDEFINED.get().into_iter().flatten().find(|other| Arc::ptr_eq(other, comm));
    predefined.map_or_else(|| Cow::Owned(comm.clone()), Cow::Borrowed)
}

impl Communicator {
    pub fn new(raw: OnceLock<raw::Comm>, errhandler: Errhandler) -> Self {
        Self { raw, errhandler: errhandler.bits().into(), shape: None, berth: Berth::default() }
    }

    pub fn errhandler(&self) -> Errhandler {
        Errhandler::from_bits(self.errhandler.load(Ordering::Relaxed))
    }

    pub fn set_errhandler(&self, errhandler: Errhandler) {
        self.errhandler.store(errhandler.bits(), Ordering::Relaxed);
    }

    /// Checks that `rank` is a member's. If not, the error is of the given class.
    #[inline]
    pub fn member(&self, rank: c_int, class: c_int) -> Result<Rank> {
        match Rank::try_from(rank) {
            Ok(rank) if rank < self.size() => Ok(rank),
            _ => fail!(class, "there is no rank {rank} in a communicator of {}", self.size()),
        }
    }

    /// The member that a message for or from `rank` means. On an intercommunicator it is of the remote group.
    #[inline]
    pub fn peer(&self, rank: c_int, class: c_int) -> Result<Rank> {
        let Range { start, end } = self.peers();
        match Rank::try_from(rank) {
            Ok(rank) if rank < end - start => Ok(start + rank),
            _ => fail!(class, "there is no rank {rank} in a communicator of {}", end - start),
        }
    }

    /// A communicator made from this one, with only what every child inherits.
    pub fn child(&self, raw: OnceLock<raw::Comm>) -> Self {
        Self::new(raw, self.errhandler())
    }

    /// Gives it a handle.
    pub fn register(self) -> Result<Comm> {
        COMMS.insert(Arc::new(self))
    }
}

impl Deref for Communicator {
    type Target = raw::Comm;

    #[inline]
    fn deref(&self) -> &raw::Comm {
        self.raw.get().expect("only finished communicators are handed out")
    }
}

/// Performs an action that fills in `child`. The handle is given at once, since the variable for it need not
/// outlast a nonblocking call.
pub fn create(
    parent: &Arc<Communicator>,
    action: Action,
    child: Communicator,
    handle: &Cell<Comm>,
    mode: impl Mode,
) -> Result {
    handle.set(child.register()?);
    mode.perform(parent, action, Sequel::Create(handle.get()))
        .or_else(|error| comm_free(handle).and(Err(error)))
}

/// Puts the new communicator behind its handle. A handle that gets none stays good only for freeing.
pub fn finish_creating(child: Comm, raw: raw::Comm) -> Result {
    // SAFETY: as in `get`.
    unsafe { COMMS.get(child)? }.raw.get_or_init(|| raw);
    Ok(())
}

pub fn comm_rank(comm: Comm, rank: &Cell<c_int>) -> Result {
    rank.set(get(comm)?.rank() as c_int);
    Ok(())
}

pub fn comm_size(comm: Comm, size: &Cell<c_int>) -> Result {
    size.set(get(comm)?.size() as c_int);
    Ok(())
}

pub fn comm_test_inter(comm: Comm, flag: &Cell<c_int>) -> Result {
    flag.set(get(comm)?.is_inter().into());
    Ok(())
}

pub fn comm_remote_size(comm: Comm, size: &Cell<c_int>) -> Result {
    size.set(get_inter(comm)?.peers().len() as c_int);
    Ok(())
}

pub fn comm_group(comm: Comm, group: &Cell<Group>) -> Result {
    let comm = get(comm)?;
    group.set(if comm.is_inter() {
        group::select(comm.members(), comm.side())
    } else {
        group::share(comm.members())
    }?);
    Ok(())
}

pub fn comm_remote_group(comm: Comm, group: &Cell<Group>) -> Result {
    let comm = get_inter(comm)?;
    group.set(group::select(comm.members(), comm.peers())?);
    Ok(())
}

pub fn comm_compare(left: Comm, right: Comm, result: &Cell<c_int>) -> Result {
    let (a, b) = (get(left)?, get(right)?);
    let local = group::compare((a.members(), a.side()), (b.members(), b.side()));
    let remote = group::compare((a.members(), a.peers()), (b.members(), b.peers()));
    // The constants ascend as likeness falls.
    result.set(if left == right { IDENT } else { local.max(remote).max(CONGRUENT) });
    Ok(())
}

pub fn comm_dup(comm: Comm, copy: &Cell<Comm>, mode: impl Mode) -> Result {
    let parent = get(comm)?;
    let child = Communicator { shape: parent.shape.clone(), ..parent.child(OnceLock::new()) };
    create(parent, Action::Duplicate, child, copy, mode)
}

pub fn comm_free(comm: &Cell<Comm>) -> Result {
    if let COMM_WORLD | COMM_SELF = comm.get() {
        fail!(ERR_COMM, "a predefined communicator cannot be freed");
    }
    COMMS.remove(comm.get())?;
    comm.set(COMM_NULL);
    Ok(())
}
