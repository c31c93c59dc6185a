//! Choosing the address on which a process listens.

use std::io;
use std::net::{IpAddr, Ipv4Addr};

use super::StartupError;
use crate::settings::Address;

/// The address of this machine that a setting stands for.
pub fn choose_address(setting: &Address) -> Result<IpAddr, StartupError> {
    Ok(match setting {
        Address::Ip(ip) => *ip,
        Address::Automatic => {
            first_ip(|_, ip| ip.is_ipv4() && !ip.is_loopback())?.unwrap_or(Ipv4Addr::LOCALHOST.into())
        }
        Address::Interface(name) => {
            first_ip(|other, _| other == name)?.ok_or_else(|| StartupError::NoInterface(name.clone()))?
        }
    })
}

/// The name and address of each interface that is up. Link-local addresses mean nothing to other machines.
pub fn usable_interfaces() -> io::Result<Vec<(String, IpAddr)>> {
    let usable = if_addrs::get_if_addrs()?.into_iter().filter(|it| it.is_oper_up() && !it.is_link_local());
    Ok(usable.map(|interface| (interface.name.clone(), interface.ip())).collect())
}

/// The first usable address that is wanted, IPv4 before IPv6.
fn first_ip(is_wanted: impl Fn(&str, IpAddr) -> bool) -> io::Result<Option<IpAddr>> {
    let wanted = usable_interfaces()?.into_iter().filter(|(name, ip)| is_wanted(name, *ip));
    Ok(wanted.map(|(_, ip)| ip).min_by_key(IpAddr::is_ipv6))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interface_is_found_by_name() {
        assert_eq!(choose_address(&Address::Interface("lo".into())).unwrap(), Ipv4Addr::LOCALHOST);
        assert!(matches!(
            choose_address(&Address::Interface("none0".into())),
            Err(StartupError::NoInterface(_))
        ));
    }
}
