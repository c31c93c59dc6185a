//! The member that calls the roll and proposes. Its own vote reaches it like any other.

use std::time::Duration;

use rustc_hash::FxHashSet;
use shoal_plan::Rank;

use super::{Ballot, Decision, Message, Presence, Purpose, Standing, Vote};
use crate::datagram::{Control, Datagram, Runs};
use crate::host::{Fate, Host};
use crate::limits::{ABSENCE, ACCUSED_ABSENCE, CALL_BEAT, CALL_BURST, KNOCK, LAPSE, REPRIEVE, probe_period};
use crate::roster::Roster;
use crate::{Fabric, Process};

pub(super) struct Electorate<'a> {
    pub standing: &'a Standing<'a>,
    pub excluded: &'a FxHashSet<Rank>,
}

#[derive(Clone, Default)]
struct Voter {
    presence: Presence,
    /// Whether it has promised, or once there is a proposal, accepted.
    agrees: bool,
    /// Some member knows that it has failed.
    reported: bool,
    /// Some member lost touch with it while it lived.
    estranged: bool,
    /// It has lately been out of touch itself, by its own account.
    was_cut_off: bool,
    has_answered: bool,
    unanswered_since: Option<Duration>,
    call_at: Duration,
    knock_at: Duration,
}

impl Voter {
    fn has_lapsed<F: Fabric>(&self, host: &Host<F>) -> bool {
        self.unanswered_since.is_some_and(|since| host.has_expired(since, LAPSE))
    }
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

pub(super) struct Coordinator {
    number: u64,
    ballot: Ballot,
    purpose: Purpose,
    since: Duration,
    /// Since when the roll call has been complete without a quorum.
    short_since: Option<Duration>,
    voters: Vec<Voter>,

    /// Whether each spare outside the group is idle, once it has said.
    spares: Vec<(Process, Option<bool>)>,
    enquire_at: Duration,
    /// The highest proposal that any voter has accepted. It may have been chosen, so it must be proposed again.
    prior: Option<(Ballot, Decision)>,
    proposal: Option<Decision>,
    /// A member that was long silent has answered, so a cut may have healed. Until then nobody is absent.
    reprieve_until: Duration,
    closing: bool,
    /// The seats of the voters that had long been silent at the last tick.
    lapsed: Runs,
    ended: bool,
    /// The next voter to call, and one before which none was awaited when last looked at.
    next_call: Rank,
    first_awaited: Rank,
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

            spares: host.job.spare_processes().filter(outside).map(|process| (process, None)).collect(),
            enquire_at: host.clock,
            prior: None,
            proposal: None,
            reprieve_until: Duration::ZERO,
            closing: false,
            lapsed: Runs::default(),
            ended: false,
            // The ranks just above are the next to try coordinating, so they are told first.
            next_call: roster.rank,
            first_awaited: 0,
        }
    }

    pub fn tick<F: Fabric>(&mut self, host: &mut Host<F>, electorate: &Electorate) {
        if host.clock >= self.enquire_at {
            self.enquire_at = host.clock + probe_period(0) / 2;
            self.spares.retain(|(process, _)| !host.failed.contains_key(process));
            self.spares.iter().for_each(|&(process, _)| host.post(process, &Datagram::AreYouIdle));
        }
        let (layout, voters) = (electorate.standing.roster.layout(), &self.voters);
        self.lapsed =
            (0..voters.len()).filter(|&seat| voters[layout.rank_in_seat(seat)].has_lapsed(host)).collect();
        self.first_awaited = 0;
        self.deliberate(host, electorate);
        self.call(host, electorate, self.voters.len(), CALL_BURST);
    }

    pub fn hear<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        electorate: &Electorate,
        from: Rank,
        message: Message,
    ) {
        self.note_answer(host.clock, from);
        match message {
            Message::Accepted(ballot) if ballot == self.ballot && self.proposal.is_some() => {
                self.voters[from].agrees = true
            }
            Message::Vote(vote) => self.hear_vote(electorate.standing.roster, from, vote),
            _ => {}
        }
        self.deliberate(host, electorate);
        self.call(host, electorate, CALL_BURST, 1);
    }

    fn hear_vote(&mut self, roster: &Roster, from: Rank, vote: Vote) {
        if vote.promised > self.ballot && !vote.loyal_elsewhere {
            self.ballot.round = vote.promised.round.saturating_add(1);
            self.open_phase(None);
        }
        if let Presence::Entered(entry) = &vote.presence {
            self.voters[from].was_cut_off |= entry.was_cut_off;
            for seat in entry.estranged.below(roster.size()) {
                self.voters[roster.layout().rank_in_seat(seat)].estranged = true;
            }
            entry
                .failed
                .below(roster.size())
                .for_each(|seat| self.voters[roster.layout().rank_in_seat(seat)].reported = true);
        }
        // Votes can overtake each other, and nobody goes back to being awaited.
        if !matches!(self.voters[from].presence, Presence::Entered(_) | Presence::Departed) {
            self.voters[from].presence = vote.presence;
        }
        if vote.promised == self.ballot && self.proposal.is_none() {
            self.voters[from].agrees = true;
            if vote.accepted.as_ref().map(|accepted| accepted.0) > self.prior.as_ref().map(|prior| prior.0) {
                self.prior = vote.accepted;
            }
        }
    }

    pub fn hear_stranger(&mut self, now: Duration, from: Rank, expecting: bool) {
        self.note_answer(now, from);
        if !expecting {
            self.voters[from].presence = Presence::Departed;
        }
    }

    pub fn hear_spare(&mut self, process: Process, idle: bool) {
        self.spares.iter_mut().filter(|spare| spare.0 == process).for_each(|spare| spare.1 = Some(idle));
    }

    fn note_answer(&mut self, now: Duration, from: Rank) {
        let voter = &mut self.voters[from];
        let silence = voter.unanswered_since.take().map_or(Duration::ZERO, |since| now - since);
        let is_first = !std::mem::replace(&mut voter.has_answered, true);
        if silence >= LAPSE {
            self.reprieve_until = now + REPRIEVE;
        } else if is_first && silence >= probe_period(self.voters.len()) / 2 {
            // The accused may have been behind the same cut.
            self.reprieve_until = self.reprieve_until.max(now + ACCUSED_ABSENCE);
        }
    }

    fn open_phase(&mut self, proposal: Option<Decision>) {
        (self.proposal, self.first_awaited, self.ended) = (proposal, 0, false);
        self.voters.iter_mut().for_each(|voter| (voter.agrees, voter.call_at) = (false, Duration::ZERO));
    }

    /// Looks at up to `span` voters in turn, and calls up to `most` of those that are due.
    fn call<F: Fabric>(&mut self, host: &mut Host<F>, electorate: &Electorate, span: usize, mut most: usize) {
        let (roster, now) = (electorate.standing.roster, host.clock);
        let period = probe_period(roster.size());
        for _ in 0..span.min(self.voters.len()) {
            if most == 0 || self.ended {
                return;
            }
            let rank = self.next_call;
            self.next_call = (rank + 1) % self.voters.len();
            let (voter, process) = (&mut self.voters[rank], roster.members.process(rank));
            if electorate.excluded.contains(&rank) || host.failed.get(&process) == Some(&Fate::Dead) {
                // It is not being called, so its silence means nothing.
                voter.unanswered_since = None;
                continue;
            }
            if now < voter.call_at {
                continue;
            }
            if voter.unanswered_since.is_none() {
                (voter.unanswered_since, voter.knock_at) = (Some(now), now + period / 4);
            } else if now >= voter.knock_at && rank != roster.rank {
                voter.knock_at = now + KNOCK;
                host.fabric.knock(process);
            }
            voter.unanswered_since.inspect(|&since| host.note_silence(process, since));
            let heard =
                voter.has_answered && voter.unanswered_since.is_some_and(|since| now < since + period);
            let message = match &self.proposal {
                Some(decision) if heard || !voter.agrees => Message::Propose(self.ballot, decision.clone()),
                _ => Message::Ask {
                    ballot: self.ballot,
                    heard,
                    closing: self.closing,
                    lapsed: self.lapsed.clone(),
                },
            };
            // The accused have little time, so they get as many chances in it as the others do in theirs.
            let is_pressed = !voter.has_answered && electorate.standing.is_accused(rank);
            (voter.call_at, most) = (now + if is_pressed { 2 * CALL_BEAT } else { period / 2 }, most - 1);
            roster.post(host, rank, Control::Agreement { number: self.number, message });
        }
    }

    fn status<F: Fabric>(&self, host: &Host<F>, electorate: &Electorate, rank: Rank) -> Status {
        let (voter, standing) = (&self.voters[rank], electorate.standing);

        let patience = if standing.is_accused(rank) && self.upholds_accusation(standing, rank) {
            ACCUSED_ABSENCE
        } else {
            ABSENCE
        };
        let silent = host.clock >= self.reprieve_until
            && voter.unanswered_since.is_some_and(|since| host.has_expired(since, patience));
        let entered =
            matches!(voter.presence, Presence::Entered(_)) || self.prior.is_some() || self.proposal.is_some();
        let process = standing.roster.members.process(rank);
        match host.failed.get(&process) {
            Some(_) if electorate.excluded.contains(&rank) => Status::Dead,
            Some(Fate::Dead) if !voter.estranged && !host.contact.is_estranged(process) => Status::Dead,
            None if electorate.excluded.contains(&rank) || matches!(voter.presence, Presence::Departed) => {
                Status::Departed
            }
            None if !voter.reported && !silent => {
                // One that has fallen silent since it voted must not help to outvote those that did so a moment earlier.

                if voter.agrees && entered && !voter.has_lapsed(host) {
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
        let refutes = |rank: Rank| self.voters[rank].has_answered && standing.is_accused(rank);
        let is_credible = |witness: &Voter| witness.has_answered && !witness.was_cut_off;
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
                    .all(|rank| matches!(self.voters[rank].presence, Presence::Idle))
            };
            if !self.closing && self.purpose == Purpose::Finalize && only_idle() {
                self.closing = true;
                self.voters[first..].iter_mut().for_each(|voter| voter.call_at = Duration::ZERO);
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
                let heard = (0..size).filter(|&rank| statuses[rank] == Status::Present);
                self.announce(host, roster, heard, &Message::NoMajority(self.ballot));
            }
        } else if let Some(decision) = self.proposal.clone() {
            self.announce(host, roster, 0..size, &Message::Decide(self.ballot, decision));
        } else if let Some(decision) =
            self.prior.take().map(|prior| prior.1).or_else(|| self.draft(host, roster, &statuses))
        {
            self.open_phase(Some(decision));
            self.call(host, electorate, size, CALL_BURST);
        }
    }

    /// The result of the roll call. `None` while the answers of spares could still change it.
    fn draft<F: Fabric>(&self, host: &Host<F>, roster: &Roster, statuses: &[Status]) -> Option<Decision> {
        let missing = statuses.iter().filter(|&&status| status != Status::Present).count();
        let idle =
            || self.spares.iter().filter(|spare| spare.1 == Some(true)).map(|spare| spare.0).take(missing);
        let patience = if idle().count() == missing { probe_period(0) / 2 } else { ABSENCE };
        if missing > 0
            && self.spares.iter().any(|spare| spare.1.is_none())
            && host.clock < self.since + patience
        {
            return None;
        }
        let entries = || {
            self.voters.iter().enumerate().filter_map(|(rank, voter)| match &voter.presence {
                Presence::Entered(entry) if statuses[rank] == Status::Present => Some((rank, entry)),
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
            flags: entries().fold(u32::MAX, |flags, (_, entry)| flags & entry.flags),
            failed: seats(&[Status::Absent, Status::Dead]),
            departed: seats(&[Status::Departed]),
            unacknowledged: entries().any(|(_, entry)| entry.acknowledged < missing),
            mismatch: dissenter.map(|(rank, entry)| [(rank, entry.purpose), (roster.rank, self.purpose)]),
            spares: idle().collect(),
        })
    }

    /// Tells each of `ranks` once. Whoever misses it will coordinate in time, and be told then.
    fn announce<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        ranks: impl Iterator<Item = Rank>,
        message: &Message,
    ) {
        self.ended = true;
        for rank in ranks {
            if host.failed.get(&roster.members.process(rank)) != Some(&Fate::Dead) {
                roster.post(host, rank, Control::Agreement { number: self.number, message: message.clone() });
            }
        }
    }
}
