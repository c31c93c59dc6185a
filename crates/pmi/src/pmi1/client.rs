//! A rank's end of the protocol.

use std::collections::BTreeMap;
use std::io;
use std::net::{TcpStream, ToSocketAddrs};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::str::FromStr;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, recv, send, sockopt};
use shoal_os::descriptor::Checked;

use super::line::Line;
use crate::limits::{FAREWELL, KEY_BYTES, LINE_BYTES, PROCESSES, REQUEST_BYTES};
use crate::{Bootstrap, Error};

/// A connection to the launcher.
#[derive(Debug)]
pub struct Client {
    socket: Checked,
    unread: Vec<u8>,
    deadline: Instant,
    rank: usize,
    size: usize,
    store: String,
    value_bytes: usize,
    /// The values that have been read ahead and not yet fetched. `None` if the launcher cannot list them.
    listed: Option<BTreeMap<String, String>>,
}

impl Client {
    /// Opens a session on an inherited socket. The arguments are `PMI_FD`, `PMI_RANK` and `PMI_SIZE`.
    pub fn over(socket: OwnedFd, rank: usize, size: usize, deadline: Instant) -> Result<Self, Error> {
        let client = Self { rank, size, ..Self::unopened(socket, deadline) };
        if sockopt::socket_broadcast(&client) == Ok(true) {
            return Err(Error::Spent);
        }
        // A program that a rank starts inherits the socket, but not this lock. Not every launcher would turn it away.
        match fcntl_lock(&client, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::AGAIN) => Err(Error::InUse),
            _ => client.open(),
        }
    }

    /// Opens a session with a launcher that listens. The arguments are `PMI_PORT` and `PMI_ID`.
    pub fn connect(address: &str, id: usize, deadline: Instant) -> Result<Self, Error> {
        let mut client = Self::unopened(connect(address, deadline)?.into(), deadline);
        client.ask(&format!("initack pmiid={id}"), "initack")?;
        client.size = number(&client.expect("set")?, "size")?;
        client.rank = number(&client.expect("set")?, "rank")?;
        client.expect("set")?; // A level of debugging, which is of no interest.
        client.open()
    }

    pub(super) fn unopened(socket: OwnedFd, deadline: Instant) -> Self {
        let socket = Checked::new(socket);
        Self {
            socket,
            unread: Vec::new(),
            deadline,
            rank: 0,
            size: 0,
            store: String::new(),
            value_bytes: 0,
            listed: None,
        }
    }

    fn open(mut self) -> Result<Self, Error> {
        if self.rank >= self.size || self.size > PROCESSES {
            return Err(Error::Misplaced(self.rank, self.size));
        }
        self.ask("init pmi_version=1 pmi_subversion=1", "response_to_init")?;
        let maxes = self.ask("get_maxes", "maxes")?;
        let value_bytes: usize = number(&maxes, "vallen_max")?;
        self.listed = maxes.field("lists").map(|_| BTreeMap::new());
        self.store = field(&self.ask("get_my_kvsname", "my_kvsname")?, "kvsname")?.to_owned();
        let rest_bytes = "cmd=put kvsname= key= value=\n".len() + self.store.len() + KEY_BYTES;
        self.value_bytes = value_bytes.saturating_sub(1).min(REQUEST_BYTES.saturating_sub(rest_bytes));
        Ok(self)
    }

    /// Whether the store has a name like `kvs_PID_GROUP_RANDOM_HOST`, as only that of MPICH's Hydra does.
    fn is_hydra(&self) -> bool {
        self.store.starts_with("kvs_") && self.store.split('_').count() >= 5
    }

    fn ask(&mut self, request: &str, reply: &str) -> Result<Line, Error> {
        self.tell(request)?;
        self.expect(reply)
    }

    /// Sends one of a rank's last words, if the launcher is still there to take it.
    pub(super) fn notify(&mut self, request: &str) {
        self.deadline = Instant::now() + FAREWELL;
        let _ = self.tell(request);
    }

    pub(super) fn await_receipt(&mut self, request: &str) -> Result<(), Error> {
        self.deadline = Instant::now() + crate::limits::FLUSH;
        self.tell(request)?;
        loop {
            match self.expect("flush_ack") {
                // Nobody has read the reply to a `finalize` that was only a notice.
                Err(Error::Garbled(line)) if line.contains("finalize_ack") => {}
                reply => return reply.map(drop),
            }
        }
    }

    /// Sends a request in one write, which Slurm insists on.
    fn tell(&mut self, request: &str) -> Result<(), Error> {
        let line = format!("cmd={request}\n");
        let mut rest = line.as_bytes();
        while !rest.is_empty() {
            let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
            rest = &rest[self.when_ready(PollFlags::OUT, |socket| send(socket, rest, flags))?..];
        }
        Ok(())
    }

    fn expect(&mut self, reply: &str) -> Result<Line, Error> {
        let line = self.next_line()?;
        if line.command() != reply {
            return Err(Error::Garbled(line.0));
        }
        if !line.is_success() {
            // A message is one word, so launchers write its spaces as underscores.
            return Err(Error::Refused(
                line.field("msg").map_or(line.0.clone(), |why| why.replace('_', " ")),
            ));
        }
        Ok(line)
    }

    fn next_line(&mut self) -> Result<Line, Error> {
        let mut chunk = [0; LINE_BYTES];
        loop {
            if let Some(line) = Line::take(&mut self.unread) {
                return Ok(line);
            }
            if self.unread.len() > LINE_BYTES {
                return Err(Error::Garbled("a line without an end".into()));
            }
            match self.when_ready(PollFlags::IN, |socket| recv(socket, &mut chunk, RecvFlags::DONTWAIT))? {
                (0, _) => return Err(Error::Gone),
                (bytes, _) => self.unread.extend_from_slice(&chunk[..bytes]),
            }
        }
    }

    /// Repeats a call that does not block, until it gets somewhere or the deadline passes.
    fn when_ready<T>(
        &self,
        interest: PollFlags,
        mut call: impl FnMut(BorrowedFd) -> Result<T, Errno>,
    ) -> Result<T, Error> {
        loop {
            match call(self.socket.get()?.as_fd()) {
                Err(Errno::AGAIN | Errno::INTR) => {}
                Err(Errno::PIPE | Errno::CONNRESET) => return Err(Error::Gone),
                outcome => return outcome.map_err(|errno| Error::Io(errno.into())),
            }
            let left = self.deadline.checked_duration_since(Instant::now()).ok_or(Error::Late)?;
            match poll(&mut [PollFd::new(self, interest)], Timespec::try_from(left).ok().as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(errno) => return Err(Error::Io(errno.into())),
            }
        }
    }
}

impl Bootstrap for Client {
    fn rank(&self) -> usize {
        self.rank
    }

    fn size(&self) -> usize {
        self.size
    }

    fn store(&self) -> &str {
        &self.store
    }

    fn value_bytes(&self) -> usize {
        self.value_bytes
    }

    fn put(&mut self, key: &str, value: &str) -> Result<(), Error> {
        self.ask(&format!("put kvsname={} key={key} value={value}", self.store), "put_result").map(drop)
    }

    fn get(&mut self, _owner: usize, key: &str) -> Result<String, Error> {
        if let Some(value) = self.listed.as_mut().and_then(|listed| listed.remove(key)) {
            return Ok(value);
        }
        let reply = self.ask(&format!("get kvsname={} key={key}", self.store), "get_result")?;
        field(&reply, "value").map(str::to_owned)
    }

    fn read_ahead(&mut self, prefix: &str) -> Result<(), Error> {
        let mut values = BTreeMap::new();
        while self.listed.is_some() {
            let after = values.keys().next_back().map_or(prefix, String::as_str);
            let reply = self.ask(&format!("list prefix={prefix} after={after}"), "list_result")?;
            let (count, pairs) = (values.len(), reply.fields().filter(|(key, _)| key.starts_with(prefix)));
            values.extend(pairs.map(|(key, value)| (key.to_owned(), value.to_owned())));
            if values.len() == count {
                self.listed = Some(values);
                break;
            }
        }
        Ok(())
    }

    fn program(&mut self) -> Result<Option<usize>, Error> {
        Ok(field(&self.ask("get_appnum", "appnum")?, "appnum")?.parse().ok())
    }

    fn enter_fence(&mut self) -> Result<(), Error> {
        self.tell("barrier_in")
    }

    fn leave_fence(&mut self) -> Result<(), Error> {
        self.expect("barrier_out").map(drop)
    }

    fn last_fence(&mut self, patience: Duration) {
        self.deadline = Instant::now() + patience;
        let _ = self.fence();
    }

    fn finalize(mut self: Box<Self>) -> Option<Checked> {
        self.deadline = Instant::now() + FAREWELL;
        self.ask("finalize", "finalize_ack").ok()?;
        // Without that option Hydra has now closed its end. Other launchers need not expect another word.
        let is_watched = self.is_hydra() && self.ask("get_maxes", "maxes").is_ok();
        if is_watched {
            // Whoever now keeps the socket open would read a later program's replies. This option, which means nothing to a stream, marks it.
            let _ = sockopt::set_socket_broadcast(&*self, true);
        }
        is_watched.then_some(self.socket)
    }

    fn hydra_pid(&self) -> Option<u32> {
        self.store.split('_').nth(1).filter(|_| self.is_hydra())?.parse().ok()
    }

    fn withdraw(mut self: Box<Self>) {
        self.deadline = Instant::now() + FAREWELL;
        let _ = self.ask("withdraw", "finalize_ack");
    }

    fn abort(&mut self, code: i32) {
        self.notify(&format!("abort exitcode={code}"));
    }

    fn await_end(&mut self) {
        let _ = self.next_line();
    }
}

impl AsFd for Client {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.unchecked()
    }
}

fn connect(address: &str, deadline: Instant) -> io::Result<TcpStream> {
    let mut failure = io::ErrorKind::NotFound.into();
    for address in address.to_socket_addrs()? {
        match TcpStream::connect_timeout(&address, deadline.saturating_duration_since(Instant::now())) {
            Ok(stream) => return stream.set_nodelay(true).map(|()| stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

fn field<'a>(line: &'a Line, name: &str) -> Result<&'a str, Error> {
    line.field(name).ok_or_else(|| Error::Garbled(line.0.clone()))
}

fn number<T: FromStr>(line: &Line, name: &str) -> Result<T, Error> {
    field(line, name)?.parse().map_err(|_| Error::Garbled(line.0.clone()))
}
