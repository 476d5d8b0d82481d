# A sequencer did not mend a damaged batch file

A model found it by reading, and another showed it on loopback.

**How it showed.** Until the batch was final, the replica answered no look-up of its notes, and as leader left their resends unknown. The builder inside it waited, and a snapshot that held the file could not be sent.
No answer was wrong, as the file is authenticated. But the copies only grew fewer, and the log is cut long before a batch is final.

**Cause.** Nothing fetched the file from another replica.

**Fix.** Every read of a batch goes through one reader. If the file is damaged or missing, that asks all the other replicas, takes the first answer, and writes a new file. A replica answers only once it has caught up, and only a caller of the same rebuild,
so the number names the same batch. The mended file has a new nonce and so a new hash. It therefore takes the old one's place by a rename, and a snapshot is taken. For a final batch that no replica has, a look-up turns to the builders and the ledger.

Damage that nobody reads would still have kept a snapshot from being sent. So a replica also reads its unsettled batches in turn, twelve in each block time.

**Test.** `a_replica_takes_a_batch_whose_file_is_damaged_from_another` stops the prover, and then overwrites or deletes each replica's file in turn. It checks each mended file, each replica's answer, a wiped replica's catching up, and settlement.
The test that it replaces was expected to fail, and had to win a race with settlement to do so.

**Cost.** Under 2 MB/s of reads at the default block time.

A group's only sequencer [keeps a spare](lone_sequencer_mends_batch.md).

| Not chosen | Why |
|---|---|
| Copy the other replica's file as it is | It may be under a data key that this replica has yet to be given, and its hash is another anyway |
| Mend the file in place | The snapshot links it, and would no longer match its own hash |
| Use the builders' feed | It would mend on the other side too, so two replicas with one batch damaged would wait for each other |
| Treat it as a damaged disk, and take a whole snapshot | That costs hours on an old chain, for one file that lives for minutes |
