//! The launcher.
//!
//! ```text
//!                    +-- keeper --+-- node0: rank, rank, rank
//!     supervisor ----+            +-- node1: rank, rank, rank
//!                    +-- keeper ----- ...
//! ```
//!
//! A rank costs its parent three descriptors, so no one process can be the parent of a large job. A
//! [keeper] starts the ranks of some whole nodes, answers their PMI requests from its own copy of the store,
//! and cuts their output into lines. The [supervisor] joins the keepers' barriers, injects faults and
//! decides when the job is over. The two exchange [messages](wire) on a stream, and share nothing else.
//!
//! Each level cleans up after the other. A keeper kills all its descendants when its stream ends, which it
//! also does if the supervisor is killed. If a keeper is killed, the supervisor inherits them.

mod capacity;
mod console;
mod crew;
mod fault;
mod injector;
mod keeper;
mod limits;
mod orphans;
mod roster;
mod signals;
mod supervisor;
mod wire;

use std::ffi::OsString;
use std::sync::mpsc;

use anyhow::{Context, Result};
use shoal::emulation::{Link, Switchboard};
use shoal_plan::{Layout, Node, Rank};

pub use self::capacity::check_threads;
use self::crew::Crew;
pub use self::fault::{FAULTS_HELP, Fault};
use self::injector::Injector;
pub use self::keeper::keep;
use self::supervisor::Supervisor;

/// What to run, and what to do to it.
pub struct Job {
    /// The program and its arguments.
    pub command: Vec<OsString>,
    /// All processes. To a launcher, spares are just the last ranks.
    pub layout: Layout,
    pub spares: usize,
    pub link: Link,
    pub faults: Vec<Fault>,
    /// Whether a rank that stays stopped during start-up fails the job.
    pub timeouts: bool,
}

/// Runs a job to its end, and returns its exit status.
pub fn launch(job: &Job) -> Result<u8> {
    let shares = capacity::divide(&job.layout)?;
    let switchboard = job.switchboard().context("cannot emulate the links")?;
    let _orphans = orphans::adopt()?;
    let (events, inbox) = mpsc::channel();
    signals::relay(events.clone())?;
    let crew = Crew::hire(job, shares, switchboard.as_ref(), &events).context("cannot start the job")?;
    Ok(Supervisor::new(job, crew, Injector::new(job, switchboard)).supervise(&inbox))
}

impl Job {
    /// None if the links are perfect and will stay so.
    fn switchboard(&self) -> std::io::Result<Option<Switchboard>> {
        let is_needed = self.link != Link::default() || self.faults.iter().any(Fault::needs_switchboard);
        let names: Vec<_> = (0..self.layout.nodes()).map(node_name).collect();
        is_needed.then(|| Switchboard::create(&names, self.link)).transpose()
    }

    /// A rank as messages name it.
    fn describe(&self, rank: Rank) -> String {
        format!("rank {rank} on {}", node_name(self.layout.node_of(rank)))
    }
}

fn node_name(node: Node) -> String {
    format!("node{node}")
}
