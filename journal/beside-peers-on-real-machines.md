# Beside MPICH and Intel MPI on 64 real machines

**Question.** On 64 noisy machines with a core for each rank, 534e97cc had 0.65 of Intel MPI's speed over a leg. The testbed's noise shows a like loss, and no longer does after the mends. Do they work on the machines themselves?

**Why not on one machine.** The noise there is our guess at the real one. **The smallest cluster** is that of the first finding: 64 machines of 3 cores, for two ranks and the tunnel.
