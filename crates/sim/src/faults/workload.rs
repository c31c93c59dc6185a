//! An application that survives: it works in laps, commits each by agreement, and rebuilds after an error.
//!
//! It checks on the spot what one process can check: answers, refusals, and that all decide alike.

use std::cell::{RefCell, RefMut};
use std::time::Duration;

use fastrand::Rng;
use rustc_hash::FxHashSet;
use shoal_engine::{Backlog, Engine, Error, ErrorKind, Outcome, Request, SendMode};
use shoal_plan::{Call, Rank};
use shoal_wire::{CommId, Process};

use super::history::{
    Activity, Decision, History, Incident, Meeting, Processes, Revocation, TeamId, Verdict, Wait,
};
use super::reckoning::Reckoning;
use super::schedule::{Cue, Fault, Misdeed};
use super::script::{self, Act, LONG_COMPUTATION, MOST_RANKS, Script, Shift};
use crate::fabric::Port;
use crate::{Caller, Pending};

/// The laps that one group must commit for the job to be done.
const LAPS: usize = 2;

/// The rebuilds after which the application gives up. One broken link evicts nobody, so it can spoil every new group.
const GENERATIONS: usize = 12;

/// The flag that says that a lap went well. Below it each [witness](witnesses) clears one bit, to show that it was heard.
const SOUND: u32 = 1 << MOST_RANKS;

/// Votes are numbered apart from other meetings, of which an error makes ranks skip different numbers.
const FIRST_VOTE: usize = 1 << 32;

/// Why a lap or a vote was cut short.
pub enum Stop {
    /// After an error. The application recovers.
    Recover,
    /// The process is to exit.
    Exit,
}

/// A collective that is under way.
type Started = (Meeting, Call, Pending);

/// One process's handle on a group.
pub struct Seat {
    pub id: TeamId,
    pub comm: CommId,
    pub members: Processes,
    pub rank: Rank,
    meetings: usize,
    votes: usize,
}

pub struct Application<'a> {
    pub caller: Caller,
    history: &'a RefCell<History>,
    reckoning: &'a RefCell<Reckoning>,
    pub script: Script,
    /// Decides what this process does in its own way.
    pub whim: Rng,
    /// The groups that it has joined in this generation.
    seats: RefCell<Vec<(TeamId, CommId)>>,
}

impl<'a> Application<'a> {
    pub fn new(
        caller: Caller,
        history: &'a RefCell<History>,
        reckoning: &'a RefCell<Reckoning>,
        script: Script,
    ) -> Self {
        let whim = script::rng_for(script.seed, ("whim", caller.me()));
        Self { whim, caller, history, reckoning, script, seats: RefCell::default() }
    }

    pub async fn live(mut self) {
        self.caller.set_abrupt_end(true);
        let mut whole = self.join().await;
        loop {
            match self.work(&mut whole).await {
                Ok(()) => return self.finalize(&whole).await,
                Err(Stop::Recover) if whole.id.generation == GENERATIONS => {
                    self.history().surrenders.push((whole.id, self.caller.now()));
                    return self.finalize(&whole).await;
                }
                Err(Stop::Exit) => return,
                Err(Stop::Recover) => {}
            }
            self.roll_back();
            self.seats.take();
            let Ok(next) = self.recover(&mut whole).await else { return };
            self.caller.with(|engine| engine.free(whole.comm));
            whole = next;
        }
    }

    /// A spare belongs to the first generation that has it, which is a new one if nobody has seen it yet.
    async fn join(&self) -> Seat {
        let (comm, me) = (self.caller.world().await, self.caller.me());
        self.history().has_worked[me] = true;
        let generation = self.history().generations().take_while(|team| !team.members.contains(&me)).count();
        self.take_seat(TeamId::whole(generation), comm)
    }

    pub fn take_seat(&self, id: TeamId, comm: CommId) -> Seat {
        let (members, rank) = (self.members(comm), self.caller.place_in(comm).0);
        self.caller.trace(format_args!("joins {id:?}: {members:?}"));
        assert_eq!(members[rank], self.caller.me());
        let mut history = self.history();
        let begun_at = match history.teams.get(&id) {
            Some(team) => team.begun_at,
            None => history.latest_meeting_began(TeamId::whole(id.generation.saturating_sub(1))),
        };
        history.found(id, members.clone(), begun_at);
        self.seats.borrow_mut().push((id, comm));
        Seat { id, comm, members, rank, meetings: 0, votes: 0 }
    }

    async fn work(&mut self, whole: &mut Seat) -> Result<(), Stop> {
        let first_balance = self.caller.with(|engine| engine.backlog().balance);
        for lap in 0..LAPS {
            let mut part = None;
            let result = self.lap(whole, &mut part, lap).await;
            if matches!(result, Err(Stop::Exit)) {
                return result;
            }
            if result.is_err() {
                self.roll_back();
                part.iter().chain([&*whole]).for_each(|seat| self.revoke(seat));
            }
            part.inspect(|seat| self.caller.with(|engine| engine.free(seat.comm)));
            // Some applications rebuild without asking whether they need to.
            let skips_agreement = script::rng_for(self.script.seed, ("skip", whole.id, lap)).u8(..10) == 0;
            let own = self.caller.with(|engine| engine.backlog());
            let own = Backlog { balance: own.balance - first_balance, ..own };
            self.history().backlogs.entry((whole.id, lap)).or_default().extend(result.is_ok().then_some(own));
            if skips_agreement || !self.agree(whole, result.is_ok()).await? {
                return Err(Stop::Recover);
            }
            self.check_commit(whole, lap);
        }
        Ok(())
    }

    /// A checkpoint is refused if messages seem to be under way. After a lap that went well for all, none is.
    fn check_commit(&self, whole: &Seat, lap: usize) {
        let all = &self.history().backlogs[&(whole.id, lap)];
        if self.script.is_model && all.len() == whole.members.len() {
            let is_quiet = all.iter().map(|it| it.balance).sum::<i64>() == 0
                && all.iter().all(|it| !it.has_unreceived && !it.is_receiving);
            assert!(is_quiet, "a commit would be refused after lap {lap} of {:?}: {all:?}", whole.id);
        }
    }

    /// A model revokes all its groups at once, whatever is under way in them.
    fn roll_back(&self) {
        if !self.script.is_model {
            return;
        }
        let entered_at = self.caller.now();
        self.caller.with(Engine::revoke_all);
        for &(id, comm) in &*self.seats.borrow() {
            if self.caller.with(|engine| engine.knows(comm) && engine.is_revoked(comm)) {
                self.note_revocation(id, entered_at);
            }
        }
    }

    async fn lap(&mut self, whole: &mut Seat, part: &mut Option<Seat>, lap: usize) -> Result<(), Stop> {
        let mut rng = script::rng_for(self.script.seed, (whole.id, lap));
        if rng.bool() {
            *part = Some(self.split(whole, lap, &mut rng).await?);
        }
        for _ in 0..rng.usize(1..6) {
            self.compute().await;
            let comms: Vec<_> = part.iter().chain([&*whole]).map(|seat| seat.comm).collect();
            let seat = part.as_mut().filter(|_| rng.bool()).unwrap_or(whole);
            match self.script.act(&mut rng.fork(), seat.members.len()) {
                Act::Collectives(calls) => {
                    let misdeed = self.misbehave(seat, &comms).await?;
                    let started = calls.iter().map(|call| (seat.next_meeting(), seat.comm, call)).collect();
                    self.collectives(seat, started, misdeed).await?;
                }
                Act::Persistent(calls) => {
                    let (misdeed, mut shadows) = (self.misbehave(seat, &comms).await?, Vec::new());
                    let result = self.persistent(seat, &calls, misdeed, &mut shadows).await;
                    shadows.into_iter().for_each(|shadow| self.caller.with(|engine| engine.free(shadow)));
                    result?;
                }
                Act::Shift(shift) => self.shift(seat, shift).await?,
                Act::Swap(swap) => self.swap(seat, swap).await?,
                Act::Flood(flood) => self.flood(seat, &flood).await?,
                Act::Crowd(crowd) => self.crowd(seat, &crowd).await?,
                Act::UsersReduction(call) => self.reduce_by_own_operation(seat, &call).await?,
                Act::Window(epochs) => self.window(seat, &epochs).await?,
            }
        }
        Ok(())
    }

    async fn split(&mut self, whole: &mut Seat, lap: usize, rng: &mut Rng) -> Result<Seat, Stop> {
        let colours: Vec<u8> = whole.members.iter().map(|_| rng.u8(..2)).collect();
        let colour = colours[whole.rank];
        let id = TeamId { part: Some((lap, colour)), ..whole.id };
        let members = whole.members.iter().zip(&colours).filter(|&(_, &other)| other == colour);
        let members = self.history().share(members.map(|(&process, _)| process).collect());
        drop(colours);
        self.history().found(id, members, self.caller.now());
        let meeting = self.enter(whole);
        match self.observe(meeting, Activity::Collective, self.caller.split(whole.comm, colour)).await {
            Ok(comm) => Ok(self.take_seat(id, comm)),
            Err(_) => Err(self.miss(id)),
        }
    }

    /// Others may have made the group, and must not wait for this rank in it.
    pub fn miss(&self, id: TeamId) -> Stop {
        let no_show = (self.caller.me(), self.caller.turn_began());
        self.history().teams.entry(id).and_modify(|team| team.no_shows.push(no_show));
        Stop::Recover
    }

    async fn persistent(
        &mut self,
        seat: &mut Seat,
        calls: &[Call],
        mut misdeed: Option<Misdeed>,
        shadows: &mut Vec<CommId>,
    ) -> Result<(), Stop> {
        for _ in calls {
            let (meeting, making) = (self.enter(seat), self.caller.run(|engine| engine.shadow(seat.comm)));
            match self.observe(meeting, Activity::Collective, making).await {
                Ok(Outcome::Created(shadow)) => shadows.push(shadow),
                _ => return Err(self.insist_on_refusal(seat)),
            }
        }
        for _ in 0..2 {
            let mut starts: Vec<_> = calls
                .iter()
                .zip(&*shadows)
                .map(|(call, &shadow)| (seat.next_meeting(), shadow, call))
                .collect();
            self.whim.shuffle(&mut starts);
            self.collectives(seat, starts, misdeed.take()).await?;
        }
        Ok(())
    }

    pub async fn collectives(
        &mut self,
        seat: &Seat,
        calls: Vec<(Meeting, CommId, &Call)>,
        misdeed: Option<Misdeed>,
    ) -> Result<(), Stop> {
        let started = self.start_collectives(seat, calls, misdeed);
        self.compute().await;
        let mut result = Ok(());
        for started in started {
            if self.finish_collective(seat, started).await.is_err() {
                result = Err(self.insist_on_refusal(seat));
            }
        }
        result
    }

    /// The operation runs only while its rank waits, so no rank computes inside the call.
    async fn reduce_by_own_operation(&mut self, seat: &mut Seat, call: &Call) -> Result<(), Stop> {
        let calls = vec![(seat.next_meeting(), seat.comm, call)];
        self.caller.set_own_operations(true);
        let started = self.start_collectives(seat, calls, None).remove(0);
        self.caller.set_own_operations(false);
        self.finish_collective(seat, started).await.map_err(|_| self.insist_on_refusal(seat))
    }

    /// The groups all have the members of `seat`.
    pub fn start_collectives(
        &mut self,
        seat: &Seat,
        calls: Vec<(Meeting, CommId, &Call)>,
        mut misdeed: Option<Misdeed>,
    ) -> Vec<Started> {
        let size = seat.members.len();
        let mut started = Vec::new();
        for (meeting, comm, right) in calls {
            let traffic = self.reckoning.borrow_mut().traffic(self.script.seed, meeting, right, size);
            // A wrong call does not count as entering, so nobody may succeed in this meeting.
            let call = if misdeed.take().is_some() {
                self.wrong_call(meeting, right, size)
            } else {
                self.note_entry(meeting, Cue::Call);
                traffic.as_ref().map_or_else(|| right.clone(), |traffic| traffic.call(seat.rank))
            };
            let call = script::personalise(call, seat.rank, &mut self.whim);
            self.caller.trace(format_args!("starts {meeting:?}: {call:?}"));
            let contribution = script::data(
                self.script.seed,
                (meeting, seat.rank),
                call.contribution_bytes(seat.rank, size),
            );
            started.push((meeting, call.clone(), self.caller.collective(comm, call, &contribution)));
        }
        started
    }

    pub async fn finish_collective(
        &self,
        seat: &Seat,
        (meeting, call, pending): Started,
    ) -> Result<(), Error> {
        let (_, output) = self.observe(meeting, Activity::Collective, self.caller.finish(pending)).await?;
        let mut reckoning = self.reckoning.borrow_mut();
        let is_exact =
            output == reckoning.output(self.script.seed, meeting, &call, seat.rank, seat.members.len());
        assert!(is_exact, "process {} got a wrong answer in {meeting:?}", self.caller.me());
        Ok(())
    }

    /// A call that nobody else makes in this meeting, not even another who errs.
    fn wrong_call(&mut self, meeting: Meeting, right: &Call, size: usize) -> Call {
        loop {
            let call = script::variation(right, size, &mut self.whim);
            if call != *right && self.history().wrong_calls.insert((meeting, call.clone())) {
                return call;
            }
        }
    }

    fn insist_on_refusal(&self, seat: &Seat) -> Stop {
        let barrier = Call::BARRIER;
        let Pending { request, .. } = self.caller.collective(seat.comm, barrier, &[]);
        let outcome = self.caller.with(|engine| engine.take(request));
        assert!(
            matches!(outcome, Some(Err(_))),
            "process {} was not refused after an error",
            self.caller.me()
        );
        Stop::Recover
    }

    /// Sends a message that nobody will receive, and takes it back.
    async fn cancel_decoy(&mut self, seat: &mut Seat, shift: Shift) -> Result<(), Stop> {
        let (meeting, to) = (self.enter(seat), (seat.rank + shift.distance) % seat.members.len());
        let send = self.caller.send(seat.comm, to, 1, vec![0; shift.bytes], SendMode::Synchronous);
        self.compute().await;
        self.caller.with(|engine| engine.retract(send.request));
        let ended =
            self.observe(meeting, Activity::Message(seat.members[to]), self.caller.finish(send)).await;
        assert_eq!(ended.map_err(|_| Stop::Recover)?.0, Outcome::Cancelled, "in {meeting:?}");
        Ok(())
    }

    pub async fn shift(&mut self, seat: &mut Seat, shift: Shift) -> Result<(), Stop> {
        let Shift { distance, bytes, mode, is_claimed, has_decoy } = shift;
        if has_decoy {
            self.cancel_decoy(seat, shift).await?;
        }
        // To enter is to be ready for the message, which one that will probe for it is not while it computes.
        if is_claimed {
            self.compute().await;
        }
        let (meeting, (to, from)) = (self.enter(seat), seat.peers(distance));
        self.caller
            .trace(format_args!("starts {meeting:?}: {bytes} bytes to rank {to} and from rank {from}"));
        // One tag for all, so that a message that is lost or repeated shows up in the next shift.
        let send = self.caller.send(
            seat.comm,
            to,
            0,
            script::data(self.script.seed, (meeting, seat.rank), bytes),
            mode,
        );
        // A decoy that outlives its cancellation shows up in a later shift.
        let tag = (self.whim.bool() || has_decoy).then_some(0);
        let posted = (!is_claimed).then(|| self.caller.receive(seat.comm, Some(from), tag, bytes));
        if !is_claimed {
            self.compute().await;
        }
        let receiving = async {
            let receive = match posted {
                Some(receive) => receive,
                None => self.caller.claim(seat.comm, Some(from), tag).await?,
            };
            self.caller.finish(receive).await
        };
        let received = self.observe(meeting, Activity::Message(seat.members[from]), receiving).await;
        match &received {
            Ok((outcome, data)) => {
                let is_whole = matches!(outcome, Outcome::Received(envelope) if (envelope.source, envelope.bytes) == (from, bytes));
                let is_exact = is_whole && *data == script::data(self.script.seed, (meeting, from), bytes);
                assert!(is_exact, "process {} got a wrong message in {meeting:?}", self.caller.me());
            }
            Err(_) => self.revoke(seat),
        }
        let sent = self.observe(meeting, Activity::Message(seat.members[to]), self.caller.finish(send)).await;
        received.and(sent).map(drop).map_err(|_| Stop::Recover)
    }

    /// Does what the schedule has tempted this process to do. A mismatch is left to the next call.
    async fn misbehave(&mut self, seat: &Seat, comms: &[CommId]) -> Result<Option<Misdeed>, Stop> {
        let (me, now) = (self.caller.me(), self.caller.turn_began());
        let Some(misdeed) = self.history().temptations[me].take_if(|_| seat.members.len() > 1) else {
            return Ok(None);
        };
        self.caller.trace(format_args!("commits {misdeed:?}"));
        let is_final = matches!(misdeed, Misdeed::Exit | Misdeed::Finalize | Misdeed::Free);
        let span = now..if is_final { Duration::MAX } else { now };
        self.history().incidents.push(Incident { fault: Fault::Misdeed(me, misdeed), span });
        match misdeed {
            Misdeed::Mismatch => return Ok(Some(misdeed)),
            Misdeed::InvalidArgument => {
                self.caller.with(|engine| engine.reject(seat.comm));
                return Err(self.insist_on_refusal(seat));
            }
            Misdeed::Exit => {}
            Misdeed::Finalize => self.finalize(seat).await,
            Misdeed::Free => {
                comms.iter().for_each(|&comm| self.caller.with(|engine| engine.free(comm)));
                self.caller.compute(LONG_COMPUTATION).await;
            }
        }
        Err(Stop::Exit)
    }

    /// Whether the lap went well for everybody who was heard.
    async fn agree(&mut self, whole: &mut Seat, is_sound: bool) -> Result<bool, Stop> {
        let (me, size) = (self.caller.me(), whole.members.len());
        let own_bit = witnesses(size).position(|rank| rank == whole.rank).map_or(0, |bit| 1 << bit);
        let ballot = (SOUND * u32::from(is_sound)) | ((SOUND - 1) & !own_bit);
        let meeting = whole.next_vote();
        self.history().ballots.entry(meeting).or_default().insert(me, ballot);
        let Outcome::Agreed { flags, unacknowledged } =
            self.vote(meeting, |engine| engine.agree(whole.comm, ballot)).await?
        else {
            panic!("an agreement gives flags");
        };
        self.decide(meeting, Decision::Flags { flags, reports_failure: unacknowledged.is_some() });
        let history = self.history();
        let ballots = &history.ballots[&meeting];
        let (mut heard, mut left_out) = (ballot, Vec::new());
        for (bit, rank) in witnesses(size).enumerate() {
            let process = whole.members[rank];
            if flags & (1 << bit) == 0 {
                heard &= ballots.get(&process).expect("only ranks that voted are heard");
            } else {
                assert_ne!(rank, whole.rank, "process {process} went on from an agreement that left it out");
                assert!(unacknowledged.is_some(), "{meeting:?} left out process {process} without saying so");
                left_out.push(process);
            }
        }
        // Any other rank was heard if no failure is reported, and else it may have been.
        assert!(unacknowledged.is_some() || ballots.len() == size, "{meeting:?} did not wait for everybody");
        if size > MOST_RANKS && (unacknowledged.is_none() || flags & SOUND == 0) {
            let others = ballots.values().filter(|&&ballot| ballot | SOUND == 2 * SOUND - 1);
            heard = others.fold(heard, |heard, ballot| heard & ballot);
        }
        drop(history);
        assert_eq!(flags, heard, "the flags of {meeting:?} are not those of the ranks that were heard");
        self.note_verdict(whole, left_out.into());
        Ok(flags & SOUND != 0)
    }

    async fn recover(&mut self, old: &mut Seat) -> Result<Seat, Stop> {
        let (comm, mut with_spares) =
            (old.comm, script::rng_for(self.script.seed, ("spares", old.id)).u8(..3) > 0);
        let mut has_insisted = false;
        loop {
            let meeting = old.next_vote();
            match self
                .vote(meeting, |engine| if with_spares { engine.rebuild(comm) } else { engine.shrink(comm) })
                .await
            {
                Ok(Outcome::Created(comm)) => {
                    self.decide(meeting, Decision::Comm(self.members(comm)));
                    let new = self.take_seat(TeamId::whole(old.id.generation + 1), comm);
                    let known = self.history().left_out.get(&old.id).cloned();
                    self.note_verdict(
                        old,
                        known.unwrap_or_else(|| self.check_succession(old, &new, with_spares)),
                    );
                    return Ok(new);
                }
                Ok(_) => panic!("a recovery gives a group"),
                // This application insists, to see more generations.
                Err(Stop::Recover) if self.history().decisions[&meeting] == Decision::BrokenLink => {
                    assert!(
                        !std::mem::replace(&mut has_insisted, true),
                        "a program that insists must get a group"
                    );
                }
                Err(Stop::Recover) => assert!(std::mem::take(&mut with_spares), "a shrink needs no spares"),
                Err(Stop::Exit) => return Err(Stop::Exit),
            }
        }
    }

    /// Returns those that were left out. All have decided alike, so only the first to learn of it need check.
    fn check_succession(&self, old: &Seat, new: &Seat, with_spares: bool) -> Processes {
        let (mut history, successors) = (self.history(), new.members.iter().collect::<FxHashSet<_>>());
        let (kept, dropped): (Vec<Process>, _) =
            old.members.iter().partition(|process| successors.contains(process));
        if with_spares {
            assert_eq!(new.members.len(), old.members.len(), "a rebuild keeps the size");
            for (before, after) in
                old.members.iter().zip(&*new.members).filter(|(before, after)| before != after)
            {
                let has_served =
                    history.generations().take(new.id.generation).any(|team| team.members.contains(after));
                assert!(!has_served, "process {after} replaced process {before}, but is not a fresh spare");
            }
        } else {
            assert_eq!(*new.members, kept, "a shrink keeps the order and adds nobody");
        }
        history.left_out.entry(old.id).or_insert(dropped.into()).clone()
    }

    /// [`Stop::Recover`] means that there were too few spares, or that a link stays broken.
    async fn vote(
        &mut self,
        meeting: Meeting,
        start: impl Fn(&mut Engine<Port>) -> Request,
    ) -> Result<Outcome, Stop> {
        self.compute().await;
        self.note_entry(meeting, Cue::Vote);
        self.caller.trace(format_args!("votes in {meeting:?}"));
        let result = loop {
            match self.observe(meeting, Activity::Vote, self.caller.run(&start)).await {
                Err(error) if error.kind == ErrorKind::NoQuorum => {}
                result => break result,
            }
        };
        result.map_err(|error| {
            if error.kind == ErrorKind::TooFewSpares {
                self.decide(meeting, Decision::TooFewSpares);
                return Stop::Recover;
            }
            if error.kind == ErrorKind::BrokenLink {
                self.decide(meeting, Decision::BrokenLink);
                return Stop::Recover;
            }
            self.history().outcasts.insert(self.caller.me(), self.caller.now());
            Stop::Exit
        })
    }

    fn decide(&self, meeting: Meeting, decision: Decision) {
        self.caller.trace(format_args!("learns {decision:x?}"));
        let mut history = self.history();
        history.cues.push((Cue::Decision, self.caller.me()));
        let first = history.decisions.entry(meeting).or_insert(decision.clone()).clone();
        let is_over = || history.workers().any(|process| history.has_finalized(process, self.caller.now()));
        assert_eq!(
            first,
            decision,
            "{meeting:?} was decided in two ways{}",
            if is_over() { ", the second after the job had ended" } else { "" }
        );
    }

    async fn finalize(&self, seat: &Seat) {
        let outcome =
            self.observe((seat.id, usize::MAX), Activity::Finalize, self.caller.run(Engine::finalize)).await;
        // The oracles judge an error. There is nothing else to do about it.
        drop(outcome);
        self.caller.set_abrupt_end(false);
        let history = &mut *self.history();
        history.finalized_at.insert(self.caller.me(), self.caller.now());
        history.waits_when_finalized.insert(self.caller.me(), history.waits.len());
    }

    fn note_revocation(&self, id: TeamId, entered_at: Duration) {
        let revocation = Revocation { revoker: self.caller.me(), at: self.caller.turn_began(), entered_at };
        self.history().teams.entry(id).and_modify(|team| team.revocations.push(revocation));
    }

    pub fn revoke(&self, seat: &Seat) {
        self.note_revocation(seat.id, self.caller.now());
        let failed = self.caller.with(|engine| {
            engine.revoke(seat.comm);
            engine.failed(seat.comm)
        });
        let failed = self.history().share(failed.into_iter().map(|rank| seat.members[rank]).collect());
        self.note_verdict(seat, failed);
    }

    fn note_verdict(&self, seat: &Seat, processes: Processes) {
        let verdict = Verdict { team: seat.id, judge: self.caller.me(), processes, at: self.caller.now() };
        self.history().verdicts.push(verdict);
    }

    pub async fn compute(&mut self) {
        if let Some(time) = self.script.computation(&mut self.whim) {
            self.caller.trace(format_args!("computes for {time:?}"));
            self.caller.compute(time).await;
        }
    }

    pub fn enter(&self, seat: &mut Seat) -> Meeting {
        let meeting = seat.next_meeting();
        self.note_entry(meeting, Cue::Call);
        meeting
    }

    fn note_entry(&self, meeting: Meeting, cue: Cue) {
        let mut history = self.history();
        history.entries.entry(meeting).or_default().insert(self.caller.me(), self.caller.now());
        history.cues.push((cue, self.caller.me()));
    }

    /// Waits, and enters the wait in the history.
    pub async fn observe<T>(
        &self,
        meeting: Meeting,
        activity: Activity,
        wait: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let (process, index) = (self.caller.me(), self.history().waits.len());
        self.history().waits.push(Wait { process, meeting, activity, since: self.caller.now(), end: None });
        let result = wait.await;
        let mut history = self.history();
        history.waits[index].end = Some((self.caller.now(), result.as_ref().map(drop).map_err(Error::clone)));
        match &result {
            Ok(_) if matches!(activity, Activity::Collective | Activity::CreateFromGroup) => {
                let entered = history.entries.get(&meeting).map_or(0, |entries| entries.len());
                let size = history.teams[&meeting.0].members.len();
                assert_eq!(
                    entered, size,
                    "process {process} succeeded in {meeting:?}, which not all had entered"
                );
            }
            Ok(_) => {}
            Err(error) => {
                self.caller.trace(format_args!("fails in {meeting:?}: {:?}: {error}", error.kind));
                history.cues.push((Cue::Error, process));
            }
        }
        result
    }

    fn members(&self, comm: CommId) -> Processes {
        let group = self.caller.with(|engine| engine.group(comm).clone());
        self.history().share(group.processes().collect())
    }

    pub fn history(&self) -> RefMut<'a, History> {
        self.history.borrow_mut()
    }
}

/// The ranks that have a bit of their own in an agreement's flags: all of a small group, and of a large one the first,
/// the last and some evenly between.
fn witnesses(size: usize) -> impl Iterator<Item = Rank> {
    let count = size.min(MOST_RANKS);
    (0..count).map(move |bit| bit * (size - 1) / (count - 1).max(1))
}

impl Seat {
    /// The ranks that are so far above and below this one, on a ring.
    pub fn peers(&self, distance: usize) -> (Rank, Rank) {
        let size = self.members.len();
        ((self.rank + distance) % size, (self.rank + size - distance) % size)
    }

    pub fn next_meeting(&mut self) -> Meeting {
        self.meetings += 1;
        (self.id, self.meetings)
    }

    fn next_vote(&mut self) -> Meeting {
        self.votes += 1;
        (self.id, FIRST_VOTE + self.votes)
    }
}
