# A restore that undoes `rotate-key governor` can leave the chain with no governor

A model found it.

- **How it showed.** The governor's keys were moved to three places, as the manual says. After the last backup came `rotate-key governor`, whose last line says to take the new files to three places, where they replaced the old ones. After a restore, all three latest files govern nothing. So no key, fee or node can ever be changed again, and step 7 of the restore fails, unless somebody kept the old files. Nothing says to keep them.
- **Cause.** `add_or_create` starts new files with only the new key if the old files are elsewhere (`Key::Governor` in `crates/cli/src/operator/rotation.rs`), although the command was given at least two old keys. The restore undoes the decree, and its check passes over governor files that are not in the directory (`key_marks::ensure_held`).
- **FAIL line.** `FAIL: with all three latest files, a decree fails: error: this needs two of the governor's three keys, and has 0; name them with --governor-key FILE`
- **Fix worth trying.** Copy each given file's keys into the new file of its seat, and say to make a new backup. See also `undone_key_voids_receipts`.

**Open.** No fix has been tried.

**Test.** `restore_needs_old_governor.py`.
