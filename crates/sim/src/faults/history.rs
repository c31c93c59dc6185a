//! All that happened in a run, as only an observer outside it could know.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_engine::{Backlog, Error};
use shoal_plan::Call;
use shoal_wire::Process;

use super::schedule::{Cue, Fault, Misdeed};
use crate::Setup;

/// The observer's name for a group. It owes nothing to the engine's, which is among the things on trial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TeamId {
    /// How many shrinks and rebuilds came before.
    pub generation: usize,
    /// For a part of that generation's group, the lap in which it was split off, and its colour.
    pub part: Option<(usize, u8)>,
    /// For a copy of either, the number of the meeting that made it.
    pub copy: Option<usize>,
}

/// A list of processes, of which the history keeps one copy however many have seen it.
pub type Processes = Rc<[Process]>;

/// A member gives up its group after an error.
#[derive(Clone, Copy)]
pub struct Revocation {
    pub revoker: Process,
    /// When its turn began. Nobody can feel the revocation sooner.
    pub at: Duration,
    /// When it entered the call, by its own clock. If it was dead by then, nobody need feel it at all.
    pub entered_at: Duration,
}

pub struct Team {
    pub members: Processes,
    /// When the first process set about making it.
    pub begun_at: Duration,
    /// In order.
    pub revocations: Vec<Revocation>,
    /// The members for which the split that made it failed, and when. They never had the group, so they revoke nothing.
    pub no_shows: Vec<(Process, Duration)>,
}

/// Something that members do together: its team, and its number among that team's.
pub type Meeting = (TeamId, usize);

pub struct Incident {
    pub fault: Fault,
    pub span: Range<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Collective,
    /// A send to this process, or a receive from it.
    Message(Process),
    /// A receive from any rank, which only this process will match.
    Wildcard(Process),
    /// A send and a receive in one request.
    Swap {
        to: Process,
        from: Process,
        is_collective: bool,
    },
    /// Making a group by messages along a tree.
    CreateFromGroup,
    /// An agreement, a shrink or a rebuild.
    Vote,
    Finalize,
}

/// One process waiting for one request.
#[derive(Clone, Debug)]
pub struct Wait {
    pub process: Process,
    pub meeting: Meeting,
    pub activity: Activity,
    pub since: Duration,
    pub end: Option<(Duration, Result<(), Error>)>,
}

impl Wait {
    /// Whether it cannot succeed without this member of its team.
    pub fn needs(&self, member: Process) -> bool {
        self.peers().is_none_or(|peers| member == self.process || peers.contains(&member))
    }

    /// Whether it fails once an error of any member has closed its group, whomever it waits for.
    pub fn fails_with_its_comm(&self) -> bool {
        matches!(self.activity, Activity::Wildcard(_) | Activity::Swap { is_collective: true, .. })
    }

    /// Whom it waits for, unless that is all members.
    pub fn peers(&self) -> Option<[Process; 2]> {
        match self.activity {
            Activity::Message(peer) | Activity::Wildcard(peer) => Some([peer; 2]),
            Activity::Swap { to, from, .. } => Some([to, from]),
            _ => None,
        }
    }
}

/// What a vote came to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    Flags { flags: u32, reports_failure: bool },
    Comm(Processes),
    TooFewSpares,
    BrokenLink,
}

/// Some processes being treated as failed.
pub struct Verdict {
    pub team: TeamId,
    pub judge: Process,
    pub processes: Processes,
    pub at: Duration,
}

#[derive(Default)]
pub struct History {
    pub nodes: Vec<usize>,
    pub teams: BTreeMap<TeamId, Team>,
    pub incidents: Vec<Incident>,
    /// Who has entered each meeting, and when.
    pub entries: BTreeMap<Meeting, BTreeMap<Process, Duration>>,
    pub waits: Vec<Wait>,
    /// When each process came back from finalizing.
    pub finalized_at: FxHashMap<Process, Duration>,
    /// How many waits had begun by then. Clocks cannot tell: a process's runs ahead during its turn, while what it writes to
    /// shared memory is seen in the very next turn.
    pub waits_when_finalized: FxHashMap<Process, usize>,
    lists: FxHashSet<Processes>,
    pub wrong_calls: FxHashSet<(Meeting, Call)>,
    /// The flags that each process brought to each agreement.
    pub ballots: BTreeMap<Meeting, FxHashMap<Process, u32>>,
    /// For each lap of a generation, what those for whom it went well knew of their messages at its end.
    pub backlogs: FxHashMap<(TeamId, usize), Vec<Backlog>>,
    pub decisions: BTreeMap<Meeting, Decision>,
    /// Those that the recovery of each team left out.
    pub left_out: FxHashMap<TeamId, Processes>,
    pub verdicts: Vec<Verdict>,
    /// Those that a vote told that they could not go on, and when they left.
    pub outcasts: FxHashMap<Process, Duration>,
    /// The groups in which the application gave up rebuilding, and when.
    pub surrenders: Vec<(TeamId, Duration)>,
    /// Whether each process has ever had a group to work in.
    pub has_worked: Vec<bool>,
    /// From the application to the schedule.
    pub cues: Vec<(Cue, Process)>,
    /// From the schedule to the application.
    pub temptations: Vec<Option<Misdeed>>,
}

/// Scripts are drawn from this hash, and seeds that have been cited must keep theirs.
impl Hash for TeamId {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.generation, self.part).hash(state);
        if let Some(copy) = self.copy {
            copy.hash(state);
        }
    }
}

impl TeamId {
    pub fn whole(generation: usize) -> Self {
        Self { generation, part: None, copy: None }
    }
}

impl History {
    pub fn new(setup: &Setup) -> Self {
        let (size, workers) = (setup.nodes.len(), setup.nodes.len() - setup.spares);
        let mut history = Self {
            nodes: setup.nodes.iter().map(|&node| node as usize).collect(),
            has_worked: (0..size).map(|process| process < workers).collect(),
            temptations: vec![None; size],
            ..Self::default()
        };
        let members = history.share((0..workers).collect());
        history.found(TeamId::whole(0), members, Duration::ZERO);
        history
    }

    pub fn share(&mut self, processes: Vec<Process>) -> Processes {
        self.lists.get(&processes[..]).cloned().unwrap_or_else(|| {
            let list = Processes::from(processes);
            self.lists.insert(list.clone());
            list
        })
    }

    /// Notes that a team exists, which everybody must see alike.
    pub fn found(&mut self, id: TeamId, members: Processes, begun_at: Duration) {
        let team = self.teams.entry(id).or_insert(Team {
            members: members.clone(),
            begun_at,
            revocations: Vec::new(),
            no_shows: Vec::new(),
        });
        assert_eq!(team.members, members, "two groups went on as {id:?}");
    }

    /// The processes that have had work to do, which leaves out idle spares.
    pub fn workers(&self) -> impl Iterator<Item = Process> {
        (0..self.nodes.len()).filter(|&process| self.has_worked[process])
    }

    /// The generations so far, oldest first.
    pub fn generations(&self) -> impl Iterator<Item = &Team> {
        self.teams.iter().filter(|(id, _)| **id == TeamId::whole(id.generation)).map(|(_, team)| team)
    }

    /// Whether `process` had finalized by some time.
    pub fn has_finalized(&self, process: Process, at: Duration) -> bool {
        self.finalized_at.get(&process).is_some_and(|&finalized_at| finalized_at <= at)
    }

    pub fn entered_at(&self, meeting: Meeting, process: Process) -> Option<Duration> {
        self.entries.get(&meeting)?.get(&process).copied()
    }

    /// When the latest meeting of a team was first entered.
    pub fn latest_meeting_began(&self, team: TeamId) -> Duration {
        let latest = self.entries.range((team, 0)..=(team, usize::MAX)).next_back();
        latest.and_then(|(_, entries)| entries.values().copied().min()).unwrap_or_default()
    }

    pub fn pauses(&self, process: Process) -> impl Iterator<Item = &Range<Duration>> {
        let is_paused = move |fault: &Fault| matches!(fault, Fault::Pause(paused) | Fault::Stall(paused) if paused.contains(&process));
        self.incidents
            .iter()
            .filter(move |incident| is_paused(&incident.fault))
            .map(|incident| &incident.span)
    }
}
