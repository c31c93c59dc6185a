//! Files that serve as shared memory. A draft of one would cut the set-up off from the other processes.

use std::fs;

/// Whether another process has this file mapped, shared and writable. Ranks that work on drafts of it have not.
pub fn is_mapped_by_another(device: u64, inode: u64) -> bool {
    let identity =
        [format!("{:02x}:{:02x}", rustix::fs::major(device), rustix::fs::minor(device)), inode.to_string()];
    let is_of_file = |line: &str| match Vec::from_iter(line.split_ascii_whitespace().take(5))[..] {
        [_, "rw-s", _, device, inode] => [device, inode] == identity,
        _ => false,
    };
    let is_another = |name: &str| name.parse().is_ok_and(|id: u32| id != std::process::id());
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let mut others = processes.filter(|it| it.file_name().to_str().is_some_and(is_another));
    others.any(|it| {
        fs::read(it.path().join("maps"))
            .is_ok_and(|maps| String::from_utf8_lossy(&maps).lines().any(is_of_file))
    })
}
