# The fourth rules

Several fixes change what the ledger accepts or computes. Old blocks and logs must replay as they did, so the changes begin together, at a decree.
Rule U5 in `docs/spec/ledger.md` lists them.

They are a field of the charter, and not another `RulesVersion`. That type names what a batch is proven against, and goes by the batch's height.
No proof changes here, and a thief can choose a height, so these rules bind the ledger from the decree's block on.

Three changes had first been made to the third rules in place: a list of spent keys in the charter, endorsements at any height, and empty batches.
The list changed the charter's encoding and its revisions, so a chain with a spent key would not have opened or replayed. Two changes to how
sequencers seal batches had no version either. All now need the fourth rules, and the tests whose names start with `u5_` hold the third in place.

The fixtures `beddc04` and `beddc04-upgraded` were written by that commit's own program.
