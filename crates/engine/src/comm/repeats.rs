//! Telling which call a program repeats after an error for want of a quorum.
//!
//! A repeat says only what kind of call it is. That is enough if just one of that kind has failed, and the program has
//! collected its error. Otherwise the call might get another's result, or meet another's votes. So that kind of call is
//! refused on that communicator from then on.

use shoal_agent::control::Purpose;

use crate::base::{Error, ErrorKind, Request, Requests};

/// What one communicator knows of the program's agrees, shrinks and rebuilds.
#[derive(Default)]
pub(crate) struct Repeats {
    /// The program's latest call of each kind.
    latest: Vec<(Purpose, Request)>,
    refused: Vec<Purpose>,
}

impl Repeats {
    /// Whether the program may make a call of this kind now.
    pub fn admit(&mut self, purpose: Purpose, requests: &Requests) -> bool {
        if self.latest.iter().any(|&(kind, call)| kind == purpose && has_no_quorum(requests, call)) {
            self.refuse(purpose);
        }
        !self.refused.contains(&purpose)
    }

    pub fn note_call(&mut self, purpose: Purpose, request: Request) {
        self.latest.retain(|&(kind, _)| kind != purpose);
        self.latest.push((purpose, request));
    }

    /// Takes the kinds of the calls that fail together.
    pub fn note_failures(&mut self, purposes: impl Iterator<Item = Purpose>) {
        let mut seen = Vec::new();
        for purpose in purposes {
            if seen.contains(&purpose) { self.refuse(purpose) } else { seen.push(purpose) }
        }
    }

    fn refuse(&mut self, purpose: Purpose) {
        if !self.refused.contains(&purpose) {
            self.refused.push(purpose);
        }
    }
}

/// Whether a call has failed for want of a quorum, and its error has yet to be collected.
pub(crate) fn has_no_quorum(requests: &Requests, call: Request) -> bool {
    matches!(requests.peek(call), Some(Err(error)) if error.kind == ErrorKind::NoQuorum)
}

pub(crate) fn out_of_step(purpose: Purpose) -> Error {
    let reason = "several calls of one kind were open on this group when it had no quorum, so their repeats cannot be \
                  told apart; go on with a new group";
    Error::new(ErrorKind::Mismatch, purpose.name(), reason)
}
