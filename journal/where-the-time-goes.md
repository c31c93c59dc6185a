# Where the main job's time goes, at full size

**Question.** With 32,768 real processes and the whole 48 MiB a rank, how far is a leg from what the machines could do, and what do they spend the rest on?
Earlier runs had a quarter of the data, and recorded only how long each phase took.

**Why not on one machine.** The buffers alone are 3 TiB. **The smallest cluster** that holds them has 1,024 cores with 4 GiB each.
