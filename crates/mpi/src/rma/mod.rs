//! Shared-memory windows. Programs load and store in them: there are no one-sided transfers.

pub(crate) mod epoch;

use std::cell::Cell;
use std::ffi::c_int;
use std::fmt::Debug;

use shoal::Rank;
use shoal::raw::window::{self, Share, WindowError};

use self::epoch::Epochs;
use crate::abi::*;
use crate::annotation::{Annotated, Annotations};
use crate::argument::Integer;
use crate::comm::group;
use crate::env::info;
use crate::error::errhandler::{Handled, Handler, Slot};
use crate::error::{Error, Result, fail};
use crate::handle::Table;
use crate::{attribute, comm, env};

const APART_HINT: &str = "alloc_shared_noncontig";

/// What an `MPI_Win` stands for.
pub struct Window {
    pub raw: window::Window,
    pub epochs: Epochs,
    is_apart: bool,
    /// The size and the displacement unit are kept here for the attributes that point at them.
    bytes: Aint,
    unit_bytes: c_int,
    annotations: Annotations,
    errhandler: Slot,
}

pub static WINDOWS: Table<Win, Window> = Table::new(ERR_WIN);

pub fn get<'call>(window: Win) -> Result<&'call Window> {
    // SAFETY: by the caller's contract no other thread frees it, and no call keeps the reference.
    unsafe { WINDOWS.get(window) }
}

impl Window {
    pub fn member(&self, rank: c_int) -> Result<Rank> {
        match Rank::try_from(rank) {
            Ok(rank) if rank < self.raw.comm().size() => Ok(rank),
            _ => fail!(ERR_RANK, "there is no rank {rank} in a window of {}", self.raw.comm().size()),
        }
    }

    fn base(&self, rank: Rank) -> Address {
        Address::of(std::ptr::with_exposed_provenance::<u8>(self.raw.parts()[rank].memory.address()))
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
            WIN_CREATE_FLAVOR => Some(Address::of(const { &WIN_FLAVOR_SHARED })),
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
            WindowError::Failure(failure) => failure.into(),
        }
    }
}

pub fn win_allocate_shared(
    bytes: Aint,
    unit: impl Integer,
    hints: Info,
    comm: Comm,
    base: Address,
    handle: &Cell<Win>,
) -> Result {
    handle.set(WIN_NULL);
    base.store(Address::NULL)?;
    if bytes < 0 {
        fail!(ERR_SIZE, "the size is {bytes}");
    }
    let Some(unit_bytes @ 1..) = unit.try_into().ok().and_then(|unit: Count| c_int::try_from(unit).ok())
    else {
        fail!(ERR_DISP, "the displacement unit is not a positive int");
    };
    let is_apart = info::hint(hints, APART_HINT)?.is_some_and(|value| value == "true");
    let raw = window::Window::new(
        comm::get_intra(comm)?,
        Share::new(bytes as usize, unit_bytes as usize, is_apart),
    )?;
    let window = Window {
        epochs: Epochs::new(raw.comm().size()),
        raw,
        is_apart,
        bytes,
        unit_bytes,
        annotations: Annotations::default(),
        errhandler: Slot::new(Handler::FATAL),
    };
    base.store(window.base(window.raw.comm().rank()))?;
    handle.set(WINDOWS.insert(window)?);
    Ok(())
}

/// `MPI_PROC_NULL` means the first rank whose part is not empty.
pub fn win_shared_query<U: TryFrom<usize, Error: Debug>>(
    window: Win,
    rank: c_int,
    bytes: &Cell<Aint>,
    unit: &Cell<U>,
    base: Address,
) -> Result {
    let window = get(window)?;
    let parts = window.raw.parts();
    let rank = match rank {
        PROC_NULL => parts.iter().position(|part| !part.memory.is_empty()).unwrap_or(0),
        _ => window.member(rank)?,
    };
    bytes.set(parts[rank].memory.len() as Aint);
    unit.set(parts[rank].unit_bytes.try_into().expect("its owner gave an int"));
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
    info::give([(APART_HINT, is_apart), env::MEMORY_KINDS], used)
}

pub fn win_free(window: &Cell<Win>) -> Result {
    // A callback may change the program's variable.
    let handle = window.get();
    attribute::delete_all(handle)?;
    WINDOWS.remove(handle)?;
    window.set(WIN_NULL);
    Ok(())
}
