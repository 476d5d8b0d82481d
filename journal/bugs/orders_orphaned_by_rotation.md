# An exchange that was added during a failed rotation lost its traders

**Found by.** A model that did not write the code.

**How it showed.** After the rotation was run again, `cancel --all` said `done`, and the order filled.

**Cause.** `add` pinned the new URLs to an authority that the charter did not list yet. A trader's key follows from the first authority in the list, so it changed when the list did.

**Fix.** New URLs name the authority of the existing ones, which changes only after its decree. The certificate is still from the newest, so it works before and after.

**Tests.** `orders_orphaned_by_rotation.py`.

**Cost.** None.
