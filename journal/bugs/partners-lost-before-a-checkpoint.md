# A set-up's files are forgotten if a rank and its partner are lost before any checkpoint

**Open.** Found by the suite: seed 24 of [the differential test](../../tests/set_ups/differ.py).

**How it shows.** The job starts again from the beginning, and the set-up's `fopen(name, "wx")` fails, since the first pass's file is still there. The model aborts. Nothing had been confirmed.
That happened in 12 runs of 40, and in 18 of 60 at 156bb05e. It was not tried on earlier code, where the suite had passed three times or more.

**Cause,** read from the output and the code, and not traced. Only a rank's keeper and its partner's know what its set-up has made. The seed's last fault can strike the partner while that tidies up after the fault before, so before a spare has a copy.

**A mend** would write that list to the store too, which every keeper can read. It has not been tried.

**Test.** [The case](../../tests/known/partners_lost_before_a_checkpoint) runs that seed 30 times, and is expected to fail. The suite runs the other 39 seeds. Nobody else has checked that change.
