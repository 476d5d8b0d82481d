# The page keeps one record of each call

In 0.7.0 each call was in `localStorage`, which tabs share at once, and in IndexedDB, which is on the disk in time. Models found that a kill left the two at odds, that neither named the chain, and that both showed amounts and payees to whoever read the profile.

| Option | Verdict |
|---|---|
| Keep both, and forget a call whose copy is gone | Rejected by reading. A cancel has no copy when the disk is full, and an erased database looks like an ended call |
| Keep the calls in the wallet's folder | Rejected. The page of `veil wallet app` must save a call while the wallet does not answer |
| IndexedDB alone, with a channel that only tells other tabs to read it | Chosen |

- **An end is stored before it is shown.** An owner who has read "Not done" may enter the action again.
- **An end has a key of its own.** Another tab's late write of a doubt then cannot open the call again. Ends are kept for ten minutes, for a tab that is reloading.
- **What cannot be stored waits in memory, and joins the tab's next write.** So a cancel goes out with a full disk, and no new call is stored without the ends before it. The tab keeps a call's lock until its end is stored.
- **Each transaction is committed as it is made,** so a tab that freezes holds up no other.
- **Records and notices are encrypted** with a key that the wallet derives from its view secret, which belongs to one chain. The key's hash names them.

One case remains. If the disk is full when a call is refused, and the browser is killed before there is room, the call comes back as unknown.
