//! Handing a node's agent to `shoal run`, or else to a [node monitor](super::node_monitor), which speaks for
//! the node once all its processes have ended.
//!
//! The launcher's ranks inherit one socket. On it each node leader sends the job's secret, the modex and the
//! node's control files.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt::{self, Timeout};
use rustix::net::{AddressFamily, SendFlags, SocketFlags, SocketType, socketpair};
use rustix::process::Pid;
use serde::{Deserialize, Serialize};
use shoal_wire::hash;

use super::descriptors::{receive_with_files, send_with_files};
use super::limits::{HANDOVER_BYTES, HANDOVER_TIME};
use super::records::encode;
use super::terms::build_name;
use super::{JobOverview, node_monitor};
use crate::control::{AgentSetup, ControlFiles, NodeControl};
use crate::directory::{SECRET_BYTES, Secret};
use crate::emulation::EmulatedNetwork;
use crate::init::settings::Settings;

#[derive(Serialize, Deserialize)]
struct Handover {
    /// A hash of the build's name. A launcher of another build might misread the node's files, and so must
    /// not speak for it.
    build: u64,
    secret: [u8; SECRET_BYTES],
    spares: usize,
    timeouts: bool,
    outage_deadline: Duration,
}

/// The launcher's end of the socket, and the end that its ranks must find in `SHOAL_HANDOVER`.
pub fn sockets() -> io::Result<(OwnedFd, OwnedFd)> {
    let (ours, theirs) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_timeout(&theirs, Timeout::Send, Some(HANDOVER_TIME))?;
    sockopt::set_socket_passcred(&ours, true)?;
    Ok((ours, theirs))
}

/// If this fails, as when a wrapper has closed the socket, the death of the whole node will look like silence.
pub(super) fn send(
    socket: RawFd,
    settings: &Settings,
    secret: &Secret,
    modex: BorrowedFd,
    control: &ControlFiles,
) -> io::Result<()> {
    let socket = shoal_os::launch::inherited(socket)?;
    // The number may have become that of one of the program's own files.
    if sockopt::socket_domain(&socket)? != AddressFamily::UNIX
        || sockopt::socket_type(&socket)? != SocketType::SEQPACKET
    {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    let handover = Handover {
        build: hash(build_name()),
        secret: *secret.expose(),
        spares: settings.spares,
        timeouts: settings.timeouts,
        outage_deadline: settings.outage_deadline,
    };
    let files = [&[modex][..], &control.descriptors()].concat();
    Ok(send_with_files(&socket, &encode(&handover), &files, SendFlags::empty())?)
}

/// The message of a node whose library is of another build.
pub struct OtherBuild {
    message: Vec<u8>,
    files: Vec<OwnedFd>,
    sender: Pid,
}

impl OtherBuild {
    /// Passes the node on to a node monitor of its own build.
    pub fn pass_on(self) -> io::Result<()> {
        let (theirs, ours) = sockets()?;
        // An earlier release has no room for the sender's name beside the files.
        sockopt::set_socket_passcred(&theirs, false)?;
        let files: Vec<_> = self.files.iter().map(AsFd::as_fd).collect();
        send_with_files(&ours, &self.message, &files, SendFlags::empty())?;
        node_monitor::summon_for(self.sender, theirs)
    }
}

/// Takes one message off the launcher's end, without waiting. `None` unless it is a whole node.
pub fn receive(
    socket: impl AsFd,
    emulated_network: Option<&EmulatedNetwork>,
) -> Option<Result<NodeControl, OtherBuild>> {
    let mut message = [0; HANDOVER_BYTES];
    let (bytes, files, sender) = receive_with_files(socket, &mut message)?;
    let handover = postcard::from_bytes::<Handover>(&message[..bytes]).ok();
    let Some(Handover { secret, spares, timeouts, outage_deadline, .. }) =
        handover.filter(|handover| handover.build == hash(build_name()))
    else {
        return Some(Err(OtherBuild { message: message[..bytes].into(), files, sender: sender? }));
    };
    let [modex, control @ ..]: [OwnedFd; 1 + ControlFiles::COUNT] = files.try_into().ok()?;
    let JobOverview { directory, node, .. } = JobOverview::read(modex.into())?;
    let files = ControlFiles::open(control).ok()?;
    let (directory, secret) = (Arc::new(directory), Secret::from_bytes(secret));
    let emulated_network = emulated_network.cloned();
    Some(Ok(NodeControl::new(
        files,
        AgentSetup { directory, node, secret, spares, timeouts, outage_deadline, emulated_network },
    )))
}
