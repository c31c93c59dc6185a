//! `shoal suspend-timeouts`: letting a debugger stop the ranks of a running job.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use shoal::diagnose::status::{Answer, Question};
use shoal_plan::Node;

use super::find::Job;
use crate::run::warn;
use crate::{print, units};

/// Suspend a running job's timeouts, so that a debugger can stop its ranks
///
/// For that time the job behaves as with SHOAL_TIMEOUTS=off: silence is no failure, and no deadline applies. A rank that is
/// still stopped at the end is reported at once. Run it as the job's owner, on any machine where the job has a process.
#[derive(clap::Args)]
pub struct Options {
    /// For how long from now, such as 20m. It replaces an earlier suspension, so 0s ends that
    #[arg(value_parser = units::duration)]
    time: Duration,
    /// The process id of one of the job's ranks, or of the shoal run or mpiexec above it. Needed only if you have several jobs here
    pid: Option<u32>,
}

pub fn suspend(&Options { time, pid }: &Options) -> Result<()> {
    let jobs = super::started_jobs(pid)?;
    let [job] = &jobs[..] else {
        bail!("you have several jobs here; add one of the PIDs that `shoal status` lists")
    };
    // Models follow their keepers, in this pass and the next. Telling them too only saves a moment.
    suspend_job(job.keepers.as_deref().unwrap_or(job), time)?;
    if job.keepers.is_some() {
        let nodes = 0..job.overview.directory.nodes().len();
        job.asker()?.ask(&Vec::from_iter(nodes.map(|node| (node, Question::SuspendTimeouts(time)))));
    }
    Ok(print::line(&match time.is_zero() {
        true => format!("The timeouts of {} are in force.", job.program),
        false => {
            format!("The timeouts of {} are suspended for {}.", job.program, humantime::format_duration(time))
        }
    })?)
}

fn suspend_job(job: &Job, time: Duration) -> Result<()> {
    job.overview.meet_newcomers();
    let (mut asker, directory) = (job.asker()?, &job.overview.directory);
    if let Some(lack) = super::find_unlisted_node(job, &mut asker).filter(|_| !time.is_zero()) {
        bail!(lack);
    }
    // A vacancy has nobody to answer.
    let nodes: Vec<_> =
        (0..directory.nodes().len()).filter(|&node| directory.residents(node).len() > 0).collect();
    let to_all = |question: Question| Vec::from_iter(nodes.iter().map(|&node| (node, question.clone())));
    // No wait for the silent, in which the suspension might run out.
    let earlier = asker.ask_any(&to_all(Question::Suspension));
    let answers = asker.ask(&to_all(Question::SuspendTimeouts(time)));
    let names = |answer: &Answer, node| matches!(answer, Answer::Nodes(bits) if super::has_bit(bits, node));
    let has_failed = |node| answers.iter().flatten().any(|answer| names(answer, node));
    let silent = nodes
        .iter()
        .zip(&answers)
        .filter(|&(&node, answer)| answer.is_none() && !has_failed(node) && !time.is_zero());
    let (idle, working): (Vec<Node>, _) = match &Vec::from_iter(silent.map(|(&node, _)| node))[..] {
        [] => Default::default(),
        silent => {
            let working = asker.ask_any(&to_all(Question::WorkingNodes));
            silent.iter().partition(|&&node| working.as_ref().is_some_and(|answer| !names(answer, node)))
        }
    };
    if let Some(&node) = idle.first() {
        warn(format_args!("{} does not answer, but has only idle spares", directory.node(node).name));
    }
    if let Some(&silent) = working.first() {
        let name = &directory.node(silent).name;
        // The question waits in the socket of a node that is stopped.
        ensure!(
            answers.iter().any(Option::is_some),
            "no node answers; any that is stopped will get the new time as it wakes"
        );
        if !matches!(earlier, Some(Answer::Suspension(left)) if !left.is_zero()) {
            // That node would go on accusing others, which would not defend themselves.
            asker.ask(&to_all(Question::SuspendTimeouts(Duration::ZERO)));
            bail!("{name} does not answer, so the timeouts are in force");
        }
        warn(format_args!(
            "{name} does not answer; it gets the new time as it wakes, but keeps the old if it is cut off"
        ));
    }
    Ok(())
}
