//! Where a process's record lies in shared memory, and how others read it.
//!
//! ```text
//! | a word for each `Total` | record | record | ...        record: | a word for each `Field` |
//! ```
//! Each record is a sequence lock. A reader that finds one being written, perhaps for ever, goes without it.

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicU64, fence};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_os::Region;
use shoal_wire::{CommId, Process};

use super::CallKind;
use super::clock::{Clock, Moment, Scale};
use super::limits::{RECORDS, SLOT_BYTES};
use crate::net::Losses;

/// The words that concern the whole process.
#[derive(Clone, Copy)]
pub(super) enum Total {
    /// The process's number plus one, written last. Until then the slot is empty.
    Process,
    Pid,
    CountsCycles,
    StartTicks,
    StartNs,
    Calls,
    InsideTicks,
    Collectives,
    Polls,
    PolledTicks,
    SentBytes,
    ReceivedBytes,
    LostPackets,
    LossyNode,
}

/// The words of a record, which is one cache line.
#[derive(Clone, Copy)]
pub(super) enum Field {
    /// Counts calls from 1. It is 0 while the others are written.
    Serial,
    Comm,
    FirstRequest,
    /// 0 until the clock has been read.
    EnteredTicks,
    /// 0 while the call lasts.
    LeftTicks,
    /// The first of the three words that encode the call's kind.
    CallKind,
}

pub(super) const RECORD_WORDS: usize = 8;
const SLOT_WORDS: usize = SLOT_BYTES / size_of::<u64>();

/// One process's part of its node's shared memory.
#[derive(Clone)]
pub struct Slot(Region);

/// What a slot held when it was read. Times are those of [`now`](super::now).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    /// Its number in the job, which is its rank in the world.
    pub process: Process,
    /// Its identifier on its own machine.
    pub pid: u32,
    /// When it joined the job.
    pub started: Duration,
    /// When the slot was read.
    pub read: Duration,
    /// When it last polled, as `MPI_Test` does. Polls have no records, or they would leave room for nothing else.
    pub polled: Option<Duration>,
    /// What it has done in all.
    pub totals: Totals,
    /// Its recent calls, oldest first.
    pub records: Vec<Record>,
}

/// What a process has done since it joined.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Totals {
    /// The calls that had a record.
    pub calls: u64,
    /// The recorded calls that were collectives.
    pub collectives: u64,
    /// The time in calls that block and have returned, and in housekeeping after any call, summed over
    /// threads.
    pub inside: Duration,
    /// The calls that only polled.
    pub polls: u64,
    /// Payload sent to other nodes.
    pub sent_bytes: u64,
    /// Payload received from other nodes.
    pub received_bytes: u64,
    /// The packets to other nodes that were lost.
    pub losses: Losses,
}

/// One call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Record {
    /// Counts the process's calls from 1.
    pub serial: u64,
    /// What it does.
    pub call_kind: CallKind,
    /// Its communicator. A wait has [`CommId::JOB`].
    pub comm: CommId,
    /// The serial number of the first request that it made.
    pub first_request: u64,
    /// When it began to wait. For one that never did, when it returned, up to a few milliseconds early. For one that
    /// is still at its first steps, when the slot was read.
    pub entered: Duration,
    /// When it returned, which for a nonblocking call is when it began.
    pub left: Option<Duration>,
}

impl History {
    /// The oldest call that has not returned, if the process is in one.
    pub fn current(&self) -> Option<&Record> {
        self.records.iter().find(|record| record.left.is_none())
    }

    /// The call that started what `record` waits for, if it is a wait and that call is still on record.
    pub fn awaited_by(&self, record: &Record) -> Option<&Record> {
        let CallKind::Wait { request } = record.call_kind else { return None };
        let next = self.records.iter().position(|each| each.first_request > request)?;
        let (start, next) = (&self.records[next.checked_sub(1)?], &self.records[next]);
        (start.serial + 1 == next.serial && start.left == Some(start.entered)).then_some(start)
    }
}

impl Slot {
    pub(crate) fn new(memory: Region) -> Self {
        Self(memory)
    }

    /// The slots of a node, for a process that is not of the job but can open the node's file.
    pub fn all_in(segment: impl AsFd) -> io::Result<Vec<Self>> {
        crate::shm::slots_in(segment)
    }

    /// `None` if the process has not joined yet.
    pub fn read(&self) -> Option<History> {
        // Acquire: pairs with the release in `Recorder::new`.
        let process = self.total(Total::Process).load(Acquire).checked_sub(1)? as Process;
        let total = |total| self.total(total).load(Relaxed);
        let clock = if total(Total::CountsCycles) == 1 { Clock::Cycles } else { Clock::Nanoseconds };
        let copies: Vec<_> = (0..RECORDS).filter_map(|index| self.copy_record(index)).collect();
        let polled_ticks = total(Total::PolledTicks);
        let scale =
            Scale(Moment { ticks: total(Total::StartTicks), ns: total(Total::StartNs) }, clock.moment());
        let mut records: Vec<_> = copies.into_iter().filter_map(|words| decode(words, &scale)).collect();
        records.sort_unstable_by_key(|record| record.serial);
        Some(History {
            process,
            pid: total(Total::Pid) as u32,
            started: Duration::from_nanos(scale.0.ns),
            read: Duration::from_nanos(scale.1.ns),
            polled: (polled_ticks > 0).then(|| scale.time(polled_ticks)),
            totals: Totals {
                calls: total(Total::Calls),
                inside: scale.span(total(Total::InsideTicks)),
                collectives: total(Total::Collectives),
                polls: total(Total::Polls),
                sent_bytes: total(Total::SentBytes),
                received_bytes: total(Total::ReceivedBytes),
                losses: Losses { packets: total(Total::LostPackets), node: total(Total::LossyNode) as usize },
            },
            records,
        })
    }

    fn copy_record(&self, index: usize) -> Option<[u64; RECORD_WORDS]> {
        let record = self.words().record(index);
        // Acquire: pairs with the release store in `Recorder::write`.
        let serial = record[Field::Serial as usize].load(Acquire);
        let words = record.each_ref().map(|word| word.load(Relaxed));
        // Acquire: pairs with the release fence there.
        fence(Acquire);
        (serial != 0 && record[Field::Serial as usize].load(Relaxed) == serial).then_some(words)
    }

    fn total(&self, total: Total) -> &AtomicU64 {
        self.words().total(total)
    }

    pub(super) fn words(&self) -> Words<'_> {
        Words(self.0.words(0))
    }
}

/// A slot whose bounds have been checked once and for all.
#[derive(Clone, Copy)]
pub(super) struct Words<'slot>(&'slot [AtomicU64; SLOT_WORDS]);

impl<'slot> Words<'slot> {
    #[inline(always)]
    pub fn total(self, total: Total) -> &'slot AtomicU64 {
        &self.0[total as usize]
    }

    #[inline(always)]
    pub fn record(self, index: usize) -> &'slot [AtomicU64; RECORD_WORDS] {
        &self.0[SLOT_WORDS - RECORDS * RECORD_WORDS..].as_chunks().0[index]
    }
}

fn decode(words: [u64; RECORD_WORDS], scale: &Scale) -> Option<Record> {
    let [serial, comm, first_request, entered_ticks, left_ticks, call_kind @ ..] = words;
    Some(Record {
        serial,
        call_kind: CallKind::from_words(call_kind)?,
        comm: CommId::from_bits(comm),
        first_request,
        entered: scale.time(if entered_ticks > 0 {
            entered_ticks
        } else {
            scale.1.ticks.min(left_ticks.wrapping_sub(1))
        }),
        left: (left_ticks > 0).then(|| scale.time(left_ticks)),
    })
}
