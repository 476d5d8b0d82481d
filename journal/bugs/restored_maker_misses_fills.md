# A restored folder showed a wrong balance as up to date

A model that tested the wallet from outside restored a maker's phrase while thousands of its fills were not final. Two runs of four lacked some hundreds of them.

**Cause.** The desk follows all notes side by side, so it can reach a merge by one note long before it has followed the other. The wallet sorted each page of
4,096 actions, but dropped those whose inputs were on a later page. Its own check then skipped the note that was left over, because the desk no longer had it.

**Fix.** An action whose inputs are unknown waits for the next page. And the wallet follows at the operator every note that the desk lacks, so any other such gap is closed or reported.

**Test.** The script of this name, which fails without the fix. It needs the first notes to be final, or the desk has none to start from. On a machine so slow that most fills are final before the restore, it does not reach the fault, and its last line shows that.

The root is that the wallet and the desk both follow notes ([wallet-and-desk](../wallet-and-desk.md)).
