//! Ending receives that will get no message.

use shoal_plan::Rank;

use super::{Incoming, Pattern};
use crate::error::Failure;
use crate::host::Host;
use crate::roster::Roster;
use crate::{Fabric, Outcome, Request};

impl<M: Clone> Incoming<M> {
    /// It is faster if the `pattern` is given.
    pub fn cancel<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        request: Request,
        pattern: Option<Pattern>,
    ) {
        if self.posted.withdraw(request, pattern) {
            host.requests.complete(request, Ok(Outcome::Cancelled));
        }
    }

    /// Ends the unmatched receives that `affects` picks.
    pub fn fail_posted<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        failure: Failure,
        affects: impl Fn(Request, Pattern) -> bool,
    ) {
        self.posted.retain(|posted| {
            let affected = affects(posted.request, posted.pattern);
            if affected {
                host.requests.complete(
                    posted.request,
                    Err(roster.message_error(host, failure, &posted.pattern.describe())),
                );
            }
            !affected
        });
    }

    /// Gives up on a sender. Its whole messages before the first gap can still be received.
    pub fn fail_sender<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        source: Rank,
        failure: Failure,
    ) {
        self.fail_posted(host, roster, failure, |_, pattern| pattern.source == Some(source));
        self.holders.remove(source);
        self.retracted.retain(|key| key.0 != source);
        let mut gap = self.turn(source);
        if let Some(mut transfers) = self.transfers.remove(&source) {
            gap = transfers.first_number().map_or(gap, |number| number.min(gap));
            let call = Pattern { source: Some(source), tag: None }.describe();
            transfers.fail(host, |host| roster.message_error(host, failure, &call));
        }
        let offers = self.unexpected.all_from(source).filter(|(_, early)| !early.is_whole());
        gap = offers.map(|(key, _)| key.1).fold(gap, u64::min);
        let lost: Vec<_> =
            self.unexpected.all_from(source).map(|(key, _)| key).filter(|key| key.1 >= gap).collect();
        for key in lost {
            let early = self.unexpected.take(key);
            self.unexpected.release(host, early);
        }
    }

    /// Ends every receive, and drops every message.
    pub fn fail<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &Roster, failure: Failure) {
        self.fail_posted(host, roster, failure, |_, _| true);
        for source in self.transfers.keys().copied().collect::<Vec<_>>() {
            self.fail_sender(host, roster, source, failure);
        }
        std::mem::replace(self, Self::new(roster.size())).unexpected.discard(host);
    }
}
