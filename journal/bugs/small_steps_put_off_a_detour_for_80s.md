# Small steps put off a detour for 80 s, on a link that is not full

Found by a model that wrote none of the code.
An ordinary fault stalls a job for 78 s. ddb33aa3 takes 25 s.

**How it showed.** Three machines of two ranks, on the kernel's own TCP. One rank of each takes steps of 8-byte allreduces. The route between machines 0 and 1 then changes, as to a tunnel: 15 ms longer each way, and packets over 1,400 bytes are lost.
An all-to-all of 100 KB among the other ranks waits, with no detour and no error. With steps of 256 bytes it returned after 77.9 s. The only hint is "has kept barrier #3 waiting for 60 s".

**Cause,** from reading the code. `Channel::tick` (channel/state.rs) marks the node's own port as busy if a channel has read 1 KiB in a tick. That is meant to show large frames, but a few dozen small ones will do.
The shortest round trip in `Port` never ages, so every connect on the longer route `was_queued`. `time_connect` then marks the peer's port as busy at each standby, and `note_calm` excuses the stall up to `LONGEST_EXCUSE`, which has grown from 20 s to 80 s. The search for a detour goes by the same stall.

**Fix.** One read must now bring the kilobyte, and after 20 s of excuses a channel [hurries and searches](../calm-paths.md).

**Test.** No standing one yet. The case, `tests/known/small_steps_put_off_a_detour_for_80s` in d0a34fd1, needs root and a tun device. It failed before the fix, and held in three runs of three after it.
