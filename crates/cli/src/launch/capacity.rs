//! Whether a job fits this machine, and how it is divided among keepers.

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, geteuid, getrlimit, setrlimit};
use shoal_plan::{Layout, Node};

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
pub fn divide(layout: &Layout) -> Result<Vec<Range<Node>>> {
    let limit = getrlimit(Resource::Nofile);
    let allowed = limit.maximum.map_or(usize::MAX, |files| files as usize);
    let keeper_ranks = KEEPER_RANKS.min(allowed.saturating_sub(RESERVED_FILES) / RANK_FILES);
    let mut shares: Vec<Range<Node>> = Vec::new();
    let ranks = |nodes: &Range<Node>| layout.first_seat(nodes.end) - layout.first_seat(nodes.start);
    for node in 0..layout.nodes() {
        match shares.last_mut() {
            Some(share) if ranks(share) + layout.locals(node) <= keeper_ranks => share.end += 1,
            _ => shares.push(node..node + 1),
        }
    }
    let keeper_files = shares.iter().map(ranks).max().unwrap_or(0) * RANK_FILES;
    let needed = RESERVED_FILES + keeper_files.max(shares.len());
    ensure!(
        needed <= allowed,
        "this layout needs {needed} open files in one process, and {allowed} are allowed; raise `ulimit -Hn` or \
         put fewer ranks on a node"
    );
    setrlimit(
        Resource::Nofile,
        Rlimit { current: limit.current.map(|files| files.max(needed as u64)), ..limit },
    )?;
    Ok(shares)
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
