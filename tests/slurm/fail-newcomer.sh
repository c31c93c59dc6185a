#!/bin/sh
# Runs a program, and then fails if that had joined a running job.
"$@" && [ "${SHOAL_JOIN:-}" != on ]
