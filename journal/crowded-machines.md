# The main job on crowded machines

**Questions.** Among 32,768 processes, with default settings: how far are a step, a leg and a transpose from what the machines could do, and on what do their cores spend the rest?
Where do a resilient job's start and restart spend their 50 s? Does each change gain where packets cross real machines, whose hosts have other tenants?

**Why not on one machine.** It holds about 10,000 ranks, and has neither the tunnels nor the stolen time. Changes are tried on 16 machines of 8 cores. Only the tables at full size take 64, and one more for the spares.
