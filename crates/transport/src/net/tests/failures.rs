use super::*;
use crate::channel::limits::LINK_TIMEOUT;
use crate::emulation::Stream;

/// Resets a member's connections under its feet, as a firewall might.
fn reset(member: &mut Member) {
    for (_, stream) in member.network.channels.parts().2 {
        let Stream::Plain(socket) = stream else { panic!("it is emulated") };
        rustix::net::connect_unspec(socket.socket().unwrap()).unwrap();
    }
}

#[test]
fn the_last_frames_of_a_process_that_has_died_arrive() {
    let mut members = connected_pair();
    run_a_while(&mut members);
    (0..1000).for_each(|_| members[0].send(1, Lane::Bulk, 8));
    assert!(!members.remove(0).network.has_backlog());
    run_until(&mut members, |members| members[0].streams() == 0);
    assert_eq!((members[0].frames(), &members[0].seen[..]), (1002, &[][..]));
}

#[test]
fn a_refused_connection_is_a_broken_link_only_once_it_has_lasted() {
    let mut members = job(2);
    members.pop();
    let start = Instant::now();
    members[0].send(1, Lane::Small, 8);
    run_until(&mut members, |members| {
        std::thread::sleep(A_WHILE / 30);
        !members[0].seen.is_empty()
    });
    assert!(start.elapsed() >= LINK_TIMEOUT);
    assert_eq!(members[0].seen, [Seen::Broken(1)]);
    assert!(!members[0].network.has_backlog());
}

#[test]
fn a_paused_process_gets_its_frames_later() {
    let mut members = job(2);
    members[0].send(1, Lane::Small, 8);
    run_a_while(&mut members[..1]);
    // The connection that waits for it is then not the only one.
    reset(&mut members[0]);
    run_a_while(&mut members[..1]);
    deliver_all(&mut members);
    assert_eq!(members[1].network.channels.accepts().0, 2);
}

#[test]
fn resets_at_either_end_lose_nothing() {
    let mut members = connected_pair();
    for turn in 0..40 {
        for from in [0, 1] {
            members[from].send(1 - from, Lane::Small, 8);
            members[from].send(1 - from, Lane::Bulk, 300_000);
        }
        members[turn / 2 % 2].step();
        reset(&mut members[turn % 2]);
        members.iter_mut().for_each(Member::step);
    }
    deliver_all(&mut members);
}

#[test]
fn the_kernel_tells_a_shut_window_from_a_delivery() {
    use crate::link::{Connect, Link};

    let mut members = connected_pair();
    run_a_while(&mut members);
    let tcp = &mut members[0].network.channels.parts().0.inner;
    let mut stream = tcp.connect(1, Lane::Bulk, Connect::Plain).unwrap();
    run_until::<Tcp>(&mut [], |_| tcp.is_open(&mut stream).unwrap());
    tcp.write(&mut stream, &[io::IoSlice::new(&[0; 100])]).unwrap();
    run_until::<Tcp>(&mut [], |_| tcp.receipt(&mut stream) == Default::default());
    while tcp.write(&mut stream, &[io::IoSlice::new(&[0; 1 << 16])]).is_ok() {}
    run_until::<Tcp>(&mut [], |_| tcp.receipt(&mut stream).zero_window_age.is_some_and(|age| age < A_WHILE));
}

#[test]
fn a_dial_that_gets_no_answer_is_made_again() {
    let mut members = job(2);
    // The kernel ignores whoever calls while the listener's queue is full.
    members[1].network.channels.parts().0.inner.listener.socket().unwrap().listen(0).unwrap();
    let _in_the_way = std::net::TcpStream::connect(members[0].directory.address(1)).unwrap();
    members[0].send(1, Lane::Small, 8);
    run_until(&mut members[..1], |members| members[0].streams() == 2);
    deliver_all(&mut members);
}
