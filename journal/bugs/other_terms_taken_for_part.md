# Another folder's smaller payment passed for a part of this one

A model that tested [the fix for copied folders](known-8-copied-folder.md) found it, before any release had it. `tests/repro/other_terms_taken_for_part.py` shows it.

**Cause.** A request that draws on several accounts can be paid in part. So a wallet with several accounts took any smaller amount under the id for that, and said `done`.

**Fix.** The signature also depends on the number of the request's transactions, up to four. A smaller amount passes only if one of them is missing.

**Cost.** Four signatures in place of one for each foreign transaction that is checked. A request of four or more parts still lets a smaller amount pass, with the rest under `missing`.
