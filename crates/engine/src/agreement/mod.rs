//! Agreement in a group whose members may fail: one run of Paxos for each agree, shrink or rebuild.
//!
//! The first phase doubles as a roll call. A coordinator asks every member until each has entered the call or is
//! absent, and proposes the result: who is in, and the AND of their flags. It needs a majority of the group, or else
//! every absentee must be certain never to return, and must not have been out of touch before it died. So two sides
//! of a partition cannot both go on, not even one after the other has ended.
//!
//! The second kind of quorum need not meet a majority in a living acceptor, only in the members that act on the
//! decision. So those pass it on, and nobody learns from a ballot below one that it has promised. And since any
//! member may come to be all that is left, the second phase waits for every one that is present, not for a majority.
//!
//! Anybody may coordinate. Lower ranks try sooner, and members stay loyal to a coordinator that hears them. It
//! reaches the members of another node through one of them: see [`usher`]. And it leaves nobody out for its own broken link: see
//! [`go_betweens`].

mod calls;
mod coordinator;
mod go_betweens;
mod recruiter;
mod usher;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use self::coordinator::{Coordinator, Electorate};
pub(crate) use self::recruiter::Availability;
pub(crate) use self::usher::{Errand, Origin, Usher};
use crate::datagram::Control;
use crate::error::{Cause, Failure};
use crate::host::Host;
use crate::limits::{BEAT, CROWD, LAST_WORDS, cold_start, probe_period};
use crate::roster::Roster;
use crate::runs::Runs;
use crate::tree::tree_neighbours;
use crate::{Fabric, Process, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Agree,
    Shrink,
    Rebuild,
    Finalize,
}

/// Of two in the same round, the lower rank's is the higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ballot {
    round: u32,
    owner: Reverse<Rank>,
}

/// What a member brings to an agreement. Sets of members are listed by seat, so that a node is one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    purpose: Purpose,
    flags: u32,
    failed: Runs,
    /// The members with which it has lost touch.
    estranged: Runs,
    was_cut_off: bool,
    acknowledged: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Presence {
    #[default]
    Awaited,
    /// A spare that will finalize once everybody else does.
    Idle,
    Entered(Entry),
    /// It has left the group and will never enter.
    Departed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Decision {
    /// The AND of those of each side. If there are no sides, the first counts.
    pub flags: [u32; 2],
    /// The members that count as failed from now on.
    pub failed: Runs,
    pub departed: Runs,
    /// Whether somebody is missing whose failure not every participant had acknowledged.
    pub unacknowledged: bool,
    /// Two members that made different calls.
    pub mismatch: Option<Box<[(Rank, Purpose); 2]>>,
    /// A spare for each missing member, promised to the new group, or else all that are left.
    pub spares: Runs,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Vote {
    promised: Ballot,
    /// It follows another coordinator, of lower rank than the one that asked.
    loyal_elsewhere: bool,
    presence: Presence,
    accepted: Option<(Ballot, Decision)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// `heard`: the coordinator has had an answer lately. `closing`: only idle spares are still awaited.
    /// `lapsed`: the members that it has not heard for long, which whoever takes over from it must know.
    Ask {
        ballot: Ballot,
        heard: bool,
        closing: bool,
        lapsed: Runs,
    },
    Vote(Vote),
    Propose(Ballot, Decision),
    Accepted(Ballot),
    Decide(Ballot, Decision),
    NoMajority(Ballot),
    /// From a member whose calls have stopped: has it missed the decision?
    Inquire(Ballot),
}

impl Message {
    /// Whether it wants an answer.
    pub fn is_call(&self) -> bool {
        matches!(self, Self::Ask { .. } | Self::Propose(..))
    }

    /// How often it is sent. Those that lack a majority fall silent, so whoever misses that has nobody to ask.
    fn copies(&self) -> usize {
        if matches!(self, Self::NoMajority(_)) { LAST_WORDS } else { 1 }
    }
}

#[derive(Default)]
struct Acceptor {
    promised: Ballot,
    accepted: Option<(Ballot, Decision)>,
}

impl Acceptor {
    fn accept(&mut self, ballot: Ballot, decision: &Decision) -> bool {
        let allowed = ballot >= self.promised;
        if allowed {
            (self.promised, self.accepted) = (ballot, Some((ballot, decision.clone())));
        }
        allowed
    }
}

/// What the rest of the engine knows that bears on an agreement.
pub(crate) struct Standing<'a> {
    pub roster: &'a Roster,
    /// The failure that closed the group.
    pub accusation: Option<Failure>,
    pub failed: &'a [Rank],
    pub acknowledged: usize,
    /// What this member answers when it has not entered.
    pub otherwise: Presence,
}

impl Standing<'_> {
    fn is_accused(&self, rank: Rank) -> bool {
        let layout = self.roster.layout();
        self.accusation.is_some_and(|Failure { cause, culprit, .. }| match cause {
            Cause::Silent { whole_node: true } => layout.node_of(rank) == layout.node_of(culprit),
            Cause::Silent { whole_node: false } => rank == culprit,
            _ => false,
        })
    }
}

/// How the current agreement has ended for this member.
pub(crate) enum Ending {
    /// `call` is missing if the member had not entered, in which case the decision leaves it out.
    Decided {
        number: u64,
        call: Option<(Request, Purpose)>,
        decision: Decision,
    },
    NoMajority,
}

/// A group's agreements, which run one after another.
#[derive(Default)]
pub(crate) struct Agreements {
    calls: VecDeque<(Request, Purpose, u32)>,
    /// How many have been decided.
    number: u64,
    current: Acceptor,
    /// Kept for members that missed the last decision. None can be further behind and still be in the group.
    previous: Option<Decision>,
    coordinator: Option<Coordinator>,
    /// The coordinator that this member follows, and until when.
    loyalty: Option<(Rank, Duration)>,
    /// When it will coordinate, if it follows nobody by then.
    promote_at: Duration,
    inquire_at: Duration,
    /// The members that earlier decisions did without.
    excluded: FxHashSet<Rank>,
    /// The seats that a coordinator of the current agreement has lost touch with.
    lapsed: Runs,
    /// Who passed on the latest call, if anybody did.
    usher: Option<Rank>,
}

impl Agreements {
    pub fn is_pending(&self) -> bool {
        !self.calls.is_empty()
    }

    /// The number and purpose of each call that has not ended.
    pub fn pending(&self) -> impl Iterator<Item = (u64, Purpose)> {
        (self.number..).zip(self.calls.iter().map(|call| call.1))
    }

    pub fn is_coordinating(&self) -> bool {
        self.coordinator.is_some()
    }

    pub fn enter<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        standing: &Standing,
        call: (Request, Purpose, u32),
    ) {
        self.calls.push_back(call);
        if self.calls.len() == 1 {
            self.begin(host, standing);
        }
    }

    /// Starts on the first call of the queue, if there is one.
    pub fn begin<F: Fabric>(&mut self, host: &mut Host<F>, standing: &Standing) {
        if !self.is_pending() {
            return;
        }
        host.read_clock();
        self.promote_at = host.clock + self.stagger(host, standing);
        let (roster, rank) = (standing.roster, self.current.promised.owner.0);
        if self.current.promised != Ballot::default() && rank < roster.size() {
            // The usher is not expecting this and will hold it for a while, which pays only in a crowd.
            let usher = self.usher.filter(|_| roster.size() > CROWD);
            let vote = self.vote(host, standing, false);
            Origin { rank, usher }.reply(host, roster, self.number, vote);
        }
        self.tick(host, standing);
    }

    /// How long this member leaves coordination to lower ranks. Twice as many try in each further beat.
    fn stagger<F: Fabric>(&self, host: &Host<F>, standing: &Standing) -> Duration {
        let roster = standing.roster;
        let may_lead = |&rank: &Rank| {
            let failed = host.failed.contains_key(&roster.members.process(rank));
            !failed && !standing.is_accused(rank) && !self.excluded.contains(&rank)
        };
        match (0..roster.rank).filter(may_lead).count() {
            0 => Duration::ZERO,
            before => probe_period(roster.size()) / 2 + BEAT * (1 + before.ilog2()) + deference(roster),
        }
    }

    pub fn abandon(&mut self) -> impl Iterator<Item = (Request, Purpose)> {
        self.coordinator = None;
        self.calls.drain(..).map(|(request, purpose, _)| (request, purpose))
    }

    fn follows(&self, now: Duration) -> Option<Rank> {
        self.loyalty.filter(|&(_, until)| now < until).map(|(leader, _)| leader)
    }

    pub fn tick<F: Fabric>(&mut self, host: &mut Host<F>, standing: &Standing) {
        let Some(&(_, purpose, _)) = self.calls.front() else { return };
        self.forsake_the_failed(host, standing.roster);
        if self.coordinator.is_none() && host.clock >= self.promote_at && self.follows(host.clock).is_none() {
            if purpose == Purpose::Finalize && self.current.accepted.is_some() {
                return self.leave(host, standing.roster);
            }
            let ballot =
                Ballot { round: self.current.promised.round + 1, owner: Reverse(standing.roster.rank) };
            self.coordinator = Some(Coordinator::new(host, standing.roster, self.number, ballot, purpose));
        }
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.tick(host, &Electorate { standing, excluded: &self.excluded });
        } else if self.loyalty.is_some_and(|(_, until)| host.clock >= until.max(self.inquire_at)) {
            self.inquire(host, standing.roster);
        }
    }

    /// Loyalty to a coordinator that is known to have failed ends at once. Its successors keep their order.
    fn forsake_the_failed<F: Fabric>(&mut self, host: &Host<F>, roster: &Roster) {
        if let Some((leader, until)) = &mut self.loyalty
            && host.clock < *until
            && host.failed.contains_key(&roster.members.process(*leader))
        {
            self.promote_at = self.promote_at.saturating_sub(*until - host.clock);
            *until = host.clock;
        }
    }

    /// Ends finalizing without the decision. A proposal shows that all have entered, and those that have the decision
    /// have exited, so coordinating would only knock on every door in the job.
    fn leave<F: Fabric>(&self, host: &mut Host<F>, roster: &Roster) {
        let message = Message::NoMajority(self.current.promised);
        roster.post(host, roster.rank, Control::Agreement { number: self.number, message });
    }

    /// Asks first ranks nearby for the decision. Coordinating would find it too, but in a large group only much later.
    fn inquire<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster) {
        self.inquire_at = host.clock + probe_period(roster.size());
        for rank in tree_neighbours(roster.layout(), roster.rank) {
            if roster.layout().local_of(rank) == 0 {
                let message = Message::Inquire(self.current.promised);
                roster.post(host, rank, Control::Agreement { number: self.number, message });
            }
        }
    }

    /// Notes the answer of a member that does not know the group.
    pub fn hear_stranger<F: Fabric>(&mut self, host: &Host<F>, roster: &Roster, from: Rank, expecting: bool) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.hear_stranger(host, roster, from, expecting);
        }
    }

    pub fn hear_spare(&mut self, now: Duration, from: Process, availability: Availability) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.recruiter.hear(now, from, availability);
        }
    }

    pub fn hear<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        standing: &Standing,
        origin: Origin,
        number: u64,
        message: Message,
    ) -> Option<Ending> {
        let from = origin.rank;
        let reply = if number == self.number {
            match message {
                Message::Ask { ballot, heard, lapsed, .. } => {
                    let reply = self.promise(host, standing, from, ballot, heard);
                    if ballot == self.current.promised {
                        (self.lapsed, self.usher) = (self.lapsed.union(&lapsed), origin.usher);
                    }
                    reply
                }
                Message::Propose(ballot, decision) if self.current.accept(ballot, &decision) => {
                    self.follow(host, standing, from, true);
                    Message::Accepted(ballot)
                }
                Message::Propose(..) => {
                    self.vote(host, standing, self.follows(host.clock).is_some_and(|leader| leader < from))
                }
                Message::Decide(ballot, decision) => {
                    if let Some(coordinator) = &mut self.coordinator {
                        coordinator.pass_on(host, standing.roster, ballot, &decision);
                    }
                    return self.learn(standing.roster, ballot, decision);
                }
                Message::NoMajority(ballot) => {
                    return (ballot == self.current.promised && self.is_pending())
                        .then_some(Ending::NoMajority);
                }
                Message::Inquire(_) => return None,
                Message::Vote(_) | Message::Accepted(_) => {
                    self.count(host, standing, &[from], number, message);
                    return None;
                }
            }
        } else {
            self.answer_out_of_step(number, message)?
        };
        origin.reply(host, standing.roster, number, reply);
        None
    }

    /// Hands the coordinator an answer that all of `from` have given.
    pub fn count<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        standing: &Standing,
        from: &[Rank],
        number: u64,
        message: Message,
    ) {
        if let Some(coordinator) = self.coordinator.as_mut().filter(|_| number == self.number) {
            coordinator.hear(host, &Electorate { standing, excluded: &self.excluded }, from, message);
        }
    }

    /// Tells a member that is one agreement behind what was decided, under its own ballot so that it may learn
    /// it. A coordinator that is ahead gets a sign of life.
    fn answer_out_of_step(&self, number: u64, message: Message) -> Option<Message> {
        let (Message::Ask { ballot, .. } | Message::Propose(ballot, _) | Message::Inquire(ballot)) = message
        else {
            return None;
        };
        if number.wrapping_add(1) == self.number {
            return Some(Message::Decide(ballot, self.previous.clone()?));
        }
        let vote = Vote {
            promised: Ballot::default(),
            loyal_elsewhere: false,
            presence: Presence::Awaited,
            accepted: None,
        };
        (number > self.number && message.is_call()).then_some(Message::Vote(vote))
    }

    fn promise<F: Fabric>(
        &mut self,
        host: &Host<F>,
        standing: &Standing,
        from: Rank,
        ballot: Ballot,
        heard: bool,
    ) -> Message {
        let loyal_elsewhere = self.follows(host.clock).is_some_and(|leader| leader < from);
        if !loyal_elsewhere && ballot >= self.current.promised {
            let is_new = std::mem::replace(&mut self.current.promised, ballot) != ballot;
            // A coordinator that has gone deaf must not keep its followers for ever.
            if heard || is_new {
                self.follow(host, standing, from, heard);
            }
        }
        self.vote(host, standing, loyal_elsewhere)
    }

    fn follow<F: Fabric>(&mut self, host: &Host<F>, standing: &Standing, leader: Rank, heard: bool) {
        let period = probe_period(standing.roster.size());
        let until = host.clock + if heard { 2 * period } else { period };
        self.loyalty = Some((leader, until));
        if leader != standing.roster.rank {
            self.coordinator = None;
            self.promote_at = until + BEAT * (standing.roster.rank + 1).ilog2() + deference(standing.roster);
        }
    }

    fn vote<F: Fabric>(&self, host: &Host<F>, standing: &Standing, loyal_elsewhere: bool) -> Message {
        let presence = self.calls.front().map_or(standing.otherwise.clone(), |&(_, purpose, flags)| {
            let mut seats: Vec<_> =
                standing.failed.iter().map(|&rank| standing.roster.layout().seat_of(rank)).collect();
            seats.sort_unstable();
            let estranged = self.estranged(host, standing);
            Presence::Entered(Entry {
                purpose,
                flags,
                failed: seats.into_iter().collect(),
                estranged,
                was_cut_off: host.contact.was_cut_off(host.clock),
                acknowledged: standing.acknowledged,
            })
        });
        let Acceptor { promised, ref accepted } = self.current;
        Message::Vote(Vote { promised, loyal_elsewhere, presence, accepted: accepted.clone() })
    }

    /// The seats that this member, or a coordinator that it has followed, has lost touch with.
    fn estranged<F: Fabric>(&self, host: &Host<F>, standing: &Standing) -> Runs {
        let roster = standing.roster;
        let ranks = host.contact.estranged().filter_map(|process| roster.members.rank_of(process));
        self.lapsed.union(&ranks.map(|rank| roster.layout().seat_of(rank)).collect())
    }

    fn learn(&mut self, roster: &Roster, ballot: Ballot, decision: Decision) -> Option<Ending> {
        let missing: Vec<_> = decision.missing(roster).collect();
        // To be left out is always safe to learn.
        if !self.current.accept(ballot, &decision) && !missing.contains(&roster.rank) {
            return None;
        }
        self.excluded.extend(missing);
        self.lapsed = Runs::default();
        (self.previous, self.current) = (Some(decision.clone()), Acceptor::default());
        (self.coordinator, self.loyalty, self.number) = (None, None, self.number + 1);
        let call = self.calls.pop_front().map(|(request, purpose, _)| (request, purpose));
        Some(Ending::Decided { number: self.number - 1, call, decision })
    }
}

/// How much longer a member of a large group waits for a call before it coordinates. A call may be slow to come, and
/// thousands must not take over at once: the nodes' first ranks do so one by one, and only then the others.
fn deference(roster: &Roster) -> Duration {
    let layout = roster.layout();
    let place = layout.seat_of(roster.rank) as f64 / roster.size() as f64;
    cold_start(layout.nodes()).mul_f64(place + if layout.local_of(roster.rank) == 0 { 1.0 } else { 2.0 })
}

impl Decision {
    pub fn failed(&self, roster: &Roster) -> impl Iterator<Item = Rank> {
        self.failed.below(roster.size()).map(|seat| roster.layout().rank_in_seat(seat))
    }

    /// The failed and then the departed.
    pub fn missing(&self, roster: &Roster) -> impl Iterator<Item = Rank> {
        let departed = self.departed.below(roster.size()).map(|seat| roster.layout().rank_in_seat(seat));
        self.failed(roster).chain(departed)
    }
}
