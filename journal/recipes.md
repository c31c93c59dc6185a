# The recipes for conda and Spack

Both had been written without being run.

## conda

`make conda` built the package with rattler-build, gfortran 16.2 and Rust 1.96, in 18 minutes of processor time. It has 18 MB, and the recipe's own tests passed.
In a fresh environment, C programs and `shoal mpich` worked. `use mpi_f08` did not: the modules are in gfortran 16's format, which the system's gfortran 12 cannot read. With conda-forge's `gfortran` it worked.

| Way | Verdict |
|---|---|
| Depend on `gfortran` | A user of Python would get a whole compiler |
| Have `mpifort` treat an older gfortran as [another compiler](other-compilers.md) | That file would silently lose the plug-in's checks, which gfortran needs |
| Name `gfortran` in the manual's command | Chosen |

## Spack

Spack 1.3, a development version, could not load the recipe: `spack.package` no longer has `MakefilePackage`. It now has the layout and imports of the package API 2.0, and asks its compilers' packages for their paths.
`spack audit packages shoal` passes, and `spack spec shoal` gives a build with the machine's GCC and Rust. `osu-micro-benchmarks ^shoal` takes it as its `mpi`, and the recipe then gives the right targets, variables and `mpicc`.

`spack install` was not run. It first downloads Spack's compiler wrapper, and this machine has no internet. Spack 0.x cannot read the new layout.
