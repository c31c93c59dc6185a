//! Control messages between nodes of one process each, over loopback.

use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::time::{Duration, Instant};

use super::arena::DoubleBuffer;
use super::block::MessageQueue;
use super::limits::QUEUE_MESSAGES;
use super::*;
use crate::directory::{Listing, Node};
use crate::emulation::{Conditions, PathFault};

/// Two nodes, whose holders pass on all that they get: to the other node if it came from their own, and else to that.
struct Pair {
    board: EmulatedNetwork,
    directory: Arc<Directory>,
    mailboxes: [ControlQueues; 2],
    pulses: [HeartbeatThread; 2],
}

impl Pair {
    fn new() -> Self {
        let (ip, secret) = (IpAddr::from(Ipv4Addr::LOCALHOST), Secret::random().unwrap());
        let board = EmulatedNetwork::create(&["0".into(), "1".into()], Conditions::default()).unwrap();
        let sockets = [0, 1].map(|node| (node, AgentSocket::bind(&[ip.into()], None, 0, &secret).unwrap()));
        let nodes = sockets.iter().map(|(node, it)| Node::new(node.to_string(), ip, it.port()));
        let listings = (0..2).map(|node| Listing { pid: 0, node, port: 0 }).collect();
        let directory = Arc::new(Directory::new(nodes.collect(), listings));
        let pulses = sockets.map(|(node, socket)| {
            let (directory, secret, emulated_network) =
                (directory.clone(), secret.clone(), Some(board.clone()));
            let setup = AgentSetup {
                directory,
                node,
                secret,
                spares: 0,
                timeouts: true,
                outage_deadline: shoal_agent::OUTAGE_DEADLINE,
                emulated_network,
            };
            let control = NodeControl::new(ControlFiles::create(1, socket).unwrap(), setup);
            let mut heartbeat = HeartbeatThread::new(control, 0).unwrap();
            let handler: MessageHandler = Box::new(move |holder, author, message| match author {
                Author::Local(_) => holder.send_note(1 - node, message),
                _ => holder.deliver(0, message),
            });
            heartbeat.start(handler, |reason| panic!("{reason}"), false).unwrap();
            heartbeat
        });
        Self { board, directory, mailboxes: pulses.each_ref().map(HeartbeatThread::queues), pulses }
    }

    /// Sends a control message until it arrives. Nothing else may come, apart from late copies of `earlier`.
    #[track_caller]
    fn passes(&mut self, message: &[u8], earlier: &[u8]) {
        let (start, mut arrived) = (Instant::now(), Vec::new());
        while !arrived.contains(&message.to_vec()) {
            assert!(start.elapsed() < Duration::from_secs(60), "stuck");
            self.mailboxes[0].send(message);
            std::thread::sleep(Duration::from_millis(10));
            arrived = self.mailboxes[1].receive();
            assert!(arrived.iter().all(|it| it == message || it == earlier));
        }
    }
}

#[test]
fn a_black_hole_passes_letters_and_a_cut_drops_them() {
    let (mut pair, large) = (Pair::new(), vec![7; 60 << 10]);
    pair.board.impair(Some(0), None, PathFault::BlackHole);
    pair.passes(&large, &[]);
    pair.board.cut(Some(0), Some(1));
    pair.mailboxes[0].send(b"lost");
    // The other node's control message comes round only once the holder has dealt with that one.
    while pair.mailboxes[0].receive().len() < 2 {
        (0..2).for_each(|_| pair.mailboxes[1].send(b"back"));
        std::thread::sleep(Duration::from_millis(300));
    }
    pair.board.heal(None, None);
    pair.passes(b"healed", &large);
}

#[test]
fn the_agent_goes_on_after_a_report_of_a_megabyte() {
    let mut pair = Pair::new();
    pair.pulses[0].publish_report(&vec![0; 1 << 20]);
    pair.passes(b"after", b"after");
}

#[test]
fn strange_datagrams_are_dropped() {
    let (mut pair, stranger) = (Pair::new(), UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
    let forged = Keys::of_job(&Secret::random().unwrap()).pack(Kind::Note, 0, 1, b"false");
    for bytes in [vec![], vec![7; 65_000], forged] {
        stranger.send_to(&bytes, pair.directory.agent_address(1)).unwrap();
    }
    pair.passes(b"true", b"true");
}

#[test]
fn a_tray_gives_each_of_its_latest_letters_once_whoever_wrote_it() {
    let (block, mut writers, mut seen) =
        (Block::create(1).unwrap(), [(); 2].map(|()| DoubleBuffer::default()), 0);
    for count in [0, 1, 3, QUEUE_MESSAGES + 5, 2] {
        let messages: Vec<_> = (0..count).map(|number| vec![count as u8; number]).collect();
        for (number, message) in messages.iter().enumerate() {
            block.post(0, MessageQueue::In, &mut writers[number / 2 % 2], message);
        }
        assert_eq!(
            block.collect(0, MessageQueue::In, &mut seen),
            messages[count.saturating_sub(QUEUE_MESSAGES)..]
        );
    }
}

/// A node wakes from a pause. One process has seen the lease lapse, and takes it just after the holder has read the queue.
#[test]
fn a_holder_that_wakes_does_not_lose_what_has_queued_to_a_rival() {
    let (ip, secret) = (IpAddr::from(Ipv4Addr::LOCALHOST), Secret::random().unwrap());
    let socket = AgentSocket::bind(&[ip.into()], None, 0, &secret).unwrap();
    let listings = (0..2).map(|_| Listing { pid: 0, node: 0, port: 0 }).collect();
    let directory = Arc::new(Directory::new(vec![Node::new("0".into(), ip, socket.port())], listings));
    let setup = AgentSetup {
        directory,
        node: 0,
        secret,
        spares: 0,
        timeouts: true,
        outage_deadline: shoal_agent::OUTAGE_DEADLINE,
        emulated_network: None,
    };
    let control = NodeControl::new(ControlFiles::create(2, socket).unwrap(), setup);
    let (block, [mut own, mut rivals]) = (&control.files.block, [(); 2].map(|()| HolderBuffers::default()));
    let mut holder = Driver::take_over(&control, Some(0), &mut own).unwrap().unwrap();
    assert!(holder.turn().unwrap());
    let lapsed = block.lapsed_lease(Duration::MAX).unwrap();
    let woke_at = block.now();
    assert!(holder.wait());
    assert!(block.take_lease(lapsed, Some(1), &mut rivals).unwrap().is_none(), "the queue is lost");
    assert!(block.lapsed_lease(woke_at + shoal_wire::limits::LEASE - Duration::from_nanos(1)).is_none());
    assert!(holder.turn().unwrap());
}
