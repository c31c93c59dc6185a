//! Whether a job fits this machine, and how it is divided among keepers.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, geteuid, getrlimit, setrlimit};
use shoal_plan::Node;

use super::Site;
use super::limits::{KEEPER_RANKS, RANK_FILES, RANK_THREADS, RESERVED_FILES};

/// Fails with the remedy unless there is room for the threads of so many ranks.
pub fn check_threads(ranks: usize) -> Result<()> {
    // A keeper is a process, and has a thread in the supervisor. All but the last are over half full.
    let needed = ranks * RANK_THREADS + ranks.div_ceil(KEEPER_RANKS / 2) * 2;
    let in_use = threads_in_use().unwrap_or(0);
    let kernel = |name| Some(number(&Path::new("/proc/sys/kernel").join(name))?.saturating_sub(in_use));
    let user = getrlimit(Resource::Nproc).current.filter(|_| !geteuid().is_root());
    let limits = [
        (kernel("pid_max"), "the sysctl kernel.pid_max"),
        (kernel("threads-max"), "the sysctl kernel.threads-max"),
        (user.map(|limit| limit as usize), "`ulimit -u`"),
        (room_in_cgroup(), "the cgroup's pids.max"),
    ];
    for (room, limit) in limits {
        let room = room.unwrap_or(usize::MAX);
        ensure!(
            needed <= room,
            "{ranks} processes need {needed} threads, and there is room for {room}; raise {limit} or run fewer"
        );
    }
    Ok(())
}

/// Gives each keeper a run of whole nodes, and raises the limit on open files as far as that takes.
pub fn divide(site: &Site) -> Result<Vec<Vec<Node>>> {
    let allowed = allowed_files();
    let keeper_ranks = KEEPER_RANKS.min(allowed.saturating_sub(RESERVED_FILES) / RANK_FILES);
    let mut shares: Vec<Vec<Node>> = Vec::new();
    let ranks = |nodes: &Vec<Node>| nodes.iter().map(|&node| site.layout.locals(node)).sum::<usize>();
    for &node in &site.own {
        match shares.last_mut() {
            Some(share) if ranks(share) + site.layout.locals(node) <= keeper_ranks => share.push(node),
            _ => shares.push(vec![node]),
        }
    }
    let keeper_files = shares.iter().map(ranks).max().unwrap_or(0) * RANK_FILES;
    let needed = RESERVED_FILES + keeper_files.max(shares.len());
    ensure!(
        allow_files(needed)?,
        "this layout needs {needed} open files in one process, and {allowed} are allowed; raise `ulimit -Hn` or \
         put fewer ranks on a node"
    );
    Ok(shares)
}

/// Raises the limit on open files to `needed`, and says whether the hard limit has let it.
pub fn allow_files(needed: usize) -> Result<bool> {
    if needed > allowed_files() {
        return Ok(false);
    }
    let limit = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit { current: limit.current.map(|files| files.max(needed as u64)), ..limit },
    )?;
    Ok(true)
}

fn allowed_files() -> usize {
    getrlimit(Resource::Nofile).maximum.map_or(usize::MAX, |files| files as usize)
}

/// The fourth field of the load average is `running/all`.
fn threads_in_use() -> Option<usize> {
    fs::read_to_string("/proc/loadavg").ok()?.split(['/', ' ']).nth(4)?.parse().ok()
}

fn room_in_cgroup() -> Option<usize> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let own = Path::new("/sys/fs/cgroup").join(groups.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let room = |group: &Path| {
        Some(number(&group.join("pids.max"))?.saturating_sub(number(&group.join("pids.current"))?))
    };
    own.ancestors().filter_map(room).min()
}

fn number(file: &Path) -> Option<usize> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}
