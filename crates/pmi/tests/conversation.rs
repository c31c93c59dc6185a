//! The client against the server, and against launchers that misbehave.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::{Duration, Instant};

use shoal_pmi::pmi1::{Action, Client, Server};
use shoal_pmi::{Bootstrap, Error};

fn patient() -> Instant {
    Instant::now() + Duration::from_secs(60)
}

/// Serves one rank, a byte at a time each way, until it hangs up or does what a barrier should not survive.
fn serve(mut socket: impl Read + Write, releases: bool) -> Option<i32> {
    let (mut server, mut unread, mut byte) = (Server::new("job".into(), 1), Vec::new(), [0]);
    while socket.read(&mut byte).is_ok_and(|bytes| bytes == 1) {
        unread.push(byte[0]);
        let reply = match server.next_action(&mut unread) {
            Some(Action::Reply(line)) => line,
            Some(Action::Init) => Server::WELCOME.into(),
            Some(Action::Barrier) if releases => Server::RELEASE.into(),
            Some(Action::Finalize) if releases => Server::FAREWELL.into(),
            Some(Action::Abort(code)) => return Some(code),
            _ => continue,
        };
        reply.bytes().for_each(|byte| socket.write_all(&[byte]).unwrap());
    }
    None
}

fn session(releases: bool, deadline: Instant) -> (Client, thread::JoinHandle<Option<i32>>) {
    let (ours, theirs) = UnixStream::pair().unwrap();
    let launcher = thread::spawn(move || serve(theirs, releases));
    (Client::over(ours.into(), 0, 1, deadline).unwrap(), launcher)
}

#[test]
fn the_longest_value_comes_back_whole() {
    let (mut client, _) = session(true, patient());
    let value = "v".repeat(client.value_bytes());
    client.put("key", &value).unwrap();
    client.fence().unwrap();
    assert_eq!(client.get(0, "key").unwrap(), value);
    assert_eq!(client.get(0, "other").unwrap_err().to_string(), "the launcher refused: no such key");
}

#[test]
fn values_that_were_read_ahead_need_the_launcher_no_more() {
    let (mut client, launcher) = session(true, patient());
    let pairs = || (0..30).map(|number| (format!("node-{number}"), "v".repeat(1 + 30 * number)));
    for (key, value) in pairs().chain(["no", "other"].map(|key| (key.into(), "v".into()))) {
        client.put(&key, &value).unwrap();
    }
    client.fence().unwrap();
    client.read_ahead("node-").unwrap();
    client.abort(0);
    launcher.join().unwrap();
    pairs().for_each(|(key, value)| assert_eq!(client.get(0, &key).unwrap(), value));
    assert!(matches!(client.get(0, "other"), Err(Error::Gone)));
}

#[test]
fn an_abort_carries_its_code() {
    let (mut client, launcher) = session(true, patient());
    client.abort(7);
    assert_eq!(launcher.join().unwrap(), Some(7));
}

#[test]
fn a_silent_launcher_holds_up_neither_a_barrier_nor_finalize() {
    let (mut client, _) = session(false, Instant::now() + Duration::from_secs(2));
    assert!(matches!(client.fence(), Err(Error::Late)));
    Box::new(client).finalize();
}

#[test]
fn a_dead_launcher_is_an_error() {
    let (ours, _) = UnixStream::pair().unwrap();
    assert!(matches!(Client::over(ours.into(), 0, 1, patient()), Err(Error::Gone)));
}

#[test]
fn a_listening_launcher_assigns_rank_and_size() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        let greeting = BufReader::new(&socket).lines().next().unwrap().unwrap();
        assert_eq!(greeting, "cmd=initack pmiid=3");
        socket.write_all(b"cmd=initack\ncmd=set size=5\ncmd=set rank=4\ncmd=set debug=0\n").unwrap();
        serve(socket, true)
    });
    let client = Client::connect(&address, 3, patient()).unwrap();
    assert_eq!((client.rank(), client.size()), (4, 5));
}

#[test]
fn rubbish_and_endless_lines_are_not_requests() {
    let mut server = Server::new("job".into(), 1);
    for rubbish in [b"cmd=put key=k\n".to_vec(), b"\xff\x00\n".to_vec(), vec![b'x'; 5000]] {
        assert!(matches!(server.next_action(&mut rubbish.clone()), Some(Action::Unknown(_))));
    }
}

#[test]
fn a_rank_or_a_size_that_cannot_be_right_is_refused() {
    for (rank, size) in [(0, 0), (2, 2), (0, 99_999_999_999_999), (0, usize::MAX)] {
        let (ours, theirs) = UnixStream::pair().unwrap();
        thread::spawn(|| serve(theirs, true));
        let outcome = Client::over(ours.into(), rank, size, patient());
        assert!(matches!(outcome, Err(Error::Misplaced(..))), "{outcome:?}");
    }
}
