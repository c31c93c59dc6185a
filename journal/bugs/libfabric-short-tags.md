# No receive would have been accepted by the `cxi` provider

Found as a lead by a model that wrote none of the code, reading libfabric's source.

**How it showed.** With a shim that refuses what `cxi` does, the check at start-up waited 10 s, and the job fell back to TCP.

**Cause.** A receive ignored all the high bits of a tag. That provider has fewer than 64, and returns `FI_EINVAL` for the others.

**Fix.** A receive ignores only the bits that the provider's `mem_tag_format` gives it.

**Test.** `no_receive_names_bits_that_the_providers_tags_lack` failed before. The real provider has still not been run.
