# One pool of buffers for a node
