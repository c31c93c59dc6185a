//! Waking a process of this node, in a way that it can wait for together with its sockets.
//!
//! A doorbell is a datagram socket in the abstract namespace. It leaves nothing behind, and one descriptor
//! rings all the others. Its name comes from the job's secret, so no stranger can take it first.
//!
//! Any user can write to such a socket, and attach a file that takes an hour to close. So the kernel drops whatever lacks
//! the doorbell's secret tag. Each has its own, since a stranger may take a dead process's name and be sent that one.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::OnceLock;

use rustix::io::Errno;
use rustix::net::{self, SendFlags, SocketAddrUnix};
use shoal_os::descriptor::Checked;
use shoal_os::private_socket;

use super::node_memory::Local;
use crate::directory::{MacTag, Secret};

pub struct Doorbell {
    socket: Checked<UnixDatagram>,
    secret: Secret,
    node: usize,
    /// The names and tags of those that have been rung, which take far longer to work out than to ring.
    known: Vec<OnceLock<[MacTag; 2]>>,
    own: (SocketAddrUnix, MacTag),
}

impl Doorbell {
    pub fn new(secret: Secret, node: usize, me: Local, locals: usize) -> io::Result<Self> {
        let (socket, [name, tag]) = (UnixDatagram::unbound()?, name_and_tag(&secret, node, me));
        private_socket::bind(&socket, &name, &tag)?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            socket: Checked::new(socket),
            secret,
            node,
            known: vec![OnceLock::new(); locals],
            own: (private_socket::address(&name), tag),
        })
    }

    /// Makes the doorbell of `sleeper` readable, if that process still exists.
    #[cold]
    pub fn ring(&self, sleeper: Local) {
        let [name, tag] = self.known[sleeper].get_or_init(|| name_and_tag(&self.secret, self.node, sleeper));
        self.ring_at(&private_socket::address(name), tag);
    }

    /// Rings this very doorbell. It does not allocate, since a signal handler may be the caller.
    pub fn ring_own(&self) {
        self.ring_at(&self.own.0, &self.own.1);
    }

    fn ring_at(&self, address: &SocketAddrUnix, tag: &MacTag) {
        let ring_by = |socket: &UnixDatagram| net::sendto(socket, tag, SendFlags::DONTWAIT, address);
        // Unanswered rings count against the socket that sent them. If a fresh one would block too, it is the
        // sleeper's queue that is full, which wakes it just as well.
        if self.socket.get().ok().is_none_or(|socket| ring_by(socket) == Err(Errno::AGAIN)) {
            let _ = UnixDatagram::unbound().map(|fresh| ring_by(&fresh));
        }
    }

    /// Takes one ring off the queue. Any others only end the next sleep early.
    pub fn answer(&self) {
        let _ = self.socket.get().map(|socket| socket.recv(&mut []));
    }
}

impl AsFd for Doorbell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.unchecked()
    }
}

fn name_and_tag(secret: &Secret, node: usize, local: Local) -> [MacTag; 2] {
    ["doorbell", "doorbell's tag"]
        .map(|purpose| secret.mac(purpose, &[&node.to_le_bytes(), &local.to_le_bytes()]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_from_a_stranger_who_knows_the_name_is_queued() {
        let secret = Secret::random().unwrap();
        let doorbell = Doorbell::new(secret.clone(), 0, 0, 1).unwrap();
        let name = net::getsockname(&doorbell).unwrap();
        // The last is what it would learn by taking the name of a dead neighbour.
        for bytes in [&[][..], b"x", &[0; 16], &name_and_tag(&secret, 0, 1)[1]] {
            net::sendto(UnixDatagram::unbound().unwrap(), bytes, SendFlags::DONTWAIT, &name).unwrap();
            assert!(doorbell.socket.get().unwrap().recv(&mut []).is_err());
        }
        doorbell.ring(0);
        assert!(doorbell.socket.get().unwrap().recv(&mut []).is_ok());
    }
}
