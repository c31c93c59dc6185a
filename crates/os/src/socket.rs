//! Socket options that the safe wrappers lack.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// How much has been written to a TCP socket from the first byte that its peer has not acknowledged.
pub fn unacknowledged_bytes(socket: impl AsFd) -> io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open, and the kernel writes one `int` at the pointer.
    match unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } {
        0 => Ok(bytes as usize),
        _ => Err(io::Error::last_os_error()),
    }
}

/// What the kernel knows of a TCP connection.
pub struct TcpState {
    /// If no packet is in flight: how long ago the peer last acknowledged anything. With bytes to send, that means that its
    /// window is shut.
    pub idle: Option<Duration>,
    /// How many packets have been sent again.
    pub resent_packets: u32,
    /// How many of those the peer had not had. Zero before Linux 4.19, which does not tell.
    pub lost_packets: u32,
    /// The shortest round trip of the last minutes, if one has been timed.
    pub round_trip: Option<Duration>,
    /// The running average of its round trips, or zero.
    pub average_round_trip: Duration,
}

/// `None` if the socket has failed.
pub fn tcp_state(socket: impl AsFd) -> Option<TcpState> {
    /// The places of `tcpi_unacked`, `tcpi_last_ack_recv`, `tcpi_rtt`, `tcpi_total_retrans`, `tcpi_min_rtt` and `tcpi_dsack_dups` among the
    /// 32-bit words of `struct tcp_info`.
    const IN_FLIGHT: usize = 6;
    const LAST_ACK_MS: usize = 14;
    const AVERAGE_ROUND_TRIP_US: usize = 17;
    const RESENT: usize = 25;
    const ROUND_TRIP_US: usize = 37;
    const DUPLICATES: usize = 54;
    let mut info = [0u32; DUPLICATES + 1];
    let (socket, mut bytes) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel writes at most `bytes` bytes at the pointer.
    let status = unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &raw mut bytes)
    };
    (status == 0).then(|| TcpState {
        idle: (info[IN_FLIGHT] == 0).then(|| Duration::from_millis(info[LAST_ACK_MS].into())),
        resent_packets: info[RESENT],
        lost_packets: if bytes as usize == size_of_val(&info) {
            info[RESENT].saturating_sub(info[DUPLICATES])
        } else {
            0
        },
        average_round_trip: Duration::from_micros(info[AVERAGE_ROUND_TRIP_US].into()),
        round_trip: (1..u32::MAX)
            .contains(&info[ROUND_TRIP_US])
            .then(|| Duration::from_micros(info[ROUND_TRIP_US].into())),
    })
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

/// Lowers a TCP socket's least retransmission timeout from 200 ms. It needs Linux 6.15, and at least two clock ticks.
pub fn set_least_retransmission_timeout(socket: impl AsFd, timeout: std::time::Duration) -> io::Result<()> {
    const TCP_RTO_MIN_US: i32 = 45;
    set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, timeout.as_micros() as i32)
}

/// Has a TCP socket that is bound to port zero take its port only when it connects, as an unbound one does.
pub fn choose_port_on_connect(socket: impl AsFd) -> io::Result<()> {
    set_option(socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1i32)
}

/// Has a TCP socket sign its packets with `key` (RFC 2385), and drop those that are not so signed, whoever its peer is.
pub fn sign_packets(socket: impl AsFd, is_ipv6: bool, key: &[u8; 16]) -> io::Result<()> {
    /// `struct tcp_md5sig`.
    #[repr(C)]
    struct Signature {
        family: u16,
        address: [u8; 126],
        flags: u8,
        prefix_bits: u8,
        key_bytes: u16,
        device: i32,
        key: [u8; 80],
    }
    const HAS_PREFIX: u8 = 1;
    let signature = Signature {
        family: if is_ipv6 { libc::AF_INET6 } else { libc::AF_INET } as u16,
        address: [0; 126],
        flags: HAS_PREFIX,
        prefix_bits: 0,
        key_bytes: key.len() as u16,
        device: 0,
        key: std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)),
    };
    set_option(socket, libc::IPPROTO_TCP, libc::TCP_MD5SIG_EXT, signature)
}

/// Has a program of classic BPF choose among the listeners that share a port, by the order in which they began to listen.
/// Each instruction is its code, its two jumps and its constant.
pub fn steer_callers(listener: impl AsFd, program: &[[u32; 4]]) -> io::Result<()> {
    attach(listener, libc::SO_ATTACH_REUSEPORT_CBPF, program)
}

/// Has the kernel drop every message to a datagram or packet socket that lacks the words of `tag` at `offset`. For a local socket
/// it does that in the sender's system call, so nothing of the message is ever queued, nor are the files that it carries.
pub fn require_tag(socket: impl AsFd, offset: u32, tag: &[u8]) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    let mut program = Vec::new();
    for (offset, &word) in (offset..).step_by(4).zip(tag.as_chunks().0) {
        program.push([BPF_LD | BPF_W | BPF_ABS, 0, 0, offset]);
        program.push([BPF_JMP | BPF_JEQ, 1, 0, u32::from_be_bytes(word)]);
        program.push([BPF_RET, 0, 0, 0]);
    }
    program.push([BPF_RET, 0, 0, u32::MAX]);
    attach(socket, libc::SO_ATTACH_FILTER, &program)
}

fn attach(socket: impl AsFd, option: libc::c_int, program: &[[u32; 4]]) -> io::Result<()> {
    let instruction = |&[code, jt, jf, k]: &[u32; 4]| libc::sock_filter {
        code: code as u16,
        jt: jt as u8,
        jf: jf as u8,
        k,
    };
    let mut instructions: Vec<_> = program.iter().map(instruction).collect();
    // A `sock_fprog`, whose padding after the length is zero here. valgrind reports it otherwise.
    const _: () =
        assert!(cfg!(target_endian = "little") && size_of::<libc::sock_fprog>() == size_of::<[usize; 2]>());
    let program = [instructions.len(), instructions.as_mut_ptr().expose_provenance()];
    set_option(socket, libc::SOL_SOCKET, option, program)
}

fn set_option<T>(socket: impl AsFd, level: libc::c_int, option: libc::c_int, value: T) -> io::Result<()> {
    let (value, bytes) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel only reads: `bytes` bytes at `value`, and what they point to.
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
