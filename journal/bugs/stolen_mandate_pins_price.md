# A stolen mandate could pin its quote's price

A model found this.

**How it showed.** A thief set the quote with the greatest revision and no end. No later setting could follow that, and the owner's bot was told only that the exchange did not answer.
The file was also good for ever, for any order with the same id.

**Fix.** An exchange takes a delegate's setting only if its revision, read as a time, is at most two seconds ahead of the log's clock, and if it lapses as soon as a guard would.
A delegate that hears of a revision which it never sent says so, and goes past it with its next renewal. The owner signs the mandate's end too.

**Tests.** Both tests of `crates/cli/tests/cluster/mandates.rs`.

**What remains.** The exchange cannot tell the thief from the bot, so a thief that keeps sending keeps changing the price until the owner cancels the mandate.
