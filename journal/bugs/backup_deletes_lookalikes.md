# A backup deleted the operator's files whose names started like its own

A model found it by reading.

**How it showed.** A file such as `manifest-7-copy` in a backup's place was deleted by the next backup.

**Cause.** `writer_of` read only the start of a name, so that it also covered the drafts that a crash leaves.

**Fix.** It takes only the whole name of a manifest or a piece, or of a draft of one. That costs nothing.

**Test.** `a_file_that_only_starts_like_an_object_belongs_to_no_backup`.
