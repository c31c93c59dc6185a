//! A core for each process, without binding it.
//!
//! A kernel may wake two processes on one core while another core idles, and take a second to part them. Every call
//! then lasts a time slice. So where a node's processes fill most of its cores, each has a *home* among them. It moves
//! there after start-up, and whenever it finds that it shares a core. See journal/quiet-ranks.md.

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

#[derive(Clone, Copy)]
pub struct Home {
    /// This process's position among those of its node, and their number.
    pub local: usize,
    pub locals: usize,
}

impl Home {
    /// Moves this thread there, and leaves it as free as it was.
    #[cold]
    pub fn go(self) {
        move_to(|allowed| self.core(allowed));
    }

    /// `None` if there are too few cores, or so many that the kernel knows better which to use.
    fn core(self, allowed: &CpuSet) -> Option<usize> {
        let is_filled = (self.locals..2 * self.locals).contains(&(allowed.count() as usize));
        is_filled.then(|| nth_core(allowed, self.local))?
    }
}

/// Moves this thread to the allowed core with this number, counted round and round. Returns that core.
#[cold]
pub fn move_to_shared_core(number: usize) -> Option<usize> {
    move_to(|allowed| nth_core(allowed, number.checked_rem(allowed.count() as usize)?))
}

fn move_to(choose: impl FnOnce(&CpuSet) -> Option<usize>) -> Option<usize> {
    let (allowed, mut one) = (sched_getaffinity(None).ok()?, CpuSet::new());
    let core = choose(&allowed)?;
    if core != sched_getcpu() {
        one.set(core);
        let _ = sched_setaffinity(None, &one).and_then(|()| sched_setaffinity(None, &allowed));
    }
    Some(core)
}

fn nth_core(allowed: &CpuSet, index: usize) -> Option<usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).nth(index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processes_that_fill_most_of_their_cores_have_one_each() {
        let mut allowed = CpuSet::new();
        [2, 3, 7, 9].into_iter().for_each(|core| allowed.set(core));
        let homes = |locals| (0..locals).filter_map(|local| Home { local, locals }.core(&allowed)).collect();
        assert_eq!([2, 3, 4, 5].map::<_, Vec<_>>(homes), [vec![], vec![2, 3, 7], vec![2, 3, 7, 9], vec![]]);
    }

    #[test]
    fn going_home_binds_nothing() {
        let allowed = sched_getaffinity(None).unwrap();
        let locals = allowed.count() as usize;
        (0..locals).for_each(|local| Home { local, locals }.go());
        assert_eq!(sched_getaffinity(None).unwrap(), allowed);
    }
}
