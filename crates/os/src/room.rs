//! How much more memory this process may touch before the kernel kills something.

use std::fs;
use std::path::Path;

/// Where a version of cgroups is mounted, the files of a group's limit and use, and what its statistics put before a name.
type Dialect = [&'static str; 4];
const FIRST: Dialect = ["memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"];
const SECOND: Dialect = ["", "memory.max", "memory.current", ""];

/// By the kernel's estimate.
pub fn in_machine_bytes() -> Option<usize> {
    Some(field(&fs::read_to_string("/proc/meminfo").ok()?, "MemAvailable:")? << 10)
}

/// The least that is left in this process's cgroup and those above it, if any has a limit.
pub fn in_cgroups_bytes() -> Option<usize> {
    least_room_bytes(Path::new("/sys/fs/cgroup"), &fs::read_to_string("/proc/self/cgroup").ok()?)
}

fn least_room_bytes(root: &Path, memberships: &str) -> Option<usize> {
    let least_in = |line: &str| {
        let (controllers, own) = line.split_once(':')?.1.split_once(":/")?;
        let dialect =
            [FIRST, SECOND].into_iter().find(|it| controllers.split(',').any(|name| name == it[0]))?;
        root.join(dialect[0]).join(own).ancestors().filter_map(|group| room_bytes(group, dialect)).min()
    };
    memberships.lines().filter_map(least_in).min()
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
}
