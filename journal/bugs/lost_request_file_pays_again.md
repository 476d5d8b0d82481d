# A lost request file paid its id again

A model found it by deleting files from a wallet's folder.

**How it showed.** Without their `request-` files, the repeats of a withdrawal and a transfer both paid again.

**Cause.** A missing file read as an unused id, and the search of the chain leaves out the folder's own payments.

**Fix.** `used-requests` lists each request file. One that is listed and missing counts as damage, so the repeat is `unknown` and names it. The first command makes the list for an older folder.

**Test.** `tests/repro/lost_request_file_pays_again.py`.

**Cost.** Each new id takes one more synced write and 58 bytes, and each named command reads the list.

**What would not do.** A count of the files could not say which is lost, and so would block every new id.
