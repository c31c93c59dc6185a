//! Socket options that the safe wrappers lack.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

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

/// How much has been written to a TCP socket from the first byte that its peer has not acknowledged.
pub fn unacknowledged_bytes(socket: impl AsFd) -> io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open, and the kernel writes one `int` at the pointer.
    match unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } {
        0 => Ok(bytes as usize),
        _ => Err(io::Error::last_os_error()),
    }
}

/// For a TCP socket with bytes to send: if none is in flight, so that the peer's window must be shut, how long ago the
/// peer last acknowledged anything.
pub fn zero_window_age(socket: impl AsFd) -> Option<Duration> {
    /// The places of `tcpi_unacked` and `tcpi_last_ack_recv` among the 32-bit words of `struct tcp_info`.
    const IN_FLIGHT: usize = 6;
    const LAST_ACK_MS: usize = 14;
    let mut info = [0u32; LAST_ACK_MS + 1];
    let (socket, mut bytes) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel writes at most `bytes` bytes at the pointer.
    let status = unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &raw mut bytes)
    };
    (status == 0 && info[IN_FLIGHT] == 0).then(|| Duration::from_millis(info[LAST_ACK_MS].into()))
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

/// Limits how often a TCP socket repeats its SYN.
pub fn limit_syn_retries(socket: impl AsFd, retries: u8) -> io::Result<()> {
    set_option(socket, libc::IPPROTO_TCP, libc::TCP_SYNCNT, retries.into())
}

/// Has a TCP socket that is bound to port zero take its port only when it connects, as an unbound one does.
pub fn choose_port_on_connect(socket: impl AsFd) -> io::Result<()> {
    set_option(socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)
}

fn set_option(
    socket: impl AsFd,
    level: libc::c_int,
    option: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let (value, bytes) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel only reads `bytes` bytes at `value`.
    match unsafe { libc::setsockopt(socket.as_fd().as_raw_fd(), level, option, value, bytes) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Whether the other end of a local stream socket has yet to read something that was sent to it.
pub fn has_unread_output(socket: impl AsFd) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one integer.
    unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) == 0 && bytes > 0 }
}
