# A batch that was given up could break later receipts

Reasoned by a model that reviewed posting with no sequencer, and shown on real processes by another.

**How it showed.** A builder was cut off with a proven batch, and all sequencers went back to a backup. They gave a receipt under that batch's number. The builder reached the ledger again and settled its batch.

**Cause.** An endorsement never ends. So whoever holds a lost batch can settle it: a builder, a sequencer that runs on across `trust_disk`, the ledger's pool, or a stranger who kept its pieces.
The sequencers went only by the nodes that they could hear.

**Fix.** A lost batch has a height from before the loss, and the ledger takes no batch that is lower than the last. So the sequencers settle one empty batch with a later height, a *fence*, and decide
nothing until it is final. If the lost batch wins that race, they are behind the ledger and have promised nothing. No rule of the ledger changes.

They make one after a rebuild, after `trust_disk`, and at a start if the log is ten minutes old or another batch shows itself. A younger backup looks like a power cut, so the log also lists the separate builders. After a start of
the whole group each must show what it holds, and one that stays silent for three blocks is fenced off and forgotten. Builders drop what is behind a fence, and take none of it from a sequencer.

**Tests.** `crates/sequencer/src/core/tests/fencing.rs`, and `tests/repro/cut_off_builder_overtakes.py`.

**Cost.** One proof and about six blocks more for a rebuild, and about ten for `trust_disk` or a start with a builder missing or after a ten-minute outage. After any but the missing builder, a resend that spends only earlier notes is refused. There is a new cause of refusal, `Fencing`.

**Not chosen.** A parent root in the endorsement does not help, as the lost batch and the new one have the same parent. A fence after every start would add a minute to each power cut.

## A builder that the backup does not know

A backup that is under ten minutes old gets no fence if [no witness](young_backup_lacks_receipt.md) knows of more. A builder that joined after it is not awaited. It could then break the new receipts in two ways.

- **It went on posting while no sequencer answered.** It now does so only once the ledger has a piece of a batch from after it joined, or of every batch that it has heard of. Either shows the restored sequencers their loss, and they make a fence.
  A poster sends a batch's data as soon as it has that, so this holds back only a builder that has got nothing through since it started.
  The first fix left such a builder its lease of 3 s, and the posts that it had begun, which are tried for 30 s. Its unit tests passed, and the script then broke a receipt. It now stops both as soon as no sequencer answers.
- **It came back, and was chosen to post because it had built the most.** The sequencers also stopped sealing when they heard of its batches. Now a log that has given later receipts goes on sealing, and neither chooses that builder nor names it as a source of batches.
  Trading stays shut until one of the later batches is final, which makes the lost ones void. A builder is chosen only after the core has compared it with the log, which takes one more report at its start.

The tests are `tests/repro/new_builder_overtakes.py`, `a_new_builder_posts_alone_only_once_the_ledger_would_expose_a_backup_that_lacks_it` and `a_cut_off_builder_that_is_newer_than_a_backup_breaks_no_later_receipt`.

A list of builders beside the genesis file was not chosen, as a backup of a whole machine takes that back too.

**What remains.** The first of those two rules had gaps, and [was replaced](stranded_builder_posts_again.md). Chains that lack the fourth rules have no empty batch, and so [wait for their upgrade](old_rules_ignore_lost_receipt.md).
