//! Large collectives in the background of a program's steps.
//!
//! Every core has a rank, and every step waits for the slowest. But each rank is idle while a step's messages are on
//! their way. So a rank that waits for something else does its bulk work in slices that [fit into that wait](waits), and
//! a node hands its link only [what it can carry](Pacing::may_send) until the next wait. Whatever the steps leave, it gets [a least share](share).
//!
//! None of this orders anything, and [`Engine::progress`](crate::Engine::progress) ignores it. So a wrong prediction costs only time.

mod credit;
mod ledger;
mod limits;
mod share;
mod waits;

use std::time::Duration;

use shoal_plan::{Lane, Machine, Step};
use shoal_wire::{Event, Fabric, Sources};

use self::credit::Credit;
pub(crate) use self::credit::Milestone;
use self::ledger::Ledger;
use self::limits::{
    BOOKED_PER_MILLE, COPY_PART_BYTES, CREDIT_ABSENCES, CREDIT_WRITES, HELD_SHIFT_PERCENT, LEAD_WRITES,
    LONG_LEAD_WRITES, LONGEST_GAP_NS, PART_BYTES, PASS_BYTES, SHIFT_PERCENT, SHORT_HOP_NS,
    URGENT_FRAME_BYTES,
};
use self::share::Share;
pub(crate) use self::waits::Stage;
use self::waits::{Room, Waits};
use crate::base::Request;
use crate::base::limits::SLICE_BYTES;

/// What a process knows of its steps, and what the present pass may do for large collectives.
#[derive(Default)]
pub(crate) struct Pacing {
    /// A large collective that was running when it was last tried.
    pub background: Option<Request>,
    pub allowance: Allowance,
    /// How many half windows of credit are added to cover the time for which the program computes.
    widening: usize,
    pub credit: Credit,
    ledger: Ledger,
    /// The size of the last large frame that was to be sent. The next read is taken to be as long.
    frame_bytes: usize,
    /// The time for which that frame occupies the link.
    frame_link_ns: u64,
    held_until_ns: Option<u64>,
    /// Whether the last pass was in a step's wait.
    has_just_waited: bool,
    share: Share,
    speed: Speed,
    waits: Waits,
}

/// How fast the latest slices went. What start-up measures is no guide, since that data is in the cache.
struct Speed {
    ps_per_byte: u64,
}

impl Default for Speed {
    fn default() -> Self {
        Self { ps_per_byte: 500 }
    }
}

impl Speed {
    fn add(&mut self, bytes: usize, time_ns: u64) {
        // A shorter slice is mostly the cost of a pass.
        if bytes >= SLICE_BYTES / 2 {
            let sample = (1000 * time_ns / bytes as u64).min(2 * self.ps_per_byte);
            self.ps_per_byte = ((7 * self.ps_per_byte + sample) / 8).max(10);
        }
    }

    fn time_ns(&self, bytes: usize) -> u64 {
        bytes as u64 * self.ps_per_byte / 1000
    }

    fn bytes_in(&self, time_ns: u64) -> usize {
        (1000 * time_ns / self.ps_per_byte) as usize
    }
}

/// The limits of one pass, in [bytes of work](Step::work_bytes), and what it has met. The default has no limits.
pub(crate) struct Allowance {
    /// The largest step that would end in time.
    step_bytes: usize,
    /// The size of the parts into which a long send is cut.
    pub part_bytes: usize,
    /// The same for a long copy or fetch.
    pub copy_bytes: usize,
    /// Whether the pass ends its bulk work when something comes for the step.
    gives_way: bool,
    /// A frame of up to this size is sent whether or not it would end in time.
    urgent_bytes: usize,
    /// No step starts once this much has been spent.
    pass_bytes: usize,
    spent_bytes: usize,
    /// How much may be read from the bulk lane's connections, if that is limited.
    pub read_bytes: Option<usize>,
    /// How far ahead the link may be booked.
    lead_ns: u64,
    /// Whether anything has been left for lack of time.
    is_exceeded: bool,
    /// If a send has been left because the link is booked too far ahead: by how much.
    overbooked_ns: Option<u64>,
}

impl Default for Allowance {
    fn default() -> Self {
        Self {
            step_bytes: usize::MAX,
            part_bytes: usize::MAX,
            copy_bytes: usize::MAX,
            gives_way: false,
            urgent_bytes: 0,
            pass_bytes: usize::MAX,
            spent_bytes: 0,
            read_bytes: None,
            lead_ns: u64::MAX,
            is_exceeded: false,
            overbooked_ns: None,
        }
    }
}

impl Allowance {
    #[inline]
    pub fn is_spent(&self) -> bool {
        self.spent_bytes >= self.pass_bytes
    }

    /// Whether there is time for a step, after `unspent_bytes` of work that have yet to be [spent](Pacing::spend).
    #[inline]
    pub fn admits(&mut self, step: &Step, unspent_bytes: usize) -> bool {
        let is_urgent = matches!(*step, Step::Send { bytes, .. } if bytes <= self.urgent_bytes);
        let fits = is_urgent || self.spent_bytes + unspent_bytes + step.work_bytes() <= self.step_bytes;
        self.is_exceeded |= !fits;
        fits
    }

    /// Ends the pass's bulk work if `event` is a short message. The caller may have been waiting for just that.
    #[inline(always)]
    pub fn gives_way_to<M>(&mut self, event: &Event<M>) -> bool {
        let gives_way = self.gives_way
            && matches!(event, Event::Frame { lane: Lane::Small, header, .. } if header.length() > 0);
        if gives_way {
            self.pass_bytes = 0;
        }
        gives_way
    }

    pub fn has_worked(&self) -> bool {
        self.spent_bytes > 0
    }
}

/// A wait for something short, beside a large collective.
pub(crate) struct Wait {
    /// The serial number of the next request, which tells one wait from the next.
    pub serial: u64,
    pub stage: Stage,
    /// Whether it may be for messages that share the bulk lane's connections.
    pub shares_bulk_lane: bool,
}

impl Pacing {
    /// What a pass may do in a wait.
    #[inline]
    pub fn allow_in_wait(
        &mut self,
        fabric: &mut impl Fabric,
        machine: &Machine,
        Wait { serial, stage, shares_bulk_lane }: Wait,
        now_ns: u64,
    ) -> Allowance {
        self.has_just_waited = true;
        let write_ns = self.speed.time_ns(self.frame_bytes);
        let has_short_frames = self.has_short_frames();
        let has_short_hops = machine.hop_ns < SHORT_HOP_NS;
        let has_no_idle_time = self.has_no_idle_time(machine);
        let has_played_part = self.waits.note_pass(serial, stage, now_ns);
        if has_played_part
            && self.waits.has_left_link_dry()
            && (!has_short_frames || self.waits.is_far_behind())
        {
            self.waits.begin_shift(if has_no_idle_time { HELD_SHIFT_PERCENT } else { SHIFT_PERCENT });
        }
        self.waits.booked_ns = self.book(fabric, machine, 0);
        let has_time_to_spare = self.has_time_to_spare();
        let step_bytes = match self.waits.room() {
            Room::Any => usize::MAX,
            Room::Ns(_) if has_time_to_spare && self.waits.is_gathering() => 0,
            Room::Ns(time_ns) => self.speed.bytes_in(time_ns),
        };
        let urgent_bytes = if has_time_to_spare { 0 } else { URGENT_FRAME_BYTES };
        let may_read = self.frame_bytes <= urgent_bytes || self.frame_bytes / 2 <= step_bytes;
        let absences = if has_time_to_spare { CREDIT_ABSENCES } else { 1 };
        let delay_ns =
            absences * self.waits.longest_absence_ns() + self.margin_ns() + CREDIT_WRITES * write_ns;
        // A window is counted in frames, and compressed ones cover less time.
        self.widening = machine.widening((delay_ns * 1000 / self.ledger.shrunk(1000)) as usize);
        Allowance {
            step_bytes,
            part_bytes: if has_short_hops { PART_BYTES } else { usize::MAX },
            copy_bytes: COPY_PART_BYTES,
            urgent_bytes,
            gives_way: !shares_bulk_lane && now_ns < self.waits.overdue_ns,
            pass_bytes: PASS_BYTES,
            read_bytes: (!shares_bulk_lane).then_some(if may_read { PASS_BYTES } else { 0 }),
            lead_ns: if self.waits.is_stepping(now_ns) { self.lead_ns() } else { u64::MAX },
            is_exceeded: !may_read,
            ..Allowance::default()
        }
    }

    /// Learns from a pass in a wait, which began at `start_ns` and has left `allowance`.
    #[inline]
    pub fn note_pass_in_wait(
        &mut self,
        fabric: &impl Fabric,
        start_ns: u64,
        has_moved: bool,
        allowance: Allowance,
    ) {
        let Allowance { is_exceeded, overbooked_ns, spent_bytes, .. } = allowance;
        let time_ns = if spent_bytes > 0 { fabric.now().as_nanos() as u64 - start_ns } else { 0 };
        self.speed.add(spent_bytes, time_ns);
        if !has_moved && !is_exceeded {
            self.waits.note_drained();
        }
        let link_free_ns = overbooked_ns.map(|excess_ns| start_ns + excess_ns);
        self.held_until_ns =
            is_exceeded.then_some(self.waits.overdue_ns).into_iter().chain(link_free_ns).min();
    }

    /// What a pass may do after its wait has ended, unless the shift has too.
    #[inline]
    pub fn allow_in_shift(&mut self, now_ns: u64) -> Option<Allowance> {
        let allowance = Allowance {
            part_bytes: PART_BYTES,
            pass_bytes: PASS_BYTES,
            read_bytes: Some(PASS_BYTES),
            lead_ns: self.lead_ns(),
            ..Allowance::default()
        };
        self.waits.prolong(now_ns).then_some(allowance)
    }

    /// What a pass may do outside a wait. There is no limit unless the program steps.
    #[inline]
    pub fn allow_between_waits(&mut self, now_ns: u64, sources: Sources) -> Option<Allowance> {
        if !self.waits.is_stepping(now_ns) {
            return None;
        }
        // Housekeeping leaves the bulk work to the steps' waits, and so does a single test between two of them.
        Some(if sources == Sources::All || std::mem::take(&mut self.has_just_waited) {
            Allowance { pass_bytes: 0, read_bytes: Some(0), ..Allowance::default() }
        } else {
            Allowance { lead_ns: self.lead_ns(), ..Allowance::default() }
        })
    }

    /// Whether bulk work has been short of its [share] for so long that it gets a turn now.
    #[inline]
    pub fn is_turn_due(&mut self, machine: &Machine, now_ns: u64) -> bool {
        self.count_share(machine, now_ns, false);
        self.share.is_due(self.frame_link_ns * machine.node_ranks as u64)
    }

    /// What a pass may do in a turn, unless that is over. `has_worked` says whether its last pass found bulk work.
    pub fn allow_in_turn(&mut self, machine: &Machine, now_ns: u64, has_worked: bool) -> Option<Allowance> {
        self.count_share(machine, now_ns, true);
        if !has_worked {
            self.share.cancel();
        }
        (!self.share.is_paid()).then(|| Allowance { pass_bytes: PASS_BYTES, ..Allowance::default() })
    }

    /// The turn is not to be taken for the program's computing.
    pub fn end_turn(&mut self, time_ns: u64) {
        self.waits.leave_out(time_ns);
    }

    #[inline]
    fn count_share(&mut self, machine: &Machine, now_ns: u64, is_in_turn: bool) {
        let core_ns = self.speed.time_ns(std::mem::take(&mut self.share.work_bytes));
        let link_ns = std::mem::take(&mut self.share.link_ns) * machine.node_ranks as u64;
        self.share.count(now_ns, core_ns.max(link_ns), is_in_turn);
    }

    /// Whether a [`Step::Pace`] holds, whose window has grown by `widening` halves.
    #[inline]
    pub fn keeps_window(
        &self,
        machine: &Machine,
        widening: usize,
        is_timed: bool,
        may_fill_link: bool,
    ) -> bool {
        match is_timed {
            true => widening >= self.credit.widening(machine, may_fill_link),
            false => widening >= self.widening && !may_fill_link,
        }
    }

    /// Counts bulk work, in a pass of any kind.
    #[inline]
    pub fn spend(&mut self, bytes: usize) {
        self.allowance.spent_bytes = self.allowance.spent_bytes.wrapping_add(bytes);
        self.share.work_bytes = self.share.work_bytes.saturating_add(bytes).min(u32::MAX as usize);
    }

    /// Books what a pass has sent, lifts its limits, and returns what became of them.
    #[inline]
    pub fn end_pass(&mut self, fabric: &mut impl Fabric, machine: &Machine) -> Allowance {
        if self.ledger.has_debt() {
            self.book(fabric, machine, 0);
        }
        std::mem::take(&mut self.allowance)
    }

    /// Until when bulk work is held back, by the fabric's clock.
    #[inline]
    pub fn held_until(&self) -> Option<Duration> {
        self.held_until_ns.map(Duration::from_nanos)
    }

    #[inline]
    pub fn end_hold(&mut self) {
        self.held_until_ns = None;
    }

    /// The large collective has ended.
    #[inline]
    pub fn forget_background(&mut self) {
        (self.background, self.held_until_ns, self.ledger) = (None, None, Ledger::default());
        self.share = Share::default();
    }

    /// Whether the waits are too short for the bulk work, which must then hold some steps up.
    #[inline]
    pub fn has_no_idle_time(&self, machine: &Machine) -> bool {
        machine.hop_ns < SHORT_HOP_NS && !self.waits.is_computing()
    }

    /// A frame with `bytes` of payload has left for another node.
    #[inline(always)]
    pub fn note_sent(&mut self, bytes: usize) {
        if self.background.is_some() {
            self.ledger.note_sent(bytes);
        }
    }

    /// Whether the link would run dry without a frame of `bytes`. If so, the caller must send it. It is booked before
    /// it is written, or all the node's ranks would fill the same gap.
    pub fn may_send(&mut self, fabric: &mut impl Fabric, machine: &Machine, bytes: usize) -> bool {
        self.frame_bytes = bytes;
        self.frame_link_ns = self.ledger.shrunk(machine.link_ns(bytes) as u64);
        let excess_ns = self.book(fabric, machine, 0).saturating_sub(self.allowance.lead_ns);
        if excess_ns > 0 {
            self.allowance.overbooked_ns = Some(excess_ns);
            return false;
        }
        self.book(fabric, machine, bytes);
        self.share.link_ns += self.frame_link_ns;
        true
    }

    /// Books what has been sent, and `coming_bytes` more. Returns how many nanoseconds ahead the link is then booked.
    fn book(&mut self, fabric: &mut impl Fabric, machine: &Machine, coming_bytes: usize) -> u64 {
        let time_ns = machine.link_ns(self.ledger.settle(coming_bytes)) as u64;
        let booked_per_mille = BOOKED_PER_MILLE[usize::from(self.has_time_to_spare())];
        let [time, most] = [time_ns * 1000 / booked_per_mille, 2 * LONGEST_GAP_NS].map(Duration::from_nanos);
        fabric.book_link(time, most).as_nanos() as u64
    }

    /// How far ahead the link must be booked to stay busy until this rank can send again, and yet be free for the
    /// next step's messages. The last frame overshoots that by half its time, on average.
    fn lead_ns(&self) -> u64 {
        self.waits.coming_absence_ns().saturating_sub(self.frame_link_ns / 2) + self.margin_ns()
    }

    /// Whether the waits are far longer than the bulk work, as they are on a slow link beside a program that computes. A rank
    /// then leaves all work that might hold up a step for a later wait, and has more credit to make up for that.
    fn has_time_to_spare(&self) -> bool {
        self.frame_bytes > 0 && self.has_short_frames() && self.waits.is_computing()
    }

    fn margin_ns(&self) -> u64 {
        self.speed.time_ns(self.frame_bytes)
            * if self.has_short_frames() { LEAD_WRITES } else { LONG_LEAD_WRITES }
    }

    fn has_short_frames(&self) -> bool {
        self.frame_bytes <= URGENT_FRAME_BYTES
    }
}

#[cfg(test)]
mod tests {
    use shoal_plan::Space;

    use super::*;

    #[test]
    fn steps_that_each_fit_into_a_wait_are_not_admitted_if_together_they_do_not() {
        let send = Step::Send { to: 1, tag: 0, from: Space::Input.at(0), bytes: 100_000 };
        let mut allowance = Allowance { step_bytes: 250_000, spent_bytes: 100_000, ..Allowance::default() };
        assert!(allowance.admits(&send, 0));
        assert!(!allowance.admits(&send, 100_000) && allowance.is_exceeded);
    }
}
