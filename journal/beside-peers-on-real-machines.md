# Beside MPICH and Intel MPI on 64 real machines

**Question.** On 64 noisy machines with a core for each rank, 534e97cc had 0.65 of Intel MPI's speed over a leg. The testbed's noise shows a like loss, and no longer does after the mends. Do they work on the machines themselves?

**Why not on one machine.** The noise there is our guess at the real one. **The smallest cluster** is that of the first finding: 64 machines of 3 cores, for two ranks and the tunnel.

**Method.** [versus](../bench/testbed/versus) runs `forecast 100 4 1 100`, and the libraries take turns. Every run is listed, every answer was right, and all figures are **measured**.

## At 9ba35bfc: hardly

| Free links | 9ba35bfc | 8c0cde75 | Intel MPI | MPICH |
|---|---|---|---|---|
| A leg, s | 2.25, 3.03, 2.58 | 2.76, 2.82, 1.94 | 1.87, 2.47, 2.21 | 1.96, 2.46, 2.19 |
| A step alone, ms | 23.6, 26.4, 23.4 | 21.7, 34.5, 22.9 | 16.6, 24.9, 18.9 | 20.9, 21.2, 22.0 |

By medians that is 0.85 of the best peer's speed, and 0.79 before the mends, which is within the noise. Start-up read a hop of 0.6 to 0.8 ms and a message of 10 us, and a bare allreduce took 10 ms.

**The next question.** Where does a step's extra time go there: into the one round to 63 peers, into datagrams that are sent again though merely late, or into waiting awake?
Forced plans and counts of packets on the same 64 machines can tell. One machine has no tunnels to load.
