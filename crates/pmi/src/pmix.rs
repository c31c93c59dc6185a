//! PMIx, through the launcher's own library. journal/pmix.md says why a rank is connected only during start-up and in an abort.
//!
//! The library's calls have no deadline, so each runs on a thread of its own, which is left behind if it is late.

use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::time::Instant;
use std::{fs, io, thread};

use shoal_os::descriptor::Checked;
use shoal_os::pmix::{Session, WILDCARD};
use shoal_os::process::{explain_no_thread, lineage, with_signals_blocked};

use crate::limits::{FAREWELL, PMIX_VALUE_BYTES, PROCESSES};
use crate::{Bootstrap, Error};

const LIBRARY: &str = "libpmix.so.2";

/// A rank's session with a launcher that serves PMIx.
pub struct Client {
    library: PathBuf,
    session: Session,
    is_connected: bool,
    deadline: Instant,
    size: usize,
    namespace: String,
    fence: Option<Call<()>>,
    /// The thread of the latest fence holds the other end.
    fence_end: Checked,
}

struct Call<T>(Receiver<io::Result<T>>);

impl<T: Send + 'static> Call<T> {
    fn start(body: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let spawn = || thread::Builder::new().name("shoal-pmix".into()).spawn(move || sender.send(body()));
        with_signals_blocked(spawn).map_err(explain_no_thread).map(|_| Self(receiver))
    }

    fn finish(self, deadline: Instant) -> Result<T, Error> {
        let result = self.0.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        result.map_err(|_| Error::Late)?.map_err(Error::Pmix)
    }
}

impl Client {
    /// Connects to the server that the environment names.
    pub fn connect(deadline: Instant) -> Result<Self, Error> {
        let library = launchers_library().unwrap_or(LIBRARY.into());
        let file = library.clone();
        let session = Call::start(move || Session::open(&file))?.finish(deadline)?;
        let size = Call::start(move || session.get(WILDCARD, "pmix.job.size"))?.finish(deadline)?;
        let (rank, size) = (session.rank() as usize, size.parse().unwrap_or(0));
        if rank >= size || size > PROCESSES {
            return Err(Error::Misplaced(rank, size));
        }
        let (namespace, fence_end) = (session.namespace(), Checked::new(UnixStream::pair()?.0.into()));
        Ok(Self { library, session, is_connected: true, deadline, size, namespace, fence: None, fence_end })
    }

    fn call<T: Send + 'static>(
        &self,
        body: impl FnOnce(&Session) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let session = self.session;
        Call::start(move || body(&session))?.finish(self.deadline)
    }
}

impl Bootstrap for Client {
    fn rank(&self) -> usize {
        self.session.rank() as usize
    }

    fn size(&self) -> usize {
        self.size
    }

    fn store(&self) -> &str {
        &self.namespace
    }

    fn value_bytes(&self) -> usize {
        PMIX_VALUE_BYTES
    }

    fn put(&mut self, key: &str, value: &str) -> Result<(), Error> {
        let (key, value) = (key.to_owned(), value.to_owned());
        self.call(move |session| session.put(&key, &value))
    }

    fn get(&mut self, owner: usize, key: &str) -> Result<String, Error> {
        let key = key.to_owned();
        self.call(move |session| session.get(owner as u32, &key))
    }

    fn is_pmix(&self) -> bool {
        true
    }

    fn program(&mut self) -> Result<Option<usize>, Error> {
        self.call(|session| {
            Ok(session.get(session.rank(), "pmix.appnum").ok().and_then(|it| it.parse().ok()))
        })
    }

    fn enter_fence(&mut self) -> Result<(), Error> {
        let ((ours, theirs), session) = (UnixStream::pair()?, self.session);
        self.fence_end = Checked::new(ours.into());
        self.fence = Some(Call::start(move || {
            let _held = theirs;
            session.fence()
        })?);
        Ok(())
    }

    fn leave_fence(&mut self) -> Result<(), Error> {
        self.fence.take().expect("the fence was entered").finish(self.deadline)
    }

    fn end_startup(&mut self) -> Result<(), Error> {
        if std::mem::take(&mut self.is_connected) { self.call(Session::close) } else { Ok(()) }
    }

    fn finalize(mut self: Box<Self>) -> Option<Checked> {
        self.deadline = Instant::now() + FAREWELL;
        let _ = self.end_startup();
        None
    }

    fn abort(&mut self, code: i32) {
        self.deadline = Instant::now() + FAREWELL;
        let library = self.library.clone();
        let _ = self.call(move |_| Session::open(&library)?.abort(code));
    }

    fn await_end(&mut self) {
        thread::sleep(self.deadline.saturating_duration_since(Instant::now()));
    }
}

impl AsFd for Client {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fence_end.unchecked()
    }
}

/// The library that the nearest ancestor has loaded. Open MPI often brings its own, where the loader would not look.
fn launchers_library() -> Option<PathBuf> {
    lineage().find_map(|process| {
        let maps = fs::read_to_string(format!("/proc/{process}/maps")).ok()?;
        let mut files = maps.lines().filter_map(|line| Some(PathBuf::from(&line[line.find('/')?..])));
        files.find(|file| {
            file.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(LIBRARY.as_bytes()))
                && file.exists()
        })
    })
}
