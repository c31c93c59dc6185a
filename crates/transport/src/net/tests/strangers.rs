use std::io::{Read, Write};
use std::net::TcpStream;

use zerocopy::IntoBytes;

use super::*;
use crate::channel::Path;
use crate::channel::handshake::{Claim, Hello};
use crate::channel::record::Prefix;
use crate::link::Ends;

const CLAIM: Claim = Claim { from: 0, to: 1, lane: Lane::Small, generation: 1, trial: None };

/// Connects to the second member and says something.
fn visit(members: &[Member], bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(members[1].directory.address(1)).unwrap();
    stream.write_all(bytes).unwrap();
    stream.set_nonblocking(true).unwrap();
    stream
}

/// Connects to the second member, and signs a hello for that connection.
fn connect(members: &[Member], secret: &Secret, claim: Claim) -> (TcpStream, Hello) {
    let stream = visit(members, b"");
    let ends = Ends { initiator: stream.local_addr().unwrap(), listener: stream.peer_addr().unwrap() };
    (stream, Hello::new(secret, claim, ends))
}

/// Runs until the stream is hung up on, and returns how many bytes it was told.
fn dismissal(members: &mut [Member], mut stream: TcpStream) -> usize {
    let mut told = Vec::new();
    run_until(members, |_| {
        !stream.read_to_end(&mut told).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    });
    told.len()
}

#[test]
fn garbage_and_misdirected_hellos_are_told_nothing() {
    let mut members = job(3);
    let (ours, theirs) = (members[0].secret.clone(), Secret::random().unwrap());
    for (secret, claim) in
        [(&theirs, CLAIM), (&ours, Claim { to: 2, ..CLAIM }), (&ours, Claim { from: 3, ..CLAIM })]
    {
        let (mut stream, hello) = connect(&members, secret, claim);
        stream.write_all(hello.as_bytes()).unwrap();
        assert_eq!(dismissal(&mut members, stream), 0);
    }
    let stream = visit(&members, &pattern(0, 5000));
    assert_eq!(dismissal(&mut members, stream), 0);
    members[0].send(1, Lane::Small, 8);
    deliver_all(&mut members);
}

#[test]
fn a_replayed_hello_is_told_nothing_and_changes_nothing() {
    let mut members = connected_pair();
    // It even comes from the port that it was signed for, and with its proof.
    let replay_to = |members: &[Member]| {
        let (mut stream, hello) = connect(members, &members[0].secret, CLAIM);
        let next_frame = Prefix::new(1, 0, 0, Header::bare(0, 0));
        stream
            .write_all(&[hello.as_bytes(), &hello.proof(&members[0].secret), next_frame.as_bytes()].concat())
            .unwrap();
        stream
    };
    let replay = replay_to(&members);
    assert_eq!(dismissal(&mut members, replay), 0);
    assert_eq!((members[1].frames(), members[1].streams()), (2, 2));

    // Nor once the channel has left the table.
    run_until(&mut members, |members| members[0].network.channels.wind_down(false));
    run_until(&mut members, |members| members[1].streams() == 0);
    let replay = replay_to(&members);
    assert_eq!(dismissal(&mut members, replay), 0);
    assert_eq!((members[1].frames(), &members[1].seen[..]), (2, &[][..]));
}

#[test]
fn a_relay_serves_only_members_and_only_towards_members() {
    let mut members = job(4);
    members[1].network.forget(3);
    let (ours, theirs) = (members[0].secret.clone(), Secret::random().unwrap());
    let request =
        Claim { to: 2, generation: 0, trial: Some(Path::Relay { node: 1, rails: [0; 2] }), ..CLAIM };
    let strays = [(0, 4), (0, 3), (4, 2), (3, 2)].map(|(from, to)| (&ours, Claim { from, to, ..request }));
    for (secret, claim) in strays.into_iter().chain([(&theirs, request)]) {
        let (mut stream, hello) = connect(&members, secret, claim);
        stream.write_all(hello.as_bytes()).unwrap();
        assert_eq!(dismissal(&mut members, stream), 0);
    }
    let (mut own, hello) = connect(&members, &ours, request);
    let replay = visit(&members, hello.as_bytes());
    assert_eq!(dismissal(&mut members, replay), 0);
    assert_eq!([2, 3].map(|member| members[member].network.channels.accepts().0), [0, 0]);

    own.write_all(hello.as_bytes()).unwrap();
    run_until(&mut members, |members| members[2].network.channels.accepts().0 == 1);
}

#[test]
fn a_hello_from_inside_a_tunnel_is_of_no_use_outside() {
    let mut members = job(2);
    let stream = visit(&members, Hello::new(&members[0].secret, CLAIM, Ends::AFTER_TRIAL).as_bytes());
    assert_eq!(dismissal(&mut members, stream), 0);
}

#[test]
fn a_hello_that_is_passed_on_over_another_connection_is_told_nothing() {
    let mut members = job(2);
    let (_own, hello) = connect(&members, &members[0].secret, CLAIM);
    let relay = visit(&members, hello.as_bytes());
    assert_eq!(dismissal(&mut members, relay), 0);
}

#[test]
fn a_hello_is_answered_once_and_is_no_use_without_the_proof() {
    let mut members = job(2);
    let (mut recorder, hello) = connect(&members, &members[0].secret, CLAIM);
    recorder.write_all(hello.as_bytes()).unwrap();
    run_until(&mut members, |members| members[1].streams() == 1);
    members[1].send(0, Lane::Small, 1000);
    // It would deliver a frame, and say that the other has arrived.
    recorder.write_all(Prefix::new(0, 1, 0, Header::bare_for(&[], 0, 0)).as_bytes()).unwrap();
    assert!(dismissal(&mut members, recorder) < 1000);

    let (mut replay, hello) = connect(&members, &members[0].secret, CLAIM);
    replay.write_all(hello.as_bytes()).unwrap();
    assert_eq!(dismissal(&mut members, replay), 0);
    assert_eq!((members[1].frames(), &members[1].seen[..]), (0, &[][..]));
    deliver_all(&mut members);
}

#[test]
fn a_trial_is_answered_once_even_if_a_later_one_has_overtaken_it() {
    let mut members = job(2);
    let answers = [2, 2, 1, 1, 3, 2].map(|generation| {
        let claim = Claim { generation, trial: Some(Path::Direct), ..CLAIM };
        let (mut stream, hello) = connect(&members, &members[0].secret, claim);
        stream.write_all(hello.as_bytes()).unwrap();
        run_until(&mut members, |_| {
            !stream.peek(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        });
        matches!(stream.peek(&mut [0]), Ok(1))
    });
    assert_eq!(answers, [true, false, true, false, true, false]);
}

#[test]
fn a_stranger_on_a_dead_peers_port_is_sent_no_frame() {
    let mut members = job(2);
    members.pop();
    let squatter = std::net::TcpListener::bind(members[0].directory.address(1)).unwrap();
    members[0].send(1, Lane::Small, 1000);
    let (stream, _) = squatter.accept().unwrap();
    run_a_while(&mut members);
    members[0].network.forget(1);
    assert!(dismissal(&mut members, stream) < 1000);
}

#[test]
fn a_stranger_on_a_dead_peers_port_is_not_believed() {
    let mut members = job(2);
    members.pop();
    let squatter = std::net::TcpListener::bind(members[0].directory.address(1)).unwrap();
    members[0].send(1, Lane::Small, 8);
    let (mut stream, _) = squatter.accept().unwrap();
    stream.write_all(&[&[0; 16], Prefix::new(0, 1, 0, Header::bare(0, 0)).as_bytes()].concat()).unwrap();
    stream.set_nonblocking(true).unwrap();
    dismissal(&mut members, stream);
    assert_eq!(members[0].frames(), 0);
    assert!(!members[0].network.close(Instant::now(), None));
}

#[test]
fn silent_visitors_are_capped_lock_nobody_out_and_are_dropped_in_the_end() {
    let mut members = job(2);
    members[1].set_caps(64);
    let mut flood: Vec<_> = (0..50).map(|_| visit(&members, b"sh")).collect();
    members[0].send(1, Lane::Small, 8);
    flood.extend((0..50).map(|_| visit(&members, b"")));
    deliver_all(&mut members);
    run_until(&mut members, |members| members[1].network.channels.accepts().0 > 100);
    assert_eq!(members[1].network.channels.accepts().1, Caps::within(Some(64), 2, 2).pending_accepts);
    dismissal(&mut members, flood.pop().unwrap());
}
