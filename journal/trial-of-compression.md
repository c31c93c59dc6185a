# A trial of compression and huge pages

A model that wrote none of that code tried [compression](compression.md) and [huge pages](huge-pages.md) as a user would, on real processes of a release build. It found no fault.

| Tried | How |
|---|---|
| 675 calls between emulated nodes, with every byte checked | All-to-alls, in place too, broadcasts, allgathers, sums, strided and truncated receives, puts and gets. From 4 to 512 KiB, of odd lengths and at odd addresses |
| Awkward data | Zeroes, land in stripes, NaNs and negative zeroes, noise that ends in zeroes, and doubles that do not start on a word |
| A pending send whose buffer is changed | No receive succeeded with the changed data |
| Poor links | 2% loss, damaged frames, resets, and 200 Mbit/s |
| Transposes long enough for pages to move | From memory that is private, read-only, or a shared or private mapping of a file, and beside `fork` |

The older tests now run with `SHOAL_COMPRESSION=off`, so that they still fill their links. The default is on, and of the tests of real processes only the four on compression use it. [That has changed since](trial-of-the-defaults.md#why-the-tests-turned-compression-off).

**Not tried:** libfabric, a processor without AVX-512, killed ranks, and a limit on memory while pages move.
