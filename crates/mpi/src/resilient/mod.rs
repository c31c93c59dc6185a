//! The resilient loop of [`shoal_checkpoint`], for C, Fortran and Python.
//!
//! The program's function is called once. A call that meets a fault tells the keeper, which starts the program again.

pub(crate) mod arrays;
pub(crate) mod keeping;
pub(crate) mod restores;
pub(crate) mod watch;
pub(crate) mod young_windows;

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use shoal::{Communicator, link};
use shoal_checkpoint::{Checkpoints, ErrorKind};
use shoal_os::unwinding::{Escape, contain};

use self::arrays::Protected;
use crate::abi::*;
use crate::env::{abort, init};
use crate::error::{Error, Result, fail};
use crate::guard::lock;
use crate::p2p::matched::MESSAGES;
use crate::{io, request};

struct Pass {
    checkpoints: Checkpoints<'static>,
    arrays: Protected,
}

/// The other ranks would wait for this one in the loop. So the job ends.
impl Escape for Pass {
    fn on_unwinding() {
        let text = "a pass of the resilient loop was left by an exception or by the end of its thread; it must return";
        abort::end(&Error::new(ERR_OTHER, text), ERR_OTHER)
    }
}

/// A call that works on it takes it out, so that a function of the program's which that calls cannot come here too.
static PASS: Mutex<Option<Pass>> = Mutex::new(None);
static IS_IN_PASS: AtomicBool = AtomicBool::new(false);

impl From<shoal_checkpoint::Error> for Error {
    fn from(error: shoal_checkpoint::Error) -> Self {
        match error {
            shoal_checkpoint::Error::Call(error) => error.into(),
            shoal_checkpoint::Error::Final(ErrorKind::Misuse, text) => Self::new(ERR_ARG, text),
            shoal_checkpoint::Error::Final(ErrorKind::Io, text) => Self::new(ERR_IO, text),
            shoal_checkpoint::Error::Final(_, text) => Self::new(ERR_OTHER, text),
        }
    }
}

pub fn is_in_pass() -> bool {
    IS_IN_PASS.load(Ordering::Relaxed)
}

pub fn run_resilient(function: MPIX_Resilient_function, context: Address) -> Result {
    let Some(function) = function else { fail!(ERR_ARG, "the function is a null pointer") };
    let world = Communicator::world_of(init::get()?);
    shoal_checkpoint::enter_loop(&world).map_err(|error| Error::new(ERR_OTHER, error))?;
    let outcome = run_pass(&world, || {
        let mut code = SUCCESS;
        // SAFETY: the program gave this function for this argument.
        contain::<Pass>(&mut || code = unsafe { function(context) });
        code
    });
    link::stop_if_doomed();
    outcome.map_err(|error| error.made_fatal("the other ranks cannot leave the loop"))
}

fn run_pass(world: &Communicator<'static>, model: impl FnOnce() -> std::ffi::c_int) -> Result {
    let mut checkpoints = Checkpoints::begin(world)?;
    *lock(&PASS) = Some(Pass { arrays: Protected::at_start(&mut checkpoints), checkpoints });
    IS_IN_PASS.store(true, Ordering::Relaxed);
    restores::note_older_windows();
    let code = model();
    IS_IN_PASS.store(false, Ordering::Relaxed);
    if code != SUCCESS {
        fail!(ERR_OTHER, "the program's function returned {code} on rank {}", world.rank());
    }
    let Pass { mut checkpoints, .. } = take_pass()?;
    restores::take_accesses(&mut checkpoints.window_use);
    io::check_written()?;
    Ok(checkpoints.end()?)
}

fn take_pass() -> Result<Pass> {
    link::stop_if_doomed();
    let Some(pass) = lock(&PASS).take() else {
        fail!(
            ERR_OTHER,
            "it may be called only while MPIX_Run_resilient runs its function, and by one thread at a time"
        );
    };
    Ok(pass)
}

pub(super) fn in_pass(work: impl FnOnce(&mut Checkpoints<'static>, &mut Protected) -> Result) -> Result {
    let mut pass = take_pass()?;
    let result = work(&mut pass.checkpoints, &mut pass.arrays);
    *lock(&PASS) = Some(pass);
    result
}

/// Like [`in_pass`], but it does nothing if a call is at work on the pass already, or none is running.
pub(super) fn if_pass_is_free(work: impl FnOnce(&mut Checkpoints<'static>, &Protected) -> Result) -> Result {
    match PASS.try_lock().as_deref_mut() {
        Ok(Some(pass)) => work(&mut pass.checkpoints, &pass.arrays),
        _ => Ok(()),
    }
}

/// A rank that went on would step with the run's files aside.
pub(super) fn end_setup(checkpoints: &mut Checkpoints) -> Result {
    let ended = checkpoints.end_setup().map_err(Error::from);
    ended.and_then(|()| io::restore_pointers(&mut checkpoints.pointers)).map_err(|error| match error {
        error if error.failure().is_some() => error,
        error => error.made_fatal("the other ranks wait in their first protect"),
    })
}

pub fn checkpoint_commit() -> Result {
    in_pass(|checkpoints, arrays| {
        restores::take_accesses(&mut checkpoints.window_use);
        let mut commit = || -> Result {
            let regions = arrays.regions()?;
            check_at_rest()?;
            checkpoints.pointers = io::pointers();
            if !arrays.is_any_in_a_window() {
                checkpoints.before_commit(&regions);
            }
            Ok(checkpoints.commit_regions(&regions)?)
        };
        commit().map_err(|error| match error.failure() {
            Some(_) => error,
            None => error.made_fatal("the other ranks wait in the commit"),
        })
    })
}

/// Fails if this rank has something under way, or lost, that a recovery would forget.
fn check_at_rest() -> Result {
    if request::is_any_active() {
        fail!(ERR_PENDING, "a request is active, and a checkpoint cannot save it; complete it first");
    }
    if !MESSAGES.handles().is_empty() {
        fail!(
            ERR_PENDING,
            "a message has been sent and not received, but only matched by a probe; receive it first"
        );
    }
    io::check_written()
}

pub fn checkpoint_depend_on(filename: Text) -> Result {
    let file = PathBuf::from(OsString::from_vec(filename.bytes()?));
    in_pass(|checkpoints, _| {
        checkpoints
            .depend_on(&file)
            .map_err(|error| Error::from(error).made_fatal("the other ranks would go on"))
    })
}

/// For `shoal_checkpoint.py`, which alone knows how NumPy lays out the array that it has just protected. A failure ends the job.
pub fn note_layout(name: Text, what: Text, value: Text) -> Result {
    let (name, what, value) = (name.read()?, what.read()?, value.read()?);
    in_pass(|checkpoints, _| Ok(checkpoints.note_layout(&name, &what, value)?))
        .or_else(|error| abort::end(&error, ERR_OTHER))
}

pub fn checkpoint_wait() -> Result {
    wait_by(Checkpoints::wait)
}

pub fn checkpoint_sync() -> Result {
    wait_by(Checkpoints::sync)
}

/// A failed write to disk is never fatal, since ending the job would also lose the checkpoint in memory.
fn wait_by(wait: fn(&mut Checkpoints<'static>) -> shoal_checkpoint::Result) -> Result {
    in_pass(|checkpoints, _| match end_setup(checkpoints).map(|()| wait(checkpoints))? {
        Err(error @ shoal_checkpoint::Error::Final(ErrorKind::Io, _)) => {
            Err(Error::from(error).never_fatal())
        }
        result => Ok(result?),
    })
}
