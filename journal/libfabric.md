# RDMA through libfabric
