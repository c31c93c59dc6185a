//! The engine's face: starting operations, driving them and collecting their results.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_plan::{Machine, Rank};

use crate::compound::{Compound, Rejections, Reminders, Rolls};
use crate::control::Phase;
use crate::error::{Cause, Failure};
use crate::fault::{Answers, Overflow, Soundings, Spares};
use crate::founding::{Prospect, Sequel};
use crate::group::Group;
use crate::host::Host;
use crate::inbound::Premature;
use crate::limits::{BEAT, MANY_REQUESTS, POLLED_STALLS};
use crate::losses::Unattended;
use crate::mailbox::Pattern;
use crate::miscarriage::{Miscarriage, NewGroups};
use crate::parting::MovedOutput;
use crate::working::Working;
use crate::{
    Buffer, Claim, Envelope, Error, Fabric, GroupId, Invocation, Job, Members, Missed, Notice, Outcome,
    Process, Purpose, Request, SendMode, Signature, Sources, Tag, Upcall,
};

/// One process's share of every protocol. It never blocks: its owner calls [`progress`](Self::progress) and
/// [`tick`](Self::tick) until a request is complete.
///
/// A [`GroupId`] passed to it must be one that it has issued and that has not been freed.
pub struct Engine<F: Fabric> {
    pub(crate) host: Host<F>,
    pub(crate) groups: FxHashMap<GroupId, Box<Group<F>>>,
    pub(crate) working: Working,
    pub(crate) retired: VecDeque<GroupId>,
    pub(crate) world: Option<GroupId>,
    /// The groups that are being made. Only then can a frame for an unknown group be early rather than stale.
    pub(crate) prospects: VecDeque<Prospect>,
    /// The latest calls that should have made one.
    pub(crate) miscarriages: VecDeque<Miscarriage>,
    pub(crate) new_groups: NewGroups,
    /// The calls that were [missed](crate::missed) on groups that are being made, in order, each with the request that makes its group.
    pub(crate) early_calls: Vec<(Request, Missed)>,
    /// How many it has coined, for groups that have no parent to be named after.
    pub(crate) names: u64,
    /// How many partitioned receives it has made.
    pub(crate) channels: u64,
    pub(crate) premature: Vec<Premature<F::Memory>>,
    /// By the indices of their requests.
    pub(crate) compounds: FxHashMap<usize, Box<Compound<F::Memory>>>,
    /// Empty unless the process is exiting.
    pub(crate) moved_outputs: FxHashMap<Request, Vec<MovedOutput<F::Memory>>>,
    pub(crate) reminders: Reminders,
    pub(crate) rejections: Rejections,
    pub(crate) rolls: Rolls,
    pub(crate) spares: Spares,
    pub(crate) answers: Answers,
    pub(crate) soundings: Soundings,
    pub(crate) overflow: Overflow,
    /// Why this process takes no further part.
    pub(crate) ousted: Option<Cause>,
    /// The call of `finalize`, until it ends.
    pub(crate) finalizing: Option<Request>,
    /// That call is still waiting for freed receives.
    pub(crate) is_draining: bool,
    /// How many views the last pass took in, and whether it did anything else.
    pub(crate) views: usize,
    has_worked: bool,
    /// Whether any pass has worked since news was last taken, and how many requests had ended by then.
    pub(crate) has_news: bool,
    ended: u64,
    beat_at: Duration,
    /// The first request that had not been made at the last beat.
    fresh: u64,
}

impl<F: Fabric> Engine<F> {
    /// Starts with the world, unless this process is a spare.
    pub fn new(fabric: F, job: Job) -> Self {
        let everybody = Arc::new(Members::new(0..job.nodes.len(), &job.nodes));
        Self::among(everybody, fabric, job)
    }

    /// The same, given all the job's processes in order, so that the engines of a simulation can share them.
    pub fn among(everybody: Arc<Members>, fabric: F, job: Job) -> Self {
        let (workers, alone) = (job.spare_processes().start, Arc::new(Members::new([job.me], &job.nodes)));
        let world = (job.me < workers).then(|| match job.spares {
            0 => everybody.clone(),
            _ => Arc::new(Members::new(0..workers, &job.nodes)),
        });
        let mut engine = Self {
            host: Host::new(fabric, job, everybody.clone()),
            groups: FxHashMap::default(),
            working: Working::default(),
            retired: VecDeque::new(),
            world: None,
            prospects: world.is_none().then_some(Prospect::Welcome).into_iter().collect(),
            miscarriages: VecDeque::new(),
            new_groups: NewGroups::default(),
            early_calls: Vec::new(),
            names: 0,
            channels: 0,
            premature: Vec::new(),
            compounds: FxHashMap::default(),
            moved_outputs: FxHashMap::default(),
            reminders: Reminders::default(),
            rejections: Rejections::default(),
            rolls: Rolls::default(),
            spares: Spares::default(),
            answers: Answers::default(),
            soundings: Soundings::default(),
            overflow: Overflow::default(),
            ousted: None,
            finalizing: None,
            is_draining: false,
            views: 0,
            has_worked: false,
            has_news: false,
            ended: 0,
            beat_at: Duration::ZERO,
            fresh: 0,
        };
        engine.found(GroupId::JOB, everybody, &[]);
        engine.found(GroupId::ALONE, alone, &[]);
        engine.world = world.map(|members| engine.found(GroupId::WORLD, members, &[]));
        if engine.world.is_none() {
            engine.host.report.phase = Phase::Done;
            engine.host.publish_report();
        }
        engine
    }

    /// The fabric.
    pub fn fabric(&mut self) -> &mut F {
        &mut self.host.fabric
    }

    /// What the process was told when it started.
    pub fn job(&self) -> &Job {
        &self.host.job
    }

    /// Changes the cost model. Every process must do so between the same two collectives.
    pub fn set_machine(&mut self, machine: Machine) {
        self.host.job.machine = machine;
        self.groups.values_mut().for_each(|group| group.collectives.forget_plans());
    }

    /// Starts a collective after which a group, and no other, uses `algorithm` wherever it applies. It fails unless all
    /// members give the same, and none has a collective of the group unfinished. None may be started before it ends.
    pub fn set_algorithm(&mut self, group: GroupId, algorithm: Option<String>) -> Request {
        if !self.groups[&group].collectives.is_idle() {
            self.reject(group);
        }
        let signature = Purpose::SetAlgorithm.with(&algorithm);
        self.after_barrier(group, |number| signature.numbered(number), Sequel::Choose(group, algorithm))
    }

    /// The group of all but the spares. A spare has none until it is recruited, and then the group that took it.
    pub fn world(&self) -> Option<GroupId> {
        self.world
    }

    /// The group of this process alone.
    pub fn alone(&self) -> GroupId {
        GroupId::ALONE
    }

    /// This process's rank in a group.
    pub fn rank(&self, group: GroupId) -> Rank {
        self.groups[&group].roster.rank
    }

    /// The members of a group.
    pub fn members(&self, group: GroupId) -> &Arc<Members> {
        &self.groups[&group].roster.members
    }

    /// Lets `act` work on a group, and keeps the list of working groups true.
    #[inline(always)]
    pub(crate) fn with_group<T>(
        &mut self,
        id: GroupId,
        act: impl FnOnce(&mut Group<F>, &mut Host<F>) -> T,
    ) -> T {
        let group = self.groups.get_mut(&id).expect("the group exists");
        let result = act(group, &mut self.host);
        self.working.enlist(group);
        self.share_new_verdicts();
        result
    }

    /// Starts a collective, whose arguments must be valid.
    pub fn collective(&mut self, group: GroupId, invocation: Invocation<F>) -> Request {
        self.collective_as(group, invocation.signature(), invocation)
    }

    /// The same under a [`Purpose`](crate::Purpose)'s signature, from which members must be able to tell the call.
    #[inline(always)]
    pub fn collective_as(
        &mut self,
        group: GroupId,
        signature: Signature,
        invocation: Invocation<F>,
    ) -> Request {
        let request = self.with_group(group, |group, host| {
            group.call(host, invocation, |number| signature.numbered(number))
        });
        self.unmap_stale_lanes();
        request
    }

    /// Closes a group because this rank's arguments to a collective were invalid, so that nobody waits for it.
    pub fn reject(&mut self, group: GroupId) {
        self.with_group(group, |group, host| {
            group.close(host, group.roster.blame(group.roster.rank, Cause::InvalidArgument))
        });
    }

    /// Closes a group because a call that makes others has shown that `culprit`'s arguments do not fit `witness`'s.
    pub fn refute(&mut self, group: GroupId, culprit: Rank, witness: Rank, call: Signature) -> Error {
        let failure = Failure { cause: Cause::OtherArguments, culprit, witness };
        self.with_group(group, |group, host| {
            group.close(host, failure);
            group.roster.error(host, failure, call.name())
        })
    }

    /// Makes a standard send in no time and with no request, if the message can leave whole. Most short ones can.
    #[inline(always)]
    pub fn try_send(&mut self, group: GroupId, to: Rank, tag: Tag, data: &Buffer<F::Memory>) -> bool {
        self.host.vigils.has_sent = true;
        self.groups.get_mut(&group).expect("the group exists").try_send(&mut self.host, to, tag, data)
    }

    /// Starts a send.
    #[inline(always)]
    pub fn send(
        &mut self,
        group: GroupId,
        to: Rank,
        tag: Tag,
        data: Buffer<F::Memory>,
        mode: SendMode,
    ) -> Request {
        let (request, held) = self.with_group(
            group,
            #[inline(always)]
            |group, host| group.send(host, (to, tag, mode), data),
        );
        // A caller that only ever sends would otherwise not see its credit come back.
        if held {
            self.poll(Sources::Network);
        }
        request
    }

    /// Lets `start` begin requests. If they are `at_risk` and the program changes the buffer of a send among them before
    /// it has left, the receive fails. So does a collective whose data it changes before that has been read.
    #[inline(always)]
    pub fn sealing<T>(&mut self, at_risk: bool, start: impl FnOnce(&mut Self) -> T) -> T {
        self.host.is_sealing = at_risk;
        let started = start(self);
        self.host.is_sealing = false;
        started
    }

    /// Starts a receive. `None` is the wildcard.
    #[inline(always)]
    pub fn receive(
        &mut self,
        group: GroupId,
        source: Option<Rank>,
        tag: Option<Tag>,
        buffer: Buffer<F::Memory>,
    ) -> Request {
        self.with_group(
            group,
            #[inline(always)]
            |group, host| group.receive(host, Pattern { source, tag }, buffer),
        )
    }

    /// The message that a receive would get now, if any.
    pub fn probe(
        &mut self,
        group: GroupId,
        source: Option<Rank>,
        tag: Option<Tag>,
    ) -> Result<Option<Envelope>, Error> {
        self.look_for(group, Pattern { source, tag }, false)
    }

    /// Like [`probe`](Self::probe), for a caller that will not stop until there is one. See [`insist`](Self::insist).
    pub fn probe_insisting(
        &mut self,
        group: GroupId,
        source: Option<Rank>,
        tag: Option<Tag>,
    ) -> Result<Option<Envelope>, Error> {
        self.look_for(group, Pattern { source, tag }, true)
    }

    fn look_for(&mut self, id: GroupId, pattern: Pattern, insists: bool) -> Result<Option<Envelope>, Error> {
        let found = self.with_group(id, |group, host| group.probe(host, pattern, insists));
        if self.host.keeps_vigils() {
            self.keep_vigil_over_probe((id, pattern), insists, found)
        } else {
            found
        }
    }

    /// Sets aside the message that a probe has just found, so that nothing else can match it.
    pub fn claim(&mut self, group: GroupId, source: Option<Rank>, tag: Option<Tag>) -> Claim {
        self.with_group(group, |group, _| group.incoming.claim(Pattern { source, tag }))
    }

    /// Starts receiving a claimed message, which may be done once.
    pub fn receive_claimed(&mut self, group: GroupId, claim: Claim, buffer: Buffer<F::Memory>) -> Request {
        self.with_group(group, |group, host| group.receive_claimed(host, claim, buffer))
    }

    /// Says that the caller blocks until one of `requests` completes. If all wait for members that have finalized or
    /// freed their group, the first fails. That cannot happen unasked: a receive may be meant to be cancelled.
    #[inline]
    pub fn insist(&mut self, requests: impl IntoIterator<Item = Request, IntoIter: Clone>) {
        let requests = requests.into_iter();
        self.host.requests.insisted = requests.clone().next();
        if self.host.keeps_vigils() {
            if self.host.anybody_spent {
                self.give_up_if_hopeless(requests.clone());
            }
            self.keep_vigil(requests, true);
        }
    }

    /// The same for a caller that will return for nothing else, and at no time limit.
    #[inline]
    pub fn block_on(&mut self, request: Request) {
        self.host.requests.blocking = Some(request);
        self.insist([request]);
    }

    /// Says that the caller blocks until all of `requests` complete. Any that is hopeless fails, unless another thread
    /// could yet cancel it.
    #[inline]
    pub fn insist_on_all(&mut self, requests: impl Iterator<Item = Request> + Clone) {
        if self.host.anybody_spent {
            for request in requests.clone() {
                if self.first_if_all([request], Group::prognosis).is_some() {
                    if self.host.fabric.has_other_callers() {
                        break;
                    }
                    self.give_up_if_hopeless([request]);
                }
            }
        }
        self.insist(requests);
    }

    /// Says whether the caller is computing at length. Streams then need not keep queues short for its small calls.
    pub fn set_unattended(&mut self, is_unattended: bool) {
        self.host.requests.is_unattended = is_unattended;
    }

    #[cold]
    pub(crate) fn give_up_if_hopeless(&mut self, requests: impl IntoIterator<Item = Request>) {
        if let Some((group, request, failure)) = self.first_if_all(requests, Group::prognosis) {
            self.with_group(group, |group, host| group.give_up(host, request, failure));
        }
    }

    /// If `judge` finds that none of `requests` can complete, the part of the first that cannot, and why.
    pub(crate) fn first_if_all(
        &self,
        requests: impl IntoIterator<Item = Request>,
        judge: impl Fn(&Group<F>, &Host<F>, Request) -> Option<Failure>,
    ) -> Option<(GroupId, Request, Failure)> {
        let prognosis = |part| {
            let group = self.host.requests.pending_in(part)?;
            Some((group, part, judge(&self.groups[&group], &self.host, part)?))
        };
        let mut first = None;
        for request in requests {
            first = first.or(Some(self.proxies(request).find_map(prognosis)?));
        }
        first
    }

    /// Withdraws a receive that has not matched. Any other request goes on.
    pub fn cancel(&mut self, request: Request) {
        for part in self.proxies(request) {
            if let Some(group) = self.host.requests.pending_in(part) {
                self.with_group(group, |group, host| group.incoming.cancel(host, part, None));
            }
        }
    }

    /// Tries to take back a send that no receive has matched. Whether or not that succeeds, the request then ends
    /// without the receiver's program. Any other request goes on.
    pub fn retract(&mut self, request: Request) {
        if let Some(group) = self.host.requests.pending_in(request) {
            self.with_group(group, |group, host| group.outgoing.retract(host, &mut group.roster, request));
        } else {
            self.host.requests.cancel_collateral(request);
        }
    }

    /// Completes those of `requests` that are sends on `group`, by copying their data. The messages still arrive.
    pub fn buffer_sends(&mut self, group: GroupId, requests: &[Request]) {
        self.with_group(group, |group, host| group.outgoing.disown(host, requests));
    }

    /// Opens a request that stands for the caller's own work, and ends when it is [fulfilled](Self::fulfil).
    pub fn pledge(&mut self) -> Request {
        self.host.requests.open(GroupId::ALONE, false)
    }

    /// Ends a pledge, which may be done once.
    pub fn fulfil(&mut self, pledge: Request) {
        self.host.requests.complete(pledge, Ok(Outcome::Done));
        self.run_compounds();
    }

    /// How many collectives this process has called on a group.
    #[inline]
    pub fn collectives_called(&self, group: GroupId) -> u64 {
        self.groups[&group].collectives.calls
    }

    /// How many requests have been made so far.
    #[inline]
    pub fn requests_made(&self) -> u64 {
        self.host.requests.next_serial
    }

    /// How many requests have ended so far.
    pub fn endings(&self) -> u64 {
        self.host.requests.ended
    }

    /// The result of a request that has ended, which can still be taken.
    pub fn peek(&mut self, request: Request) -> Option<Result<Outcome, Error>> {
        if !self.moved_outputs.is_empty() {
            self.bring_output_back(request);
        }
        self.host.requests.peek(request).cloned()
    }

    /// Whether a request has ended. The engine then no longer touches its buffers.
    pub fn is_complete(&self, request: Request) -> bool {
        self.host.requests.pending_in(request).is_none()
    }

    /// The result of a request that has ended, after which the ticket is void.
    #[inline(always)]
    pub fn take(&mut self, request: Request) -> Option<Result<Outcome, Error>> {
        if !self.moved_outputs.is_empty() {
            self.bring_output_back(request);
        }
        self.host.requests.take(request)
    }

    /// Lets a request run to its end with nobody to collect it. Its error is dropped.
    pub fn detach(&mut self, request: Request) {
        self.detach_as(request, None);
    }

    /// The same for a request of the program's. Its error is kept, for [`finalize`](Self::finalize) to return.
    pub fn free_request(&mut self, request: Request) {
        self.detach_as(request, Some(Unattended::Freed));
    }

    /// The same for a send from the buffer with this number. The next [`watch`](Self::watch) of that returns its error too.
    pub fn free_buffered_send(&mut self, send: Request, buffer: u32) {
        self.detach_as(send, Some(Unattended::Buffered(buffer)));
    }

    fn detach_as(&mut self, request: Request, unattended: Option<Unattended>) {
        if !self.moved_outputs.is_empty() {
            self.move_output_back(request);
        }
        self.host.requests.detach(request, unattended);
    }

    /// Takes in what has arrived and runs what can be run, for a bounded time. Returns whether anything moved.
    pub fn progress(&mut self, sources: Sources) -> bool {
        self.pass(sources, usize::MAX)
    }

    /// The same for a caller that will look again before it sleeps. Of the groups that have long been waiting, it tries
    /// only one, or with [`Sources::All`] a few, so its cost does not depend on their number.
    #[inline]
    pub fn poll(&mut self, sources: Sources) -> bool {
        self.pass(sources, if sources == Sources::All { POLLED_STALLS } else { 1 })
    }

    /// The same, but bulk data is left for a later pass.
    pub fn poll_small_lane(&mut self, sources: Sources) -> bool {
        self.host.holds_bulk = true;
        let moved = self.poll(sources);
        self.host.holds_bulk = false;
        moved
    }

    /// `None` unless a small collective is running beside a large one. If so, whether it waits for another node.
    #[inline]
    pub fn overtaking(&self) -> Option<bool> {
        if self.host.requests.pending < 2 {
            return None;
        }
        self.working.overtaking(&self.groups)
    }

    fn pass(&mut self, sources: Sources, most_stalled: usize) -> bool {
        let mut moved = self.take_events(sources);
        if !self.working.is_empty() {
            moved |= self.working.advance(&mut self.groups, &mut self.host, most_stalled);
            self.unmap_stale_lanes();
        }
        self.share_new_verdicts();
        if !self.host.requests.woken.is_empty() {
            moved |= self.run_compounds();
        }
        let Host { has_lent_payloads, requests, buffered_bytes, .. } = &self.host;
        debug_assert!(
            !has_lent_payloads || requests.pending + buffered_bytes > 0,
            "a payload outlives its request"
        );
        self.has_worked = moved;
        self.has_news |= moved;
        moved || self.views > 0
    }

    /// Whether the last pass did more than take in a view, which is no reason to stay awake.
    pub fn has_worked(&self) -> bool {
        self.has_worked
    }

    /// Whether a caller that sleeps in a wait has reason to look again. Merely keeping watch gives it none.
    pub fn take_news(&mut self) -> bool {
        let ended = std::mem::replace(&mut self.ended, self.host.requests.ended);
        std::mem::take(&mut self.has_news)
            || !self.host.upcalls.is_empty()
            || ended != self.ended
            || self.host.keeps_vigils()
            || self.groups.values().any(|group| group.is_seeking())
    }

    /// Work for one of the program's own threads, to be run while others may use the engine.
    #[inline]
    pub fn next_upcall(&mut self) -> Option<Arc<Upcall<F::Memory>>> {
        self.host.upcalls.pop_front()
    }

    /// Whether something outstanding waits for another node.
    #[inline]
    pub fn needs_network(&self) -> bool {
        self.host.requests.pending_remote + self.host.buffered_remote > 0
            || self.host.is_seeking_afar
            || self.working.needs_network(&self.groups)
    }

    /// Whether something outstanding will need the network before long, so that shared memory alone must not be slept on.
    pub fn expects_network(&self) -> bool {
        self.host.requests.pending_remote + self.host.buffered_remote > 0
            || self.host.is_seeking_afar
            || self.host.fabric.has_backlog()
            || self.working.all(&self.groups).any(|group| group.collectives.expects_network())
    }

    /// Whether anything needs [`progress`](Self::progress) while the caller is away.
    #[inline]
    pub fn is_busy(&self) -> bool {
        let Host { requests, buffered_bytes, loopback, fabric, .. } = &self.host;
        requests.pending > 0
            || *buffered_bytes > 0
            || !loopback.is_empty()
            || fabric.has_backlog()
            || self.soundings.is_active()
    }

    /// Names the processes on this node whose next signal may let a call go on.
    pub fn awaited(&self, mut each: impl FnMut(Process)) {
        for group in self.working.all(&self.groups) {
            group.collectives.awaited(&group.roster, |rank| {
                let process = group.roster.members.process(rank);
                if process != self.host.job.me && !self.host.is_remote(process) {
                    each(process);
                }
            });
        }
    }

    /// Runs the timers. Returns how soon it must be called again, or `None` if nothing is outstanding.
    pub fn tick(&mut self) -> Option<Duration> {
        if self.ousted.is_some() {
            return None;
        }
        self.host.read_clock();
        let (start, is_due) = (self.host.clock, self.host.clock >= self.beat_at);
        if is_due {
            self.beat_at = self.host.clock + BEAT;
            let fresh = std::mem::replace(&mut self.fresh, self.host.requests.next_serial);
            self.beat(fresh);
        }
        self.take_loopback();
        self.run_compounds();
        self.catch_up_unasked();
        if is_due && self.host.requests.pending >= MANY_REQUESTS {
            // Looking at them all may take longer than a beat, and the program must get as much time.
            self.host.read_clock();
            self.beat_at = self.beat_at.max(self.host.clock + (self.host.clock - start));
        }
        let is_watching = self.is_spare_on_notice()
            || self.is_busy()
            || self.is_asked()
            || self.doubts().next().is_some()
            || self.host.surveys.is_any_open()
            || self.answers.has_stuck_frames()
            || self.spares.is_welcoming()
            || self.host.report.waits != Default::default()
            || !self.host.report.stuck_links.is_empty()
            || self.groups.values().any(|group| group.needs_beats());
        is_watching.then(|| self.beat_at.saturating_sub(self.host.clock))
    }

    pub(crate) fn group_ids(&self) -> Vec<GroupId> {
        self.groups.keys().copied().collect()
    }

    /// The next thing that the process must do.
    pub fn next_notice(&mut self) -> Option<Notice> {
        self.host.notices.pop_front()
    }
}
