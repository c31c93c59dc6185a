use shoal_plan::limits::MESSAGE_BYTES;

use super::*;
use crate::emulation::Stream;

#[test]
fn frames_of_every_size_arrive_whole_and_in_order() {
    let mut members = job(2);
    for bytes in [0, 1, 100, 65_488, 65_489, MESSAGE_BYTES, 0, 256 << 10].repeat(10) {
        members[0].send(1, Lane::Bulk, bytes);
        members[0].send(1, Lane::Small, bytes % 1000);
    }
    assert!(members[0].network.is_congested(1, Lane::Bulk));
    deliver_all(&mut members);
    assert!(!members[0].network.has_backlog());
}

#[test]
fn crossed_dials_end_in_one_connection() {
    for first in [0, 1] {
        let mut members = job(2);
        members[0].send(1, Lane::Small, 8);
        members[1].send(0, Lane::Small, 8);
        members[first].step();
        deliver_all(&mut members);
        assert_eq!(members.iter_mut().map(Member::streams).collect::<Vec<_>>(), [1, 1]);
    }
}

#[test]
fn everyone_reaches_everyone_through_the_smallest_table() {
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
    let has_churned = |member: &Member| member.network.channels.accepts().0 > 2 * SIZE as u64;
    assert!(members.iter().all(has_churned), "too few retirements");
}

#[test]
fn a_paused_peer_does_not_block_a_full_table() {
    let mut members = job(4);
    members[0].set_caps(0);
    for peer in [3, 2] {
        members[0].send(peer, Lane::Small, 8);
        deliver_all(&mut members);
    }
    members[1].send(0, Lane::Small, 8);
    run_until(&mut members[..3], |members| members[0].frames() == 1);
}

#[test]
fn closing_loses_nothing_and_breaks_nothing() {
    let mut members = job(2);
    (0..20).for_each(|_| members[1].send(0, Lane::Bulk, MESSAGE_BYTES));
    members[1].send(0, Lane::Small, 8);
    let mut leaver = members.pop().unwrap();
    let closing = std::thread::spawn(move || leaver.network.close(Instant::now() + HANG, None));
    run_until(&mut members, |_| closing.is_finished());
    assert!(closing.join().unwrap());
    assert_eq!((members[0].frames(), &members[0].seen[..]), (21, &[][..]));
}

#[test]
fn closing_gives_up_on_a_paused_peer() {
    assert!(!connected_pair()[0].network.close(Instant::now() + A_WHILE, None));
}

#[test]
fn the_service_thread_is_called_for_hang_ups_but_not_frames() {
    let mut members = connected_pair();
    members[1].step();
    members[1].network.channels.stop_clock();
    members[0].send(1, Lane::Small, 8);
    std::thread::sleep(A_WHILE);
    assert!(!members[1].rings());

    members[0].network.forget(1);
    run_until(&mut [], |_| members[1].rings());
}

#[test]
fn only_the_small_lane_is_marked_at_both_ends_and_the_systems_congestion_control_is_kept() {
    let default = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_congestion_control").unwrap();
    for mut member in connected_pair() {
        for (route, stream) in member.network.channels.parts().2 {
            let Stream::Plain(socket) = stream else { panic!("it is emulated") };
            let socket = socket.socket().unwrap();
            assert_eq!(socket.priority().unwrap() > 0, route.lane == Lane::Small);
            assert!(socket.tcp_nodelay().unwrap());
            assert_eq!(socket.tos_v4().unwrap() >> 2, if route.lane == Lane::Small { 46 } else { 0 });
            assert!(socket.tcp_congestion().unwrap().starts_with(default.trim().as_bytes()));
        }
    }
}

#[test]
fn half_of_the_files_are_left_to_the_program() {
    let Caps { connections, pending_accepts, standbys: spares } = Caps::within(Some(1024), 2, 2);
    assert!((400..=512 - 6).contains(&(connections + pending_accepts + spares)));
}

#[test]
fn the_listeners_of_other_rails_come_out_of_the_networks_half() {
    for (limit, rails) in [64, 100, 256, 1024, 8192].into_iter().flat_map(|limit| [(limit, 1), (limit, 4)]) {
        let ip = std::net::IpAddr::from(Ipv4Addr::LOCALHOST);
        let node = Node { interfaces: vec![ip.into(); rails], ..Node::new(String::new(), ip, 0) };
        let listings = (0..2).map(|node| Listing { pid: 0, node, port: 0 }).collect();
        let directory = Directory::new(vec![node; 2], listings);
        let Caps { connections, pending_accepts, standbys: spares } =
            TcpNetwork::caps(Some(limit), 1, &directory);
        let sockets = connections + pending_accepts + spares + rails - 1;
        assert!(sockets + 6 < limit as usize / 2, "{sockets} sockets on {rails} rails, of {limit} files");
    }
}

/// These members share one directory, and so its connect limits, as the processes of a node do.
#[test]
fn a_crowd_dials_one_peer_a_few_at_a_time() {
    let mut members = job(65);
    members[1..].iter_mut().for_each(|member| member.send(0, Lane::Small, 8));
    let connects: usize = members.iter_mut().map(Member::streams).sum();
    assert!((1..members.len() / 2).contains(&connects), "{connects} dials");
    deliver_all(&mut members);
}
