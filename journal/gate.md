# The gate: no lease, no instruction
