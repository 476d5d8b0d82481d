# A power cut as a rebuild began left the sequencers waiting

Found by a model, testing real processes. It showed in 3 of 12 tries.

**How it showed.** All sequencers were killed when the first had applied the order. They then waited for "the data of members [0, 2], a majority, which is gone", though no disk was lost.

**Cause.** A member records the [era](backup_undoes_rebuild.md) when it applies the order. The others held the order in their logs, which they apply only after they have rejoined, so they counted as lost.

**Fix.** The era's file also names the command that began it, by its index and hash, and a survey passes that on. A starting member whose log holds that very command joins the era before it is judged.
The command is committed, so a majority holds it.

**Test.** `a_group_that_loses_power_when_only_one_member_has_begun_an_era_goes_on`. The script is a race, so it is not in CI.

**Cost.** None that shows.
