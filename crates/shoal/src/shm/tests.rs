//! The node half, with each "process" a thread that maps the same file.

use std::os::fd::{AsFd, OwnedFd};
use std::thread;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, fstat, memfd_create};
use shoal_wire::{At, Counter, Event, Header, Staging, StagingClaim, Thresholds};

use super::*;
use crate::directory::{self, Directory, Listing, Secret};

const SEGMENT_BYTES: usize = 256 << 20;

/// The first `N` processes of a node of `locals`, and its file.
fn node<const N: usize>(locals: usize) -> ([Node; N], OwnedFd) {
    let file = memfd_create("test", MemfdFlags::CLOEXEC).unwrap();
    let nodes = vec![directory::Node::new("test".into(), [127, 0, 0, 1].into(), 0)];
    let directory =
        Directory::new(nodes, vec![Listing { pid: std::process::id(), node: 0, port: 0 }; locals]);
    let secret = Secret::random().unwrap();
    let join = |me| Node::new(file.try_clone().unwrap(), me, &directory, secret.clone(), true).unwrap();
    (std::array::from_fn(join), file)
}

/// A whole segment for two.
fn enter(node: &Node, key: u64) -> Region {
    let stay = node.node_memory().attach_segment(key, SEGMENT_BYTES, 2);
    node.node_memory().map_segment(key, 0, SEGMENT_BYTES).unwrap().guarded(stay)
}

fn resident_bytes(file: &OwnedFd) -> usize {
    fstat(file).unwrap().st_blocks as usize * 512
}

fn is_rung(doorbell: &Doorbell, timeout_seconds: i64) -> bool {
    let mut watched = [PollFd::from_borrowed_fd(doorbell.as_fd(), PollFlags::IN)];
    let is_rung = poll(&mut watched, Some(&Timespec { tv_sec: timeout_seconds, tv_nsec: 0 })).unwrap() > 0;
    doorbell.answer();
    is_rung
}

fn send(node: &mut Node, to: usize, payload: &[u8]) {
    let region = Region::zeroed(payload.len());
    region.write(0, payload);
    node.send(to, Lane::Small, &Header::bare(payload.len(), 0), At(&region, 0));
}

fn sender_and_payload(event: Event<Region>) -> (usize, Vec<u8>) {
    match event {
        Event::Frame { from, header, payload, .. } => (from, payload.0.to_vec(payload.1, header.length())),
        event => panic!("{event:?}"),
    }
}

/// The payloads of one pass.
fn receive(node: &mut Node) -> Vec<Vec<u8>> {
    receive_with_senders(node).into_iter().map(|(_, payload)| payload).collect()
}

#[test]
fn frames_of_every_size_arrive_in_order_though_both_ends_sleep_at_once() {
    let ([mut sender, mut receiver], _) = node(64);
    let largest = limits::FRAME_BYTES;
    let frame = move |index: usize| vec![index as u8; index * 37 % ((largest >> (index % 6)) + 1)];
    let frames = 3 * 4096;
    let sending = thread::spawn(move || {
        for index in 0..frames {
            send(&mut sender, 1, &frame(index));
            while sender.has_backlog() {
                sender.announce_sleep(&[]);
                sender.gather();
                assert!(
                    !sender.has_backlog() || is_rung(sender.doorbell(), 60),
                    "the sender was never woken"
                );
            }
        }
    });
    let mut received = 0;
    while received < frames {
        receiver.announce_sleep(&[]);
        let payloads = receive(&mut receiver);
        assert!(!payloads.is_empty() || is_rung(receiver.doorbell(), 60), "the receiver was never woken");
        for payload in payloads {
            assert_eq!(payload, frame(received));
            received += 1;
        }
    }
    sending.join().unwrap();
}

#[test]
fn old_payload_is_never_taken_for_a_frame() {
    let ([mut sender, mut receiver], _) = node(64);
    let lap_bytes = sender.node_memory().ring_bytes();
    // It is the longest that stays out of the pool.
    let words = lap_bytes / limits::UNPOOLED_LAP_DIVISOR / 8;
    // Each word of this payload is the stamp that a record at its place would have in the next lap.
    let stamps =
        (64..).step_by(8).take(words).flat_map(|offset| (lap_bytes as u64 + offset + 1).to_ne_bytes());
    send(&mut sender, 1, &stamps.collect::<Vec<u8>>());
    for _ in 0..2 * lap_bytes / 64 {
        assert_eq!(receive(&mut receiver).len(), 1);
        send(&mut sender, 1, &[]);
    }
}

#[test]
fn nor_is_old_payload_that_pooled_frames_have_skipped() {
    let ([mut sender, mut receiver], _) = node(64);
    let lap_bytes = sender.node_memory().ring_bytes();
    let words = lap_bytes / limits::UNPOOLED_LAP_DIVISOR / 8;
    let stamps =
        (64..).step_by(8).take(words).flat_map(|offset| (2 * lap_bytes as u64 + offset + 1).to_ne_bytes());
    let mut payloads = vec![stamps.collect::<Vec<u8>>()];
    payloads.resize(1 + 2 * limits::POOLED_BYTES_A_RING / limits::FRAME_BYTES, vec![1; limits::FRAME_BYTES]);
    payloads.resize(payloads.len() + lap_bytes / 64, Vec::new());
    for payload in payloads {
        send(&mut sender, 1, &payload);
        assert!(receive(&mut receiver) == [payload]);
    }
}

/// Takes all that is free of a node's pool, as if for processes that have stopped. Returns how much that was.
fn drain_pool(node: &Node) -> usize {
    let pool = pool::Pool::new(node.node_memory().pool(), 0, 1);
    let count = |bytes| std::iter::from_fn(|| pool.take_free(bytes)).count() * bytes;
    count(limits::FRAME_BYTES) + 2 * count(limits::BUFFER_GAP_BYTES)
}

#[test]
fn with_all_of_the_pool_held_by_others_frames_of_every_size_still_arrive_in_order() {
    for locals in [2, 64, 192] {
        let ([mut receiver, mut sender], _) = node(locals);
        drain_pool(&sender);
        let payloads: Vec<Vec<u8>> = (0..60)
            .map(|index| {
                (0..limits::FRAME_BYTES >> (index % 15)).map(|at| (at / 251 + index) as u8).collect()
            })
            .collect();
        payloads.iter().for_each(|payload| send(&mut sender, 0, payload));
        let mut received = receive(&mut receiver);
        while received.len() < payloads.len() {
            sender.gather();
            received.extend(receive(&mut receiver));
        }
        assert!(received == payloads && !sender.has_backlog());
    }
}

#[test]
fn the_pieces_of_a_frame_that_was_given_up_spoil_no_other() {
    let ([mut receiver, mut sender], _) = node(64);
    drain_pool(&sender);
    send(&mut sender, 0, &[1; 50_000]);
    assert!(receive(&mut receiver).is_empty());
    sender.forget(0);
    send(&mut sender, 0, &[2; 3000]);
    assert_eq!(receive(&mut receiver), [[2; 3000]]);
}

#[test]
fn a_receiver_that_stops_holds_only_a_bounded_part_of_the_pool() {
    let ([mut sender, mut stopped], _) = node(64);
    let whole_bytes = drain_pool(&node::<1>(64).0[0]);
    for index in 0..200 {
        send(&mut sender, 1, &[0; limits::FRAME_BYTES]);
        if index < 100 {
            receive(&mut stopped);
        }
    }
    assert!(whole_bytes - drain_pool(&sender) <= 3 * limits::POOLED_BYTES_A_RING);
}

#[test]
fn halos_on_a_dense_node_go_on_in_the_buffers_of_their_first_exchanges() {
    for locals in [64, 192] {
        let (mut nodes, _) = node::<5>(locals);
        let payload = [7; limits::FRAME_BYTES];
        for exchange in 0..20 {
            for (me, other) in (0..5).flat_map(|me| (1..5).map(move |distance| (me, (me + distance) % 5))) {
                send(&mut nodes[me], other, &payload);
                assert!(!nodes[me].has_backlog());
            }
            assert!(nodes.iter_mut().all(|node| receive(node) == [payload; 4]));
            if exchange == 1 {
                drain_pool(&nodes[0]);
            }
        }
    }
}

#[test]
fn rings_and_pool_stay_within_their_budget() {
    for locals in [1, 2, 16, 17, 48, 64, 65, 66, 128, 192, 256] {
        let ([node], _) = node(locals);
        let memory = node.node_memory();
        let (rings, lap_bytes) = match memory.rings() - memory.pair_rings() {
            0 => (2 * (locals - 1), memory.ring_bytes()),
            shared => (shared, memory.lap_bytes(memory.pair_rings())),
        };
        let ring_bytes = lap_bytes + ring::payload_bytes(memory.ring_bytes());
        assert!(locals * rings * ring_bytes + drain_pool(&node) <= 118 << 20, "{locals} processes");
    }
}

#[test]
fn a_pooled_payload_stays_whole_while_its_receiver_sends_and_other_pairs_do() {
    let (mut nodes, _) = node::<3>(3);
    let mut counts = [[[0; 2]; 3]; 3];
    let payload = |from: usize, to: usize, index: usize| {
        vec![(index * 9 + from * 3 + to) as u8; index * 4099 % (limits::FRAME_BYTES + 1)]
    };
    let mut next = |from: usize, to: usize, is_received: bool| {
        counts[from][to][usize::from(is_received)] += 1;
        payload(from, to, counts[from][to][usize::from(is_received)])
    };
    for turn in 0..300 {
        let (me, node) = (turn % 3, &mut nodes[turn % 3]);
        for other in (0..turn % 7).map(|index| (me + 1 + index % 2) % 3) {
            send(node, other, &next(me, other, false));
        }
        node.gather();
        while let Some(frame @ Event::Frame { from, .. }) = node.next_frame() {
            if turn % 4 == 0 {
                send(node, from, &next(me, from, false));
            }
            assert!(sender_and_payload(frame).1 == next(from, me, true), "in turn {turn}");
        }
    }
}

#[test]
fn a_full_ring_queues_until_its_reader_is_forgotten() {
    let ([mut sender], _) = node(2);
    while !sender.is_congested(1, Lane::Small) {
        send(&mut sender, 1, &[0; 1000]);
    }
    assert!(sender.has_backlog() && !sender.is_congested(1, Lane::Bulk));
    sender.forget(1);
    assert!(!sender.has_backlog() && !sender.is_congested(1, Lane::Small));
}

#[test]
fn a_signal_wakes_only_those_who_await_its_writer() {
    let ([writer, watcher, bystander], _) = node(3);
    let key = writer.node_memory().reserve_segment(SEGMENT_BYTES);
    let [written, watched] = [&writer, &watcher].map(|node| enter(node, key));
    watcher.announce_sleep(&[0]);
    bystander.announce_sleep(&[1]);
    let counter = Counter { value: 3, signature: [4, 5] };
    writer.signal(At(&written, 128), counter);
    assert!(is_rung(watcher.doorbell(), 0) && !is_rung(bystander.doorbell(), 0));
    assert_eq!(Node::observe(At(&watched, 128)), counter);
}

#[test]
fn a_signal_of_a_large_call_wakes_only_those_whom_it_lets_go_on() {
    let ([writer, watcher], _) = node(2);
    let segment = enter(&writer, writer.node_memory().reserve_segment(SEGMENT_BYTES));
    let mut thresholds = Thresholds { signature: [4, 5], marks: [u32::MAX; _] };
    (thresholds.marks[2], thresholds.marks[13]) = (7, 9);
    watcher.set_thresholds(&thresholds);
    let wakes = |strand, mark: u64, signature| {
        writer.signal_strand(At(&segment, 128), Counter { value: 3 << 32 | mark, signature }, strand);
        is_rung(watcher.doorbell(), 0)
    };
    for (strand, mark, signature) in [(2, 7, [4, 5]), (13, 10, [4, 5]), (3, 1, [4, 6])] {
        watcher.announce_sleep(&[0]);
        assert!(!wakes(2, 6, [4, 5]) && !wakes(3, 100, [4, 5]) && !wakes(13, 8, [4, 5]));
        assert!(wakes(strand, mark, signature));
    }
}

#[test]
fn another_thread_ends_a_sleep_on_the_doorbell_even_if_a_ring_has_been_taken() {
    let ([sleeper], _) = node(1);
    sleeper.announce_sleep(&[]);
    for _ in 0..2 {
        sleeper.waker()();
        assert!(is_rung(sleeper.doorbell(), 0));
    }
}

/// Waking all who wait for the reader took a flooded one 300 us for each message.
#[test]
fn room_in_a_ring_wakes_only_those_who_found_it_full() {
    for locals in [64, 192] {
        let ([mut receiver, mut served, mut other, watcher], _) = node(locals);
        for sender in [&mut served, &mut other] {
            while !sender.has_backlog() {
                send(sender, 0, &[0; 480]);
            }
            sender.announce_sleep(&[]);
        }
        watcher.announce_sleep(&[0]);
        receiver.gather();
        while !is_rung(served.doorbell(), 0) {
            assert!(receiver.next_frame().is_some(), "the sender was never woken");
        }
        assert!(!is_rung(other.doorbell(), 0) && !is_rung(watcher.doorbell(), 0));
    }
}

#[test]
fn one_process_wakes_more_sleepers_than_a_socket_can_have_rings_in_flight() {
    let secret = Secret::random().unwrap();
    let doorbells: Vec<_> =
        (0..320).map(|local| Doorbell::new(secret.clone(), 0, local, 320).unwrap()).collect();
    (1..doorbells.len()).for_each(|sleeper| doorbells[0].ring(sleeper));
    assert!(doorbells[1..].iter().all(|doorbell| is_rung(doorbell, 0)));
}

#[test]
fn a_room_keeps_its_pages_until_the_last_occupant_has_been_and_gone() {
    let ([first, second], file) = node(2);
    let key = first.node_memory().reserve_segment(SEGMENT_BYTES);
    assert!(second.node_memory().reserve_segment(SEGMENT_BYTES) >= key + SEGMENT_BYTES as u64);
    let before = resident_bytes(&file);
    enter(&first, key).write(SEGMENT_BYTES - 4, b"tide");
    let segment = enter(&second, key);
    assert_eq!(segment.to_vec(SEGMENT_BYTES - 4, 4), b"tide");
    assert!(resident_bytes(&file) > before);
    drop(segment);
    assert_eq!(resident_bytes(&file), before);
}

#[test]
fn the_last_living_sharer_gives_a_segment_back() {
    let (nodes, file) = node::<3>(3);
    let (key, before) = (nodes[0].node_memory().reserve_segment(SEGMENT_BYTES), resident_bytes(&file));
    let [first, dead, last] = [0, 1, 2].map(|me| {
        nodes[me].node_memory().detach_for_the_dead(me, |local| local == 1);
        nodes[me].node_memory().attach_segment(key, SEGMENT_BYTES, 3)
    });
    nodes[1].node_memory().map_segment(key, 0, 4).unwrap().write(0, b"tide");
    std::mem::forget(dead);
    drop(first);
    assert!(resident_bytes(&file) > before);
    drop(last);
    assert_eq!(resident_bytes(&file), before);
}

#[test]
fn a_segment_that_is_not_used_takes_no_page_unless_the_table_of_rolls_is_full() {
    let ([node], file) = node(1);
    let memory = node.node_memory();
    let attach = || {
        let key = memory.reserve_segment(SEGMENT_BYTES);
        (key, memory.attach_segment(key, SEGMENT_BYTES, 1))
    };
    memory.detach_for_the_dead(0, |_| false);
    let mut tabled: Vec<_> = (0..limits::TABLED_ROLLS).map(|_| attach()).collect();
    let before = resident_bytes(&file);

    let (key, extra) = attach();
    assert!(resident_bytes(&file) > before);
    memory.map_segment(key, 0, 4).unwrap().write(0, b"tide");
    drop(extra);
    assert_eq!(resident_bytes(&file), before);

    // A place that is given back serves again and again, and no segment has what the last one wrote.
    tabled.swap_remove(100);
    for _ in 0..3 {
        let (key, _attached) = attach();
        assert_eq!(resident_bytes(&file), before);
        let segment = memory.map_segment(key, 0, 4).unwrap();
        assert_eq!(segment.to_vec(0, 4), [0; 4]);
        segment.write(0, b"tide");
    }
}

#[test]
fn rings_that_were_never_written_take_no_memory() {
    let (mut nodes, file) = node::<8>(64);
    let before = resident_bytes(&file);
    nodes.iter_mut().for_each(|node| assert!(receive(node).is_empty()));
    assert_eq!(resident_bytes(&file), before);
}

/// The frames of one pass, each with its sender.
fn receive_with_senders(node: &mut Node) -> Vec<(usize, Vec<u8>)> {
    node.gather();
    std::iter::from_fn(|| node.next_frame().map(sender_and_payload)).collect()
}

#[test]
fn rings_between_all_pairs_of_a_node_of_256_leave_room_for_the_staging() {
    const RECEIVERS: usize = 4;
    let (mut nodes, file) = node::<64>(256);
    // With no buffers to be had, the rings carry everything.
    let pool_bytes = drain_pool(&nodes[0]);
    let before = resident_bytes(&file);
    let frame = vec![7; 4096 - 100];
    for receiver in 0..RECEIVERS {
        for sender in &mut nodes[RECEIVERS..] {
            (0..4).for_each(|_| send(sender, receiver, &frame));
        }
        let mut received = 0;
        while received < 4 * (nodes.len() - RECEIVERS) {
            received += receive(&mut nodes[receiver]).len();
            nodes[RECEIVERS..].iter_mut().for_each(Node::gather);
        }
    }
    // Sixty senders fill all the shared rings, so further ones would add nothing.
    assert!(
        (resident_bytes(&file) - before) / RECEIVERS * 256 + pool_bytes < (240 << 20) - limits::STAGING_BYTES
    );
}

#[test]
fn frames_of_many_senders_stay_in_order_in_shared_rings_though_all_sleep() {
    send_from_many(false);
}

#[test]
fn so_do_those_that_go_in_pieces() {
    send_from_many(true);
}

fn send_from_many(is_pool_drained: bool) {
    const FRAMES: usize = 400;
    let ([mut receiver, senders @ ..], _) = node::<41>(192);
    if is_pool_drained {
        drain_pool(&receiver);
    }
    let largest = 8 << 10;
    let frame =
        move |from: usize, index: usize| vec![(from + index) as u8; index * from * 37 % (largest + 1)];
    let mut received = vec![0; senders.len()];
    thread::scope(|scope| {
        for (from, mut sender) in (1..).zip(senders) {
            scope.spawn(move || {
                for index in 0..FRAMES {
                    send(&mut sender, 0, &frame(from, index));
                    while sender.has_backlog() {
                        sender.announce_sleep(&[]);
                        sender.gather();
                        let must_be_woken = sender.has_backlog() && sender.next_due().is_none();
                        assert!(
                            !must_be_woken || is_rung(sender.doorbell(), 60),
                            "the sender was never woken"
                        );
                    }
                }
                sender.wake_addressees();
            });
        }
        while received.iter().any(|&count| count < FRAMES) {
            receiver.announce_sleep(&[]);
            let frames = receive_with_senders(&mut receiver);
            assert!(!frames.is_empty() || is_rung(receiver.doorbell(), 60), "the receiver was never woken");
            for (from, payload) in frames {
                assert_eq!(payload, frame(from, received[from - 1]));
                received[from - 1] += 1;
            }
        }
    });
}

#[test]
fn senders_that_stop_with_the_locks_of_shared_rings_hold_up_nobody() {
    let ([mut receiver, mut sender], _) = node(192);
    let node_memory = sender.node_memory().clone();
    for (round, index) in (0..).zip(node_memory.pair_rings()..node_memory.rings()) {
        send(&mut sender, 0, &[round, 0]);
        node_memory.preamble(0, index).unwrap().lock(1).unwrap();
        send(&mut sender, 0, &[round, 1]);
        assert_eq!(sender.has_backlog(), sender.next_due().is_some());
        let mut payloads = receive(&mut receiver);
        sender.gather();
        payloads.extend(receive(&mut receiver));
        assert_eq!(payloads, [[round, 0], [round, 1]]);
    }
}

#[test]
fn the_last_words_in_a_shared_ring_are_found_behind_the_frames_of_others() {
    let (mut nodes, _) = node::<{ 2 + limits::SHARED_RINGS }>(192);
    let ended = 1 + limits::SHARED_RINGS;
    send(&mut nodes[1], 0, b"living");
    send(&mut nodes[ended], 0, b"ended");
    let words = std::iter::from_fn(|| nodes[0].last_words(|local| local == ended).map(sender_and_payload));
    assert_eq!(words.last(), Some((ended, b"ended".to_vec())));
}

#[test]
fn a_shared_ring_that_was_searched_for_last_words_has_room_again() {
    let ([mut receiver, mut sender], _) = node(192);
    while !sender.has_backlog() {
        send(&mut sender, 0, &[0; 3000]);
    }
    sender.announce_sleep(&[]);
    while receiver.last_words(|_| false).is_some() {}
    assert!(is_rung(sender.doorbell(), 0));
}

#[test]
fn a_recalled_loan_cannot_be_read() {
    let ([mut exposer, mut borrower], _) = node(2);
    let (buffer, copy) = (Region::zeroed(8), Region::zeroed(4));
    buffer.write(0, b"low tide");
    // Some sandboxes forbid the system call, and then nothing is exposed.
    let Some(exposed_buffer) = exposer.expose(At(&buffer, 0)) else { return };
    assert!(borrower.fetch(0, exposed_buffer, 4, At(&copy, 0), 4));
    assert_eq!(copy.to_vec(0, 4), b"tide");
    exposer.withdraw_exposed();
    assert!(!borrower.fetch(0, exposed_buffer, 4, At(&copy, 0), 4));
    assert!(borrower.fetch(0, exposer.expose(At(&buffer, 0)).unwrap(), 4, At(&copy, 0), 4));
}

/// One of two ranks' lease for a call in `segment`.
fn lease(node: &Node, key: u64, segment: &Region, bytes: usize) -> Staging<Region> {
    let claim = StagingClaim { key, offset: 128, bytes, sharers: 2 };
    node.node_memory().staging_pool().lease(segment.slice(0, 8), claim).unwrap()
}

fn last_word(Staging { mapped, .. }: &Staging<Region>) -> &std::sync::atomic::AtomicU64 {
    mapped.memory.word(mapped.offset + mapped.bytes - 8)
}

#[test]
fn the_ranks_of_a_call_share_their_staging_with_each_other_and_no_other_call() {
    use std::sync::atomic::Ordering::Relaxed;
    // Together they want more than the node has.
    const PAIRS: usize = 4;
    let (nodes, _file) = node::<{ 2 * PAIRS }>(2 * PAIRS);
    let pairs = [(); PAIRS]
        .map(|()| (nodes[0].node_memory().reserve_segment(SEGMENT_BYTES), std::sync::Barrier::new(2)));
    let play = |(local, node): (usize, Node)| {
        let (key, meeting) = &pairs[local / 2];
        let (segment, mut wrong) = (enter(&node, *key), 0);
        for call in 0..100 {
            let staging = lease(&node, *key, &segment, 48 << 20);
            if local % 2 == 0 {
                last_word(&staging).store(key + call, Relaxed);
            }
            meeting.wait();
            wrong += usize::from(last_word(&staging).load(Relaxed) != key + call);
            drop(staging);
            meeting.wait();
        }
        assert_eq!(wrong, 0);
    };
    thread::scope(|scope| nodes.into_iter().enumerate().for_each(|rank| _ = scope.spawn(move || play(rank))));
}

#[test]
fn staging_stays_taken_while_a_rank_may_yet_enter_its_call() {
    let ([early, late], _file) = node(2);
    let [failed, other] = [(); 2].map(|()| early.node_memory().reserve_segment(SEGMENT_BYTES));
    let (segments, other_segment) = ([enter(&early, failed), enter(&late, failed)], enter(&early, other));
    let offset_of_other =
        || [&early, &late].map(|node| lease(node, other, &other_segment, 1 << 20))[0].mapped.offset;
    drop(lease(&early, failed, &segments[0], 1 << 20));
    assert_eq!(offset_of_other(), 1 << 20);
    drop(segments);
    assert_eq!(offset_of_other(), 0);
}
