//! How the processes of a node find one another.
//!
//! They meet at an abstract Unix socket, whose name only the job can work out. Processes that reach the same
//! socket can pass each other memory, so they *are* a node, whatever the launcher believes. Whoever binds
//! the name first is the host.
//!
//! A guest *visits*: it connects, says hello, gets an answer and hangs up. The host thus holds one
//! connection at a time, however many guests it has.

use std::io::{IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::thread;
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};
use shoal_pmi::Client;

use super::StartupError;
use super::limits::{HELLO_BYTES, HELLO_PATIENCE, RETRY_PAUSE, WAITING_GUESTS};
use super::records::{Resident, encode, open_hello, seal_hello};
use crate::directory::Secret;

/// The descriptors that a host hands out: the records and the node's memory.
const GIFTS: usize = 2;

pub enum Role {
    Host(Host),
    Guest(Guest),
}

pub struct Host {
    listener: OwnedFd,
    secret: Secret,
    deadline: Instant,
}

pub struct Guest {
    place: SocketAddrUnix,
    hello: Vec<u8>,
    deadline: Instant,
}

/// Becomes the host of the processes that give the same `label`, or is introduced to their host.
pub fn attend(secret: &Secret, label: &str, me: Resident, deadline: Instant) -> Result<Role, StartupError> {
    let name = u128::from_le_bytes(secret.seal("meeting place", &[label.as_bytes()]));
    let place = SocketAddrUnix::new_abstract_name(format!("shoal-{name:032x}").as_bytes())?;
    let guest = Guest { place, hello: seal_hello(secret, &encode(&me)), deadline };
    let listener = new_socket(SocketFlags::NONBLOCK)?;
    loop {
        match net::bind(&listener, &guest.place) {
            Ok(()) => break,
            Err(Errno::ADDRINUSE) => {}
            Err(errno) => return Err(errno.into()),
        }
        match guest.visit() {
            // The host has bound the name, and does not listen yet.
            Err(StartupError::HostGone) => thread::sleep(RETRY_PAUSE),
            outcome => return outcome.map(|_| Role::Guest(guest)),
        }
    }
    net::listen(&listener, WAITING_GUESTS)?;
    Ok(Role::Host(Host { listener, secret: secret.clone(), deadline }))
}

impl Host {
    /// Waits at a barrier, and meanwhile answers each visitor with `gifts`. Guests visit before they enter
    /// the barrier, so the result lists all of them.
    pub fn serve_through_barrier(
        &self,
        pmi: &mut Client,
        gifts: &[BorrowedFd],
    ) -> Result<Vec<Resident>, StartupError> {
        let mut guests = Vec::new();
        pmi.enter_barrier()?;
        while first_readable(&[pmi.as_fd(), self.listener.as_fd()], self.deadline)? == 1 {
            match net::accept_with(&self.listener, SocketFlags::CLOEXEC) {
                Ok(visitor) => guests.extend(self.receive(&visitor, gifts)),
                Err(Errno::AGAIN | Errno::INTR | Errno::CONNABORTED) => {}
                Err(errno) => return Err(errno.into()),
            }
        }
        pmi.leave_barrier()?;
        Ok(guests)
    }

    /// Whatever goes wrong here is the visitor's problem: a guest will call again, and a stranger is owed
    /// nothing.
    fn receive(&self, visitor: &OwnedFd, gifts: &[BorrowedFd]) -> Option<Resident> {
        check_owner(visitor).ok()?;
        first_readable(&[visitor.as_fd()], Instant::now() + HELLO_PATIENCE).ok()?;
        let mut hello = [0; HELLO_BYTES];
        let (bytes, _) = net::recv(visitor, &mut hello, RecvFlags::DONTWAIT).ok()?;
        open_hello(&self.secret, &hello[..bytes]).filter(|_| send_gifts(visitor, gifts).is_ok())
    }
}

impl Guest {
    /// Visits the host once it has the gifts.
    pub fn fetch(&self) -> Result<[OwnedFd; GIFTS], StartupError> {
        // The kernel drops descriptors that the receiver has no room for.
        self.visit()?.try_into().map_err(|_| Errno::MFILE.into())
    }

    fn visit(&self) -> Result<Vec<OwnedFd>, StartupError> {
        while Instant::now() < self.deadline {
            let socket = new_socket(SocketFlags::empty())?;
            // This bounds the wait for a place in the host's queue.
            sockopt::set_socket_timeout(&socket, Timeout::Send, Some(HELLO_PATIENCE))?;
            match net::connect(&socket, &self.place) {
                Ok(()) => check_owner(&socket)?,
                Err(Errno::AGAIN | Errno::INTR) => continue,
                Err(Errno::CONNREFUSED) => return Err(StartupError::HostGone),
                Err(errno) => return Err(errno.into()),
            }
            if net::send(&socket, &self.hello, SendFlags::NOSIGNAL).is_ok() {
                first_readable(&[socket.as_fd()], self.deadline)?;
                if let Some(gifts) = receive_gifts(&socket) {
                    return Ok(gifts);
                }
            }
            thread::sleep(RETRY_PAUSE);
        }
        Err(StartupError::Late)
    }
}

fn new_socket(flags: SocketFlags) -> Result<OwnedFd, Errno> {
    net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags | SocketFlags::CLOEXEC, None)
}

/// Abstract sockets have no permissions, so each end asks the kernel who the other is.
fn check_owner(socket: &OwnedFd) -> Result<(), StartupError> {
    let is_ours = shoal_os::socket::peer_user(socket)? == rustix::process::geteuid().as_raw();
    if is_ours { Ok(()) } else { Err(StartupError::Stranger) }
}

fn send_gifts(socket: &OwnedFd, gifts: &[BorrowedFd]) -> Result<usize, Errno> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(GIFTS))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(gifts));
    net::sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL | SendFlags::DONTWAIT)
}

/// None if the host hung up without an answer.
fn receive_gifts(socket: &OwnedFd) -> Option<Vec<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(GIFTS))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
    let answer = net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, flags).ok()?;
    (answer.bytes > 0).then(|| match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(gifts)) => gifts.collect(),
        _ => Vec::new(),
    })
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

    const ME: Resident = Resident { process: 3, port: 4, pid: 5, sample: None };

    fn new_host(secret: &Secret, label: &str) -> Host {
        match attend(secret, label, ME, Instant::now() + Duration::from_secs(60)).unwrap() {
            Role::Host(host) => host,
            Role::Guest(_) => panic!("nobody else was there"),
        }
    }

    #[test]
    fn other_labels_and_other_jobs_meet_elsewhere() {
        let (ours, theirs) = (Secret::random().unwrap(), Secret::random().unwrap());
        let _hosts = [new_host(&ours, "a"), new_host(&ours, "b"), new_host(&theirs, "a")];
    }

    #[test]
    fn only_a_hello_under_the_jobs_seal_gets_the_gifts() {
        let secret = Secret::random().unwrap();
        let (host, body) = (new_host(&secret, ""), encode(&ME));
        for (sealer, expected) in [(secret, Some(ME)), (Secret::random().unwrap(), None)] {
            let (ours, theirs) =
                net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
                    .unwrap();
            net::send(&theirs, &seal_hello(&sealer, &body), SendFlags::empty()).unwrap();
            assert_eq!(host.receive(&ours, &[ours.as_fd()]), expected);
            assert_eq!(receive_gifts(&theirs).is_some(), expected.is_some());
        }
    }
}
