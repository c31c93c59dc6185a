//! Ranks and quantities in few words.

use std::fmt;

use serde::{Serialize, Serializer};
use shoal::recorder::in_ranges;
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
    match time_s {
        ..1e-3 => format!("{:.0} us", time_s * 1e6),
        ..1.0 => format!("{:.1} ms", time_s * 1e3),
        ..120.0 => format!("{time_s:.1} s"),
        _ => format!("{:.0} min", time_s / 60.0),
    }
}

pub fn bytes(bytes: f64) -> String {
    let units = [(1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB")];
    let unit = units.into_iter().find(|&(size, _)| bytes >= size);
    unit.map_or_else(|| format!("{bytes:.0} B"), |(size, name)| format!("{:.1} {name}", bytes / size))
}
