//! A send and a receive as one request.

use super::{Ending, Work};
use crate::limits::SEND_BUFFER_BYTES;
use crate::{Engine, Error, Fabric, GroupId, Outcome, Request};

pub(super) struct Pair {
    group: GroupId,
    send: Option<Request>,
    receive: Option<Request>,
    /// The first error, or else the receive's outcome.
    result: Result<Outcome, Error>,
}

impl<F: Fabric> Engine<F> {
    /// Takes over a send and a receive of `group`. The new request ends when both have, with the receive's outcome.
    /// If the send fails, the receive is withdrawn. If the receive fails, the send goes on from a copy, unless the
    /// process has buffered all that it may.
    pub fn pair(&mut self, group: GroupId, send: Option<Request>, receive: Option<Request>) -> Request {
        self.begin(group, Work::Pair(Pair { group, send, receive, result: Ok(Outcome::Done) }))
    }

    /// Completes a send whose paired receive has failed, if there is room for a copy. Its receiver may be waiting to be
    /// told of the error.
    #[cold]
    pub fn stop_waiting_for(&mut self, group: GroupId, send: Option<Request>) {
        if self.host.buffered_bytes <= SEND_BUFFER_BYTES {
            self.buffer_sends(group, send.as_slice());
        }
    }
}

impl Pair {
    pub fn parts(&self) -> [Option<Request>; 2] {
        [self.send, self.receive]
    }

    pub fn advance<F: Fabric>(&mut self, engine: &mut Engine<F>) -> Ending {
        if let Some(Err(error)) = collect(engine, &mut self.send) {
            self.receive.inspect(|&receive| engine.cancel(receive));
            self.result = self.result.clone().and(Err(error));
        }
        if let Some(received) = collect(engine, &mut self.receive) {
            if received.is_err() {
                engine.stop_waiting_for(self.group, self.send);
                collect(engine, &mut self.send);
            }
            self.result = self.result.clone().and(received);
        }
        (self.parts() == [None; 2]).then(|| self.result.clone())
    }
}

fn collect<F: Fabric>(engine: &mut Engine<F>, part: &mut Option<Request>) -> Ending {
    engine.take((*part)?).inspect(|_| *part = None)
}
