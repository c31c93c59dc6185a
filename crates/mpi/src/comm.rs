//! Communicators.

use std::borrow::Cow;
use std::cell::Cell;
use std::ffi::c_int;
use std::ops::Deref;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use shoal::Rank;
use shoal::raw::{self, Action};

use crate::abi::*;
use crate::error::{Result, fail};
use crate::group;
use crate::handle::{Handle, Table, invalid};
use crate::request::{Mode, Sequel};

/// What an `MPI_Comm` stands for. Pending requests share it, so it outlasts `MPI_Comm_free` for them.
pub struct Communicator {
    /// Empty while a nonblocking call is still making it, and [`get`] refuses it until then.
    raw: OnceLock<raw::Comm>,
    errhandler: AtomicUsize,
}

static PREDEFINED: OnceLock<[Arc<Communicator>; 2]> = OnceLock::new();
static COMMS: Table<Comm, Arc<Communicator>> = Table::new(ERR_COMM);

pub fn predefine(world: raw::Comm, alone: raw::Comm) {
    PREDEFINED.get_or_init(|| [world, alone].map(|raw| Communicator::new(raw.into(), ERRORS_ARE_FATAL)));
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

/// Keeps a communicator alive. The predefined ones never end, which spares them two atomic operations.
#[inline]
pub fn hold(comm: &Arc<Communicator>) -> Cow<'static, Arc<Communicator>> {
    let predefined = PREDEFINED.get().into_iter().flatten().find(|other| Arc::ptr_eq(other, comm));
    predefined.map_or_else(|| Cow::Owned(comm.clone()), Cow::Borrowed)
}

impl Communicator {
    fn new(raw: OnceLock<raw::Comm>, errhandler: Errhandler) -> Arc<Self> {
        Arc::new(Self { raw, errhandler: errhandler.bits().into() })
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

    /// A handle for a communicator that was made from this one.
    fn add_child(&self, raw: OnceLock<raw::Comm>) -> Result<Comm> {
        COMMS.insert(Self::new(raw, self.errhandler()))
    }
}

impl Deref for Communicator {
    type Target = raw::Comm;

    #[inline]
    fn deref(&self) -> &raw::Comm {
        self.raw.get().expect("only finished communicators are handed out")
    }
}

/// Performs an action that makes a communicator. The handle is given at once, since the variable for it need
/// not outlast a nonblocking call.
pub fn create(parent: Comm, action: Action, child: &Cell<Comm>, mode: impl Mode) -> Result {
    let parent = get(parent)?;
    child.set(parent.add_child(OnceLock::new())?);
    mode.perform(parent, action, Sequel::Create(child.get()))
        .or_else(|error| comm_free(child).and(Err(error)))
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

pub fn comm_group(comm: Comm, group: &Cell<Group>) -> Result {
    group.set(group::add(get(comm)?.processes().collect())?);
    Ok(())
}

pub fn comm_compare(left: Comm, right: Comm, result: &Cell<c_int>) -> Result {
    let processes = |comm| get(comm).map(|comm| comm.processes().collect::<Vec<_>>());
    result.set(match group::compare(&processes(left)?, &processes(right)?) {
        IDENT if left != right => CONGRUENT,
        likeness => likeness,
    });
    Ok(())
}

pub fn comm_dup(comm: Comm, copy: &Cell<Comm>, mode: impl Mode) -> Result {
    create(comm, Action::Duplicate, copy, mode)
}

pub fn comm_split(comm: Comm, colour: c_int, key: c_int, part: &Cell<Comm>) -> Result {
    let comm = get(comm)?;
    part.set(COMM_NULL);
    if colour < 0 && colour != UNDEFINED {
        fail!(ERR_ARG, "the colour {colour} is negative, and not MPI_UNDEFINED");
    }
    if let Some(raw) = comm.split(colour.try_into().ok(), key.into())? {
        part.set(comm.add_child(raw.into())?);
    }
    Ok(())
}

pub fn comm_free(comm: &Cell<Comm>) -> Result {
    if let COMM_WORLD | COMM_SELF = comm.get() {
        fail!(ERR_COMM, "a predefined communicator cannot be freed");
    }
    COMMS.remove(comm.get())?;
    comm.set(COMM_NULL);
    Ok(())
}
