# Wallets stopped when old ledger machines became gateways

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** A wallet knew one working replica and two addresses that gateways had taken. Every read failed for too few answers.

**Cause.** A wallet leaves only an address that is out of reach, and any accepted connection counted as within reach.

**Fix.** A handshake that fails counts as out of reach too.

**Tests.** The script.
