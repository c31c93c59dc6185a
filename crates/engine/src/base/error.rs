//! What went wrong: as the caller is told.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;
use shoal_wire::limits::SILENCE;
use shoal_wire::{Cause, Envelope, Failure, Process};

use super::config::JobConfig;
use super::group::Group;
use super::limits::ERROR_CHARACTERS;

/// Why a request failed. Its text names the call, the cause, and the culprit's rank and node.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", account.text)]
pub struct Error {
    /// What a program can act on.
    pub kind: ErrorKind,
    /// Behind a pointer, to keep results small.
    account: Arc<Account>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Account {
    text: String,
    finding: Option<Finding>,
    received: Option<Envelope>,
}

/// An error as it is sent to another process.
#[derive(Serialize, Deserialize)]
pub(crate) struct Complaint {
    kind: ErrorKind,
    reason: String,
    finding: Option<Finding>,
}

impl Complaint {
    pub fn new(kind: ErrorKind, reason: String) -> Self {
        Self { kind, reason, finding: None }
    }

    pub fn into_error(self, call: &str) -> Error {
        let text = format!("{call} failed: {}", self.reason);
        Error { kind: self.kind, account: Arc::new(Account { text, finding: self.finding, received: None }) }
    }
}

/// The classes of [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// A member has died, fallen silent, been cut off or left.
    ProcessFailed,
    /// A member has revoked the communicator.
    Revoked,
    /// Members made different calls.
    Mismatch,
    /// A member gave a collective invalid arguments, or a freed receive too little space.
    InvalidArgument,
    /// Data was damaged on the network, or changed in the buffer of a pending send or collective.
    Damaged,
    /// A live member missed a deadline.
    Late,
    /// The others have gone on without this process.
    Evicted,
    /// This process has given up waiting for a quorum, and has failed for good.
    NoMajority,
    /// Too few nodes answer for an agree, a shrink or a rebuild. The same call may be made again.
    NoQuorum,
    /// A rebuild needs more spares than are left.
    TooFewSpares,
    /// Shrinks or rebuilds have kept everybody several times running, and a broken link has closed each communicator.
    BrokenLink,
    /// A member could not get shared memory, or read another's buffer.
    Exhausted,
    /// A one-sided call reached outside the memory that its target has attached.
    OutsideWindow,
}

impl Error {
    pub(crate) fn new(kind: ErrorKind, call: &str, reason: &str) -> Self {
        Complaint::new(kind, reason.to_owned()).into_error(call)
    }

    /// What `receiver` makes of a message that does not fit its [guard](crate::Guarding).
    #[cold]
    pub(crate) fn of_changed_buffer(config: &JobConfig, group: &Group, sender: Rank, receiver: Rank) -> Self {
        let reason = format!(
            "{} changed or freed the buffer while its send was pending",
            name_of(config, sender, group.process(sender))
        );
        let failure = Failure { cause: Cause::InvalidArgument, culprit: sender, witness: receiver };
        Complaint { kind: ErrorKind::Damaged, reason, finding: Some(Finding::among(group, failure)) }
            .into_error(&format!("receive from rank {sender}"))
    }

    /// The message that a combined send and receive has taken, though its send failed. It is in the receive's buffer.
    pub fn received(&self) -> Option<Envelope> {
        self.account.received
    }

    #[cold]
    pub(crate) fn after_receiving(mut self, message: Envelope) -> Self {
        Arc::make_mut(&mut self.account).received = Some(message);
        self
    }

    /// The process that the text blames, if it blames one.
    pub fn culprit(&self) -> Option<Process> {
        self.failure().map(|failure| failure.culprit)
    }

    /// Whether the error comes of a silence or a broken link, which take seconds to find.
    pub fn was_slow_to_find(&self) -> bool {
        self.failure().is_some_and(|it| it.cause.breaks_link() || matches!(it.cause, Cause::Silent { .. }))
    }

    /// The failure, with processes in place of ranks.
    pub(crate) fn failure(&self) -> Option<Failure> {
        self.finding().map(|finding| finding.failure)
    }

    pub(crate) fn finding(&self) -> Option<Finding> {
        self.account.finding
    }

    /// This error as it is returned after a revocation. The text goes on naming the first cause. That this process is
    /// out matters more than any revocation.
    pub(crate) fn after_revocation(self) -> Self {
        match self.kind {
            ErrorKind::Revoked | ErrorKind::Evicted | ErrorKind::NoMajority => self,
            _ => {
                let text = format!("{self}, and the group was revoked");
                Self { kind: ErrorKind::Revoked, account: Arc::new(Account { text, ..*self.account }) }
            }
        }
    }

    pub(crate) fn to_complaint(&self) -> Complaint {
        let reason = self.account.text.chars().take(ERROR_CHARACTERS).collect();
        Complaint { kind: self.kind, reason, finding: self.finding() }
    }
}

/// A failure as it is passed on outside the communicator that it was found in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Finding {
    /// The failure, with processes in place of ranks.
    pub failure: Failure,
    /// The culprit's and the witness's ranks in that communicator, by which the program knows them.
    ranks: [Rank; 2],
}

fn name_of(config: &JobConfig, rank: Rank, process: Process) -> String {
    let alias = if process == rank { String::new() } else { format!(" (process {process})") };
    format!("rank {rank}{alias} on node {}", config.node_names[config.nodes.at(process)])
}

impl Finding {
    /// Makes a finding of a failure whose ranks are those of `group`.
    pub fn among(group: &Group, failure: Failure) -> Self {
        let ranks = [failure.culprit, failure.witness];
        let [culprit, witness] = ranks.map(|rank| group.process(rank));
        Self { failure: Failure { culprit, witness, ..failure }, ranks }
    }

    /// The error that this process returns from `call`.
    pub fn to_error(self, config: &JobConfig, call: &str) -> Error {
        let Self { failure, ranks } = self;
        let node_of = |process: Process| &config.node_names[config.nodes.at(process)];
        let name = |rank, process| name_of(config, rank, process);
        let (culprit, witness) = (name(ranks[0], failure.culprit), name(ranks[1], failure.witness));
        let seconds = SILENCE.as_secs_f64();
        // Counts are compared node by node, so the culprit and the receiver only stand for their nodes.
        let other_counts = |receiver| {
            let (from, to) = (node_of(failure.culprit), node_of(receiver));
            let reason = format!(
                "{witness} found that the counts sent from node {from} are not those expected on node {to}"
            );
            (ErrorKind::Mismatch, reason)
        };
        let (kind, reason) = match failure.cause {
            Cause::Dead => (ErrorKind::ProcessFailed, format!("{culprit} has died")),
            Cause::Silent { whole_node } => {
                let others = if whole_node { ", like the rest of its node," } else { "" };
                let reason =
                    format!("{culprit}{others} did not answer {witness} for {seconds} s: paused or cut off");
                (ErrorKind::ProcessFailed, reason)
            }
            Cause::LeftOut => {
                let kind =
                    if failure.culprit == config.me { ErrorKind::Evicted } else { ErrorKind::ProcessFailed };
                (kind, format!("{culprit} was left out of an agreement, and counts as failed"))
            }
            Cause::NoMajority => (ErrorKind::NoMajority, format!("{culprit} is cut off from the majority")),
            Cause::NoQuorum => {
                (ErrorKind::ProcessFailed, format!("{culprit} found no quorum for an agreement"))
            }
            Cause::Departed => (
                ErrorKind::ProcessFailed,
                format!("{culprit} finalized or freed the group without taking part, or never got it"),
            ),
            Cause::Exited => (
                ErrorKind::ProcessFailed,
                format!("{culprit} called exit with a request pending or a window in use"),
            ),
            Cause::Unmade { blamed } => {
                let blame = blamed.filter(|&process| process < config.nodes.len()).map(|process| {
                    format!(
                        " on account of process {process} on node {}",
                        config.node_names[config.nodes.at(process)]
                    )
                });
                let reason = format!("{culprit} never got the group: the call that made it failed there");
                (ErrorKind::ProcessFailed, reason + &blame.unwrap_or_default())
            }
            Cause::LinkDown => (
                ErrorKind::ProcessFailed,
                format!("the link between {culprit} and {witness} is broken, and new connections fail too"),
            ),
            Cause::Damaged => {
                (ErrorKind::Damaged, format!("data between {culprit} and {witness} keeps arriving damaged"))
            }
            Cause::Mismatch { culprits, witnesses } => {
                let [theirs, ours] =
                    [culprits, witnesses].map(|call| call.describe(config.describe_operator));
                (ErrorKind::Mismatch, format!("{culprit} called {theirs}, but {witness} called {ours}"))
            }
            Cause::Counts => other_counts(failure.witness),
            Cause::Unbalanced { receiver: Some(receiver) } => other_counts(receiver),
            Cause::Unbalanced { receiver: None } => (
                ErrorKind::Mismatch,
                format!(
                    "{witness} found that several nodes send data where none is expected, or the reverse"
                ),
            ),
            Cause::Length { expected_bytes, is_longer } => {
                let amount = if is_longer { "more" } else { "less" };
                let reason = format!(
                    "{culprit} sent {amount} than the {expected_bytes} bytes that {witness} expected"
                );
                (ErrorKind::Mismatch, reason)
            }
            Cause::OtherExchange => (
                ErrorKind::Mismatch,
                format!("{culprit} called another neighbourhood collective than {witness} did"),
            ),
            Cause::OtherGroup => (
                ErrorKind::Mismatch,
                format!("{culprit} gave other members for a new group than {witness} did"),
            ),
            Cause::Crossed => (
                ErrorKind::Mismatch,
                format!(
                    "{culprit} and {witness} wait for each other in calls whose groups, labels or tags differ"
                ),
            ),
            Cause::Deadlock => (
                ErrorKind::Mismatch,
                format!(
                    "deadlock: {witness} waits for {culprit}, and every rank that could end that wait is waiting too. \
                     Sends may wait for their receives, and no rank leaves a collective before all have entered it"
                ),
            ),
            Cause::OtherArguments => {
                (ErrorKind::Mismatch, format!("the arguments of {culprit} do not fit those of {witness}"))
            }
            Cause::InvalidArgument => {
                (ErrorKind::InvalidArgument, format!("{culprit} gave a collective an invalid argument"))
            }
            Cause::Late => (
                ErrorKind::Late,
                format!("{culprit} did not turn up within {} s", config.deadline.as_secs_f64()),
            ),
            Cause::Overdue => {
                let peer = if failure.culprit == failure.witness { "a message" } else { &culprit };
                (ErrorKind::Late, format!("{witness} waited for {peer} until SHOAL_MESSAGE_DEADLINE"))
            }
            Cause::Unreadable => (
                ErrorKind::Exhausted,
                format!(
                    "{witness} could not read the buffer of {culprit}; SHOAL_SINGLE_COPY=off avoids the need"
                ),
            ),
            Cause::TooManyRounds => (
                ErrorKind::Exhausted,
                format!("{culprit} would need over a billion rounds for it; split the call"),
            ),
            Cause::Changed => (
                ErrorKind::Damaged,
                format!("{culprit} changed or freed a buffer while its collective was pending"),
            ),
            Cause::ChangedPut => {
                (ErrorKind::Damaged, format!("{culprit} changed or freed a buffer while its put was pending"))
            }
            Cause::FreedInEpoch => {
                (ErrorKind::ProcessFailed, format!("{culprit} freed the window in the middle of an epoch"))
            }
            Cause::LockCycle => (
                ErrorKind::Mismatch,
                format!(
                    "{culprit} and {witness} are in a cycle of ranks that wait for each other's locks; in place of MPI_Win_lock_all, lock each target in rank order"
                ),
            ),
            Cause::OutsideWindow => (
                ErrorKind::OutsideWindow,
                format!("{culprit} reached outside the memory that {witness} has attached to the window"),
            ),
            Cause::Revoked => (ErrorKind::Revoked, format!("{culprit} revoked the group")),
            Cause::Exhausted => {
                (ErrorKind::Exhausted, format!("{culprit} could not map the group's shared memory"))
            }
        };
        Complaint { kind, reason, finding: Some(self) }.into_error(call)
    }
}
