# `| head` fails a finalized program that checks its output, and never stops an endless one

**Found by** a model that wrote none of the code, testing [the fix for a lost result](excused_sigpipe_loses_the_result_file.md), which causes it. It is open, and [its test](../../tests/known/head_fails_or_hangs_a_finalized_program) is expected to fail.

**Why it stays.** Nothing shows whether a program that prints has yet to write its result. To end it with status 0 lost that result without a word, which is worse.
