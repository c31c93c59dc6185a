//! Every bound and every timeout of the engine.

use std::time::Duration;

use shoal_agent::{ANSWER_DEADLINE, SILENCE_FOUND};
use shoal_wire::limits::{AGREEMENT_DEADLINE, BEAT, ERROR_DEADLINE, SILENCE, end_before, table};

// Collectives.

/// One small call in this many tells the transport which frames have arrived. That is well before a channel would ask its peer.
pub(crate) const IMPLIED_ACK_CALLS: u64 = 7;

/// What one strand may copy, combine or send before the others, and the small lane, get a turn.
pub(crate) const SLICE_BYTES: usize = 32 << 10;
/// While no more communicators than this have work to do, each pass tries them all.
pub(crate) const ACTIVE_COMMS: usize = table(4, 1);
/// Beyond that, a communicator that so many passes in a row have tried in vain takes turns with the others like it.
pub(crate) const FRUITLESS_PASSES: u32 = 64;
/// How many stalled communicators a caller tries when it looks at all sources, as it does each millisecond. That takes
/// about 1% of the millisecond.
pub(crate) const POLLED_STALLS: usize = table(128, 2);
/// Plans kept for each lane of a communicator.
pub(crate) const CACHED_PLANS: usize = table(512, 2);
/// The memory that a lane's cached plans may hold beyond the size of the largest. One ordered sum among thousands of
/// scattered ranks takes as much.
pub(crate) const CACHED_PLAN_BYTES: usize = table(256 << 10, 1 << 10);
/// The address space that any idle lane may keep. A communicator has two lanes, and so costs under 1 MiB.
pub(crate) const IDLE_LANE_BYTES: usize = 384 << 10;
/// By lane: a call that needs more staging than this leases it from the node. That costs each rank a microsecond or two.
pub(crate) const OWN_STAGING_BYTES: [usize; 2] = [256 << 10, 64 << 10];
/// How many lanes keep more than that between calls: those that ran last. Mapping it again costs a fault for each page.
pub(crate) const LARGE_LANES: usize = table(8, 1);
/// How many lanes keep that much if the program is seen to use them in turn. They are then not idle.
pub(crate) const ROTATING_LANES: usize = table(64, 2);

/// Beyond the latest few, a communicator keeps plans of vector collectives only while they take no more than this together.
pub(crate) const VECTOR_PLAN_BYTES: usize = 128 << 10;
/// The tables of slabs in all of them, even those few. A call with a longer table moves so much that planning it again costs little.
pub(crate) const VECTOR_TABLE_BYTES: usize = 1 << 20;
/// Those few: the transposes of a spectral solver, there and back.
pub(crate) const LEAST_VECTOR_PLANS: usize = 4;

/// Plans kept for a communicator's vector collectives. Each is as large as the communicator, and has a bit in a word.
pub(crate) fn vector_plans(members: usize) -> usize {
    ((1 << 17) / members).clamp(table(4, 2), table(64, 2))
}

// Point to point.

/// The largest eager message, and the largest that a standard send buffers.
pub const EAGER_BYTES: usize = 64 << 10;
/// The largest eager message to another node, where a CTS would queue behind the receiver's own messages.
pub(crate) const FAR_EAGER_BYTES: usize = 2 * EAGER_BYTES;
/// The largest message that goes to another node with its RTS. A raised allowance has room for one.
pub(crate) const WITH_RTS_BYTES: usize = 2 * FAR_EAGER_BYTES;
/// The most passes that the start of a longer one makes. Each sends a fragment, so a huge message is still left to overlap.
pub(crate) const STARTING_PASSES: usize = 32;
/// How many of the latest receives are searched for one that expects a given sender.
pub(crate) const SEARCHED_RECEIVES: usize = table(64, 2);
/// An allowance is raised to save frames of credit only if this much of the reserve is left for others.
pub(crate) const KEPT_RESERVE_BYTES: usize = UNEXPECTED_BYTES / 4;
/// Posted receives that a message has passed over are filed by their patterns, if there are more than this many.
pub(crate) const SKIPPED_RECEIVES: usize = table(32, 2);
/// Unexpected messages are indexed by their tags once a receive has passed over this many.
pub(crate) const SKIPPED_MESSAGES: usize = table(64, 2);
/// What a process buffers of standard sends that their receivers have no room for yet.
pub const SEND_BUFFER_BYTES: usize = table(4 << 20, 1 << 10);
/// What a receiver divides among a communicator's members as credit for unexpected messages. It holds as much again in
/// reserve, for those that turn out to need more.
pub const UNEXPECTED_BYTES: usize = table(4 << 20, 2 << 10);
/// The least and the most credit that a sender starts with.
pub(crate) const ALLOWANCE_BYTES: std::ops::RangeInclusive<usize> = ENVELOPE_BYTES..=1 << 20;
/// The most that a busy sender's allowance is raised to, while the reserve lasts: two of the longest eager messages. As
/// much is lent for messages that are wanted out of order.
pub(crate) const RAISED_ALLOWANCE_BYTES: usize =
    table(2 * (FAR_EAGER_BYTES + ENVELOPE_BYTES), 4 * ENVELOPE_BYTES);
/// The least that one is raised to. The reserve holds so much for 256 neighbours.
pub(crate) const LEAST_RAISED_BYTES: usize = table(16 << 10, 2 * ENVELOPE_BYTES);
/// Where the first allowance is less than this, a receiver that is behind keeps [`SPARED_BYTES`] of the reserve back.
pub(crate) const SPARING_ALLOWANCE_BYTES: usize = 512;
pub(crate) const SPARED_BYTES: usize = UNEXPECTED_BYTES - 2 * RAISED_ALLOWANCE_BYTES;
/// With so many senders out of credit, a receiver returns half an allowance at a time, and not a quarter.
pub(crate) const MANY_HOLDERS: usize = table(4, 2);
/// It does the same for messages of which an allowance holds at least so many.
pub(crate) const LAZY_MESSAGES: usize = 64;
/// Within a node, credit rides only on messages of at least this size. For shorter ones it is seldom due.
pub(crate) const RIDDEN_BYTES: usize = 2 << 10;
/// For how many senders credit and asks may be queued in the fabric, and for how long each counts.
pub(crate) const WINDOW_SENDERS: usize = table(256, 2);
pub(crate) const WINDOW_TIMEOUT: Duration = Duration::from_secs(2);
/// What it costs a receiver to remember one message.
pub(crate) const ENVELOPE_BYTES: usize = 192;
/// [`ENVELOPE_BYTES`] covers the data of a message of up to this size.
pub(crate) const ENCLOSED_BYTES: usize = 8;
/// In a larger communicator such a message from every member would take over 2 MiB. So there the first allowance covers only an RTS.
pub(crate) const ENCLOSING_RANKS: usize = table(40_000, 12);
/// An unexpected message is kept in a cell of one of these sizes if it fits. Cells are allocated [`CHUNK_CELLS`] at a
/// time.
pub(crate) const CELL_BYTES: [usize; 3] = [8, 16, 64];
pub(crate) const CHUNK_CELLS: usize = table(256, 2);
/// With this many unexpected messages in a tree, each sender gets a hole for one. Holes are allocated [`BLOCK_HOLES`]
/// at a time.
pub(crate) const LOOSE_MESSAGES: usize = table(512, 2);
pub(crate) const BLOCK_HOLES: usize = table(64, 2);
/// When the holes have grown or shrunk by so many, idle memory is given back.
pub(crate) const TIDIED_HOLES: usize = table(4096, 4);
/// With more unexpected messages than this, a receiver returns credit only to senders that wait for it, if their
/// allowance is less than [`DEFERRED_BYTES`].
pub(crate) const FLOODED_MESSAGES: usize = table(256, 3);
pub(crate) const DEFERRED_BYTES: usize = 32 << 10;
/// A rendezvous message of up to this size takes the small lane, which saves a connection.
pub(crate) const SHORT_RENDEZVOUS_BYTES: usize = 4 << 10;
/// How much of such messages a flooded receiver fetches ahead of their receives. It is about 250 messages of 256 bytes.
pub(crate) const PREFETCHED_BYTES: usize = table(128 << 10, 1 << 10);
/// How many further messages are looked at. Those whose senders are more ranks away than that get only half of the room.
pub(crate) const PREFETCH_REACH: usize = table(256, 4);
/// After so many prefetched messages have been received, more are asked for. Requests that leave together share a write.
pub(crate) const PREFETCH_STRIDE: usize = table(64, 2);
/// What a long message sends to another node without waiting for its CTS, which keeps the link busy meanwhile.
pub(crate) const HEAD_BYTES: usize = EAGER_BYTES;
/// On a link slower than this, which is 8 Gbit/s, heads are sent even by a rank that has other work.
pub(crate) const SLOW_LINK_BYTES_PER_MS: usize = 1_000_000;
/// A long message crosses in fragments of this size.
pub(crate) const FRAGMENT_BYTES: usize = 128 << 10;
/// The same where none is copied. Longer ones gained no more, and would keep a waiting step from the core for longer.
pub(crate) const UNCOPIED_FRAGMENT_BYTES: usize = 2 * FRAGMENT_BYTES;
/// The size of a fragment inside a node, where the receiver copies one fragment out while the sender copies the next
/// in.
pub(crate) const NEAR_FRAGMENT_BYTES: usize = 32 << 10;
/// Where the rings take only smaller fragments than this, a single copy is faster.
pub(crate) const LEAST_NEAR_FRAGMENT_BYTES: usize = 16 << 10;
/// A longer message than this takes the ring only if one is going the other way too. Otherwise its sender may have many
/// receivers, which can all read at once.
pub(crate) const LONGEST_RING_BYTES: usize = 512 << 10;
/// A single copy takes only so much at a time if its sender may come back to send the rest.
pub(crate) const TENTATIVE_FETCH_BYTES: usize = 128 << 10;
/// Before the first such read, and before each later one, a receiver that is waiting lets so many passes go by. A read takes
/// twice as long as the fragments would, and holds up the receiver's other neighbours.
pub(crate) const TENTATIVE_FETCH_PASSES: [u16; 2] = [table(256, 2) as u16, table(16, 1) as u16];
/// It takes so much if it is summed, which is cheap while it is in the cache.
pub(crate) const SUMMED_FETCH_BYTES: usize = 1 << 20;
/// How many of one sender's messages have their first fragments posted in the transport.
pub(crate) const POSTED_TRANSFERS: usize = table(8, 2);
/// What is read straight from another process between two polls, or copied in one go from a rank to itself.
pub(crate) const FETCH_BYTES: usize = 2 << 20;
/// A wildcard receive favours one sender this many times, which keeps its connection warm, and moves on.
pub(crate) const WILDCARD_BURST: usize = table(64, 2);
/// A wildcard receive prefers senders with a raised allowance this many times in a row, and then gives another a turn.
pub(crate) const RAISED_RUN: usize = table(256, 2);
/// Idle buffers kept for reuse: as many as unexpected messages can need. What the service thread has allocated,
/// `malloc` would not hand to the caller's thread, so freeing them makes a flooded receiver nearly twice as large.
pub(crate) const POOLED_BYTES: usize = 2 * UNEXPECTED_BYTES;
/// Each idle buffer, however small, may keep one more page of the heap in use.
pub const PINNED_BYTES: usize = 4 << 10;

// Failures. The agent has its own timers, and those that both need are in `shoal_wire::limits`.

/// A stalled collective on up to so many nodes has all links between them tested. On more, it has a ring of them.
pub(crate) const FULLY_TESTED_NODES: usize = 9;
/// With this many requests pending, a slow beat puts off the next. With fewer, it was slow for want of a core, and must
/// not.
pub(crate) const MANY_REQUESTS: usize = 10_000;
/// How much longer a wait must last before others are asked about it. Ordinary load imbalance then costs no packets.
pub(crate) const STALL: Duration = Duration::from_millis(300);
/// The most that one gap between ticks counts for. A longer one means that this process was not running.
pub(crate) const LONGEST_GAP: Duration = Duration::from_millis(500);
/// After a gap this long, the process makes sure that it has not been evicted meanwhile.
pub(crate) const ABSENCE: Duration = Duration::from_secs(3);
/// How many stalled communicators a process asks its agent about. It asks about the rest by the channels.
pub(crate) const REPORTED_STALLS: usize = table(16, 4);
/// How many waits for messages a node's processes share among them in that way. Each has at least one.
pub(crate) const REPORTED_WAITS_PER_NODE: usize = table(128, 4);
/// For how long one part of a list is reported, where a report cannot hold all.
pub(crate) const STALL_QUERY_TURN: Duration = Duration::from_secs(3);
/// After this long, a receive from any rank may also ask one node after another, each for [`WILDCARD_TURN`]. That is
/// longer than any period of stall queries.
pub(crate) const WILDCARD_QUERY_DELAY: Duration = Duration::from_secs(30);
pub(crate) const WILDCARD_TURN: Duration = Duration::from_secs(5);
/// How many runs of consecutive processes one packet lists for a spare. Each takes up to six bytes.
pub(crate) const WELCOME_RUNS: usize = table(180, 2);
/// How many such packets a process reports at a time, so that they fit with all else. They list 34,560 runs.
pub(crate) const REPORTED_WELCOMES: usize = table(192, 4);
/// How many errors a process reports at a time. The rest follow when the agent has taken those.
pub(crate) const REPORTED_ERRORS: usize = table(256, 2);
/// The least time between two repeats of a revocation. One that leaves the view sooner has only made way for others.
pub(crate) const REVOCATION_GAP: Duration = Duration::from_secs(10);
/// How many senders are watched for the sake of probes that do not block.
pub(crate) const POLLED_SOURCES: usize = table(4, 1);
/// Nonblocking probes that go on for this long are watched between calls too, until they pause for [`SEARCH_PAUSE`].
pub(crate) const SHORTEST_SEARCH: Duration = Duration::from_secs(2);
pub(crate) const SEARCH_PAUSE: Duration = Duration::from_secs(30);
/// Probes that are further apart than this could not have their error within 10 s in any case.
pub(crate) const PROBE_GAP: Duration = Duration::from_millis(2600);
/// When a rank that keeps a collective waiting is named.
pub(crate) const LATE_WARNING: Duration = Duration::from_secs(60);
/// A rebuild that was slow to be decided waits for its spares only until it has taken this long, but for at least
/// [`SHORTEST_WELCOME`]. Faults can hold a decision up for 27.2 s, and 30 are promised.
pub(crate) const LONGEST_REBUILD: Duration = Duration::from_secs(25);
pub(crate) const SHORTEST_WELCOME: Duration = Duration::from_millis(2300);
/// An agree, a shrink or a rebuild lasts at least this long before it fails for want of a quorum. So a program
/// that calls again need not sleep in between.
pub(crate) const QUORUM_WAIT: Duration = Duration::from_secs(5);
/// How many queued agrees may be decided with the first. A packet carries their flags twice, in up to 10 bytes each.
pub(crate) const FOLLOWERS: usize = 31;
/// Finalizing lasts this long before it fails for a silence. After an outage, data may pass before any heartbeat has.
pub(crate) const HEARTBEAT_WAIT: Duration = Duration::from_millis(2500);

/// The same for calls on a window. It comes on top of the silence, so it must leave room within the promised 10 s.
pub(crate) const WINDOW_HEARTBEAT_WAIT: Duration = Duration::from_millis(1500);
/// How long a rank that has missed an agreement's result waits to hear that all have, before it leaves the job.
pub(crate) const WITNESS_WAIT: Duration = Duration::from_secs(8);
/// How many shrinks or rebuilds in a row may follow a broken link and leave nobody out. The next one fails.
pub(crate) const FUTILE_RECOVERIES: u32 = 4;
/// The least time from each such recovery to the next. Most outages are short, and a call that waits must still end
/// within 30 s.
pub(crate) const FUTILE_RECOVERY_INTERVALS: [Duration; FUTILE_RECOVERIES as usize - 1] =
    [Duration::from_secs(8), Duration::from_secs(20), Duration::from_secs(20)];
/// If a new communicator lasts so long, and no frames are stuck all the while, its broken link counts as a new outage.
pub(crate) const SEPARATE_OUTAGES_INTERVAL: Duration = Duration::from_secs(60);
/// How many members report to one, when a communicator is made without the rest of its parent.
pub(crate) const CREATE_FROM_GROUP_RADIX: usize = table(8, 2);
/// The size of a from-group creation's control message, which holds a context id or a failure.
pub(crate) const FROM_GROUP_MESSAGE_BYTES: usize = 256;
/// The bytes reserved for an error that one group tells another of, and the most characters of its text, at up to four
/// bytes each.
pub(crate) const ERROR_BYTES: usize = 1200;
pub(crate) const ERROR_CHARACTERS: usize = 256;
/// Failed calls to make a communicator that are remembered, for the sake of members for which they succeeded.
pub(crate) const FAILED_CREATES: usize = table(16, 2);
/// For so long after a fault, a process asks whether its new communicators were made for all. That spans three stall
/// queries.
pub(crate) const NEW_COMM_DOUBT: Duration = Duration::from_secs(10);
/// How many of those questions the agents carry.
pub(crate) const REPORTED_DOUBTS: usize = 8;
/// When no further member has said for so long that it has forgotten a communicator, those that have said so are asked
/// no more.
pub(crate) const STRANGERS_LULL: Duration = Duration::from_secs(1);
/// For how long a peer is told of frames that are stuck, after their channel last said so. It does every 400 ms.
pub(crate) const STUCK_LIFE: Duration = Duration::from_secs(1);
/// How long the send of a pair whose receive has failed waits for its receiver, before it is copied beyond
/// [`SEND_BUFFER_BYTES`].
pub(crate) const OVERDRAFT_DELAY: Duration = BEAT.saturating_mul(2);
/// With this many copies beyond [`SEND_BUFFER_BYTES`], such a send waits until it or one of them is received. A program
/// that ignores its errors would otherwise fill its memory.
pub const OVERDRAFTS: usize = 16;
/// For how long none of its requests must have started or ended before a process takes part in a deadlock probe.
pub(crate) const DEADLOCK_PROBE_DELAY: Duration = Duration::from_secs(1);
/// For how long they must not have before it begins one for an ordinary wait, and the pause between two such. Until then
/// `shoal status` can show the cycle. Together they leave time for the error within 30 s.
pub(crate) const DEADLOCK_SUSPICION: Duration = Duration::from_secs(20);
pub(crate) const DEADLOCK_PROBE_PERIOD: Duration = Duration::from_secs(6);
/// For how long a process remembers a deadlock probe.
pub(crate) const DEADLOCK_PROBE_LIFE: Duration = Duration::from_secs(60);
/// How many deadlock probes a process takes part in at once.
pub(crate) const JOINED_DEADLOCK_PROBES: usize = 8;
/// How many peers a process queries at a time. With a receive that could come from any of more, it joins nobody else's
/// deadlock probe, since that could take a connection between every two processes.
pub(crate) const SURVEYED_PEERS: usize = 64;
/// How often a stalled collective asks those that it waits for, once a member is known to have forgotten the
/// communicator.
pub(crate) const QUESTION_PERIOD: Duration = Duration::from_secs(1);
/// Freed communicators that are kept, because they can answer sooner than a process that has forgotten them.
pub(crate) const RETIRED_COMMS: usize = table(64, 1);
/// Older freed communicators of which a few numbers are kept, for the same reason. No result depends on either limit.
pub(crate) const TOMBSTONES: usize = table(4096, 2);

/// An all-to-all with this much for a rank keeps shared cores busy for milliseconds.
pub(crate) const TRANSPOSE_BYTES: usize = 256 << 10;

/// The blocks of an output this large are stored round the cache. See journal/one-copy-or-two.md.
pub(crate) const UNCACHED_OUTPUT_BYTES: usize = 8 << 20;

/// How much of a nonblocking collective's data has one guard. A step checks whole blocks, and a large job's transpose
/// reads about this much at a time. The guards of its 48 MiB take 96 KiB.
pub(crate) const GUARDED_BLOCK_BYTES: usize = 2 << 10;
/// How much data a call makes guards for between two passes of progress. With more passes, the call returns later.
pub(crate) const GUARDED_SLICE_BYTES: usize = table(8 << 20, GUARDED_BLOCK_BYTES);
/// A single copy of so much guarded data is checked where it lands. That saves a copy, and may cost two system calls.
pub(crate) const DIRECTLY_CHECKED_BYTES: usize = table(64 << 10, 64);

/// The largest fragmented buffer of which a collective exposes a packed copy. A larger one is read run by run.
pub const PACKED_EXPOSED_BUFFER_BYTES: usize = 4 << 20;

/// How many runs of neighbourhood collectives a member remembers the numbers of. Each run but the last is followed by a
/// collective that all members entered, so only a nonblocking call that is left waiting can need more than one.
pub(crate) const REMEMBERED_EXCHANGE_RUNS: usize = table(1024, 2);

/// How many rejected calls that make a communicator a process remembers. It bars calls like an older one, and has as
/// many bars.
pub(crate) const INVALID_CREATES: usize = table(1024, 2);
/// How many waiters' queries a process keeps for a rejection that may yet come. A from-group creation gives it a
/// handful of neighbours.
pub(crate) const UNANSWERED_CREATE_QUERIES: usize = table(64, 2);
/// How often a member that waits in a from-group creation on the job's communicator queries its neighbours. A late
/// member keeps all others waiting.
pub(crate) const FROM_GROUP_QUERY_PERIOD: Duration = Duration::from_secs(4);
/// How many members of a group, evenly spaced, tell its leader that a connection has failed for them.
pub(crate) const LEADERS_INFORMANTS: usize = 64;
/// How many of a communicator's failed connections its leader keeps note of while it computes. The other group takes
/// over an hour, the default deadline, to hear of them all.
pub(crate) const FORETOLD_CONNECTIONS: u64 = 1024;
/// How long two processes must both have waited for each other, in different calls that make a communicator, before
/// those fail. A rank may skip a call that a fault has doomed, and the news of that takes a moment to reach the other.
pub(crate) const CROSSED_AFTER: Duration = Duration::from_secs(4);
/// How long a member waits in a from-group creation before it asks about all the others. Ordinary load imbalance should
/// not cost that.
pub(crate) const ROLL_CALL_AFTER: Duration = Duration::from_secs(3);

/// How long a from-group creation goes on in its generation after the next has begun. Less than [`CROSSED_AFTER`].
pub(crate) const OUTDATED_CREATE_WAIT: Duration = Duration::from_secs(2);
/// How long a roll call may still be heard after its creation has ended. One that is heard later is taken to be of a
/// later creation.
pub(crate) const ROLL_LIFE: Duration = Duration::from_secs(5);
/// In a job of more nodes a question can take longer than that to die out, and all would answer all. So there none is too old.
pub(crate) const ROLL_LIFE_NODES: usize = 32;
/// For how many kinds of from-group creation a process remembers how the last one ended.
pub(crate) const REMEMBERED_CREATES_FROM_GROUP: usize = table(256, 2);
/// How often a leader in `MPI_Intercomm_create` queries the other.
pub(crate) const LEADER_QUERY_PERIOD: Duration = Duration::from_millis(500);
/// How long a leader waits for the other before it asks for a forecast, which may be about a communicator that is not
/// the one meant.
pub(crate) const FORECAST_AFTER: Duration = Duration::from_secs(5);

/// The frames that a plan's long send is cut into: while other calls may be waiting behind it, and while none can be. With
/// their headers they fill two and four of a network stack's largest packets.
pub(crate) const FRAME_BYTES: [usize; 2] = [table(122 << 10, 1 << 10), table(244 << 10, 3 << 10)];

/// The shortest frame that is compressed. Sampling a shorter one would read over half of it.
pub(crate) const COMPRESSED_FRAME_BYTES: usize = table(4 << 10, 256);
/// What one core compresses and another expands, one after the other. See journal/compression.md.
pub(crate) const CODED_BYTES_PER_MS: usize = 2_000_000;
/// However slow the link, a frame goes as it is unless this share of it is saved.
pub(crate) const LEAST_SAVING_ONE_IN: usize = 16;

/// Like [`FRAME_BYTES`], for the parts of a long fetch, each of which is a system call.
pub(crate) const FETCHED_BYTES: [usize; 2] = [64 << 10, 256 << 10];

/// A plan's receive of at least this size is posted in the transport, which then saves a copy but makes one more system call.
pub(crate) const POSTED_RECEIVE_BYTES: usize = table(32 << 10, 64);

/// The largest batch of one-sided commands.
pub const BATCH_BYTES: usize = 64 << 10;

/// An origin waits for its targets once it has sent this much in batches on one window, and they have not confirmed it.
pub const UNCONFIRMED_BYTES: usize = 1 << 20;

/// An origin also waits once so many sends and receives of one window are under way.
pub const OUTSTANDING_ACCESSES: usize = 256;

// The timeouts must leave room within the promises. The time that packets take comes on top.
const _: () = {
    // A window is polled while a member is silent.
    assert!(end_before(ERROR_DEADLINE, &[SILENCE_FOUND, WINDOW_HEARTBEAT_WAIT]));
    // A process finalizes while a member is silent.
    assert!(end_before(ERROR_DEADLINE, &[SILENCE_FOUND, HEARTBEAT_WAIT]));
    // A member is silent, then a node of spares is mute, and then a spare does not join.
    assert!(end_before(AGREEMENT_DEADLINE, &[SILENCE, ANSWER_DEADLINE, SHORTEST_WELCOME]));
};
