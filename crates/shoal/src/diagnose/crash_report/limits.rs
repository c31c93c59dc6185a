//! The time and size limits of a crash report.

use std::time::Duration;

/// The longest that an agent waits for an arbiter, before it turns to the next.
pub const ARBITER_TIME: Duration = Duration::from_millis(250);

/// The longest that an agent waits for the other nodes' rank states.
pub const HEARING_TIME: Duration = Duration::from_millis(200);

/// That wait ends sooner once no node has answered for this long, plus twice what the last answer took.
pub const LULL_TIME: Duration = Duration::from_millis(50);

/// How long a reporter that is no longer heard from keeps its place and the floor.
pub const TERM: Duration = Duration::from_millis(500);

/// After this a process reports for itself, unless somebody has, or has the floor.
pub const CRASH_REPORT_TIME: Duration = Duration::from_millis(900);

/// The times above apply after a silence, which has used up most of the 10 s. Otherwise they are multiplied
/// by this.
pub const LEISURE: u32 = 6;

/// After a silence they grow once for every so many nodes, up to that. The arbiter and the reporter each deal with every
/// node, and a limit that they miss gives a report for each. No limit is reached while they are alive and quick.
pub const NODES_PER_LEISURE: usize = 16;

/// A call that took this long counts as a silence, whatever ended it.
pub const LONG_CALL_TIME: Duration = Duration::from_secs(5);

/// How long a report counts for. In that time its job has ended.
pub const SAID_TIME: Duration = Duration::from_secs(10);

/// How often a reporter repeats its request, and how often the other failing ranks check whether they must
/// take over.
pub const ROUND_TIME: Duration = Duration::from_millis(50);

/// How often each node is told that the report is out, in case a packet is lost.
pub const TOLD: usize = 2;

/// How many of the culprit's calls a report shows.
pub const LAST_CALLS: usize = 4;

/// The most lines on what the others were doing, and the most characters for the ranks of one.
pub const CROWD_LINES: usize = 8;
pub const RANKS_CHARACTERS: usize = 60;

/// The most ranks that one node's answer describes, so that it fits a datagram.
pub const SIGHTINGS: usize = 1024;
