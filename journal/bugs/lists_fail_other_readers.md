# One trader's lists failed other clients' reads

A model found this on real processes. 128 concurrent lists of 256 orders took over 3 GiB on the sequencers' leader, and reads that shared a reply with them failed as too large.

**Cause.** The leader matched answers to calls by trader and id. So each list also got the rows of that trader's earlier lists, and reads did the same.

**Fix.** The table says which events each input gave, and a call gets only those. A sweep also gets the ends that the table's upkeep makes, as its work spans entries.

**Test.** `lists_fail_other_readers.py` and `questions_that_share_a_call_get_only_their_own_answers`.

**Cost.** None is known.
