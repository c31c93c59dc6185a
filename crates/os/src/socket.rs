//! Socket options that the safe wrappers lack.

use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd};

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

/// The bytes a second at which a TCP connection's latest data was acknowledged, once any has been.
pub fn delivery_rate(socket: impl AsFd) -> Option<u64> {
    /// Where `tcpi_delivery_rate` is among the words of Linux's `tcp_info`, which C libraries cut short.
    const WORD: usize = 20;
    let mut info = [0u64; WORD + 1];
    let (value, mut bytes) = (info.as_mut_ptr().cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel writes at most `bytes` bytes at `value`.
    unsafe {
        libc::getsockopt(socket.as_fd().as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, value, &raw mut bytes)
    };
    Some(info[WORD]).filter(|&rate| rate > 0)
}
