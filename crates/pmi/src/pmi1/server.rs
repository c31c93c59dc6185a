//! A launcher's end of the protocol.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use super::Loss;
use super::line::Line;
use super::mapping::MAPPING_KEY;
use crate::limits::{KEY_BYTES, LINE_BYTES, LISTED_BYTES, PROCESSES, STORE_NAME_BYTES, VALUE_BYTES};

/// What the launcher must do about a request.
#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    /// Send this line.
    Reply(String),
    /// The rank wants to begin. Send [`Server::WELCOME`] or a [`Server::refusal`].
    Init,
    /// The rank asks which of the job's programs it runs. Send [`Server::program`].
    Program,
    /// The rank waits. Send [`Server::RELEASE`] when all do.
    Barrier,
    /// The rank has finished. Send [`Server::FAREWELL`].
    Finalize,
    /// As `Finalize`, from a rank that the job has gone on without. It is Shoal's own addition to PMI-1.
    Withdraw,
    /// [`Status::Starting`](super::Status::Starting). Like every status, it gets no reply.
    Starting,
    /// [`Status::Calling`](super::Status::Calling).
    Calling,
    /// [`Status::Joined`](super::Status::Joined).
    Joined(usize),
    /// [`Status::Started`](super::Status::Started).
    Started,
    /// [`Status::Keeping`](super::Status::Keeping).
    Keeping,
    /// [`Status::Finished`](super::Status::Finished).
    Excuse(Vec<Range<usize>>),
    /// [`Status::Failed`](super::Status::Failed).
    Fail,
    /// [`Status::Recovered`](super::Status::Recovered).
    Recovered(Vec<Range<usize>>),
    /// [`Status::Lost`](super::Status::Lost).
    Lost(Loss, Vec<Range<usize>>),
    /// [`Status::IgnoredRequest`](super::Status::IgnoredRequest).
    IgnoredRequest,
    /// [`Status::Saving`](super::Status::Saving).
    Saving,
    /// [`Status::Ending`](super::Status::Ending).
    Ending(u8),
    /// Send [`Server::receipt`] once all that the rank has printed has been written. It is Shoal's own addition to PMI-1.
    Flush,
    /// End the job with this code.
    Abort(i32),
    /// Hang up: this is not a request that the server knows.
    Unknown(String),
}

/// Answers some of a job's ranks from its own copy of the job's store.
///
/// A put need not be visible before the next barrier. So a large job has many servers, which exchange
/// their [`news`](Self::news) at each barrier and answer every get by themselves.
#[derive(Debug)]
pub struct Server {
    name: String,
    size: usize,
    store: BTreeMap<String, String>,
    news: Vec<(String, String)>,
    serves_other_library: bool,
}

impl Server {
    /// The reply to [`Action::Init`] that admits a rank.
    pub const WELCOME: &str = "cmd=response_to_init pmi_version=1 pmi_subversion=1 rc=0\n";
    /// The reply to [`Action::Barrier`].
    pub const RELEASE: &str = "cmd=barrier_out\n";
    /// The reply to [`Action::Finalize`].
    pub const FAREWELL: &str = "cmd=finalize_ack\n";

    /// A server for a job of `size` ranks, whose store has a name of one word.
    pub fn new(name: String, size: usize) -> Self {
        Self { name, size, store: BTreeMap::new(), news: Vec::new(), serves_other_library: false }
    }

    /// The reply to [`Action::Init`] that turns a rank away.
    pub fn refusal(why: &str) -> String {
        format!("cmd=response_to_init pmi_version=1 pmi_subversion=1 rc=-1 msg={}\n", why.replace(' ', "_"))
    }

    /// The reply to [`Action::Program`].
    pub fn program(number: usize) -> String {
        format!("cmd=appnum appnum={number}\n")
    }

    /// The reply to [`Action::Flush`].
    pub fn receipt(is_whole: bool) -> &'static str {
        if is_whole { "cmd=flush_ack rc=0\n" } else { "cmd=flush_ack rc=-1\n" }
    }

    /// Takes the first request off what a rank has sent, if all of it is there.
    pub fn next_action(&mut self, unread: &mut Vec<u8>) -> Option<Action> {
        match Line::take(unread) {
            Some(line) => Some(self.answer(&line).unwrap_or(Action::Unknown(line.0))),
            None => (unread.len() > LINE_BYTES).then(|| Action::Unknown("a line without an end".into())),
        }
    }

    /// The pairs put here since the last call.
    pub fn news(&mut self) -> Vec<(String, String)> {
        std::mem::take(&mut self.news)
    }

    /// Whether a rank has named a key that is not Shoal's. In every release, those that it puts begin with `shoal-`.
    pub fn serves_other_library(&self) -> bool {
        self.serves_other_library
    }

    /// Stores pairs that were put elsewhere.
    pub fn learn(&mut self, pairs: Vec<(String, String)>) {
        self.store.extend(pairs);
    }

    fn answer(&mut self, request: &Line) -> Option<Action> {
        let is_other = |key: &str| !key.starts_with("shoal-") && key != MAPPING_KEY;
        self.serves_other_library |= request.field("key").is_some_and(is_other);
        let reply = match request.command() {
            "init" => return Some(Action::Init),
            "get_appnum" => return Some(Action::Program),
            "barrier_in" => return Some(Action::Barrier),
            "finalize" => return Some(Action::Finalize),
            "flush" => return Some(Action::Flush),
            "withdraw" => return Some(Action::Withdraw),
            "calling" => return Some(Action::Calling),
            "starting" => return Some(Action::Starting),
            "keeping" => return Some(Action::Keeping),
            "started" => return Some(Action::Started),
            "joined" => return request.field("process")?.parse().ok().map(Action::Joined),
            "excuse" => {
                return request.field("runs").map_or(Some(Vec::new()), Self::read_runs).map(Action::Excuse);
            }
            "recovered" => {
                return request
                    .field("runs")
                    .map_or(Some(Vec::new()), Self::read_runs)
                    .map(Action::Recovered);
            }
            "lost" => return Some(Action::Lost(Loss::Failed, Self::read_runs(request.field("runs")?)?)),
            "left_out" => return Some(Action::Lost(Loss::LeftOut, Self::read_runs(request.field("runs")?)?)),
            "outlived" => {
                return Some(Action::Lost(Loss::Recovered, Self::read_runs(request.field("runs")?)?));
            }
            "ending" => return request.field("status")?.parse().ok().map(Action::Ending),
            "ignored" => return Some(Action::IgnoredRequest),
            "saving" => return Some(Action::Saving),
            "fail" => return Some(Action::Fail),
            "abort" => return Some(Action::Abort(request.field("exitcode").map_or(Ok(1), str::parse).ok()?)),
            "get_maxes" => {
                format!(
                    "maxes kvsname_max={STORE_NAME_BYTES} keylen_max={KEY_BYTES} vallen_max={VALUE_BYTES} lists=1"
                )
            }
            "get_universe_size" => format!("universe_size size={}", self.size),
            "get_my_kvsname" => format!("my_kvsname kvsname={}", self.name),
            "put" => self.put(request.field("key")?, request.field("value")?).into(),
            "get" => match self.store.get(request.field("key")?) {
                Some(value) => format!("get_result rc=0 value={value}"),
                None => "get_result rc=-1 msg=no_such_key".into(),
            },
            "list" => {
                format!("list_result rc=0{}", self.list(request.field("prefix")?, request.field("after")?))
            }
            _ => return None,
        };
        Some(Action::Reply(format!("cmd={reply}\n")))
    }

    /// Reads `FIRST+COUNT,...`. The job may have more processes than this launch.
    fn read_runs(text: &str) -> Option<Vec<Range<usize>>> {
        let read = |run: &str| {
            let (first, count) = run.split_once('+')?;
            let first: usize = first.parse().ok()?;
            Some(first..first.checked_add(count.parse().ok()?).filter(|&end| end <= PROCESSES)?)
        };
        text.split(',').map(read).collect()
    }

    /// The next pairs whose keys have `prefix`, each as ` KEY=VALUE`: as many as fit a line. This is an addition to PMI-1.
    fn list(&self, prefix: &str, after: &str) -> String {
        let mut pairs = String::new();
        for (key, value) in self.store.range::<str, _>((Excluded(after), Unbounded)) {
            if !key.starts_with(prefix) || pairs.len() + key.len() + value.len() > LISTED_BYTES {
                break;
            }
            pairs.extend([" ", key, "=", value]);
        }
        pairs
    }

    fn put(&mut self, key: &str, value: &str) -> &'static str {
        if key.len() > KEY_BYTES || value.len() > VALUE_BYTES {
            return "put_result rc=-1 msg=the_key_or_value_is_too_long";
        }
        self.store.insert(key.into(), value.into());
        self.news.push((key.into(), value.into()));
        "put_result rc=0"
    }
}
