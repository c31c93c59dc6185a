//! What the proof leaves on the keeper's shelf, for later passes.
//!
//! A process may be killed at any instruction. So a record only grows, and an entry that is cut short does not decode.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};
use shoal::link::shelf;
use shoal_os::descriptor::Checked;
use shoal_program::exit::CallPath;

use super::counters::Counter;
use super::digest::Digest;
use super::limits::ENOUGH_CHANGES;
use super::set_up::Originals;
use crate::image::Label;

/// When a rank has looked at its arrays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Moment {
    /// At the first call after these counters had changed, which had this name and came from there.
    Call(Vec<Counter>, String, CallPath),
    /// At the next commit, by which these had changed.
    Commit(Vec<Counter>),
}

impl Moment {
    pub fn counters(&self) -> &[Counter] {
        let (Self::Call(counters, ..) | Self::Commit(counters)) = self;
        counters
    }

    /// Greater for one that shows more.
    pub fn depth(&self) -> u64 {
        match self {
            Self::Call(counters, ..) => counters.iter().map(|it| it.changes).max().unwrap_or(0),
            Self::Commit(_) => u64::MAX,
        }
    }

    pub fn is_enough(&self) -> bool {
        self.depth() >= ENOUGH_CHANGES
    }
}

/// A rank's protected arrays at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Look {
    pub moment: Moment,
    pub arrays: BTreeMap<String, Digest>,
}

/// Why an interval is computed twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rehearsal {
    /// Its first steps are, since nothing has proved the recovery from this checkpoint.
    Short(u64),
    /// All of it is, for the same reason.
    Whole(u64),
    /// All of it is, by `--rehearse`.
    Asked,
    /// Its first steps are, since ranks then move to other nodes.
    Move,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Preface {
    /// The checkpoint that the looks follow.
    pub label: Label,
    /// The same, unless a later pass has committed that state again.
    pub origin: Label,
    pub rehearsal: Option<Rehearsal>,
    /// As they were at the commit.
    pub counters: Vec<Counter>,
    /// The arrays that the program has moved between commits. Until it names one again, it may be elsewhere.
    pub moved: BTreeSet<String>,
    /// What the origin had, where a later commit of that state has not.
    pub originals: Originals,
}

/// What a pass has seen after a commit of its own.
#[derive(Clone, Debug, Default)]
pub struct Record {
    pub preface: Preface,
    pub looks: Vec<Look>,
}

/// The fresh passes that have been held to one record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trial {
    pub origin: Label,
    pub passes: u32,
    /// That of the first.
    pub look: Look,
    /// The arrays in which that has differed from the record.
    pub suspects: BTreeSet<String>,
    /// The counters and arrays of the first that has run on to the next commit.
    pub at_commit: Option<(Vec<Counter>, BTreeMap<String, Digest>)>,
}

/// What the checks so far have shown.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lessons {
    /// The arrays in which two fresh passes have differed, so that they prove nothing.
    pub varying: BTreeSet<String>,
    /// One of them is more than a timer, so the others may agree by chance.
    pub is_unsteady: bool,
    /// The arrays that have changed in steps which were compared.
    pub exercised: BTreeSet<String>,
    /// Whether some check has succeeded for which no rank had lost its record.
    pub has_tried_all_ranks: bool,
    pub has_warned: bool,
    /// The job is being held to an earlier one's record, and has had no fault.
    pub is_resuming: bool,
    pub rehearsals: u32,
    pub trial: Option<Trial>,
}

const LESSONS: &str = "proof-lessons";
const RECORDS: [&str; 2] = ["proof-even", "proof-odd"];

/// The first byte of a record on disk. Any change to what a record holds needs a new one, so that other releases ignore it.
const FORMAT: u8 = 2;

fn contents(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).expect("it is plain data")
}

impl Record {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (preface, mut rest) = postcard::take_from_bytes(bytes).ok()?;
        let mut looks = Vec::new();
        while let Ok((look, after)) = postcard::take_from_bytes(rest) {
            looks.push(look);
            rest = after;
        }
        Some(Self { preface, looks })
    }

    /// Reads what [`record_for_disk`] has given an earlier job.
    pub fn from_disk(bytes: &[u8]) -> Option<Self> {
        let mut record = Self::decode(bytes.strip_prefix(&[FORMAT])?)?;
        record.preface.rehearsal = None;
        Some(record)
    }
}

/// This rank's record of checkpoint `number`, if it has one of a whole step. A model or its keeper may ask.
pub fn record_for_disk(number: u64) -> Option<Vec<u8>> {
    let bytes = contents(&shelf::get(RECORDS[number as usize % 2]).ok()??).ok()?;
    let Record { preface, looks } = Record::decode(&bytes)?;
    (preface.label.number == number && looks.last()?.moment.is_enough())
        .then(|| [&[FORMAT], &*bytes].concat())
}

impl Lessons {
    pub fn load() -> io::Result<Self> {
        let bytes = shelf::get(LESSONS)?.as_ref().map(contents).transpose()?.unwrap_or_default();
        Ok(postcard::from_bytes(&bytes).unwrap_or_default())
    }

    pub fn store(&self) -> io::Result<()> {
        shelf::make(LESSONS)?.write_all_at(&encode(self), 0)
    }
}

/// The records of the two latest checkpoints, since a pass may start from either.
pub struct Records {
    files: [Checked<File>; 2],
    /// The file that is being written, and its length. None once a write has failed.
    end: Option<(usize, u64)>,
}

impl Records {
    pub fn open() -> io::Result<Self> {
        let open = |name| shelf::get(name)?.map_or_else(|| shelf::make(name), Ok).map(Checked::new);
        Ok(Self { files: [open(RECORDS[0])?, open(RECORDS[1])?], end: None })
    }

    pub fn find(&self, label: Label) -> io::Result<Option<Record>> {
        let bytes = contents(self.files[label.number as usize % 2].get()?)?;
        Ok(Record::decode(&bytes).filter(|it| it.preface.label == label))
    }

    /// A record that cannot be written, as under `ulimit -f`, only ends early.
    pub fn begin(&mut self, preface: &Preface) {
        let place = preface.label.number as usize % 2;
        self.end = self.files[place].get().and_then(|file| file.set_len(0)).ok().map(|()| (place, 0));
        self.append(preface);
    }

    /// Takes over all of `record`.
    pub fn copy(&mut self, record: &Record) {
        self.begin(&record.preface);
        record.looks.iter().for_each(|look| self.add(look));
    }

    pub fn add(&mut self, look: &Look) {
        self.append(look);
    }

    fn append(&mut self, entry: &impl Serialize) {
        let bytes = encode(entry);
        self.end = self.end.and_then(|(place, length)| {
            self.files[place].get().ok()?.write_all_at(&bytes, length).ok()?;
            Some((place, length + bytes.len() as u64))
        });
    }
}
