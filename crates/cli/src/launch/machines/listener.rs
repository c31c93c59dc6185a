//! Where a supervisor accepts connections. A caller without the secret gets no further than this.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shoal::directory::Secret;
use shoal::init::build_name;
use shoal::net::listeners;
use shoal_os::process::thread_with_stack;

use super::channel::Channel;
use super::job_name::JobName;
use super::roll::{Entry, Terms};
use crate::launch::limits::{RECONNECT, STACK_BYTES, STRANGERS};

/// The build of a launcher that knows no greeting.
const NAMELESS: &str = "an earlier release";

/// What a caller says.
#[derive(Serialize, Deserialize)]
pub enum Call {
    /// To machine 0, which gives an [`Answer`] within `timeout`.
    Enrol { machine: usize, name: JobName, terms: Terms, entry: Entry, timeout: Duration },
    /// To a parent, which answers with the roll (the list of machines).
    Attach { machine: usize, job: u64 },
    /// To a machine 0 that may have been restarted: the job of this name still runs on this machine.
    Running { machine: usize, name: JobName },
    /// The name of its build, which comes before any other call. The answer is the name of the listener's.
    /// Every release must keep this in its place, since it is all that two builds understand of each other.
    Greeting(String),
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

/// A port that no other user shares. Its first listener is for anybody, and its second for signed connects,
/// which a stranger's flood does not hold up.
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

/// The calls of those who know the secret. Of another build's there is only the greeting.
pub struct Listener(Receiver<(Call, Channel)>);

impl Listener {
    /// Starts a listener that up to `expected` machines may call at once.
    pub fn open(entrance: Entrance, expected: usize, secret: Secret) -> io::Result<Self> {
        let (calls, accepted) = mpsc::channel();
        for listener in entrance.0 {
            let (secret, calls) = (secret.clone(), calls.clone());
            thread_with_stack(STACK_BYTES)
                .spawn(move || admit(&listener, expected + STRANGERS, &secret, &calls))?;
        }
        Ok(Self(accepted))
    }

    pub fn next_call(&self, deadline: Instant) -> Option<(Call, Channel)> {
        self.0.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok()
    }

    /// Turns away all who call from now on.
    pub fn refuse_the_rest(self, name: JobName) -> io::Result<()> {
        let refuse = move || self.0.into_iter().for_each(|call| refuse_latecomer(call, name));
        thread_with_stack(STACK_BYTES).spawn(refuse).map(drop)
    }
}

/// The caller's part of the greeting. It fails with `Unsupported` if the listener is of another build.
pub fn greet(channel: &mut Channel) -> io::Result<()> {
    channel.sending.send(&Call::Greeting(build_name().into()))?;
    let build: String = match channel.receiving.receive() {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => NAMELESS.into(),
        answer => answer?,
    };
    if build == build_name() {
        Ok(())
    } else {
        Err(io::Error::new(ErrorKind::Unsupported, two_builds(&build, build_name())))
    }
}

pub fn two_builds(theirs: &str, own: &str) -> String {
    format!("its build of Shoal is {theirs}, and this machine's is {own}")
}

/// Answers a caller while the job of this `name` runs. One with another name is early for the next job, and may call again.
pub fn refuse_latecomer((call, mut channel): (Call, Channel), name: JobName) {
    if let Call::Enrol { machine, name: theirs, .. } = call {
        let why = format!("its job is already running, and machine {machine} cannot join it again");
        let _ = channel.sending.send(&if theirs.is_same_launch(name) {
            Answer::Refused(why)
        } else {
            Answer::OtherJob
        });
    }
}

/// Each caller gets a thread, so that none can hold up another. If there are too many, the oldest gives way.
fn admit(listener: &TcpListener, room: usize, secret: &Secret, calls: &Sender<(Call, Channel)>) {
    let mut unproven: VecDeque<Weak<Arc<TcpStream>>> = VecDeque::new();
    for stream in listener.incoming() {
        let Ok(stream) = stream else {
            thread::sleep(RECONNECT);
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
            let build = match channel.receiving.receive() {
                Ok(Call::Greeting(build)) => channel.sending.send(&build_name()).ok().map(|()| build)?,
                Err(error) if error.kind() != ErrorKind::Other => return None,
                _ => {
                    let _ = channel.sending.send(&Answer::Refused(two_builds(build_name(), NAMELESS)));
                    NAMELESS.into()
                }
            };
            let call =
                if build == build_name() { channel.receiving.receive().ok()? } else { Call::Greeting(build) };
            calls.send((call, channel)).ok()
        });
    }
}
