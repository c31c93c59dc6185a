//! The resilient loop of [`shoal_checkpoint`], for programs that check no error codes.
//!
//! When a call in a pass meets a fault, everything that the pass had under way is ended. If the error would have been
//! fatal, the call then jumps out of the pass instead of returning. Otherwise the program gets the error, and leaves by itself.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex};

use shoal::{Communicator, Failure};
use shoal_checkpoint::{Checkpoints, ErrorKind};
use shoal_os::jump::{Landing, with_landing};
use shoal_os::unwinding::{Escape, contain};

use super::arrays::Protected;
use super::baseline::Baseline;
use crate::abi::*;
use crate::env::{abort, init};
use crate::error::errhandler::Listener;
use crate::error::{Error, Result, fail};
use crate::guard::lock;
use crate::p2p::matched::MESSAGES;
use crate::{comm, request, rma};

/// What any thread may need of the pass that is running.
struct Pass {
    arrays: Protected,
    /// The first that a call has met. The pass has then failed, whatever it returns.
    fault: Option<Failure>,
    older: Arc<Baseline>,
    /// A jump would wreck an interpreter. Python's module says so by giving its function as the context too.
    may_jump: bool,
}

/// No vote can follow, and the other ranks would take the end of this process alone for a fault. So the job ends.
impl Escape for Pass {
    fn on_unwinding() {
        let text = "a pass of the resilient loop was left by an exception or by the end of its thread; it must return";
        abort::end(&Error::new(ERR_OTHER, text), ERR_OTHER)
    }
}

static PASS: Mutex<Option<Pass>> = Mutex::new(None);

/// Whether the loop is running in a job that can replace a rank.
static MAY_RECOVER: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// Set on the loop's thread, while it is in the program's function.
    static OWN_PASS: Cell<Option<(Landing, *mut Checkpoints<'static>)>> = const { Cell::new(None) };
}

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

/// A fault makes the loop go round again, and any other error ends it.
fn for_the_loop(error: Error) -> shoal_checkpoint::Error {
    match error.failure() {
        Some(failure) => failure.clone().into(),
        None => shoal_checkpoint::Error::Final(ErrorKind::Io, error.text().to_owned()),
    }
}

pub fn is_in_pass() -> bool {
    lock(&PASS).is_some()
}

pub fn run_resilient(function: MPIX_Resilient_function, context: Address) -> Result {
    let Some(function) = function else { fail!(ERR_ARG, "the function is a null pointer") };
    shoal_checkpoint::check_no_earlier_loop().map_err(|error| Error::new(ERR_OTHER, error))?;
    let (mut baseline, mut is_first) = (Arc::new(Baseline::take()?), true);
    shoal::progress::ending::set_errors_fatal(false);
    MAY_RECOVER.store(init::get()?.expects_spares(), Ordering::Relaxed);
    let result =
        shoal_checkpoint::run_resilient(Communicator::world_of(init::get()?), |world, checkpoints| {
            let rank = world.rank();
            // SAFETY: `join_unchecked` was given the same word.
            let world = world.into_raw(unsafe { shoal_os::RaceFreedom::assume() }).expect("it is new");
            Arc::get_mut(&mut baseline)
                .expect("no pass is running")
                .begin_pass(
                    world,
                    std::mem::take(&mut is_first),
                    checkpoints.latest_number(),
                    &checkpoints.folder_name(),
                )
                .map_err(for_the_loop)?;
            checkpoints.announce_first(baseline.bookmarks.advice())?;
            let arrays = Protected::at_start(checkpoints);
            let may_jump = context.pointer().addr() != function as usize;
            *lock(&PASS) = Some(Pass { arrays, fault: None, older: baseline.clone(), may_jump });
            checkpoints.enter_program();
            let mut code = SUCCESS;
            with_landing(&mut |landing| {
                OWN_PASS.set(Some((landing, &raw mut *checkpoints)));
                // SAFETY: the program gave this function for this argument.
                contain::<Pass>(&mut || code = unsafe { function(context) });
            });
            OWN_PASS.set(None);
            rma::rollback::take_accesses(&mut checkpoints.window_use);
            let pass = lock(&PASS).take().expect("only the loop ends a pass");
            match pass.fault {
                Some(fault) => {
                    baseline.leave_pass();
                    Err(fault.into())
                }
                None if code == SUCCESS => {
                    baseline.check_files(&checkpoints.folder_name()).map_err(for_the_loop)
                }
                None => {
                    let text = format!("the program's function returned {code} on rank {rank}");
                    Err(shoal_checkpoint::Error::Final(ErrorKind::Abandoned, text))
                }
            }
        });
    MAY_RECOVER.store(false, Ordering::Relaxed);
    result?;
    baseline.bookmarks.put_back().map_err(|cause| Error::new(ERR_IO, cause))
}

fn check_own_membership(call: &str) -> Result {
    Ok(comm::get(COMM_WORLD)?.check_own_membership(call)?)
}

/// Refuses a call on `comm` in which a fault would end the job in spite of its spares.
#[inline(always)]
pub fn check_can_leave(comm: Comm) -> Result {
    if MAY_RECOVER.load(Ordering::Relaxed)
        && (OWN_PASS.get().is_none() || is_in_parallel_region(false))
        && would_leave_pass(comm)
    {
        fail!(
            ERR_OTHER,
            "a fault could not leave the pass from another thread or an OpenMP region; call MPI outside it, or ask for error codes"
        );
    }
    Ok(())
}

/// Whether a fault in a call on `comm` would take this rank out of a pass, with no word to the program.
#[cold]
fn would_leave_pass(comm: Comm) -> bool {
    is_in_pass()
        && comm::get(comm)
            .is_ok_and(|comm| comm.group().size() > 1 && Listener::of_communicator(comm).is_unasked())
}

/// If `error` is a fault in a pass, ends what the pass has under way. If the program has not asked for the error,
/// returns where to jump, if this thread can.
pub fn give_up_pass(error: &Error, is_unasked: bool) -> Option<Landing> {
    let fault = error.failure().filter(|failure| shoal_checkpoint::is_fault(failure))?;
    let older_requests = {
        let mut pass = lock(&PASS);
        let pass = pass.as_mut().filter(|pass| pass.may_jump || !is_unasked)?;
        pass.fault.get_or_insert_with(|| fault.clone());
        pass.older.requests.clone()
    };
    let job = init::get().ok()?;
    job.revoke_all();
    let (landing, _) = OWN_PASS.get().filter(|_| !is_in_parallel_region(true))?;
    // Their buffers may be on the stack that is about to be left.
    if is_unasked {
        request::end_all_but(job, &older_requests);
    } else {
        request::end_shared(job);
    }
    is_unasked.then_some(landing)
}

/// A jump out of OpenMP's region would leave the rest of the team waiting in it. `looks_again` finds a runtime that was loaded late.
fn is_in_parallel_region(looks_again: bool) -> bool {
    static GET_LEVEL: LazyLock<Option<extern "C" fn() -> c_int>> = LazyLock::new(find_get_level);
    GET_LEVEL.or_else(|| looks_again.then(find_get_level)?).is_some_and(|level| level() > 0)
}

fn find_get_level() -> Option<extern "C" fn() -> c_int> {
    // SAFETY: the symbol is OpenMP's function of this type, or else null.
    unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"omp_get_level".as_ptr())) }
}

pub(super) fn in_pass(work: impl FnOnce(&mut Checkpoints<'static>, &mut Protected) -> Result) -> Result {
    let Some((_, checkpoints)) = OWN_PASS.get() else {
        fail!(
            ERR_OTHER,
            "only the function that MPIX_Run_resilient runs may call this, and on its own thread"
        );
    };
    let with_pass = |act: &mut dyn FnMut(&mut Pass)| act(lock(&PASS).as_mut().expect("a pass is running"));
    let (mut arrays, mut fault) = (Protected::default(), None);
    // The lock is not kept meanwhile, since another thread that meets a fault must be able to revoke.
    with_pass(&mut |pass| (arrays, fault) = (std::mem::take(&mut pass.arrays), pass.fault.clone()));
    // SAFETY: the loop has lent them to this thread for the pass, and `work` runs nothing of the program's that could come here.
    let result =
        fault.map_or_else(|| work(unsafe { &mut *checkpoints }, &mut arrays), |fault| Err(fault.into()));
    with_pass(&mut |pass| pass.arrays = std::mem::take(&mut arrays));
    result
}

pub fn checkpoint_commit() -> Result {
    in_pass(|checkpoints, arrays| {
        rma::rollback::take_accesses(&mut checkpoints.window_use);
        arrays
            .regions()
            .and_then(|regions| {
                check_at_rest(checkpoints)?;
                Ok(checkpoints.commit_regions(&regions)?)
            })
            .map_err(|error| {
                if error.failure().is_some() {
                    error
                } else {
                    // A rank that was left out has lost its files.
                    let exclusion = check_own_membership("commit").err();
                    exclusion.unwrap_or_else(|| error.made_fatal("the other ranks wait in the commit"))
                }
            })
    })
}

/// Fails if this rank has something under way, or lost, that a recovery would forget.
fn check_at_rest(checkpoints: &Checkpoints) -> Result {
    if request::is_any_active() {
        fail!(ERR_PENDING, "a request is active, and a checkpoint cannot save it; complete it first");
    }
    if !MESSAGES.handles_but(&[]).is_empty() {
        fail!(
            ERR_PENDING,
            "a message has been sent and not received, but only matched by a probe; receive it first"
        );
    }
    let baseline = lock(&PASS).as_ref().expect("a pass is running").older.clone();
    baseline.check_files(&checkpoints.folder_name())?;
    baseline.bookmarks.note_commit(checkpoints.latest_number() + 1).map_err(|cause| Error::new(ERR_IO, cause))
}

pub fn checkpoint_wait() -> Result {
    wait_by(Checkpoints::wait)
}

pub fn checkpoint_sync() -> Result {
    wait_by(Checkpoints::sync)
}

/// A failed write to disk is never fatal, since ending the job would also lose the checkpoint in memory.
fn wait_by(wait: fn(&mut Checkpoints<'static>) -> shoal_checkpoint::Result) -> Result {
    in_pass(|checkpoints, _| match wait(checkpoints) {
        Err(error @ shoal_checkpoint::Error::Final(ErrorKind::Io, _)) => {
            Err(Error::from(error).never_fatal())
        }
        result => Ok(result?),
    })
}
