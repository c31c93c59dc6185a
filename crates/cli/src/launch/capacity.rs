//! Whether a job fits this machine, and how it is divided among proxies.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, geteuid, getrlimit, setrlimit};
use shoal_plan::Node;

use super::Site;
use super::limits::{
    NODE_FILES, PROXY_RANKS, PROXY_THREADS, RANK_FILES, RANK_THREADS, RESERVED_FILES, SUPERVISOR_THREADS,
};

/// One of the limits on the number of threads.
pub struct ThreadLimit {
    pub name: &'static str,
    pub most: usize,
    /// What is left of the limit.
    pub room: usize,
    /// The command that raises the limit, once a number is appended.
    pub command: String,
}

/// A cgroup's limit on one resource.
pub struct Cgroup {
    pub path: PathBuf,
    pub most: usize,
    pub room: usize,
}

/// Fails with the remedy unless there is room for the threads of so many ranks.
pub fn check_threads(ranks: usize) -> Result<()> {
    let needed = threads_needed(ranks);
    for ThreadLimit { name, room, .. } in thread_limits() {
        ensure!(
            needed <= room,
            "{ranks} processes need {needed} threads, and there is room for {room}; raise {name} or run fewer"
        );
    }
    Ok(())
}

/// All proxies but the last are over half full.
pub fn threads_needed(ranks: usize) -> usize {
    ranks * RANK_THREADS + ranks.div_ceil(PROXY_RANKS / 2) * PROXY_THREADS + SUPERVISOR_THREADS
}

/// The thread limits that bind this process.
pub fn thread_limits() -> Vec<ThreadLimit> {
    let in_use = threads_in_use().unwrap_or(0);
    let kernel = |name, key| {
        let most = number(&Path::new("/proc/sys/kernel").join(key))?;
        let command = format!("sysctl -w kernel.{key}=");
        Some(ThreadLimit { name, most, room: most.saturating_sub(in_use), command })
    };
    let user = getrlimit(Resource::Nproc).current.filter(|_| !geteuid().is_root()).map(|most| most as usize);
    let limits = [
        kernel("the sysctl kernel.pid_max", "pid_max"),
        kernel("the sysctl kernel.threads-max", "threads-max"),
        user.map(|most| ThreadLimit { name: "`ulimit -u`", most, room: most, command: "ulimit -u ".into() }),
        tightest_cgroup("pids").map(|Cgroup { path, most, room }| {
            let command = format!("tee {} <<< ", path.join("pids.max").display());
            ThreadLimit { name: "the cgroup's pids.max", most, room, command }
        }),
    ];
    limits.into_iter().flatten().collect()
}

/// Returns the [`shares`], and raises the limit on open files as far as they take.
pub fn divide(site: &Site) -> Result<Vec<Vec<Node>>> {
    let ((shares, needed), allowed) = (shares(site), allowed_files());
    ensure!(
        allow_files(needed)?,
        "this layout needs {needed} open files in one process, and {allowed} are allowed; raise `ulimit -Hn` or \
         put fewer ranks on a node"
    );
    Ok(shares)
}

/// Gives each proxy a run of whole nodes. Also returns the most files that one process then has open.
pub fn shares(site: &Site) -> (Vec<Vec<Node>>, usize) {
    let room = allowed_files().saturating_sub(RESERVED_FILES);
    let files = |ranks: usize, nodes: usize| ranks * RANK_FILES + (nodes - 1) * NODE_FILES;
    let mut shares: Vec<Vec<Node>> = Vec::new();
    let ranks = |nodes: &Vec<Node>| nodes.iter().map(|&node| site.layout.locals(node)).sum::<usize>();
    for &node in &site.own {
        let has_room = |share: &Vec<Node>| {
            let ranks = ranks(share) + site.layout.locals(node);
            // A program behind a wrapper takes one more, if there is room.
            ranks <= PROXY_RANKS && files(ranks, share.len() + 1) + ranks <= room
        };
        match shares.last_mut() {
            Some(share) if has_room(share) => share.push(node),
            _ => shares.push(vec![node]),
        }
    }
    let proxy_files = shares.iter().map(|share| files(ranks(share), share.len())).max().unwrap_or(0);
    let needed = RESERVED_FILES + proxy_files.max(shares.len());
    (shares, needed)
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

pub fn allowed_files() -> usize {
    getrlimit(Resource::Nofile).maximum.map_or(usize::MAX, |files| files as usize)
}

/// The fourth field of the load average is `running/all`.
fn threads_in_use() -> Option<usize> {
    fs::read_to_string("/proc/loadavg").ok()?.split(['/', ' ']).nth(4)?.parse().ok()
}

/// Of this process's cgroup and those above it, the one with the least room for `resource`.
pub fn tightest_cgroup(resource: &str) -> Option<Cgroup> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let own = Path::new("/sys/fs/cgroup").join(groups.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let read = |path: &Path| {
        let [most, used] = ["max", "current"].map(|file| number(&path.join(format!("{resource}.{file}"))));
        Some(Cgroup { path: path.into(), most: most?, room: most?.saturating_sub(used?) })
    };
    own.ancestors().filter_map(read).min_by_key(|group| group.room)
}

/// What a file of the kernel's holds.
pub fn number(file: &Path) -> Option<usize> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}
