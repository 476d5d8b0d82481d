# Sequencers on a young backup took trades though they had lost receipts

Seen by a model on real processes. The ways in which a lost batch could then settle were reasoned by the model that added [fences](cut_off_builder_overtakes.md).

**How it showed.** All sequencers went back to a backup that lacked only receipts that no batch had settled. The status said "Taking trades", and the latest data was of no use once another batch had settled.
If the lost batch waited in the ledger's pool, or with a cut-off builder that the backup did not know, it could settle later and break the new receipts too.

**Cause.** A backup looks like a power cut, and the sequencers asked only the ledger's blocks and the builders.

**Fix.** Two more witnesses are heard.

- Each gateway keeps the latest receipt that it has passed on, and shows it whenever it calls a sequencer. The receipt is signed, so the gateway need not be trusted. A log that has not reached its place decides nothing,
  until it is started on its latest data or the operator gives the receipt up with `cluster rebuild` or `trust_disk`. If the ledger lacks nothing, that rebuild is only a fence.
- The ledger's status counts the batches of which it has a piece, in its pool or staged. Sequencers that start with fewer sealed batches settle a fence first. A builder posts a batch's data before its proof, so this also covers most cut-off builders.

**Tests.** `a_log_that_lacks_a_gateways_receipt_decides_nothing_until_that_is_given_up`, `a_batch_of_which_the_ledger_has_a_piece_at_a_start_is_fenced_off_unless_it_is_the_logs_own`,
`the_status_counts_the_batches_of_pieces_that_wait_or_are_staged` and `tests/repro/young_backup_lacks_receipt.py`.

**Cost.** A gateway decodes one receipt in each message of answers. Pieces that a lost history left behind cost a fence at each start of the whole group, until the chain has passed their numbers.

**What remains.** If every gateway that [heard of](slow_gateway_misses_backup.md) a lost receipt has [lost its file](restarted_gateway_misses_backup.md) too, no node may know of it. That past and a power cut leave the same disks and memories, so no rule can tell them apart.
A cut-off builder that joined after the backup [does not post](cut_off_builder_overtakes.md#a-builder-that-the-backup-does-not-know) the lost batch. `a_young_backup_is_noticed_though_no_other_node_remembers_what_it_lacks` is expected to fail.

| Not chosen | Why |
|---|---|
| A fence after every start of the whole group | It adds two minutes to each power cut, and the outage that receipts can bear is three |
| A mark that a copy of the directory cannot keep, as an exchange has | A snapshot keeps it, and a cluster that is moved whole would be refused |
| Gateways store the receipt | They would sync each one, or still miss the last. That was a wrong guess, and they [now do](restarted_gateway_misses_backup.md) |
