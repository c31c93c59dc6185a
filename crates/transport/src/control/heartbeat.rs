//! A process's part in its node's control: the heartbeat thread, and the fabric's handle on it.
//!
//! The thread shares no lock with the rest of the process, and allocates only while it holds the lease. So it goes on
//! beating through a long copy, a signal handler or a blocked write, and stops only when the whole process does.

use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use shoal_os::libfabric::SpinWatch;
use shoal_os::{gate, life, process};

use super::arena::DoubleBuffer;
use super::block::HolderBuffers;
use super::driver::{Driver, next_beat};
use super::limits::{HEAP_BYTES, LEAST_PAUSE, STACK_BYTES, TIME_SLICE};
use super::{ControlFiles, ControlQueues, EventFd, MessageHandler, NodeControl};

/// What the thread and its handle share.
struct Shared {
    control: Arc<NodeControl>,
    local: usize,
    is_stopping: AtomicBool,
    /// Where each beat copies the process's own lease.
    lease_word: OnceLock<&'static AtomicU64>,
    /// Where it copies the end of the node's suspension to, and where from, with what it last found there.
    published_suspension: OnceLock<&'static AtomicU64>,
    followed_suspension: OnceLock<(&'static AtomicU64, AtomicU64)>,
    /// See [`HeartbeatThread::paused`].
    paused_ns: AtomicU64,
    /// Rung when a new view concerns this process, or a control message has come.
    view_event_fd: Arc<EventFd>,
}

/// This process's beats, its report and its copy of the view. Dropping it tells the node that the process has ended.
pub struct HeartbeatThread {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
    report: DoubleBuffer,
    view_seen: u64,
}

impl HeartbeatThread {
    /// The heartbeat thread of the node's process number `local`. It does not beat yet.
    pub fn new(control: NodeControl, local: usize) -> io::Result<Self> {
        let (control, view_event_fd) = (Arc::new(control), Arc::new(EventFd::new()?));
        let shared = Arc::new(Shared {
            control,
            local,
            is_stopping: AtomicBool::new(false),
            lease_word: OnceLock::new(),
            published_suspension: OnceLock::new(),
            followed_suspension: OnceLock::new(),
            paused_ns: AtomicU64::new(0),
            view_event_fd,
        });
        Ok(Self { shared, thread: None, report: DoubleBuffer::default(), view_seen: 0 })
    }

    /// Starts the thread, and waits for its first beat. If it cannot go on, it calls `fail`, which must end the process.
    ///
    /// One that `is_polite` preempts nobody when it wakes. It runs once the rank yields in a wait, or at the end of the rank's
    /// time slice, a few milliseconds later at most. That suits a rank with a core to itself.
    pub fn start(&mut self, handler: MessageHandler, fail: fn(&str) -> !, is_polite: bool) -> io::Result<()> {
        let (shared, (ready, until_ready)) = (self.shared.clone(), mpsc::channel::<()>());
        self.thread = Some(process::spawn_library_thread("shoal-pulse", STACK_BYTES, move || {
            if is_polite {
                process::renounce_preempting();
            }
            process::request_time_slice(TIME_SLICE);
            // Only this thread can bring a lease back.
            gate::exempt_this_thread();
            process::reserve_heap(HEAP_BYTES);
            match panic::catch_unwind(AssertUnwindSafe(|| shared.run(handler, ready, fail))) {
                Ok(Ok(())) => {}
                Ok(Err(error)) => fail(&format!("the node's agent cannot go on: {error}")),
                Err(_) => fail("the node's agent has panicked, so this process cannot go on"),
            }
        })?);
        let _ = until_ready.recv();
        Ok(())
    }

    /// Replaces this process's report. The agent reads it at its next turn.
    ///
    /// # Panics
    /// If there is no memory for it.
    pub fn publish_report(&mut self, bytes: &[u8]) {
        let block = &self.shared.control.files.block;
        block.publish_report(self.shared.local, &mut self.report, bytes).expect("a report has room");
    }

    /// Has the agent take a turn now.
    pub fn wake_agent(&self) {
        let ControlFiles { block, event_fd, .. } = &self.shared.control.files;
        if block.claim_ring() {
            event_fd.ring();
        }
    }

    /// The view, if it has changed since it was last returned.
    ///
    /// # Panics
    /// If there is no memory for it.
    #[inline]
    pub fn new_view(&mut self) -> Option<Vec<u8>> {
        let block = &self.shared.control.files.block;
        if block.view_version() == self.view_seen {
            return None;
        }
        block.new_view(&mut self.view_seen).expect("a view has room")
    }

    /// From now on keeps this process's own lease in `word`, for a [gate].
    pub fn publish_lease(&self, word: &'static AtomicU64) {
        self.shared.lease_word.get_or_init(|| word);
        self.shared.copy_lease();
    }

    /// From now on keeps the end of the suspension of this job's timeouts in `word`, for another job to [follow](Self::follow_suspension).
    pub fn publish_suspension(&self, word: &'static AtomicU64) {
        self.shared.published_suspension.get_or_init(|| word);
        self.shared.copy_suspension();
    }

    /// From now on this node takes over each new suspension in `word`.
    pub fn follow_suspension(&self, word: &'static AtomicU64) {
        self.shared.followed_suspension.get_or_init(|| (word, AtomicU64::new(0)));
        self.shared.copy_suspension();
    }

    /// From now on the node's agent [awaits leases](shoal_agent::Agent::set_awaits_leases).
    pub fn have_agent_await_leases(&self) {
        self.shared.control.files.block.set_awaits_leases();
    }

    /// For how long in all the process has missed its beats, and so has not run. Gaps of under a second do not count.
    pub fn paused(&self) -> Duration {
        Duration::from_nanos(self.shared.paused_ns.load(SeqCst))
    }

    /// The job's directory.
    pub fn directory(&self) -> &crate::directory::Directory {
        &self.shared.control.setup.directory
    }

    /// A new end of this process's control queues, which gets the messages from now on.
    pub fn queues(&self) -> ControlQueues {
        ControlQueues::new(self.shared.control.clone(), self.shared.local)
    }

    /// The eventfd that rings soon after a view that concerns this process, or a control message has come.
    pub fn view_event_fd(&self) -> Arc<EventFd> {
        self.shared.view_event_fd.clone()
    }

    /// [`has_ended`](Self::has_ended), for what may outlive this thread. It then says that nobody has.
    pub fn watch_for_ends(&self) -> impl Fn(usize) -> bool + Send + Sync + use<> {
        let control = Arc::downgrade(&self.shared.control);
        move |local| control.upgrade().is_some_and(|control| control.files.block.has_ended(local))
    }

    /// Whether the node's process number `local` has ended.
    pub fn has_ended(&self, local: usize) -> bool {
        self.shared.control.files.block.has_ended(local)
    }

    /// Leaves the node in good order. A holder first gives the agent a last turn.
    pub fn stop(&mut self) {
        let Some(thread) = self.thread.take() else { return };
        let Shared { control, local, is_stopping, .. } = &*self.shared;
        is_stopping.store(true, SeqCst);
        control.files.block.wake(*local);
        if control.files.block.holder() == Some(*local) {
            control.files.event_fd.ring();
        }
        // The thread has not panicked, or the process would be gone.
        let _ = thread.join();
    }
}

impl Drop for HeartbeatThread {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Shared {
    fn copy_lease(&self) {
        if let Some(word) = self.lease_word.get() {
            let NodeControl { files, setup, .. } = &*self.control;
            word.store(if setup.timeouts { files.block.granted(self.local) } else { gate::ENDLESS }, SeqCst);
        }
    }

    fn copy_suspension(&self) {
        let block = &self.control.files.block;
        if let Some(word) = self.published_suspension.get() {
            word.store(block.suspended_until_ms(), SeqCst);
        }
        if let Some((word, last)) = self.followed_suspension.get()
            && let end_ms = word.load(SeqCst)
            && last.swap(end_ms, SeqCst) != end_ms
        {
            block.suspend_until(end_ms);
        }
    }

    fn run(
        &self,
        mut handler: MessageHandler,
        ready: mpsc::Sender<()>,
        fail: fn(&str) -> !,
    ) -> io::Result<()> {
        let (block, mut buffers) = (&self.control.files.block, HolderBuffers::default());
        life::hold(&block.life(self.local), || {
            block.beat(self.local, block.now());
            drop(ready);
            self.beat(&mut buffers, &mut handler, fail)
        })?;
        // Of several that leave at once, at least one sees that all have ended.
        if block.have_all_ended() {
            return self.control.say_last_word(&mut buffers, Some(self.local)).map(drop);
        }
        if block.lapsed_lease(block.now()).is_some() {
            block.call_successor();
        }
        Ok(())
    }

    fn beat(
        &self,
        buffers: &mut HolderBuffers,
        handler: &mut MessageHandler,
        fail: fn(&str) -> !,
    ) -> io::Result<()> {
        let (block, mut rung) = (&self.control.files.block, 0);
        let (mut provider, mut last_beat) = (SpinWatch::default(), Instant::now());
        let mut heartbeat = || {
            let gap = std::mem::replace(&mut last_beat, Instant::now()).elapsed();
            if gap >= LEAST_PAUSE {
                self.paused_ns.fetch_add(gap.as_nanos() as u64, SeqCst);
            }
            if provider.is_spinning() {
                fail("libfabric's provider does not return from a call; set SHOAL_TRANSPORT=tcp");
            }
            block.beat(self.local, block.now());
            self.copy_lease();
            self.copy_suspension();
            let calls = block.calls(self.local);
            if std::mem::replace(&mut rung, calls) != calls {
                self.view_event_fd.ring();
            }
        };
        loop {
            let news = block.news();
            heartbeat();
            if self.is_stopping.load(SeqCst) {
                return Ok(());
            }
            let Some(mut driver) = Driver::take_over(&self.control, Some(self.local), buffers)? else {
                block.await_news(self.local, news, next_beat(block.now()));
                continue;
            };
            loop {
                let is_last_turn = self.is_stopping.load(SeqCst);
                heartbeat();
                if !driver.turn()? || is_last_turn {
                    break;
                }
                heartbeat();
                for (author, message) in driver.take_messages() {
                    handler(&mut driver, author, &message);
                    heartbeat();
                }
                if !driver.wait() {
                    break;
                }
            }
        }
    }
}
