# Python's exact sum added masked cells

Cases: `exact_sum_adds_masked_cells`.

**Found by** a model that wrote none of the code, testing Python.

**How it showed.** A field with masked land summed to 2.99e37 for 21.

**Cause.** A masked array's buffer is its data without the mask.

**Fix.** It sums the array's `compressed()`, as the array's own `sum` would.

**Test.** `python_may_give_it_any_array_of_doubles`.

**Cost.** A copy of such an array.
