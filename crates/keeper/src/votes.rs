//! The keepers' votes and rebuilds, which outlast lost members, outages and a shortage of spares.

use std::thread;
use std::time::{Duration, Instant};

use shoal::init::settings::Settings;
use shoal::progress::report;
use shoal::{Communicator, Failure, FailureKind};

use crate::limits::{NEWCOMER_POLL, NOTICE_PERIOD, REBUILD_PERIOD};
use crate::{Hooks, signals};

/// The bits of a vote's flags.
const BITS: u32 = u32::BITS.ilog2();

#[derive(Clone, Copy)]
pub struct Voter<'a, 'job> {
    pub comm: &'a Communicator<'job>,
    pub hooks: Hooks,
}

pub fn is_overdue(comm: &Communicator, since: Instant) -> bool {
    let patience = Settings::from_env().map_or(Duration::ZERO, |settings| settings.outage_deadline);
    since.elapsed() >= patience && comm.has_timeouts()
}

impl<'job> Voter<'_, 'job> {
    /// The flags that any survivor has raised, and the failure of a member that is missing.
    pub fn any(self, flags: u32) -> shoal::Result<(u32, Option<Failure>)> {
        let vote = self.through_outages(|| self.comm.agree(!flags))?;
        Ok((!vote.flags, vote.unacknowledged))
    }

    /// Whether this is the lowest survivor with the greatest `weight`, which is below 32. It needs no communicator that works.
    pub fn is_heaviest(self, weight: u32) -> shoal::Result<bool> {
        let places = (0..usize::BITS - self.comm.size().leading_zeros()).step_by(BITS as usize).rev();
        let digits = places.map(|shift| !(self.comm.rank() >> shift) as u32 % u32::BITS);
        let mut is_ahead = true;
        for digit in [weight].into_iter().chain(digits) {
            let (raised, _) = self.any(u32::from(is_ahead) << digit)?;
            is_ahead &= raised.checked_ilog2() == Some(digit);
        }
        Ok(is_ahead)
    }

    /// Puts spares in the places of the lost. It waits for new ones, or for a broken link, as long as it would for the network,
    /// unless all keepers find that the job `is_ending`.
    pub fn rebuild(
        self,
        is_ending: &dyn Fn() -> bool,
        broken_since: &mut Option<Instant>,
    ) -> shoal::Result<Communicator<'job>> {
        let (comm, since, mut has_announced) = (self.comm, Instant::now(), false);
        loop {
            let vacancies = comm.vacancies();
            let shortage = match self.through_outages(|| comm.rebuild()) {
                Err(shoal::Error::Failure(failure)) if failure.kind == FailureKind::TooFewSpares => failure,
                Err(shoal::Error::Failure(failure)) if failure.kind == FailureKind::BrokenLink => {
                    self.give_up_if_all(
                        is_overdue(comm, *broken_since.get_or_insert_with(Instant::now)),
                        failure,
                    )?;
                    continue;
                }
                result => return result,
            };
            let was_ending = is_ending();
            self.give_up_if_all(vacancies == 0 || was_ending || is_overdue(comm, since), shortage)?;
            let tried_at = Instant::now();
            while comm.vacancies() == vacancies
                && is_ending() == was_ending
                && tried_at.elapsed() < REBUILD_PERIOD
            {
                thread::sleep(NEWCOMER_POLL);
            }
            if comm.vacancies() == vacancies
                && !std::mem::replace(&mut has_announced, true)
                && comm.is_first_heard()
            {
                report("too few spares are left; waiting for more to join, until SHOAL_OUTAGE_DEADLINE");
            }
        }
    }

    /// Keepers lose hope at different times, so they vote on giving up. Any wait may be ended by a time limit, so they begin to save.
    fn give_up_if_all(self, is_hopeless: bool, reason: Failure) -> shoal::Result<()> {
        (self.hooks.start_saving)();
        if self.any((!is_hopeless).into())?.0 == 0 { Err(shoal::Error::Failure(reason)) } else { Ok(()) }
    }

    /// Repeats a vote until the network is back. The library ends the attempts at `SHOAL_OUTAGE_DEADLINE`, with another error.
    /// SIGINT or SIGTERM ends them at once, since a model is held for as long as they last, and so cannot act on that.
    pub fn through_outages<T>(self, call: impl Fn() -> shoal::Result<T>) -> shoal::Result<T> {
        let mut next_notice = Instant::now();
        loop {
            let outage = match call() {
                Err(shoal::Error::Failure(failure)) if failure.kind == FailureKind::NoQuorum => failure,
                result => return result,
            };
            (self.hooks.start_saving)();
            if signals::is_ordered_to_end() {
                return Err(shoal::Error::Failure(outage));
            }
            if next_notice <= Instant::now() && self.comm.is_first_heard() {
                let fault = self.comm.lost_member("the pass").unwrap_or(outage);
                report(&format!("waiting for a quorum, until SHOAL_OUTAGE_DEADLINE, after: {fault}"));
                next_notice = Instant::now() + NOTICE_PERIOD;
            }
        }
    }
}
