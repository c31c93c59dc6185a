//! Where a receiver that is behind its senders takes its next message from.
//!
//! Such a receiver makes one pass for each message, and cuts it short. Asking the network costs several times as much as
//! a message from a ring does. So it keeps to one source for a while, and then gives the other a turn.

use super::limits::{FLOOD_PASSES, FLOOD_TURN_PASSES};

/// Where a frame comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Source {
    #[default]
    Node,
    Network,
}

#[derive(Default)]
pub struct Flood {
    /// The source of the latest frame.
    pub source: Source,
    /// How many passes in a row were cut short, and whether the latest was.
    passes: u32,
    is_cut_short: bool,
}

impl Flood {
    #[inline]
    pub fn cut_pass_short(&mut self) {
        self.is_cut_short = true;
    }

    /// The source whose turn it is in the pass that begins now. `None` unless there is a flood.
    #[inline]
    pub fn begin_pass(&mut self) -> Option<Source> {
        self.passes = if std::mem::take(&mut self.is_cut_short) { self.passes.wrapping_add(1) } else { 0 };
        (self.passes >= FLOOD_PASSES).then(|| match self.source {
            same if !self.passes.is_multiple_of(FLOOD_TURN_PASSES) => same,
            Source::Node => Source::Network,
            Source::Network => Source::Node,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_sources_that_never_run_dry_get_equal_turns_until_a_pass_finds_nothing() {
        let (mut flood, mut from_network) = (Flood::default(), 0);
        for _ in 0..10 * FLOOD_TURN_PASSES {
            flood.source = flood.begin_pass().unwrap_or(Source::Node);
            flood.cut_pass_short();
            from_network += u32::from(flood.source == Source::Network);
        }
        assert_eq!(from_network, 5 * FLOOD_TURN_PASSES);
        assert!(flood.begin_pass().is_some());
        assert_eq!(flood.begin_pass(), None);
    }
}
