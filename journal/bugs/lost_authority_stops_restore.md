# `restore --without-keys` cannot bring a cluster back if the lost key is the authority

A model found it.

- **How it showed.** `rotate-key authority`, a backup, and the loss of all machines, with a copy of `keys` from before the rotation. The dry run advises `--without-keys`. With that, the nodes start, no client or node can reach the ledger, and the second run does not return. With the argument `hosts` (new machines), anonymous reads of the ledger work, but the nodes refuse each other and the admin, so `rotate-key authority` fails and nothing trades, though the governor's keys are all there.
- **Cause (by reading).** `folders::prepare` issues every certificate from the old authority, while the backup's `cluster.toml` pins the new one in each URL, and the restored charter admits only the new one (`Trust::admits`). `rotate-key authority` delivers certificates over the admin's connection before it sends its decree, so it cannot get out of that.
- **FAIL lines.**
  - `FAIL: the ledger did not come back: error: the ledger is unavailable: no node could answer (ledger@127.222.246.1:7100: invalid peer certificate: BadSignature); check that a majority of its replicas is running`
  - With `hosts`: ``FAIL: `rotate-key authority` gave 1, and trades stay refused: no sequencer leads``
- **Fix worth trying.** With that option, pin the URLs to the authority that is at hand, and have the governor decree it through the ledger's anonymous port. A ledger of several replicas must then ignore the charter's authority until that decree. At least refuse in the dry run, and print the advice to back up after this rotation too.

**Open.** No fix has been tried.

**Test.** `lost_authority_stops_restore.py`.
