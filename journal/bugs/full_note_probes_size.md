# Free fill-or-kill orders read a hidden amount

A model found it on real processes, in release 0.7.0.

**How it showed.** 33 orders on a nearly full note gave a bid's exact size, with no trade and no fee. One that the book could fill was refused, and any other ended as `unmatched`.

**Cause.** A sale's note needed room only for its limit, so a better price overflowed it.

**Fix.** The sequencers' leader opens a sale only if its note has room for twice its total and for 2^63 units, and the book sells no more than that is worth. [The design](../unjudged-fills.md) says why one cause for both ends was not enough.

**Cost.** With 18 decimals, a wallet more often splits a note before a sale. A wallet of 0.7.0 has its sale declined if that note is over half full of what it gets, or holds any of it while the total is over half a slot. A model that tested the fix showed that with 1 DAI (`old_wallet_sale_lacks_room.py`). Asking for the total only once would cut short every large sale that gets a better price than its limit.

**What remains.** By reading, a client with its own code can spend the nullifier of its order's second step in advance, for one fee. A fill-or-kill order with two fills is then refused, and its first note stays whole. Nobody has tried that.

**Tests.** `full_note_probes_size.py` and `a_sale_gets_no_more_than_its_note_is_sure_to_have_room_for`.
