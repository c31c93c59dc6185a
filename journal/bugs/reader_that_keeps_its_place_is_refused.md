# A model that keeps its own records is refused

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A model reads each record once, from a stream from before the loop, and keeps it. It was right in the first release, and now fails at its first fault.

**Cause.** [Parking](recovery-rewinds-a-stream.md) refuses every pass that reads on.

**Fix.** None. This model needs the place of the fault, and one that keeps nothing would be wrong there. They differ only in whether they read while the lost steps are repeated. So the stream would have to be put back just when the new pass reaches the call that failed.
Putting it back at a commit is too late. Counting calls since the last restore is too early, by as many calls as the pass needs to set itself up, and then gives the other model wrong records in silence. Neither was built, since an error is better than a wrong success.

**Test.** [The case](../../tests/known/reader_that_keeps_its_place_is_refused) is expected to fail. Such a model must note its place with `ftell`, and seek there in each pass.
