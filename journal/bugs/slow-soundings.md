# Soundings reached few links in time, and missed jumbo frames

Cases: what `lasting_damage_error_comes_late` and `size_limited_link_unseen_while_root_computes` still showed after the first mend.

**How it showed.** A link lost or damaged only large packets while its sender computed. The first four are simulated.

| The wait | Its error |
|---|---|
| One of 127 receives from the same rank | After 17 s |
| One receive, in a job of 160 nodes | Not in the 40 s for which the sender computed |
| One of 24 receives from a node's twelfth rank | After 33 s |
| A transpose on 100 nodes, for a link whose turn had not come | Not while the late rank computed |
| A barrier, where only packets of over 8,000 bytes were lost | None while the sender computed (measured) |

**Cause.** A process made 10 soundings a second at most, and a node's last ranks one in 1.6 s. The awaited rank sounded only while it was asked,
but an inquiry lapsed after 3 s and was repeated after 4. That started the count of 5 s afresh each time. Long calls named no partners, and a sounding had 1,500 bytes.

**Fix.** Credits replace the fixed pace, so a process speeds up for as long as echoes are prompt. One that a crowd sounds takes the soundings over,
where it used to put them off. An inquiry lives for two periods and a second. A stalled call has the peers of all its rounds sounded, and a sounding is as long as the MTU.

**Test.** Four tests in soundings.rs, and that of jumbo frames in [test_faults.py](../../tests/network/test_faults.py). All failed before.

**Cost.** The echo's frame has changed. A node of 64 stalled ranks with one peer each sends 279 packets a second, where it sent 216 (simulated).
With prompt echoes it may make up to 6,000 soundings a second, if its ranks have that many peers. A stalled transpose opens the connections of its later rounds early.
A process that is being sounded has its service thread read frames. Start-up makes one more socket, to learn the MTU. Speed was not measured.

**What is left** is among the [known issues](../../docs/known-issues.md). A sounding that is stuck looks like one behind a long queue, and to send more then would feed a storm. So where many links fail
at once, the process runs out of credits. Banking credits while all is well covers 16 links, and a test that is expected to fail shows 63.
Sounding all of a transpose's peers was tried on 1,000 emulated nodes of one rank. It took 900,000 sockets within seconds, and on a busy machine healthy nodes were taken for silent.
So a process with over 128 such peers leaves them to the probes.

**Attacked.** A second reader stalled barriers, receives, transposes and 100 communicators on up to 128 simulated nodes. With a tenth of all packets lost, queues of 20 to 670 ms, 1,500 packets a second or round
trips of 200 ms, the traffic stayed level and nobody had an error. On 500 kbit/s [it did not](soundings-filled-slow-links.md). These were late, and are mended, each with a test that failed before:

| The wait | Its error came after | The mend |
|---|---|---|
| One of 127 receives from the last rank of a node of 64 | 15 s, though echoes were prompt | The most soundings in a beat no longer depend on a process's place |
| 63 receives whose links failed at once | 14 s | While the agent's pings meet no queue, a stuck sounding gives back two credits |
| One of 63 receives, with round trips of 80 ms | Over 10 s | While they meet none, an echo may take 0.4 s |
| A transpose on 48 nodes, where both ends of the link were late | None in 36 s | On up to 128 nodes, a late first member sounds all others |

The last costs a late node two packets a second for each other node, and a connection. Any process with one link to sound is as before.

Four cases stay, each with a test that is expected to fail. Two are the jobs of over 128 nodes, where the attempt above failed for its sockets. One is echoes of half a second, which nothing tells from a queue that soundings would lengthen.
The fourth is a transpose that is still moving. It was given one sounding for each frame that it received. That slowed it by 3 to 10%, and the error was still late: the call's own data makes the echoes slow.
