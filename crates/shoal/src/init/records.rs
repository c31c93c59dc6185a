//! What goes through the launcher's store: the job's secret, and one record for each node.
//!
//! Nobody knows the nodes in advance, so a record's key is its node's lowest process. A reader starts at
//! process 0, and goes on to the lowest that no record so far has listed. Under PMIx a reader must also know who has put a
//! record, so each follower that may be its node's lowest names its node leader.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use serde::{Deserialize, Serialize};
use shoal_pmi::Bootstrap;
use shoal_wire::Process;

use super::StartupError::{self, Damaged};
use super::cores::Cores;
use super::program::Fingerprint;
use super::sample::{Fetching, Sample};
use crate::directory::{Arrival, Interface, Node, Secret};

const SECRET_KEY: &str = "shoal-secret";
/// Parts the secret from rank 0's terms. It is not in the encoding's alphabet.
const BEFORE_TERMS: char = '.';
const LEADER_KEY: &str = "shoal-leader";
const HELLO_PURPOSE: &str = "start-up hello";

/// The editions of a record, as they are named in its key.
const DRAFT: &str = "draft";
const FINAL: &str = "node";

/// Ends a value whose record continues under the next key. It is not in the encoding's alphabet.
const CONTINUED: &str = "+";

/// A process, as it introduces itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resident {
    pub process: Process,
    pub port: u16,
    pub pid: u32,
    /// Offered if the process is willing to expose its buffers for single copy.
    pub sample: Option<Sample>,
    /// Only in a job with spares. To stay short, a record leaves out one that is
    /// the same as the previous resident's.
    pub program: Option<Fingerprint>,
    /// The [fingerprint](super::Attempt::fingerprint) of its libfabric provider, if it has one that works.
    pub provider: Option<u16>,
}

/// A node, as its node leader describes it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub name: String,
    pub interfaces: Vec<Interface>,
    /// The speed of each, if they are only [candidates](super::default_interface).
    pub speeds_mbit: Vec<u32>,
    pub agent_port: u16,
    pub cores: Cores,
    /// Whether the node leader could read the memory of all residents.
    pub fetching: Fetching,
    /// The node leader's libfabric provider, or why it has none.
    pub transport: String,
    /// The name of the node leader's libfabric endpoint, if it has one.
    pub endpoint_name: Vec<u8>,
    /// In ascending order, and never empty.
    pub residents: Vec<Resident>,
}

impl Record {
    pub fn node(&self) -> Node {
        Node { name: self.name.clone(), interfaces: self.interfaces.clone(), agent_port: self.agent_port }
    }

    pub fn arrival(&self) -> Arrival {
        Arrival { node: self.node(), ports: self.residents.iter().map(|resident| resident.port).collect() }
    }

    /// Adds residents, some of which may have called twice.
    pub fn admit(&mut self, followers: Vec<Resident>) {
        self.residents.extend(followers);
        self.residents.sort_by_key(|resident| resident.process);
        self.residents.dedup();
        let mut previous = None;
        for Resident { program, .. } in &mut self.residents {
            if std::mem::replace(&mut previous, *program) == *program {
                *program = None;
            }
        }
    }

    /// Each resident, with what it shares with all that run its program.
    pub fn programs(&self) -> impl Iterator<Item = (Process, Option<u64>)> {
        self.fingerprints().map(|(process, fingerprint)| (process, fingerprint.map(|it| it.by_path)))
    }

    pub fn fingerprints(&self) -> impl Iterator<Item = (Process, Option<Fingerprint>)> {
        self.residents.iter().scan(None, |program, resident| {
            *program = resident.program.or(*program);
            Some((resident.process, *program))
        })
    }

    /// Settles `fetching`. The samples are used up, since other nodes have no use for them.
    pub fn try_samples(&mut self) {
        self.fetching = Fetching::Works;
        for Resident { pid, sample, .. } in &mut self.residents {
            let found = match sample.take() {
                Some(sample) if sample.is_readable_in(*pid) => Fetching::Works,
                Some(_) => Fetching::Refused,
                None => Fetching::Off,
            };
            self.fetching = self.fetching.min(found);
        }
    }
}

/// What a follower says to its node leader: an encoded [`Resident`], with a MAC under the job's secret.
pub fn sign_hello(secret: &Secret, body: &[u8]) -> Vec<u8> {
    [&secret.mac(HELLO_PURPOSE, &[body]), body].concat()
}

pub fn open_hello(secret: &Secret, hello: &[u8]) -> Option<Resident> {
    let (mac, body) = hello.split_first_chunk()?;
    secret.verifies(mac, HELLO_PURPOSE, &[body]).then(|| postcard::from_bytes(body).ok())?
}

/// Gives every process the secret that rank 0 draws, and rank 0's `terms`. It takes one barrier.
pub fn share_secret(pmi: &mut dyn Bootstrap, terms: &str) -> Result<(Secret, String), StartupError> {
    // PMIx keeps an earlier program's keys, and its fences no longer wait for a task that is between two programs.
    // One may also never end, so this comes first.
    if pmi.is_pmix() && pmi.get(0, shoal_pmi::STARTED_KEY).is_ok() {
        return Err(StartupError::SecondProgram);
    }
    if pmi.rank() == 0 {
        let (secret, terms) = (BASE64.encode(Secret::random()?.expose()), BASE64.encode(terms));
        pmi.put(SECRET_KEY, &format!("{secret}{BEFORE_TERMS}{terms}"))?;
    }
    pmi.fence()?;
    get_secret(pmi)
}

/// What [`share_secret`] has shared.
pub fn get_secret(pmi: &mut dyn Bootstrap) -> Result<(Secret, String), StartupError> {
    let value = pmi.get(0, SECRET_KEY)?;
    let (secret, terms) = value.split_once(BEFORE_TERMS).unwrap_or((&value, ""));
    let [secret, terms] = [secret, terms].map(|text| BASE64.decode(text).map_err(|_| Damaged));
    let secret = Secret::from_bytes(secret?.try_into().map_err(|_| Damaged)?);
    Ok((secret, String::from_utf8_lossy(&terms?).into_owned()))
}

pub fn publish(pmi: &mut dyn Bootstrap, record: &Record) -> Result<(), StartupError> {
    put(pmi, FINAL, record)
}

/// Gives each node leader a draft of every record, before the final ones are published. It takes one barrier.
pub fn exchange_drafts(pmi: &mut dyn Bootstrap, own: &Record) -> Result<Vec<Record>, StartupError> {
    put(pmi, DRAFT, own)?;
    pmi.fence()?;
    get_all(pmi, DRAFT)
}

fn put(pmi: &mut dyn Bootstrap, edition: &str, record: &Record) -> Result<(), StartupError> {
    let text = BASE64.encode(encode(record));
    let part_bytes = pmi.value_bytes().saturating_sub(CONTINUED.len()).max(1);
    for (part, start) in (0..text.len()).step_by(part_bytes).enumerate() {
        let end = text.len().min(start + part_bytes);
        let mark = if end < text.len() { CONTINUED } else { "" };
        pmi.put(&key(edition, record.residents[0].process, part), &[&text[start..end], mark].concat())?;
    }
    Ok(())
}

/// A follower's part in publishing the record.
pub fn name_leader(pmi: &mut dyn Bootstrap, leader: Process) -> Result<(), StartupError> {
    if pmi.is_pmix() && pmi.rank() < leader {
        pmi.put(LEADER_KEY, &leader.to_string())?;
    }
    Ok(())
}

/// Gets every node's record.
pub fn collect(pmi: &mut dyn Bootstrap) -> Result<Vec<Record>, StartupError> {
    get_all(pmi, FINAL)
}

fn get_all(pmi: &mut dyn Bootstrap, edition: &str) -> Result<Vec<Record>, StartupError> {
    pmi.read_ahead(&key_prefix(edition))?;
    let mut is_listed = vec![false; pmi.size()];
    let mut records = Vec::new();
    for process in 0..pmi.size() {
        if !is_listed[process] {
            let record = get(pmi, edition, process)?;
            for resident in &record.residents {
                *is_listed.get_mut(resident.process).ok_or(Damaged)? = true;
            }
            records.push(record);
        }
    }
    Ok(records)
}

fn get(pmi: &mut dyn Bootstrap, edition: &str, lowest: Process) -> Result<Record, StartupError> {
    let named = pmi.is_pmix().then(|| pmi.get(lowest, LEADER_KEY).ok()?.parse().ok());
    let (leader, mut text) = (named.flatten().unwrap_or(lowest), String::new());
    for part in 0.. {
        let value = pmi.get(leader, &key(edition, lowest, part))?;
        text += value.trim_end_matches(CONTINUED);
        if !value.ends_with(CONTINUED) {
            break;
        }
    }
    postcard::from_bytes(&BASE64.decode(text).map_err(|_| Damaged)?).map_err(|_| Damaged)
}

fn key(edition: &str, lowest: Process, part: usize) -> String {
    format!("{}{lowest}-{part}", key_prefix(edition))
}

fn key_prefix(edition: &str) -> String {
    format!("shoal-{edition}-")
}

pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_allocvec(value).expect("plain data can be encoded")
}
