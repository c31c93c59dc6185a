# Uneven all-to-alls kept tens of megabytes of plans

Cases: `alltoallv_keeps_tables_of_all_slabs`.

**Found by** a model that wrote none of the code, testing memory.

**How it showed.** After 16 calls of 48 MB with changing counts, each rank kept 28 MB.

**Cause.** Each plan has a table of its node's slabs, which its weight left out. So up to 64 stayed.

**Fix.** An entry takes 16 bytes for 40, and a strand states its tables. Plans are weighed with those as a call ends, and all kept tables together take at most 1 MiB. The case now keeps 3.2 MB (measured).
Merging the runs on demand would need no table, but each look-up would search all of up to 1,024 runs.

**Test.** `plans_with_tables_of_slabs_do_not_pile_up`. If the tables are not weighed, 16 more calls leave 262 KiB for 25.

**Cost.** A call with over about 60,000 slabs is planned each time.
