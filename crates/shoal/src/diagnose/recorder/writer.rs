//! Writing a slot: plain stores to lines that no other process touches unless it asks.

use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::fence;

use shoal_wire::{CommId, Process};

use super::CallKind;
use super::clock::{Clock, Watch};
use super::limits::{RECORDS, SPARED_RECORDS};
use super::slot::{Field, History, Slot, Total, Words};
use crate::net::Losses;

/// Off only in the build that bench/recorder.py compares with.
const RECORDS_CALLS: bool = !cfg!(feature = "unrecorded");

/// The one writer of a slot.
pub struct Recorder {
    slot: Words<'static>,
    readable: &'static Slot,
    watch: Watch,
    is_crowded: bool,
    /// Where the latest record is.
    index: usize,
    /// A bit for each record that must not be overwritten.
    spared: u64,
}

/// A call that has been entered.
#[derive(Clone, Copy, Default)]
pub struct Ticket {
    index: usize,
    serial: u64,
    entered_ticks: u64,
}

impl Recorder {
    pub(crate) fn new(slot: Slot, process: Process) -> Self {
        // A process joins only one job.
        let readable: &Slot = Box::leak(slot.into());
        let (slot, clock) = (readable.words(), Clock::cheapest());
        let start = clock.moment();
        slot.total(Total::Pid).store(std::process::id().into(), Relaxed);
        slot.total(Total::CountsCycles).store((clock == Clock::Cycles).into(), Relaxed);
        slot.total(Total::StartTicks).store(start.ticks, Relaxed);
        slot.total(Total::StartNs).store(start.ns, Relaxed);
        // Release: pairs with the acquire in `Slot::read`.
        slot.total(Total::Process).store(process as u64 + 1, Release);
        Self { slot, readable, watch: Watch::new(clock), is_crowded: false, index: 0, spared: 0 }
    }

    /// Leaves the traffic of start-up's measurements out of the totals.
    pub(crate) fn forget_traffic(&self) {
        for total in [Total::SentBytes, Total::ReceivedBytes] {
            self.slot.total(total).store(0, Relaxed);
        }
    }

    pub(crate) fn history(&self) -> Option<History> {
        self.readable.read()
    }

    /// Has calls timed from their very start, for a process that may lose its core at any step.
    pub(crate) fn expect_crowding(&mut self) {
        self.is_crowded = true;
    }

    /// Records a call that blocks. Reading the clock would be most of what a record costs, so only a call that
    /// [waits](Self::wait) is timed exactly, and from then on.
    #[inline(always)]
    pub(crate) fn enter(&mut self, call_kind: CallKind, comm: CommId, first_request: u64) -> Ticket {
        if !RECORDS_CALLS {
            return Ticket::default();
        }
        let entered_ticks = if self.is_crowded { self.watch.read() } else { 0 };
        let ticket = self.write(call_kind, comm, first_request, [entered_ticks, 0]);
        if self.spared == 0 || self.may_spare_more() {
            self.spared |= 1 << ticket.index;
        }
        ticket
    }

    #[cold]
    #[inline(never)]
    fn may_spare_more(&self) -> bool {
        (self.spared.count_ones() as usize) < SPARED_RECORDS
    }

    /// Notes that the call has to wait.
    #[inline(always)]
    pub(crate) fn wait(&mut self, ticket: &mut Ticket) {
        if RECORDS_CALLS && ticket.entered_ticks == 0 {
            ticket.entered_ticks = self.watch.read();
            self.slot.record(ticket.index)[Field::EnteredTicks as usize].store(ticket.entered_ticks, Relaxed);
        }
    }

    /// Records the call's return.
    #[inline(always)]
    pub(crate) fn leave(&mut self, ticket: Ticket) {
        if !RECORDS_CALLS {
            return;
        }
        let [entered_ticks, left_ticks] = match ticket.entered_ticks {
            0 => [self.watch.glance(); 2],
            entered_ticks => [entered_ticks, self.watch.read()],
        };
        self.add(Total::InsideTicks, left_ticks.saturating_sub(entered_ticks));
        let record = self.slot.record(ticket.index);
        if record[Field::Serial as usize].load(Relaxed) == ticket.serial {
            record[Field::EnteredTicks as usize].store(entered_ticks, Relaxed);
            record[Field::LeftTicks as usize].store(left_ticks, Relaxed);
            self.spared &= !(1 << ticket.index);
        }
    }

    /// Starts to time work of the library's that belongs to no record.
    #[inline]
    pub(crate) fn begin_housekeeping(&mut self) -> u64 {
        if RECORDS_CALLS { self.watch.read() } else { 0 }
    }

    /// Counts the housekeeping as time inside calls.
    #[inline]
    pub(crate) fn end_housekeeping(&mut self, began_ticks: u64) {
        if RECORDS_CALLS {
            let ticks = self.watch.read().saturating_sub(began_ticks);
            self.add(Total::InsideTicks, ticks);
        }
    }

    /// Records a call that does not block.
    #[inline(always)]
    pub(crate) fn note(&mut self, call_kind: CallKind, comm: CommId, first_request: u64) {
        if RECORDS_CALLS {
            let ticks = self.watch.glance();
            self.write(call_kind, comm, first_request, [ticks; 2]);
        }
    }

    #[inline]
    pub(crate) fn count_poll(&mut self) {
        if RECORDS_CALLS {
            self.add(Total::Polls, 1);
            self.slot.total(Total::PolledTicks).store(self.watch.glance(), Relaxed);
        }
    }

    #[inline]
    pub(crate) fn count_sent(&self, bytes: usize) {
        self.add(Total::SentBytes, bytes as u64);
    }

    #[inline]
    pub(crate) fn count_received(&self, bytes: usize) {
        self.add(Total::ReceivedBytes, bytes as u64);
    }

    pub(crate) fn note_losses(&self, losses: Losses) {
        self.slot.total(Total::LossyNode).store(losses.node as u64, Relaxed);
        self.slot.total(Total::LostPackets).store(losses.packets, Relaxed);
    }

    /// What has been sent to other nodes, and received from them.
    pub(crate) fn traffic_bytes(&self) -> [u64; 2] {
        [Total::SentBytes, Total::ReceivedBytes].map(|total| self.slot.total(total).load(Relaxed))
    }

    /// How many collectives the process has started.
    pub(crate) fn collectives(&self) -> u64 {
        self.slot.total(Total::Collectives).load(Relaxed)
    }

    #[inline(always)]
    fn write(
        &mut self,
        call_kind: CallKind,
        comm: CommId,
        first_request: u64,
        [entered_ticks, left_ticks]: [u64; 2],
    ) -> Ticket {
        let (index, serial) = (self.advance(), self.add(Total::Calls, 1));
        if let CallKind::Collective(_) = call_kind {
            self.add(Total::Collectives, 1);
        }
        let record = self.slot.record(index);
        record[Field::Serial as usize].store(0, Relaxed);
        // Release: pairs with the acquire fence in `Slot::copy_record`.
        fence(Release);
        record[Field::Comm as usize].store(comm.to_bits(), Relaxed);
        record[Field::FirstRequest as usize].store(first_request, Relaxed);
        record[Field::EnteredTicks as usize].store(entered_ticks, Relaxed);
        record[Field::LeftTicks as usize].store(left_ticks, Relaxed);
        for (word, value) in record[Field::CallKind as usize..].iter().zip(call_kind.to_words()) {
            word.store(value, Relaxed);
        }
        // Release: pairs with the acquire load there.
        record[Field::Serial as usize].store(serial, Release);
        Ticket { index, serial, entered_ticks }
    }

    /// Passes over the calls of threads that are stuck, which are the ones that a reader most wants.
    #[inline(always)]
    fn advance(&mut self) -> usize {
        loop {
            // Written so that the compiler knows the index to be in bounds.
            let index = if self.index < RECORDS - 1 { self.index + 1 } else { 0 };
            self.index = index;
            if self.spared & 1 << index == 0 {
                return index;
            }
        }
    }

    #[inline(always)]
    fn add(&self, total: Total, amount: u64) -> u64 {
        let word = self.slot.total(total);
        let sum = word.load(Relaxed).wrapping_add(amount);
        word.store(sum, Relaxed);
        sum
    }
}
