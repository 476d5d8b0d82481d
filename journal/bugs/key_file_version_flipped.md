# A flipped bit in a key file's version kept a sequencer down

The simulator's seed 5739 found this on a builder.

**Cause.** No checksum covers that field. A node took the damaged file for one of a later release, which it must name and leave alone.

**Fix.** A version must have an odd number of bits set, so the next are 2, 4, 7 and 8. Any other number is damage, and is treated as a damaged key is. No stored byte changes.
The test of unknown versions used 9, which is 1 with a flipped bit, and now uses 8.

**Not taken.** Taking every unknown version for damage would discard a later release's data. A checksum would need a new format of the largest file.

**Test.** The store's test of damaged key files flips each of the 32 bits. Two flipped bits in that field can still look like a later version.
