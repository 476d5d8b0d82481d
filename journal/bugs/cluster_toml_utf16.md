# A `cluster.toml` in UTF-16 was called missing

**Found by.** A model that tested the real programs.

**How it showed.** Commands said "no cluster in DIR; create one".

**Cause.** Only a node decoded its settings as people save them. The commands read strict UTF-8, and took any error for a missing file.

**Fix.** `settings::read` serves the cluster commands, with the same decoding as a node.

**Tests.** `a_file_that_an_editor_saved_as_utf_16_reads_the_same`, and `cluster_toml_utf16.py`.

**Cost.** None.
