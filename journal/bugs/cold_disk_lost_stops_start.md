# A ledger replica whose cold disk was replaced could never start

Found by a model, testing real processes.

**How it showed.** With a small `keep_mib`, a part that a start must read had been moved. Once its disk was lost, every start ended with "No such file or directory".

**Cause.** A missing part was not taken for damage, and lost parts are fetched only by a replica that has started.

**Fix.** It is damage. The replica starts as one with a damaged disk, and copies the archive from the others once a majority has better data.

**Tests.** `tests/repro/cold_disk_lost_stops_start.py`.

**Cost.** Such a replica copies the whole archive, and not only the lost parts.
