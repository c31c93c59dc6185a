//! Choosing each node's interface where `SHOAL_ADDRESS` is unset.
//!
//! A node cannot tell by itself which of its networks the others are on. So it listens on all its *candidates* during start-up
//! and lists them in its record, and every node leader then makes the same choice from the same records.

use std::cmp::Reverse;
use std::fs;
use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;

use rustc_hash::{FxHashMap, FxHashSet};

use super::records::Record;
use crate::directory::{Directory, Interface};

/// The IPv4 addresses that are not loopback, or else loopback, with their speeds in Mbit/s. The fastest is first.
pub fn candidates(usable: &[(String, Interface)]) -> Vec<(Interface, u32)> {
    let outward = usable.iter().filter(|(_, it)| it.ip.is_ipv4() && !it.ip.is_loopback());
    let device = |name: &str| Path::new("/sys/class/net").join(name.split(':').next().unwrap_or(name));
    let mut candidates: Vec<_> = outward.map(|(name, it)| (it.clone(), speed_mbit(&device(name)))).collect();
    candidates.sort_by_key(|&(_, speed)| Reverse(speed));
    let mut seen = FxHashSet::default();
    candidates.retain(|(it, _)| seen.insert(it.ip));
    candidates.truncate(Directory::MOST_RAILS);
    if candidates.is_empty() {
        candidates.push((IpAddr::from(Ipv4Addr::LOCALHOST).into(), 0));
    }
    candidates
}

/// Virtual devices claim any speed, so a bridge, bond or VLAN has that of the fastest card under it. One with no card, such as
/// `docker0`, has 0, and a card that does not tell has 1.
fn speed_mbit(device: &Path) -> u32 {
    if device.join("device").exists() {
        return fs::read_to_string(device.join("speed"))
            .ok()
            .and_then(|it| it.trim().parse().ok())
            .unwrap_or(1);
    }
    let entries = fs::read_dir(device).into_iter().flatten().flatten();
    let lower = entries.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(b"lower_"));
    lower.map(|entry| speed_mbit(&entry.path())).max().unwrap_or(0)
}

/// Leaves one interface in each record that lists candidates: the one in the fastest subnet that all nodes share, or else the
/// node's own fastest. An address that several machines have leads to none of the others, and comes last.
pub fn settle(records: &mut [Record]) {
    let clashing = clashing_addresses(records);
    let find = |record: &Record, subnet: Option<&Interface>| {
        let fits = |ip| !clashing.contains(&ip) && subnet.is_none_or(|subnet| subnet.is_neighbour(ip));
        record.interfaces.iter().position(|it| fits(it.ip))
    };
    let slowest_mbit = |subnet| {
        records.iter().try_fold(u32::MAX, |least, record| {
            let place = find(record, Some(subnet))?;
            Some(record.speeds_mbit.get(place).map_or(least, |&speed| least.min(speed)))
        })
    };
    let Some(first) = records.iter().find(|record| !record.speeds_mbit.is_empty()) else { return };
    let shared = first.interfaces.iter().filter_map(|subnet| Some((slowest_mbit(subnet)?, subnet)));
    let fastest = shared.min_by_key(|&(speed, _)| Reverse(speed)).map(|(_, subnet)| subnet.clone());
    for record in records.iter_mut().filter(|record| !record.speeds_mbit.is_empty()) {
        let place = find(record, fastest.as_ref()).unwrap_or(0);
        record.interfaces = record.interfaces.get(place).cloned().into_iter().collect();
    }
}

/// Nodes that list just the same addresses are one machine.
fn clashing_addresses(records: &[Record]) -> FxHashSet<IpAddr> {
    let (mut owners, mut clashing) = (FxHashMap::default(), FxHashSet::default());
    for Record { interfaces, .. } in records.iter().filter(|record| !record.speeds_mbit.is_empty()) {
        for interface in interfaces {
            if *owners.entry(interface.ip).or_insert(interfaces) != interfaces {
                clashing.insert(interface.ip);
            }
        }
    }
    clashing
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;
    use crate::init::list_addresses;

    /// Each candidate is the last two bytes of an address in a /24, and a speed.
    fn chosen(nodes: &[&[(u8, u8, u32)]]) -> String {
        let record = |candidates: &&[(u8, u8, u32)]| {
            let interface =
                |subnet, host| Interface { ip: [10, 0, subnet, host].into(), prefix_bits: 24, device: None };
            let (interfaces, speeds_mbit) =
                candidates.iter().map(|&(a, b, speed)| (interface(a, b), speed)).unzip();
            Record { interfaces, speeds_mbit, ..Record::default() }
        };
        let mut records: Vec<_> = nodes.iter().map(record).collect();
        settle(&mut records);
        let all: Vec<_> = records.into_iter().flat_map(|record| record.interfaces).collect();
        list_addresses(&all).replace("10.0.", "")
    }

    #[test]
    fn the_fastest_subnet_that_all_nodes_have_is_chosen() {
        let [first, second] = [1, 2].map(|host| [(8, host, 200_000), (1, host, 1_000)]);
        assert_eq!(chosen(&[&first, &second]), "8.1,8.2");
        assert_eq!(chosen(&[&first, &second, &[(1, 3, 1_000)]]), "1.1,1.2,1.3");
        assert_eq!(chosen(&[&first, &[(1, 2, 1_000), (8, 2, 100)]]), "1.1,1.2");
        assert_eq!(chosen(&[&first, &first]), "8.1,8.1");
    }

    #[test]
    fn an_address_that_two_machines_have_is_passed_over_even_for_a_routed_one() {
        assert_eq!(chosen(&[&[(17, 1, 0), (1, 1, 0)], &[(17, 1, 0), (1, 2, 0)]]), "1.1,1.2");
        assert_eq!(chosen(&[&[(17, 1, 0), (1, 1, 0)], &[(17, 1, 0), (2, 1, 0)]]), "1.1,2.1");
    }

    #[test]
    fn a_virtual_device_is_as_fast_as_the_card_under_it() {
        let root = tempfile::tempdir().unwrap();
        let path = |name: &str| root.path().join(name);
        for (name, speed) in
            [("card", "1000\n"), ("virtio", "-1\n"), ("bridge", "10000\n"), ("docker", "10000\n")]
        {
            fs::create_dir(path(name)).unwrap();
            fs::write(path(name).join("speed"), speed).unwrap();
        }
        for link in ["card/device", "virtio/device", "bridge/lower_card"] {
            symlink(path("card"), path(link)).unwrap();
        }
        assert_eq!(
            ["card", "virtio", "bridge", "docker"].map(|name| speed_mbit(&path(name))),
            [1000, 1, 1000, 0]
        );
    }
}
