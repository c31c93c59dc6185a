//! A progress bar, which rank 0 redraws between timed regions.
//!
//! It shares standard output with the results, since a launcher keeps the order of one stream only. Each drawing ends
//! in a carriage return, at which a launcher forwards it.

use std::io::{self, Write};
use std::thread;

use super::limits::{BAR_COLUMNS, DRAWING_TIME};
use crate::case::Case;
use crate::print;

const ERASE_LINE: &str = "\x1b[K";

#[derive(Clone, Copy)]
pub struct Progress {
    pub is_shown: bool,
    pub part: &'static str,
}

impl Progress {
    /// Says what comes after `done` of the part's `all` tasks. Each task begins by lining the ranks up, untimed.
    pub fn show(self, done: usize, all: usize, next: &str) {
        let filled = done * BAR_COLUMNS / all;
        let bar = "█".repeat(filled) + &"░".repeat(BAR_COLUMNS - filled);
        self.draw(&format!("{} {bar} {}/{all} {next}", self.part, done + 1));
    }

    /// Shows each case as it is handed out.
    pub fn through(self, cases: Vec<Case>) -> impl Iterator<Item = Case> {
        let all = cases.len();
        cases.into_iter().enumerate().map(move |(done, case)| {
            self.show(done, all, &format!("{}, {}", case.name(), print::size(case.bytes)));
            case
        })
    }

    pub fn erase(self) {
        self.draw("");
    }

    fn draw(self, text: &str) {
        if self.is_shown {
            // Output that cannot be written is reported with the results.
            let _ = write!(io::stdout(), "{ERASE_LINE}{text}\r").and_then(|()| io::stdout().flush());
            thread::sleep(DRAWING_TIME);
        }
    }
}
