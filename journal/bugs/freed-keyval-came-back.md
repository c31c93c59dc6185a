# A new key found the attribute of a freed one

**How it showed.** A program set an attribute and freed its key, which MPI allows. The 16,744,959th key that it made after that had the same number, and `MPI_Comm_get_attr` gave it the old value.

**Cause.** Freeing a key gave its number back at once, though attributes are found by that number.

**Fix.** A key keeps its place in the table until its last attribute has gone.

**Test.** `a_new_key_never_finds_the_attribute_of_a_freed_one` in [attributes_and_handlers.rs](../../tests/suite/interface/attributes_and_handlers.rs). It failed before the fix.

**Cost.** Looking up a key takes the table's lock. Time not measured.

**Attacked.** With real processes, and nothing broke. Three threads made keys, duplicated communicators with their attributes, and freed each key early or from its own delete function.
