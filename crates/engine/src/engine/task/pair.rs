//! A send and a receive as one request.

use std::time::Duration;

use shoal_wire::{CommId, Fabric};

use super::{Ending, Work};
use crate::base::limits::{OVERDRAFT_DELAY, OVERDRAFTS, SEND_BUFFER_BYTES};
use crate::base::{Error, Outcome, Request};
use crate::engine::Engine;

pub(crate) struct Pair {
    comm: CommId,
    send: Option<Request>,
    receive: Option<Request>,
    /// The first error, or else the receive's outcome.
    result: Result<Outcome, Error>,
    receive_failed_at: Option<Duration>,
}

impl<F: Fabric> Engine<F> {
    /// Takes over a send and a receive of `comm`. The new request ends when both have, with the receive's outcome. If
    /// the send fails, the receive is withdrawn. If the receive fails, the send goes on from a copy, since its receiver
    /// may be waiting to be told of the error. Only [so many](OVERDRAFTS) copies are kept.
    pub fn pair(&mut self, comm: CommId, send: Option<Request>, receive: Option<Request>) -> Request {
        let pair = Pair { comm, send, receive, result: Ok(Outcome::Done), receive_failed_at: None };
        self.begin(comm, Work::Pair(pair))
    }

    /// Takes over the send of a caller that has kept both halves of a [pair](Self::pair), and whose receive has failed.
    #[cold]
    pub fn rest_of_pair(&mut self, comm: CommId, send: Request) -> Request {
        self.worker.read_clock();
        let (result, receive_failed_at) = (Ok(Outcome::Done), Some(self.worker.clock));
        self.begin(
            comm,
            Work::Pair(Pair { comm, send: Some(send), receive: None, result, receive_failed_at }),
        )
    }

    /// Whether a request is a [pair](Self::pair) that has not ended.
    pub fn is_pending_pair(&self, request: Request) -> bool {
        let task = self.tasks.get(&request.index);
        task.is_some_and(|task| task.request == request && matches!(task.work, Work::Pair(_)))
    }
}

impl Pair {
    pub fn parts(&self) -> [Option<Request>; 2] {
        [self.send, self.receive]
    }

    pub fn advance<F: Fabric>(&mut self, engine: &mut Engine<F>) -> Ending {
        if let Some(Err(error)) = collect(engine, &mut self.send) {
            self.receive.inspect(|&receive| engine.cancel(receive));
            self.result = Outcome::of_pair(self.result.clone(), Err(error));
        }
        if let Some(received) = collect(engine, &mut self.receive) {
            self.receive_failed_at = received.is_err().then_some(engine.worker.clock);
            self.result = Outcome::of_pair(self.result.clone(), received);
        }
        if let Some(failed_at) = self.receive_failed_at
            && (engine.worker.buffered_bytes <= SEND_BUFFER_BYTES
                || engine.worker.clock >= failed_at + OVERDRAFT_DELAY
                    && engine.worker.overdrafts < OVERDRAFTS)
        {
            engine.buffer_sends(self.comm, self.send.as_slice());
            collect(engine, &mut self.send);
        }
        (self.parts() == [None; 2]).then(|| self.result.clone())
    }
}

fn collect<F: Fabric>(engine: &mut Engine<F>, part: &mut Option<Request>) -> Ending {
    engine.take((*part)?).inspect(|_| *part = None)
}
