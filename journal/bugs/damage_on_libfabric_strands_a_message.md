# On libfabric, a job stayed stuck after damage and loss had ended

Found by a model that wrote none of the code, testing libfabric. 8e622f71 has it too.

**How it showed.** 13 ranks ran on `tcp;ofi_rxm` while packets were lost and damaged for 10 s. About 1 job in 10 then waited for minutes, with no error.

**Cause.** In two stuck jobs that were traced, all of a stream's bytes had arrived, and its reader acknowledged nothing. After damage, the provider completes receives that hold a stream's earlier position, several times in most jobs.
Such a message was read as new. If it began a long record, the reader waited for the rest, and took each probe for 64 more bytes of it. So every receipt showed progress.

**Fix.** A message for a position that the stream has passed ends the stream, and the channel connects again.

**Test.** `a_message_that_the_provider_repeats_strands_no_other` hung in 3 runs of 3 before. Under the real damage, 3 jobs of about 45 hung before, and none of 90 after.
One of the 90 ended with [SIGSEGV](damaged-header-crashes-the-provider.md). `make trials` runs [that damage](../../tests/trials/damage_on_libfabric_strands_a_message/run).

**Cost.** One comparison for each message.
