//! What every transport must do. Each test runs on TCP, and on libfabric's `tcp` and `udp;ofi_rxd` providers.

use std::cell::Cell;

use shoal_plan::limits::MESSAGE_BYTES;
use shoal_wire::Transfer;

use super::*;
use crate::channel::limits::{HURRY_AFTER, RDMA_BACKLOGS};
use crate::ofi::{Device, Name, Ofi, Wish};

const POISON: u8 = 0xdb;

/// A software provider that is used in the same way as `verbs`.
const BY_RENDEZVOUS: &str = "net;ofi_rxm";

fn device(provider: &str) -> Device {
    let wish = Wish { provider: Some(provider), addresses: &[Ipv4Addr::LOCALHOST.into()], ..Wish::default() };
    Device::open(wish).expect("tests/install.sh installs libfabric")
}

fn ofi(tcp: Tcp, provider: &str) -> Ofi {
    Ofi::new(tcp, Some(device(provider)), |text| panic!("{text}"))
}

/// A frame that took a detour would have been carried by TCP, so there must be no warning.
macro_rules! on_every_transport {
    ($($test:ident),*) => {
        on_every_transport!(@ on_tcp, |tcp| tcp, $($test),*);
        on_every_transport!(@ on_ofi_tcp, |tcp| super::ofi(tcp, "tcp"), $($test),*);
        on_every_transport!(@ on_ofi_rendezvous, |tcp| super::ofi(tcp, super::BY_RENDEZVOUS), $($test),*);
        on_every_transport!(@ on_ofi_rxd, |tcp| super::ofi(tcp, "udp;ofi_rxd"), $($test),*);
    };
    (@ $transport:ident, $wrap:expr, $($test:ident),*) => {
        mod $transport {$(
            #[test]
            fn $test() {
                super::$test(|size| super::job_on(size, None, super::private_copy, $wrap));
                assert_eq!(super::WARNINGS.take(), [""; 0]);
            }
        )*}
    };
}

on_every_transport!(
    frames_of_every_size_arrive_whole_and_in_order,
    a_sender_that_needs_no_driving_may_go_away,
    crossed_dials_end_in_one_connection,
    everyone_reaches_everyone_through_the_smallest_table,
    closing_loses_nothing_and_breaks_nothing,
    forgetting_a_peer_drops_its_backlog,
    a_paused_peer_is_no_broken_path_and_holds_up_no_other,
    a_posted_buffer_is_filled_and_a_cancelled_one_is_never_touched_again,
    survivors_go_on_after_many_peers_have_died_in_the_middle_of_frames
);

fn frames_of_every_size_arrive_whole_and_in_order<L: RealLink>(job: fn(usize) -> Vec<Member<L>>) {
    let mut members = job(2);
    for bytes in [0, 1, 100, 65_488, 65_489, MESSAGE_BYTES, 0, 256 << 10].repeat(10) {
        members[0].send(1, Lane::Bulk, bytes);
        members[0].send(1, Lane::Small, bytes % 1000);
    }
    assert!(members[0].network.is_congested(1, Lane::Bulk));
    deliver_all(&mut members);
    assert!(!members[0].network.has_backlog());
}

fn a_sender_that_needs_no_driving_may_go_away<L: RealLink>(job: fn(usize) -> Vec<Member<L>>) {
    let mut members = job(2);
    members[0].send(1, Lane::Bulk, 8);
    deliver_all(&mut members);
    members[0].send(1, Lane::Bulk, 300_000);
    run_until(&mut members, |members| !members[0].network.needs_driving());
    run_until(&mut members[1..], |members| members[0].frames() == 2);
}

fn crossed_dials_end_in_one_connection<L: RealLink>(job: fn(usize) -> Vec<Member<L>>) {
    for first in [0, 1] {
        let mut members = job(2);
        members[0].send(1, Lane::Small, 8);
        members[1].send(0, Lane::Small, 8);
        members[first].step();
        deliver_all(&mut members);
        assert_eq!(members.iter_mut().map(Member::streams).collect::<Vec<_>>(), [1, 1]);
    }
}

fn everyone_reaches_everyone_through_the_smallest_table<L: RealLink>(job: fn(usize) -> Vec<Member<L>>) {
    const SIZE: usize = 7;
    let mut members = job(SIZE);
    members.iter_mut().for_each(|member| member.set_caps(0));
    for turn in 0..3000usize {
        let [from, hop, lane, size, stepper, ..] =
            (turn as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes().map(usize::from);
        let (from, lane) = (from % SIZE, [Lane::Small, Lane::Bulk][lane % 2]);
        members[from].send((from + 1 + hop % (SIZE - 1)) % SIZE, lane, if size < 8 { 300_000 } else { size });
        for member in members.iter_mut().skip(stepper % SIZE) {
            member.step();
            let (_, caps, streams) = member.network.channels.parts();
            assert!(streams.len() <= caps.connections + caps.pending_accepts);
        }
    }
    deliver_all(&mut members);
    let has_churned = |member: &Member<L>| member.network.channels.accepts().0 > 2 * SIZE as u64;
    assert!(members.iter().all(has_churned), "too few retirements");
}

fn closing_loses_nothing_and_breaks_nothing<L: RealLink>(job: fn(usize) -> Vec<Member<L>>) {
    let mut members = job(2);
    (0..20).for_each(|_| members[1].send(0, Lane::Bulk, MESSAGE_BYTES));
    members[1].send(0, Lane::Small, 8);
    let mut leaver = members.pop().unwrap();
    let closing = std::thread::spawn(move || leaver.network.close(Instant::now() + HANG, None));
    run_until(&mut members, |_| closing.is_finished());
    assert!(closing.join().unwrap());
    assert_eq!((members[0].frames(), &members[0].seen[..]), (21, &[][..]));
}

fn forgetting_a_peer_drops_its_backlog<L: RealLink>(job: fn(usize) -> Vec<Member<L>>) {
    let mut members = job(2);
    members[0].send(1, Lane::Bulk, 8);
    deliver_all(&mut members);
    while !members[0].network.has_backlog() {
        members[0].send(1, Lane::Bulk, 1 << 20);
    }
    members[0].network.forget(1);
    assert!(!members[0].network.has_backlog());
}

fn a_paused_peer_is_no_broken_path_and_holds_up_no_other<L: RealLink>(job: fn(usize) -> Vec<Member<L>>) {
    let mut members = job(3);
    members[0].send(2, Lane::Bulk, 8);
    deliver_all(&mut members);
    for peer in [2, 1].repeat(10) {
        members[0].send(peer, Lane::Bulk, MESSAGE_BYTES);
    }
    let start = Instant::now();
    run_until(&mut members[..2], |members| members[1].frames() == 10);
    run_until(&mut members[..2], |_| {
        std::thread::sleep(A_WHILE / 30);
        start.elapsed() > 2 * HURRY_AFTER
    });
    deliver_all(&mut members);
}

fn a_posted_buffer_is_filled_and_a_cancelled_one_is_never_touched_again<L: RealLink>(
    job: fn(usize) -> Vec<Member<L>>,
) {
    let mut members = job(2);
    let buffer = Region::zeroed(MESSAGE_BYTES);
    let post_and_send = |members: &mut [Member<L>], number| {
        let transfer = Transfer { peer: 0, lane: Lane::Bulk, id: [0, number] };
        assert!(members[1].network.post(transfer, &Header::bare(MESSAGE_BYTES, number), At(&buffer, 0)));
        members[0].send(1, Lane::Bulk, MESSAGE_BYTES);
        transfer
    };
    let transfer = post_and_send(&mut members, 0);
    run_until(&mut members, |_| buffer.to_vec(0, 8) == pattern(0, 8));
    members[1].network.cancel(transfer);
    buffer.write(0, &vec![POISON; MESSAGE_BYTES]);
    deliver_all(&mut members);
    assert!(buffer.to_vec(0, MESSAGE_BYTES) == vec![POISON; MESSAGE_BYTES]);

    let transfer = post_and_send(&mut members, 1);
    let (sender, receiver) = members.split_at_mut(1);
    run_until(sender, |_| {
        receiver[0].network.gather(Sources::All);
        matches!(receiver[0].network.next_event(), Some(Event::Received(it, _)) if it == transfer)
    });
    assert!(buffer.to_vec(0, MESSAGE_BYTES) == pattern(1, MESSAGE_BYTES));
}

/// Their transfers never complete, and would keep all of the registered pool.
fn survivors_go_on_after_many_peers_have_died_in_the_middle_of_frames<L: RealLink>(
    job: fn(usize) -> Vec<Member<L>>,
) {
    let mut members = job(6);
    let victims = 2..members.len();
    victims.clone().for_each(|victim| members[0].send(victim, Lane::Bulk, 8));
    deliver_all(&mut members);
    for victim in victims.clone().cycle().take(20 * victims.len()) {
        members[0].send(victim, Lane::Bulk, MESSAGE_BYTES);
    }
    run_a_while(&mut members[..2]);
    victims.for_each(|victim| members[0].network.forget(victim));
    (0..10).for_each(|_| members[0].send(1, Lane::Bulk, MESSAGE_BYTES));
    run_until(&mut members[..2], |members| {
        std::thread::sleep(A_WHILE / 3000);
        members[1].frames() == 10
    });
}

#[test]
fn a_frame_that_the_pool_has_no_room_for_stays_with_its_sender_until_it_is_released() {
    let mut members = job_on(2, None, private_copy, |tcp| ofi(tcp, BY_RENDEZVOUS));
    members[0].send(1, Lane::Bulk, 8);
    deliver_all(&mut members);
    let source = Region::zeroed(MESSAGE_BYTES);
    let send_in_place = |sender: &mut Member<Ofi>, number| {
        let (transfer, bytes) =
            (Transfer { peer: 1, lane: Lane::Bulk, id: [0, number] }, pattern(number, MESSAGE_BYTES));
        source.write(0, &bytes);
        *sender.sent.entry(transfer.into()).or_default() += 1;
        let header = Header::bare_for(&bytes, 0, number);
        assert!(sender.network.send_in_place(transfer, &header, At(&source, 0), At(&source, 0)));
        transfer
    };
    let (transfer, mut is_sent) = (send_in_place(&mut members[0], 1), false);
    let (sender, receiver) = members.split_at_mut(1);
    run_until(receiver, |_| {
        sender[0].network.gather(Sources::All);
        is_sent |= matches!(sender[0].network.next_event(), Some(Event::Sent(it)) if it == transfer);
        is_sent
    });

    let transfer = send_in_place(&mut members[0], 2);
    members[0].network.release(transfer);
    source.write(0, &vec![POISON; MESSAGE_BYTES]);
    deliver_all(&mut members);
}

/// Endpoints that are not the job's send more messages than a member has buffers.
#[test]
fn a_strangers_messages_by_libfabric_change_nothing() {
    strangers_change_nothing("tcp");
    strangers_change_nothing(BY_RENDEZVOUS);
}

fn strangers_change_nothing(provider: &'static str) {
    thread_local!(static PROVIDER: Cell<&str> = const { Cell::new("") });

    thread_local!(static NAMES: Cell<Name> = const { Cell::new([0; 64]) });
    PROVIDER.set(provider);
    let mut members = job_on(2, None, private_copy, |tcp| {
        let device = device(PROVIDER.get());
        NAMES.set(device.name());
        Ofi::new(tcp, Some(device), drop)
    });
    let send_on_both_lanes = |members: &mut [Member<Ofi>]| {
        members[0].send(1, Lane::Small, 8);
        members[0].send(1, Lane::Bulk, MESSAGE_BYTES);
        deliver_all(members);
    };
    send_on_both_lanes(&mut members);
    let strangers = [(); 3].map(|()| {
        let (stranger, victim) = (device(provider), [NAMES.get(); 7]);
        std::thread::spawn(move || stranger.check(&victim, 5 * A_WHILE))
    });
    run_until(&mut members, |_| strangers.iter().all(|stranger| stranger.is_finished()));
    send_on_both_lanes(&mut members);
    assert_eq!(members[1].network.channels.accepts().0, 2, "a connection had to be replaced");
}

#[test]
fn a_few_backlogs_congest_all_bulk_channels_but_only_for_a_while() {
    let paused = RDMA_BACKLOGS as usize;
    let mut members = job_on(2 + paused, None, private_copy, |tcp| ofi(tcp, "tcp"));
    for peer in 2..2 + paused {
        assert!(!members[0].network.is_congested(1, Lane::Bulk));
        members[0].send(peer, Lane::Bulk, MESSAGE_BYTES);
    }
    assert!(
        members[0].network.is_congested(1, Lane::Bulk) && !members[0].network.is_congested(1, Lane::Small)
    );
    run_until(&mut members[..2], |members| !members[0].network.is_congested(1, Lane::Bulk));
    deliver_all(&mut members);
}
