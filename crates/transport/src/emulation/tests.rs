use std::net::Ipv4Addr;
use std::num::NonZeroU64;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use shoal_plan::Lane::{Bulk, Small};

use super::*;
use crate::directory::{Directory, Listing, Node};

const START_NS: u64 = 1_000_000_000;
const LATENCY_NS: u64 = 50_000;

/// Links that carry a byte a nanosecond, and a port for each of `nodes`. The node "far" is on another machine.
fn switch<const N: usize>(nodes: [u16; N]) -> (EmulatedNetwork, [Option<Port>; N]) {
    let names = ["a", "b", "c", "far"].map(String::from);
    let link = Conditions {
        latency: Duration::from_nanos(LATENCY_NS),
        bits_per_second: NonZeroU64::new(8_000_000_000),
        ..Conditions::default()
    };
    let board = EmulatedNetwork::create(&names[..3], link).unwrap();
    let directory = Arc::new(Directory::new(
        names.map(|name| Node::new(name, Ipv4Addr::LOCALHOST.into(), 0)).into(),
        nodes.map(|node| Listing { pid: 0, node, port: 0 }).into(),
    ));
    let open = || EmulatedNetwork::open(board.as_fd().try_clone_to_owned().unwrap()).unwrap();
    let ports = std::array::from_fn(|me| Port::new(open(), directory.clone(), me));
    (board, ports)
}

fn ports<const N: usize>(nodes: [u16; N]) -> [Port; N] {
    switch(nodes).1.map(Option::unwrap)
}

#[test]
fn only_links_between_nodes_of_this_machine_are_emulated() {
    let (_, [Some(port), _, _, None]) = switch([0, 0, 1, 3]) else { panic!("far has a port, or a has none") };
    assert_eq!([1, 2, 3].map(|peer| port.leads_to(peer)), [false, true, false]);
}

#[test]
fn the_processes_of_a_node_share_its_egress_and_small_frames_go_first() {
    let [first, second] = ports([0, 0]);
    assert_eq!(first.depart(Bulk, 100_000, START_NS), START_NS + 100_000 + LATENCY_NS);
    assert_eq!(second.depart(Small, 100, START_NS), START_NS + 100 + LATENCY_NS);
    assert_eq!(second.depart(Bulk, 100_000, START_NS), START_NS + 200_100 + LATENCY_NS);
}

#[test]
fn an_incast_queues_at_the_ingress_and_small_frames_wait_behind_it() {
    let [first, second] = ports([0, 0]);
    assert_eq!(first.arrive(100_000, START_NS), START_NS);
    assert_eq!(second.arrive(100_000, START_NS), START_NS + 100_000);
    assert_eq!(first.arrive(100, START_NS + 1), START_NS + 100_100);
}

#[test]
fn small_frames_build_no_queue_beside_one_stream() {
    let [port] = ports([0]);
    for frame in 0..10 {
        let stamp_ns = START_NS + frame * 100_100;
        assert_eq!(port.arrive(100, stamp_ns - 50_000), stamp_ns - 50_000);
        assert_eq!(port.arrive(100_000, stamp_ns), stamp_ns);
    }
}

#[test]
fn a_cut_holds_one_senders_items_in_order_until_it_heals() {
    let (board, [Some(port), ..]) = switch([0, 1, 2]) else { panic!("no port") };
    let mut line = DelayLine::new();
    board.cut(Some(1), None);
    line.push(1, START_NS, 0, false, "frame");
    line.push_last(1, "gone");
    line.push(2, START_NS + 5, 0, false, "other");
    assert_eq!(line.pop(&port, START_NS + 4), None);
    assert_eq!(line.next_due(START_NS + 4), Some(Duration::from_nanos(1)));
    assert_eq!([(); 2].map(|()| line.pop(&port, START_NS + 5)), [Some("other"), None]);
    board.heal(None, Some(0));
    assert_eq!([(); 3].map(|()| line.pop(&port, START_NS + 6)), [Some("frame"), Some("gone"), None]);
    assert!(line.is_empty());
}

#[test]
fn the_pieces_of_a_first_packet_overtake_a_long_queue_in_their_order() {
    let [port, _] = ports([0, 1]);
    let mut line = DelayLine::new();
    line.push(1, START_NS, 1 << 30, false, "bulk");
    line.push(1, START_NS, 1 << 30, false, "more");
    line.push(1, START_NS, 1000, true, "long");
    line.push(1, START_NS, 60, true, "short");
    let order: Vec<_> = std::iter::from_fn(|| line.pop(&port, START_NS + 10_000_000_000)).collect();
    assert_eq!(order[order.len() - 3..], ["long", "short", "more"]);
}

#[test]
fn they_keep_it_if_a_cut_has_held_the_earlier_one() {
    let (board, [Some(port), ..]) = switch([0, 1]) else { panic!("no port") };
    let mut line = DelayLine::new();
    board.cut(Some(1), None);
    line.push(1, START_NS, 32, true, "held");
    assert_eq!(line.pop(&port, START_NS), None);
    line.push(1, START_NS + 1, 32, true, "next");
    (0..2).for_each(|_| _ = port.arrive(1 << 30, START_NS));
    board.heal(None, Some(0));
    assert_eq!(line.pop(&port, START_NS + 2), None);
    assert_eq!([(); 2].map(|()| line.pop(&port, START_NS + 10_000_000_000)), [Some("held"), Some("next")]);
}

#[test]
fn control_packets_are_delayed_limited_and_lost() {
    let names = ["a", "b"].map(String::from);
    let port = |link| {
        let directory = Arc::new(Directory::new(
            names.clone().map(|name| Node::new(name, Ipv4Addr::LOCALHOST.into(), 0)).into(),
            vec![Listing { pid: 0, node: 0, port: 0 }],
        ));
        Port::new(EmulatedNetwork::create(&names, link).unwrap(), directory, 0).unwrap()
    };
    let latency = Duration::from_millis(3);
    let lossy = port(Conditions { latency, loss_ppm: 500_000, ..Conditions::default() });
    let datagrams: Vec<_> = (0..10_000).filter_map(|_| lossy.datagram_delay(1, 100)).collect();
    let probes: Vec<_> = (0..10_000).filter_map(|_| lossy.probe_delay(1)).collect();
    assert!((4000..6000).contains(&datagrams.len()) && (2000..3000).contains(&probes.len()));
    assert_eq!([datagrams[0], probes[0]], [latency, 2 * latency]);

    let narrow = port(Conditions { packets_per_second: NonZeroU64::new(10), ..Conditions::default() });
    assert!((1..100).contains(&(0..1000).filter_map(|_| narrow.datagram_delay(1, 100)).count()));
}

#[test]
fn another_file_is_not_taken_for_a_switchboard() {
    let file = rustix::fs::memfd_create("other", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
    rustix::fs::ftruncate(&file, 4096).unwrap();
    assert!(EmulatedNetwork::open(file).is_err());
}
