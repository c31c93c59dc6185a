# A repeated set-up lost symbolic links, and left hard ones behind

**Found by** a model that wrote none of the code, as three leads. Each showed at its first staging, with status 0.

| What happened | In ddb33aa3 | Cause |
|---|---|---|
| The steps made `plots/kept -> ../series`. After a crash, the set-up's `rm -rf plots` took it for good | The same | The store takes only regular files |
| A resumed set-up's `ln -f series alias` left `alias` with the header alone | Right | It linked the new file, which the first protect drops |
| A set-up's `: > notes` erased what the steps' commands had appended | The same | No list has the file, and it is emptied in place |

**Fix.** A checkpoint lists the symbolic links that the steps have made, with their targets. A pass's first commit makes the missing ones again, if they lead anywhere. A first version did so at the first protect, where a model that then links its step's forcing would have met the old link. That was less code than to teach the store, whose every test follows links.
A fix for the second gave the kept file the other names of the set-up's new one. It [lost data](recovery-overwrites-a-snapshot-through-its-hard-link.md), and was undone. Its test is now expected to fail.

**Test.** `so_are_the_symbolic_links_that_the_steps_have_made_and_kept` in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** A commit reads each listed link, to forget those that a command has removed. The list is a new field at the end of the manifest, which older checkpoints lack. A link that the user removes between two jobs comes back.

**Still open.** [The second](../../tests/known/set_ups_hard_link_is_left_behind), and [the third](../../tests/known/command_empties_what_only_commands_write). To move every new file of the folder away would take other jobs' files too, and to copy them has no bound. A symbolic link that a command makes is on no list either.
