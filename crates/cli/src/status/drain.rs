//! `shoal drain`: moving a node's ranks to spares, so that it can be taken out of a running job.

use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use shoal::diagnose::status::{Answer, Asker, Drain, Query, Question};
use shoal_plan::{Node, Rank};

use super::find::Job;
use super::limits::DRAIN_POLL;
use crate::print;

/// Move a node's ranks to spares at the next commit, and wait until the job has left it
///
/// The job must be in the resilient loop. That is no failure: the node's processes exit with 0. Run it as the job's
/// owner, on any machine where the job has a process. The status is 1 if the job has kept its ranks there.
#[derive(clap::Args)]
pub struct Options {
    /// The node, as `shoal status` names it
    node: String,
    /// The process id of one of the job's ranks, or of the shoal run or mpiexec above it. Needed only if you have several jobs here
    pid: Option<u32>,
}

pub fn drain(Options { node, pid }: &Options) -> Result<u8> {
    let jobs = super::started_jobs(*pid)?;
    let [job] = &jobs[..] else {
        bail!("you have several jobs here; add one of the PIDs that `shoal status` lists")
    };
    let mut drainer = Drainer::begin(job, node, Duration::MAX)?;
    if drainer.await_end(|| true) {
        print::line(&match drainer.has_idle_spares {
            true => {
                format!("{node} has no ranks, but the job may still take its idle spares until you end them.")
            }
            false => format!("The job has left {node}."),
        })?;
        return Ok(0);
    }
    eprintln!(
        "shoal: the job still has ranks on {node}: it has run out of spares, has left its loop, or has given the move up"
    );
    Ok(1)
}

/// For a launcher of one node. Returns whether a commit within `time` has moved its ranks, and no idle spare is left.
/// It gives up once that `is_wanted` no more.
pub fn drain_own_node(time: Duration, is_wanted: impl Fn() -> bool) -> bool {
    let jobs = super::find::jobs(Some(std::process::id())).unwrap_or_default();
    let [job] = &jobs[..] else { return false };
    let name = &job.overview.directory.node(job.overview.node).name;
    Drainer::begin(job, name, time)
        .is_ok_and(|mut drainer| drainer.await_end(is_wanted) && !drainer.has_idle_spares)
}

/// A drain that has been asked for.
struct Drainer<'job> {
    asker: Asker<'job>,
    /// The nodes of the keepers' job that have the name, which are several after a respawn.
    nodes: Vec<Node>,
    others: Vec<Node>,
    /// The keepers there that had a rank.
    keepers: Vec<Rank>,
    has_idle_spares: bool,
}

fn ask(asker: &mut Asker, keepers: &[Rank], time: Option<Duration>) -> Vec<(Rank, Drain)> {
    let answers = asker.query(keepers.iter().map(|&keeper| (keeper, Query::Drain(time))));
    let of_drain =
        |(&keeper, answer)| if let Some(Answer::Drain(it)) = answer { Some((keeper, it)) } else { None };
    keepers.iter().zip(answers).filter_map(of_drain).collect()
}

impl<'job> Drainer<'job> {
    /// Asks for the move by a commit within `time`, unless that is bound to fail.
    fn begin(job: &'job Job, name: &str, time: Duration) -> Result<Self> {
        const FIXED: &str = "only a job in the resilient loop can move its ranks, and only if it entered its keeper before MPI_Init";
        let Some(job) = job.keepers.as_deref().or(job.is_of_keepers().then_some(job)) else { bail!(FIXED) };
        job.overview.meet_newcomers();
        let (mut asker, directory) = (job.asker()?, &job.overview.directory);
        let present = (0..directory.nodes().len()).filter(|&node| directory.residents(node).len() > 0);
        let (nodes, others): (Vec<_>, _) = present.partition(|&node| directory.node(node).name == name);
        ensure!(!nodes.is_empty(), "the job has no node called {name}; `shoal status --json` lists them");
        let all = Vec::from_iter(nodes.iter().flat_map(|&node| directory.residents(node)));
        let (idle, working): (Vec<_>, Vec<_>) =
            ask(&mut asker, &all, None).into_iter().partition(|(_, it)| it.is_idle);
        ensure!(working.iter().all(|(_, it)| it.is_movable), FIXED);
        let (ranks, spares) =
            (working.len(), working.iter().map(|(_, it)| it.spares_elsewhere).min().unwrap_or(0));
        ensure!(ranks <= spares, "{name} has {ranks} ranks, and the other nodes have {spares} idle spares");
        let mut drainer = Self {
            asker,
            nodes,
            others,
            keepers: working.iter().map(|it| it.0).collect(),
            has_idle_spares: !idle.is_empty(),
        };
        ensure!(ranks + idle.len() > 0 || !drainer.has_ranks(), "{name} does not answer");
        // A spare there that gets a rank later then hands it on.
        ask(&mut drainer.asker, &Vec::from_iter(working.iter().chain(&idle).map(|it| it.0)), Some(time));
        Ok(drainer)
    }

    /// By what the other nodes have heard.
    fn has_ranks(&mut self) -> bool {
        let inquiries = Vec::from_iter(self.others.iter().map(|&node| (node, Question::WorkingNodes)));
        let working = self.asker.ask_any(&inquiries);
        matches!(working, Some(Answer::Nodes(bits)) if self.nodes.iter().any(|&node| super::has_bit(&bits, node)))
    }

    /// Returns whether the job has left the node. The request is withdrawn once it `is_wanted` no more.
    fn await_end(&mut self, is_wanted: impl Fn() -> bool) -> bool {
        while is_wanted() {
            let answers = ask(&mut self.asker, &self.keepers, None);
            if answers.iter().any(|(_, it)| !it.is_asked || !it.is_movable) {
                break;
            } else if answers.is_empty() && !self.has_ranks() {
                return true;
            }
            thread::sleep(DRAIN_POLL);
        }
        ask(&mut self.asker, &self.keepers, Some(Duration::ZERO));
        false
    }
}
