# An old copy of the cluster's directory moves a market's home

A model found it by reading, and a script then showed it on real processes.

**How it showed.** Choosing one market's home from the copy gave another its earlier home. It also took an exchange that had been added since out of the log.

**Cause.** A change gets the latest revision, whatever it was made from.

**Fix.** Before a change, the directory takes the log's homes if those are later, and refuses if the exchanges differ.

**Cost.** `cluster publish` needs a leading sequencer before it sends the list of nodes.

**While no sequencer answers.** `add`, `remove` and `replace` must work then too, and at first they warned and took their copy for the latest. Revisions are dates in milliseconds, and such a change now only adds one to its copy's revision.
It therefore passes the log's if the copy was the latest, and otherwise `cluster publish` refuses it.

If two copies both made such changes from one revision, the one that made more of them still won. So a copy now records each directory that it goes through meanwhile, and refuses a logged one that is later than the first and is none of them.
Dating a revision as it is published would also close that, but an old copy would then beat the latest one after a rebuild.

**What remains.** A sequencer that starts on a folder from the second copy logs that folder's directory by its revision alone.

**Tests.** `tests/repro/old_directory_moves_home.py`, `tests/repro/unheard_old_directory_wins.py`, `the_copy_with_more_unseen_changes_does_not_replace_those_of_another` and `a_change_that_no_sequencer_has_seen_passes_only_the_revision_that_it_was_made_from`.
