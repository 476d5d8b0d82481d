# A posting builder that cannot get a group's proof is never replaced

A language model found this. Script: `poster_gets_no_group_proof.py` (root and `nft`).

**It takes** one ordinary fault at an unlucky moment: the provers' path to the posting builder starts to drop large packets between a batch's proof and its group's.
Under load that window is open often. It first showed in a run at 100 trades a second with `veil-unproven`, in which trades were refused until the fault ended.
`poster_gets_no_proofs.py` passes only because its fault begins before a batch is proven.

**Got.** Nothing settles, the receipt is overdue, and trades are refused as "no prover is working" for as long as the fault lasts.

```
FAIL: 55 blocks after the fault the withdrawal is overdue, and the same builder posts
```

**Cause (by reading).** `Roster::ranked` (`crates/sequencer/src/builders/roster.rs`) notices a poster that lags in *batches'* proofs, or has no `slots`. Only the poster forms groups, so no
builder is ever ahead in those. The provers still check in, so `slots` stays up while `trusted_slots` falls to zero. Each prover's slot stays taken by the undelivered proof
(`check_in` in `crates/settlement/src/tracker/mod.rs`), and admission is closed, so no later batch is proven that would show a lag. With more slots, the next trade's batch would end it, but a quiet chain has none.

**Fix worth trying.** Report `is_stuck` when the next group has been closed, and a prover has offered its proof, for over ten seconds. Or rank by `trusted_slots` and not `slots`.

**Open.** No fix has been tried.

**Test.** `poster_gets_no_group_proof.py`.
