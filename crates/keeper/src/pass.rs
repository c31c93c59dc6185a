//! Attending to a model, from its start until the keepers must vote.
//!
//! The keeper's first thread sleeps on the model, on signals and on a bell. A call that waits for other keepers runs on a
//! second thread, so the model is served all the time.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::process::Signal;
use shoal::progress::ending;
use shoal::{Communicator, link};
use shoal_os::gate;
use shoal_os::process::thread_with_stack;

use crate::birth::Births;
use crate::input::{Feeder, Input, Recording};
use crate::limits::{ENDING_TIME, SAVING_TIME, STACK_BYTES, STALL_TICK};
use crate::model::{Model, Phase};
use crate::pipes::Pipes;
use crate::reason::{self, Kind, Reason};
use crate::server::{Pairs, Stage};
use crate::signals::{self, Signals};
use crate::{Error, Hooks, Result, sharing};

/// All that a keeper attends to, beside its job.
pub struct Post {
    pub model: Option<Model>,
    pub input: Input,
    pub pipes: Pipes,
    pub signals: Signals,
    /// What the keeper itself has found wrong in this pass.
    pub finding: Option<Reason>,
    hooks: Hooks,
    bell: Arc<OwnedFd>,
}

/// How the attending has ended.
pub enum Outcome {
    /// The keepers must vote.
    Vote,
    /// The model has said that the last move stands. The pass goes on.
    SettledMove,
    /// Every model has finalized, or none has used MPI.
    Done,
}

fn ring(bell: &OwnedFd) {
    let _ = rustix::io::write(bell, &1u64.to_ne_bytes());
}

impl Post {
    pub fn new(input: Input, hooks: Hooks) -> io::Result<Self> {
        let bell = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        Ok(Self {
            model: None,
            input,
            pipes: Pipes::own(),
            signals: Signals::catch()?,
            finding: None,
            hooks,
            bell,
        })
    }

    /// Sleeps until something happens, or until `deadline`, and attends to it.
    pub fn step(&mut self, deadline: Option<Instant>) {
        let start = Instant::now();
        let tick = self.model.as_mut().and_then(Model::stall).map(|_| start + STALL_TICK);
        let deadline = deadline.into_iter().chain(tick).min();
        let model = self.model.as_ref();
        let is_fed = model.is_some_and(|it| it.ending.is_none()) && self.finding.is_none();
        let feeders = self.input.feeder().into_iter().chain(&mut self.pipes.tripwire);
        let feeding = feeders.filter(|_| is_fed).filter_map(|it| Feeder::interest(it));
        let readable = [
            model.and_then(|it| it.link.as_ref().map(AsFd::as_fd)),
            model.and_then(|it| it.session.file()),
            Some(self.bell.as_fd()),
            Some(self.signals.as_fd()),
        ];
        let interests = readable.into_iter().flatten().map(|file| (file, PollFlags::IN)).chain(feeding);
        let mut watched =
            Vec::from_iter(interests.map(|(file, flags)| PollFd::from_borrowed_fd(file, flags)));
        let timeout = deadline.and_then(|it| Timespec::try_from(it - Instant::now()).ok());
        let _ = poll(&mut watched, timeout.as_ref());
        let is_link_ready = !watched[0].revents().is_empty();
        if let Some(stall) = self.model.as_mut().and_then(Model::stall) {
            // A suspension of the keeper too uses none of the time.
            *stall += start.elapsed().min(STALL_TICK);
        }

        let _ = rustix::io::read(&self.bell, &mut [0; size_of::<u64>()]);
        if self.signals.pass_on(self.model.as_ref().and_then(Model::pid)) {
            (self.hooks.start_saving)();
        }
        if self.signals.has_had_last_call {
            self.kill_model();
            crate::ending::answer_last_call(self.hooks);
        }
        if let Err(error) = self.serve(is_link_ready) {
            reason::note(&mut self.finding, error.into());
        }
    }

    /// A model's last words come before the news of its end.
    fn serve(&mut self, is_link_ready: bool) -> Result {
        let Some(model) = &mut self.model else { return Ok(()) };
        model.reap();
        model.session.serve();
        if model.session.wants_flush {
            model.session.give_receipt(ending::await_output());
        }
        let fed = self.input.feeder().into_iter().chain(&mut self.pipes.tripwire).try_for_each(Feeder::feed);
        model.listen(is_link_ready, &mut self.input, &self.pipes, &mut self.signals)?;
        fed
    }

    /// Attends to the model while another thread makes `calls`. If the pass meets trouble here, `comm` is revoked.
    pub fn during<T: Send>(&mut self, comm: Option<&Communicator>, calls: impl FnOnce() -> T + Send) -> T {
        let (bell, is_done, mut comm) = (self.bell.clone(), AtomicBool::new(false), comm);
        thread::scope(|scope| {
            let caller = thread_with_stack(STACK_BYTES).spawn_scoped(scope, || {
                let result = calls();
                is_done.store(true, SeqCst);
                ring(&bell);
                result
            });
            let caller =
                caller.unwrap_or_else(|cause| crate::refuse(&shoal_os::process::explain_no_thread(cause)));
            while !is_done.load(SeqCst) {
                self.step(None);
                if let Some(comm) = comm.take_if(|_| self.trouble().is_some()) {
                    comm.revoke();
                }
            }
            caller.join().expect("a panic ends the process")
        })
    }

    /// Why this pass cannot go on, as far as is known here.
    pub fn trouble(&self) -> Option<Reason> {
        let mut trouble = self.finding.clone();
        if let Some(reason) = self.model.as_ref().and_then(Model::trouble) {
            reason::note(&mut trouble, reason);
        }
        trouble
    }

    /// Whether a fault would now start the model again. Start-up is always repeated, since the program has yet to begin its work.
    pub fn is_restartable(&self) -> bool {
        self.model.as_ref().is_none_or(|model| match model.phase {
            Phase::Before => model.session.stage < Stage::Running,
            Phase::Restartable | Phase::Leaving => true,
            Phase::After => false,
        })
    }

    pub fn attend(&mut self, comm: &Communicator, births: &mut Births, may_be_absent: bool) -> Outcome {
        let bell = self.bell.clone();
        comm.ring_at_trouble(move || ring(&bell));
        loop {
            if self.model.as_mut().is_some_and(|it| std::mem::take(&mut it.has_settled_move)) {
                return Outcome::SettledMove;
            }
            // Otherwise the model finds out for itself, as in a job without keepers.
            if let Some(failure) = comm.lost_member("the pass").filter(|_| self.is_restartable()) {
                reason::note(&mut self.finding, Error::Call(shoal::Error::Failure(failure)).into());
            }
            let Some(model) = self.model.as_ref().filter(|_| self.trouble().is_none()) else {
                return Outcome::Vote;
            };
            if model.session.stage == Stage::Finalized && !model.session.has_failed_finalize {
                return Outcome::Done;
            } else if model.phase == Phase::Leaving || comm.is_revoked() {
                return Outcome::Vote;
            } else if model.session.is_at_fence || model.is_absent() {
                match self.fence(comm, births, may_be_absent) {
                    Ok(Some(outcome)) => return outcome,
                    Ok(None) => {}
                    Err(error) => reason::note(&mut self.finding, error.into()),
                }
            } else {
                self.step(None);
            }
        }
    }

    /// Each fence is also a chance to hand on what has come on rank 0's standard input.
    fn fence(
        &mut self,
        comm: &Communicator,
        births: &mut Births,
        may_be_absent: bool,
    ) -> Result<Option<Outcome>> {
        let model = self.model.as_mut().expect("it is at the fence");
        let (is_absent, pairs) = (model.is_absent(), model.session.news());
        let input =
            (comm.rank() == 0).then(|| self.input.record()).transpose()?.filter(|it| *it != births.input);
        let (absence, news, input) = self.during(Some(comm), || share_news(comm, is_absent, pairs, input))?;
        if absence == Absence::All && may_be_absent {
            return Ok(Some(Outcome::Done));
        } else if is_absent {
            return Err(Error::Final(format!(
                "rank {} exited with status 0 without calling MPI_Init",
                comm.rank()
            )));
        } else if absence != Absence::None {
            return Ok(Some(Outcome::Vote));
        }
        if let Some(input) = input {
            births.input = input;
        }
        let model = self.model.as_mut().expect("it is at the fence");
        model.session.release(news);
        if model.session.stage == Stage::Running {
            ending::tell_of_models_start();
        }
        if let Some(pid) =
            model.pid().filter(|_| model.session.stage == Stage::Running && crate::restarts().is_some())
        {
            self.signals.pay(pid);
        }
        Ok(None)
    }

    /// Before a vote. A model that has begun to end, or may be acting on a request to end, gets the time to show how.
    /// One that is held at its gate is not acting.
    pub fn settle(&mut self) {
        let start = Instant::now();
        self.step(Some(start));
        while let Some(model) = self.model.as_ref().filter(|it| it.ending.is_none() && it.trouble().is_none())
        {
            let is_at_work = model.session.stage == Stage::Running && model.phase != Phase::Leaving;
            let is_held = u128::from(link::lease().load(SeqCst)) <= gate::now().as_nanos();
            let request = signals::open_request().filter(|_| is_at_work && !is_held).map(|(_, end)| end);
            match request.max(model.is_ending().then_some(start + ENDING_TIME)) {
                Some(deadline) if Instant::now() < deadline => {
                    self.step(Some(deadline.min(Instant::now() + gate::PERIOD)))
                }
                _ => break,
            }
        }
    }

    /// Attends to the model for as long as something `holds` of it, within `time`.
    pub fn wait_while(&mut self, time: Duration, holds: impl Fn(&Model) -> bool) {
        let deadline = Instant::now() + time;
        while self.model.as_ref().is_some_and(&holds) && Instant::now() < deadline {
            self.step(Some(deadline));
        }
    }

    /// For a job that has failed. The model first saves its output.
    pub fn stop_model(&mut self) {
        if let Some(model) = self.model.as_ref().filter(|it| !it.is_ending()) {
            model.signal(Signal::TERM);
            model.signal(Signal::CONT);
        }
        self.wait_while(SAVING_TIME, |model| model.ending.is_none());
        self.kill_model();
    }

    pub fn kill_model(&mut self) {
        if let Some(mut model) = self.model.take() {
            model.kill();
            if let Some(feeder) = self.input.feeder() {
                let _ = feeder.note_reading();
            }
        }
    }

    pub fn refuse(&mut self, text: String) {
        reason::note(&mut self.finding, Reason::new(Kind::Refusal, text));
    }
}

/// How many models have exited without using MPI.
#[derive(PartialEq)]
enum Absence {
    None,
    Some,
    All,
}

/// The collective part of a fence. Returns which models are absent, the pairs that this one may ask for, and rank 0's `input`.
///
/// A model reads what rank 0 has put. It reads what the others have put only at a fence for which it has put something too, as
/// the leader of each node does.
fn share_news(
    comm: &Communicator,
    is_absent: bool,
    pairs: Pairs,
    input: Option<Recording>,
) -> Result<(Absence, Pairs, Option<Recording>)> {
    let (is_first, has_put) = (comm.rank() == 0, !pairs.is_empty());
    let mut any = [is_absent, !is_absent, !is_first && has_put].map(u64::from);
    let own = (pairs.clone(), input);
    let offer = (is_first && (has_put || own.1.is_some())).then_some((0, &own));
    let (mut news, input) = sharing::heaviest(comm, offer, &mut any)?.unwrap_or_default();
    let absence = match any {
        [0, ..] => Absence::None,
        [_, 0, _] => Absence::All,
        _ => Absence::Some,
    };
    if let [.., 1] = any {
        let members = sharing::ranks_where(comm, has_put)?;
        if has_put {
            news = sharing::gather_among(comm, &members, pairs)?.concat();
        }
    }
    Ok((absence, news, input))
}
