# The mend of `a(::10)` refused an array that `pack` had allocated

**Found by** a model that wrote none of the code, as a lead. It was a regression, never released.

**How it showed.** Under `-g -fcheck=all`, an allreduce of a local `x = pack(...)` ended the job, in a file with C descriptors. ddb33aa3 ran it.

**Cause.** [The stub's own check](stub-overwrites-real-strides.md) took what had lain on the stack for the stride of a section. The two are the same numbers.

**What failed.** `-ftrivial-auto-var-init=zero` would clear the descriptor. gfortran 12 takes the flag, and generates the same code.

**Fix.** In a file whose generated code has such an assignment, the stub believes the plug-in, as it did in ddb33aa3. Every other file keeps the check.

**Test.** `with_c_descriptors_so_it_is_whatever_lay_there` in [fortran.rs](../../tests/suite/interface/fortran.rs).

**Cost.** In those files, a new misjudgement of the plug-in would again go unseen. The three that are known are mended, and `drawn_sections_arrive_as_the_compiler_copies_them` looks for more.
