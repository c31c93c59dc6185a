//! How much time a rank may spend on the record that follows a commit.

use std::time::{Duration, Instant};

use super::limits::{
    BYTES_IN_A_NANOSECOND, CALL_COST, ENOUGH_CHANGES, FIRST_RECORDS, GRACE, LEAST_CALLS, LOOK_COST,
    TIME_SHARE,
};

pub struct Budget {
    committed_at: Instant,
    grace: Duration,
    /// For the record that is being made.
    left: Duration,
    look_cost: Duration,
}

impl Budget {
    pub fn new() -> Self {
        Self { committed_at: Instant::now(), grace: GRACE, left: Duration::ZERO, look_cost: Duration::ZERO }
    }

    /// Whether checkpoint `number`, whose arrays have so many `bytes`, is to have a record.
    pub fn grant(&mut self, number: u64, bytes: usize) -> bool {
        let interval = std::mem::replace(&mut self.committed_at, Instant::now()).elapsed();
        self.grant_after(interval, number, bytes)
    }

    fn grant_after(&mut self, interval: Duration, number: u64, bytes: usize) -> bool {
        self.look_cost = LOOK_COST + Duration::from_nanos((bytes / BYTES_IN_A_NANOSECOND) as u64);
        let least = self.look_cost * ENOUGH_CHANGES as u32 + CALL_COST * LEAST_CALLS;
        let share = (interval / TIME_SHARE).max(Duration::from_nanos(1));
        // Ranks wait for each other, so all should spend their time after the same commits.
        let period = (least.as_nanos().div_ceil(share.as_nanos()) as u64).next_power_of_two();
        self.left = if share < least * 2 && self.grace >= least * 2 {
            self.grace -= least * 2;
            least * 2
        } else if number <= FIRST_RECORDS || number.is_multiple_of(period) {
            share.max(least)
        } else {
            Duration::ZERO
        };
        !self.left.is_zero()
    }

    pub fn pay_for_call(&mut self) -> bool {
        self.pay(CALL_COST)
    }

    pub fn pay_for_look(&mut self) -> bool {
        self.pay(self.look_cost)
    }

    fn pay(&mut self, cost: Duration) -> bool {
        let rest = self.left.checked_sub(cost);
        self.left = rest.unwrap_or_default();
        rest.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_take_no_more_than_their_share_and_long_intervals_all_have_one() {
        for (interval_us, bytes, least_records) in
            [(300, 100, 128), (50_000, 48 << 20, 32), (60_000_000, 48 << 20, 4096)]
        {
            let (mut budget, interval) = (Budget::new(), Duration::from_micros(interval_us));
            let granted = (4097..=8192)
                .filter_map(|number| budget.grant_after(interval, number, bytes).then_some(budget.left));
            let granted = Vec::from_iter(granted);
            assert!(granted.iter().sum::<Duration>() <= interval * 4096 / TIME_SHARE + GRACE);
            assert!(granted.len() >= least_records, "{} at {interval:?}", granted.len());
        }
    }
}
