# A fence waited for a batch that no trade could fill

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** After `trust-disk`, trades were refused for 19 blocks if the open batch had a receipt.

**Cause.** That batch waited for more trades as usual, and the fence follows it.

**Fix.** A batch from before a fence is sealed with the next block.

**Tests.** The script.
