//! This process's part in a job: joining, completing requests, and leaving.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrayvec::ArrayVec;
use shoal_engine::{Outcome, Request as Started, Samples};
use shoal_os::RaceFreedom;
use shoal_plan::{Layout, Machine};
use shoal_wire::{CommId, Envelope, Memory, Process};

use super::action::wait_for;
use super::{Comm, Missed, Request, Result};
use crate::diagnose::crash_report::{self, Complaint, last_line};
use crate::diagnose::profiler::Profiler;
use crate::diagnose::recorder::CallKind;
use crate::init::calibration;
use crate::init::input::{self, Input};
use crate::init::settings::Settings;
use crate::progress::standby::stand_by;
use crate::progress::{RealEngine, Runtime, ending};
use crate::shm::bitmap::ones;
use crate::{Error, Failure, FailureKind, init, link};

/// How many requests a wait for all of a list looks at in every pass, so that a pass over a million is no dearer.
pub const WATCHED_REQUESTS: usize = u64::BITS as usize;

/// This process's membership of its job. Any thread may use it.
pub struct Job {
    pub(crate) runtime: Arc<Runtime>,
    process: Process,
    node_name: String,
    pub(crate) transport: String,
    pub(crate) addresses: Vec<std::net::IpAddr>,
    is_replacement: bool,
    replaces_rank_0: bool,
    program: Option<usize>,
}

impl Job {
    /// Joins the job that this process was launched into. Also returns the communicators of the whole job and
    /// of this process alone.
    ///
    /// A spare sleeps here until a rebuild recruits it. If none does, it exits with status 0.
    pub fn join_unchecked(_: RaceFreedom) -> crate::Result<(Self, Comm, Comm)> {
        Self::join()
    }

    /// Like [`join_unchecked`](Self::join_unchecked), for the typed API, whose borrows rule out races.
    pub(crate) fn join() -> crate::Result<(Self, Comm, Comm)> {
        if link::welcome().is_some_and(|it| !it.has_late_keeper) {
            link::reach_keeper();
        }
        // The files and processes of start-up are not the program's.
        shoal_program::files::unseen(Self::try_to_join).inspect_err(|error| {
            if link::is_kept() {
                link::fail_start(error.to_string())
            }
        })
    }

    fn try_to_join() -> crate::Result<(Self, Comm, Comm)> {
        shoal_os::descriptor::fill_standard();
        crate::progress::gate::follow_keepers_lease().map_err(Error::startup)?;
        init::outlet::note_given_streams();
        init::rank_monitor::watch_startup();
        let settings = match (Settings::from_env(), link::welcome()) {
            (settings, None) => settings.inspect_err(|_| init::defer_to_rank_0()),
            // The processes that it means for spares would work as ranks.
            (Ok(settings), Some(welcome)) if ![0, welcome.spares].contains(&settings.spares) => {
                return Err(Error::startup(init::StartupError::LateSpares));
            }
            (_, Some(welcome))
                if !welcome.had_begun
                    && let Some(name) = link::late_setting() =>
            {
                return Err(Error::startup(init::StartupError::LateSetting(name)));
            }
            (settings, Some(welcome)) => settings.map(|it| it.under_keeper(&welcome.site.addresses)),
        };
        let settings = settings.map_err(Error::startup)?;
        let joined = init::join(&settings);
        if let Err(init::StartupError::ForeignLauncher(_) | init::StartupError::NoPmix { .. }) = joined {
            ending::note_foreign_launcher();
        }
        let joined = joined.map_err(Error::startup)?;
        let (process, directory, crowding) = (joined.me, joined.directory.clone(), joined.crowding);
        let given = settings.machine.with_modex(joined.crowding, joined.may_fetch);
        let node_name = directory.nodes()[directory.node_of(process)].name.clone();
        let interfaces = &directory.nodes()[directory.node_of(process)].interfaces;
        let addresses = interfaces.iter().map(|it| it.ip).collect();
        let transport = joined.transport.description.clone();
        let is_replacement = process >= directory.size() - directory.vacancies().processes() - joined.spares;
        let (measured, first_input) = (joined.machine, joined.first_input);
        // A node that has joined is a launch of its own, so a request to end is meant for it.
        let key = (settings.join != init::settings::Join::On).then(|| joined.secret.owners_key());

        let runtime = Arc::new(Runtime::start(joined, &settings).map_err(Error::startup)?);
        runtime.follow_keepers_suspension();
        let speak_as =
            |rank| last_line::prepare(runtime.with(|engine| engine.fabric().leases()), process, rank);
        speak_as(process);
        ending::watch(&runtime, process, format!("rank {process} on node {node_name}"), directory.size());
        let program =
            runtime.with_launcher(|pmi| pmi.program()).transpose().map_err(Error::startup)?.flatten();
        let program = program.or(settings.program);
        if let Some(machine) = measured {
            // An error of `MPI_Init` is fatal, and a newcomer's must not end the job.
            if let Err(error) = calibration::adopt(&runtime, machine, &directory, process, &settings) {
                eprintln!("shoal: cannot join the running job: {error}");
                runtime.exit_left_out(1, true);
            }
        } else {
            let calibrated = runtime.with_launcher(|pmi| {
                calibration::calibrate(&runtime, pmi, &directory, given, crowding, &settings)
            });
            calibrated.transpose().map_err(Error::startup)?;
        }
        ending::tell_of_end_of_start();
        if is_replacement {
            let settled = runtime.with_launcher(|pmi| {
                let first = first_input.map_or_else(|| Input::of_rank_0(pmi), Ok)?;
                input::settle_for_spare(first, pmi).map_err(init::StartupError::from)
            });
            settled.transpose().map_err(Error::startup)?;
        } else {
            input::unwatch().map_err(Error::startup)?;
        }
        runtime.with_launcher(|pmi| pmi.end_startup()).transpose().map_err(Error::startup)?;
        if directory.size() > 1 {
            init::rank_monitor::dismiss();
        }
        // Measuring the links has filled the pools of buffers, and a node's leader has just freed every node's record.
        runtime.with(|engine| {
            drop(engine.take_pooled_buffers());
            engine.fabric().tidy();
        });
        runtime.with(|engine| engine.fabric().recorder().forget_traffic());
        let world = if is_replacement {
            stand_by(&runtime, directory, key)
        } else {
            runtime.wait_for_world().flatten()
        };
        if let Some(profiler) = runtime.with(|engine| Profiler::start(engine, &settings, transport.clone())) {
            runtime.profiler.get_or_init(|| profiler);
        }
        let Some(world) = world else {
            runtime.stop();
            std::process::exit(0);
        };
        if settings.gate == Some(true) {
            runtime.follow_own_lease(settings.outage_deadline).map_err(Error::startup)?;
            shoal_os::gate::leave_call(false);
        }
        runtime.stand_still_on_exit();
        let comms = [world, runtime.with(|engine| engine.alone())];
        let [world, alone] = comms.map(|comm| Comm::new(runtime.clone(), comm));
        speak_as(world.rank());
        let replaces_rank_0 = is_replacement && world.rank() == 0;
        Ok((
            Self {
                runtime,
                process,
                node_name,
                transport,
                addresses,
                is_replacement,
                replaces_rank_0,
                program,
            },
            world,
            alone,
        ))
    }

    /// For a binding whose program recovers by hand, and which tells the [gate](shoal_os::gate) of each call. Gives the process one,
    /// unless it has that or `SHOAL_GATE` is off.
    pub fn raise_gate(&self) -> crate::Result<()> {
        match Settings::from_env().map_err(Error::startup)? {
            Settings { gate: Some(false), .. } => Ok(()),
            settings => self.runtime.follow_own_lease(settings.outage_deadline).map_err(Error::startup),
        }
    }

    /// This process's number in the job.
    pub fn process(&self) -> Process {
        self.process
    }

    /// Which of the job's programs this process runs, if it has a launcher that numbers them.
    pub fn program(&self) -> Option<usize> {
        self.program
    }

    /// What errors call this process's node.
    pub fn node_name(&self) -> &str {
        &self.node_name
    }

    /// The links and cores, as all processes have agreed on them.
    pub fn machine(&self) -> Machine {
        self.runtime.with(|engine| engine.config().machine)
    }

    /// Whether this process began as a spare, or its keeper has started the model before.
    pub fn is_replacement(&self) -> bool {
        self.is_replacement || link::pass() > 0 || link::has_spare_keeper()
    }

    /// Fails if this process has taken its lack of an input for the job's. The program may then have gone on with its defaults.
    pub fn check_no_input_missed(&self) -> std::result::Result<(), &'static str> {
        if self.replaces_rank_0 && shoal_program::missing_input::has_been_read() {
            return Err(shoal_program::missing_input::COMPLAINT);
        }
        Ok(())
    }

    /// Which ranks of the world share a node.
    pub fn layout(&self) -> Arc<Layout> {
        self.runtime.with(|engine| {
            let world = engine.world().expect("joining waits for a world");
            engine.group(world).layout().clone()
        })
    }

    /// Completes the sends that were [done as they started](Request::DONE), whose frames may still be held. Any wait or test does so too.
    pub fn complete_short_sends(&self) {
        self.runtime.lock_engine().end();
    }

    /// Waits until one of the requests completes, and takes its result. There must be at least one.
    #[inline]
    pub fn wait_any<K>(&self, requests: impl Iterator<Item = (K, Request)> + Clone) -> (K, Result<Outcome>) {
        let mut endings = None;
        let call_kind = wait_for(requests.clone().map(|(_, request)| request));
        self.runtime.collecting(requests.clone().filter_map(|(_, request)| request.0)).lock_engine().wait(
            CommId::JOB,
            call_kind,
            |engine| {
                // The list may be long, and is worth reading again only when something has ended.
                let has_news = endings.replace(engine.endings()) != endings;
                has_news.then(|| take_any(engine, requests.clone())).flatten().or_else(|| {
                    engine.insist(requests.clone().filter_map(|(_, request)| request.0));
                    let has_given_up = endings != Some(engine.endings());
                    take_any(engine, requests.clone().take(if has_given_up { usize::MAX } else { 1 }))
                })
            },
        )
    }

    /// Waits until all of the requests have completed or one has failed, and puts the results beside them. With a `limit`,
    /// it returns by then in any case.
    ///
    /// `rest` are those that the caller will wait for next, with the same `samples`. It returns true if one of them has failed.
    #[inline]
    pub fn wait_all<K>(
        &self,
        requests: &mut [(K, Request, Option<Result<Outcome>>)],
        rest: impl Iterator<Item = Request> + Clone,
        samples: &mut Samples,
        limit: Option<Instant>,
    ) -> bool {
        let call_kind = wait_for(requests.iter().filter(|entry| entry.2.is_none()).map(|entry| entry.1));
        let mut endings = None;
        let runtime = self.runtime.collecting(requests.iter().filter_map(|entry| entry.1.0));
        let rest = rest.filter_map(|request| request.0);
        let is_long = rest.clone().next().is_some();
        let mut look = |engine: &mut RealEngine| {
            let watched = requests.iter().filter(|entry| entry.2.is_none()).filter_map(|entry| entry.1.0);
            if !is_long {
                engine.insist_on_all(watched);
            } else if engine.insist_on_long_list(watched, rest.clone(), samples) {
                return Some(true);
            }
            if endings.replace(engine.endings()) == endings {
                return None;
            }
            let (mut have_all_ended, mut has_failed) = (true, false);
            for (_, request, result) in requests.iter_mut() {
                if result.is_some() {
                    continue;
                }
                if request.0.is_none_or(|request| engine.is_complete(request)) {
                    // A request that is listed twice has no result the second time.
                    let ended = result.insert(request.take(engine).unwrap_or(Ok(Outcome::Done)));
                    has_failed |= matches!(ended, Err(_) | Ok(Outcome::Truncated(_)));
                } else {
                    have_all_ended = false;
                }
            }
            (have_all_ended || has_failed).then_some(false)
        };
        match limit {
            None => runtime.lock_engine().wait(CommId::JOB, call_kind, look),
            Some(limit) => runtime.poll_until(|engine| {
                engine.drop_deadlock_probes();
                look(engine).or((Instant::now() >= limit).then_some(false))
            }),
        }
    }

    /// Waits until all of the requests have succeeded, takes their results, and gives the envelopes of those that are receives.
    /// If one ends in any other way, it returns false and takes nothing.
    #[inline]
    pub fn wait_for_successes(
        &self,
        requests: &ArrayVec<Started, WATCHED_REQUESTS>,
        envelopes: &mut ArrayVec<Option<Envelope>, WATCHED_REQUESTS>,
    ) -> bool {
        let (mut pending, mut endings) = (u64::MAX.unbounded_shr(u64::BITS - requests.len() as u32), None);
        let call_kind = wait_for(requests.iter().map(|&request| Request(Some(request))));
        self.runtime.collecting(requests.iter().copied()).lock_engine().wait(
            CommId::JOB,
            call_kind,
            #[inline(always)]
            |engine| {
                engine.insist_on_all(ones(0, pending).map(|index| requests[index]));
                if endings.replace(engine.endings()) == endings {
                    return None;
                }
                for index in ones(0, pending) {
                    match engine.has_plainly_succeeded(requests[index]) {
                        Some(true) => pending &= !(1 << index),
                        Some(false) => return Some(false),
                        None => {}
                    }
                }
                (pending == 0).then(|| {
                    requests.iter().for_each(|&request| envelopes.push(engine.take_success(request)));
                    true
                })
            },
        )
    }

    /// Makes some progress, and takes the result of the first request that is complete.
    #[inline]
    pub fn test_any<K>(
        &self,
        requests: impl Iterator<Item = (K, Request)> + Clone,
    ) -> Option<(K, Result<Outcome>)> {
        self.test(requests.clone(), |engine| take_any(engine, requests))
    }

    /// Makes some progress, and takes the results of all the requests that are complete.
    pub fn test_some<K>(
        &self,
        requests: impl Iterator<Item = (K, Request)> + Clone,
    ) -> Vec<(K, Result<Outcome>)> {
        self.test(requests.clone(), |engine| {
            requests.filter_map(|(key, request)| Some((key, request.take(engine)?))).collect()
        })
    }

    /// Like [`test_some`](Self::test_some), but the results can still be taken.
    pub fn peek<K>(&self, requests: impl Iterator<Item = (K, Request)> + Clone) -> Vec<(K, Result<Outcome>)> {
        self.test(requests.clone(), |engine| {
            requests.filter_map(|(key, request)| Some((key, request.peek(engine)?))).collect()
        })
    }

    /// Makes some progress, and says whether all the requests are complete. It takes no result.
    pub fn are_complete(&self, requests: impl Iterator<Item = Request> + Clone) -> bool {
        let mut started = requests.filter_map(|request| request.0);
        self.runtime.outwait_lapse(|engine| {
            engine.test(started.clone());
            started.clone().all(|it| engine.is_complete(it)) || engine.failure_age(started.clone()).is_some()
        });
        self.runtime.collecting(started.clone()).poll(|engine| {
            let pending = started.find(|&request| !engine.is_complete(request));
            engine.test(pending.into_iter());
            pending.is_none()
        })
    }

    /// If one of the requests has failed, the time since a call of this first found so.
    pub fn failure_age(&self, requests: impl Iterator<Item = Request> + Clone) -> Option<Duration> {
        self.runtime.with(|engine| engine.failure_age(requests.filter_map(|request| request.0)))
    }

    #[inline]
    fn test<K, T>(
        &self,
        requests: impl Iterator<Item = (K, Request)> + Clone,
        look: impl FnOnce(&mut RealEngine) -> T,
    ) -> T {
        let started = requests.clone().filter_map(|(_, request)| request.0);
        self.runtime.outwait_lapse(|engine| {
            engine.test(started.clone());
            requests.clone().next().is_none()
                || requests.clone().any(|(_, it)| it.0.is_none_or(|it| engine.is_complete(it)))
        });
        self.runtime.collecting(started).poll(|engine| {
            engine.test(requests.filter_map(|(_, request)| request.0));
            look(engine)
        })
    }

    /// Ends a receive that no message has matched, as [`Outcome::Cancelled`]. Anything else goes on.
    pub fn cancel(&self, request: Request) {
        self.runtime.with(|engine| request.cancel(engine));
    }

    /// Whether a request is an [`Action::Pair`](super::Action::Pair) that has not ended.
    pub fn is_pending_pair(&self, request: Request) -> bool {
        request.0.is_some_and(|request| self.runtime.with(|engine| engine.is_pending_pair(request)))
    }

    /// Tries to cancel a send, which ends one way or the other whatever the receiver's program does.
    pub fn retract(&self, request: Request) {
        request.0.inspect(|&request| self.runtime.with(|engine| engine.retract(request)));
    }

    /// Like [`Comm::miss`], for the communicator that `making` is to create. That must [catch up](Comm::catch_up).
    pub fn miss_early(&self, making: Request, call: Missed) {
        if let Request(Some(making)) = making {
            self.runtime.with(|engine| engine.miss_early(making, call));
        }
    }

    /// Starts a generalized request, which stands for the caller's own work.
    pub fn start_grequest(&self) -> Request {
        Request(Some(self.runtime.with(|engine| engine.start_grequest())))
    }

    /// Completes a [generalized request](Self::start_grequest), which may be done once.
    pub fn fulfil(&self, grequest: Request) {
        grequest.0.inspect(|&grequest| self.runtime.with(|engine| engine.fulfil(grequest)));
    }

    /// Says that any thread may call at any time. While the program has several, a receive from any rank then outlasts
    /// the other ranks, since this one may yet send.
    pub fn expect_threads(&self, is_threaded: bool) {
        self.runtime.with(|engine| engine.fabric().expect_threads(is_threaded));
    }

    /// Says whether the program would outlive a revocation. Some ranks that wait for each other are then no deadlock.
    pub fn expect_revocations(&self, are_expected: bool) {
        self.runtime.with(|engine| engine.expect_revocations(are_expected));
    }

    /// Lets a request go on with nobody to take its result. If it fails, so does [`finalize`](Self::finalize).
    pub fn detach(&self, request: Request) {
        if let Some(request) = request.0 {
            self.runtime.with(|engine| engine.free_request(request));
        }
    }

    /// Whether the caller is a signal handler that has interrupted a call at work. Any other call would then hang.
    pub fn is_interrupted(&self) -> bool {
        self.runtime.is_interrupted()
    }

    /// Leaves the job in good order. Nothing may be started afterwards, even if this fails.
    ///
    /// It fails if a rank or a message was lost, and the program has not recovered from that. `conclude` gets the result
    /// while this process can still [abort](Self::abort) the job. An error from it fails the job too.
    pub fn finalize<E>(
        &self,
        conclude: impl FnOnce(Result<()>) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        crate::progress::ending::prepare_to_finalize(&self.runtime);
        let result =
            self.runtime.finalizing().lock_engine().carry_out(CallKind::Finalize, RealEngine::finalize);
        match &result {
            Err(failure) if link::is_restartable() && link::is_fault(failure) => link::fault(failure),
            Err(_) => link::give_up(),
            Ok(_) => link::finish(),
        }
        let result = conclude(result.map(drop));
        last_line::release();
        crate::progress::ending::report_outcome(&self.runtime, result.is_ok());
        self.runtime.stop();
        result.inspect(|()| super::passes::run_last_work())
    }

    /// Warns of what the program has left unfinished, once finalizing has succeeded.
    pub fn warn_of_unfinished(&self, has_active_request: bool) {
        if has_active_request {
            last_line::warn_at_finalize("with a request that it has neither completed nor freed");
        } else if let Some(message) = self.runtime.with(|engine| engine.unreceived()) {
            let (bytes, sender, tag) = (message.bytes, message.sender, message.tag);
            last_line::warn_at_finalize(&format!(
                "without receiving {bytes} bytes from rank {sender} with tag {tag}"
            ));
        }
    }

    /// Sees to it that the job prints one report, on this complaint or another's, before it is [aborted](Self::abort).
    /// Returns whether it was on this one, and there is time to add to it.
    pub fn complain(&self, complaint: &Complaint) -> bool {
        crash_report::hold(&self.runtime, complaint, false)
    }

    /// Like [`complain`](Self::complain), for a process that is about to end alone.
    pub fn complain_as_outcast(&self, complaint: &Complaint) {
        crash_report::hold(&self.runtime, complaint, true);
    }

    /// Ends this process alone, which `failure` has put out of the job.
    pub fn exit_left_out(&self, failure: &Failure, status: i32) -> ! {
        self.runtime.exit_left_out(status, failure.kind == FailureKind::Evicted)
    }

    /// Ends every process of the job with an exit status, or only this one if the others may have gone on without it.
    pub fn abort(&self, status: i32) -> ! {
        self.runtime.abort(status)
    }
}

#[inline]
fn take_any<K>(
    engine: &mut RealEngine,
    mut requests: impl Iterator<Item = (K, Request)>,
) -> Option<(K, Result<Outcome>)> {
    requests.find_map(|(key, request)| Some((key, request.take(engine)?)))
}
