//! What the supervisor and a proxy tell each other.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Read, Write};
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_plan::{Node, Rank};

use super::Program;
use super::ledger::Process;

/// Keys and values of the PMI store.
pub type Pairs = Vec<(String, String)>;

/// The first message to a proxy.
#[derive(Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub programs: Vec<Program>,
    /// The name of the PMI store, and what it holds at first.
    pub store: (String, Pairs),
    /// The number of ranks in the whole job.
    pub size: usize,
    /// Whether any of them is on another machine.
    pub has_other_machines: bool,
    /// Whether the job's rank 0 may have something on its standard input, which spares lack.
    pub may_have_input: bool,
    /// The first rank that starts as such a spare.
    pub first_spare: Rank,
    pub may_respawn: bool,
    /// The ranks to start.
    pub ranks: Vec<(Rank, Node)>,
    /// The names of their nodes.
    pub names: BTreeMap<Node, String>,
    pub bindings: BTreeMap<Rank, crate::binding::Processors>,
}

/// Any later message to a proxy. The end of the stream orders it to kill everything at once.
#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// Every rank is at the barrier, and these were put since the last.
    Release(Pairs),
    SignalRank(Rank, i32),
    /// Signals every process of these nodes that the proxy has.
    SignalNodes(Vec<Node>, i32),
    /// Signals every process that descends from it, unless the signal's sender has done so.
    SignalAll(i32),
    /// Signals every rank, and none of their helpers, such as filters of their output.
    SignalRanks(i32),
    /// Kills the process that has called `MPI_Init`, and the rank's outermost wrapper only if that is stopped.
    KillProgram(Rank),
    /// Kills a rank if it is still there, and starts it again.
    Restart(Rank),
    /// Starts a new spare in the place of a rank that has ended.
    Respawn(Rank),
    /// All output before the oldest [`Report::WantsReceipt`] has been written, or else the job's is not whole.
    Receipt {
        is_whole: bool,
    },
    /// Kills any rank that is still there, waits for what the ranks have left running, and leaves.
    Finish(Pace),
    /// The user wants the job over, so it is not to wait until other machines have heard of deaths here.
    StopAnnouncing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    Patient,
    /// The job is being ended by force.
    Hasty,
}

/// A message from a proxy.
#[derive(Debug, Serialize, Deserialize)]
pub enum Report {
    /// Whole lines, a piece of a long one, or the rest of a stream that has ended.
    Output(Rank, Stream, #[serde(with = "serde_bytes")] Vec<u8>),
    WantsReceipt,
    /// The first of its ranks is at the barrier.
    Waiting,
    /// All its ranks are at the barrier, and have put these.
    Arrived(Pairs),
    Stopped {
        rank: Rank,
        has_finalized: bool,
    },
    Continued(Rank),
    /// Whether it now has a stopped rank under `shoal suspend-timeouts`. Only changes are reported.
    Suspension(bool),
    Ended(Rank, Ending),
    Said(Rank, Statement),
    Restarted(Rank),
    /// One of its ranks is starting up with another MPI library.
    OtherLibrary,
    /// A line for the user.
    Warning(String),
    /// The job cannot go on, for this reason and with this exit status.
    Trouble(String, u8),
    /// The proxy is about to kill the process of this name, which a rank has left running, and any others.
    Leftover(String),
    /// A signal has ended something that a rank has left behind.
    OrphanKilled {
        signal: i32,
        is_filter: bool,
    },
    /// Its last message.
    Farewell,
}

/// What a rank has said that bears on the job's status.
#[derive(Debug, Serialize, Deserialize)]
pub enum Statement {
    /// It has this number in the job.
    Joined(Process),
    /// It is ending with this status before `MPI_Finalize`, and has a wrapper.
    Crashing(u8),
    /// As an idle spare, it has ignored a request to end.
    IgnoredRequest,
    /// The job has gone on without it.
    Withdrew,
    /// It has finalized with success, in a job that did without these.
    Finished(Vec<Range<Process>>),
    /// The job has lost these, in whatever way.
    Failed(Vec<Range<Process>>),
    /// The job has left these out.
    LeftOut(Vec<Range<Process>>),
    /// The program has recovered from the loss of these.
    Recovered(Vec<Range<Process>>),
    /// `MPI_Finalize` has returned an error to it, though the job had not left it out.
    FailedFinalize,
    /// Its start-up is over.
    Started,
    /// It has since become a keeper, whose model has yet to start.
    Keeping,
    Aborted {
        code: i32,
        /// Given only by the rank that has begun the abort, and only if it was sure to be a member.
        recovered: Option<Vec<Range<Process>>>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stream {
    Output,
    Errors,
}

/// How a process ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Exited(u8),
    /// It exited after `MPI_Init` and without `MPI_Finalize`.
    Unfinalized(u8),
    /// It ended with this status after `MPI_Finalize`, but its wrapper exited with 0.
    Hidden(u8),
    Killed(i32),
}

impl Ending {
    /// `None` for a process that has only stopped or continued.
    pub fn of(status: rustix::process::WaitStatus) -> Option<Self> {
        let exited = status.exit_status().map(|code| Self::Exited(code as u8));
        exited.or(status.terminating_signal().map(Self::Killed))
    }

    /// A rank that has finalized and exited has had the chance to explain itself.
    pub fn is_crash(self) -> bool {
        !matches!(self, Self::Exited(_))
    }

    /// As a shell would give it, except that not finalizing is never a success.
    pub fn status(self) -> u8 {
        match self {
            Self::Exited(status) | Self::Hidden(status) => status,
            Self::Unfinalized(status) => status.max(1),
            Self::Killed(signal) => 128 + signal as u8,
        }
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Exited(status) => write!(formatter, "exited with status {status}"),
            Self::Unfinalized(status) => {
                write!(formatter, "exited with status {status} without calling MPI_Finalize")
            }
            Self::Hidden(status) => write!(formatter, "ended with status {status}, which its wrapper hid"),
            Self::Killed(signal) => match signal_hook::low_level::signal_name(signal) {
                Some(name) => write!(formatter, "was killed by {name}"),
                None => write!(formatter, "was killed by signal {signal}"),
            },
        }
    }
}

pub fn send(mut stream: impl Write, message: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_allocvec(message).map_err(io::Error::other)?;
    stream.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())
}

/// Reads one message and no more, so that the stream stays readable if another follows.
pub fn receive<T: DeserializeOwned>(mut stream: impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut body = vec![0; u32::from_le_bytes(length) as usize];
    stream.read_exact(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}
