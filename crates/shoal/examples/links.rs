//! Times the network layer alone, bare and on emulated links, with a spinning thread for each process.
//!
//! `cargo run --release --example links`

use std::net::Ipv4Addr;
use std::num::NonZeroU64;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use shoal::directory::{Directory, Listing, Node, Secret};
use shoal::emulation::{Conditions, EmulatedNetwork};
use shoal_os::Region;
use shoal_plan::Lane;
use shoal_transport::net::{Endpoint, Network, NetworkSetup};
use shoal_wire::{At, Event, Header, Process, Sources};

const ROUND_TRIPS: usize = 20_000;
const STREAM_BYTES: usize = 64 << 20;
const WINDOW_BYTES: usize = 1 << 20;

fn main() -> io::Result<()> {
    let emulated = Conditions {
        latency: Duration::from_micros(50),
        bits_per_second: NonZeroU64::new(2_500_000_000),
        ..Conditions::default()
    };
    // Process 2i streams to process 2i + 1. These are their nodes.
    let patterns: [(&str, &[u16]); 3] =
        [("one stream", &[0, 1]), ("outcast", &[0, 1, 0, 2, 0, 3]), ("incast", &[1, 0, 2, 0, 3, 0])];
    for (name, link) in [("bare", None), ("50 us, 2,500 Mbit/s", Some(emulated))] {
        println!("{name}");
        let mut one_way = on_threads(connect(&[0, 1], link)?, ping_pong).swap_remove(0);
        one_way.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| one_way[ROUND_TRIPS * percent / 100]);
        println!("  8 bytes, one way: p50 {p50:.2?}, p99 {p99:.2?}");
        for (pattern, nodes) in patterns {
            for frame_bytes in [32 << 10, 256 << 10] {
                let (networks, start) = (connect(nodes, link)?, Instant::now());
                on_threads(networks, |network, me| stream(network, me, frame_bytes));
                let megabits = (nodes.len() / 2 * STREAM_BYTES * 8) as f64 / 1e6;
                let rate = megabits / start.elapsed().as_secs_f64();
                println!("  {pattern}, {} KiB frames: {rate:.0} Mbit/s", frame_bytes >> 10);
            }
        }
    }
    Ok(())
}

fn ping_pong(network: &mut dyn Network, me: Process) -> Vec<Duration> {
    let (header, payload) = (Header::bare_for(&[0; 8], 0, 0), Region::zeroed(8));
    let round_trip = |_| {
        let start = Instant::now();
        for sender in [0, 1] {
            match me == sender {
                true => network.send(1 - me, Lane::Small, &header, At(&payload, 0)),
                false => receive(network),
            }
        }
        start.elapsed() / 2
    };
    (0..ROUND_TRIPS).map(round_trip).collect()
}

/// The receiver acknowledges each frame, and the sender keeps to a window, as the engine does.
fn stream(network: &mut dyn Network, me: Process, frame_bytes: usize) {
    let (frames, window) = (STREAM_BYTES / frame_bytes, WINDOW_BYTES / frame_bytes);
    let (peer, payload) = (me ^ 1, Region::zeroed(frame_bytes));
    let header = Header::bare_for(&vec![0; frame_bytes], 0, 0);
    if me < peer {
        for frame in 0..frames + window {
            if frame >= window {
                receive(network);
            }
            if frame < frames {
                network.send(peer, Lane::Bulk, &header, At(&payload, 0));
            }
        }
    } else {
        for _ in 0..frames {
            receive(network);
            network.send(peer, Lane::Small, &Header::bare(0, 0), At(&payload, 0));
        }
    }
}

fn receive(network: &mut dyn Network) {
    loop {
        match network.next_event() {
            Some(Event::Frame { .. }) => return,
            Some(other) => panic!("{other:?}"),
            None => network.gather(Sources::All),
        }
    }
}

fn on_threads<T: Send>(
    networks: Vec<Box<dyn Network>>,
    work: impl Fn(&mut dyn Network, Process) -> T + Sync,
) -> Vec<T> {
    let run = &|me, mut network: Box<dyn Network>| {
        let outcome = work(&mut *network, me);
        network.close(Instant::now() + Duration::from_secs(1), None);
        outcome
    };
    thread::scope(|scope| {
        let spawn = |(me, network)| scope.spawn(move || run(me, network));
        let threads: Vec<_> = networks.into_iter().enumerate().map(spawn).collect();
        threads.into_iter().map(|thread| thread.join().expect("no panic")).collect()
    })
}

/// A network for a process on each of `nodes`.
fn connect(nodes: &[u16], link: Option<Conditions>) -> io::Result<Vec<Box<dyn Network>>> {
    let (ip, secret) = (Ipv4Addr::LOCALHOST.into(), Secret::random()?);
    let names: Vec<_> = (0..nodes.len()).map(|node| node.to_string()).collect();
    let board = link.map(|link| EmulatedNetwork::create(&names, link)).transpose()?;
    let endpoints = nodes.iter().map(|_| Endpoint::bind(ip)).collect::<io::Result<Vec<_>>>()?;
    let listing =
        |(&node, endpoint): (_, &Endpoint)| Listing { pid: 0, node, port: endpoint.address().port() };
    let directory = Arc::new(Directory::new(
        names.into_iter().map(|name| Node::new(name, ip, 0)).collect(),
        nodes.iter().zip(&endpoints).map(listing).collect(),
    ));
    let network = |(me, endpoint)| {
        let board = board.as_ref().map(|board| EmulatedNetwork::open(board.as_fd().try_clone_to_owned()?));
        let (directory, secret) = (directory.clone(), secret.clone());
        NetworkSetup { endpoint, me, directory, secret, emulated_network: board.transpose()?, warn: drop }
            .open(shoal::net::Carrier::Tcp)
    };
    endpoints.into_iter().enumerate().map(network).collect()
}
