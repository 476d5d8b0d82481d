# A busy wallet's memory has no bound

**Found by.** A model, under load. `history` took 1.4 GB for 1.1 million rows.

**Cause.** `history` gathers every row before it prints one, and each command replays every unsettled receipt.

**Open.** No fix was built, and there is no test. Nothing is lost or shown wrongly.
