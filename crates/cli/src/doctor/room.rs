//! The checks of what the system grants to processes. The launcher's own sums say what is needed.

use std::num::NonZero;
use std::thread;

use rustix::process::{Resource, getrlimit, setpriority_process};
use shoal::progress::PINNED_NICE;
use shoal_os::{Region, room};
use shoal_plan::Layout;

use super::Finding;
use super::limits::{AMPLE_RANK_MIB, LEAST_FILE_MIB, LEAST_RANK_MIB};
use crate::launch::{Site, capacity};
use crate::print::{counted, size};

pub fn threads(ranks: usize) -> Finding {
    let (needed, limits) = (capacity::threads_needed(ranks), capacity::thread_limits());
    let found = match limits.iter().min_by_key(|limit| limit.room) {
        Some(limit) => format!("{needed} needed, and {} leaves room for {}", limit.name, limit.room),
        None => format!("{needed} needed, and no limit is set"),
    };
    limits.iter().fold(Finding::new("threads", found), |finding, limit| {
        let enough = (limit.most - limit.room + needed).next_power_of_two();
        finding.problem_if(needed > limit.room, format!("{}{enough}", limit.command))
    })
}

pub fn files(layout: Layout) -> Finding {
    let ((_, needed), allowed) = (capacity::shares(&Site::alone(layout)), capacity::allowed_files());
    let enough = needed.next_power_of_two();
    Finding::new("open files", format!("{needed} needed in one process, and `ulimit -Hn` allows {allowed}"))
        .problem_if(
            needed > allowed,
            format!("ulimit -n {enough} as root, or `nofile` in /etc/security/limits.conf"),
        )
}

pub fn memory(ranks: usize) -> Finding {
    let (least_mib, ample_mib) = (ranks * LEAST_RANK_MIB, ranks * AMPLE_RANK_MIB);
    let [in_machine_mib, in_cgroup_mib] =
        [room::in_machine_bytes(), room::in_cgroups_bytes()].map(|bytes| Some(bytes? >> 20));
    let sources = [
        (in_machine_mib, "the machine", "free some memory, or run fewer ranks here"),
        (in_cgroup_mib, "the cgroup", "raise the cgroup's memory.max (Slurm's --mem, Docker's --memory)"),
    ];
    let known = sources.into_iter().filter_map(|(free_mib, owner, remedy)| Some((free_mib?, owner, remedy)));
    let wanted = format!("{least_mib} to {ample_mib} MiB besides the program's own");
    let Some((free_mib, owner, remedy)) = known.min() else { return Finding::new("memory", wanted) };
    Finding::new("memory", format!("{wanted}, and {owner} has {free_mib} free"))
        .problem_if(free_mib < least_mib, remedy)
        .warning_if(free_mib < ample_mib, remedy)
}

/// A node's shared memory is a vast sparse file, of which every communicator has a part that it hardly
/// touches. Under a hard limit on files, nearly all of it is a System V segment instead, which must be attached
/// whole.
pub fn mappings() -> Finding {
    let (file_bytes, mapped_bytes) = (getrlimit(Resource::Fsize).maximum, getrlimit(Resource::As).current);
    let [file, mapped] =
        [file_bytes, mapped_bytes].map(|bytes| bytes.map_or("any size".into(), |bytes| size(bytes as usize)));
    Finding::new("mappings", format!("files of {file}, and an address space of {mapped}"))
        .warning_if(mapped_bytes.is_some() && file_bytes.is_some(), "ulimit -v unlimited: with `ulimit -f` set too, each group on a node takes 1 GiB of the limit")
        .warning_if(
            file_bytes.is_some() && Region::system_v(1).is_err(),
            "ulimit -f unlimited: without System V shared memory, each group ever made takes 256 MiB of the limit",
        )
        .problem_if(
            file_bytes.is_some_and(|bytes| bytes < (LEAST_FILE_MIB << 20) as u64),
            format!("ulimit -f {}: a node's records are kept in a file", LEAST_FILE_MIB << 11),
        )
}

pub fn cores(ranks: usize) -> Finding {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    Finding::new("cores", format!("{} on {}", counted(ranks, "rank"), counted(cores, "core")))
        .warning_if(ranks > cores, format!("ranks will take turns; for timings, run at most {cores} here"))
}

/// A priority belongs to a thread, so one is made for the attempt.
pub fn priority() -> Finding {
    let attempt = thread::Builder::new().spawn(|| setpriority_process(None, PINNED_NICE).is_ok());
    let is_allowed = attempt.is_ok_and(|thread| thread.join().unwrap_or(false));
    let found = if is_allowed {
        format!("background progress may take nice {PINNED_NICE}")
    } else {
        format!("nice {PINNED_NICE} is refused: with no core to spare, some background calls are slower")
    };
    let remedy = format!("add `* - nice {PINNED_NICE}` to /etc/security/limits.conf, or grant CAP_SYS_NICE");
    Finding::new("priority", found).warning_if(!is_allowed, remedy)
}
