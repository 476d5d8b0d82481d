# A restore brought the old authority's certificates back

A model found it by reading, and a script then showed it on real processes.

**How it showed.** After a restore from before `rotate-key authority`, the sequencers answered a certificate that the rotation had voided.

**Cause.** A node took the authority of whichever charter had the higher revision, and a restored chain uses its revisions again.

**Fix.** An authority gives way only to one whose lineage includes it. That needs no reset of the revision, so it holds for a restore from copies of disks too.

**Cost.** None.

**Test.** `tests/repro/restore_revives_old_authority.py`, and a unit test in `trust.rs`.
