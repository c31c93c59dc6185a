//! Joining and leaving a job.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use shoal_plan::Layout;

use super::Communicator;
use crate::{Error, Machine, Result, raw};

/// This process's membership of its job. If it is dropped without [`finalize`](Self::finalize), the others
/// see the process fail when it exits, and the job's exit status is not 0.
pub struct Job {
    raw: raw::Job,
    world: Arc<raw::Comm>,
}

/// Joins the job that this process was launched into. With no launcher, that is a job of one.
///
/// A spare sleeps here until a [rebuild](Communicator::rebuild) recruits it. If none does, it exits with
/// status 0.
pub fn init() -> Result<Job> {
    static CALLED: AtomicBool = AtomicBool::new(false);
    if CALLED.swap(true, Ordering::Relaxed) {
        return Err(Error::startup("a process can join its job only once"));
    }
    let has_keeper = crate::link::is_keeper() || std::env::var_os(crate::link::VARIABLE).is_some();
    if !has_keeper && crate::init::settings::Settings::from_env().is_ok_and(|it| it.restarts > 0) {
        return Err(Error::startup(
            "restarts need a keeper, so call shoal_checkpoint::enter_keeper() first in main",
        ));
    }
    let (raw, world, _alone) = raw::Job::join()?;
    raw.expect_revocations(true);
    Ok(Job { raw, world: world.into() })
}

impl Job {
    /// All ranks of the job. For a replacement, the communicator that it was recruited into. After the resilient loop, those of its last pass.
    pub fn world(&self) -> Communicator<'_> {
        Communicator { job: &self.raw, raw: self.world.clone() }
    }

    /// What errors call this process's node.
    pub fn node_name(&self) -> &str {
        self.raw.node_name()
    }

    /// What carries the job's data between nodes, and why, in words for the user.
    pub fn transport(&self) -> &str {
        &self.raw.transport
    }

    /// How many bytes this process has sent by libfabric, with their headers.
    pub fn rdma_bytes(&self) -> u64 {
        self.raw.runtime.with(|engine| engine.fabric().rdma_bytes())
    }

    /// The links and cores that algorithms are chosen for. It is the same in every process.
    pub fn machine(&self) -> Machine {
        self.raw.machine()
    }

    /// Whether this process began as a spare, and so has a failed rank's state to recover.
    pub fn is_replacement(&self) -> bool {
        self.raw.is_replacement()
    }

    /// Which ranks of the [`world`](Self::world) share a node.
    pub fn layout(&self) -> Arc<Layout> {
        self.world().raw.group().layout().clone()
    }

    /// Forces an algorithm on the [`world`](Self::world) as `SHOAL_ALGORITHM` does, or with `None` leaves the choice to the
    /// cost model. It is a collective of the world, and fails if the names differ or another is in flight.
    pub fn set_algorithm(&self, name: Option<&str>) -> Result<()> {
        Ok(self.world().raw.set_algorithm(name)?)
    }

    /// Leaves the job in good order. It fails if a rank died or fell silent before it had finalized, or a message was lost
    /// after its send had returned, and the program has not recovered from that.
    pub fn finalize(self) -> Result<()> {
        self.raw.finalize(|result| {
            result?;
            self.raw.check_no_input_missed().map_err(|text| crate::Error::Argument(text.into()))
        })
    }

    /// Ends every process of the job with an exit status, or only this one if the others may have gone on without it.
    pub fn abort(&self, status: i32) -> ! {
        self.raw.abort(status)
    }
}
