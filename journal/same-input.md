# A pass gets the first one's input, or fails

**The problem.** [Settings](bugs/pass-reads-other-settings.md) and [standard input](bugs/resume-reads-its-input-again.md) could differ between passes, unseen. All of this is reasoned, and only the chosen ways were built.

## Files that the set-up reads

| Option | Why it lost, or won |
|---|---|
| Give later passes a kept copy | The job would go on. But a spare reads its settings before it can be sent any, so it needs a further pass, and large files still need a refusal |
| Compare inode, size and time | A spare may have a copy on its own disk, and an editor may save the same text |
| Compare the size and the first MiB, and for a longer file its time too, but not on a spare | Chosen |

Files that the job has written are left out, and so are those of the system and of Python's packages. A file that was absent at first is not noticed when it appears, since models use such files as marks.

## The place in standard input

| Option | Why it lost, or won |
|---|---|
| Put a resumed job at the saved place | A model that skips its old records, as the rules ask, would skip twice |
| Refuse any read by a resumed job's steps | It refuses that model too, and a job that is given only the rest |
| Refuse if the input begins as before, and the steps have read but have not passed the saved place by a commit | Chosen |

It misses a resumed job that reads more in its first interval than all earlier ones had, and [a short file that a Python script iterates over](../tests/known/resumed_script_iterates_over_its_input_again). Those break the rule to set each file's position, and a record of steps would show them.

## A set-up's own truncation passed for an input

`a_series_has_one_header_after_a_fault_before_the_first_commit` failed once in a full run: the series, which each rank opens for update and empties, was said to have changed since the job began. By the code, a file's time moves in ticks, and so can predate a process that has just written it. A file that is opened for writing now also counts as written if it is empty, or its length has changed.
