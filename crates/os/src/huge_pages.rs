//! Moving the buffers of a program's transposes to huge pages, a few at a time.
//!
//! The kernel pins each page that it reads for another rank or for a socket, which is a quarter of a transpose where the cores
//! are the limit. But moving one huge page can take as long as a whole transpose. So a process takes a short *turn* at that only
//! after much transposing, and a short run never does. Turns come by a count of bytes and not by the clock, so that ranks take
//! them in the same call. journal/huge-pages.md has the measurements.

use std::ops::Range;
use std::time::Instant;
use std::{fs, ptr};

use crate::Region;
use crate::limits::{HUGE_PAGE_TURN, HUGE_PAGE_TURN_BYTES, RECURRING_BUFFERS};

/// The size on x86-64, and on aarch64 with pages of 4 KiB. Larger ones are left alone.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// From Linux 6.1 on. Unlike `MADV_HUGEPAGE`, it leaves no mark that would split the program's mapping or wake `khugepaged`.
const MADV_COLLAPSE: i32 = 25;

/// What a process remembers of its large buffers.
pub struct HugePages {
    /// The addresses of each buffer, and of the whole huge pages in it that have yet to be moved. The latest is last.
    buffers: Vec<(Range<usize>, Range<usize>)>,
    bytes_since_turn: usize,
}

impl HugePages {
    /// A shorter buffer need not hold a whole huge page.
    pub const LEAST_BYTES: usize = 2 * HUGE_PAGE_BYTES;

    /// Remembers nothing yet.
    pub const fn new() -> Self {
        Self { buffers: Vec::new(), bytes_since_turn: 0 }
    }

    /// Takes note of a call's buffers, and may move some pages of the first that has come before. No byte of theirs changes.
    pub fn note<'a>(&mut self, buffers: impl IntoIterator<Item = &'a Region>) {
        let dense = buffers.into_iter().filter(|it| !it.is_scattered() && it.len() >= Self::LEAST_BYTES);
        let Some(pages) = self.turn(dense.map(|it| it.address()..it.address() + it.len())) else { return };
        if are_given_on_request() {
            let start = Instant::now();
            move_while(pages, |page| {
                // SAFETY: the page lies in one of the regions, and this advice does not change its contents.
                unsafe { libc::madvise(ptr::without_provenance_mut(page), HUGE_PAGE_BYTES, MADV_COLLAPSE) };
                start.elapsed() < HUGE_PAGE_TURN
            });
        }
    }

    /// The pages to move in this call, if a turn is due.
    fn turn(&mut self, buffers: impl Iterator<Item = Range<usize>>) -> Option<&mut Range<usize>> {
        let mut chosen = None;
        for buffer in buffers {
            self.bytes_since_turn = self.bytes_since_turn.saturating_add(buffer.len());
            let place = self.buffers.iter().position(|(known, _)| *known == buffer);
            let whole =
                buffer.start.next_multiple_of(HUGE_PAGE_BYTES)..buffer.end - buffer.end % HUGE_PAGE_BYTES;
            let pages = place.map_or(whole, |place| self.buffers.remove(place).1);
            if place.is_some() && !pages.is_empty() {
                chosen.get_or_insert(buffer.clone());
            }
            self.buffers.drain(..self.buffers.len().saturating_sub(RECURRING_BUFFERS - 1));
            self.buffers.push((buffer, pages));
        }
        let chosen = chosen.filter(|_| self.bytes_since_turn >= HUGE_PAGE_TURN_BYTES)?;
        self.bytes_since_turn = 0;
        self.buffers.iter_mut().find(|(buffer, _)| *buffer == chosen).map(|(_, pages)| pages)
    }
}

impl Default for HugePages {
    fn default() -> Self {
        Self::new()
    }
}

/// Takes pages from the front for as long as `move_page` says that there is time. One that cannot be moved is not tried again.
fn move_while(pages: &mut Range<usize>, mut move_page: impl FnMut(usize) -> bool) {
    while pages.start < pages.end {
        let page = pages.start;
        pages.start += HUGE_PAGE_BYTES;
        if !move_page(page) {
            break;
        }
    }
}

/// Whether the site allows huge pages of that size. `MADV_COLLAPSE` would ignore its refusal.
fn are_given_on_request() -> bool {
    let setting =
        |name| fs::read_to_string(format!("/sys/kernel/mm/transparent_hugepage/{name}")).unwrap_or_default();
    setting("hpage_pmd_size").trim().parse() == Ok(HUGE_PAGE_BYTES) && !setting("enabled").contains("[never]")
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// The calls in which a page is moved, and which that is in MiB, if a turn has time for only one.
    fn moves(calls: usize, buffers_of: impl Fn(usize) -> [Range<usize>; 2]) -> Vec<(usize, usize)> {
        let (mut huge_pages, mut moves) = (HugePages::new(), Vec::new());
        for call in 0..calls {
            if let Some(pages) = huge_pages.turn(buffers_of(call).into_iter()) {
                move_while(pages, |page| {
                    moves.push((call, page / MIB));
                    false
                });
            }
        }
        assert!(huge_pages.buffers.len() <= RECURRING_BUFFERS);
        moves
    }

    #[test]
    fn each_whole_page_of_a_buffer_that_recurs_is_moved_once_and_the_input_first() {
        let moves = moves(10_000, |_| [101 * MIB..109 * MIB, 2 * MIB + 16..10 * MIB + 16]);
        let (calls, pages): (Vec<_>, Vec<_>) = moves.into_iter().unzip();
        assert_eq!(pages, [102, 104, 106, 4, 6, 8]);
        assert!(calls.into_iter().eq((1..=6).map(|turn| turn * HUGE_PAGE_TURN_BYTES / (16 * MIB) - 1)));
    }

    #[test]
    fn neither_a_short_run_nor_a_buffer_that_comes_once_moves_anything() {
        assert_eq!(moves(20, |_| [0..24 * MIB, 30 * MIB..54 * MIB]), []);
        assert_eq!(
            moves(1000, |call| [0, 1].map(|half| (2 * call + half) * MIB..(2 * call + half + 24) * MIB)),
            []
        );
    }

    #[test]
    fn a_turn_changes_no_byte() {
        let data = Vec::from_iter((0..6 * MIB).map(|index| (index % 251) as u8));
        let (region, mut huge_pages) = (Region::zeroed(data.len()), HugePages::new());
        region.write(0, &data);
        (0..2 * HUGE_PAGE_TURN_BYTES / data.len()).for_each(|_| huge_pages.note([&region]));
        assert!(region.to_vec(0, data.len()) == data);
    }
}
