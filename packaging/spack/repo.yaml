repo:
  namespace: shoal
