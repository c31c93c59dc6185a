//! Waking a process of this node, in a way that it can wait for together with its sockets.
//!
//! A doorbell is a datagram socket in the abstract namespace. It leaves nothing behind, and one descriptor
//! rings all the others. Its name comes from the job's secret, so no stranger can take it first.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use super::segment::Local;
use crate::directory::Secret;

pub struct Doorbell {
    socket: UnixDatagram,
    secret: Secret,
    node: usize,
}

impl Doorbell {
    pub fn new(secret: Secret, node: usize, me: Local) -> io::Result<Self> {
        let socket = UnixDatagram::bind_addr(&address(&secret, node, me))?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, secret, node })
    }

    /// Makes the doorbell of `sleeper` readable, if that process still exists.
    #[cold]
    pub fn ring(&self, sleeper: Local) {
        let address = address(&self.secret, self.node, sleeper);
        // Unanswered rings count against the socket that sent them. If a fresh one would block too, it is the
        // sleeper's queue that is full, which wakes it just as well.
        if self
            .socket
            .send_to_addr(&[], &address)
            .is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        {
            let _ = UnixDatagram::unbound().and_then(|fresh| {
                fresh.set_nonblocking(true)?;
                fresh.send_to_addr(&[], &address)
            });
        }
    }

    /// Takes one ring off the queue. Any others only end the next sleep early.
    pub fn answer(&self) {
        let _ = self.socket.recv(&mut []);
    }
}

impl AsFd for Doorbell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn address(secret: &Secret, node: usize, local: Local) -> SocketAddr {
    let seal = secret.seal("doorbell", &[&node.to_le_bytes(), &local.to_le_bytes()]);
    let name = format!("shoal-{:032x}", u128::from_le_bytes(seal));
    SocketAddr::from_abstract_name(name).expect("the name is short")
}
