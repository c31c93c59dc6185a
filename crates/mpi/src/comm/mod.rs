//! Communicators.

pub(crate) mod create;
pub(crate) mod group;
mod mpi4py;

use std::borrow::Cow;
use std::cell::Cell;
use std::ffi::c_int;
use std::ops::{Deref, Range};
use std::sync::atomic::{AtomicPtr, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use shoal::Rank;
use shoal::raw::{self, Action, Missed, Purpose};

use crate::abi::*;
use crate::annotation::{Annotated, Annotations};
use crate::env::{info, init};
use crate::error::errhandler::{Handled, Handler, Slot};
use crate::error::{Result, fail};
use crate::guard::lock;
use crate::handle::Table;
use crate::p2p::buffered::Berth;
use crate::request::{Continuation, Mode};
use crate::topo::Shape;
use crate::{attribute, env};

/// What an `MPI_Comm` stands for. Pending requests share it, so it outlasts `MPI_Comm_free` for them.
///
/// Each begins in [`new`](Self::new), most by way of [`child`](Self::child), and is its maker's to change until it
/// is [registered](Self::register). What only a duplicate inherits is added in [`comm_dup`].
pub struct Communicator {
    /// Empty while a nonblocking call is still making it, and [`get`] refuses it until then.
    raw: OnceLock<raw::Comm>,
    /// The request of the nonblocking call that is making it. Locked while `raw` is set.
    making: Mutex<Option<raw::Request>>,
    pub shape: Option<Arc<Shape>>,
    /// The buffer that is attached for buffered sends.
    pub berth: Berth,
    handle: OnceLock<Comm>,
    pub errhandler: Slot,
    annotations: Annotations,
}

/// `MPI_COMM_WORLD` and `MPI_COMM_SELF`, in boxes. Null until `MPI_Init`.
static PREDEFINED: [AtomicPtr<Arc<Communicator>>; 2] = [const { AtomicPtr::new(std::ptr::null_mut()) }; 2];
pub static COMMS: Table<Comm, Pinned> = Table::new(ERR_COMM);

/// Keeps the reference that [`get`] lends in place, though the handle is freed and its slot is used again.
type Pinned = Arc<Arc<Communicator>>;

pub fn predefine(world: raw::Comm, alone: raw::Comm) {
    for (handle, raw) in [(COMM_WORLD, world), (COMM_SELF, alone)] {
        define(handle, Communicator::new(raw.into(), Handler::FATAL));
    }
}

/// Returns what the handle stood for until now.
fn define(handle: Comm, comm: Communicator) -> *mut Arc<Communicator> {
    let boxed = Box::new(Arc::new(Communicator { handle: handle.into(), ..comm }));
    // Release: pairs with the acquire in `predefined`.
    PREDEFINED[usize::from(handle == COMM_SELF)].swap(Box::into_raw(boxed), Ordering::AcqRel)
}

#[inline(always)]
fn predefined(handle: Comm) -> Option<&'static Arc<Communicator>> {
    // SAFETY: only `replace_world` frees one, when nothing refers to it.
    unsafe { PREDEFINED[usize::from(handle == COMM_SELF)].load(Ordering::Acquire).as_ref() }
}

#[inline(always)]
pub fn get<'call>(comm: Comm) -> Result<&'call Arc<Communicator>> {
    let found = get_even_unfinished(comm)?;
    found.raw.get().map(|_| found).ok_or_else(|| COMMS.invalid(comm))
}

#[inline(always)]
pub fn is_inter(comm: Comm) -> bool {
    comm != COMM_WORLD && get(comm).is_ok_and(|comm| comm.is_inter())
}

#[inline(always)]
pub fn get_even_unfinished<'call>(comm: Comm) -> Result<&'call Arc<Communicator>> {
    match comm {
        COMM_WORLD | COMM_SELF => predefined(comm).ok_or_else(|| COMMS.invalid(comm)),
        // SAFETY: the slot is read only here. Where another thread may free the handle, the call has [`pin`]ned it.
        _ => unsafe { COMMS.get(comm) }.map(Arc::as_ref),
    }
}

/// Lets a call go on with its communicator if another thread frees that meanwhile.
#[inline(always)]
pub fn pin(comm: Comm) -> Option<Pinned> {
    if matches!(comm, COMM_WORLD | COMM_SELF | COMM_NULL) || !init::has_concurrent_calls() {
        return None;
    }
    // SAFETY: by the caller's contract the handle is not freed before its call has begun.
    unsafe { COMMS.get(comm) }.ok().cloned()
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

/// Keeps a communicator alive. The predefined ones outlast their requests, which spares them two atomic operations.
#[inline]
pub fn hold(comm: &Arc<Communicator>) -> Cow<'static, Arc<Communicator>> {
    let predefined =
        [COMM_WORLD, COMM_SELF].into_iter().filter_map(predefined).find(|other| Arc::ptr_eq(other, comm));
    predefined.map_or_else(|| Cow::Owned(comm.clone()), Cow::Borrowed)
}

impl Communicator {
    pub fn new(raw: OnceLock<raw::Comm>, handler: Handler) -> Self {
        Self {
            raw,
            making: Mutex::default(),
            handle: OnceLock::new(),
            errhandler: Slot::new(handler),
            annotations: Annotations::default(),
            shape: None,
            berth: Berth::default(),
        }
    }

    /// What the program knows it by, or did before freeing it.
    pub fn handle(&self) -> Comm {
        self.handle.get().copied().unwrap_or(COMM_NULL)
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
        match self.find_peer(rank) {
            Some(peer) => Ok(peer),
            None => fail!(class, "there is no rank {rank} in a communicator of {}", self.peers().len()),
        }
    }

    #[inline(always)]
    pub fn find_peer(&self, rank: c_int) -> Option<Rank> {
        let Range { start, end } = self.peers();
        Some(start.wrapping_add(Rank::try_from(rank).ok()?)).filter(|&peer| peer < end)
    }

    /// A communicator made from this one, with only what every child inherits.
    pub fn child(&self, raw: OnceLock<raw::Comm>) -> Self {
        Self::new(raw, self.errhandler.get())
    }

    /// Gives the communicator a handle.
    pub fn register(self) -> Result<Comm> {
        COMMS.insert_named(|handle| Arc::new(Arc::new(Self { handle: handle.into(), ..self })))
    }
}

impl Handled for Comm {
    fn slot<'call>(self) -> Result<&'call Slot> {
        Ok(&get_even_unfinished(self)?.errhandler)
    }
}

impl Annotated for Comm {
    const NULL: Self = COMM_NULL;

    fn annotations<'call>(self) -> Result<&'call Annotations> {
        Ok(&get_even_unfinished(self)?.annotations)
    }

    fn predefined_attribute(self, keyval: c_int) -> Result<Option<Address>> {
        get(self).and_then(|_| env::attribute(keyval))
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
    fill(parent, action, handle, mode)
}

fn fill(parent: &Arc<Communicator>, action: Action, handle: &Cell<Comm>, mode: impl Mode) -> Result {
    mode.perform(parent, action, Continuation::Create(handle.get()))
        .or_else(|error| comm_free(handle).and(Err(error)))
}

/// Notes which request is to fill in `child`.
pub fn begin_creating(child: Comm, making: raw::Request) {
    if let Ok(child) = get_even_unfinished(child) {
        *lock(&child.making) = Some(making);
    }
}

/// Puts the new communicator behind its handle. A handle that gets none stays good only for freeing.
pub fn finish_creating(child: Comm, raw: raw::Comm) -> Result {
    let child = get_even_unfinished(child)?;
    let mut making = lock(&child.making);
    if let Some(making) = making.take() {
        raw.catch_up(making);
    }
    child.raw.get_or_init(|| raw);
    Ok(())
}

/// Uses up the place of `call` among a communicator's calls: at once, or else as soon as the communicator is made.
pub fn miss(comm: &Communicator, call: Missed) {
    let making = lock(&comm.making);
    if let Some(raw) = comm.raw.get() {
        drop(making);
        raw.miss(call);
    } else if let (Some(making), Ok(job)) = (*making, init::get()) {
        job.miss_early(making, call);
    }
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
        group::select(comm.group(), comm.side())
    } else {
        group::share(comm.group())
    }?);
    Ok(())
}

pub fn comm_remote_group(comm: Comm, group: &Cell<Group>) -> Result {
    let comm = get_inter(comm)?;
    group.set(group::select(comm.group(), comm.peers())?);
    Ok(())
}

pub fn comm_compare(left: Comm, right: Comm, result: &Cell<c_int>) -> Result {
    let (a, b) = (get(left)?, get(right)?);
    let local = group::compare((a.group(), a.side()), (b.group(), b.side()));
    let remote = group::compare((a.group(), a.peers()), (b.group(), b.peers()));
    // The constants ascend as likeness falls.
    result.set(if left == right { IDENT } else { local.max(remote).max(CONGRUENT) });
    Ok(())
}

pub fn comm_dup(comm: Comm, copy: &Cell<Comm>, mode: impl Mode) -> Result {
    let parent = get(comm)?;
    let child = Communicator { shape: parent.shape.clone(), ..parent.child(OnceLock::new()) };
    copy.set(child.register()?);
    // First, since a call that fails must leave no request behind.
    if let Err(error) = attribute::copy_all(comm, copy.get()) {
        parent.decline_duplicate();
        return comm_free(copy).and(Err(error));
    }
    fill(parent, Action::Duplicate, copy, mode)?;
    mpi4py::note_duplicate(comm, copy)
}

pub fn comm_dup_with_info(comm: Comm, info: Info, copy: &Cell<Comm>, mode: impl Mode) -> Result {
    info::check(info)?;
    comm_dup(comm, copy, mode)
}

/// No hint changes what a communicator does, so none is kept.
pub fn comm_set_info(comm: Comm, info: Info) -> Result {
    get(comm).and(info::check(info))
}

pub fn comm_get_info(comm: Comm, used: &Cell<Info>) -> Result {
    get(comm)?;
    info::give([env::MEMORY_KINDS], used)
}

pub fn comm_free(comm: &Cell<Comm>) -> Result {
    if let COMM_WORLD | COMM_SELF = comm.get() {
        fail!(ERR_COMM, "a predefined communicator cannot be freed");
    }
    // A callback may change the program's variable.
    let handle = comm.get();
    attribute::delete_all(handle)?;
    COMMS.remove(handle)?;
    comm.set(COMM_NULL);
    Ok(())
}

/// Freeing lets what is pending complete later. This waits for that, and for every member.
pub fn comm_disconnect(comm: &Cell<Comm>) -> Result {
    if !matches!(comm.get(), COMM_WORLD | COMM_SELF) && !shoal_os::fork::is_child() {
        get(comm.get())?.meet(Purpose::Disconnect.signature())?;
        get(comm.get())?.finish_messages()?;
    }
    comm_free(comm)
}

/// No process is ever spawned.
pub fn comm_get_parent(parent: &Cell<Comm>) -> Result {
    parent.set(COMM_NULL);
    Ok(())
}
