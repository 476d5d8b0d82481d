# A missing key file was made anew, and one that an editor had saved was refused

**Found by.** A model that tested the real programs. It read the first, and saw the second.

**How it showed.** `rotate-key` made a missing file with only the new key, so a node that got it would lack the key of genesis, or of its own data. A governor's key with a byte order mark was called damaged.

**Fix.** The command stops at a missing file, and says to copy it back. Key files may have the mark, or be in UTF-16.

**Tests.** `a_new_key_joins_the_old_ones_and_is_not_used_until_it_is_chosen` and `a_key_that_an_editor_saved_with_a_mark_or_as_utf_16_reads_the_same`.

**Cost.** None.
