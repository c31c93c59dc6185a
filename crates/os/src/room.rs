//! How much more memory this process may touch before the kernel kills something, and how much processor time it may use.

use std::fs;
use std::path::{Path, PathBuf};

/// Where a version of cgroups is mounted, the files of a group's limit and use, and what its statistics put before a name.
type Dialect = [&'static str; 4];
const FIRST: Dialect = ["memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"];
const SECOND: Dialect = ["", "memory.max", "memory.current", ""];

const CGROUPS: &str = "/sys/fs/cgroup";
const MEMBERSHIPS: &str = "/proc/self/cgroup";

/// By the kernel's estimate.
pub fn in_machine_bytes() -> Option<usize> {
    Some(field(&fs::read_to_string("/proc/meminfo").ok()?, "MemAvailable:")? << 10)
}

/// The least that is left in this process's cgroup and those above it, if any has a limit.
pub fn in_cgroups_bytes() -> Option<usize> {
    least_room_bytes(Path::new(CGROUPS), &fs::read_to_string(MEMBERSHIPS).ok()?)
}

/// The tightest quota of processor time on this process's cgroup and those above it, in cores, rounded down.
pub fn quota_cores() -> Option<usize> {
    least_quota_cores(Path::new(CGROUPS), &fs::read_to_string(MEMBERSHIPS).ok()?)
}

/// The folders of a process's group and of those above it, under one controller. The second version's has no name.
fn groups(root: &Path, memberships: &str, controller: &str) -> Vec<PathBuf> {
    let own = memberships.lines().find_map(|line| {
        let (controllers, own) = line.split_once(':')?.1.split_once(":/")?;
        controllers.split(',').any(|name| name == controller).then(|| root.join(controller).join(own))
    });
    own.iter().flat_map(|own| own.ancestors()).map(Path::to_owned).collect()
}

/// A group with no quota has `max` or `-1` in its place.
fn least_quota_cores(root: &Path, memberships: &str) -> Option<usize> {
    let cores = |group: PathBuf| {
        let read = |name| fs::read_to_string(group.join(name)).unwrap_or_default();
        let text = ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"].map(read).join(" ");
        let mut numbers = text.split_whitespace().map(|word| word.parse::<usize>().ok());
        numbers.next()??.checked_div(numbers.next()??)
    };
    ["cpu", ""]
        .into_iter()
        .flat_map(|controller| groups(root, memberships, controller))
        .filter_map(cores)
        .min()
}

fn least_room_bytes(root: &Path, memberships: &str) -> Option<usize> {
    let least_in = |dialect: Dialect| {
        groups(root, memberships, dialect[0]).iter().filter_map(|group| room_bytes(group, dialect)).min()
    };
    [FIRST, SECOND].into_iter().filter_map(least_in).min()
}

/// Cached files count against a cgroup's limit, but give way.
fn room_bytes(group: &Path, [_, most, used, prefix]: Dialect) -> Option<usize> {
    let read = |name| fs::read_to_string(group.join(name)).unwrap_or_default();
    let (most, used, statistics) = (field(&read(most), "")?, field(&read(used), "")?, read("memory.stat"));
    let cached = ["active_file", "inactive_file"].map(|name| field(&statistics, &format!("{prefix}{name}")));
    Some(most.saturating_sub(used.saturating_sub(cached.into_iter().flatten().sum())))
}

fn field(table: &str, name: &str) -> Option<usize> {
    table.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_group_counts_in_either_version_and_cached_files_give_way() {
        let root = std::env::temp_dir().join(format!("shoal-cgroups-{}", std::process::id()));
        for (path, contents) in [
            ("job/memory.max", "1000\n"),
            ("job/memory.current", "900\n"),
            ("job/memory.stat", "anon 600\ninactive_file 200\nactive_file 100\n"),
            ("job/step/memory.max", "max\n"),
            ("job/step/memory.current", "900\n"),
            ("memory/job/memory.limit_in_bytes", "500\n"),
            ("memory/job/memory.usage_in_bytes", "450\n"),
            ("memory/job/memory.stat", "active_file 0\ntotal_active_file 20\n"),
        ] {
            fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
            fs::write(root.join(path), contents).unwrap();
        }
        let rooms = ["0::/job/step\n", "4:memory:/job/step\n1:cpu:/\n0::/\n", "0::/\n"];
        let rooms = rooms.map(|memberships| least_room_bytes(&root, memberships));
        fs::remove_dir_all(root).unwrap();
        assert_eq!(rooms, [Some(400), Some(70), None]);
    }

    #[test]
    fn the_tightest_quota_counts_in_either_version() {
        let root = std::env::temp_dir().join(format!("shoal-quotas-{}", std::process::id()));
        for (path, contents) in [
            ("job/cpu.max", "250000 100000\n"),
            ("job/step/cpu.max", "max 100000\n"),
            ("free/cpu.max", "max 100000\n"),
            ("cpu/cpu.cfs_quota_us", "-1\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
            ("cpu/job/cpu.cfs_quota_us", "50000\n"),
            ("cpu/job/cpu.cfs_period_us", "100000\n"),
        ] {
            fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
            fs::write(root.join(path), contents).unwrap();
        }
        let quotas = ["0::/job/step\n", "0::/free\n", "3:cpuset:/\n2:cpu,cpuacct:/job\n0::/\n", "1:cpu:/\n"];
        let quotas = quotas.map(|memberships| least_quota_cores(&root, memberships));
        fs::remove_dir_all(root).unwrap();
        assert_eq!(quotas, [Some(2), None, Some(0), None]);
    }
}
