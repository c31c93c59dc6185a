# shellcheck shell=sh
PATH=$(printf %s "$PATH" | tr : '\n' | grep -vxF "$CONDA_PREFIX/opt/shoal/bin" | paste -sd :)
PYTHONPATH=$(printf %s "${PYTHONPATH-}" | tr : '\n' | grep -vxF "$CONDA_PREFIX/opt/shoal/lib/python" | paste -sd :)
[ -n "$PYTHONPATH" ] || unset PYTHONPATH
