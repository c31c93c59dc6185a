//! Error handlers, and which one hears of an error.
//!
//! An object embeds a [`Slot`], its handle implements [`Handled`], and `table/` then points that kind's calls
//! at the functions here.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, Once};

use shoal_os::unwinding::Uncancellable;

use crate::abi::*;
use crate::comm::Communicator;
use crate::env::{abort, init};
use crate::error::{self, Error, Result, fail};
use crate::guard::lock;
use crate::handle::{Handle, Table};
use crate::io;

/// A handler that the program has made. Its handle lasts while the program or an object holds it.
struct Custom {
    /// The [`Handle::KIND`] of the objects that it is for.
    kind: &'static str,
    /// Takes the bits of the object's handle, and the code.
    function: Box<dyn Fn(usize, c_int) + Send + Sync>,
    holders: Mutex<Holders>,
}

/// The program's and the objects' references to a handler. They are counted apart, so that a program that
/// frees too often cannot take a handler from an object.
#[derive(PartialEq)]
struct Holders {
    program: usize,
    library: usize,
}

static CUSTOM: Table<Errhandler, Custom> = Table::new(ERR_ERRHANDLER);

/// `None` for a predefined handler.
fn custom<'call>(errhandler: Errhandler) -> Result<Option<&'call Custom>> {
    match errhandler {
        ERRORS_ARE_FATAL | ERRORS_ABORT | ERRORS_RETURN => Ok(None),
        // SAFETY: only the last holder removes it, and whoever asks is a holder until the reference ends.
        _ => unsafe { CUSTOM.get(errhandler) }.map(Some),
    }
}

/// Changes who holds a handler, and ends it if nobody does.
fn recount(errhandler: Errhandler, change: impl FnOnce(&mut Holders) -> Result) -> Result {
    let Some(custom) = custom(errhandler)? else { return Ok(()) };
    let mut holders = lock(&custom.holders);
    change(&mut holders)?;
    let is_unheld = *holders == Holders { program: 0, library: 0 };
    drop(holders);
    if is_unheld { CUSTOM.remove(errhandler).map(drop) } else { Ok(()) }
}

/// The library's hold on a handler.
pub struct Handler {
    errhandler: Errhandler,
    /// Whether it is the one that files start with, which returns errors to a program that has not asked for them.
    is_file_default: bool,
}

impl Handler {
    pub const FATAL: Self = Self { errhandler: ERRORS_ARE_FATAL, is_file_default: false };
    pub const RETURN: Self = Self { errhandler: ERRORS_RETURN, is_file_default: false };
    pub const FILE_DEFAULT: Self = Self { errhandler: ERRORS_RETURN, is_file_default: true };

    /// Checks that `errhandler` is one for objects of the kind `H`.
    pub fn hold<H: Handle>(errhandler: Errhandler) -> Result<Self> {
        if let Some(other) = custom(errhandler)?.filter(|custom| custom.kind != H::KIND) {
            fail!(ERR_ERRHANDLER, "the handler is for an MPI_{}, and not an MPI_{}", other.kind, H::KIND);
        }
        let handler = Self { errhandler, is_file_default: false }.counted();
        if !handler.is_fatal() {
            shoal::progress::ending::set_errors_fatal(false);
            // Until now a revocation would have ended the job as surely as a deadlock does.
            _ = init::get().map(|job| job.expect_revocations(true));
        }
        Ok(handler)
    }

    fn counted(self) -> Self {
        self.custom().inspect(|custom| lock(&custom.holders).library += 1);
        self
    }

    fn custom(&self) -> Option<&Custom> {
        custom(self.errhandler).ok().flatten()
    }

    /// `MPI_ERRORS_ABORT` ends as much as `MPI_Abort` does, which is the whole job.
    pub fn is_fatal(&self) -> bool {
        matches!(self.errhandler, ERRORS_ARE_FATAL | ERRORS_ABORT)
    }
}

impl Drop for Handler {
    fn drop(&mut self) {
        let release = |holders: &mut Holders| {
            holders.library -= 1;
            Ok(())
        };
        assert!(recount(self.errhandler, release).is_ok(), "a held handler has a handle");
    }
}

/// Where an object keeps its handler.
pub struct Slot(Mutex<Handler>);

impl Slot {
    pub const fn new(handler: Handler) -> Self {
        Self(Mutex::new(handler))
    }

    pub fn get(&self) -> Handler {
        Handler { ..*lock(&self.0) }.counted()
    }
}

pub trait Handled: Handle + 'static {
    fn slot<'call>(self) -> Result<&'call Slot>;
}

/// `MPI_FILE_NULL` has the handler that files start with, which also hears of calls that have no file.
impl Handled for File {
    fn slot<'call>(self) -> Result<&'call Slot> {
        static DEFAULT: Slot = Slot::new(Handler::FILE_DEFAULT);
        if self == FILE_NULL { Ok(&DEFAULT) } else { Ok(&io::get(self)?.errhandler) }
    }
}

/// What a call's arguments say about whose error it is.
#[derive(Clone, Copy)]
pub enum Owner {
    Comm(Comm),
    Win(Win),
    File(File),
    /// The call is given the handler of what it is to make.
    Errhandler(Errhandler),
}

/// A handler, and the object that it hears about.
pub struct Listener {
    handler: Handler,
    object_bits: usize,
}

impl Listener {
    pub fn to(error: &Error, owner: Owner) -> Self {
        if let Some(file) = error.file() {
            return Self { handler: file.errhandler.get(), object_bits: file.handle.bits() };
        }
        if let (Some(window), Some(handler)) = (error.0.window, &error.0.last_handler) {
            return Self { handler: Handler { ..*handler }.counted(), object_bits: window.bits() };
        }
        let own = match (error.comm(), error.0.window.map_or(owner, Owner::Win)) {
            (Some(comm), _) => Ok(Self::of_communicator(comm)),
            (None, Owner::Comm(comm)) => Self::of(comm),
            (None, Owner::Win(window)) => Self::of(window),
            (None, Owner::File(file)) => Self::of(file).or_else(|_| Self::of(FILE_NULL)),
            (None, Owner::Errhandler(errhandler)) => Handler::hold::<Comm>(errhandler)
                .map(|handler| Self { handler, object_bits: COMM_NULL.bits() }),
        };
        own.unwrap_or_else(|_| Self::of_last_resort())
    }

    fn of(object: impl Handled) -> Result<Self> {
        Ok(Self { handler: object.slot()?.get(), object_bits: object.bits() })
    }

    pub fn of_communicator(comm: &Communicator) -> Self {
        Self { handler: comm.errhandler.get(), object_bits: comm.handle().bits() }
    }

    /// An error that belongs to no object is `MPI_COMM_SELF`'s. Before MPI 4.0 it was `MPI_COMM_WORLD`'s, and
    /// programs still count on that, so either may keep it from being fatal.
    fn of_last_resort() -> Self {
        let mut candidates = [COMM_SELF, COMM_WORLD].into_iter().flat_map(Self::of);
        let fatal = Self { handler: Handler::FATAL, object_bits: COMM_SELF.bits() };
        candidates.find(|listener| !listener.handler.is_fatal()).unwrap_or(fatal)
    }

    /// Whether the program has not asked for this error's code, and so may well not look at it.
    pub fn is_unasked(&self) -> bool {
        self.handler.is_fatal() || self.handler.is_file_default && is_fatal(None)
    }

    pub fn end_if_fatal(&self, error: &Error) {
        // A valid program that looks at no code would otherwise lose its output, and end with status 0.
        let may_go_unseen = self.handler.is_file_default
            && matches!(error.class(), ERR_UNSUPPORTED_OPERATION | ERR_UNSUPPORTED_DATAREP);
        if self.handler.is_fatal() && !error.0.is_never_fatal || error.is_fatal() || may_go_unseen {
            abort::end(error, abort::status_for(error));
        }
    }

    /// MPI returns errors on files unasked, and libraries count on it. A program that never looks must still learn of its loss.
    pub fn keep_if_unasked(&self, call: &str, error: &Error) {
        if !self.handler.is_file_default {
            return;
        }
        io::unchecked::keep(call, error);
        if matches!(error.class(), ERR_IO | ERR_NO_SPACE | ERR_QUOTA) {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| init::report(error.text()));
        }
    }

    /// Calls the program's function, if the handler has one. It may never return, so cancellation is not put off for it.
    pub fn tell(&self, code: c_int, uncancellable: &mut Option<Uncancellable>) {
        // After `MPI_Finalize` the function's own calls fail too, and would call it again without end.
        static IS_TELLING_LATE: AtomicBool = AtomicBool::new(false);
        if let Some(custom) = self.handler.custom()
            && !(init::is_finalized() && IS_TELLING_LATE.swap(true, Ordering::Relaxed))
        {
            *uncancellable = None;
            (custom.function)(self.object_bits, code);
            IS_TELLING_LATE.store(false, Ordering::Relaxed);
            *uncancellable = init::put_off_cancellation();
        }
    }
}

/// Whether an error on `comm` ends the program.
pub fn is_fatal(comm: Option<&Communicator>) -> bool {
    comm.map_or_else(Listener::of_last_resort, Listener::of_communicator).handler.is_fatal()
}

pub fn create_errhandler<H: Handled>(
    function: Option<unsafe extern "C" fn(*mut H, *mut c_int, ...)>,
    errhandler: &Cell<Errhandler>,
) -> Result {
    let context = crate::adapter::take_context();
    let Some(function) = function else { fail!(ERR_ARG, "the function is a null pointer") };
    // SAFETY: the program gave this function for such arguments.
    let function =
        Box::new(move |bits, mut code| unsafe { function(&mut H::from_bits(bits), &mut code, context) });
    let holders = Mutex::new(Holders { program: 1, library: 0 });
    errhandler.set(CUSTOM.insert(Custom { kind: H::KIND, function, holders })?);
    Ok(())
}

pub fn set_errhandler<H: Handled>(object: H, errhandler: Errhandler) -> Result {
    let slot = object.slot()?;
    *lock(&slot.0) = Handler::hold::<H>(errhandler)?;
    Ok(())
}

pub fn get_errhandler(object: impl Handled, errhandler: &Cell<Errhandler>) -> Result {
    let handler = object.slot()?.get();
    handler.custom().inspect(|custom| lock(&custom.holders).program += 1);
    errhandler.set(handler.errhandler);
    Ok(())
}

pub fn call_errhandler(object: impl Handled, code: c_int) -> Result {
    let mut uncancellable = init::put_off_cancellation();
    let listener = Listener::of(object)?;
    if listener.handler.is_fatal() {
        fail!(ERR_OTHER, "{}", error::describe(code)?);
    }
    listener.tell(code, &mut uncancellable);
    Ok(())
}

pub fn errhandler_free(errhandler: &Cell<Errhandler>) -> Result {
    recount(errhandler.get(), |holders| {
        let Some(fewer) = holders.program.checked_sub(1) else {
            fail!(ERR_ERRHANDLER, "the handler has already been freed");
        };
        holders.program = fewer;
        Ok(())
    })?;
    errhandler.set(ERRHANDLER_NULL);
    Ok(())
}
