# Reduction kernels

**The problem.** A reduction must give the same bits everywhere (canonical NaN, -0 below +0, the caller's
rounding mode ignored), and the main job runs one on 8 bytes in a call that lasts a microsecond or two.

All figures are measured on one core of a 32-core x86-64 virtual machine that was lightly loaded: the best of
seven runs, through `Operator`, with the bounds checks and the mode guard included.

| Doubles | Combine 8 B | Fold 24 rows of 8 B | Combine 8 KiB in place |
|---|---|---|---|
| SUM | 6 to 7 ns | 22 ns | 49 GB/s |
| MIN, by NaN tests and a total order | 10 ns | 93 ns | 15 GB/s |
| MIN, both ways round (kept) | 6 ns | 26 ns | 35 GB/s |

- **MIN.** The first version spelled the promise out. The one kept takes the processor's minimum of (a, b) and of
  (b, a) and ORs the bits. The two differ only for zeros and NaNs, where the union is -0 or a NaN.
- **In-place operands.** Each 128 bytes are computed into a local array and then stored, so the compiler needs no
  proof that the output is apart from the inputs. AVX2 is chosen at run time. AVX-512 was not tried.
- **Folds** of up to four elements walk the tree in registers. Longer ones go by 2 KiB blocks with one temporary
  for each level. The right subtree is folded into the output last, which is why the output may be any row.
- **The floating-point mode** is read before and after, and written only if it differs.

**Weak.** `long double` switches the x87 mode for each operation and was not timed. It exists on x86-64 only.
The aarch64 mode guard has run only [under QEMU](bugs/suspicions-exits.md).
