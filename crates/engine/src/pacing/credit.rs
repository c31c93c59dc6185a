//! The window of a stream among ranks that queue for their cores.
//!
//! Its credit waits for a core at each end and in the link's queue between, and start-up can read none of that. So each leader
//! times the stream as it passes, and keeps the window that the stream gets through in [the time that credit should
//! take](Machine::credit_ns). While credit comes back sooner the window grows. Once it takes longer, a wider one would only
//! lengthen the queues that steps wait in. Only the leader that grants a slab goes by it, so ranks need not agree.

use shoal_plan::Machine;

use super::limits::LONE_CREDIT_TIMES;

/// Where a stream was when it was last timed.
#[derive(Clone, Copy)]
pub(crate) struct Milestone {
    pub windows_per_mille: usize,
    pub at_ns: u64,
}

/// What is known of the streams' speed. It is kept from call to call.
#[derive(Default)]
pub(crate) struct Credit {
    /// The time for a stream to advance by its narrowest window.
    window_ns: Option<u64>,
}

impl Credit {
    /// Learns from a stream's way from `last` to `next`. Returns the milestone from which to go on timing it.
    pub fn time(&mut self, machine: &Machine, last: Option<Milestone>, next: Milestone) -> Milestone {
        // The first window leaves at once, and a call's start also waits for the last rank to enter.
        let Some(last) = last.filter(|last| (1..next.windows_per_mille).contains(&last.windows_per_mille))
        else {
            return next;
        };
        let time_ns = next.at_ns - last.at_ns;
        // Within a turn of the core, slabs pass in bursts.
        if time_ns < machine.credit_ns() as u64 {
            return last;
        }
        let sample_ns = 1000 * time_ns / (next.windows_per_mille - last.windows_per_mille) as u64;
        // One stall says little about the link.
        self.window_ns =
            Some(self.window_ns.map_or(sample_ns, |old_ns| (old_ns + sample_ns.min(2 * old_ns)) / 2));
        next
    }

    /// By how many halves the window exceeds the narrowest. It is wider for a stream that `is_alone` on the link.
    pub fn widening(&self, machine: &Machine, is_alone: bool) -> usize {
        let least_halves = 2 * if is_alone { LONE_CREDIT_TIMES } else { 1 };
        let halves = |window_ns: u64| least_halves * machine.credit_ns() / window_ns.max(1) as usize;
        self.window_ns.map_or(0, halves).max(least_halves) - 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window, in narrowest windows, after a stream whose link takes `link_ms` over each and whose credit waits `cores_ms`.
    fn settled(credit: &mut Credit, link_ms: u64, cores_ms: u64) -> usize {
        let machine = Machine { crowding: 64, ..Machine::default() };
        let (mut last, mut next) = (None, Milestone { windows_per_mille: 0, at_ns: 0 });
        for _ in 0..20 {
            last = Some(credit.time(&machine, last, next));
            let halves = 2 + credit.widening(&machine, false) as u64;
            next.windows_per_mille += 16_000;
            next.at_ns += 16 * (link_ms * 1_000_000).max(cores_ms * 2_000_000 / halves);
        }
        1 + credit.widening(&machine, false) / 2
    }

    #[test]
    fn the_window_follows_a_link_that_speeds_up_and_slows_down() {
        let credit = &mut Credit::default();
        assert_eq!([4, 2, 8, 200].map(|link_ms| settled(credit, link_ms, 8)), [4, 9, 2, 1]);
    }
}
