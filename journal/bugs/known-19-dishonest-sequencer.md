# One dishonest sequencer can stop settlement

Found by a model that read the code. It is still open.

**How it would show.** An action with a false signature gets a receipt. No proof can cover it, and every later batch waits behind it.

**Cause.** In heavy traffic the leader takes one follower's word that a parcel's signatures are good. A sound gateway has checked them too, so this takes a bad gateway and a bad sequencer together.

**Why it is open.** The leader could check every signature itself, at a cost in throughput. But a stolen sequencer needs no false word: it can win an election, and then it both checks signatures and signs receipts. Raft tolerates members that fail, and not members that lie. A fix needs receipts that a majority signs after each has checked, which is a new receipt format and new ledger rules.

**Test.** `a_followers_false_word_does_not_pass_an_unsigned_action`, which is expected to fail.
