# A backup passed although the bucket had archived its pieces

A model found it by reading, and a script then showed it on real processes.

**How it showed.** A proxy refused to give the first backup's pieces, as Amazon does with archived objects. The next backup succeeded, and could not be restored.

**Cause.** A piece counted as held if the bucket listed it.

**Fix.** Each backup reads one byte of its oldest piece, and of its oldest large one. If either is refused, it tries all, warns, and copies those again that are withheld. No real archive tier was at hand to try.

**Cost.** Two more requests for each backup.

**What remains.** A rule can archive the last backup after it was made.

**Test.** `tests/repro/archived_pieces_pass_for_backup.py`.

**What no backup can do.** A rule that archives the last backup acts after the command has ended, and can be added at any later time. While `--follow` runs, each round copies the withheld pieces again. Once the cluster is lost there is nothing to copy from, and only the bucket's owner can have them fetched back.
