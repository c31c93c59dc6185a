use super::*;
use crate::emulation::Stream;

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
    run_until::<Tcp>(&mut [], |_| members[1].rings());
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
    let mut members = job_on(65, None, Arc::clone, |tcp| tcp);
    members[1..].iter_mut().for_each(|member| member.send(0, Lane::Small, 8));
    let connects: usize = members.iter_mut().map(Member::streams).sum();
    assert!((1..members.len() / 2).contains(&connects), "{connects} dials");
    deliver_all(&mut members);
}
