//! Every bound and every timeout of the engine.

use std::time::Duration;

// Collectives.

/// What one strand may copy, combine or send before the others, and the small lane, get a turn.
pub(crate) const SLICE_BYTES: usize = 32 << 10;
/// Plans kept for each lane of a group.
pub(crate) const CACHED_PLANS: usize = 512;
/// The address space that any idle lane may keep. A group has two lanes, and so costs under 1 MiB.
pub(crate) const IDLE_LANE_BYTES: usize = 384 << 10;
/// How many lanes keep more than that between calls: those that ran last. Mapping it again costs a fault for each page.
pub(crate) const LARGE_LANES: usize = 8;
/// How many do so if the program is seen to use them in turn. They are then not idle.
pub(crate) const ROTATING_LANES: usize = 64;

/// Plans kept for a group's uneven calls. Each is as large as the group, and has a bit in a word.
pub(crate) fn uneven_plans(members: usize) -> usize {
    ((1 << 17) / members).clamp(4, 64)
}

// Point to point.

/// The largest message that travels with its envelope, and the largest that a standard send buffers.
pub const EAGER_BYTES: usize = 64 << 10;
/// From this size on, such a message is lent instead to a neighbour that is about to send one back.
pub(crate) const TRADED_BYTES: usize = 24 << 10;
/// How many are not after one has stalled. A stall takes up to two beats, and a trade saves a few microseconds.
pub(crate) const TRADE_ABSTENTIONS: u32 = 100_000;
/// How many of the latest receives are searched for one from that neighbour.
pub(crate) const TRADE_RECEIVES: usize = 64;
/// The largest that travels so to another node, where a pull would queue behind the receiver's own messages.
pub(crate) const FAR_EAGER_BYTES: usize = 2 * EAGER_BYTES;
/// What a process buffers of standard sends that their receivers have no room for yet.
pub const SEND_BUFFER_BYTES: usize = 4 << 20;
/// What a receiver divides among a group's members as credit for early messages. It holds as much again in
/// reserve, for those that turn out to need more.
pub const EARLY_BYTES: usize = 4 << 20;
/// The least and the most of that for one sender.
pub(crate) const ALLOWANCE_BYTES: std::ops::RangeInclusive<usize> = ENVELOPE_BYTES..=1 << 20;
/// What a busy sender's allowance is raised to while the reserve lasts: two of the longest whole messages.
pub(crate) const RAISED_ALLOWANCE_BYTES: usize = 2 * (FAR_EAGER_BYTES + ENVELOPE_BYTES);
/// Where the first allowance is less than this, a receiver that is behind keeps so much of the reserve back.
pub(crate) const SPARING_ALLOWANCE_BYTES: usize = 512;
pub(crate) const SPARED_BYTES: usize = EARLY_BYTES - 2 * RAISED_ALLOWANCE_BYTES;
/// For how many senders credit and asks may be queued in the fabric, and for how long each counts.
pub(crate) const WINDOW_SENDERS: usize = 256;
pub(crate) const WINDOW_PATIENCE: Duration = Duration::from_secs(2);
/// What it costs a receiver to remember one message.
pub(crate) const ENVELOPE_BYTES: usize = 192;
/// That includes a message of up to this size.
pub(crate) const ENCLOSED_BYTES: usize = 8;
/// An early message is kept in a cell of one of these sizes if it fits, and a tray has so many cells.
pub(crate) const CELL_BYTES: [usize; 3] = [8, 16, 64];
pub(crate) const TRAY_CELLS: usize = 256;
/// How many peers' records are kept unpacked: what fills a hash table, and more than a leader has among 1,000 nodes.
pub(crate) const OPEN_ENTRIES: usize = 1792;
/// How many of those are found without hashing.
pub(crate) const RECENT_ENTRIES: usize = 32;
/// How many neighbouring peers' records are packed together: one for each bit of a word.
pub(crate) const PAGE_ENTRIES: usize = u64::BITS as usize;
/// With so many early messages in a tree, each sender gets a hole for one. So many holes are allocated together.
pub(crate) const LOOSE_MESSAGES: usize = 512;
pub(crate) const BLOCK_HOLES: usize = 64;
/// When the holes have grown or shrunk by so many, idle memory is given back.
pub(crate) const TIDIED_HOLES: usize = 4096;
/// With more early messages than this, a receiver returns credit only to senders that wait for it, if their
/// allowance is less than the second figure.
pub(crate) const FLOODED_MESSAGES: usize = 256;
pub(crate) const DEFERRED_BYTES: usize = 32 << 10;
/// A pulled message of up to this size takes the small lane, which saves a connection.
pub(crate) const SHORT_PULL_BYTES: usize = 4 << 10;
/// What a long message sends to another node without waiting for its pull, which keeps the link busy meanwhile.
pub(crate) const HEAD_BYTES: usize = EAGER_BYTES;
/// A long message crosses in pieces of this size.
pub(crate) const PIECE_BYTES: usize = 128 << 10;
/// The same inside a node, where the receiver copies one piece out while the sender copies the next in.
pub(crate) const NEAR_PIECE_BYTES: usize = 32 << 10;
/// What is read straight from another process between two polls.
pub(crate) const FETCH_BYTES: usize = 2 << 20;
/// A wildcard receive favours one sender this many times, which keeps its connection warm, and moves on.
pub(crate) const WILDCARD_BURST: usize = 64;
/// It prefers senders with a raised allowance this many times in a row, and then gives another a turn.
pub(crate) const RAISED_RUN: usize = 256;
/// Idle buffers kept for reuse: as many as early messages can need. What the service thread has allocated, `malloc`
/// would not hand to the caller's thread, so freeing them makes a flooded receiver nearly twice as large.
pub(crate) const POOLED_BYTES: usize = 2 * EARLY_BYTES;

// Failures. A fault is reported after at most 2 beats, a probing period and the silence: 7.7 s at any size.
// A deputy that fails just then can add another period, and a survey its grace.

/// The pace of all timers. A wait that spans two beats has stalled.
pub(crate) const BEAT: Duration = Duration::from_millis(100);
/// The most that one gap between ticks counts for. A longer one means that this process was not running.
pub(crate) const LONGEST_GAP: Duration = Duration::from_millis(500);
/// How long a process may leave probes unanswered, or frames fail to arrive.
pub const SILENCE: Duration = Duration::from_millis(6500);
/// How long frames may fail to arrive once a connection is known to have broken, or their sender to have
/// forgotten the group. It can follow almost a whole [`SILENCE`], and the two must fit in 10 s.
pub(crate) const SILENCE_AFTER_RESET: Duration = Duration::from_secs(3);
/// How long after a silence has ended it still counts against frames that turn out to be overdue.
pub(crate) const WAKING: Duration = Duration::from_secs(1);
/// After this much silence the operating system is asked whether the process exists, and again as often.
pub(crate) const KNOCK: Duration = Duration::from_millis(700);
/// More silence than a harmless pause explains. The rest of the node is then probed too, so that a rebuild need not
/// wait for each in turn.
pub(crate) const LAPSE: Duration = Duration::from_millis(2500);
/// How often a process that makes no collective hails its partner. Two of these and a [`LAPSE`] are less than the
/// [`ABSENCE`] after which it can be left out.
pub(crate) const HAIL_PERIOD: Duration = Duration::from_secs(1);
/// How soon it tries again without an answer.
pub(crate) const HAIL_RETRY: Duration = Duration::from_millis(200);
/// How many members of a group, itself included, a process goes by when it doubts that it still belongs.
pub(crate) const MEMBERSHIP_SAMPLE: usize = 16;
/// How long a collective stalls before the connections that it waits on are tested too.
pub(crate) const SOUNDING: Duration = Duration::from_millis(500);
/// The most nodes in a group whose links are all surveyed, and the most that are surveyed for one plan in a larger one.
pub(crate) const SURVEYED_NODES: usize = 32;
/// How many rounds of each strand are searched for those.
pub(crate) const SURVEYED_ROUNDS: usize = 1024;
/// What a survey adds to [`SILENCE`]. It leaves a silent member to its neighbours in the tree, who can say more of it.
pub(crate) const SURVEY_GRACE: Duration = Duration::from_millis(500);
/// How long the news of a closure is repeated to a neighbour that does not answer.
pub(crate) const FLOOD: Duration = Duration::from_secs(12);
/// Children of a node in the tree along which probes spread.
pub(crate) const VIGIL_RADIX: usize = 8;
/// How many stalled annexes keep a vigil: the oldest so many, and besides the one that the caller blocks on.
pub(crate) const VIGILANT_ANNEXES: usize = 16;
/// How many senders are watched for the sake of probes that do not block.
pub(crate) const POLLED_SOURCES: usize = 4;
/// When a rank that keeps a collective waiting is named.
pub(crate) const LATE_WARNING: Duration = Duration::from_secs(60);
/// How many members report to one, when a group is made without the rest of its parent.
pub(crate) const MUSTER_RADIX: usize = 8;
/// Room for what they tell each other: a name, or a failure.
pub(crate) const MUSTER_LETTER_BYTES: usize = 256;
/// The room for an error that one group tells another of, and the most characters of its text, at up to four bytes each.
pub(crate) const ERROR_BYTES: usize = 1200;
pub(crate) const ERROR_CHARACTERS: usize = 256;
/// Failed calls to make a group that are remembered, for the sake of members for which they succeeded.
pub(crate) const MISCARRIAGES: usize = 16;
/// Freed groups that are remembered, for the sake of members that are not done with them.
pub(crate) const RETIRED_GROUPS: usize = 64;

/// The time between probes that are answered. It grows with the group, since all its nodes might probe one member.
pub(crate) fn probe_period(members: usize) -> Duration {
    (Duration::from_micros(250) * members as u32).clamp(Duration::from_millis(400), Duration::from_secs(1))
}

/// The most members that may all probe one. In a larger group each node does so through a deputy.
pub(crate) const CROWD: usize = 128;
/// How long a deputy may take to report before the next is asked, and how many are. Time must be left of a
/// [`SILENCE`] to ask at first hand.
pub(crate) const DEPUTY_PATIENCE: Duration = Duration::from_millis(1500);
pub(crate) const DEPUTIES: usize = 3;
/// How many of a node's ranks stand in for its first when that passes nothing on.
pub(crate) const HEIRS: usize = 3;

/// The time between the turns that a deputy gives. All nodes' together come to half a crowd's probes, or one each.
pub(crate) fn turn_period(members: usize, nodes: usize) -> Duration {
    probe_period(members) / (CROWD / 2 / nodes).max(1) as u32
}

/// What a round trip may take beyond the usual, since a large network can hold up the first packet between two nodes
/// while it finds their path. Nothing up to 32 nodes, and 4.8 s at 512.
pub(crate) fn cold_start(nodes: usize) -> Duration {
    (Duration::from_millis(10) * nodes.saturating_sub(32) as u32).min(Duration::from_secs(5))
}

/// What is added to [`SILENCE`] for the first answer from outside the tree, where the path opens one way and only then
/// the other. Nothing up to 282 nodes.
pub(crate) fn first_answer(nodes: usize) -> Duration {
    cold_start(nodes).saturating_sub(LAPSE).min(Duration::from_secs(2))
}

/// The most of those that it has lost touch with that a process hails at once.
pub(crate) const SOUGHT: usize = 64;

// Agreement.

/// How long a member may be silent before an agreement leaves it out.
pub const ABSENCE: Duration = Duration::from_secs(5);
/// The same for one that another member has already found silent for [`SILENCE`].
pub(crate) const ACCUSED_ABSENCE: Duration = Duration::from_millis(600);
/// How long the other absentees get to answer once one has come back. Less than a [`LAPSE`], so it cannot recur for ever.
pub(crate) const REPRIEVE: Duration = Duration::from_secs(2);
/// The fewest calls at first hand that a member must have left unanswered too, however slowly they were made.
pub(crate) const CHANCES: u8 = 3;
/// Datagrams that a coordinator sends at once. Each answer releases another.
pub(crate) const CALL_BURST: usize = 256;
/// How often a coordinator is ticked, and an usher that holds answers.
pub(crate) const CALL_BEAT: Duration = Duration::from_millis(20);
/// The fewest members of a node that are called through an usher.
pub(crate) const USHERED: usize = 3;
/// How many ushers on each node get the result, which is not repeated.
pub(crate) const HERALDS: usize = 2;
/// How many copies there are, on each leg, of the news that there is no majority.
pub(crate) const LAST_WORDS: usize = 3;
/// The most that an usher puts into one datagram, unless a single answer is longer.
pub(crate) const BUNDLE_BYTES: usize = 16 << 10;

/// How often a coordinator goes through the whole roll, and sends a burst.
pub(crate) fn roll_period(members: usize) -> Duration {
    Duration::from_micros(3) * members as u32
}

/// How long an usher holds answers for the sake of those to come.
pub(crate) fn gathering(nodes: usize) -> Duration {
    CALL_BEAT + cold_start(nodes) / 32
}

/// How many members one datagram names to a spare. Each may take five bytes, and the failed a bit for each process.
pub(crate) const SUMMONS_MEMBERS: usize = 8192;
/// How often the coordinator of a rebuild asks each spare, and renews its claims.
pub(crate) const CLAIM_PERIOD: Duration = Duration::from_millis(200);

/// How long a spare's promise outlasts the last claim. It is time enough for another coordinator to take over.
pub(crate) fn promise_term(nodes: usize) -> Duration {
    ABSENCE + 3 * cold_start(nodes)
}

/// How often an idle spare checks that the job still exists.
pub(crate) const SPARE_PERIOD: Duration = Duration::from_secs(2);
/// How long it stays when nobody answers.
pub(crate) const SPARE_PATIENCE: Duration = Duration::from_secs(60);

/// How long a collective tries to read a lent buffer. It is time enough to learn that the lender has died.
pub(crate) const REFUSAL: Duration = Duration::from_secs(1);

/// The blocks of an output this large are stored round the cache. See journal/one-copy-or-two.md.
pub(crate) const UNCACHED_OUTPUT_BYTES: usize = 8 << 20;

/// The largest fragmented buffer of which a collective lends a packed copy. A larger one is read run by run.
pub const PACKED_LOAN_BYTES: usize = 4 << 20;
