//! The checks of the address, ports and sockets by which nodes reach each other. Nothing leaves this machine.

use std::net::UdpSocket;
use std::path::Path;
use std::{fs, io};

use rustix::process::{Resource, getrlimit};
use shoal::control::RECEIVE_QUEUE_BYTES;
use shoal::directory::Interface;
use shoal::init::settings::{Settings, Transport};
use shoal::init::{
    Attempt, StartupError, check_congestion, choose_interfaces, list_addresses, usable_interfaces,
};
use shoal::net::{Endpoint, SocketOptions, Unavailable, Wish, accept_queues, adapters};

use super::limits::{ECHO_TIMEOUT, MOST_USEFUL_FILES, QUEUED_BYTES_PER_NODE};
use super::{Finding, qdisc};
use crate::launch::capacity::number;

/// `ranks` are on this machine, and `nodes` in the whole job.
pub fn examine(settings: &Settings, ranks: usize, nodes: usize, is_one_node: bool) -> Vec<Finding> {
    let usable = usable_interfaces().unwrap_or_default();
    let describe = |(name, interface): (&str, &Interface)| format!("{name} ({})", interface.ip);
    let names = usable.iter().map(|(name, it)| describe((name, it))).collect::<Vec<_>>().join(", ");
    let choose = format!("set SHOAL_ADDRESS to those that other nodes reach: {names}");
    let failure =
        |error: String, remedy: &str| vec![Finding::new("interface", error).problem_if(true, remedy)];
    let chosen = match choose_interfaces(&settings.addresses) {
        Ok(chosen) => chosen,
        Err(error @ StartupError::SharedSubnet(_)) => {
            return failure(error.to_string(), "do that, or give each interface a subnet of its own");
        }
        Err(error) => return failure(error.to_string(), &choose),
    };
    let bind = |it: &Interface| UdpSocket::bind((it.ip, 0)).map_err(|error| format!("{}: {error}", it.ip));
    let sockets = match chosen.iter().map(bind).collect::<Result<Vec<_>, _>>() {
        Ok(sockets) => sockets,
        Err(error) => return failure(error, &choose),
    };
    let name = |ip| usable.iter().find(|(_, other)| other.ip == ip).map_or("loopback", |(name, _)| name);
    let in_use = chosen.iter().map(|it| describe((name(it.ip), it))).collect::<Vec<_>>().join(", ");
    let has_rivals = usable.iter().filter(|(_, it)| it.ip.is_ipv4() && !it.ip.is_loopback()).count() > 1;
    let is_networked = is_one_node && nodes > 1;
    let scope = if is_networked { "" } else { " for other machines; emulated nodes use loopback" };
    let interface = Finding::new("interface", format!("{in_use}{scope}"))
        .problem_if(is_networked && chosen.iter().any(|it| it.ip.is_loopback()), &choose)
        .warning_if(is_networked && has_rivals && settings.addresses.is_empty(), &choose)
        .warning_if(
            chosen.iter().filter_map(|it| it.device.as_deref()).any(filters_strictly),
            "sysctl -w net.ipv4.conf.all.rp_filter=2, unless each address has routes of its own",
        );
    let mut findings = vec![
        interface,
        transport(&settings.transport, &chosen),
        ports(settings, &chosen, ranks + if is_one_node { 1 } else { nodes }),
        streams(&settings.sockets),
        datagrams(&sockets[0]),
        buffers(ranks, nodes),
    ];
    if is_networked {
        let arp_entries = number(Path::new("/proc/sys/net/ipv4/neigh/default/gc_thresh3"));
        findings.extend([neighbours(nodes * chosen.len(), arp_entries), connections(nodes)]);
        findings.extend(chosen.iter().map(|it| qdisc::examine(name(it.ip))));
    }
    findings
}

/// Whether a device drops what comes from an address that the routes would reach by another.
fn filters_strictly(device: &str) -> bool {
    let mode = |scope| number(&Path::new("/proc/sys/net/ipv4/conf").join(scope).join("rp_filter"));
    mode("all").max(mode(device)) == Some(1)
}

fn streams(options: &SocketOptions) -> Finding {
    if let Err(error) = check_congestion(options) {
        return Finding::new("TCP", error.to_string())
            .problem_if(true, "change SHOAL_CONGESTION, or unset it");
    }
    let default = || fs::read_to_string("/proc/sys/net/ipv4/tcp_congestion_control").ok();
    let name = options.congestion.clone().or_else(default).unwrap_or("the system's".into());
    Finding::new(
        "TCP",
        format!("congestion control is {}; small calls carry DSCP {}", name.trim(), options.dscp),
    )
}

/// Each process needs one, and so does each node's agent.
fn ports(settings: &Settings, interfaces: &[Interface], needed: usize) -> Finding {
    let (offered, source, remedy) = match &settings.ports {
        Some(ports) => (ports.len(), "SHOAL_PORTS has", "widen SHOAL_PORTS"),
        None => {
            let remedy = "sysctl -w net.ipv4.ip_local_port_range='1024 65535'";
            (system_ports().unwrap_or(u16::MAX.into()), "the system offers", remedy)
        }
    };
    match Endpoint::bind_each(interfaces, settings.ports.clone(), &SocketOptions::default()) {
        Ok(_) => {
            Finding::new("ports", format!("{needed} needed, for TCP and UDP alike, and {source} {offered}"))
                // A process that the system offers no port searches for one by itself.
                .problem_if(needed > offered && settings.ports.is_some(), remedy)
                .warning_if(needed > offered, remedy)
        }
        Err(error) => {
            Finding::new("ports", format!("cannot listen on {}: {error}", list_addresses(interfaces)))
                .problem_if(true, remedy)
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
        socket.set_read_timeout(Some(ECHO_TIMEOUT))?;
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
fn buffers(ranks: usize, nodes: usize) -> Finding {
    let sysctl = |name| number(&Path::new("/proc/sys/net/core").join(name));
    let (Some(queue_bytes), Some(backlog)) = (sysctl("rmem_max"), sysctl("somaxconn")) else {
        return Finding::new("buffers", "their limits are hidden from this process");
    };
    let needed_bytes = (nodes * QUEUED_BYTES_PER_NODE).min(RECEIVE_QUEUE_BYTES);
    let needed_backlog = accept_queues(backlog, nodes * ranks, nodes).err();
    Finding::new(
        "buffers",
        format!("a socket queues {} KiB of datagrams, or {backlog} callers", queue_bytes >> 10),
    )
    .warning_if(queue_bytes < needed_bytes, format!("sysctl -w net.core.rmem_max={RECEIVE_QUEUE_BYTES}"))
    .problem_if(
        needed_backlog.is_some(),
        format!("sysctl -w net.core.somaxconn={}", needed_backlog.unwrap_or(0)),
    )
}

/// Opens and checks libfabric's provider as a rank would.
fn transport(setting: &Transport, interfaces: &[Interface]) -> Finding {
    let addresses = Vec::from_iter(interfaces.iter().map(|it| it.ip));
    let attempt = Attempt::new(setting, Wish { addresses: &addresses, ..Wish::default() });
    if attempt.fingerprint().is_some() {
        let names = Vec::from_iter(adapters().into_iter().map(|it| it.name));
        let all = if names.is_empty() { "no RDMA adapter".into() } else { names.join(", ") };
        let found =
            format!("libfabric's {}, which has passed its check; this machine has {all}", attempt.text());
        let is_one_of_several =
            names.len() > 1 && interfaces.len() == 1 && attempt.text().starts_with("`verbs");
        return Finding::new("transport", found + "; `shoal bench link` times it between two nodes").warning_if(
            is_one_of_several,
            "list the interfaces of all adapters that reach each other in SHOAL_ADDRESS, or only this one is used",
        );
    }
    let is_demanded = matches!(setting, Transport::Ofi(_));
    let found = if is_demanded { attempt.text() } else { format!("TCP, because {}", attempt.text()) };
    let remedy = match attempt.obstacle() {
        None => return Finding::new("transport", found),
        Some(Unavailable::NoAdapter) => {
            return Finding::new("transport", found).problem_if(is_demanded, "unset SHOAL_TRANSPORT");
        }
        Some(Unavailable::NoLibrary(_)) => "install libfabric, or add its folder to LD_LIBRARY_PATH",
        Some(Unavailable::NoProvider(_)) => {
            "see what `fi_info -t FI_EP_RDM` lists, and whether the adapter's port is up"
        }
        Some(Unavailable::OpenFiles) => "raise ulimit -n",
        Some(Unavailable::LockedMemory { .. }) => {
            "ulimit -l unlimited, or LimitMEMLOCK=infinity for the service that starts the ranks"
        }
        Some(Unavailable::Failed(..) | Unavailable::DryRun(_) | Unavailable::Unreachable(..)) => {
            "run this again with FI_LOG_LEVEL=warn, for libfabric's own account"
        }
    };
    Finding::new("transport", found).problem_if(is_demanded, remedy).warning_if(true, remedy)
}

/// A full ARP table loses packets to any further address, which looks like a cut link.
fn neighbours(addresses: usize, most: Option<usize>) -> Finding {
    let Some(most) = most else {
        return Finding::new("ARP table", "its limit is hidden from this process");
    };
    let enough = (2 * addresses).next_power_of_two();
    let remedy = format!(
        "sysctl -w net.ipv4.neigh.default.gc_thresh{{2,3}}={enough}, unless routers lie between most nodes"
    );
    Finding::new("ARP table", format!("the job has {addresses} addresses, and the table holds {most}"))
        .warning_if(2 * addresses > most, remedy)
}

/// In a transpose a rank may talk to every node on both lanes. It gives half of its files to that, and else has to reconnect.
fn connections(nodes: usize) -> Finding {
    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let wanted = (2 * 2 * nodes).min(MOST_USEFUL_FILES);
    Finding::new("connections", format!("{wanted} files keep all open, and `ulimit -n` allows {allowed}"))
        .warning_if(wanted as u64 > allowed, format!("ulimit -Sn {}", wanted.next_power_of_two()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_usual_arp_table_is_too_small_for_a_thousand_nodes() {
        assert!(super::neighbours(512, Some(1024)).remedies.is_empty());
        assert!(super::neighbours(1000, Some(1024)).remedies[0].contains("gc_thresh{2,3}=2048"));
    }
}
