# A late keeper does no harm

**The problem.** A keeper that takes over after the program has begun runs that part twice, and [once more on each spare](bugs/late-keeper-repeats-the-set-up.md). All of this is reasoned, and only the chosen ways were built.

| Option | Why it lost, or won |
|---|---|
| A keeper before `main` for every program that names the loop | One that may also shrink needs the job's spares and its own memory. Chosen for those that only agree |
| The launcher preloads the library into Python | Only mpi4py knows whether it wants the standard ABI or MPICH's, and the wrong one would come first among the symbols. Chosen for `--restarts`, where the model needs no preloading |
| The late keeper looks back at what its process has done | It sees open files, but no `rename`, and no file that is closed |
| Watch the second run, and end it before its first change | Chosen. The first run has done what any run does once, so nothing is lost. It also makes no checkpoint, so no spare or later job meets the case |

A command counts as a change, since nothing says what it does. New folders, files that the program makes under unused names, and Python's compiled modules do not.
A pipe gets a tripwire until the model has come as far as its keeper had. A file is put back, unless the library was loaded late and finds it moved.

**What is left.** A change that only a later run makes, such as moving the series aside if it exists, is not seen in the second run, and a spare makes it before it has a keeper.
A script that goes to its own folder by a relative name, under another launcher, fails with Python's error, which does not name the cure.
