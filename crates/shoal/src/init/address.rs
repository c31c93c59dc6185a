//! Choosing the interfaces on which a node's processes listen, and checking that the system can do as the settings ask.

use std::{fs, io};

use if_addrs::IfAddr;

use super::{StartupError, default_interface};
use crate::directory::{Interface, Node};
use crate::init::settings::Address;
use crate::net::SocketOptions;

/// The interfaces of this machine that a setting stands for. An empty one stands for the fastest.
pub fn choose_interfaces(setting: &[Address]) -> Result<Vec<Interface>, StartupError> {
    // A container may hide the interfaces, and one address needs no knowledge of them.
    let usable = if let [Address::Ip(_)] = setting { Vec::new() } else { usable_interfaces()? };
    let interfaces = choose_among(setting, &usable)?;
    for Interface { ip, device, .. } in &interfaces {
        if let Some(device) = device.as_ref().filter(|device| ip.is_ipv4() && !keeps_arp_to_itself(device)) {
            return Err(StartupError::SharedSubnet(device.clone()));
        }
    }
    Ok(interfaces)
}

/// The name and address of each interface that is up. Link-local addresses mean nothing to other machines.
pub fn usable_interfaces() -> io::Result<Vec<(String, Interface)>> {
    let usable = if_addrs::get_if_addrs()?.into_iter().filter(|it| it.is_oper_up() && !it.is_link_local());
    let describe = |found: if_addrs::Interface| {
        let prefix_bits = match &found.addr {
            IfAddr::V4(address) => address.prefixlen,
            IfAddr::V6(address) => address.prefixlen,
        };
        (found.name.clone(), Interface { ip: found.ip(), prefix_bits, device: None })
    };
    Ok(usable.map(describe).collect())
}

/// Fails if this process may not use the congestion control that it is told to.
pub fn check_congestion(options: &SocketOptions) -> Result<(), StartupError> {
    let Some(name) = &options.congestion else { return Ok(()) };
    options.check_congestion().map_err(|_| {
        let allowed = sysctl("tcp_allowed_congestion_control").unwrap_or("none".into());
        StartupError::NoCongestionControl { name: name.clone(), allowed }
    })
}

fn choose_among(setting: &[Address], usable: &[(String, Interface)]) -> Result<Vec<Interface>, StartupError> {
    if setting.is_empty() {
        return Ok(vec![default_interface::candidates(usable).swap_remove(0).0]);
    }
    let mut chosen = Vec::<(String, Interface)>::new();
    for address in setting {
        let (name, interface) = match address {
            Address::Ip(ip) => {
                usable.iter().find(|(_, it)| it.ip == *ip).cloned().unwrap_or((String::new(), (*ip).into()))
            }
            Address::Subnet(subnet) => {
                let inside = usable.iter().filter(|(_, it)| subnet.is_neighbour(it.ip));
                let unused = inside.min_by_key(|(_, it)| chosen.iter().any(|(_, other)| other.ip == it.ip));
                unused.cloned().ok_or_else(|| StartupError::NoSubnet {
                    subnet: format!("{}/{}", subnet.ip, subnet.prefix_bits),
                    own: list_addresses(&Vec::from_iter(usable.iter().map(|(_, it)| it.clone()))),
                })?
            }
            Address::Interface(name) => {
                let named = usable.iter().filter(|(other, _)| other == name);
                let first = named.min_by_key(|(_, it)| it.ip.is_ipv6());
                first.cloned().ok_or_else(|| StartupError::NoInterface(name.clone()))?
            }
        };
        if chosen.iter().any(|(_, other)| other.ip == interface.ip) {
            return Err(StartupError::RepeatedAddress(interface.ip));
        }
        // A device's further addresses may have names such as eth0:1.
        chosen.push((name.split(':').take(1).collect(), interface));
    }
    let tie = |(device, interface): &(String, Interface)| {
        let is_rival = |(name, other): &(String, Interface)| {
            !name.is_empty() && name != device && other.is_neighbour(interface.ip)
        };
        let is_tied = !device.is_empty() && chosen.iter().any(is_rival);
        Interface { device: is_tied.then(|| device.clone()), ..interface.clone() }
    };
    Ok(chosen.iter().map(tie).collect())
}

/// By default Linux answers and announces any of its addresses on any device, and peers then send to the wrong one.
/// Settings that are hidden get the benefit of the doubt.
fn keeps_arp_to_itself(device: &str) -> bool {
    let is_at_least = |name, least| {
        let value = |scope| sysctl(&format!("conf/{scope}/{name}"))?.parse::<u8>().ok();
        ["all", device].into_iter().any(|scope| value(scope).is_none_or(|value| value >= least))
    };
    is_at_least("arp_filter", 1) || is_at_least("arp_ignore", 1) && is_at_least("arp_announce", 2)
}

fn sysctl(name: &str) -> Option<String> {
    Some(fs::read_to_string(format!("/proc/sys/net/ipv4/{name}")).ok()?.trim().into())
}

/// The addresses, as `SHOAL_ADDRESS` takes them.
pub fn list_addresses(interfaces: &[Interface]) -> String {
    interfaces.iter().map(|interface| interface.ip.to_string()).collect::<Vec<_>>().join(",")
}

/// A node's name and addresses.
pub(super) fn describe(node: &Node) -> String {
    format!("{} ({})", node.name, list_addresses(&node.interfaces))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::init::settings::addresses;

    /// The devices to which the sockets of each entry are tied.
    fn devices(setting: &str) -> Result<Vec<Option<String>>, StartupError> {
        let usable =
            [("a", [10, 0, 0, 1]), ("a:1", [10, 0, 0, 2]), ("b", [10, 0, 0, 3]), ("c", [10, 0, 1, 1])];
        let usable = usable
            .map(|(name, ip)| (name.into(), Interface { ip: ip.into(), prefix_bits: 24, device: None }));
        Ok(choose_among(&addresses(setting).unwrap(), &usable)?.into_iter().map(|it| it.device).collect())
    }

    #[test]
    fn an_interface_is_found_by_name() {
        let choose = |name| choose_interfaces(&addresses(name).unwrap());
        assert_eq!(list_addresses(&choose("lo").unwrap()), "127.0.0.1");
        assert!(matches!(choose("lo,none0"), Err(StartupError::NoInterface(_))));
    }

    #[test]
    fn a_subnet_stands_for_its_first_address_that_is_not_listed_yet() {
        assert_eq!(devices("10.0.0.2/31,10.0.0.2/31").unwrap(), [Some("a".into()), Some("b".into())]);
        let error = devices("10.9.0.0/16").unwrap_err().to_string();
        assert!(error.contains("10.9.0.0/16") && error.contains("10.0.1.1"), "{error}");
        assert_eq!(["10.0.0.0/33", "eth0/8", "10.0.0.0/"].map(addresses), [None, None, None]);
    }

    #[test]
    fn only_devices_that_share_a_subnet_have_sockets_tied_to_them() {
        assert_eq!(devices("a:1,10.0.0.3,c").unwrap(), [Some("a".into()), Some("b".into()), None]);
        assert_eq!(devices("a,a:1,c").unwrap(), [None, None, None]);
    }

    #[test]
    fn an_address_may_be_listed_only_once() {
        assert!(matches!(devices("a,c,10.0.0.1"), Err(StartupError::RepeatedAddress(_))));
    }
}
