//! The loop itself.
//!
//! ```text
//!  +--> restore --> the program's pass --> vote -- all succeeded --> done
//!  |       |              | a fault         | |
//!  |       +--------> revoke all -----------+ +--- one cannot go on --> all fail, with its reason
//!  +------------ rebuild, with spares <-------+
//! ```
//!
//! An error may reach only some ranks, but every path leads to the vote, which gives all the same answer. Restoring is
//! part of a pass, so a fault during recovery is just another pass that failed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use shoal::init::settings::Settings;
use shoal::{Communicator, Failure, FailureKind};

use crate::checkpoints::Checkpoints;
use crate::error::{Error, ErrorKind, Result, fail};
use crate::limits::{FUTILE_PASSES, NEWCOMER_POLL, REBUILD_PERIOD};
use crate::rescue::Rescue;
use crate::{announce, first_rank, share};

const HAS_SUCCEEDED: u32 = 1;
const CAN_GO_ON: u32 = 2;

static HAS_RUN: AtomicBool = AtomicBool::new(false);

/// Fails if this process has entered [`run_resilient`] before. A binding asks before it prepares for the loop.
pub fn check_no_earlier_loop() -> Result {
    if HAS_RUN.load(Ordering::Relaxed) {
        fail!(Misuse, "a process has only one resilient loop, since a spare would enter the first");
    }
    Ok(())
}

/// Runs `pass` until it has succeeded on every rank. After a fault, spares take the places of the ranks that were lost,
/// and all run it again from the last checkpoint. Any other error of any rank ends the loop for all.
///
/// `world` is the job's, and must be unused: a spare could not repeat what the others had done with it. Each pass gets
/// a new communicator of the same ranks. Every other that has more than one member is revoked by a fault.
/// After the loop, [`Job::world`](shoal::Job::world) has the ranks of the last pass. A second loop is refused.
pub fn run_resilient<'job, T>(
    world: Communicator<'job>,
    pass: impl FnMut(Communicator<'job>, &mut Checkpoints<'job>) -> Result<T>,
) -> Result<T> {
    check_no_earlier_loop()?;
    HAS_RUN.store(true, Ordering::Relaxed);
    if !world.is_world() || world.has_been_used() {
        fail!(
            Misuse,
            "the program communicated before the resilient loop, which a spare could not do; move that inside"
        );
    }
    shoal_os::files::watch().or_else(|cause| -> Result { fail!(Io, "{cause}") })?;
    let mut checkpoints = Checkpoints::new(world.clone())?;
    world.under_lease(outage_deadline(), || {
        let mut rescue = Rescue::default();
        let result = run_passes(&mut checkpoints, &mut rescue, pass);
        if result.as_ref().is_err_and(|error| !is_eviction(error)) && checkpoints.saver.is_some() {
            rescue.finish();
            // The first to return may end the job. Without a quorum this fails, but then all have had the time of the outage.
            let _ = checkpoints.comm.agree(0);
        }
        result
    })?
}

fn is_eviction(error: &Error) -> bool {
    matches!(error, Error::Call(shoal::Error::Failure(failure)) if failure.kind == FailureKind::Evicted)
}

/// It leaves in `rescue` what this rank had after its last pass.
fn run_passes<'job, T>(
    checkpoints: &mut Checkpoints<'job>,
    rescue: &mut Rescue,
    mut pass: impl FnMut(Communicator<'job>, &mut Checkpoints<'job>) -> Result<T>,
) -> Result<T> {
    let (mut last_fault, mut futile_passes) = (None, 0);
    // When a rebuild was first refused for a broken link, since the last checkpoint.
    let mut broken_since = None;
    loop {
        let confirmed = checkpoints.confirmed;
        let mut result = begin(checkpoints, last_fault.as_ref())
            .and_then(|world| {
                checkpoints.check_no_input_missed()?;
                checkpoints.enter_program();
                checkpoints.comm.revoke_all_on(crate::is_fault);
                let result = pass(world, checkpoints);
                checkpoints.comm.revoke_all_on(|_| false);
                checkpoints.check_no_input_missed().and(result)
            })
            .and_then(|value| checkpoints.end_pass().map(|()| value));
        futile_passes = if checkpoints.confirmed > confirmed { 0 } else { futile_passes + 1 };
        broken_since.take_if(|_| futile_passes == 0);
        if futile_passes >= FUTILE_PASSES {
            let text = |error| format!("{FUTILE_PASSES} recoveries in a row have not helped: {error}");
            result = result.map_err(|error| Error::Final(ErrorKind::Abandoned, text(error)));
        }

        let own_flags = match &result {
            Ok(_) => HAS_SUCCEEDED | CAN_GO_ON,
            Err(error) => {
                checkpoints.comm.revoke_all();
                if error.is_fault() { CAN_GO_ON } else { 0 }
            }
        };
        *rescue = checkpoints.rescue();
        let comm = &checkpoints.comm;
        let vote = through_outages(rescue, || comm.agree(own_flags))?;
        if vote.flags & CAN_GO_ON == 0 {
            return Err(share_reason(comm, result.err().filter(|error| !error.is_fault()))?);
        }
        if vote.unacknowledged.is_some() {
            futile_passes = 0;
        } else if vote.flags & HAS_SUCCEEDED != 0 {
            checkpoints.end_run();
            return result;
        }
        comm.revoke_all();
        last_fault = vote.unacknowledged.map(Error::from).or(result.err());
        checkpoints.comm = loop {
            match rebuild(comm, rescue) {
                // A broken link is waited for like any other outage.
                Err(Error::Call(shoal::Error::Failure(refusal)))
                    if refusal.kind == FailureKind::BrokenLink =>
                {
                    give_up_if_all(
                        comm,
                        rescue,
                        is_overdue(comm, *broken_since.get_or_insert_with(Instant::now)),
                        refusal,
                    )?;
                    futile_passes = 0;
                }
                result => break result?,
            }
        };
        if let (true, Some(saver)) = (std::mem::take(rescue).has_started(), &mut checkpoints.saver) {
            saver.note_rescue();
        }
    }
}

fn is_overdue(comm: &Communicator, since: Instant) -> bool {
    since.elapsed() >= outage_deadline() && comm.has_timeouts()
}

fn outage_deadline() -> Duration {
    Settings::from_env().map_or(Duration::ZERO, |settings| settings.outage_deadline)
}

/// Whether a rank of this one's launcher has obeyed a request to end. Those of other launchers may still want spares.
fn is_launch_ending() -> bool {
    std::env::var_os(shoal::init::ENDING_VARIABLE).is_some_and(|mark| std::fs::metadata(mark).is_ok())
}

/// Ranks lose hope at different times, so they vote on giving up.
fn give_up_if_all(comm: &Communicator, rescue: &Rescue, is_hopeless: bool, reason: Failure) -> Result {
    // Any wait may be ended by a time limit.
    rescue.start();
    if through_outages(rescue, || comm.agree(is_hopeless.into()))?.flags == 0 {
        Ok(())
    } else {
        Err(reason.into())
    }
}

/// If the spares have run out and new ones may join, it waits for them as long as it would for the network.
fn rebuild<'job>(comm: &Communicator<'job>, rescue: &Rescue) -> Result<Communicator<'job>> {
    let (since, mut has_announced) = (Instant::now(), false);
    loop {
        let vacancies = comm.vacancies();
        let shortage = match through_outages(rescue, || comm.rebuild()) {
            Err(shoal::Error::Failure(failure)) if failure.kind == FailureKind::TooFewSpares => failure,
            result => return Ok(result?),
        };
        let was_ending = is_launch_ending();
        give_up_if_all(comm, rescue, vacancies == 0 || was_ending || is_overdue(comm, since), shortage)?;
        let tried_at = Instant::now();
        while comm.vacancies() == vacancies
            && is_launch_ending() == was_ending
            && tried_at.elapsed() < REBUILD_PERIOD
        {
            thread::sleep(NEWCOMER_POLL);
        }
        if comm.vacancies() == vacancies && !std::mem::replace(&mut has_announced, true) {
            let failed = comm.failed();
            if (0..comm.rank()).all(|rank| failed.contains(&rank)) {
                announce(format_args!(
                    "too few spares are left; waiting for more to join, until SHOAL_OUTAGE_DEADLINE"
                ));
            }
        }
    }
}

/// Restores the checkpoints, and makes the program's communicator.
fn begin<'job>(
    checkpoints: &mut Checkpoints<'job>,
    last_fault: Option<&Error>,
) -> Result<Communicator<'job>> {
    checkpoints.comm.await_lapsed_leases();
    let number = checkpoints.begin_pass()?;
    let comm = &checkpoints.comm;
    if let (true, Some(fault)) = (first_rank(comm, last_fault.is_some())? == Some(comm.rank()), last_fault) {
        let start = if number == 0 { "the beginning".into() } else { format!("checkpoint {number}") };
        announce(format_args!("going on from {start}, after: {fault}"));
    }
    shoal::raw::returned_failures().clear();
    Ok(comm.duplicate()?)
}

/// Gives all survivors the reason of the lowest rank that has one. Whichever of them then ends the job names the cause.
fn share_reason(comm: &Communicator, own: Option<Error>) -> Result<Error> {
    let survivors = comm.shrink()?;
    let reason = match &own {
        Some(Error::Final(kind, text)) => (*kind, text.clone()),
        Some(error) => (ErrorKind::Abandoned, format!("rank {}: {error}", comm.rank())),
        None => (ErrorKind::Abandoned, "a rank could not go on, and was lost before it said why".into()),
    };
    let root = first_rank(&survivors, own.is_some())?.unwrap_or(0);
    let (kind, text) = share(&survivors, &reason, root)?;
    Ok(Error::Final(kind, text))
}

/// Repeats a vote until the network is back. The library ends the attempts at `SHOAL_OUTAGE_DEADLINE`, with another error.
fn through_outages<T>(rescue: &Rescue, call: impl Fn() -> shoal::Result<T>) -> shoal::Result<T> {
    loop {
        match call() {
            Err(shoal::Error::Failure(failure)) if failure.kind == FailureKind::NoQuorum => rescue.start(),
            result => return result,
        }
    }
}
