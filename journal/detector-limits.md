# What stays open in finding failures, and why

One timer must be quick and never wrong. Within 10 s, a queue of seconds, a process with no core and a fault can all look alike. Every attempt here was simulated.

## Slow, lossy and full links

| Known issue | Tried | Outcome |
|---|---|---|
| Large packets of one pair are lost beside flows that struggle | A struggle sets the stall back only to 2.4 s | Still late, and flows stayed slowed for over a minute |
| | The same, and flows yield even with no queue | Still late, and flows on a merely lossy link slowed down |
| | No flow struggles without a queue | Still late |
| Blocked ports on a full link | Let the crowd connect | In time, but [rejected before](bugs/blocked-ports.md): it ends the pacing of connects on full links |
| Behind deep or overflowing queues, a link is reported before a detour passes, or with no fault | Excuse a search while any link of the process has a deep queue | All three tests in damage.rs still fail |
| | Excuse it once a trial's connect has taken half a second | The same |

A detour needs four round trips before any data moves. Behind queues of 4 s that is 16 s, and by 10 s a link with no way round must be reported.
That is what `transpose_cut_link_found_late` stages, on 512 nodes with links of 2 Mbit/s.
Earlier attempts are in the files on [deep queues](bugs/deep-queues.md), [size limits](bugs/size-limit-beside-full-link.md), [resets](bugs/storms-of-resets.md), [a swamped node](bugs/swamped-node.md) and [detours](detours.md#traced).

## Too few cores

A process that gets no core for 7 s cannot be told from a stopped one, and one that has none cannot return its error. No rule mends either. Probably for that reason, and not traced:

- plain faults were reported after 10.2 to 11.5 s, and once a link with a way round after 41 s, at loads of up to 1,000;
- 7 of 32,640 ranks [waited over 2 s](real-machines.md#the-second-57-machines) for a refusal, which waits for nobody else, and about 130 needless detours were announced;
- a killed rank of idle priority was called paused, since it had yet to run and exit.

The report [gives up on starved ranks](bugs/report-blames-innocent-ranks.md), since more patience would make `MPI_Finalize` late after a fault.

## Machines that crash in a cut

A launcher leaves once any node has taken the news of its deaths. To stay until a living node has would mend this case, and was not built.
When a whole job crashes, the launchers leave as they go, so one that has missed another's deaths sees just what it would of a cut. It would hold up the end of a common failure for ten minutes.

## Control traffic

A node that 1,000 wait for must be asked by each in time, and each now also tests its link, with about ten packets every 1.2 s. The 10 s come first.

## A lead that no longer shows

One call once took 26.6 s for a cut of 8 s, perhaps since each new channel first tried a relay that was out of date. [An earlier fix](bugs/few-files-stall-a-job-after-an-outage.md) ends such advice.
`advice_that_is_out_of_date_holds_up_only_the_first_new_channel` holds that, and passed with no further change.

## A transpose on a slowed link

Tests of idle links were suspected of making [this case](../tests/known/transpose_on_a_slowed_link) worse. The builds ran side by side on four cores, at loads of 170 to 280.
At 8e622f71, 3 jobs of 10 had not finished after 240 s. With those tests, 6 of 14 had not, and one more took the link for broken. So few runs do not tell the two apart.
Every bad job had gone round 7 to 23 links, and no good one round more than 2. The tests could tell the channels of the queue that they meet, which was not tried.

A second comparison gave each build four cores, at loads of 120 to 350. At 8e622f71, 5 jobs of 12 had not finished. At 1f84aeeb, 5 of 12 had not, and one more took the link for broken. One of those had only one detour.

## A detour on crowded cores

[The case](../tests/known/detour_is_late_on_crowded_cores) had stopped showing its bug. Linux may share a core among sessions, and each rank has its own, so 160 busy processes of one session made a call take only 4.2 s.
Now each of 40 has a session, and the case showed it in 2 runs of 2. The detour is not the cause: beside 15 such processes a call took 21 to 31 s with the cut, and 24 to 30 s without it. That is [starvation](bugs/starved-transposes.md).

## Not attempted

These reasons are from reading the code.

| Known issue | Why |
|---|---|
| Round trips of 2 to 4 s, or a one-way cut in a first handshake on such a link | A connect, a hello and a frame take three round trips. That leaves no time for a second try |
| Many more stuck links than connections | Each link needs a connection for 3 s before it may be blamed. A shorter turn would blame slow ones |
| A node that was paused blames others late | It cannot tell a lost peer from one that was suspended with it, and wakes a little later |
