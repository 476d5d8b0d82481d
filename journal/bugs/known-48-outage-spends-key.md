# A long outage spent the honest receipt key

**Found by.** A model, by reading.

**How it showed.** After over half an exit delay, challenges for real lateness had used up the key, and trading stayed shut until the governor replaced it.

**Cause.** The ledger cannot tell real lateness from a forged overdue receipt when it is challenged, so both count against the key.

**Fix.** Under the fourth rules, such challenges leave the key its last penalty. When a late batch shows that the lateness was real, the key gets its cover back. What was paid for a receipt that never settled stops counting as credit against later lateness.

**Tests.** `d9_a_long_outage_neither_spends_the_honest_key_nor_lessens_its_cover`.

**Cost.** Until the late batch settles, the key's cover can be as low as one penalty.
