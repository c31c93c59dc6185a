//! Socket options that the safe wrappers lack.

use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// Makes a UDP socket bound to `ip` keep the ICMP errors that its datagrams cause, each with the address that
/// was unreachable, to be read with `MSG_ERRQUEUE`.
pub fn queue_icmp_errors(socket: impl AsFd, ip: IpAddr) -> io::Result<()> {
    let (level, option) = match ip {
        IpAddr::V4(_) => (libc::SOL_IP, libc::IP_RECVERR),
        IpAddr::V6(_) => (libc::SOL_IPV6, libc::IPV6_RECVERR),
    };
    let on: libc::c_int = 1;
    let (value, bytes) = ((&raw const on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel only reads `bytes` bytes at `value`.
    match unsafe { libc::setsockopt(socket.as_fd().as_raw_fd(), level, option, value, bytes) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The user at the other end of a Unix socket.
///
/// rustix's `socket_peercred` will not do. A peer in another PID namespace has the process id 0, which its type cannot
/// hold, and the result then reads as an error with the number 0.
pub fn peer_user(socket: impl AsFd) -> io::Result<u32> {
    let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let (value, mut bytes) = ((&raw mut peer).cast(), size_of::<libc::ucred>() as libc::socklen_t);
    let socket = socket.as_fd().as_raw_fd();
    // SAFETY: the descriptor is open, and the kernel writes at most `bytes` bytes at `value`.
    match unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, value, &mut bytes) } {
        0 => Ok(peer.uid),
        _ => Err(io::Error::last_os_error()),
    }
}

/// When the datagram last read reached this machine, by the wall clock. The kernel notes that only once it has been asked.
pub fn last_arrival(socket: impl AsFd) -> Option<Duration> {
    /// `SIOCGSTAMPNS_OLD`, which on 64 bits is the only one.
    const REQUEST: libc::Ioctl = 0x8907;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the descriptor is open, and the kernel writes at most one `timespec` at the pointer.
    let status = unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), REQUEST, &raw mut time) };
    (status == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// Whether the other end of a local stream socket has yet to read something that was sent to it.
pub fn has_unread_output(socket: impl AsFd) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one integer.
    unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) == 0 && bytes > 0 }
}
