//! How the processes of a node find one another.
//!
//! They meet at an abstract Unix socket, whose name only the job can work out. Processes that reach the same
//! socket can pass each other memory, so they *are* a node, whatever the launcher believes. Whoever binds the
//! name first is the node leader.
//!
//! A follower *visits*: it makes a socket pair, says hello into one end, passes the other to the node leader,
//! gets an answer and hangs up. The node leader thus holds one line at a time, however many followers it has.
//!
//! Any user can reach an abstract socket, and could fill its queue or send it a file that takes an hour to
//! close. So it is a datagram socket, on which the kernel drops whatever lacks a secret tag. Answers have a
//! tag too, since a stranger may take the name of a node leader that has died.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Instant;
use std::{fs, io, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use shoal_os::private_socket;
use shoal_pmi::Bootstrap;
use shoal_wire::Process;

use super::StartupError;
use super::descriptors::{receive_with_files, send_with_files};
use super::limits::{HELLO_BYTES, KNOCK_TIMEOUT, PASSED_FILES, RETRY_PAUSE};
use super::records::{Resident, encode, open_hello, sign_hello};
use crate::directory::{MacTag, Secret};

pub enum Role {
    NodeLeader(NodeLeader),
    /// With its node leader.
    Follower(Follower, Process),
}

pub struct NodeLeader {
    me: Process,
    listener: OwnedFd,
    secret: Secret,
    pub deadline: Instant,
}

pub struct Follower {
    place: SocketAddrUnix,
    knock_tag: MacTag,
    answer_tag: MacTag,
    hello: Vec<u8>,
    deadline: Instant,
}

/// Becomes the node leader of the processes that give the same `label`, or is introduced to their leader.
pub fn attend(secret: &Secret, label: &str, me: Resident, deadline: Instant) -> Result<Role, StartupError> {
    let scope = scope();
    let [name, knock_tag] =
        ["meeting place", "knock"].map(|purpose| secret.mac(purpose, &[label.as_bytes(), &scope]));
    let place = private_socket::address(&name);
    let hello = sign_hello(secret, &encode(&me));
    let follower = Follower { place, knock_tag, answer_tag: answer_tag(secret), hello, deadline };
    let listener = datagram_socket()?;
    match private_socket::bind(&listener, &name, &knock_tag) {
        Ok(()) => {
            Ok(Role::NodeLeader(NodeLeader { me: me.process, listener, secret: secret.clone(), deadline }))
        }
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
            follower.visit().map(|(leader, _)| Role::Follower(follower, leader))
        }
        Err(error) => Err(error.into()),
    }
}

/// This kernel and this network namespace. Without them a stranger could read the name on one machine, and take it on another.
fn scope() -> Vec<u8> {
    let boot = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let namespace = fs::read_link("/proc/self/ns/net").unwrap_or_default();
    [&boot, namespace.as_os_str().as_encoded_bytes()].concat()
}

fn answer_tag(secret: &Secret) -> MacTag {
    secret.mac("host's answer", &[])
}

impl NodeLeader {
    /// Waits at a barrier, and meanwhile answers each visitor with `gifts`. Followers visit before they enter
    /// the barrier, so the result lists all of them.
    pub fn serve_through_barrier(
        &self,
        pmi: &mut dyn Bootstrap,
        gifts: &[BorrowedFd],
    ) -> Result<Vec<Resident>, StartupError> {
        let mut followers = Vec::new();
        pmi.enter_fence()?;
        while first_readable(&[pmi.as_fd(), self.listener.as_fd()], self.deadline)? == 1 {
            if let Some((_, lines, _)) = receive_with_files(&self.listener, &mut [0]) {
                // The kernel drops descriptors that the receiver has no room for.
                followers.extend(self.receive(lines.first().ok_or(Errno::MFILE)?, gifts));
            }
        }
        pmi.leave_fence()?;
        Ok(followers)
    }

    /// Whatever goes wrong here is the visitor's problem: it will call again.
    fn receive(&self, connection: &OwnedFd, gifts: &[BorrowedFd]) -> Option<Resident> {
        let mut hello = [0; HELLO_BYTES];
        let (bytes, _) = net::recv(connection, &mut hello, RecvFlags::DONTWAIT).ok()?;
        let follower = open_hello(&self.secret, &hello[..bytes])?;
        let answer = [&answer_tag(&self.secret)[..], &self.me.to_le_bytes()].concat();
        send_with_files(connection, &answer, gifts, SendFlags::DONTWAIT).ok().map(|()| follower)
    }
}

impl Follower {
    /// Visits the node leader once it has the gifts.
    pub fn fetch(&self) -> Result<[OwnedFd; PASSED_FILES], StartupError> {
        // The kernel drops descriptors that the receiver has no room for.
        self.visit()?.1.try_into().map_err(|_| Errno::MFILE.into())
    }

    fn visit(&self) -> Result<(Process, Vec<OwnedFd>), StartupError> {
        while Instant::now() < self.deadline {
            match self.knock() {
                Ok(line) => {
                    first_readable(&[line.as_fd()], self.deadline)?;
                    if let Some(gifts) = receive_gifts(&line) {
                        return Ok(gifts);
                    }
                    thread::sleep(RETRY_PAUSE);
                }
                Err(Errno::AGAIN | Errno::INTR) => {}
                // A user may have only so many files on their way. The node leaders need some of that to
                // answer.
                Err(Errno::TOOMANYREFS) => thread::sleep(KNOCK_TIMEOUT),
                Err(Errno::CONNREFUSED) => return Err(StartupError::LeaderGone),
                Err(errno) => return Err(errno.into()),
            }
        }
        Err(StartupError::Late)
    }

    /// Returns the line on which the answer will come.
    fn knock(&self) -> Result<OwnedFd, Errno> {
        let (ours, theirs) =
            net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        private_socket::guard(&ours, &self.answer_tag)
            .map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::INVAL))?;
        net::send(&ours, &self.hello, SendFlags::NOSIGNAL)?;
        // It has no name, so nobody can write to it.
        let socket = datagram_socket()?;
        sockopt::set_socket_timeout(&socket, Timeout::Send, Some(KNOCK_TIMEOUT))?;
        net::connect(&socket, &self.place)?;
        send_with_files(&socket, &self.knock_tag, &[theirs.as_fd()], SendFlags::empty()).map(|()| ours)
    }
}

fn datagram_socket() -> Result<OwnedFd, Errno> {
    net::socket_with(AddressFamily::UNIX, SocketType::DGRAM, SocketFlags::CLOEXEC, None)
}

/// The node leader, and the files that it passes. `None` if it hung up without an answer.
fn receive_gifts(socket: &OwnedFd) -> Option<(Process, Vec<OwnedFd>)> {
    let mut answer = [0; size_of::<MacTag>() + size_of::<Process>()];
    let (_, gifts, _) = receive_with_files(socket, &mut answer)?;
    Some((Process::from_le_bytes(*answer.last_chunk()?), gifts))
}

/// Waits until one of `sockets` has something to say, and returns the index of the first that has.
fn first_readable(sockets: &[BorrowedFd], deadline: Instant) -> Result<usize, StartupError> {
    let mut interests: Vec<_> = sockets.iter().map(|socket| PollFd::new(socket, PollFlags::IN)).collect();
    loop {
        let left = deadline.checked_duration_since(Instant::now()).ok_or(StartupError::Late)?;
        match poll(&mut interests, Timespec::try_from(left).ok().as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(errno) => return Err(errno.into()),
        }
        if let Some(index) = interests.iter().position(|interest| !interest.revents().is_empty()) {
            return Ok(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const ME: Resident =
        Resident { process: 3, port: 4, pid: 5, sample: None, program: None, provider: None };

    fn new_leader(secret: &Secret, label: &str) -> NodeLeader {
        match attend(secret, label, ME, Instant::now() + Duration::from_secs(60)).unwrap() {
            Role::NodeLeader(leader) => leader,
            Role::Follower(..) => panic!("nobody else was there"),
        }
    }

    #[test]
    fn other_labels_and_other_jobs_meet_elsewhere() {
        let (ours, theirs) = (Secret::random().unwrap(), Secret::random().unwrap());
        let _leaders = [new_leader(&ours, "a"), new_leader(&ours, "b"), new_leader(&theirs, "a")];
    }

    #[test]
    fn a_stranger_who_knows_the_name_can_queue_neither_a_call_nor_a_file() {
        let leader = new_leader(&Secret::random().unwrap(), "");
        let name = net::getsockname(&leader.listener).unwrap();
        for kind in [SocketType::DGRAM, SocketType::SEQPACKET, SocketType::STREAM] {
            let (stranger, file) =
                (net::socket(AddressFamily::UNIX, kind, None).unwrap(), datagram_socket().unwrap());
            if net::connect(&stranger, &name).is_ok() {
                send_with_files(&stranger, &[0; 32], &[file.as_fd()], SendFlags::DONTWAIT).unwrap();
            }
        }
        assert!(
            first_readable(&[leader.listener.as_fd()], Instant::now() + Duration::from_millis(50)).is_err()
        );
    }

    #[test]
    fn only_a_hello_under_the_jobs_seal_gets_the_gifts() {
        let secret = Secret::random().unwrap();
        let (leader, body) = (new_leader(&secret, ""), encode(&ME));
        for (signer, expected) in [(secret, Some(ME)), (Secret::random().unwrap(), None)] {
            let (ours, theirs) =
                net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
                    .unwrap();
            net::send(&theirs, &sign_hello(&signer, &body), SendFlags::empty()).unwrap();
            assert_eq!(leader.receive(&ours, &[ours.as_fd()]), expected);
            assert_eq!(receive_gifts(&theirs).is_some(), expected.is_some());
        }
    }
}
