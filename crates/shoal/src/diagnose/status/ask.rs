//! Putting many questions to a job, any of whose nodes and processes may be unable to answer.

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::time::Instant;
use std::{io, thread};

use shoal_plan::{Node, Rank};

use super::limits::{ANSWER_QUEUE_BYTES, OPEN_QUESTIONS, QUESTION_PERIOD, RETRY_PAUSE, ROUND_TIMEOUT, TRIES};
use super::{Answer, ControlMessage, Query, Question, open_answer, sign_question};
use crate::control::{Keys, PACKET_BYTES};
use crate::directory::{Directory, Secret};

/// A question, and whose agent it goes to.
pub type Inquiry = (Node, Question);

/// The asking end.
pub struct Asker<'a> {
    directory: &'a Directory,
    keys: Keys,
    socket: UdpSocket,
    reply_to: SocketAddr,
    /// How many inquiries earlier rounds have made, so that their late answers are told apart.
    asked: u64,
    /// How many inquiries each node has had since the last rest, and when that ended.
    burdens: HashMap<Node, u32>,
    rested_at: Instant,
}

/// An inquiry that is under way.
struct Attempt {
    tries: u32,
    retry_at: Instant,
}

impl<'a> Asker<'a> {
    /// It asks from the address of `node` if it can. `key` is the owner's.
    pub fn new(directory: &'a Directory, node: Node, key: &Secret) -> io::Result<Self> {
        // That node may be in a container, with a network of its own.
        let nodes = directory.nodes();
        let addresses: Vec<_> =
            nodes[node..].iter().chain(nodes).map(|node| SocketAddr::new(node.ip(), 0)).collect();
        let socket = UdpSocket::bind(&addresses[..]).map_err(|cause| {
            io::Error::other(format!("cannot reach the job's network from here: {cause}"))
        })?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, ANSWER_QUEUE_BYTES)?;
        socket.set_read_timeout(Some(RETRY_PAUSE / 4))?;
        Ok(Self {
            directory,
            keys: Keys::of_owner(key),
            reply_to: socket.local_addr()?,
            socket,
            asked: 0,
            burdens: HashMap::new(),
            rested_at: Instant::now(),
        })
    }

    /// Waits until no node has been asked faster than the budget for control packets allows.
    pub fn rest(&mut self) {
        let most = self.burdens.drain().map(|(_, inquiries)| inquiries).max().unwrap_or(0);
        thread::sleep((most * QUESTION_PERIOD).saturating_sub(self.rested_at.elapsed()));
        self.rested_at = Instant::now();
    }

    /// Like [`ask`](Self::ask), for questions to single ranks.
    pub fn query(&mut self, queries: impl IntoIterator<Item = (Rank, Query)>) -> Vec<Option<Answer>> {
        let inquiry = |(rank, query)| (self.directory.node_of(rank), Question::For(rank, query));
        self.ask(&queries.into_iter().map(inquiry).collect::<Vec<_>>())
    }

    /// The answer to each inquiry, if there was one.
    pub fn ask(&mut self, inquiries: &[Inquiry]) -> Vec<Option<Answer>> {
        self.ask_until(inquiries, false)
    }

    /// The first answer to any of them.
    pub fn ask_any(&mut self, inquiries: &[Inquiry]) -> Option<Answer> {
        self.ask_until(inquiries, true).into_iter().flatten().next()
    }

    fn ask_until(&mut self, inquiries: &[Inquiry], is_one_enough: bool) -> Vec<Option<Answer>> {
        let mut answers = vec![None; inquiries.len()];
        let (mut unasked, mut open) = (0..inquiries.len(), HashMap::new());
        let (deadline, mut buffer) = (Instant::now() + ROUND_TIMEOUT, vec![0; PACKET_BYTES]);
        while let now = Instant::now()
            && now < deadline
        {
            // A question that is being tried again gives up its place, so that the silent do not hold up the
            // rest.
            let fresh = open.values().filter(|attempt: &&Attempt| attempt.tries == 1).count();
            let next = unasked.by_ref().take(OPEN_QUESTIONS - fresh);
            open.extend(next.map(|index| (index, Attempt { tries: 0, retry_at: now })));
            open.retain(|&index, attempt| {
                now < attempt.retry_at || self.send(index, inquiries[index].clone(), attempt)
            });
            if open.is_empty() && unasked.is_empty() {
                break;
            }
            if let Some((index, answer)) = self.receive(&mut buffer)
                && open.remove(&index).is_some()
            {
                answers[index] = Some(answer);
                if is_one_enough {
                    break;
                }
            }
        }
        for &(node, _) in inquiries {
            *self.burdens.entry(node).or_default() += 1;
        }
        self.asked += inquiries.len() as u64;
        answers
    }

    /// Asks once more. False if it is time to give up.
    fn send(&self, index: usize, (node, question): Inquiry, attempt: &mut Attempt) -> bool {
        if attempt.tries == TRIES {
            return false;
        }
        let message = ControlMessage { serial: self.asked + index as u64, reply_to: self.reply_to, question };
        let packed = sign_question(&self.keys, node, &message);
        // A datagram that cannot be sent is as good as lost.
        let _ = self.socket.send_to(&packed, self.directory.agent_address(node));
        *attempt = Attempt { tries: attempt.tries + 1, retry_at: Instant::now() + RETRY_PAUSE };
        true
    }

    fn receive(&self, buffer: &mut [u8]) -> Option<(usize, Answer)> {
        let bytes = self.socket.recv(buffer).ok()?;
        let (serial, answer) = open_answer(&self.keys, &buffer[..bytes])?;
        Some((serial.checked_sub(self.asked)? as usize, answer))
    }
}
