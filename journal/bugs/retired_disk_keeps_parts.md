# Parts stayed on a retired cold disk

Seen once by a model on real processes, after replicas had been emptied.

**Cause.** A replica that copied its archive again put each part on the disk with the most room. The earlier copy on another disk then had no link, so nothing moved it, and the manual's wait for that disk to empty never ended.

**Fix.** A part goes to the listed disk that already has it. It is compared there as ever.

**Test.** `an_archive_that_is_emptied_and_filled_again_leaves_no_part_on_a_retired_disk`.

**Cost.** An earlier copy that is damaged holds that part back, with an error that says to delete it.
