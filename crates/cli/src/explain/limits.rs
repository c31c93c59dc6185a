//! The bounds of a drawing.

/// Beyond this a plan is too long to be worth a picture.
pub const MOST_STEPS: usize = 4_000_000;

/// What fits 100 columns, with two digits for a rank.
pub const MOST_NODES: usize = 10;
pub const MOST_RANKS: usize = 100;

/// The titles on the left.
pub const MARGIN_COLUMNS: usize = 12;

/// A longer list of ranks gives way to their count.
pub const LIST_COLUMNS: usize = 56;

/// From the first node to the last, and from one to the next.
pub const DIAGRAM_COLUMNS: usize = 63;
pub const LONGEST_GAP_COLUMNS: usize = 14;

/// No further hop is begun after this many lines.
pub const MOST_LINES: usize = 60;
