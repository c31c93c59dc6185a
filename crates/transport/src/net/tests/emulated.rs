use std::num::NonZeroU64;

use super::*;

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
fn a_cut_holds_frames_and_dials_and_drops_datagrams() {
    let (board, mut members) = emulated_job(2, Conditions::default());
    members[0].send(1, Lane::Small, 8);
    deliver_all(&mut members);
    board.cut(Some(0), Some(1));
    members[0].send(1, Lane::Small, 8);
    members[0].network.send_datagram(1, b"lost");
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
    members[0].network.send_datagram(1, b"ping");
    run_a_while(&mut members);
    assert_eq!((members[0].frames(), &members[0].seen[..]), (1, &[][..]));
    board.heal(Some(1), None);
    run_until(&mut members, |members| members[0].seen.len() >= 2);
    assert_eq!(members[0].seen[..2], [Seen::Broken(1), Seen::Gone(1, 2)]);
}

#[test]
fn damage_to_a_payload_is_passed_on_and_damage_to_a_header_breaks_the_connection() {
    let (board, mut members) = emulated_job(2, Conditions::default());
    board.corrupt(0, 3);
    members[0].send(1, Lane::Small, 8);
    members[0].send(1, Lane::Small, 8);
    run_until(&mut members, |members| members.iter().all(|member| member.seen.len() > member.network.me));
    run_a_while(&mut members);
    assert_eq!(members[0].seen, [Seen::Broken(1)]);
    assert_eq!(members[1].seen, [Seen::Damaged(0), Seen::Broken(0)]);
}
