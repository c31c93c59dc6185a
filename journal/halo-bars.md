# Halos against their targets
