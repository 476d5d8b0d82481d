# A leader could begin to encrypt with a damaged data key

Found by a model that read the code.

**Cause.** A key file had no checksum, and a node reads it again at each delivery of a key. After a flipped bit, a leader would have committed entries that no follower could read.

**Fix.** A delivery is refused if the file has lost a key that the node holds. A start needs no such check: a replica must decrypt its snapshot and log before it can lead, so it stops with an error that names the key.

That left a key that had never encrypted anything. So the case of each key's letters now holds about 24 bits of its hash. Other programs and earlier releases still read it as plain hex.

**Tests.** `a_delivery_does_not_put_a_damaged_key_to_use` and `no_flipped_bit_gives_another_key`.

**What remains.** A key in one case, as earlier releases wrote it, has no checksum until its file is next written. If it is damaged on the first leader to use it, the followers stop, and say that all replicas need the same data key.
