# `shoal status` judged lost packets too soon

Found by repeating `test_status_names_the_host_whose_link_loses_packets` at loads of 100 to 460, after it had once said `SLOW LINK`.

**How it showed.** Two runs of 25 said `RUNNING`. With that mended, one of 25 blamed a single partner of the lossy host.

**Cause** (read). A job that waits for cores loses under six packets in a look. And each sample names only the latest loss's node, so three can agree by chance.

**Fix.** In either case the look goes on, for up to nine samples.

**Test.** That one, and `a_look_goes_on_for_a_while_if_losses_are_few_or_all_with_one_partner`, whose function is new.

**Cost.** Such a look takes up to 2 s longer.

**Not reproduced.** `SLOW LINK` came in none of those 50 runs. A rate can rest on one long train to each partner, so three preemptions could give it.
