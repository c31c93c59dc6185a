# A freed communicator was forgotten while others still needed it

Cases: `sent_message_refused_after_many_frees`, `forgotten_communicator_fails_a_slower_member`, `cancel_fails_after_receiver_finalizes`,
`cancel_fails_once_the_receiver_forgot_the_group`, `freed_group_hangs_on_broken_link`, `agree_hangs_once_others_forgot_comm`, `agree_hangs_on_half_made_comm`.

**How it showed.** After 64 or 4,160 more frees, a message that had been sent was refused, a slower member's collective failed, a cancelled send
failed, and a receive behind a broken link hung. An agreement hung on a member that lacked the communicator and was making another.

**Cause.** Right answers needed a record of the freed group, and records were kept by count. Without one, a process said "no such group" by way of the agents.
That overtook its frames, and was taken for "never took part". While it was making any group, it said nothing about all unknown ones.

**Fix.** No answer needs a record now ([the design](../../docs/design/failures.md#communicators)). Keeping records until all members
have freed would have cost every free a round of messages, and memory without a bound beside a member that never frees.

- A group's name shows the call that makes it, so a process knows which names it may yet get.
- What comes by the agents only has the asker ask again by the channel, where the answer follows the data.
- A collective fails only on proof that the member did not take part ([desertion.rs](../../crates/engine/src/comm/departure.rs)).
- A send that is being cancelled ends as cancelled when its receiver is seen to have left. One that the program still holds on a freed communicator is no longer failed unasked, since it may yet be cancelled.
- A sender whose channel is stuck with frames of no known group tells the receiver by way of the agents. That also covers a stuck answer, which hung with no frees at all.

**Test.** crates/sim/tests/sim/create/forgotten_groups.rs, and `an_agreement_does_not_wait_for_a_member_that_is_making_another_group` in recoveries.rs.
We also ran 6,000 random collectives, half with deserters and half with delays, with both tables cut to nothing. That found a false error in the first version
of the fix: a call was taken to wait for a rank whose frame it already had. It has its own test now.
With the tables cut, 108,000 fresh seeds of the soak then passed.

**Cost.** Two new answers on the channel, one new topic of inquiry, and other names for groups. Nothing is sent unless a call has stalled.
A collective that a buried or forgotten member never entered fails about a beat later for each step of the trail. Speed was not measured.
One doubt is left: a process that is in `MPI_Comm_create_group` cannot tell that call's group from a forgotten one with the same parent, members and tag, and answers for that one when the call ends.

**Attacked.** A second reader looked for a false "has freed" and for two groups with one name, and found neither. Real processes in four layouts made, used and freed
31,000 communicators in ten ways, while one rank after another was stopped for 0.9 s. They exchanged and cancelled messages, and ran plain and persistent collectives.
A message that had been claimed could be received after its communicator was freed.
The change to the audit's `survivors_go_on` was right that a rank which never got a communicator cannot shrink it. It also left such ranks out of the majority, which excused too much. They count again.
