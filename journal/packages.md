# Packages

A site had to have Rust to try Shoal. The wheel and the Debian package both hold the tree that `make install` makes, so there is one list of files.
The options here were argued, and not built twice.

| Question | Chosen | Rejected |
|---|---|---|
| What builds the wheel | Hatchling, with a hook that runs `make`. A git URL then works with pip too | maturin, which knows Cargo's outputs but not the headers, wrappers and Fortran modules |
| Where the wheel's files go | The top of the environment, as with MPICH's wheel. CMake and mpi4py find them there | A Python package with entry points, which would start Python for every compilation |
| The wheel's tag | What auditwheel finds in the binaries | A tag by hand, which nothing would check |
| Where the Debian package's files go | `/usr/lib/shoal`, with a module file | Debian's alternatives for `mpicc`. They would also change what Debian's own HDF5 and FFTW, which are built for Open MPI, get linked with |
| mpi4py | Built from source by one command | A dependency of the wheel. pip would take mpi4py's own wheel, which has no module for the standard ABI |

## A wheel has no symbolic links

The tree has about twenty. Those that only the linker follows became linker scripts, and `mpiexec` and `mpirun` became two lines of bash.
The loader needs a real file in `lib/shoal`, so the wheel has the library twice.

That would have cost a promise in silence. Under Hydra or Slurm the library starts `../bin/shoal` to confirm a node's death, and from `lib/shoal`
there is no such file. A node whose ranks all crashed would then only have been silent. The library now knows both places, and the packages' test looks for that process.

## Linking with glibc 2.28

Built on Debian 12, both packages needed glibc 2.34, because the linker picks each function's newest version.

| Way | Verdict |
|---|---|
| A manylinux container | It needs a container runtime |
| `cargo zigbuild` | Not tried. It links LLVM's unwinder in place of libgcc's, and the library must walk the program's stack and see its exceptions |
| conda-forge's sysroot, under the system's `cc` | Chosen. py-rattler fetches it, so nobody needs conda |

Two things failed first. The linker checked the system's `libgcc_s`, which needs glibc 2.35. And `dh_shlibdeps` still asked for 2.34, so the Debian package names its dependencies itself.
auditwheel now fails the build if anything needs more than 2.28, and the packages' test runs the launcher and the model under that version's own loader. Neither has been run on RHEL 8 itself.

## What a site asked for

| Aim | Outcome |
|---|---|
| One job under `srun` with PMIx and PMI-2, `mpiexec` in `sbatch`, Open MPI's `mpirun` and Hydra | Holds |
| OpenMP ranks as fast as under Open MPI | [Holds](binding.md), with medians of 0.56 s against 0.55. Without hwloc they take four times as long |
| Each common mistake runs right, or names its rank and line | [Three endings](call-sites.md#crashes-exits-and-unfinished-work) name only the rank, and a message of the wrong type is not noticed |
| Call sites cost under 2% | No code of theirs runs in a call. Timing could not resolve 2%, since runs differ by up to 12% |
| The model runs from each package and from a git URL, and the packages on glibc 2.28 | Holds |
