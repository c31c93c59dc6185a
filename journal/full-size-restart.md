# The transpose and the restart among 32,768 processes

**Questions.** Does a restart by keepers work among 32,768 ranks, and how soon after a frozen machine do they step again with their state? How much of the network's own limit does a transpose use there, and what does it do to a step? On what do the cores spend that time?

**Why not on one machine.** It holds about 10,000 ranks, and half as many with keepers. **The smallest cluster** has 64 machines of 8 cores and 32 GiB, for 512 ranks each with 12 MiB to send, and one more for the spares.
