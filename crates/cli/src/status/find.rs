//! Finding the user's jobs among this machine's processes.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;

use anyhow::{Result, bail, ensure};
use shoal::diagnose::status::{Asker, JobOverview, MODEX_NAME};
use shoal::link::KEEPER_NAME;

use super::limits::FEW_DESCRIPTORS;

/// A job with processes on this machine.
pub struct Job {
    pub overview: JobOverview,
    pub program: String,
    /// The job's first process that was found on each node.
    pub pids: Vec<u32>,
    /// The job that has started this one, and starts it again after a fault.
    pub keepers: Option<Box<Job>>,
}

impl Job {
    pub fn is_of_keepers(&self) -> bool {
        self.program == KEEPER_NAME
    }

    pub fn asker(&self) -> Result<Asker<'_>> {
        Ok(Asker::new(&self.overview.directory, self.overview.node, &self.overview.key)?)
    }
}

/// The user's jobs, or just those in which process `pid` is a rank or has started one.
///
/// Looking at every process is slow on a crowded machine, so that is the last resort.
pub fn jobs(pid: Option<u32>) -> Result<Vec<Job>> {
    let mut jobs = all_jobs(pid)?;
    for model in jobs.iter_mut().filter(|it| !it.is_of_keepers()) {
        let parent = ancestors(model.pids[0]).nth(1);
        model.keepers = jobs_of(parent).pop().filter(Job::is_of_keepers).map(Box::new);
    }
    // Keepers are shown only while they have no model here.
    let hidden =
        Vec::from_iter(jobs.iter().filter_map(|it| Some(*it.keepers.as_ref()?.overview.key.expose())));
    jobs.retain(|job| !hidden.contains(job.overview.key.expose()));
    Ok(jobs)
}

fn all_jobs(pid: Option<u32>) -> Result<Vec<Job>> {
    let Some(pid) = pid else { return Ok(jobs_of(everybody()?)) };
    let Some(is_own) = is_own(pid) else { bail!("there is no process {pid}") };
    ensure!(is_own, "process {pid} is another user's, and only a job's owner may ask about it");
    let is_rank = overview(pid).is_some() && name(pid) != KEEPER_NAME;
    let jobs = jobs_of([pid].into_iter().chain(if is_rank { Vec::new() } else { descendants(pid) }));
    if !jobs.is_empty() {
        return Ok(jobs);
    }
    // Not every kernel lists a process's children.
    let lineage = |other| [other].into_iter().chain(crate::srun::launcher_of(other)).flat_map(ancestors);
    Ok(jobs_of(everybody()?.filter(|&other| lineage(other).any(|ancestor| ancestor == pid))))
}

/// Whether the job still has a process here.
pub fn is_running(job: &Job) -> Result<bool> {
    let is_same = |other: &Job| other.overview.key.expose() == job.overview.key.expose();
    Ok(jobs_of(job.pids.clone()).iter().any(is_same) || jobs_of(everybody()?).iter().any(is_same))
}

fn everybody() -> Result<impl Iterator<Item = u32>> {
    Ok(fs::read_dir("/proc")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()))
}

fn jobs_of(pids: impl IntoIterator<Item = u32>) -> Vec<Job> {
    let (mut jobs, mut placed) = (Vec::<Job>::new(), HashSet::new());
    for pid in pids {
        if placed.contains(&pid) || is_own(pid) != Some(true) {
            continue;
        }
        let Some(overview) = overview(pid) else { continue };
        placed.extend(
            overview.directory.residents(overview.node).map(|process| overview.directory.pid(process)),
        );
        match jobs.iter_mut().find(|job| job.overview.key.expose() == overview.key.expose()) {
            Some(job) => job.pids.push(pid),
            None => jobs.push(Job { overview, program: name(pid), pids: vec![pid], keepers: None }),
        }
    }
    jobs
}

fn name(pid: u32) -> String {
    fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default().trim_end().into()
}

/// `None` if there is no such process.
fn is_own(pid: u32) -> Option<bool> {
    Some(fs::metadata(format!("/proc/{pid}")).ok()?.uid() == rustix::process::geteuid().as_raw())
}

/// `None` unless the process is a rank. The kernel shows its descriptors to no other user.
fn overview(pid: u32) -> Option<JobOverview> {
    JobOverview::read(modex(pid)?)
}

/// A rank whose file is written but makes no sense to this build. With a `pid`, it is that process or one below it.
pub fn rank_of_another_build(pid: Option<u32>) -> Result<Option<u32>> {
    let is_unreadable =
        |file: File| file.metadata().is_ok_and(|it| it.len() > 0) && JobOverview::read(file).is_none();
    let mut candidates =
        everybody()?.filter(|&other| pid.is_none_or(|pid| ancestors(other).any(|it| it == pid)));
    Ok(candidates.find(|&other| is_own(other) == Some(true) && modex(other).is_some_and(is_unreadable)))
}

fn modex(pid: u32) -> Option<File> {
    let modex = format!("/memfd:{MODEX_NAME} (deleted)");
    // A rank has the file mapped too. That list can be held up by a process that is faulting in memory, so it comes second.
    let is_mapped = || {
        fs::read(format!("/proc/{pid}/maps")).is_ok_and(|it| String::from_utf8_lossy(&it).contains(&modex))
    };
    let entries = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten().enumerate();
    let mut descriptors = entries
        .take_while(|&(index, _)| index != FEW_DESCRIPTORS || is_mapped())
        .map(|(_, entry)| entry.path());
    let path = descriptors.find(|path| fs::read_link(path).is_ok_and(|file| file.as_os_str() == &*modex))?;
    File::open(path).ok()
}

fn descendants(pid: u32) -> Vec<u32> {
    let children = shoal_os::process::children(&pid.to_string()).into_iter().map(|it| it.as_raw_pid() as u32);
    children.flat_map(|child| [child].into_iter().chain(descendants(child))).collect()
}

fn ancestors(pid: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(pid), |pid| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
    })
}
