//! `shoal drain`: moving a node's ranks to spares, so that it can be taken out of a running job.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use shoal::diagnose::status::{Answer, Asker, Drain, Query, Question};
use shoal_plan::{Node, Rank};

use super::find::{Job, is_running};
use super::limits::{CENSUS_PERIOD, DRAIN_POLL, UNHEARD_CENSUSES};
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
    let mut jobs = super::started_jobs(*pid)?;
    // A model that is killed during the search leads to no keeper.
    if jobs.iter().any(|job| job.keepers.is_none() && !job.is_of_keepers()) {
        jobs = super::started_jobs(*pid)?;
    }
    // A node that was cut off may still have the models of an earlier pass.
    let key = |job: &Job| *job.keepers.as_deref().unwrap_or(job).overview.key.expose();
    let Some(job) = jobs.first().filter(|first| jobs.iter().all(|job| key(job) == key(first))) else {
        bail!("you have several jobs here; add one of the PIDs that `shoal status` lists")
    };
    let mut drainer = Drainer::begin(job, node, Duration::MAX)?;
    let (status, text) = match drainer.await_end(|| true) {
        End::Left if drainer.has_idle_spares => (
            0,
            format!("{node} has no ranks, but the job may still take its idle spares until you end them."),
        ),
        End::Left => (0, format!("The job has left {node}.")),
        End::Lost => (0, format!("The job has lost {node}, and has no ranks there.")),
        End::Kept => (
            1,
            format!(
                "the job still has ranks on {node}: it has run out of spares, has left its loop, or has refused the move or given it up, as its output then says"
            ),
        ),
        End::Unheard => (
            1,
            format!("the job may still have ranks on {node}: most of its nodes cannot be reached from here"),
        ),
    };
    match status {
        0 => print::line(&text)?,
        _ => eprintln!("shoal: {text}"),
    }
    Ok(status)
}

/// For a launcher of one node. Returns whether a commit within `time` has moved its ranks, and no idle spare is left.
/// It gives up once that `is_wanted` no more.
pub fn drain_own_node(time: Duration, is_wanted: impl Fn() -> bool) -> bool {
    let jobs = super::find::jobs(Some(std::process::id())).unwrap_or_default();
    let [job] = &jobs[..] else { return false };
    let name = &job.overview.directory.node(job.overview.node).name;
    Drainer::begin(job, name, time)
        .is_ok_and(|mut drainer| drainer.await_end(is_wanted) == End::Left && !drainer.has_idle_spares)
}

/// How a drain has ended.
#[derive(PartialEq)]
enum End {
    Left,
    /// The job has left the node out, though its keepers still answer.
    Lost,
    Kept,
    /// This machine is cut off from most of the job.
    Unheard,
}

/// A drain that has been asked for.
struct Drainer<'job> {
    job: &'job Job,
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
        let mut drainer = Self {
            job,
            asker,
            nodes,
            others,
            keepers: working.iter().map(|it| it.0).collect(),
            has_idle_spares: !idle.is_empty(),
        };
        // Keepers that are cut off know of no spares.
        ensure!(
            ranks <= spares || drainer.take_census() == Some(End::Lost),
            "{name} has {ranks} ranks, and the other nodes have {spares} idle spares"
        );
        ensure!(ranks + idle.len() > 0 || drainer.has_ranks() == Some(false), "{name} does not answer");
        // A spare there that gets a rank later then hands it on.
        ask(&mut drainer.asker, &Vec::from_iter(working.iter().chain(&idle).map(|it| it.0)), Some(time));
        Ok(drainer)
    }

    /// By what the other nodes have heard. `None` if none of them answers, as in a job that is suspended.
    fn has_ranks(&mut self) -> Option<bool> {
        let inquiries = Vec::from_iter(self.others.iter().map(|&node| (node, Question::WorkingNodes)));
        let Answer::Nodes(bits) = self.asker.ask_any(&inquiries)? else { return None };
        Some(self.nodes.iter().any(|&node| super::has_bit(&bits, node)))
    }

    /// Asks every other node, since the keepers of one that is cut off cannot know that the job has gone on without them.
    fn take_census(&mut self) -> Option<End> {
        let inquiries = Vec::from_iter(self.others.iter().map(|&node| (node, Question::FailedNodes)));
        let failed = |answer| if let Some(Answer::Nodes(bits)) = answer { Some(bits) } else { None };
        let answers = Vec::from_iter(self.asker.ask(&inquiries).into_iter().filter_map(failed));
        if answers.iter().any(|bits| self.nodes.iter().all(|&node| super::has_bit(bits, node))) {
            return Some(End::Lost);
        }
        let living =
            self.others.iter().filter(|&&node| !answers.iter().any(|bits| super::has_bit(bits, node)));
        (2 * answers.len() <= living.count()).then_some(End::Unheard)
    }

    /// The request is withdrawn once it `is_wanted` no more.
    fn await_end(&mut self, is_wanted: impl Fn() -> bool) -> End {
        let (mut counted_at, mut unheard) = (Instant::now(), 0);
        while is_wanted() && unheard < UNHEARD_CENSUSES {
            let answers = ask(&mut self.asker, &self.keepers, None);
            if answers.iter().any(|(_, it)| !it.is_asked || !it.is_movable) {
                break;
            } else if answers.is_empty()
                && self.has_ranks().map_or_else(|| !is_running(self.job).unwrap_or(true), |it| !it)
            {
                return End::Left;
            } else if counted_at.elapsed() >= CENSUS_PERIOD {
                unheard = match self.take_census() {
                    Some(End::Unheard) => unheard + 1,
                    // Keepers that have moved out may have ended since they answered.
                    Some(_) if ask(&mut self.asker, &self.keepers, None).is_empty() => return End::Left,
                    Some(end) => return end,
                    None => 0,
                };
                counted_at = Instant::now();
            }
            thread::sleep(DRAIN_POLL);
        }
        ask(&mut self.asker, &self.keepers, Some(Duration::ZERO));
        if unheard < UNHEARD_CENSUSES { End::Kept } else { End::Unheard }
    }
}
