# shellcheck shell=sh
export PATH="$CONDA_PREFIX/opt/shoal/bin:$PATH"
export PYTHONPATH="$CONDA_PREFIX/opt/shoal/lib/python${PYTHONPATH:+:$PYTHONPATH}"
