# The rerun of a killed `cancel --all` listed no orders

A test found it while the desk was being wired in, so no release had it. The orders were cancelled, but their owner was never told which.

**Cause.** A sweep listed the orders that were open when it began, and saved nothing before its outcome. Without a request id, the rerun did not look for that outcome either.

**Fix.** A sweep saves the ids that it sets out to end. The rerun finishes the first run under its claim's name, then sweeps again, and lists both.

**Test.** `kills::a_cancelled_order_is_off_the_book`.

**Not done.** A cancel never waits for the disk. If it dies before that record is written, and another command then learns of the ends, the rerun still omits them.
