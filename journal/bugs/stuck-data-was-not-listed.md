# A link that failed only data, and then a partition or a pause, took up to 15 s

Cases: none. It was a known issue, left by [the fix for faults in a row](faults-in-a-row.md).

**How it showed** (simulated). A node damaged all its frames, and 6 s later another was cut off. That one had its error after 12.9 s. It was the same if the only rank with stuck frames was stopped.

**Cause.** A status listed only the links that failed probes. Nobody but a channel's own process knew that it was stuck, until it was broken.

**Fix.** A process that waits or is waited for reports the nodes to which its frames have been stuck for a second, and its node lists those links too. The others count on from there
if the node or the process goes quiet. They allow 8.8 s, which is the same 1.3 s beyond the link's own timeout as for probes. A link that is known to be full is not listed.

**Test.** The three tests of damage in crates/sim/tests/sim/links/faults_in_a_row.rs and their control, and `a_channel_says_how_long_it_has_been_stuck_until_it_moves_again` in the transport's alarms.rs.
Among five real processes, one link dropped packets of over 1,300 bytes, and its ends were cut off 2.5 to 7 s later. The last error came after 9.0 to 9.3 s, where it was 9.5 to 14.2 (measured, one run for each of five delays).
Where the sender was late, so that only a sounding crossed the link, it came after 9.0 to 9.9 s (simulated) and 9.4 to 10.2 s (measured, six runs). That last is a known issue.
A shorter allowance would mend it, but would turn shorter stalls and pauses into errors.

**Cost.** A report has a new list, and statuses change more often on a lossy network. A busy process looks through its open channels ten times a second.
A stall and a pause that add up to 8.8 s are now an error, though neither would have been by itself.

**Attacked** with pauses of 2 s, of a rank or a node, every 4.5 s during transposes. On real links that were slow, full or lost a tenth of their packets, the longest time that anybody counted was 3.0 s of the 7.8
that make an error (measured, one run of a minute on each of four links). In 90 simulated runs of such links, no channel listed a stall of over 3.8 s.
Behind a queue of 4.8 s, though, [a pause did make an error](pause-behind-a-queue.md). Among 32 nodes a link that is only sounded takes 10.4 s (simulated), and `so_among_32_nodes` is expected to fail.
The allowance was not shortened for that, since an error with no fault is the worse.
