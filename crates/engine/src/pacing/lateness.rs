//! Whether the program had to wait for its last large call. If so, quick steps gained it nothing, and a full link matters more.

use super::limits::LATE_ONE_IN;

#[derive(Default)]
pub(crate) struct Lateness {
    /// The first and the latest time at which the program was stepping beside the present call.
    steps_ns: Option<[u64; 2]>,
    is_late: bool,
    /// Whether the last call that had steps beside it was late.
    pub was_late: bool,
}

impl Lateness {
    pub fn note_step(&mut self, now_ns: u64) {
        self.steps_ns.get_or_insert([now_ns; 2])[1] = now_ns;
    }

    /// The program waits for the large call itself. After a late call any such wait counts, since this one was hurried.
    pub fn note_wait(&mut self, now_ns: impl FnOnce() -> u64) {
        if let Some([first_ns, last_ns]) = self.steps_ns.filter(|_| !self.is_late) {
            self.is_late = self.was_late || now_ns() - last_ns > (last_ns - first_ns) / LATE_ONE_IN;
        }
    }

    pub fn note_end(&mut self) {
        if self.steps_ns.take().is_some() {
            self.was_late = std::mem::take(&mut self.is_late);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_are_hurried_from_one_that_was_long_awaited_until_one_is_not_awaited_at_all() {
        let mut lateness = Lateness::default();
        let verdicts = [Some(10), Some(200), Some(10), None].map(|waited_ns| {
            lateness.note_step(0);
            lateness.note_step(1000);
            if let Some(waited_ns) = waited_ns {
                lateness.note_wait(|| 1000 + waited_ns);
            }
            lateness.note_end();
            lateness.was_late
        });
        assert_eq!(verdicts, [false, true, true, false]);
    }
}
