//! The member that calls the roll and proposes. Its own vote reaches it like any other.

use std::time::Duration;

use rustc_hash::FxHashSet;
use shoal_plan::{Node, Rank};

use super::calls::{Line, dispatch};
use super::go_betweens::GoBetweens;
use super::recruiter::Recruiter;
use super::{Ballot, Decision, Entry, Message, Presence, Purpose, Standing, Vote};
use crate::host::{Fate, Host};
use crate::limits::{
    ABSENCE, ACCUSED_ABSENCE, CALL_BURST, HERALDS, KNOCK, LAPSE, REPRIEVE, USHERED, probe_period, roll_period,
};
use crate::roster::Roster;
use crate::runs::Runs;
use crate::{Fabric, Process};

pub(super) struct Electorate<'a> {
    pub standing: &'a Standing<'a>,
    pub excluded: &'a FxHashSet<Rank>,
}

/// A [`Presence`], less what it says about others.
#[derive(Clone, Copy, Default)]
enum Attendance {
    #[default]
    Awaited,
    Idle,
    Entered(Pledge),
    Departed,
}

/// What a decision needs of an [`Entry`].
#[derive(Clone, Copy)]
struct Pledge {
    purpose: Purpose,
    flags: u32,
    acknowledged: u32,
}

impl From<&Presence> for Attendance {
    fn from(presence: &Presence) -> Self {
        match *presence {
            Presence::Awaited => Self::Awaited,
            Presence::Idle => Self::Idle,
            Presence::Entered(Entry { purpose, flags, acknowledged, .. }) => {
                Self::Entered(Pledge { purpose, flags, acknowledged: acknowledged as u32 })
            }
            Presence::Departed => Self::Departed,
        }
    }
}

// There is one for each member: 1.25 MiB at 32,768.
const _: () = assert!(size_of::<Voter>() <= 40);

#[derive(Clone, Default)]
struct Voter {
    attendance: Attendance,
    /// Whether it has promised, or once there is a proposal, accepted.
    agrees: bool,
    /// Some member knows that it has failed.
    reported: bool,
    /// Some member lost touch with it while it lived.
    estranged: bool,
    /// It has lately been out of touch itself, by its own account.
    was_cut_off: bool,
    line: Line,
}

#[derive(Clone, Copy, PartialEq)]
enum Status {
    Awaited,
    Present,
    /// It may yet be alive somewhere, or may have gone on without these members before it died.
    Absent,
    Dead,
    Departed,
}

/// Each has its own allowance of datagrams, so that thousands of absentees do not keep the others from being called.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    Regular,
    Overdue,
}

pub(super) struct Coordinator {
    number: u64,
    ballot: Ballot,
    purpose: Purpose,
    since: Duration,
    /// Since when the roll call has been complete without a quorum.
    short_since: Option<Duration>,
    voters: Vec<Voter>,
    /// The seats that are marked as reported, and as estranged. Most votes add none.
    reported: Runs,
    estranged: Runs,
    roll_at: Duration,
    pub recruiter: Recruiter,
    /// The highest proposal that any voter has accepted. It may have been chosen, so it must be proposed again.
    prior: Option<(Ballot, Decision)>,
    proposal: Option<Decision>,
    /// A member that was long silent has answered, so a cut may have healed. Until then nobody is absent.
    reprieve_until: Duration,
    closing: bool,
    /// The seats of the voters that had long been silent at the last tick.
    lapsed: Runs,
    ended: bool,
    /// The next node to call in each [`Pass`].
    next_call: [Node; 2],
    /// A voter before which none was awaited when last looked at.
    first_awaited: Rank,
    go_betweens: GoBetweens,
}

impl Coordinator {
    pub fn new<F: Fabric>(
        host: &Host<F>,
        roster: &Roster,
        number: u64,
        ballot: Ballot,
        purpose: Purpose,
    ) -> Self {
        let outside =
            |&process: &Process| purpose == Purpose::Rebuild && roster.members.rank_of(process).is_none();
        Self {
            number,
            ballot,
            purpose,
            since: host.clock,
            short_since: None,
            voters: vec![Voter::default(); roster.size()],
            reported: Runs::default(),
            estranged: Runs::default(),
            roll_at: host.clock,
            recruiter: Recruiter::new(
                roster.id.successor(number),
                host.job.spare_processes().filter(outside),
            ),
            prior: None,
            proposal: None,
            reprieve_until: Duration::ZERO,
            closing: false,
            lapsed: Runs::default(),
            ended: false,
            // The ranks just above are the next to try coordinating, so they are told first.
            next_call: [roster.layout().node_of(roster.rank); 2],
            first_awaited: 0,
            go_betweens: GoBetweens::default(),
        }
    }

    pub fn tick<F: Fabric>(&mut self, host: &mut Host<F>, electorate: &Electorate) {
        self.recruiter.enquire(host);
        if host.clock < self.roll_at {
            return;
        }
        self.roll_at = host.clock + roll_period(self.voters.len());
        let (roster, voters) = (electorate.standing.roster, &self.voters);
        self.lapsed = (0..voters.len())
            .filter(|&seat| voters[roster.layout().rank_in_seat(seat)].line.has_lapsed(host))
            .collect();
        self.first_awaited = 0;
        if let Some(proposal) = self.proposal.as_ref().or(self.prior.as_ref().map(|prior| &prior.1)) {
            self.recruiter.renew(host, roster, proposal);
        }
        let turn = self.turn(host.clock, roster);
        self.go_betweens.rotate(host, roster, turn, |rank| voters[rank].line.is_prompt());
        self.deliberate(host, electorate);
        for pass in [Pass::Regular, Pass::Overdue] {
            self.call(host, electorate, pass, self.voters.len(), CALL_BURST);
        }
    }

    pub fn hear<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        electorate: &Electorate,
        from: &[Rank],
        message: Message,
    ) {
        from.iter().for_each(|&rank| self.note_answer(host, electorate.standing.roster, rank));
        match message {
            Message::Accepted(ballot) if ballot == self.ballot && self.proposal.is_some() => {
                from.iter().for_each(|&rank| self.voters[rank].agrees = true)
            }
            Message::Vote(vote) => {
                if let Presence::Entered(entry) = &vote.presence {
                    self.take_reports(electorate.standing.roster, entry);
                }
                from.iter().for_each(|&rank| self.hear_vote(rank, &vote));
            }
            _ => {}
        }
        self.deliberate(host, electorate);
        self.call(host, electorate, Pass::Regular, CALL_BURST, 1);
    }

    /// One of its own calls may be answered with a decision that its predecessor had begun to announce. It finishes that,
    /// or its followers would wait for it, and then learn by coordinating one after another.
    pub fn pass_on<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        ballot: Ballot,
        decision: &Decision,
    ) {
        if ballot == self.ballot && !self.ended {
            self.announce(host, roster, |_| true, &Message::Decide(ballot, decision.clone()));
        }
    }

    /// Notes what an entry says about others.
    fn take_reports(&mut self, roster: &Roster, entry: &Entry) {
        let mut merge = |known: &mut Runs, news: &Runs, mark: fn(&mut Voter)| {
            let all = known.union(news);
            if all != *known {
                news.below(roster.size())
                    .for_each(|seat| mark(&mut self.voters[roster.layout().rank_in_seat(seat)]));
                *known = all;
            }
        };
        merge(&mut self.estranged, &entry.estranged, |voter| voter.estranged = true);
        merge(&mut self.reported, &entry.failed, |voter| voter.reported = true);
    }

    fn hear_vote(&mut self, from: Rank, vote: &Vote) {
        if vote.promised > self.ballot && !vote.loyal_elsewhere {
            self.ballot.round = vote.promised.round.saturating_add(1);
            self.open_phase(None);
        }
        if let Presence::Entered(entry) = &vote.presence {
            self.voters[from].was_cut_off |= entry.was_cut_off;
        }
        // Votes can overtake each other, and nobody goes back to being awaited.
        if !matches!(self.voters[from].attendance, Attendance::Entered(_) | Attendance::Departed) {
            self.voters[from].attendance = Attendance::from(&vote.presence);
        }
        if vote.promised == self.ballot && self.proposal.is_none() {
            self.voters[from].agrees = true;
            if vote.accepted.as_ref().map(|accepted| accepted.0) > self.prior.as_ref().map(|prior| prior.0) {
                self.prior = vote.accepted.clone();
            }
        }
    }

    pub fn hear_stranger<F: Fabric>(&mut self, host: &Host<F>, roster: &Roster, from: Rank, expecting: bool) {
        self.note_answer(host, roster, from);
        if !expecting {
            self.voters[from].attendance = Attendance::Departed;
        }
    }

    fn note_answer<F: Fabric>(&mut self, host: &Host<F>, roster: &Roster, from: Rank) {
        let (line, now) = (&mut self.voters[from].line, host.clock);
        if line.owes_answer() {
            self.go_betweens.note_answer(host, roster.layout().node_of(from));
        }
        let is_first = !line.has_answered;
        let silence = line.note_answer(now);
        if silence >= LAPSE {
            self.reprieve_until = now + REPRIEVE;
        } else if is_first && silence >= probe_period(self.voters.len()) / 2 {
            // The accused may have been behind the same cut.
            self.reprieve_until = self.reprieve_until.max(now + ACCUSED_ABSENCE);
        }
    }

    fn open_phase(&mut self, proposal: Option<Decision>) {
        (self.proposal, self.first_awaited, self.ended) = (proposal, 0, false);
        for voter in &mut self.voters {
            voter.agrees = false;
            voter.line.make_due();
        }
    }

    /// Looks at about `span` voters, node by node, and calls those that are due with about `most` datagrams.
    fn call<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        electorate: &Electorate,
        pass: Pass,
        span: usize,
        most: usize,
    ) {
        let layout = electorate.standing.roster.layout();
        let (mut seen, mut sent) = (0, 0);
        while seen < span.min(self.voters.len()) && sent < most && !self.ended {
            let node = self.next_call[pass as usize];
            self.next_call[pass as usize] = (node + 1) % layout.nodes();
            seen += layout.locals(node);
            sent += self.call_node(host, electorate, node, pass);
        }
    }

    /// Returns how many datagrams that took.
    fn call_node<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        electorate: &Electorate,
        node: Node,
        pass: Pass,
    ) -> usize {
        let (standing, now) = (electorate.standing, host.clock);
        let roster = standing.roster;
        let mut due = Vec::new();
        for rank in roster.layout().ranks_on(node) {
            let Voter { line, agrees, .. } = &mut self.voters[rank];
            let process = roster.members.process(rank);
            if electorate.excluded.contains(&rank) || host.failed.get(&process) == Some(&Fate::Dead) {
                line.hang_up();
            } else if line.is_due(now) && line.is_overdue(now, roster) == (pass == Pass::Overdue) {
                let heard = line.is_heard(now, roster);
                let proposes = self.proposal.is_some() && (heard || !*agrees);
                let is_direct = pass == Pass::Overdue || standing.is_accused(rank);
                due.push(((is_direct, proposes, heard || proposes), rank));
            }
        }
        due.sort_unstable();
        let mut sent = 0;
        for alike in due.chunk_by(|a, b| a.0 == b.0) {
            let (is_direct, proposes, heard) = alike[0].0;
            let ranks: Vec<_> = alike.iter().map(|call| call.1).collect();
            let ushers = if is_direct { Vec::new() } else { self.ushers(now, roster, &ranks, 1) };
            for &rank in &ranks {
                self.voters[rank].line.note_call(host, standing, rank, ushers.is_empty());
            }
            let message = match &self.proposal {
                Some(decision) if proposes => Message::Propose(self.ballot, decision.clone()),
                _ => Message::Ask {
                    ballot: self.ballot,
                    heard,
                    closing: self.closing,
                    lapsed: self.lapsed.clone(),
                },
            };
            sent += dispatch(host, roster, &ranks, &ushers, (self.number, &message));
            self.go_betweens.repeat(host, roster, &ranks, is_direct, (self.number, &message));
        }
        sent
    }

    /// How many times each member has been due for a call.
    fn turn(&self, now: Duration, roster: &Roster) -> usize {
        (2 * (now - self.since).as_millis() / probe_period(roster.size()).as_millis()) as usize
    }

    /// Chooses up to `count` of some members of one node to tell them all, or none if that would not pay. Those that
    /// answer come first, and the others take turns.
    fn ushers(&self, now: Duration, roster: &Roster, ranks: &[Rank], count: usize) -> Vec<Rank> {
        let layout = roster.layout();
        if ranks.len() < USHERED || layout.node_of(ranks[0]) == layout.node_of(roster.rank) {
            return Vec::new();
        }
        let mut ushers = ranks.to_vec();
        ushers.rotate_left(self.turn(now, roster) % ranks.len());
        ushers.sort_by_key(|&rank| !self.voters[rank].line.is_prompt());
        ushers.truncate(count);
        ushers
    }

    fn status<F: Fabric>(&self, host: &Host<F>, electorate: &Electorate, rank: Rank) -> Status {
        let (voter, standing) = (&self.voters[rank], electorate.standing);

        let patience = if standing.is_accused(rank) && self.upholds_accusation(standing, rank) {
            ACCUSED_ABSENCE
        } else {
            ABSENCE
        };
        let silent = host.clock >= self.reprieve_until && voter.line.is_silent(host, patience);
        let entered = matches!(voter.attendance, Attendance::Entered(_))
            || self.prior.is_some()
            || self.proposal.is_some();
        let process = standing.roster.members.process(rank);
        match host.failed.get(&process) {
            Some(_) if electorate.excluded.contains(&rank) => Status::Dead,
            Some(Fate::Dead) if !voter.estranged && !host.contact.is_estranged(process) => Status::Dead,
            None if electorate.excluded.contains(&rank)
                || matches!(voter.attendance, Attendance::Departed) =>
            {
                Status::Departed
            }
            None if !voter.reported && !silent => {
                // One that has fallen silent since it voted must not help to outvote those that did so a moment earlier.

                if voter.agrees && entered && !voter.line.has_lapsed(host) {
                    Status::Present
                } else {
                    Status::Awaited
                }
            }
            _ => Status::Absent,
        }
    }

    /// A witness that does not answer, or was cut off, may be the one at fault. So was one that accused a member that answers.
    fn upholds_accusation(&self, standing: &Standing, accused: Rank) -> bool {
        let layout = standing.roster.layout();
        let refutes = |rank: Rank| self.voters[rank].line.has_answered && standing.is_accused(rank);
        let is_credible = |witness: &Voter| witness.line.has_answered && !witness.was_cut_off;
        standing.accusation.is_some_and(|failure| is_credible(&self.voters[failure.witness]))
            && !layout.ranks_on(layout.node_of(accused)).any(refutes)
    }

    /// Ends the phase if it can be ended.
    fn deliberate<F: Fabric>(&mut self, host: &mut Host<F>, electorate: &Electorate) {
        let (size, roster) = (self.voters.len(), electorate.standing.roster);
        let majority = (size - electorate.excluded.len()) / 2 + 1;
        if self.ended {
            return;
        }

        let is_awaited = |rank: &Rank| self.status(host, electorate, *rank) == Status::Awaited;
        if let Some(first) = (self.first_awaited..size).find(is_awaited) {
            let only_idle = || {
                (first..size)
                    .filter(is_awaited)
                    .all(|rank| matches!(self.voters[rank].attendance, Attendance::Idle))
            };
            if !self.closing && self.purpose == Purpose::Finalize && only_idle() {
                self.closing = true;
                self.voters[first..].iter_mut().for_each(|voter| voter.line.make_due());
            }
            (self.first_awaited, self.short_since) = (first, None);
            return;
        }
        let statuses: Vec<_> = (0..size).map(|rank| self.status(host, electorate, rank)).collect();
        let present = statuses.iter().filter(|&&status| status == Status::Present).count();
        if statuses.contains(&Status::Awaited) {
            self.first_awaited = 0;
        } else if present < majority && statuses.contains(&Status::Absent) {
            // Absentees may yet answer, or turn out to be dead.
            let short_since = *self.short_since.get_or_insert(host.clock);
            if host.has_expired(self.since, ABSENCE) && host.has_expired(short_since, 2 * KNOCK) {
                // Those that it cannot hear may hear it, and be a majority. It does not speak for them.
                let heard = |rank: Rank| statuses[rank] == Status::Present;
                self.announce(host, roster, heard, &Message::NoMajority(self.ballot));
            }
        } else if let Some(decision) = self.proposal.clone() {
            self.announce(host, roster, |_| true, &Message::Decide(self.ballot, decision));
        } else if let Some(decision) =
            self.prior.take().map(|prior| prior.1).or_else(|| self.draft(host, roster, &statuses))
        {
            self.open_phase(Some(decision));
            self.call(host, electorate, Pass::Regular, size, CALL_BURST);
        }
    }

    /// The result of the roll call. `None` while the answers of spares could still change it.
    fn draft<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        statuses: &[Status],
    ) -> Option<Decision> {
        let missing = statuses.iter().filter(|&&status| status != Status::Present).count();
        let spares = self.recruiter.secure(host, roster, missing)?;
        let entries = || {
            self.voters.iter().enumerate().filter_map(|(rank, voter)| match voter.attendance {
                Attendance::Entered(entry) if statuses[rank] == Status::Present => Some((rank, entry)),
                _ => None,
            })
        };
        let seats = |wanted: &[Status]| {
            (0..statuses.len())
                .filter(|&seat| wanted.contains(&statuses[roster.layout().rank_in_seat(seat)]))
                .collect()
        };
        let dissenter = entries().find(|(_, entry)| entry.purpose != self.purpose);
        Some(Decision {
            flags: entries().fold([u32::MAX; 2], |mut flags, (rank, entry)| {
                flags[usize::from(roster.members.side_of(rank).start > 0)] &= entry.flags;
                flags
            }),
            failed: seats(&[Status::Absent, Status::Dead]),
            departed: seats(&[Status::Departed]),
            unacknowledged: entries().any(|(_, entry)| (entry.acknowledged as usize) < missing),
            mismatch: dissenter
                .map(|(rank, entry)| Box::new([(rank, entry.purpose), (roster.rank, self.purpose)])),
            spares,
        })
    }

    /// Tells those that it concerns, once. Whoever misses it will inquire or coordinate in time.
    fn announce<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        concerns: impl Fn(Rank) -> bool,
        message: &Message,
    ) {
        self.ended = true;
        for node in 0..roster.layout().nodes() {
            let lives = |&rank: &Rank| host.failed.get(&roster.members.process(rank)) != Some(&Fate::Dead);
            let ranks: Vec<_> =
                roster.layout().ranks_on(node).filter(|&rank| concerns(rank)).filter(lives).collect();
            let ushers = self.ushers(host.clock, roster, &ranks, HERALDS);
            dispatch(host, roster, &ranks, &ushers, (self.number, message));
            self.go_betweens.repeat(host, roster, &ranks, false, (self.number, message));
        }
    }
}
