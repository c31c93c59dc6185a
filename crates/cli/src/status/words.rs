//! Ranks and quantities in few words.

use std::fmt;

use serde::{Serialize, Serializer};
use shoal::diagnose::recorder::in_ranges;
use shoal_plan::Rank;

use super::limits::SHOWN_RANGES;

/// In ascending order. JSON has them all, as in `0-63,128`, and the screen only the first ranges.
#[derive(Debug)]
pub struct Ranks(pub Vec<Rank>);

impl Ranks {
    /// The form of a verb that goes with them.
    pub fn verb<'a>(&self, one: &'a str, many: &'a str) -> &'a str {
        if self.0.len() == 1 { one } else { many }
    }
}

impl Serialize for Ranks {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&in_ranges(self.0.iter().copied()))
    }
}

impl fmt::Display for Ranks {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let shown = self.0.chunk_by(|one, next| one + 1 == *next).take(SHOWN_RANGES).map(<[_]>::len).sum();
        write!(formatter, "{} {}", self.verb("rank", "ranks"), in_ranges(self.0[..shown].iter().copied()))?;
        match self.0.len() - shown {
            0 => Ok(()),
            more => write!(formatter, " and {more} more"),
        }
    }
}

pub fn seconds(time_ns: u64) -> f64 {
    time_ns as f64 / 1e9
}

pub fn time(time_s: f64) -> String {
    shoal_report::units::time(time_s * 1e9)
}
