//! The launcher.
//!
//! ```text
//!                    +-- guard -- proxy ---+-- node0: rank, rank, rank
//!     supervisor ----+                     +-- node1: rank, rank, rank
//!                    +-- guard -- proxy ------ ...
//! ```
//!
//! A rank costs its parent three descriptors, so no one process can be the parent of a large job. A [proxy]
//! starts the ranks of some whole nodes, answers their PMI requests from its own copy of the store, and cuts
//! their output into lines. The [supervisor] joins the proxies' barriers, injects faults and decides when the
//! job is over. The two exchange [messages](wire) on a stream, and share nothing else.
//!
//! Each level cleans up after the other. A proxy kills all its descendants when its stream ends, which it
//! also does if the supervisor is killed. If a proxy is killed, its [guard](mod@guard) kills them. The
//! supervisor kills nothing itself, since not all its children need be the job's.
//!
//! A job on several [machines] has one supervisor on each.

pub mod batch;
pub mod capacity;
mod clock;
mod console;
mod ending_mark;
mod family;
mod fault;
mod floor;
mod guard;
mod injector;
mod ledger;
mod limits;
mod machines;
mod notice;
mod noticeboard;
mod program;
mod proxies;
mod proxy;
mod rank_table;
mod signals;
mod site;
mod step;
mod supervisor;
mod wire;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use shoal::emulation::{Conditions, EmulatedNetwork};
use shoal_os::process::explain_no_thread;
use shoal_plan::Rank;

pub use self::capacity::check_threads;
pub use self::console::Label;
pub use self::fault::{FAULTS_HELP, Fault};
pub use self::guard::guard;
use self::injector::Injector;
pub use self::machines::{Departure, Endpoints, Machines, meet};
use self::machines::{Meeting, Tree};
pub use self::program::{Program, place_on_node};
use self::proxies::Proxies;
pub use self::proxy::serve_as_proxy;
pub use self::site::Site;
pub use self::step::{StepJob, run_step, run_task};
use self::supervisor::{Event, Supervisor};
use crate::binding::Processors;

/// What to run, and what to do to it.
pub struct Job {
    /// In the order of their ranks. Spares run the last.
    pub programs: Vec<Program>,
    pub site: Site,
    pub spares: usize,
    /// Set if nodes may join the running job, so that it may have ranks which no launcher here knows.
    pub join_directory: Option<PathBuf>,
    /// Whether this launch is such a node.
    pub is_newcomer: bool,
    /// Whether any other launcher may have ranks of this job.
    pub has_other_machines: bool,
    /// How many times in all a rank that is lost may be started again, as a new spare.
    pub respawns: usize,
    /// The file that tells the ranks to wait for no new spares, since they were asked to end.
    pub ending_mark: Option<PathBuf>,
    pub link: Conditions,
    pub faults: Vec<Fault>,
    /// Whether a rank that stays stopped during start-up fails the job.
    pub timeouts: bool,
    /// How long the ranks may wait for a network that is down.
    pub outage_deadline: Duration,
    /// Those of this machine's ranks, unless they are unbound.
    pub bindings: BTreeMap<Rank, Processors>,
    pub label: Option<Label>,
    pub time_limit: Option<Instant>,
}

/// Runs this machine's part of a job to its end, and returns its exit status.
pub fn launch(job: &Job, meeting: Option<Meeting>) -> Result<u8> {
    let shares = capacity::divide(&job.site)?;
    let emulated_network = job.emulated_network().context("cannot emulate the links")?;
    let (events, inbox) = mpsc::channel();
    signals::relay(events.clone(), Event::Signal)
        .and_then(|()| console::open(events.clone(), Event::Unwritable))
        .map_err(explain_no_thread)?;
    if let Some(label) = job.label {
        console::label_by(label);
    }
    let listening = meeting.as_ref().map(|meeting| &meeting.listening);
    let proxies = Proxies::hire(job, shares, listening, emulated_network.as_ref(), &events)
        .context("cannot start the job")?;
    let tree = meeting.map_or(Ok(Tree::default()), |meeting| Tree::grow(meeting, &events))?;
    Ok(Supervisor::new(job, proxies, tree, Injector::new(job, emulated_network), events).supervise(&inbox))
}

impl Job {
    /// Whether this machine begins with any process that is no spare.
    fn has_workers_here(&self) -> bool {
        let workers = self.site.layout.size().saturating_sub(self.spares);
        !self.is_newcomer && (0..workers).any(|rank| self.site.holds(rank))
    }

    /// A job on one machine stays on loopback. A newcomer's processes find their own way to the job.
    fn default_address(&self) -> &'static str {
        if self.is_newcomer { "" } else { "127.0.0.1" }
    }

    /// None if the links are perfect and will stay so. Those to other machines are never emulated.
    fn emulated_network(&self) -> std::io::Result<Option<EmulatedNetwork>> {
        let is_needed =
            self.link != Conditions::default() || self.faults.iter().any(Fault::needs_emulated_network);
        let names: Vec<_> = self.site.own.iter().map(|&node| self.site.names[node].clone()).collect();
        let create = || {
            let network = EmulatedNetwork::create(&names, self.link)?;
            EmulatedNetwork::open(rustix::io::fcntl_dupfd_cloexec(network, limits::FIRST_UNSCRIPTED_FILE)?)
        };
        is_needed.then(create).transpose()
    }
}
