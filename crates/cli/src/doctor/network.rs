//! The checks of the address, ports and sockets by which nodes reach each other. Nothing leaves this machine.

use std::net::{IpAddr, UdpSocket};
use std::path::Path;
use std::{fs, io};

use shoal::control::RECEIVE_QUEUE_BYTES;
use shoal::net::Endpoint;
use shoal::settings::{Address, Settings};
use shoal::startup::{choose_address, usable_interfaces};

use super::Finding;
use super::limits::{ECHO_PATIENCE, QUEUED_BYTES_PER_NODE};
use crate::launch::capacity::number;

/// `ranks` are on this machine, and `nodes` in the whole job.
pub fn examine(settings: &Settings, ranks: usize, nodes: usize, is_one_node: bool) -> Vec<Finding> {
    let usable = usable_interfaces().unwrap_or_default();
    let names = usable.iter().map(|(name, ip)| format!("{name} ({ip})")).collect::<Vec<_>>().join(", ");
    let choose = format!("set SHOAL_ADDRESS to the one that other nodes reach: {names}");
    let bound = choose_address(&settings.address).map_err(|error| error.to_string()).and_then(|ip| {
        UdpSocket::bind((ip, 0)).map(|socket| (ip, socket)).map_err(|error| format!("{ip}: {error}"))
    });
    let (ip, socket) = match bound {
        Ok(bound) => bound,
        Err(error) => return vec![Finding::new("interface", error).problem_if(true, choose)],
    };
    let name = usable.iter().find(|(_, other)| *other == ip).map_or("loopback", |(name, _)| name);
    let has_rivals = usable.iter().filter(|(_, ip)| ip.is_ipv4() && !ip.is_loopback()).count() > 1;
    let is_networked = is_one_node && nodes > 1;
    let scope = if is_networked { "" } else { " for other machines; emulated nodes use loopback" };
    let interface = Finding::new("interface", format!("{name} ({ip}){scope}"))
        .problem_if(is_networked && ip.is_loopback(), &choose)
        .warning_if(is_networked && has_rivals && settings.address == Address::Automatic, &choose);
    vec![
        interface,
        ports(settings, ip, ranks + if is_one_node { 1 } else { nodes }),
        datagrams(&socket),
        buffers(nodes),
    ]
}

/// Each process needs one, and so does each node's agent.
fn ports(settings: &Settings, ip: IpAddr, needed: usize) -> Finding {
    let (offered, source, remedy, endpoint) = match settings.ports.clone() {
        Some(ports) => {
            (ports.len(), "SHOAL_PORTS has", "widen SHOAL_PORTS", Endpoint::bind_within(ip, ports))
        }
        None => {
            let remedy = "sysctl -w net.ipv4.ip_local_port_range='1024 65535'";
            (system_ports().unwrap_or(u16::MAX.into()), "the system offers", remedy, Endpoint::bind(ip))
        }
    };
    match endpoint {
        Ok(_) => {
            Finding::new("ports", format!("{needed} needed, for TCP and UDP alike, and {source} {offered}"))
                // A process that the system offers no port searches for one by itself.
                .problem_if(needed > offered && settings.ports.is_some(), remedy)
                .warning_if(needed > offered, remedy)
        }
        Err(error) => {
            Finding::new("ports", format!("cannot listen on {ip}: {error}")).problem_if(true, remedy)
        }
    }
}

fn system_ports() -> Option<usize> {
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (low, high) = range.trim().split_once('\t')?;
    Some((low.parse::<u16>().ok()?..=high.parse().ok()?).len())
}

fn datagrams(socket: &UdpSocket) -> Finding {
    let echo = || -> io::Result<usize> {
        socket.set_read_timeout(Some(ECHO_PATIENCE))?;
        socket.send_to(&[0], socket.local_addr()?)?;
        socket.recv(&mut [0])
    };
    match echo() {
        Ok(_) => Finding::new("UDP", "passes here; a firewall between nodes must let it pass too"),
        Err(error) => Finding::new("UDP", format!("a datagram to this machine itself was lost: {error}"))
            .problem_if(true, "let UDP through the firewall, or `MPI_Init` will fail on several nodes"),
    }
}

/// After a failure every node may send an agent a datagram, and in an alltoall every node may call at once.
fn buffers(nodes: usize) -> Finding {
    let sysctl = |name| number(&Path::new("/proc/sys/net/core").join(name));
    let (Some(queue_bytes), Some(backlog)) = (sysctl("rmem_max"), sysctl("somaxconn")) else {
        return Finding::new("buffers", "their limits are hidden from this process");
    };
    let needed_bytes = (nodes * QUEUED_BYTES_PER_NODE).min(RECEIVE_QUEUE_BYTES);
    Finding::new(
        "buffers",
        format!("a socket queues {} KiB of datagrams, or {backlog} callers", queue_bytes >> 10),
    )
    .warning_if(queue_bytes < needed_bytes, format!("sysctl -w net.core.rmem_max={RECEIVE_QUEUE_BYTES}"))
    .warning_if(backlog < nodes, format!("sysctl -w net.core.somaxconn={}", nodes.next_power_of_two()))
}
