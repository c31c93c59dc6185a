//! `shoal status`: what a running job is doing, and who is holding it up.

mod activity;
mod deadlock;
pub mod drain;
mod find;
mod groups;
mod limits;
mod losses;
mod nodes;
#[cfg(test)]
mod recorded;
mod sample;
mod screen;
mod stragglers;
pub mod suspension;
mod verdict;
mod words;

use std::io::{self, IsTerminal};
use std::thread;
use std::time::Instant;

use anyhow::{Result, bail};
use serde::Serialize;
use serde_json::json;
use shoal::diagnose::status::{Answer, Asker, Question};
use shoal::directory::Directory;
use shoal_report::limits::PINGS;
use shoal_report::links::Links;

use self::activity::Activity;
use self::find::Job;
use self::groups::Group;
use self::limits::{
    CONVINCING_COLLECTIVES, MOST_SAMPLES, PING_INTERVAL, PING_TIMEOUT, SAMPLE_INTERVAL, SAMPLES, STALL,
    TELLING_COLLECTIVES,
};
use self::losses::LossyLink;
use self::nodes::Node;
use self::sample::{Sample, Sampler};
use self::stragglers::Straggler;
use crate::print;

/// Moves to the top of a terminal and clears it.
const CLEAR: &str = "\x1b[H\x1b[J";

/// Say what a running job is doing, and who is holding it up
///
/// Run it as the job's owner, on any machine where the job has a process, whatever launched it. On a terminal the view
/// is live until the job ends. Ranks are those of MPI_COMM_WORLD.
#[derive(clap::Args)]
pub struct Options {
    /// The process id of one of the job's ranks, or of the shoal run or mpiexec above it. Needed only if you have several jobs here
    pid: Option<u32>,
    /// Print one snapshot, even on a terminal
    #[arg(long)]
    once: bool,
    /// Print one snapshot as JSON, with nothing left out
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Status {
    verdict: String,
    program: String,
    size: usize,
    transport: String,
    #[serde(flatten)]
    findings: Findings,
}

#[derive(Serialize)]
struct Findings {
    deadlock: Vec<deadlock::Waiter>,
    groups: Vec<Group>,
    ranks: Vec<Activity>,
    stragglers: Vec<Straggler>,
    nodes: Vec<Node>,
    lossy_link: Option<LossyLink>,
}

pub fn status(options: &Options) -> Result<()> {
    match &started_jobs(options.pid)?[..] {
        [job] => watch(job, options),
        jobs => list(jobs, options),
    }
}

/// There is at least one.
fn started_jobs(pid: Option<u32>) -> Result<Vec<Job>> {
    let jobs = find::jobs(pid)?;
    if !jobs.is_empty() {
        return Ok(jobs);
    }
    match find::rank_of_another_build(pid)? {
        Some(rank) => bail!(
            "process {rank} runs another build of Shoal; ask with that build's `shoal`, such as /proc/PID/exe of its launcher"
        ),
        _ if pid.is_some() => bail!("that process is in no job that has finished starting"),
        _ => bail!("you have no job on this machine that has finished starting"),
    }
}

/// Says what is wrong if a working node has joined the job, and cannot be asked since its file is missing.
fn find_unlisted_node(job: &Job, asker: &mut Asker) -> Option<&'static str> {
    let directory = &job.overview.directory;
    if directory.vacancies().processes() == 0 {
        return None;
    }
    let inquiries = Vec::from_iter(directory.occupied().map(|node| (node, Question::WorkingNodes)));
    let Answer::Nodes(working) = asker.ask_any(&inquiries)? else { return None };
    job.overview.meet_newcomers();
    (0..directory.nodes().len())
        .any(|node| has_bit(&working, node) && directory.occupant(node).is_none())
        .then_some(
            "a node that has joined the job cannot be asked, since its file in the join directory is missing",
        )
}

fn has_bit(bits: &[u8], number: usize) -> bool {
    bits.get(number / 8).is_some_and(|byte| byte >> (number % 8) & 1 == 1)
}

fn list(jobs: &[Job], options: &Options) -> Result<()> {
    let row = |Job { overview, program, pids, .. }: &Job| {
        let (ranks, nodes) = (overview.directory.processes().count(), overview.directory.occupied().count());
        json!({ "pid": pids[0], "program": program, "ranks": ranks, "nodes": nodes })
    };
    let rows: Vec<_> = jobs.iter().map(row).collect();
    Ok(print::line(&match options.json {
        true => json!({ "jobs": rows }).to_string(),
        false => format!(
            "You have several jobs here. Choose one with `shoal status PID`.\n{}",
            print::table(&rows)
        ),
    })?)
}

fn watch(job: &Job, options: &Options) -> Result<()> {
    let directory = &job.overview.directory;
    let mut asker = job.asker()?;
    if let Some(lack) = find_unlisted_node(job, &mut asker) {
        crate::run::warn(lack);
    }
    let mut sampler = Sampler::new(directory);
    loop {
        let nodes = directory.occupied().count();
        job.overview.meet_newcomers();
        if directory.occupied().count() > nodes {
            sampler = Sampler::new(directory);
        }
        let status = look(job, &mut asker, &mut sampler);
        if status.findings.nodes.iter().any(|node| node.is_silent) && !find::is_running(job)? {
            let is_kept = job.keepers.as_deref().map_or(Ok(false), find::is_running)?;
            let verdict = if is_kept { "RESTARTED" } else { "ENDED" };
            return Ok(print::line(&if options.json {
                json!({ "verdict": verdict }).to_string()
            } else {
                verdict.into()
            })?);
        } else if options.json {
            return Ok(print::line(&serde_json::to_string(&status)?)?);
        } else if options.once || !io::stdout().is_terminal() {
            return Ok(print::line(&screen::draw(&status, directory))?);
        }
        print::line(&format!("{CLEAR}{}", screen::draw(&status, directory)))?;
        asker.rest();
    }
}

fn look(job: &Job, asker: &mut Asker, sampler: &mut Sampler) -> Status {
    let samples = samples(asker, sampler, &job.overview.directory);
    let links = Links::new(job.overview.directory.nodes().len(), &sampler.paths(asker, None));
    let (directory, last) = (&job.overview.directory, &samples[samples.len() - 1]);
    let mut with_the_failed = Sample { sightings: last.sightings.clone(), ..*last };
    sampler.explain_silence(asker, &mut with_the_failed);
    let groups = groups::of(last, asker);
    let mut findings = Findings {
        deadlock: deadlock::of(last, &groups, asker),
        groups,
        ranks: activity::of(&with_the_failed, directory.processes()),
        stragglers: stragglers::of(&samples),
        lossy_link: losses::of(&samples, directory),
        nodes: nodes::of(directory, [&samples[0], last], &links),
    };
    nodes::drop_replaced(&mut findings.nodes, &with_the_failed);
    let verdict = verdict::of(&findings, directory);
    Status {
        verdict,
        program: job.program.clone(),
        size: directory.processes().count(),
        transport: job.overview.transport.description.clone(),
        findings,
    }
}

/// Takes a look's samples, and has the nodes ping each other in between.
fn samples(asker: &mut Asker, sampler: &mut Sampler, directory: &Directory) -> Vec<Sample> {
    sampler.forgive();
    let (mut samples, mut turns) = (vec![sampler.take(asker)], 0..PINGS);
    while samples.len() < SAMPLES
        || samples.len() < MOST_SAMPLES && (is_crawling(&samples) || losses::are_unclear(&samples, directory))
    {
        let start = Instant::now();
        // A node that has just fallen silent makes each turn long, until a sample finds that out.
        let in_time = |_: &usize| start.elapsed() < PING_TIMEOUT;
        for turn in turns.by_ref().take(PINGS / (SAMPLES - 1)).take_while(in_time) {
            sampler.paths(asker, Some(turn));
            thread::sleep(PING_INTERVAL);
        }
        thread::sleep(SAMPLE_INTERVAL.saturating_sub(start.elapsed()));
        samples.push(sampler.take(asker));
    }
    samples
}

/// Whether the job moves, but has not moved far enough to show its habits.
fn is_crawling(samples: &[Sample]) -> bool {
    let [first, .., last] = samples else { return false };
    let progress = last.seen().filter_map(|(rank, after)| {
        Some(after.collectives.saturating_sub(first.sightings[rank].as_ref()?.collectives) as f64)
    });
    let enough =
        if stragglers::of(samples).is_empty() { TELLING_COLLECTIVES } else { CONVINCING_COLLECTIVES };
    (1.0..enough).contains(&median(progress))
}

fn is_long(time_ns: u64) -> bool {
    u128::from(time_ns) >= STALL.as_nanos()
}

/// The lower median, or zero if there are no values.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}
