use std::num::NonZeroU64;

use super::*;
use crate::emulation::PathFault;

#[test]
fn no_frame_beats_the_latency_or_the_bandwidth() {
    let (_board, mut members) = emulated_job(
        3,
        Conditions {
            latency: A_WHILE,
            bits_per_second: NonZeroU64::new(80_000_000),
            ..Conditions::default()
        },
    );
    let start = Instant::now();
    for _ in 0..10 {
        members[1].send(0, Lane::Bulk, 100_000);
        members[2].send(0, Lane::Bulk, 100_000);
    }
    deliver_all(&mut members);
    assert!(start.elapsed() >= A_WHILE + Duration::from_millis(200));
}

#[test]
fn a_cut_holds_frames_and_dials() {
    let (board, mut members) = emulated_job(2, Conditions::default());
    members[0].send(1, Lane::Small, 8);
    deliver_all(&mut members);
    board.cut(Some(0), Some(1));
    members[0].send(1, Lane::Small, 8);
    members[1].send(0, Lane::Small, 8);
    members[1].send(0, Lane::Bulk, 8);
    run_until(&mut members, |members| members[0].frames() == 1);
    run_a_while(&mut members);
    assert_eq!([members[0].frames(), members[1].frames()], [1, 1]);
    board.heal(None, None);
    deliver_all(&mut members);
}

#[test]
fn a_death_behind_a_cut_is_seen_only_after_the_heal() {
    let (board, mut members) = emulated_job(2, Conditions::default());
    members[1].send(0, Lane::Small, 8);
    deliver_all(&mut members);
    board.cut(Some(1), None);
    members[1].send(0, Lane::Small, 8);
    members.pop();
    run_a_while(&mut members);
    assert_eq!((members[0].frames(), members[0].streams()), (1, 1));
    board.heal(Some(1), None);
    run_until(&mut members, |members| members[0].streams() == 0);
    assert_eq!((members[0].frames(), &members[0].seen[..]), (2, &[][..]));
}

#[test]
fn damage_to_a_payload_or_a_header_is_repaired() {
    let (board, mut members) = emulated_job(2, Conditions::default());
    for frames in [1, 2, 3] {
        board.corrupt(0, frames);
        members[0].send(1, Lane::Small, 8);
        members[0].send(1, Lane::Small, 8);
        deliver_all(&mut members);
    }
    assert!(members[1].network.channels.accepts().0 > 3, "nothing was damaged");
}

#[test]
fn resets_and_dead_flows_are_repaired_by_a_new_connection() {
    for fault in [PathFault::Reset, PathFault::DeadFlows] {
        let (board, mut members) = emulated_job(2, Conditions::default());
        for _ in 0..2 {
            members[0].send(1, Lane::Bulk, 100_000);
            deliver_all(&mut members);
            board.impair(Some(0), None, fault);
        }
        assert_eq!(members[1].network.channels.accepts().0, 2);
    }
}

#[test]
fn a_black_hole_is_a_broken_link_until_it_heals() {
    let (board, mut members) = emulated_job(2, Conditions::default());
    members[0].send(1, Lane::Small, 8);
    deliver_all(&mut members);
    board.impair(Some(0), None, PathFault::BlackHole);
    members[0].send(1, Lane::Small, 8);
    run_until(&mut members, |members| {
        std::thread::sleep(A_WHILE / 30);
        !members[0].seen.is_empty()
    });
    assert_eq!(members[0].seen, [Seen::Broken(1)]);
    assert_eq!((members[1].frames(), &members[1].seen[..]), (1, &[][..]));
    board.heal(None, None);
    run_until(&mut members, |members| members[1].frames() == 2);
}

#[test]
fn no_frame_beats_the_limit_on_packets_or_is_lost_with_them() {
    let link =
        Conditions { packets_per_second: NonZeroU64::new(500), loss_ppm: 20_000, ..Conditions::default() };
    let (_board, mut members) = emulated_job(2, link);
    let start = Instant::now();
    (0..3).for_each(|_| members[0].send(1, Lane::Bulk, 50_000));
    deliver_all(&mut members);
    assert!(start.elapsed() >= Duration::from_millis(200));
}

/// Member 0's link has 15 s of frames queued, in one direction, when a connection begins in the same direction. If its
/// handshake waited behind them while SYNs do not, it would be replaced again and again.
#[test]
fn a_new_connection_does_not_wait_for_all_that_others_have_written() {
    const FRAMES: u64 = 30;
    for [(from, to), (new_from, new_to)] in [[(0, 1), (0, 2)], [(1, 0), (2, 0)]] {
        let (board, mut members) = emulated_job(3, Conditions::default());
        board.limit(0, NonZeroU64::new(1_600_000).unwrap());
        (0..FRAMES).for_each(|_| members[from].send(to, Lane::Small, 100_000));
        run_until(&mut members, |members| members[to].frames() > 0);
        for bytes in [8, 100_000] {
            members[new_from].send(new_to, Lane::Small, bytes);
        }
        let route = Route { peer: new_from, lane: Lane::Small };
        run_until(&mut members, |members| {
            members.iter().for_each(|member| assert_eq!(member.seen, []));
            members[new_to].received.contains_key(&route)
        });
        assert!(members[to].received[&Route { peer: from, ..route }] < FRAMES);
    }
}
