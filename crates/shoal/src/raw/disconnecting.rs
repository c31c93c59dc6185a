//! Waiting until all of a communicator's messages have gone as far as they can.
//!
//! A rank cannot tell by itself whether a receive's message is on its way or will never be sent. So the ranks add up the
//! frames that they have sent and received, in rounds. If one round finds as many sent as the round before found received,
//! none was under way in between (Mattern's four counters, 1987). What is left then has no match, and never will.

use shoal_engine::Traffic;

use super::comm::sum_in_place;
use super::{Action, Comm, Result};
use crate::diagnose::recorder::CallKind;

impl Comm {
    /// A collective that returns once every send and receive that has a match is complete, detached or not.
    pub fn finish_messages(&self) -> Result<()> {
        let mut received_before = None;
        loop {
            // A sum alone need not take in any frame.
            self.runtime.poll(|_| ());
            let Traffic { is_unfinished, sent, received } =
                self.runtime
                    .lock_engine()
                    .wait(self.comm, CallKind::Nothing, |engine| engine.traffic(self.comm));
            let [unfinished, sent, received] = self.add_up([is_unfinished.into(), sent, received])?;
            if unfinished == 0 || received_before.replace(received) == Some(sent) {
                return Ok(());
            }
        }
    }

    /// Sums the counts over all members, of both groups if there are two.
    fn add_up(&self, mut counts: [u64; 3]) -> Result<[u64; 3]> {
        let (call, operator) = sum_in_place(counts.len());
        shoal_os::scope(|scope| {
            let output = Some(scope.borrow_mut(&mut counts));
            self.run(Action::Collective { call, input: None, output, operator: Some(operator) })
        })?;
        Ok(counts)
    }
}
