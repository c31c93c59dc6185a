# Seeded set-ups, compared with a plain run

## The problem

Trials had found 46 ways for a recovery to harm a model's files. Each was one program with one fault, so mending them said little of the next.

## The test

[tests/set_ups](../tests/set_ups/differ.py) draws a model from a seed: up to 14 files, each with a language or library, a way to begin, a rank and a moment, and perhaps an older run's files.
It draws up to three faults too. They strike a model, a keeper, the job or every process, in a step, in a repeated set-up, or at a call on the store, where they can also pause the caller.

The reference is the same source built without the loop, so a mistake that both passes share shows too. Names, modes, counts of links and contents must be equal. Files that the model never touches must keep their inodes and times, and no store may be left.
A *chain* stops after step 20 and resumes with other inputs, which the plain run takes up at that step.

Two things are allowed. A fault before a job has come to the loop ends that job, and the next must then finish the run. And a line that the model's function appends in its set-up comes once for each pass, so the seeds append only before the loop.

## What it found

In the first 224 seeds of the finished design, all mended since:

| Faults | What happened |
|---|---|
| One, before the first commit | An older file that the set-up had emptied came back as a new inode, readable by all |
| Three, with no checkpoint | A repeated `mv` overwrote the older run's file |
| Three, with no checkpoint | An exclusive `fopen` found its file there |
| A keeper, as a job resumed | A signpost stayed for good |

## Planted bugs

[The patch](planted-in-set-ups.patch) has nine, chosen by a variable. With up to four files a seed, as first drawn, CI's seeds missed three: NetCDF's descriptor moved, a direct unit's length forgotten, and a first set-up's place ignored.
A seed costs its jobs and not its files, so each now has up to 14, and NetCDF's records fill more than a page.
