//! Listening on a port that no other user shares, and that a stranger's flood cannot block.
//!
//! **Sharing.** Connections linger on their port for a minute, so the first listener is bound with `SO_REUSEADDR`. That
//! also lets it share the port with any user's sockets that came earlier, and those could take its callers. So a *twin*
//! is then bound with `SO_REUSEPORT` alone. Linux refuses that if a socket on the port is another user's, unless it only
//! lingers. Nobody else can come later, since the first listens.
//!
//! **Floods.** Anybody can fill a listener's queue. So the twin listens too, for *signed* connects only:
//! those whose packets carry a signature made with the job's secret (RFC 2385). The kernel checks that before
//! it queues anything. Signing makes a connection slow, so it is for a caller whose plain connects have
//! failed.

use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};

use crate::directory::Secret;

/// Lets a later listener of the same user have the port while this socket's connections linger on it.
pub(super) fn allow_successors(socket: &Socket) -> io::Result<()> {
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(true)
}

/// Has `listener`, which is bound with `SO_REUSEADDR`, listen, and binds `twin` to the same port. Fails with `AddrInUse`
/// if another user has a socket there.
pub(super) fn claim(listener: &Socket, twin: &Socket) -> io::Result<()> {
    listen(listener)?;
    bind_beside(listener, twin)
}

pub(super) fn bind_beside(listener: &Socket, twin: &Socket) -> io::Result<()> {
    listener.set_reuse_port(true)?;
    twin.set_reuse_port(true)?;
    if let Ok(Some(device)) = listener.device() {
        twin.bind_device(Some(&device))?;
    }
    twin.bind(&listener.local_addr()?)
}

fn listen(socket: &Socket) -> io::Result<()> {
    // The kernel cuts this down to its own limit.
    socket.listen(i32::MAX)?;
    // The kernel's acknowledgement of a caller's first words then rides with the answer. Listening resets this.
    let _ = socket.set_tcp_quickack(false);
    Ok(())
}

/// Has the twins of a listener listen too. The first takes the signed connects, and the others share the
/// plain ones with the listener. Where the kernel has no signatures, no connect is signed.
pub(super) fn open_twins(twins: &[&Socket], secret: &Secret) -> io::Result<()> {
    for twin in twins {
        listen(twin)?;
        allow_successors(twin)?;
    }
    let address = twins[0].local_addr()?.as_socket().ok_or(io::ErrorKind::Unsupported)?;
    if shoal_os::socket::steer_callers(twins[0], &steering(twins.len() as u32)).is_ok() {
        let _ = sign(twins[0], address, secret);
    }
    Ok(())
}

/// Resets every connection that waits at a listener or its twins. It needs no descriptor.
pub(super) fn turn_away(listener: &Socket, twins: &[&Socket], secret: &Secret) -> io::Result<()> {
    let address = twins[0].local_addr()?;
    // The first twin then keeps others off the port while nobody listens.
    twins[0].set_reuse_address(false)?;
    for socket in [listener].iter().chain(twins) {
        let _ = socket.shutdown(Shutdown::Read);
    }
    // The listener has lost its port if the system chose that.
    // `InvalidInput` says that it has not. To listen without it would take some other port.
    if let Err(error) = listener.bind(&address)
        && error.kind() != io::ErrorKind::InvalidInput
    {
        return Err(error);
    }
    listen(listener)?;
    open_twins(twins, secret)
}

/// Has a socket sign its packets, and take only signed ones, for any peer of the family of `address`.
pub(super) fn sign(socket: &Socket, address: SocketAddr, secret: &Secret) -> io::Result<()> {
    shoal_os::socket::sign_packets(socket, address.is_ipv6(), &secret.mac("TCP signature", &[]))
}

/// For a blocking listener: its twin, which takes the signed connects. Fails with `AddrInUse` if it shares
/// its port with another user, or with a program that does not allow successors.
pub fn twin_of(listener: &TcpListener, secret: &Secret) -> io::Result<TcpListener> {
    let twin = Socket::new(Domain::for_address(listener.local_addr()?), Type::STREAM, None)?;
    claim(&SockRef::from(listener), &twin)?;
    open_twins(&[&twin], secret)?;
    Ok(twin.into())
}

/// Makes a signed connect to such a twin, and waits for it.
pub fn connect_signed(address: SocketAddr, secret: &Secret, timeout: Duration) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    sign(&socket, address, secret)?;
    socket.connect_timeout(&address.into(), timeout)?;
    Ok(socket.into())
}

/// Classic BPF that gives the place of the listener for a packet: 1 if it is signed, and otherwise any of the `plain`
/// others. Linux writes a signature as the first option.
fn steering(plain: u32) -> [[u32; 4]; 12] {
    const LOAD_BYTE: u32 = 0x30;
    const LOAD_WORD: u32 = 0x20;
    const LOAD_WORD_AFTER_INDEX: u32 = 0x40;
    const SET_INDEX: u32 = 0x01;
    const SET_INDEX_TO_IPV4_LENGTH: u32 = 0xb1;
    const JUMP_IF_EQUAL: u32 = 0x15;
    const JUMP_IF_AT_LEAST: u32 = 0x35;
    const MODULO: u32 = 0x94;
    const ADD: u32 = 0x04;
    const RETURN: u32 = 0x06;
    const RETURN_VALUE: u32 = 0x16;
    /// Offsets that stand for the IP header, and for a random number.
    const IP: u32 = -0x10_0000i32 as u32;
    const RANDOM: u32 = (-0x1000i32 + 56) as u32;
    const IPV6_VERSION: u32 = 0x60;
    const IPV6_HEADER_BYTES: u32 = 40;
    const TCP_HEADER_BYTES: u32 = 20;
    const SIGNATURE_OPTION: u32 = u32::from_be_bytes([1, 1, 19, 18]);
    [
        [SET_INDEX, 0, 0, IPV6_HEADER_BYTES],
        [LOAD_BYTE, 0, 0, IP],
        [JUMP_IF_AT_LEAST, 1, 0, IPV6_VERSION],
        [SET_INDEX_TO_IPV4_LENGTH, 0, 0, IP],
        [LOAD_WORD_AFTER_INDEX, 0, 0, IP + TCP_HEADER_BYTES],
        [JUMP_IF_EQUAL, 0, 1, SIGNATURE_OPTION],
        [RETURN, 0, 0, 1],
        [LOAD_WORD, 0, 0, RANDOM],
        [MODULO, 0, 0, plain],
        [JUMP_IF_EQUAL, 1, 0, 0],
        [ADD, 0, 0, 1],
        [RETURN_VALUE, 0, 0, 0],
    ]
}
