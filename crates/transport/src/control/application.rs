//! How a [`Newcomer`] reaches a sponsor, and how that answers. Either packet may be lost, so the newcomer repeats its own.

use std::collections::HashSet;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use shoal_agent::{Admission, Agent, Newcomer};
use shoal_os::descriptor::await_input;

use super::NodeControl;
use super::limits::{APPLICATION_PERIOD, APPLICATION_SILENCE, APPLICATION_SUSPICION, PACKET_BYTES};
use super::packets::{Keys, Kind, OWNER};
use crate::directory::{Arrival, Secret};
use crate::tcp::endpoint::search_ports;

#[derive(Serialize, Deserialize)]
struct Application {
    newcomer: Newcomer,
    reply_to: SocketAddr,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    nonce: [u8; 8],
    admission: Admission,
    /// A job holds no votes while its timeouts are suspended.
    is_suspended: bool,
}

/// What has come of an application.
pub enum Reception {
    /// It is [`Admission::Pending`] only at the deadline.
    Answered(Admission),
    /// The port of every sponsor is closed.
    Ended,
    /// No sponsor answers, though some may be there.
    Silence,
}

/// Applies to each of `sponsors` in turn, which are nodes with their agents' addresses, and again to the last that answered.
///
/// A process that `is_respawned` knows that the job ran a moment ago, so it takes silence for an outage until the deadline.
pub fn apply(
    arrival: &Arrival,
    sponsors: &[(usize, SocketAddr)],
    secret: &Secret,
    ports: Option<std::ops::RangeInclusive<u16>>,
    mut deadline: Instant,
    is_respawned: bool,
    on_suspension: impl FnOnce(),
) -> io::Result<Reception> {
    let mut on_suspension = Some(on_suspension);
    let (keys, nonce) = (Keys::of_job(secret), getrandom::u64()?.to_le_bytes());
    // The agent's own socket must keep what the job sends it meanwhile.
    let bind = |port| super::packets::bind(&arrival.node.interfaces[0], port, 0, &keys);
    let socket = UdpSocket::from(search_ports(ports, bind)?);
    let (processes, name) = (arrival.ports.len(), arrival.node.name.clone());
    let newcomer = Newcomer { nonce, processes, name, address: arrival.encode() };
    let application = encode(&Application { newcomer, reply_to: socket.local_addr()? });
    let own_ports = [&arrival.ports[..], &[arrival.node.agent_port, socket.local_addr()?.port()]].concat();
    let is_own =
        |address: SocketAddr| address.ip() == arrival.node.ip() && own_ports.contains(&address.port());

    let (mut last, mut answered_at, mut unanswered) = (None, Instant::now(), 0);
    let (mut buffer, mut ended) = (vec![0; PACKET_BYTES], HashSet::new());
    for next in sponsors.iter().cycle() {
        if Instant::now() >= deadline {
            break;
        } else if ended.len() == sponsors.len() {
            return Ok(Reception::Ended);
        } else if ended.contains(next) {
            // A host limits its refusals, so none is wasted.
            continue;
        }
        if !is_respawned && unanswered >= sponsors.len() && answered_at.elapsed() >= APPLICATION_SILENCE {
            return Ok(Reception::Silence);
        }
        let probe =
            (answered_at.elapsed() >= APPLICATION_SUSPICION).then(|| knock(arrival, next.1).ok()).flatten();
        unanswered += 1;
        for &(node, address) in last.filter(|&last| last != next).into_iter().chain([next]) {
            // A datagram that cannot be sent is as good as lost.
            let _ = socket.send_to(&keys.pack(Kind::Application, OWNER, node, &application), address);
        }
        let until = Instant::now() + APPLICATION_PERIOD;
        while let Some(left) = until.checked_duration_since(Instant::now()) {
            await_input([socket.as_fd()], 1, Some(left));
            let bytes = socket.recv(&mut buffer).unwrap_or(0);
            let Some((Kind::Application, from, answer)) = keys.unpack(OWNER, &buffer[..bytes]) else {
                continue;
            };
            match postcard::from_bytes::<Answer>(answer).ok().filter(|answer| answer.nonce == nonce) {
                Some(Answer { admission: Admission::Pending, is_suspended, .. }) => {
                    if is_suspended {
                        if let Some(say_so) = on_suspension.take() {
                            say_so();
                        }
                        deadline = deadline.max(Instant::now() + APPLICATION_SILENCE);
                    }
                    (last, answered_at, unanswered) =
                        (sponsors.iter().find(|it| it.0 == from), Instant::now(), 0);
                }
                Some(answer) => {
                    return Ok(Reception::Answered(answer.admission));
                }
                None => {}
            }
        }
        let error = probe.and_then(|probe| probe.take_error().ok()?);
        if error.is_some_and(|error| error.kind() == io::ErrorKind::ConnectionRefused) || is_own(next.1) {
            ended.insert(next);
        }
    }
    Ok(last.map_or(Reception::Silence, |_| Reception::Answered(Admission::Pending)))
}

/// Sends an empty datagram. The socket gets an error if the sponsor's host says that its port is closed.
fn knock(arrival: &Arrival, sponsor: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((arrival.node.ip(), 0))?;
    socket.connect(sponsor).and_then(|()| socket.send(&[]))?;
    Ok(socket)
}

impl NodeControl {
    pub(super) fn answer_application(&self, agent: &mut Agent, bytes: &[u8]) {
        let Ok(Application { newcomer, reply_to }) = postcard::from_bytes(bytes) else { return };
        let nonce = newcomer.nonce;
        if let Some(admission) = agent.sponsor(newcomer) {
            self.answer(
                Kind::Application,
                reply_to,
                &encode(&Answer { nonce, admission, is_suspended: !self.suspension().is_zero() }),
            );
        }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).expect("plain data can be encoded")
}
