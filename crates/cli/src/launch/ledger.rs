//! The rule for a job's exit status, which serves every launcher of Shoal's.
//!
//! The status is 0 only if each process has been seen to exit with 0 and had no error from `MPI_Finalize`, or is
//! *excused*: a rank that finished well has named it as an idle spare, or as a loss that the job recovered from.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use shoal::progress::ending::abort_status;
use shoal_plan::Rank;

use super::wire::Ending;

/// A process's number in the job. It is its [`Rank`] in the launch, unless it joined the job later.
pub type Process = usize;

pub struct Ledger {
    /// The latest process in each of this launcher's places.
    accounts: BTreeMap<Rank, Account>,
    /// Every ending but an exit with 0, in order.
    failures: Vec<Failure>,
    /// `None` until some rank has finished well.
    excused: Option<BTreeSet<Process>>,
    /// The processes of any machine that have failed by themselves, with their statuses, in order.
    crashes: Vec<(Process, u8)>,
    /// The processes of any machine that the job has lost, in whatever way.
    losses: BTreeSet<Process>,
    /// The processes whose loss the running job has recovered from.
    recovered: BTreeSet<Process>,
    knows_numbers: bool,
}

#[derive(Clone, Copy, Default)]
struct Account {
    process: Option<Process>,
    has_finished: bool,
    has_failed_finalize: bool,
    has_ended: bool,
    /// Whether it was left out or hit by an injected fault. It then gives the job its status only if nothing else does.
    is_victim: bool,
}

struct Failure {
    rank: Rank,
    account: Account,
    ending: Ending,
}

/// Why a job's status is not 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    Ended(Rank, Ending),
    FailedFinalize(Rank),
    NeverEnded(Rank),
}

impl Objection {
    pub fn status(self) -> u8 {
        match self {
            Self::Ended(_, ending) => ending.status(),
            Self::FailedFinalize(_) | Self::NeverEnded(_) => 1,
        }
    }
}

impl Ledger {
    /// The processes of a launch that `is_newcomer` have no numbers until the job has admitted them.
    pub fn new(ranks: impl Iterator<Item = Rank>, is_newcomer: bool) -> Self {
        let account = |rank| Account { process: (!is_newcomer).then_some(rank), ..Account::default() };
        let accounts = ranks.map(|rank| (rank, account(rank))).collect();
        Self {
            accounts,
            failures: Vec::new(),
            excused: None,
            crashes: Vec::new(),
            losses: BTreeSet::new(),
            recovered: BTreeSet::new(),
            knows_numbers: false,
        }
    }

    fn account(&mut self, rank: Rank) -> &mut Account {
        self.accounts.entry(rank).or_default()
    }

    /// A script may run several programs in turn. What one of them did without is no excuse in the next.
    pub fn begin_program(&mut self) {
        if self.excused.take().is_some() {
            self.crashes.clear();
            self.losses.clear();
            self.recovered.clear();
            self.accounts.values_mut().for_each(|account| account.has_finished = false);
        }
    }

    /// A new process has the place of one that has ended.
    pub fn respawn(&mut self, rank: Rank) {
        *self.account(rank) = Account::default();
    }

    pub fn note_joining(&mut self, rank: Rank, process: Process) {
        self.account(rank).process = Some(process);
        self.knows_numbers = true;
    }

    /// Whether the job's processes say what their numbers are. Those of the releases before this one do not.
    pub fn knows_numbers(&self) -> bool {
        self.knows_numbers
    }

    pub fn note_losses(&mut self, processes: &[Range<Process>]) {
        self.losses.extend(processes.iter().cloned().flatten());
    }

    pub fn note_recovery(&mut self, processes: &[Range<Process>]) {
        self.recovered.extend(processes.iter().cloned().flatten());
    }

    /// The job has been asked to end, so no loss that it has recovered from is the cause of that.
    pub fn note_request_to_end(&mut self) {
        for Failure { account, .. } in &mut self.failures {
            account.is_victim |= account.process.is_some_and(|it| self.recovered.contains(&it));
        }
    }

    pub fn note_finish(&mut self, rank: Rank) {
        self.account(rank).has_finished = true;
    }

    pub fn note_failed_finalize(&mut self, rank: Rank) {
        self.account(rank).has_failed_finalize = true;
    }

    /// The job has finished without these. Returns whether any of that is news.
    pub fn excuse(&mut self, processes: &[Range<Process>]) -> bool {
        let before = self.excused.as_ref().map(BTreeSet::len);
        let excused = self.excused.get_or_insert_default();
        excused.extend(processes.iter().cloned().flatten());
        before != Some(excused.len())
    }

    pub fn end(&mut self, rank: Rank, ending: Ending, is_victim: bool) {
        let account = self.account(rank);
        (account.has_ended, account.is_victim) = (true, is_victim);
        if ending.status() != 0 {
            self.failures.push(Failure { rank, account: self.accounts[&rank], ending });
        }
    }

    /// Returns whether that is news.
    pub fn note_crash(&mut self, process: Process, status: u8) -> bool {
        let is_news = self.crashes.iter().all(|&(other, _)| other != process);
        self.crashes.extend(is_news.then_some((process, status)));
        self.losses.insert(process);
        is_news
    }

    /// Whether the job has yet to recover from a loss.
    pub fn has_open_loss(&self) -> bool {
        !self.losses.is_subset(&self.recovered)
    }

    pub fn has_crash(&self) -> bool {
        !self.crashes.is_empty()
    }

    pub fn process(&self, rank: Rank) -> Option<Process> {
        self.accounts[&rank].process
    }

    /// Whether some rank has said that the job finished well.
    pub fn has_finished(&self) -> bool {
        self.excused.is_some()
    }

    /// The processes that the job has finished without, if it has finished.
    pub fn excused(&self) -> Option<Vec<Range<Process>>> {
        Some(self.excused.as_ref()?.iter().map(|&process| process..process + 1).collect())
    }

    pub fn has_finalized(&self, rank: Rank) -> bool {
        self.accounts[&rank].has_finished || self.has_failed_finalize(rank)
    }

    pub fn has_failed_finalize(&self, rank: Rank) -> bool {
        self.accounts[&rank].has_failed_finalize
    }

    pub fn is_excused(&self, rank: Rank) -> bool {
        self.excuses(&self.accounts[&rank])
    }

    /// A rank that has finished as a member answers for itself. A newcomer that never got a number did no work.
    fn excuses(&self, account: &Account) -> bool {
        let names_it = |excused: &BTreeSet<_>| account.process.is_none_or(|it| excused.contains(&it));
        let may_be_member = account.has_failed_finalize && !self.knows_numbers;
        !account.has_finished && !may_be_member && self.excused.as_ref().is_some_and(names_it)
    }

    fn unexcused(&self, are_victims: bool) -> impl Iterator<Item = (Rank, Ending)> {
        let counts = move |it: &&Failure| it.account.is_victim == are_victims && !self.excuses(&it.account);
        self.failures.iter().filter(counts).map(|it| (it.rank, it.ending))
    }

    /// The failures that count, but for those of victims, in order.
    pub fn failures(&self) -> impl Iterator<Item = (Rank, Ending)> {
        self.unexcused(false)
    }

    /// The weightiest reason why the status is not 0, if there is any.
    pub fn objection(&self) -> Option<Objection> {
        let ended =
            |are_victims| self.unexcused(are_victims).next().map(|(rank, it)| Objection::Ended(rank, it));
        let first = |is_wanted: fn(&Account) -> bool| {
            self.accounts.iter().find(|(_, it)| is_wanted(it) && !self.excuses(it)).map(|(&rank, _)| rank)
        };
        ended(false)
            .or_else(|| first(|it| it.has_failed_finalize && !it.is_victim).map(Objection::FailedFinalize))
            .or_else(|| ended(true))
            .or_else(|| first(|it| it.has_failed_finalize).map(Objection::FailedFinalize))
            .or_else(|| first(|it| !it.has_ended).map(Objection::NeverEnded))
    }

    pub fn status(&self) -> u8 {
        self.objection().map_or(0, Objection::status)
    }

    /// An abort is only the echo of an earlier crash, unless the job had `recovered` from that.
    pub fn status_of_abort(&self, code: i32, recovered: &[Range<Process>]) -> u8 {
        let stands = |(process, _): &&(Process, u8)| !recovered.iter().any(|run| run.contains(process));
        self.crashes.iter().find(stands).map_or(abort_status(code) as u8, |&(_, status)| status)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CRASH: Ending = Ending::Killed(9);
    const SUCCESS: Ending = Ending::Exited(0);

    fn only(process: Process) -> [Range<Process>; 1] {
        [Range { start: process, end: process + 1 }]
    }

    #[test]
    fn a_recovery_excuses_only_the_ranks_that_it_names() {
        let mut ledger = Ledger::new(0..3, false);
        ledger.end(1, CRASH, false);
        ledger.end(0, SUCCESS, false);
        assert_eq!(ledger.status(), 137);
        assert!(ledger.excuse(&only(1)));
        assert_eq!(ledger.objection(), Some(Objection::NeverEnded(2)));
        ledger.end(2, Ending::Killed(11), true);
        assert_eq!(ledger.status(), 139);
        assert!(ledger.excuse(&only(2)));
        assert_eq!(ledger.status(), 0);
    }

    #[test]
    fn a_respawned_process_does_not_inherit_the_excuse_of_its_place() {
        let mut ledger = Ledger::new(0..1, false);
        ledger.end(0, CRASH, false);
        ledger.respawn(0);
        ledger.note_joining(0, 7);
        ledger.excuse(&only(0));
        ledger.end(0, Ending::Killed(11), false);
        assert_eq!(ledger.status(), 139);
    }

    #[test]
    fn an_excuse_ends_with_its_program() {
        let mut ledger = Ledger::new(0..1, false);
        ledger.excuse(&only(0));
        ledger.begin_program();
        ledger.excuse(&[]);
        assert!(!ledger.is_excused(0));
    }
}
