# Intercommunicators, and calls of several steps

Three things that models call did not fit "one call, one plan, one group": collectives on an intercommunicator,
`MPI_Comm_create_group`, which most of the parent does not call, and neighbourhood collectives. All must go on while the
caller computes, and keep the promises about failures. The choices below were made by argument. Only one way was built,
so there are no timings to compare.

## An intercommunicator is one group

The usual way is two groups and a link between their leaders. Then a failure on one side has to be carried to the other,
and revoke, agree and shrink each need a second protocol. As one group with a boundary in its list of members, all of
that is what exists already: shrink only has to move the boundary, and agree to keep two ANDs.

Reductions follow the fixed tree over *one side's* ranks, which no plan on the whole can do. So the engine founds a group
for each side along with the whole. It has no life of its own. What closes it is passed up to the whole. When the whole
is closed, its calls are dropped without a verdict. A verdict of its own would race with the whole's, and a member could
then report "abandoned" where the cause was a revocation.

Ranks that pass `MPI_PROC_NULL` know neither root nor size, so nothing that compares those can run on the whole. The
uneven exchange can, and every call crosses by one. That makes a gather look like a scatter, and lets an all-to-all
match the crossing stage of an allreduce whose side is still waiting to reduce, until the deadline. Hence the roll call,
a barrier under the real call's name. It costs a barrier or two a call, and the exchange lists 2n counts. Whoever needs a
fast intercommunicator should start there.

The audit showed that a broadcast's root could succeed while the other side failed for naming another root: only the
receiver of a block checks it. A second barrier now ends each such call. That error still named no culprit, so a
rooted call's first stage now gathers what each member takes the root and the size to be.

## Later stages are queued at once

Starting a stage when the one before ends would give it a number that depends on what the program has started since, which
differs from rank to rank. So all are numbered at once and held. A held stage also counts as a stalled call, which gets
the whole group watched while a member is busy on its side.

A public "one action after another" was written too, and removed: only intercommunicators used it.

## Making a group without its parent

Frames for an unknown group are dropped unless some group is expected, which is what bounds stale ones. So every member
must be in the call before any founds the group: up a tree and down again, by messages on the parent.

The name could be a hash of members, tag and a count of such calls, but the counts would be a table that grows with every
tag. The root coins it instead, from its process number and one counter. `MPI_Intercomm_create` names its group likewise.
Measured on 3 ranks, on a busy machine: after 5,000 communicators, 100,000 more of five kinds added 168 to 180 KiB to each
process's resident memory.

In a tree, a member that is still computing would hide a failed child. So a stalled muster watches the whole parent, as a
receive from any rank does.

## Giving back a send's buffer

When a group closes, an exchange must end, but its peer may never post the receive. Failing the send as a broken channel
does would end the program's own messages to a live peer. Dropping it would leave a receive that had matched waiting for
ever. So the data is copied and the message stays, until it is received or the group is freed.

## Evidence

Simulated, in `crates/sim/tests/sim/create/under_faults.rs`: 200 kills or stops at random moments while groups are mustered, and 200
while two groups join and cross. Every survivor had its error within 10 s.

The test on real processes found one fault. A send to `MPI_PROC_NULL` on a revoked communicator had the class of the
failure that came before the revocation, since a group keeps its first cause. That send now says `MPIX_ERR_REVOKED`,
and [so do all other calls](absences.md).
