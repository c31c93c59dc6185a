use super::*;

fn is_gone(member: &Member) -> bool {
    matches!(member.seen.last(), Some(Seen::Gone(..)))
}

#[test]
fn a_death_is_reported_after_the_last_frame() {
    let mut members = connected_pair();
    (0..1000).for_each(|_| members[0].send(1, Lane::Bulk, 8));
    assert!(!members.remove(0).network.has_backlog());
    members[0].network.knock(0);
    run_until(&mut members, |members| is_gone(&members[0]));
    assert_eq!(members[0].seen, [Seen::Broken(0), Seen::Broken(0), Seen::Gone(0, 1002)]);
}

#[test]
fn a_dial_a_knock_and_a_datagram_each_find_a_death() {
    let probes: [fn(&mut Member); 3] = [
        |member| member.send(1, Lane::Small, 8),
        |member| member.network.knock(1),
        |member| member.network.send_datagram(1, b"ping"),
    ];
    for probe in probes {
        let mut members = job(2);
        members.pop();
        probe(&mut members[0]);
        run_until(&mut members, |members| is_gone(&members[0]));
        assert_eq!(members[0].seen, [Seen::Gone(1, 0)]);
        assert!(!members[0].network.has_backlog());
    }
}

#[test]
fn a_listener_that_outlives_its_connections_a_little_is_found_dead() {
    let mut members = connected_pair();
    let last_to_close = members.pop().unwrap().network.listener;
    run_until(&mut members, |members| members[0].seen.len() == 2);
    members[0].network.suspect(1);
    drop(last_to_close);
    run_until(&mut members, |members| is_gone(&members[0]));
}

#[test]
fn a_paused_process_is_not_gone_and_gets_its_frames_later() {
    let mut members = job(2);
    members[0].network.knock(1);
    members[0].send(1, Lane::Small, 8);
    run_a_while(&mut members[..1]);
    // As if the dial had run out of patience.
    members[0].network.poller.set(Alarm::Dial(Route { peer: 1, lane: Lane::Small }), Duration::ZERO);
    run_until(&mut members[..1], |members| members[0].network.serial == 2);
    deliver_all(&mut members);
}

#[test]
fn a_reset_is_a_break_and_later_frames_make_a_new_connection() {
    let mut members = connected_pair();
    members[0].network.forget(1);
    run_until(&mut members, |members| members[1].seen.len() == 2);
    members[1].send(0, Lane::Small, 8);
    run_until(&mut members, |members| members[0].frames() == 1);
    assert_eq!(members[1].seen, [Seen::Broken(0), Seen::Broken(0)]);
}

#[test]
fn forgetting_a_peer_drops_its_backlog() {
    let mut members = connected_pair();
    while !members[0].network.has_backlog() {
        members[0].send(1, Lane::Bulk, 1 << 20);
    }
    members[0].network.forget(1);
    assert!(!members[0].network.has_backlog());
}

#[test]
fn a_dial_that_gets_no_answer_is_made_again() {
    let mut members = job(2);
    // The kernel ignores whoever calls while the listener's queue is full.
    members[1].network.listener.listen(0).unwrap();
    let _in_the_way = std::net::TcpStream::connect(members[0].network.directory.address(1)).unwrap();
    members[0].send(1, Lane::Small, 8);
    run_until(&mut members[..1], |members| members[0].network.serial == 2);
    deliver_all(&mut members);
}
