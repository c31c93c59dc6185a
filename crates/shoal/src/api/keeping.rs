//! What a keeper needs of its job, beyond the calls of any program.

use super::Communicator;
use crate::init::calibration;
use crate::link::page::Site;
use crate::{Failure, raw};

impl<'job> Communicator<'job> {
    /// The process's membership of the job.
    pub fn job(&self) -> &'job raw::Job {
        self.job
    }

    /// A key that only the job's processes know. Messages are authenticated, but only what a caller seals is secret.
    pub fn sealing_key(&self) -> [u8; 16] {
        self.job.runtime.sealing_key
    }

    /// What a model that this process starts is to know of this job.
    pub fn site(&self) -> Site {
        let machine = calibration::encode(self.job.machine());
        Site { job_id: self.job_id(), machine, addresses: self.job.addresses.clone() }
    }

    /// How many ranks the job has, without its spares.
    pub fn working_ranks(&self) -> usize {
        self.job.runtime.with(|engine| engine.config().spare_processes().start)
    }

    /// A [`rebuild`](Self::rebuild) that also adds so many spares after the last rank, unless a member is missing.
    pub fn rebuild_with_recruits(&self, count: usize) -> crate::Result<Self> {
        self.job.runtime.with(|engine| engine.want_recruits(self.raw.comm, count));
        self.create(raw::Action::Rebuild)
    }

    /// Says whether this process has a rank. The job may finish without one that has none.
    pub fn set_working(&self, is_working: bool) {
        self.job.runtime.with(|engine| engine.set_working(is_working));
    }

    /// Says that the job finishes with these members. Keepers that a move has left with no rank are then excused, such as the
    /// other members of `former`.
    pub fn finish_without_others(&self, former: Option<&Self>) {
        self.job.runtime.with(|engine| engine.finish_as(self.raw.comm, former.map(|it| it.raw.comm)));
    }

    /// Begins an agreement that nobody waits for, so that members that stay silent are left out of the job and lose their votes.
    /// Every member calls it or ends.
    pub fn leave_out_the_silent(&self) {
        self.job.discard(self.raw.start_on_own_memory(raw::Action::Agree { flags: 0 }));
    }

    /// Ends this process alone, with status 0. That is no failure, but no member may be waiting for it.
    pub fn retire(&self) -> ! {
        self.job.runtime.retire()
    }

    /// The error that a call would get for a member that has failed or is silent, or for this process's own exclusion.
    pub fn lost_member(&self, call: &str) -> Option<Failure> {
        let comm = self.raw.comm;
        self.job
            .runtime
            .with(|engine| engine.check_members(comm, call).and(engine.check_none_silent(comm, call)).err())
    }

    /// Whether every member before this one has failed or is silent.
    pub fn is_first_heard(&self) -> bool {
        let failed = self.failed();
        let mut earlier = (0..self.rank()).filter(|rank| !failed.contains(rank));
        self.job.runtime.with(|engine| earlier.all(|rank| engine.is_silent(self.raw.group().process(rank))))
    }

    /// Has some thread call `ring` while it is closed or has a [lost member](Self::lost_member), so that the caller may sleep
    /// outside the library. That must not call the library. It replaces the one before, for any communicator.
    pub fn ring_at_trouble(&self, ring: impl Fn() + Send + 'static) {
        // The engine forgets a communicator that is dropped.
        let raw = std::sync::Arc::downgrade(&self.raw);
        let comm = self.raw.comm;
        self.job.runtime.on_tick(Box::new(move |engine| {
            if raw.strong_count() > 0
                && (engine.is_closed(comm)
                    || engine.check_members(comm, "").and(engine.check_none_silent(comm, "")).is_err())
            {
                ring();
            }
        }));
    }
}
