//! Making, querying and freeing windows.

pub(crate) mod epoch;
pub(crate) mod transfer;

use std::cell::Cell;
use std::ffi::c_int;
use std::fmt::Debug;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use shoal::Rank;
use shoal::raw::window::{self, Flavour, Share, WindowError};
use shoal_os::Region;

use self::epoch::{Epochs, LatestEpoch};
use crate::abi::*;
use crate::annotation::{Annotated, Annotations};
use crate::argument::Integer;
use crate::comm::group;
use crate::env::info;
use crate::error::errhandler::{Handled, Handler, Slot};
use crate::error::{Error, Result, fail};
use crate::handle::Table;
use crate::resilient::restores;
use crate::{attribute, comm, env, guard};

const APART_HINT: &str = "alloc_shared_noncontig";

/// The standard's other hints, which Shoal leaves as they are by default.
const DEFAULT_HINTS: [(&str, &str); 5] = [
    ("no_locks", "false"),
    ("accumulate_ordering", "rar,raw,war,waw"),
    ("accumulate_ops", "same_op_no_op"),
    ("same_size", "false"),
    ("same_disp_unit", "false"),
];

/// What an `MPI_Win` stands for.
pub struct Window {
    pub raw: window::Window,
    epochs: Mutex<Epochs>,
    latest: LatestEpoch,
    /// The base that the program gave to `MPI_Win_create`.
    given: Option<Address>,
    is_apart: bool,
    /// The size and the displacement unit are kept here for the attributes that point at them.
    bytes: Aint,
    unit_bytes: c_int,
    annotations: Annotations,
    errhandler: Slot,
    /// How many faults had been reported when the program made the window, or last opened an epoch on it.
    old_faults: AtomicU64,
}

pub static WINDOWS: Table<Win, Window> = Table::new(ERR_WIN);

pub fn get<'call>(window: Win) -> Result<&'call Window> {
    // SAFETY: by the caller's contract no other thread frees it, and no call keeps the reference.
    unsafe { WINDOWS.get(window) }
}

/// For a call that opens an epoch. The program goes on with the window, so it takes no fault so far to concern that.
fn get_for_epoch<'call>(window: Win) -> Result<&'call Window> {
    let window = get(window)?;
    window.old_faults.store(guard::reported_faults(), Relaxed);
    Ok(window)
}

impl Window {
    /// `None` for `MPI_PROC_NULL`.
    #[inline]
    fn target(&self, rank: c_int) -> Result<Option<Rank>> {
        match Rank::try_from(rank) {
            Ok(rank) if rank < self.raw.comm().size() => Ok(Some(rank)),
            _ if rank == PROC_NULL => Ok(None),
            _ => fail!(ERR_RANK, "there is no rank {rank} in a window of {}", self.raw.comm().size()),
        }
    }

    fn base(&self, rank: Rank) -> Address {
        let Some(part) = self.raw.mapped(rank) else { return Address::NULL };
        self.given.unwrap_or_else(|| Address::of(std::ptr::with_exposed_provenance::<u8>(part.address())))
    }
}

impl Annotated for Win {
    const NULL: Self = WIN_NULL;

    fn annotations<'call>(self) -> Result<&'call Annotations> {
        Ok(&get(self)?.annotations)
    }

    fn predefined_attribute(self, keyval: c_int) -> Result<Option<Address>> {
        let window = get(self)?;
        Ok(match keyval {
            WIN_BASE => Some(window.base(window.raw.comm().rank())),
            WIN_SIZE => Some(Address::of(&window.bytes)),
            WIN_DISP_UNIT => Some(Address::of(&window.unit_bytes)),
            WIN_CREATE_FLAVOR => Some(Address::of(match window.raw.flavour() {
                Flavour::Created => const { &WIN_FLAVOR_CREATE },
                Flavour::Allocated => const { &WIN_FLAVOR_ALLOCATE },
                Flavour::Shared => const { &WIN_FLAVOR_SHARED },
                Flavour::Dynamic => const { &WIN_FLAVOR_DYNAMIC },
            })),
            WIN_MODEL => Some(Address::of(const { &WIN_UNIFIED })),
            _ => None,
        })
    }
}

impl Handled for Win {
    fn slot<'call>(self) -> Result<&'call Slot> {
        Ok(&get(self)?.errhandler)
    }
}

impl From<WindowError> for Error {
    fn from(error: WindowError) -> Self {
        match error {
            WindowError::SeveralNodes(_) => Self::new(ERR_RMA_SHARED, error),
            WindowError::TooLarge | WindowError::Unmapped(_) => Self::new(ERR_NO_MEM, error),
            WindowError::Outside(_) => Self::new(ERR_RMA_RANGE, error),
            WindowError::Failure(failure) => failure.into(),
        }
    }
}

pub fn win_create(
    base: Address,
    bytes: Aint,
    unit: impl Integer,
    hints: Info,
    comm: Comm,
    handle: &Cell<Win>,
) -> Result {
    handle.set(WIN_NULL);
    make(Flavour::Created, Some(base), (bytes, unit), hints, comm, handle)
}

pub fn win_create_dynamic(hints: Info, comm: Comm, handle: &Cell<Win>) -> Result {
    handle.set(WIN_NULL);
    make(Flavour::Dynamic, None, (0, 1), hints, comm, handle)
}

pub fn win_allocate(
    bytes: Aint,
    unit: impl Integer,
    hints: Info,
    comm: Comm,
    base: Address,
    handle: &Cell<Win>,
) -> Result {
    allocate(Flavour::Allocated, (bytes, unit), hints, comm, base, handle)
}

pub fn win_allocate_shared(
    bytes: Aint,
    unit: impl Integer,
    hints: Info,
    comm: Comm,
    base: Address,
    handle: &Cell<Win>,
) -> Result {
    allocate(Flavour::Shared, (bytes, unit), hints, comm, base, handle)
}

fn allocate(
    flavour: Flavour,
    size: (Aint, impl Integer),
    hints: Info,
    comm: Comm,
    base: Address,
    handle: &Cell<Win>,
) -> Result {
    handle.set(WIN_NULL);
    base.store(Address::NULL)?;
    make(flavour, None, size, hints, comm, handle)?;
    let window = get(handle.get())?;
    base.store(window.base(window.raw.comm().rank()))
}

fn make(
    flavour: Flavour,
    given: Option<Address>,
    (bytes, unit): (Aint, impl Integer),
    hints: Info,
    comm: Comm,
    handle: &Cell<Win>,
) -> Result {
    let part_bytes = part_bytes(bytes)?;
    let Some(unit_bytes @ 1..) = unit.try_into().ok().and_then(|unit: Count| c_int::try_from(unit).ok())
    else {
        fail!(ERR_DISP, "the displacement unit is not a positive int");
    };
    let is_apart = info::hint(hints, APART_HINT)?.is_some_and(|value| value == "true");
    let share = match flavour {
        Flavour::Dynamic => Share::ADDRESS_SPACE,
        _ => Share::new(part_bytes, unit_bytes as usize, is_apart || flavour == Flavour::Allocated),
    };
    let memory = given.map(|base| base.output(part_bytes)).transpose()?;
    let window = Window {
        given,
        raw: window::Window::new(comm::get_intra(comm)?, flavour, share, memory)?,
        epochs: Mutex::default(),
        latest: LatestEpoch::new(),
        is_apart,
        bytes,
        unit_bytes,
        annotations: Annotations::default(),
        errhandler: Slot::new(Handler::FATAL),
        old_faults: guard::reported_faults().into(),
    };
    restores::note_new(&window);
    handle.set(WINDOWS.insert(window)?);
    Ok(())
}

fn part_bytes(bytes: Aint) -> Result<usize> {
    usize::try_from(bytes).map_err(|_| Error::new(ERR_SIZE, format_args!("the size is {bytes}")))
}

pub fn win_attach(window: Win, base: Address, bytes: Aint) -> Result {
    if !dynamic(window)?.attach(base.expose() as usize, base.output(part_bytes(bytes)?)?) {
        fail!(ERR_RMA_ATTACH, "some of this memory is attached already");
    }
    Ok(())
}

pub fn win_detach(window: Win, base: Address) -> Result {
    if !dynamic(window)?.detach(base.expose() as usize) {
        fail!(ERR_BASE, "no memory is attached at this address");
    }
    Ok(())
}

fn dynamic<'call>(window: Win) -> Result<&'call window::Window> {
    let window = &get(window)?.raw;
    if window.flavour() != Flavour::Dynamic {
        fail!(ERR_RMA_FLAVOR, "the window was not made by MPI_Win_create_dynamic");
    }
    Ok(window)
}

/// `MPI_PROC_NULL` means the first rank whose part is not empty. A part that this process cannot load from has no size.
pub fn win_shared_query<U: TryFrom<usize, Error: Debug>>(
    window: Win,
    rank: c_int,
    bytes: &Cell<Aint>,
    unit: &Cell<U>,
    base: Address,
) -> Result {
    let window = get(window)?;
    let first = || window.raw.comm().side().find(|&rank| window.raw.share(rank).bytes > 0).unwrap_or(0);
    let rank = window.target(rank)?.unwrap_or_else(first);
    window.raw.show_part(rank)?;
    bytes.set(window.raw.mapped(rank).map_or(0, Region::len) as Aint);
    unit.set(window.raw.share(rank).unit_bytes.try_into().expect("its owner gave an int"));
    base.store(window.base(rank))
}

pub fn win_get_group(window: Win, group: &Cell<Group>) -> Result {
    group.set(group::share(get(window)?.raw.comm().group())?);
    Ok(())
}

pub fn win_set_info(window: Win, hints: Info) -> Result {
    get(window).and(info::check(hints))
}

pub fn win_get_info(window: Win, used: &Cell<Info>) -> Result {
    let is_apart = if get(window)?.is_apart { "true" } else { "false" };
    info::give([(APART_HINT, is_apart), env::MEMORY_KINDS].into_iter().chain(DEFAULT_HINTS), used)
}

/// A window that has failed is freed too, and then the call returns its error.
pub fn win_free(window: &Cell<Win>) -> Result {
    // A callback may change the program's variable.
    let handle = window.get();
    if shoal_os::fork::is_child() {
        return WINDOWS.remove(window.replace(WIN_NULL)).map(std::mem::forget);
    }
    // This comes first, since a callback may free the window's memory.
    let wound_up = get(handle)?.wind_up();
    let is_recovering = guard::reported_faults() > get(handle)?.old_faults.load(Relaxed);
    attribute::delete_all(handle)?;
    let handler = WINDOWS.remove(handle)?.errhandler.get();
    window.set(WIN_NULL);
    // Freeing is a step of recovery, so it does not end a program that has just been told of a fault.
    let handler = if handler.is_fatal() && is_recovering { Handler::RETURN } else { handler };
    wound_up.map_err(|failure| Error::from(failure).on_freed_window(handle, handler))
}
