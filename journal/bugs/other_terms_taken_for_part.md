# Another folder's smaller payment passed for a part of this one

A model that tested [the fix for copied folders](known-8-copied-folder.md) found it, before any release had it. `tests/repro/other_terms_taken_for_part.py` shows it.

**Cause.** A request that draws on several accounts can be paid in part. So a wallet with several accounts took any smaller amount under the id for that, and said `done`.

**Fix.** The signature also depends on the number of the request's transactions. A smaller amount passes only if one of them is missing, and then with a warning.
At first that number stopped at four, which the same model got past with `other_terms_with_four_accounts.py`. A fresh account's signature now counts up to 64.

**Cost.** Four signatures for each foreign transaction of the first account that is checked, and 64 for one of another. A request of 64 or more parts still passes for a part of a larger one, with the rest under `missing`.
