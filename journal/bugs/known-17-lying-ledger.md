# A lying ledger replica can show a wallet a false balance

**Found by.** A model, by reading. It follows from the design.

**How it showed.** A relay in front of one replica doubled an amount, and `balance` showed the double.

**Cause.** A wallet believed the replica that it asked.

**Fix, in part.** `balance` asks every replica what the wallet's named accounts hold, and takes the answer of a majority. If those that answer keep differing, it warns and is not up to date.
So while an honest replica answers within 2 s, one liar cannot show a shop a payment that was never made.

**Tests.** `tests/repro/wallet_reports_what_it_did.py`. `wallet_cannot_know.py` doubles a deposit, and `replica_inflates_fresh_account.py` a payment to a fresh account. Both were expected to fail.

**Cost.** Two more calls for each `balance`, and every replica learns the accounts that one did.

**Fixed since.** A wallet still took batches, the inbox and payments to its fresh accounts from one replica. Now [every read is put to a vote](../lying-replicas.md), and both scripts pass, the first as `one_replicas_word.py`.
These were the reasons against that at the time. Voting on hashes answers the first.

| Option | Why not |
|---|---|
| Vote on every read | It triples what a wallet downloads, and catching up must end on a link that is slower than the chain |
| Ask a second replica only about the deposits that are still held | The question shows which deposits are unspent, and leaves the other lies |
| Vote only on the pages that pay a fresh account | A stranger's payment would then change what the wallet asks, and [give the account away](dusted_account.md) |
| Check answers against a header | Headers have no root over the accounts, and blocks carry no signatures |
| Replay the chain in each wallet | That is `veil audit`, which takes minutes on a long chain. It shows that a history is valid, but not that it is the only one |

**Why no fix is complete.** Agreement in spite of one liar needs four replicas and a protocol for it. With three, a lying leader can commit one history with each follower. It then joins either in a majority, and only one of the two lasts.

**What holds.** A lie spends no funds, as no replica has a key. A wallet that sees final blocks change fails and says so.

**Since the order table.** The log decides each id for all exchanges. `tests/repro/wallet_cannot_know.py` needs a rebuild to lose the id, and its old case passes in `copied_folder_orders_again.py`.
