//! The machine's RDMA adapters as Linux lists them, and which of them a process takes.

use std::fs;
use std::path::Path;

use rustix::thread::{CpuSet, sched_getaffinity};

/// An adapter in sysfs.
pub struct Adapter {
    /// Such as `mlx5_0` or `cxi0`.
    pub name: String,
    driver: String,
}

/// All that the machine has.
pub fn adapters() -> Vec<Adapter> {
    let classes = ["/sys/class/cxi", "/sys/class/infiniband"];
    let folders = classes.into_iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
    let last_part = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let driver = |folder: &Path| last_part(&fs::read_link(folder.join("device/driver")).unwrap_or_default());
    folders.map(|folder| Adapter { name: last_part(&folder), driver: driver(&folder) }).collect()
}

impl Adapter {
    /// The provider that suits it best.
    pub(super) fn provider(&self) -> &'static str {
        match &*self.driver {
            _ if self.name.starts_with("cxi") => "cxi",
            "efa" => "efa",
            "hfi1" => "opx",
            _ => "verbs",
        }
    }
}

/// How many of this process's cores are near the device at a PCI address.
pub(super) fn near_cores(pci_address: &str) -> usize {
    let list = fs::read_to_string(format!("/sys/bus/pci/devices/{pci_address}/local_cpulist"));
    sched_getaffinity(None).map_or(0, |own| count_listed(&list.unwrap_or_default(), &own))
}

/// How many of `cores` are in a list such as `0-15,64-79`.
fn count_listed(list: &str, cores: &CpuSet) -> usize {
    let range = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Some(first.parse::<usize>().ok()?..=last.parse::<usize>().ok()?.min(CpuSet::MAX_CPU - 1))
    };
    list.trim().split(',').filter_map(range).flatten().filter(|&core| cores.is_set(core)).count()
}

/// Which adapter a rank takes, given how near each is to it. The nearest are dealt out by the sum of the rank's digits,
/// in their number as the base. That is even over consecutive ranks, and also if only every second or fourth is on this socket.
pub(super) fn deal(nearness: &[usize], rank: usize) -> Option<usize> {
    let best = nearness.iter().max()?;
    let nearest: Vec<_> = (0..nearness.len()).filter(|&index| nearness[index] == *best).collect();
    let base = nearest.len().max(2);
    let digits = std::iter::successors(Some(rank), |rest| (*rest >= base).then_some(rest / base));
    Some(nearest[digits.map(|rest| rest % base).sum::<usize>() % nearest.len()])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(nearness: &[usize], ranks: impl Iterator<Item = usize>) -> Vec<usize> {
        let mut shares = vec![0; nearness.len()];
        ranks.for_each(|rank| shares[deal(nearness, rank).unwrap()] += 1);
        shares
    }

    #[test]
    fn ranks_share_the_nearest_adapters_evenly_however_they_are_placed() {
        assert_eq!(shares(&[0; 4], 192..384), [48; 4]);
        assert_eq!(shares(&[0; 4], (5..).step_by(1024).take(192)), [48; 4]);
        assert_eq!(shares(&[0, 0, 1, 1], (1..192).step_by(2)), [0, 0, 48, 48]);
        assert_eq!(shares(&[0, 1, 0], 0..7), [0, 7, 0]);
        assert_eq!(deal(&[], 3), None);
    }

    #[test]
    fn nearness_counts_the_cores_that_a_process_may_run_on() {
        let mut cores = CpuSet::new();
        [3, 16, 64].into_iter().for_each(|core| cores.set(core));
        assert_eq!(["0-15,64-79\n", "16", "", "4-99999"].map(|it| count_listed(it, &cores)), [2, 1, 0, 2]);
    }
}
