//! The agent's timers, and how it shares out its budget of 200 packets a second each way.
//!
//! | Packets a second, at most | Sent | Received |
//! |---|---|---|
//! | Pings to neighbours, and their answers of one to three packets | 40 | 40 |
//! | Stall queries of stalled ranks, and those that it relays | 30 | 30 |
//! | The channels' checks that the node is not cut off, and their answers to others' | 20 | 20 |
//! | Polls of an agreement that waits for a late member | 30 | 30 |
//!
//! While hundreds of nodes have new statuses, those add up to 200 packets a second. An error or an agreement
//! adds a few packets for each node of the job. A node that hundreds of others wait for is sent more stall queries.
//!
//! # Where the times come from
//!
//! These are sums of constants, without the packets' time. The compiler checks the longest, in each `limits.rs`.
//!
//! | Fault | Seconds to its error |
//! |---|--:|
//! | A process ends, and its node or launcher sees that | 0.3 |
//! | A process or a node stops, or is cut off | 7.4 |
//! | A process stops, then its node, and the observer's agent changes hands | 9.8 |
//! | No path carries a channel's frames | 7.7 to 9.7 |
//! | A link breaks, and a node at its end is silent for a while | 9.8 |
//! | A node passes heartbeats, but no data | 9.0 to 9.8 |
//!
//! An agreement takes three round trips, and 7.2 s with a silent member. Its worst case is 29.5 s: a silent member, then a node of
//! spares that answers nothing, then a spare that does not join.

use std::time::Duration;

use shoal_wire::limits::{
    AGREEMENT_DEADLINE, BEAT, ERROR_DEADLINE, SILENCE, TAKEOVER, end_before, sum, table,
};

// Failure detection.

/// The time between two heartbeats of a node, and between two of its pings.
pub const TICK: Duration = Duration::from_millis(100);
/// The length of a tick until every node has been heard, which `MPI_Init` waits for, and for how many ticks
/// at most that holds.
pub const START_TICK: Duration = Duration::from_millis(10);
pub const START_TICKS: u64 = 50;
/// The most that the time between two runs of the agent counts for. It spans a takeover; a longer gap is a
/// suspension of the node.
pub const LONGEST_GAP: Duration = Duration::from_millis(1500);
/// A gap of this length is a pause. The clock counts it, but the node has not been listening.
pub const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
/// A gap of up to this length is a short pause: two seconds, and the ticks on either side.
pub const SHORT_PAUSE: Duration = Duration::from_millis(2250);
/// A process is known to have stopped by itself, and not with its node, once the node has run for so long without its beat.
pub const WATCH: Duration = Duration::from_millis(500);
/// The most that any number of short pauses take off the silence of a process that has been [watched](WATCH):
/// what the clock leaves out of one of two seconds.
pub const WATCHED_ALLOWANCE: Duration = Duration::from_millis(500);
/// After this long without a beat, a process is listed in its node's heartbeat. Other nodes count on from there, so
/// the error comes on time even if the node then fails too, and their own agent has to be taken over.
pub const QUIET: Duration = Duration::from_millis(1200);
/// How long a node's processes have to wake after it was suspended.
pub const RISING: Duration = Duration::from_secs(2);
/// The most silences in one status, at a byte each. The status of a node of 2,048 processes then fits in a packet.
pub const LISTED_SILENCES: usize = table(512, 2);
/// How many versions of a status form a series. Those of the first add no byte to a heartbeat.
pub const VERSIONS_PER_SERIES: u32 = 32;
/// For how many heartbeats a silence is still believed that a status not yet received may have taken back.
pub const STALE_TICKS: u32 = 30;
/// A node this silent is a suspect: it is pinged directly now and then, and otherwise left in peace. Gossip among
/// 1,000 healthy nodes takes about half as long.
pub const SUSPICION: Duration = Duration::from_secs(3);
/// What each doubling of the job beyond 8 nodes adds to the time in which all are heard again after a suspension.
pub const GOSSIP_DOUBLING: Duration = Duration::from_millis(300);
/// The errors that a node reports are not believed once it is this silent. It may be the one that is deaf.
/// Its revocations still hold.
pub const DISTRUST: Duration = Duration::from_secs(5);
/// How long after a suspension a node doubts that it still belongs, unless a node that kept running answers sooner.
pub const WAKING: Duration = Duration::from_millis(1500);
/// The most that a process's silence counts for while the rest of its node may still be waking.
pub const WAKING_SILENCE: Duration = Duration::from_millis(4300);
/// How long it takes for a node's checks to be [failing](super::Checks::Failing). They get as long again after the node was
/// paused or deaf, and up to twice as long if round trips are slow.
pub const FAILING_CHECKS: Duration = Duration::from_millis(800);
/// How long idle spares stay after the last worker has failed, for news of spares that it has recruited.
pub const SUCCESSION: Duration = Duration::from_secs(1);
/// How long ranks may wait for a quorum, unless the job sets another time. A large switch restarts within it.
pub const OUTAGE_DEADLINE: Duration = Duration::from_secs(600);
/// Idle spares stay this much longer for workers that are silent, whose deadline runs only from their first vote.
pub const SPARE_GRACE: Duration = Duration::from_secs(30);
/// A [lease](crate::Grant) ends this long after half of the job was last heard. A node is in doubt from then on too.
pub const LEASE_TERM: Duration = SUSPICION;
/// How long after its eviction a process may still have a lease. The rest beyond the term is for heartbeats in transit, which
/// look that much younger, and for threads to stop.
pub const LONGEST_LEASE: Duration = Duration::from_millis(3500);
const _: () = assert!(LONGEST_LEASE.as_millis() >= LEASE_TERM.as_millis() + 5 * TICK.as_millis());

// Gossip.

/// What is put into one packet. It passes a link that loses whatever is near its MTU.
pub const PACKET_BYTES: usize = 1100;
/// Pings and their answers are padded to this. So heartbeats cross no link that an error or a vote is too long for.
pub const SHORTEST_GOSSIP_BYTES: usize = 160;
/// A packet longer than this is cut into fragments. With its MAC and headers, a datagram of this size passes
/// an MTU of 1,280.
pub const DATAGRAM_BYTES: usize = 1200;
/// How many fragments are kept: those of a dozen of the longest failure logs.
pub const KEPT_FRAGMENTS: usize = table(256, 4);
/// How long a packet waits for fragments that it has overtaken. Its heartbeats then count as that much too
/// young.
pub const ASSEMBLY_TIME: Duration = Duration::from_millis(200);
/// The most packets that statuses add to an answer. Five hold those of 100 nodes that each have 32 quiet processes.
pub const STATUS_PACKETS: usize = table(5, 1);
/// [`STATUS_PACKETS`] for a node whose pings are answered within this time, so that no queue is growing on
/// its way. Twenty keep up with 1,000 nodes on which most of 64 processes keep stopping and waking.
pub const PROMPT_STATUS_PACKETS: usize = table(20, 2);
pub const PROMPT_ANSWER: Duration = Duration::from_millis(400);
/// The most pings that one run of the agent answers, neighbours' first. Among 1,000 nodes each has about 20
/// neighbours.
pub const ANSWERS_PER_TICK: usize = table(64, 4);
/// The unit in which heartbeats give their age. One byte then holds three seconds.
pub const AGE_UNIT_MS: u64 = 25;
/// How many pings a second all nodes together send to one suspect.
pub const SUSPECT_PINGS: usize = 50;
/// The ticks between two pings to a gateway, each of which it returns.
pub const GATEWAY_TICKS: usize = 5;
/// A node that nobody has answered for the first of these times pings all others, within the second.
pub const SEARCH_AFTER_TICKS: usize = 15;
pub const SEARCH_ROUND_TICKS: usize = 20;
/// A searching node makes a second round, in case a ping was lost.
pub const SEARCH_ROUNDS: usize = 2;
/// How soon news that a neighbour has not acknowledged is sent again. Each further wait is twice as long.
pub const NEWS_RETRY: Duration = Duration::from_millis(50);
/// How many times news is sent again. After that the regular pings carry the news.
pub const NEWS_RETRIES: u32 = 4;
/// Pings that carry news out of turn: so many a second, and so many at once.
pub const NEWS_RATE: Rate = Rate { per_second: 30, burst: 120 };
/// How often a node tells all its neighbours of silences that have ended. News crosses 1,000 nodes in five hops.
pub const RETURN_RATE: Rate = Rate { per_second: 10, burst: 1 };
/// Beyond [`NEWS_RATE`], a node that has taken all errors so far is sent the next, while fewer than so many
/// answers are awaited.
pub const NEWS_WINDOW: usize = table(32, 2);
/// The finder of a broken link tells up to so many nodes beside its neighbours, which together fit the burst
/// of [`NEWS_RATE`]. It does so only for the first few errors, so that many communicators make no storm.
pub const FAR_RECEIVERS: usize = 96;
pub const HURRIED_ERROR_BROADCASTS: usize = 4;
/// Packets of revocations for nodes that are not heard. They take the place of stall queries, of which those
/// nodes get none.
pub const UNANSWERED_RATE: Rate = Rate { per_second: 10, burst: 20 };
/// How long an error is passed on. A member that missed it is told again when it next waits.
pub const ERROR_BROADCAST_LIFE: Duration = Duration::from_secs(30);
/// The most errors that the view shows for the first time, and how soon one may make way for the next. As
/// many more are shown again.
pub const ERROR_BROADCASTS: usize = table(4096, 4);
pub const SHORTEST_ERROR_BROADCAST_LIFE: Duration = Duration::from_millis(table(2000, 100) as u64);
/// How many more errors the view shows ahead of their turn, because ranks are stalled in their communicators.
pub const AWAITED_ERROR_BROADCASTS: usize = table(256, 2);
/// The most errors that are held, shown or not. The rest wait with whoever has them, until some have been
/// shown and passed on.
pub const KEPT_ERROR_BROADCASTS: usize = 1 << 16;

// Stalls.

/// Packets of stall queries. The rate grows if a round of all that are due would take over
/// two seconds.
pub const STALL_QUERY_RATE: Rate = Rate { per_second: 20, burst: 20 };
/// The least time between two stall queries to a node.
pub const STALL_PERIOD: Duration = Duration::from_secs(1);
/// What each node of the job adds to [`STALL_PERIOD`] in a wait for messages, since all nodes may be waiting
/// for the same one.
pub const MESSAGE_PERIOD_PER_NODE: Duration = Duration::from_millis(25);
/// What each node adds in a wait for a process that is finalizing, whose answer ends the wait.
pub const FINALIZING_PERIOD_PER_NODE: Duration = Duration::from_millis(4);
/// No period of stall queries is longer, so that an error is on time even if one is lost.
pub const LONGEST_STALL_QUERY_PERIOD: Duration = Duration::from_secs(4);
/// The first stall query comes so many times sooner than its node's turn, since a node whose ranks compute checks
/// that it is not cut off only once it is asked.
pub const FIRST_STALL_QUERY_HURRY: u32 = 5;
/// The most packets in which a node asks another at a time. They hold all that its ranks report about messages.
pub const STALL_QUERY_PACKETS: usize = 4;
/// In a job of so many nodes, no relay brings a node a question that it asks itself.
pub const THRIFTY_NODES: std::ops::RangeInclusive<usize> = 33..=256;
/// How long a stall query stays in the view after it was last made, beside two of its periods.
pub const STALL_QUERY_GRACE: Duration = Duration::from_secs(1);
/// The most stall queries that the view holds. Those about collectives have as much room again.
pub const STALL_QUERIES: usize = table(1024, 4);
/// After a view with more stall queries than this, the next wakes every rank. Finding the new ones would cost more.
pub const COMPARED_STALL_QUERIES: usize = 128;
/// If there are more stall queries than the view holds, they take turns of this length.
pub const SHOWING_TURN: Duration = Duration::from_millis(500);
/// The most stall queries that wait for their turn: more than the packets that a node is sent in a query's
/// life can hold.
pub const KEPT_STALL_QUERIES: usize = 16 * STALL_QUERIES;

// Agreement.

/// A process is evicted only if it has been silent for this much longer than any node that votes. A
/// coordinator that is losing touch with all of them would otherwise evict the first to cross the line.
pub const EVICTION_MARGIN: Duration = Duration::from_millis(5500);
/// A node that has heard no majority proposes no eviction until it has heard one again for this long. So the
/// rest of a network that heals gets a whole timeout in which to be heard.
pub const HEALING: Duration = SILENCE;
/// In a small job, a majority that is unheard for this long may be an outage. Gossip takes a third as long.
pub const LULL: Duration = Duration::from_millis(1200);
/// How long the coordinator keeps an eviction request, and how long its sender waits before it coordinates a
/// vote itself. That is longer than the margin, and too short for a process to come back and fall silent
/// again.
pub const EVICTION_REQUEST_LIFE: Duration = Duration::from_secs(7);
/// How long a node that stands in for the coordinator lets another's ballot run before it opens its own. The
/// last node gives twice as long.
pub const RIVAL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an agreement waits for a vote of the job, though a majority is heard, before it counts as having no quorum.
pub const VOTE_DEADLINE: Duration = Duration::from_secs(15);
/// How long an agreement goes without a quorum, in all, before its calls may fail. One that was open when the silence
/// began then fails within 10 s, like any collective.
pub const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// The deadline for a node that is alive by its heartbeats, but answers none of so many messages by any route.
pub const ANSWER_DEADLINE: Duration = Duration::from_secs(20);
pub const ANSWER_TRIES: u32 = 6;
/// [`ANSWER_TRIES`] for a node that answers in other agreements. Among many agreements, a repeat can wait
/// that long for the budget.
pub const TALKING_NODE_TRIES: u32 = 18;
/// How soon a message is repeated, and what each node adds whose packets may be queued with it. Each further wait is twice
/// as long, up to so many doublings.
pub const RETRY: Duration = Duration::from_millis(40);
pub const RETRY_PER_NODE: Duration = Duration::from_millis(1);
pub const RETRY_DOUBLINGS: u32 = 3;
/// No wait for a repeat is longer, so that twenty tries fit within the deadline. With a tenth of all packets
/// lost, they all fail by chance once in a trillion times.
pub const LONGEST_RETRY: Duration = Duration::from_secs(1);
/// So many tries of a message go at the first rate. Later ones, and polls of nodes that are not ready, at the second.
pub const PROMPT_TRIES: u32 = 5;
pub const PROMPT_RATE: Rate = Rate { per_second: 2000, burst: 128 };
pub const POLL_RATE: Rate = Rate { per_second: 15, burst: 15 };
/// A proposer asks up to so many nodes itself, and more by ushers. Among 16, both take as long.
pub const DIRECT_VOTERS: usize = table(16, 2);
/// How long an usher waits for its last guest. The others' answers then still arrive before they are asked again.
pub const USHER_WAIT: Duration = Duration::from_millis(20);
const _: () = assert!(2 * USHER_WAIT.as_millis() <= RETRY.as_millis());
/// A packet takes the messages of further agreements until it has so many bytes. That leaves room for the
/// usual failure log.
pub const BUNDLE_BYTES: usize = table(1000, 40);
/// The most packets of agreements that may have left since the latest ping or vote that has been answered. Beyond
/// that [`POLL_RATE`] holds, so a heartbeat is never behind many more in any queue of this node's.
pub const WINDOW_PACKETS: usize = table(256, 16);
/// With this many packets in flight, a message is repeated only once a later ping has been answered, or so
/// long has passed.
pub const CROWDING_PACKETS: usize = table(16, 4);
pub const LONGEST_HOLD: Duration = Duration::from_secs(2);
/// Polls use this much of [`POLL_RATE`]'s burst, and leave the rest to repeats. The repeats of any agreement
/// then go first, since their deadlines are running.
pub const POLL_BURST: u32 = 8;
/// The least time between two polls of a node whose members have not all entered.
pub const POLL_PERIOD: Duration = Duration::from_millis(250);
/// What each node of the communicator adds to the time between two reminders that a proposer has answered.
pub const REMINDER_PERIOD_PER_NODE: Duration = Duration::from_millis(60);
/// How long a decision is kept after the node's ranks have taken it. From then on they answer for it.
pub const DECISION_LIFE: Duration = Duration::from_secs(1);
/// How long a promise is kept when nobody uses it and nothing has been accepted.
pub const PROMISE_LIFE: Duration = Duration::from_secs(600);
/// How long spares stay reserved after a rebuild last asked for them. It spans a change of proposer.
pub const RESERVATION_LIFE: Duration = Duration::from_secs(15);
/// While a rebuild waits for one node of spares, it asks the later ones this often whether they still answer.
pub const HAIL_PERIOD: Duration = Duration::from_secs(3);
/// A proposer renews a reservation of this age before it relies on it.
pub const RESERVATION_TRUST: Duration = Duration::from_secs(5);

/// The shape of a token bucket.
#[derive(Clone, Copy)]
pub struct Rate {
    pub per_second: u32,
    pub burst: u32,
}

/// How long a sponsor keeps an application that is not repeated. A newcomer that has given up would waste a vacancy.
pub const APPLICATION_LIFE: Duration = Duration::from_secs(2);

/// A status lists a process that has found no path to a peer for this long. If the node is lost before that has spread,
/// its silence alone still gives the error in time.
pub const LISTED_STALL: Duration = Duration::from_millis(1600);

/// A listed process that goes quiet counts as silent this long after it got stuck. One that ran would have reported the link by then.
pub const STALL_AND_SILENCE: Duration = Duration::from_millis(8800);

/// How far the start of a listed stall may seem to move without a new version. Channels, engine and agent each have their own tick.
pub const STALL_SLACK_TICKS: u32 = 5;

/// How long after a process has stopped, or has been cut off, a rank that waits for it finds that.
pub const SILENCE_FOUND: Duration = sum(&[SILENCE, TICK, BEAT]);

// The timeouts must leave room within the promises. The time that packets take comes on top.
const _: () = {
    // A process stops, its node does just before listing it, and then the observer's agent has to be taken over.
    assert!(end_before(ERROR_DEADLINE, &[QUIET, SILENCE_FOUND, TAKEOVER]));
    // A process finds no path to a peer, and stops before it has said so.
    assert!(end_before(ERROR_DEADLINE, &[LISTED_STALL, SILENCE_FOUND]));
    assert!(end_before(ERROR_DEADLINE, &[STALL_AND_SILENCE, TICK, BEAT]));
    // An agreement that was open at the fault has no quorum.
    assert!(end_before(ERROR_DEADLINE, &[SILENCE, QUORUM_TIMEOUT]));
    // A member is silent, and the coordinator answers nothing. Or most of the job answers nothing.
    assert!(end_before(AGREEMENT_DEADLINE, &[SILENCE, EVICTION_REQUEST_LIFE, RIVAL_TIMEOUT]));
    assert!(end_before(AGREEMENT_DEADLINE, &[SILENCE, VOTE_DEADLINE, QUORUM_TIMEOUT]));
    // A member is silent, while another node nearly is.
    assert!(end_before(AGREEMENT_DEADLINE, &[SILENCE, EVICTION_MARGIN]));
};
