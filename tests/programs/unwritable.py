"""Puts a file in the place of the checkpoints' folder, and says what each wait gives."""

import os
import shutil
from pathlib import Path

import shoal_checkpoint


def model() -> None:
    field, folder = bytearray(8), Path(os.environ["SHOAL_CHECKPOINT_DIR"])
    shoal_checkpoint.protect(field=field)
    print(shoal_checkpoint.wait())
    shutil.rmtree(folder)
    folder.touch()
    shoal_checkpoint.commit()
    print(shoal_checkpoint.wait())


shoal_checkpoint.run_resilient(model)
