# Python's commit overlooked a dropped array that came from `bcast`

Found by a model that wrote none of the code, testing the clients.

**How it showed.** After `level = level + 1` and a crash, the model ended on 4 for 10, with status 0.

**Cause.** The check counted references only to NumPy arrays that own their data. An unpickled one lies on a `bytearray`.

**Fix.** A `bytearray` and an `array.array` count as owners too. Memory of other kinds, such as a mapping or a window, may be in use with no reference, and is not checked.

**Test.** `rebound received` of [arrays.py](../../tests/programs/arrays.py).
