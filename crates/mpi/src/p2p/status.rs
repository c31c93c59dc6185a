//! Statuses.

use std::cell::Cell;
use std::ffi::c_int;

use shoal::{Envelope, raw};

use crate::abi::*;
use crate::argument::Counted;
use crate::datatype;
use crate::error::{Result, fail};

/// `MPI_Status`. The fields after `error` are the ones that the ABI leaves to us.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub struct Status {
    source: c_int,
    tag: c_int,
    error: c_int,
    bytes: u64,
    cancelled: c_int,
    _unused: [c_int; 2],
}

const _: () = assert!(size_of::<Status>() == F_STATUS_SIZE as usize * size_of::<c_int>());

/// Where a call puts its status, unless that is `MPI_STATUS_IGNORE`.
pub type StatusOut<'a> = Option<&'a Cell<Status>>;

impl Status {
    pub const EMPTY: Self =
        Self { source: ANY_SOURCE, tag: ANY_TAG, error: SUCCESS, bytes: 0, cancelled: 0, _unused: [0; 2] };
    pub const FROM_NOBODY: Self = Self { source: PROC_NULL, ..Self::EMPTY };
    pub const CANCELLED: Self = Self { cancelled: 1, ..Self::EMPTY };

    #[inline]
    pub fn of(comm: &raw::Comm, Envelope { source, tag, bytes }: Envelope) -> Self {
        let source = source - comm.peers().start;
        Self { source: source as c_int, tag: tag as c_int, bytes: bytes as u64, ..Self::EMPTY }
    }

    /// The status of a read or write of a file.
    pub fn of_bytes(bytes: usize) -> Self {
        Self { bytes: bytes as u64, ..Self::EMPTY }
    }

    /// Sets `MPI_ERROR` alone.
    #[inline]
    pub fn set_error(status: &Cell<Self>, error: c_int) {
        // SAFETY: it is a field of a cell's value, to which there is no reference.
        unsafe { (*status.as_ptr()).error = error };
    }

    /// Leaves `MPI_ERROR` alone, as calls that complete one request must.
    #[inline]
    pub fn store(self, status: StatusOut) {
        if let Some(status) = status {
            // SAFETY: as in `set_error`.
            status.set(Self { error: unsafe { (*status.as_ptr()).error }, ..self });
        }
    }
}

pub fn get_count<C: Counted>(status: &Cell<Status>, datatype: Datatype, count: &Cell<C>) -> Result {
    let (bytes, size_bytes) = (status.get().bytes as usize, datatype::typemap(datatype)?.shape().bytes());
    count.set(C::or_undefined(bytes.is_multiple_of(size_bytes).then(|| bytes / size_bytes.max(1))));
    Ok(())
}

pub fn get_elements<C: Counted>(status: &Cell<Status>, datatype: Datatype, count: &Cell<C>) -> Result {
    count.set(C::or_undefined(
        datatype::typemap(datatype)?.signature().values_in(status.get().bytes as usize),
    ));
    Ok(())
}

pub fn status_set_elements(status: &Cell<Status>, datatype: Datatype, count: Count) -> Result {
    let signature = datatype::typemap(datatype)?.signature();
    match usize::try_from(count).ok().and_then(|count| signature.bytes_of(count)) {
        Some(bytes) => status.set(Status { bytes: bytes as u64, ..status.get() }),
        None => fail!(ERR_COUNT, "no message of this datatype has {count} values"),
    }
    Ok(())
}

pub fn test_cancelled(status: &Cell<Status>, flag: &Cell<c_int>) -> Result {
    flag.set(status.get().cancelled);
    Ok(())
}

pub fn status_set_cancelled(status: &Cell<Status>, flag: c_int) -> Result {
    status.set(Status { cancelled: (flag != 0).into(), ..status.get() });
    Ok(())
}

pub fn status_get_source(status: &Cell<Status>, source: &Cell<c_int>) -> Result {
    source.set(status.get().source);
    Ok(())
}

pub fn status_set_source(status: &Cell<Status>, source: c_int) -> Result {
    status.set(Status { source, ..status.get() });
    Ok(())
}

pub fn status_get_tag(status: &Cell<Status>, tag: &Cell<c_int>) -> Result {
    tag.set(status.get().tag);
    Ok(())
}

pub fn status_set_tag(status: &Cell<Status>, tag: c_int) -> Result {
    status.set(Status { tag, ..status.get() });
    Ok(())
}

pub fn status_get_error(status: &Cell<Status>, error: &Cell<c_int>) -> Result {
    error.set(status.get().error);
    Ok(())
}

pub fn status_set_error(status: &Cell<Status>, error: c_int) -> Result {
    status.set(Status { error, ..status.get() });
    Ok(())
}
