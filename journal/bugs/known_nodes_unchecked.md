# One flipped bit in a list of known nodes stranded a gateway

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** The leader's port changed in `known-sequencers.toml`, and the gateway never became ready.

**Cause.** The file had no checksum, and outranks `node.toml`.

**Fix.** It has a checksum. A file that fails it or cannot be read is named in the log, and the configured list is used. Release 0.5.0 ignores the new key.

**Tests.** The script.

**What remains.** A file that 0.5.0 wrote has no checksum until its list next changes.
