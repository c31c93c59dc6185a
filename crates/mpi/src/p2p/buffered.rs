//! Buffered sends, and the buffers that are attached for them.
//!
//! An attached buffer only sets how much may be waiting. Its bytes are never touched.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::{Arc, Mutex, MutexGuard};

use shoal::raw::{Action, SendBuffer, SendMode};

use crate::abi::*;
use crate::argument::{self, Counted};
use crate::comm::{self, Communicator};
use crate::error::{Result, fail};
use crate::p2p::sending;
use crate::request::{Blocking, Continuation, Mode};

/// Where a buffer may be attached: the process has one such place, and so has each communicator.
#[derive(Default)]
pub struct Berth(Mutex<Option<Arc<Attached>>>);

struct Attached {
    address: Aint,
    size_bytes: usize,
    buffer: SendBuffer,
}

static PROCESS: Berth = Berth(Mutex::new(None));

impl Berth {
    fn lock(&self) -> MutexGuard<'_, Option<Arc<Attached>>> {
        crate::guard::lock(&self.0)
    }

    fn get(&self) -> Option<Arc<Attached>> {
        self.lock().clone()
    }

    fn attach(&self, address: Address, size: Count) -> Result {
        let (size_bytes, capacity_bytes) = match usize::try_from(size) {
            _ if address.is_automatic() => (0, usize::MAX),
            Ok(bytes) => address.output(bytes).map(|_| (bytes, bytes))?,
            Err(_) => fail!(ERR_ARG, "the size {size} is negative"),
        };
        let mut attached = self.lock();
        if attached.is_some() {
            fail!(ERR_BUFFER, "a buffer is attached already");
        }
        let buffer = SendBuffer::new(capacity_bytes, crate::adapter::bsend_overhead_bytes());
        *attached = Some(Arc::new(Attached { address: address.expose(), size_bytes, buffer }));
        Ok(())
    }

    /// With nothing attached it gives a null pointer. If a send has failed, it returns the error and detaches all the same.
    fn detach<C: Counted>(&self, address: Address, size: &Cell<C>) -> Result {
        // SAFETY: by the caller's contract it is the place of a pointer.
        let address = unsafe { argument::required(address.cast::<Aint>(), "buffer_addr")? };
        let flushed = self.flush(COMM_SELF, Blocking);
        let attached = self.lock().take();
        address.set(attached.as_ref().map_or(0, |attached| attached.address));
        size.set(C::or_undefined(Some(attached.map_or(0, |attached| attached.size_bytes))));
        flushed
    }

    /// The handler of `comm` hears of a request's error.
    fn flush(&self, comm: Comm, mode: impl Mode) -> Result {
        let (comm, action) = self.get().map_or((COMM_SELF, Action::Nothing), |it| (comm, it.buffer.flush()));
        mode.perform(comm::get(comm)?, action, Continuation::Nothing)
    }
}

pub fn bsend(
    buffer: Address,
    count: Count,
    datatype: Datatype,
    to: c_int,
    tag: c_int,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let send = sending(comm, (buffer, count, datatype), to, tag, SendMode::Standard)?;
    mode.perform_with(
        comm,
        move |comm: &Communicator| send_copy(comm, &send).map(|()| Action::Nothing),
        Continuation::Nothing,
    )
}

fn send_copy(comm: &Communicator, send: &Action) -> Result {
    let Action::Send { to, tag, data, .. } = send else { return Ok(()) };
    let Some(attached) = comm.berth.get().or_else(|| PROCESS.get()) else {
        fail!(ERR_BUFFER, "no buffer is attached");
    };
    if !attached.buffer.send(comm, *to, *tag, data)? {
        fail!(
            ERR_BUFFER,
            "the attached buffer of {} bytes has no room for {} more",
            attached.size_bytes,
            data.len()
        );
    }
    Ok(())
}

pub fn buffer_attach(address: Address, size: Count) -> Result {
    PROCESS.attach(address, size)
}

pub fn buffer_detach<C: Counted>(address: Address, size: &Cell<C>) -> Result {
    PROCESS.detach(address, size)
}

pub fn buffer_flush(mode: impl Mode) -> Result {
    PROCESS.flush(COMM_SELF, mode)
}

pub fn comm_attach_buffer(comm: Comm, address: Address, size: Count) -> Result {
    comm::get(comm)?.berth.attach(address, size)
}

pub fn comm_detach_buffer<C: Counted>(comm: Comm, address: Address, size: &Cell<C>) -> Result {
    comm::get(comm)?.berth.detach(address, size)
}

pub fn comm_flush_buffer(comm: Comm, mode: impl Mode) -> Result {
    comm::get(comm)?.berth.flush(comm, mode)
}
