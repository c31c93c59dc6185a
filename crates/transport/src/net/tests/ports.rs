//! Who else can be on a process's port, and what waits there.

use std::io::Read;
use std::net::{IpAddr, SocketAddr, TcpStream};

use rustix::process::Uid;
use socket2::{Domain, Socket, Type};

use super::*;
use crate::channel::limits::LINK_TIMEOUT;

/// A port that no other test uses.
fn own_ip() -> IpAddr {
    let [a, b, c, _] = getrandom::u32().unwrap().to_ne_bytes();
    Ipv4Addr::new(127, 1 + a % 254, b, c).into()
}

/// A socket that offers to share its port in every way. Only root can give it to another user. Otherwise it leaves out the
/// offer that Linux honours only within a user.
fn strangers_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    let is_anothers = rustix::fs::fchown(&socket, Some(Uid::from_raw(65_533)), None).is_ok();
    socket.set_reuse_port(is_anothers)?;
    socket.bind(&address.into()).map(|()| socket)
}

fn bind_at(address: SocketAddr) -> io::Result<Vec<Endpoint>> {
    Endpoint::bind_each(&[address.ip().into()], Some(address.port()..=address.port()), &Default::default())
}

#[test]
fn a_port_on_which_another_user_has_a_socket_is_not_used() {
    let stranger = strangers_socket((own_ip(), 0).into()).unwrap();
    let address = stranger.local_addr().unwrap().as_socket().unwrap();
    assert_eq!(bind_at(address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
}

#[test]
fn nor_can_another_user_join_it_later() {
    let members = job(1);
    assert!(strangers_socket(members[0].directory.address(0)).is_err());
}

#[test]
fn the_next_job_gets_a_port_on_which_connections_linger() {
    let mut members = job(2);
    let address = members[1].directory.address(1);
    members[0].send(1, Lane::Small, 8);
    deliver_all(&mut members);
    run_a_while(&mut members);
    // The listener's end closes first, and so it is the one that lingers.
    members.pop();
    members.pop();
    bind_at(address).unwrap();
}

#[test]
fn a_peer_gets_past_a_queue_that_strangers_keep_full() {
    let mut members = job(2);
    members[1].network.channels.parts().0.inner.listener.socket().unwrap().listen(0).unwrap();
    let _in_the_way = TcpStream::connect(members[0].directory.address(1)).unwrap();
    members[0].send(1, Lane::Small, 8);
    let start = Instant::now();
    run_until(&mut members[..1], |_| {
        std::thread::sleep(A_WHILE / 30);
        start.elapsed() > LINK_TIMEOUT + 2 * A_WHILE
    });
    deliver_all(&mut members);
}

#[test]
fn a_signed_dial_with_another_secret_gets_no_answer() {
    let members = job(1);
    let connect = |secret: &Secret, patience| {
        listeners::connect_signed(members[0].directory.address(0), secret, patience)
    };
    assert_eq!(connect(&Secret::random().unwrap(), A_WHILE).unwrap_err().kind(), io::ErrorKind::TimedOut);
    connect(&members[0].secret, HANG).unwrap();
}

#[test]
fn callers_that_are_turned_away_are_reset_and_the_port_stays_ours() {
    use crate::link::Link;

    let mut members = job(2);
    let (address, secret) = (members[1].directory.address(1), members[1].secret.clone());
    for _ in 0..2 {
        let callers = [TcpStream::connect(address), listeners::connect_signed(address, &secret, HANG)];
        std::thread::sleep(A_WHILE / 10);
        members[1].network.channels.parts().0.turn_away().unwrap();
        for caller in callers {
            // One whose handshake was still under way hears of it only when it writes.
            let mut caller = caller.unwrap();
            caller.set_read_timeout(Some(HANG)).unwrap();
            let outcome = io::Write::write(&mut caller, b"x").and_then(|_| caller.read(&mut [0]));
            assert!(!outcome.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock));
        }
    }
    assert!(strangers_socket(address).is_err());
    members[0].send(1, Lane::Small, 8);
    deliver_all(&mut members);
}

#[test]
fn short_queues_are_made_up_for_by_more_of_them() {
    assert_eq!([4096, 128].map(|length| accept_queues(length, 32_768, 512)), [Ok(1), Ok(16)]);
    assert_eq!(accept_queues(128, 8, 2), Ok(1));
    assert_eq!(accept_queues(16, 32_768, 512), Err(2048));
}
