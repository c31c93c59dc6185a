# Suspicions about strangers

| Suspicion | Outcome |
|---|---|
| A stranger on a silent node's UDP port learns the tag, and can then flood every agent | Fixed. Half of the tag now differs for each receiving node, and the filter wants both halves. `the_tag_of_another_node_does_not_pass` holds it. It costs one more HMAC for each control packet |
| 4,097 idle connections, while a rank holds the lock, read as a broken link | Reproduced with a shorter queue, and fixed with [the floods](floods.md) |
| A machine that is evicted from the rendezvous after the proofs does not try again | Reproduced, and now it does: `a_machine_whose_call_to_its_parent_is_cut_off_after_the_proofs_calls_again` fails without the retry |
| The job's secret is in the launcher's store in clear | Dismissed for `shoal run`, whose store is reached only by inherited sockets and encrypted links. Under another launcher that store is the only thing that ranks share, so there is no key to hide it with. Whoever can talk to it can also end the job |
| A recorded hello lets its recorder speak for the dialler, and a dead process's port is sent frames | [Fixed](frames-before-the-handshake.md) |
| A replayed question of `shoal status` is answered | Dismissed. A question is sealed for one node, and only the job's user or somebody on the path sees one for a node that lives. Both are out of scope |
| Start-up has no forward secrecy | Dismissed. It matters only to somebody who has recorded the network, and who could read the ranks' traffic anyway |
| A channel that waits for room in the table has its clock stopped | It could hang, and [has been mended](waiting-for-room.md) |
