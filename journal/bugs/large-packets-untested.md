# A link that loses only large packets was not found while its sender computed

Cases: `lasting_damage_error_comes_late`, `size_limited_link_unseen_while_root_computes`, `cut_link_unseen_without_descriptors`, the history's
`late_rank_large_packets`, and the audit's seeds 26001, 26004, 26007 and 26010.

**How it showed.** A link dropped or damaged every large packet, or was cut when the ranks had no descriptor left. Those that waited in
a call got their error only 8 s after a late rank had entered it, which was 21 to 30 s after the fault.

**Cause.** Until a rank sends data, only the agent's probes tested a link. A probe is a bare SYN, and needs a new socket.

**Fix.** Ranks sound the links of stalled waits: a frame of 1,500 bytes and its echo, by the channels, whose
watchdogs judge them. That needs no descriptor where there is a connection, or one that can make way. The errors now come after 8.0 to 8.7 s (measured).

**Test.** soundings.rs: four of its five tests fail without the fix. So does the one in
[test_faults.py](../../tests/network/test_faults.py) that cuts the link of a process with no descriptor left. The weather seed 2000000000395, which once
showed the bug, had already stopped doing so.

**Cost.** Two new kinds of frame. While calls are stalled, a node makes up to 64 soundings a second, and each is 1.5 KB each way. They can open
connections that the call would not have. A link that drops large packets now also fails a stalled call that would have sent only small ones.
One addition for each frame received, not measured.

**What is left** is among the [known issues](../../docs/known-issues.md). [Soundings have since been made faster and larger](slow-soundings.md).

**Attacked.** A second reader found a false alarm, with real processes. A rank that had no descriptor left, and no connection to give up, could neither sound nor be sounded.
If it waited for a message or was waited for, the link was called broken after 8 s, though it was healthy and no data was due. That job succeeded before there were soundings.
Now a channel that holds only a sounding reports nothing until its handshake has worked, and data behind the sounding gets the full time.
The test is `a_sounding_that_finds_no_file_is_no_broken_link`, which failed before. The cost: as before soundings, a cut between two such ranks is found only when data is sent (a known issue).
And the first message after such a spell may wait 2.4 s for the next dial.
A rank that spent 16 s in a user's operator raised no alarm.

No test held the cost of soundings. `a_full_node_sounds_within_its_budget` now holds a node of 64 to 220 packets a second, where it sends 216 (simulated).
On the wire, each node of a stalled barrier on 8x1 sent up to 74. Full nodes were not measured there, and real TCP may take more packets for a sounding.

A third reader attacked that mend. Ends that had met before, and then lost their connection and their files, raised no alarm. But it had hidden a link that opens connections
and passes no hello, which the probes pass too. A host takes a hello even if its process has no file, so a sounding whose hellos are ignored is now reported again.
The test is `a_sounding_finds_a_link_that_opens_connections_and_passes_no_hello`, which failed before. Both were simulated.

**A cut between processes with no descriptor and no connection** was then still found only by data, 24.7 s after it happened (measured). Each process now keeps up to 16 sockets for each interface from its start,
and probes with those when it gets no new one. They are disconnected and used again, since the program could take the number of one that was closed.
The test is `test_so_does_one_that_has_no_connection_either_and_not_before_the_cut` in test_faults.py. The cost is those descriptors, at most a sixteenth of the limit, and none in a job of one node.
A limit below 64 leaves too few for one link, on which chance losses could then pass for a cut, so none are kept. The known issue's test now has such a limit. And four silent links can hold all 16.

**Attacked** by somebody else, who found two faults in that mend (all measured, on emulated hosts).

- A program that lowered its limit on files to 8 had a healthy link taken for broken after 7 s. Linux refuses to `poll` more files than a process may open, and the reserve had made that possible, so no answer was seen.
  The agent now sleeps without its probes then, and asks each socket afterwards. The test is `test_so_does_one_whose_limit_is_lowered_to_fewer_files_than_its_agent_watches`, which failed before. With a tenth of TCP's packets lost, limits of 0, 3, 8, 17, 18 and 19 then gave no alarm in 16 s of probes.
  One of those seven jobs failed later, and another had not ended 5 s after its last barrier. Both had warned that a process had no file left for a connection, which data needs.
- The reserve came on top of the half of the files that a process may take: one had 33 sockets under a limit of 64. It now comes out of that half, and the test is `the_sockets_in_reserve_come_out_of_the_other_half`.
  That costs connections: 398 and not 411 under a limit of 1,024 with one interface, and 17 and not 21 under 64 (calculated).

Nothing else was found. Jobs of 24x2 and 2x24 ran under limits from 32 to 128. A program that is started by `system` inherits none of the sockets, and a forked child that held them changed nothing.
Nor did a program that bound every port of its host. A stranger cannot reach such a socket, since it never listens and has no port between probes (read, not tried).

**Attacked** again, after those two mends. One process sent to 128 others, with the tables that limits of 64, 128 and 256 files gave before and after, and with a tenth of all packets lost or up to 56 links stuck.
None of 1,080 runs had a false alarm, before or after. Under 128 and 256 every report was in time. Under 64, 149 of 280 runs with stuck links were late before and 151 after, and the worst took 20.8 s and not 17.8 (simulated).
That is [the known issue of many tablefuls](waiting-for-room.md), which a smaller table meets sooner.

Other threads met the refusal of `poll` too. A process that lowered its limit to under 5 files kept a core busy while it waited in a call, under 3 also between calls, and under 2 it kept two busy.
Its sum was exact, and it had no error in 12 s (measured, with limits of 0, 1, 2, 4 and 5). All those sleeps now share `await_input`, which turns to `select` when `poll` is refused.
`a_rank_that_has_lowered_its_limit_on_files_still_sleeps` in [containers_and_limits.rs](../../tests/suite/launch/containers_and_limits.rs) found 100% of a core before. The cost is one refused call for each sleep of such a process.

**That mend, attacked.** Under limits of 0 and 2 files, also with the library's descriptors above 2,000, waiting ranks used at most 0.05 s of a core in 3 s, and learnt of a killed rank at once (measured, 2x2 emulated).
The transport's test that now asks `await_input` whether its bell rings is as strict.
