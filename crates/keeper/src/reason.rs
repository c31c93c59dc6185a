//! Why a pass has ended.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use serde::{Deserialize, Serialize};
use shoal::Communicator;
use shoal::progress::ending::SURVIVOR_STATUS;
use signal_hook::consts::{SIGABRT, SIGKILL};

use crate::{Result, sharing};

/// Ranks see different things. Of these, a later one is likelier to be the cause of an earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// The pass was ended by another rank.
    Echo = 1,
    /// The model has asked to start again.
    Purpose,
    /// A call of the model's or the keeper's has met a fault.
    Fault,
    /// That was a silence or a broken link, which may pass.
    Outage,
    /// The model could not join its job.
    FailedStart,
    /// The model has aborted, or has failed to finalize.
    Abort,
    /// The model has exited without finalizing.
    Exit,
    /// The keeper has found that the job cannot go on.
    Refusal,
    /// A keeper is lost.
    Loss,
    /// The model was killed by SIGKILL.
    Kill,
    /// It has died of another signal.
    Crash,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reason {
    pub kind: Kind,
    /// It is empty if the model has said all.
    pub text: String,
    /// What the job exits with if it ends for this.
    pub status: i32,
}

impl Reason {
    pub fn new(kind: Kind, text: impl ToString) -> Self {
        Self { kind, text: text.to_string(), status: SURVIVOR_STATUS }
    }

    /// For the model of the rank that `who` names, which has ended without finalizing.
    pub fn of_ending(who: &str, ending: ExitStatus) -> Self {
        let Some(signal) = ending.signal() else {
            let status = ending.code().unwrap_or_default();
            let text = format!("{who} exited with status {status} without calling MPI_Finalize");
            return Self { kind: Kind::Exit, text, status: status.max(SURVIVOR_STATUS) };
        };
        let name =
            signal_hook::low_level::signal_name(signal).map_or(format!("signal {signal}"), String::from);
        let kind = match signal {
            SIGKILL => Kind::Kill,
            // It comes of `abort`, a failed assertion or an uncaught exception. A restart could hide that.
            SIGABRT if crate::restarts().is_some() => Kind::Abort,
            _ => Kind::Crash,
        };
        Self { kind, text: format!("{who} was killed by {name}"), status: 128 + signal }
    }

    /// Whether it is the model's own will, or the keeper's, that the job ends.
    pub fn is_final(&self) -> bool {
        matches!(self.kind, Kind::Abort | Kind::Exit | Kind::Refusal)
    }

    /// Makes it final.
    pub fn given_up(self, why: &str) -> Self {
        Self { text: format!("{why}: {}", self.text), ..self }
    }
}

impl From<crate::Error> for Reason {
    fn from(error: crate::Error) -> Self {
        let kind = match &error {
            crate::Error::Call(shoal::Error::Failure(failure)) if shoal::link::is_fault(failure) => {
                match failure.kind {
                    _ if failure.was_slow_to_find() => Kind::Outage,
                    shoal::FailureKind::Revoked => Kind::Echo,
                    _ => Kind::Fault,
                }
            }
            _ => Kind::Refusal,
        };
        Self::new(kind, error)
    }
}

/// Keeps the likelier cause in `reason`.
pub fn note(reason: &mut Option<Reason>, other: Reason) {
    if reason.as_ref().is_none_or(|it| it.kind < other.kind) {
        *reason = Some(other);
    }
}

/// Gives all keepers the likeliest cause that any knows, and the greatest of each of the `facts`. All of them call it.
pub fn share(comm: &Communicator, cause: &mut Option<Reason>, facts: &mut [u64]) -> Result {
    *cause = sharing::heaviest(comm, cause.as_ref().map(|it| (it.kind as u8, it)), facts)?;
    Ok(())
}
