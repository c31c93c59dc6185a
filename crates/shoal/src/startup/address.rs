//! Choosing the address on which a process listens.

use std::net::{IpAddr, Ipv4Addr};

use if_addrs::Interface;

use super::StartupError;
use crate::settings::Address;

/// The address of this machine that a setting stands for.
pub fn choose_address(setting: &Address) -> Result<IpAddr, StartupError> {
    Ok(match setting {
        Address::Ip(ip) => *ip,
        Address::Automatic => first_ip(|interface| interface.ip().is_ipv4() && !interface.is_loopback())?
            .unwrap_or(Ipv4Addr::LOCALHOST.into()),
        Address::Interface(name) => first_ip(|interface| interface.name == *name)?
            .ok_or_else(|| StartupError::NoInterface(name.clone()))?,
    })
}

/// The first wanted address that is up, IPv4 before IPv6. Link-local ones mean nothing to other machines.
fn first_ip(wanted: impl Fn(&Interface) -> bool) -> Result<Option<IpAddr>, StartupError> {
    let interfaces = if_addrs::get_if_addrs()?;
    let usable = interfaces.iter().filter(|interface| interface.is_oper_up() && !interface.is_link_local());
    Ok(usable.filter(|interface| wanted(interface)).map(Interface::ip).min_by_key(IpAddr::is_ipv6))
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
