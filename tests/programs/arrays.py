"""Treats a protected array in the way that the argument names, and commits."""

import pickle
import sys

import numpy as np
import shoal_checkpoint


def model() -> None:
    field, series = np.zeros((3, 4)), np.zeros(0)
    if "received" in sys.argv:
        field = pickle.loads(pickle.dumps(field, protocol=5))
    if "unpacked" in sys.argv:
        shoal_checkpoint.protect(**{"field": field[1:], "series": series, "nothing": np.empty(0)})
    else:
        shoal_checkpoint.protect(field=field[1:], series=series, nothing=np.empty(0), no_part=np.zeros(3)[:0])
    if "at_once" not in sys.argv:
        shoal_checkpoint.commit()
    if sys.argv[1] == "rebound":
        field = field + 1
    elif sys.argv[1] == "grown":
        series = np.append(series, 1)
    else:
        field = np.asfortranarray(field) if sys.argv[1] == "transposed" else field.copy()
        shoal_checkpoint.protect(field=None)
        shoal_checkpoint.protect(field=np.ma.array(field) if sys.argv[1] == "masked" else field[:])
    shoal_checkpoint.commit()


shoal_checkpoint.run_resilient(model)
