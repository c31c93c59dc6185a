//! How a [`Newcomer`] reaches a sponsor, and how that answers. Either packet may be lost, so the newcomer repeats its own.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use shoal_engine::{Admission, Agent, Newcomer};
use shoal_os::descriptor::await_input;

use super::NodeControl;
use super::limits::{APPLICATION_PERIOD, APPLICATION_SILENCE, PACKET_BYTES};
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
}

/// Applies to each of `sponsors` in turn, which are nodes with their agents' addresses, and again to the last that answered.
///
/// The result is [`Admission::Pending`] only at the deadline. It is `None` if all were tried and none has answered for a while.
pub fn apply(
    arrival: &Arrival,
    sponsors: &[(usize, SocketAddr)],
    secret: &Secret,
    ports: Option<std::ops::RangeInclusive<u16>>,
    deadline: Instant,
) -> io::Result<Option<Admission>> {
    let (keys, nonce) = (Keys::of_job(secret), getrandom::u64()?.to_le_bytes());
    // The agent's own socket must keep what the job sends it meanwhile.
    let bind = |port| super::packets::bind(&arrival.node.interfaces[0], port, 0, &keys);
    let socket = UdpSocket::from(search_ports(ports, bind)?);
    let (processes, name) = (arrival.ports.len(), arrival.node.name.clone());
    let newcomer = Newcomer { nonce, processes, name, address: arrival.encode() };
    let application = encode(&Application { newcomer, reply_to: socket.local_addr()? });

    let (mut last, mut answered_at, mut unanswered) = (None, Instant::now(), 0);
    let mut buffer = vec![0; PACKET_BYTES];
    for next in sponsors.iter().cycle().take_while(|_| Instant::now() < deadline) {
        if unanswered >= sponsors.len() && answered_at.elapsed() >= APPLICATION_SILENCE {
            return Ok(None);
        }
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
                Some(Answer { admission: Admission::Pending, .. }) => {
                    (last, answered_at, unanswered) =
                        (sponsors.iter().find(|it| it.0 == from), Instant::now(), 0);
                }
                Some(answer) => return Ok(Some(answer.admission)),
                None => {}
            }
        }
    }
    Ok(last.map(|_| Admission::Pending))
}

impl NodeControl {
    pub(super) fn answer_application(&self, agent: &mut Agent, bytes: &[u8]) {
        let Ok(Application { newcomer, reply_to }) = postcard::from_bytes(bytes) else { return };
        let nonce = newcomer.nonce;
        if let Some(admission) = agent.sponsor(newcomer) {
            self.answer(Kind::Application, reply_to, &encode(&Answer { nonce, admission }));
        }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).expect("plain data can be encoded")
}
