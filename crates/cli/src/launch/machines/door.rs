//! Where a supervisor takes calls. Strangers get no further than this.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shoal::directory::Secret;
use shoal::net::listeners;
use shoal_os::process::thread_with_stack;

use super::channel::Channel;
use super::roll::{Entry, Terms};
use super::tree;
use crate::launch::limits::{REDIAL, STACK_BYTES, STRANGERS};

/// What a caller says first.
#[derive(Serialize, Deserialize)]
pub enum Call {
    /// To machine 0, which gives an [`Answer`] within `patience`.
    Enrol { machine: usize, terms: Terms, entry: Entry, patience: Duration },
    /// To a parent, which answers with the roll.
    Attach { machine: usize, job: u64 },
    /// To a machine 0 that may have been restarted: this machine's job still runs, in which machine 0 had this command.
    Running { machine: usize, command: u64 },
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    /// All have come. The caller's parent listens here, or else at the rendezvous.
    Proceed { job: u64, parent: Option<SocketAddr> },
    /// The caller cannot be part of this job.
    Refused(String),
    /// The caller is of another job, whose turn may yet come.
    OtherJob,
    /// There will be no job.
    Cancelled(String),
}

/// Raised when the job is about to end. Callers then belong to the next job, and are left to call again.
pub type Closing = Arc<AtomicBool>;

/// The machines whose launchers have ended by themselves. One that calls again has not been restarted.
#[derive(Clone, Default)]
pub struct Leavers(Arc<Mutex<BTreeSet<usize>>>);

impl Leavers {
    pub fn add(&self, machine: usize) {
        self.0.lock().expect("no holder panics").insert(machine);
    }

    /// A machine below one that has left has no way to say that it leaves too.
    fn may_include(&self, machine: usize) -> bool {
        let leavers = self.0.lock().expect("no holder panics");
        std::iter::successors(Some(machine), |&machine| (machine > 0).then(|| tree::parent(machine)))
            .any(|machine| leavers.contains(&machine))
    }
}

/// A port that no other user shares. Its first listener is for anybody, and its second for signed dials, which a
/// stranger's flood does not hold up.
pub struct Entrance([TcpListener; 2]);

impl Entrance {
    pub fn bind(address: SocketAddr, secret: &Secret) -> io::Result<Self> {
        let plain = TcpListener::bind(address)?;
        let signed = listeners::twin_of(&plain, secret)?;
        Ok(Self([plain, signed]))
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0[0].local_addr()
    }
}

/// The calls of those who know the secret.
pub struct Door(Receiver<(Call, Channel)>);

impl Door {
    /// Opens a door at which up to `expected` machines may call at once.
    pub fn open(entrance: Entrance, expected: usize, secret: Secret, closing: Closing) -> io::Result<Self> {
        let (calls, door) = mpsc::channel();
        for listener in entrance.0 {
            let (secret, closing, calls) = (secret.clone(), closing.clone(), calls.clone());
            thread_with_stack(STACK_BYTES)
                .spawn(move || admit(&listener, expected + STRANGERS, &secret, &closing, &calls))?;
        }
        Ok(Self(door))
    }

    pub fn next_call(&self, deadline: Instant) -> Option<(Call, Channel)> {
        self.0.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok()
    }

    /// Turns away all who call from now on.
    pub fn refuse_the_rest(self, commands: Vec<u64>, leavers: Leavers) -> io::Result<()> {
        let refuse = move || self.0.into_iter().for_each(|call| refuse_latecomer(call, &commands, &leavers));
        thread_with_stack(STACK_BYTES).spawn(refuse).map(drop)
    }
}

/// `commands` are those of the running job's machines. A caller with another, or one that has left, has gone on to its script's
/// next job. If that were refused it would go on again, and be a job ahead of the rest from then on.
pub fn refuse_latecomer((call, mut channel): (Call, Channel), commands: &[u64], leavers: &Leavers) {
    if let Call::Enrol { machine, entry, .. } = call {
        let why = format!("its job is already running, and machine {machine} cannot join it again");
        let is_next_job = commands.get(machine).is_some_and(|&command| command != entry.command)
            || leavers.may_include(machine);
        let _ = channel.sending.send(&if is_next_job { Answer::OtherJob } else { Answer::Refused(why) });
    }
}

/// Each caller gets a thread, so that none can hold up another. If there are too many, the oldest gives way.
fn admit(
    listener: &TcpListener,
    room: usize,
    secret: &Secret,
    closing: &Closing,
    calls: &Sender<(Call, Channel)>,
) {
    let mut unproven: VecDeque<Weak<Arc<TcpStream>>> = VecDeque::new();
    for stream in listener.incoming().filter(|_| !closing.load(Relaxed)) {
        let Ok(stream) = stream else {
            thread::sleep(REDIAL);
            continue;
        };
        unproven.retain(|caller| caller.strong_count() > 0);
        if unproven.len() >= room
            && let Some(oldest) = unproven.pop_front().and_then(|caller| caller.upgrade())
        {
            let _ = oldest.shutdown(Shutdown::Both);
        }
        // The outer count lasts as long as the thread, and the inner as long as the channel.
        let caller = Arc::new(Arc::new(stream));
        unproven.push_back(Arc::downgrade(&caller));
        let (secret, calls) = (secret.clone(), calls.clone());
        let _ = thread_with_stack(STACK_BYTES).spawn(move || {
            let mut channel = Channel::answer(Arc::clone(&caller), &secret).ok()?;
            calls.send((channel.receiving.receive().ok()?, channel)).ok()
        });
    }
}
