! For the preprocessor. It brings in the module that BINDING names, or else mpif.h.
#ifdef BINDING
  use BINDING
  implicit none
#else
  implicit none
  include 'mpif.h'
#endif
#ifdef TYPED
#define HANDLE(name) type(name)
#else
#define HANDLE(name) integer
#endif
