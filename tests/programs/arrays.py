"""Treats a protected array in the way that the argument names, and commits."""

import sys

import numpy as np
import shoal_checkpoint  # type: ignore[import-not-found]


def model() -> None:
    field = np.zeros((3, 4))
    shoal_checkpoint.protect(field=field[1:])
    if sys.argv[1] == "rebound":
        field = field + 1
    else:
        field = {"moved": np.array, "transposed": np.asfortranarray, "masked": np.ma.array}[sys.argv[1]](field)  # type: ignore[operator]
        shoal_checkpoint.protect(field=None)
        shoal_checkpoint.protect(field=field[:])
    shoal_checkpoint.commit()


shoal_checkpoint.run_resilient(model)
