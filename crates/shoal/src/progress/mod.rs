//! The engine at work in a real process: one lock, callers that wait, and a service thread.
//!
//! Whoever holds the lock drives the engine. A caller that waits does so itself, with no hand-over and, inside
//! a node, no system call. One that has waited long [sleeps](sleep), and is woken when there is work. The service
//! thread drives only for a caller that is away.

mod alarm;
mod backoff;
pub mod ending;
mod engine_guard;
mod fabric;
mod flood;
pub mod gate;
mod home;
mod housekeeping_timer;
mod idle_memory;
mod limits;
mod lock;
mod membership;
mod policy;
mod service;
mod short_wait;
mod sleep;
pub(crate) mod standby;
mod standstill;
mod state;
#[cfg(test)]
mod tests;
mod warnings;

use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use shoal_engine::{Engine, JobConfig, Upcall};
use shoal_os::{BiasedGuard, Region};
use shoal_plan::Machine;
use shoal_pmi::Bootstrap;
use shoal_wire::CommId;

use self::alarm::Alarm;
use self::backoff::Surroundings;
pub use self::engine_guard::EngineGuard;
use self::fabric::Descriptors;
pub(crate) use self::fabric::RealFabric;
use self::home::Home;
pub use self::limits::PINNED_NICE;
use self::limits::{GOODBYE_AFTER_REPORT_TIME, GOODBYE_TIME, HANDLER_TIMEOUT, LOOK_INTERVAL, YIELD_TIME};
use self::lock::Lock;
pub(crate) use self::membership::coarse_now_ns;
pub use self::state::report;
use self::state::{Respite, State};
use crate::control::{AgentSetup, HeartbeatThread, NodeControl};
use crate::diagnose::crash_report::Collector;
use crate::diagnose::messages;
use crate::diagnose::profiler::Profiler;
use crate::diagnose::recorder::CallKind;
use crate::directory::Directory;
use crate::init::Joined;
use crate::init::settings::Settings;
use crate::net::NetworkSetup;
use crate::shm::Futex;

/// The engine on the real fabric.
pub type RealEngine = Engine<RealFabric>;

/// A process's engine, for any number of threads. The closures run under the lock, and must not block.
pub struct Runtime {
    lock: Arc<Lock<State>>,
    /// What threads sleep on, without the lock.
    descriptors: Arc<Descriptors>,
    futex: Futex,
    /// The service thread, until the runtime stops.
    service: Mutex<Option<JoinHandle<()>>>,
    launcher: Mutex<Option<Box<dyn Bootstrap>>>,
    /// Set at the end of start-up, if a report or a trace is wanted.
    pub(crate) profiler: OnceLock<Profiler>,
    /// Names the job in public. The secret cannot be worked out from it.
    pub(crate) job_id: u64,
    /// Only the job's processes know it.
    pub(crate) sealing_key: [u8; 16],
}

impl Runtime {
    /// Starts the engine, the service thread and the heartbeat thread.
    pub(crate) fn start(joined: Joined, settings: &Settings) -> io::Result<Self> {
        shoal_os::fork::mark_children()?;
        let job = job(&joined, settings);
        let Joined {
            me,
            directory,
            secret,
            endpoint,
            carrier,
            segment,
            control,
            emulated_network,
            pmi,
            crowding,
            spares,
            ..
        } = joined;
        let node = directory.node_of(me);
        let job_id = u64::from_le_bytes(*secret.mac("job id", &[]).first_chunk().expect("a MAC has 8 bytes"));
        let sealing_key = secret.mac("sealing", &[]);
        let setup = AgentSetup {
            directory: directory.clone(),
            node,
            secret: secret.clone(),
            spares,
            timeouts: settings.timeouts,
            outage_deadline: settings.outage_deadline,
            emulated_network: emulated_network.clone(),
        };
        let residents: Vec<_> = directory.residents(node).collect();
        let local = residents.partition_point(|&process| process < me);
        let heartbeat = HeartbeatThread::new(NodeControl::new(control, setup), local)?;
        let network = NetworkSetup {
            endpoint,
            me,
            directory: directory.clone(),
            secret: secret.clone(),
            emulated_network,
            warn: warnings::warn,
        };
        let fabric = RealFabric::new(
            network.open(carrier)?,
            heartbeat,
            segment,
            me,
            &directory,
            secret,
            settings.single_copy,
        )?;
        let collector =
            Collector { directory, node, slots: fabric.slots(), leases: fabric.leases(), case: None };
        let handler = messages::handler(fabric.slots(), residents, collector);
        let (descriptors, futex) = (Arc::new(fabric.descriptors()?), fabric.futex());
        let lock = Arc::new(Lock::new(State::new(Engine::new(fabric, job), Alarm::new()?)));
        // Ending a bias takes a lock of the whole kernel, for which a crowd should not queue.
        if crowding == 1 {
            lock.favour_this_thread();
        }
        let service = service::spawn(lock.clone(), descriptors.clone())?;
        let runtime = Self {
            lock,
            descriptors,
            futex,
            service: Mutex::new(Some(service)),
            launcher: Mutex::new(pmi),
            profiler: OnceLock::new(),
            job_id,
            sealing_key,
        };
        runtime.lock.enter().engine.fabric().heartbeat().start(handler, service::give_up, crowding == 1)?;
        Ok(runtime)
    }

    /// Fits the choice of algorithms, and the way of waiting, to what was measured at start-up.
    pub(crate) fn set_machine(&self, machine: Machine, directory: &Directory, may_compress: bool) {
        let mut state = self.lock.enter();
        if may_compress {
            state.engine.fabric().allow_compression();
        }
        state.engine.set_machine(machine);
        state.engine.fabric().set_crowding(machine.crowding, directory);
        let me = state.engine.config().me;
        let residents = || directory.residents(directory.node_of(me));
        let locals = residents().count();
        let polls_in_kernel = state.engine.fabric().polls_in_kernel();
        let can_be_woken = state.engine.fabric().can_wake();
        let hop = Duration::from_nanos(machine.hop_ns as u64);
        state.backoff.set_surroundings(Surroundings {
            can_be_woken,
            polls_in_kernel,
            hop,
            crowding: machine.crowding,
            locals,
            cores: shoal_os::process::online_cores(),
            quota_cores: shoal_os::room::quota_cores(),
        });
        state.alarm.set_crowding(machine.crowding);
        if machine.crowding == 1 {
            // A setting may say so where the count of cores did not.
            self.lock.favour_this_thread();
            state
                .backoff
                .set_home(Home { local: residents().filter(|&process| process < me).count(), locals });
        }
        self.answer_summons(&mut state);
        State::leave(state);
    }

    /// Uses the engine, without making progress.
    #[inline(always)]
    pub fn with<T>(&self, act: impl FnOnce(&mut RealEngine) -> T) -> T {
        let mut locked = self.lock_engine();
        let result = act(&mut locked);
        locked.end();
        result
    }

    /// Makes one pass of progress, then uses the engine.
    #[inline]
    pub fn poll<T>(&self, look: impl FnOnce(&mut RealEngine) -> T) -> T {
        let mut state = self.lock.enter();
        state.end_standstill();
        state.engine.fabric().send_held();
        state.engine.fabric().recorder().count_poll();
        self.answer_summons(&mut state);
        let should_yield = state.pass(false) == Respite::Yield;
        if let Some(upcall) = state.engine.next_upcall(shoal_os::process::is_program_thread) {
            state = self.run_upcall(state, &upcall);
        }
        // Polls may be far apart, so counting passes would not do.
        state.round_if_due();
        let result = look(&mut state.engine);
        State::leave(state);
        // Without the lock, so that the service thread can drive the engine while this one queues for the core.
        if should_yield {
            thread::yield_now();
        }
        result
    }

    /// Makes progress until `finish` gives a result.
    #[inline]
    pub fn wait<T>(&self, finish: impl FnMut(&mut RealEngine) -> Option<T>) -> T {
        self.lock_engine().until(finish)
    }

    /// Like [`wait`](Self::wait), for something that the engine does not hear of.
    pub fn poll_until<T>(&self, mut finish: impl FnMut(&mut RealEngine) -> Option<T>) -> T {
        let start = Instant::now();
        loop {
            match self.poll(&mut finish) {
                Some(result) => return result,
                None if start.elapsed() < YIELD_TIME => thread::yield_now(),
                None => thread::sleep(LOOK_INTERVAL),
            }
        }
    }

    /// Starts something and waits for it, taking the lock once.
    #[inline(always)]
    pub fn run<S: Copy, T>(
        &self,
        start: impl FnOnce(&mut RealEngine) -> S,
        mut finish: impl FnMut(&mut RealEngine, S) -> Option<T>,
    ) -> T {
        let mut locked = self.lock_engine();
        let started = start(&mut locked);
        locked.until(|engine| finish(engine, started))
    }

    /// Whether the caller is a signal handler that has interrupted a use of the engine, and so would wait for itself.
    pub(crate) fn is_interrupted(&self) -> bool {
        self.lock.is_jammed(HANDLER_TIMEOUT) && shoal_program::exit::is_in_signal_handler()
    }

    /// Has `notice` called, under the lock, whenever the engine may have news. It replaces the one before.
    pub(crate) fn on_tick(&self, notice: state::Notice) {
        let mut state = self.lock.enter();
        state.on_tick = Some(notice);
        State::leave(state);
    }

    /// Talks to the launcher, if there is one. The service thread drives the engine meanwhile.
    pub(crate) fn with_launcher<T>(&self, talk: impl FnOnce(&mut dyn Bootstrap) -> T) -> Option<T> {
        Some(talk(self.launcher.lock().ok()?.as_deref_mut()?))
    }

    /// The communicator that this process works in. A spare sleeps here until it is recruited, or dismissed.
    /// The outer `None` says that a signal has [cut that short](shoal_program::exit::with_appeals).
    pub fn wait_for_world(&self) -> Option<Option<CommId>> {
        let mut state = self.lock.enter();
        if let Some(world) = state.engine.world() {
            return Some(Some(world));
        }
        let recorder = state.engine.fabric().recorder();
        let mut ticket = recorder.enter(CallKind::Standby, CommId::JOB, 0);
        recorder.wait(&mut ticket);
        self.progress_until(state, |state| {
            let world = state.engine.world();
            state.backoff.is_idle_spare = world.is_none();
            let is_called_away = world.is_some() || shoal_program::exit::has_appeal();
            if is_called_away {
                state.engine.fabric().recorder().leave(ticket);
            }
            let outcome = (world.is_some() || state.is_dismissed).then_some(world);
            (is_called_away || state.is_dismissed).then_some(outcome)
        })
    }

    /// Does its part for a report, ends the library's threads, and tells the launcher that this process will end in
    /// good order.
    pub fn stop(&self) {
        self.stop_following_own_lease();
        // The report is the model's.
        self.profiler.get().filter(|_| !crate::link::is_keeper()).inspect(|profiler| profiler.publish(self));
        self.stop_service();
        let mut state = self.lock.enter();
        state.await_receipt();
        let now = Instant::now();
        let cutoff = self.profiler.get().map(|_| now + GOODBYE_AFTER_REPORT_TIME);
        state.engine.fabric().close(now + GOODBYE_TIME, cutoff);
        let is_evicted = state.engine.is_evicted();
        let is_idle_spare = state.engine.world().is_none();
        drop(state);
        warnings::flush();
        // An idle spare is sent home however the job has ended, so its success must not pass for the job's.
        ending::take_leave(take(&self.launcher), is_evicted || is_idle_spare);
    }

    #[inline]
    fn progress_until<'a, T>(
        &'a self,
        mut state: BiasedGuard<'a, State>,
        mut finish: impl FnMut(&mut State) -> Option<T>,
    ) -> T {
        state.backoff.renew();
        let (mut is_tired, mut has_slept) = (false, false);
        loop {
            let may_sleep = std::mem::take(&mut is_tired);
            state.end_standstill();
            self.answer_summons(&mut state);
            if let Some(result) = finish(&mut state) {
                State::leave(state);
                return result;
            }
            if let Some(upcall) = state.engine.next_upcall(shoal_os::process::is_program_thread) {
                state = self.run_upcall(state, &upcall);
                continue;
            }
            if may_sleep {
                state = self.sleep(state);
                continue;
            }
            let respite = state.pass(true);
            if state.engine.has_upcalls() {
                state.sleepers.wake();
            }
            if respite == Respite::Sleep && !state.is_stopped {
                if !std::mem::replace(&mut has_slept, true) {
                    // The start of its call may have completed another thread's request without any pass.
                    state.sleepers.wake();
                }
                // That may end the wait, so it looks once more.
                state.tick_before_sleep();
                is_tired = true;
                continue;
            }
            if respite != Respite::None {
                state.backoff.yield_core();
            }
            if self.lock.is_wanted() {
                state = self.lock.make_way(state);
            }
        }
    }

    /// Runs a user's function like any other computation of the caller's: the service thread stands in meanwhile.
    #[cold]
    fn run_upcall<'a>(
        &'a self,
        state: BiasedGuard<'a, State>,
        upcall: &Upcall<Region>,
    ) -> BiasedGuard<'a, State> {
        State::leave(state);
        upcall.run();
        let mut state = self.lock.enter();
        state.end_standstill();
        state.backoff.renew();
        state.pass(false);
        state
    }

    #[inline]
    fn answer_summons(&self, state: &mut State) {
        if self.lock.is_summoned() {
            self.lock.clear_summons();
            state.round(Instant::now());
        }
    }

    fn stop_service(&self) {
        if let Some(service) = take(&self.service) {
            let mut state = self.lock.enter();
            state.is_stopped = true;
            state.alarm.ring();
            drop(state);
            // The thread has not panicked, or the process would be gone.
            let _ = service.join();
        }
    }
}

/// A runtime that is dropped without [`stop`](Runtime::stop) looks to the launcher like a crash, unless the job has
/// left it out.
impl Drop for Runtime {
    fn drop(&mut self) {
        self.leave_launcher_if_left_out();
        self.stop_following_own_lease();
        self.stop_service();
    }
}

fn take<T>(slot: &Mutex<Option<T>>) -> Option<T> {
    slot.lock().ok()?.take()
}

fn job(joined: &Joined, settings: &Settings) -> JobConfig {
    let directory = &joined.directory;
    JobConfig {
        me: joined.me,
        nodes: (0..directory.size()).map(|process| directory.node_of(process) as u32).collect(),
        node_names: directory.nodes().iter().map(|node| node.name.clone()).collect(),
        spares: joined.spares + directory.vacancies().processes(),
        vacancies: directory.vacancies().nodes,
        other_programs: joined.other_programs.clone(),
        machine: settings.machine.over(Machine::default()),
        algorithm: settings.algorithm.clone(),
        timeouts: settings.timeouts,
        deadline: settings.deadline,
        message_deadline: settings.message_deadline,
        describe_operator: crate::raw::describe_operator,
    }
}
