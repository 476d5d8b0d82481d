# Wallets that beddc04 saved did not open

A model that did not write the code found it.

**How it showed.** Every command called such a folder damaged.

**Cause.** History entries, receipts and the state had gained fields under the same format version.

**Fix.** The wallet's files are of version 4, and version 3 is migrated.

**Tests.** The tests of the `beddc04` fixtures in `crates/cli/tests/cluster/fixtures.rs`.

**Cost.** An earlier release cannot open a folder that this one has used.
