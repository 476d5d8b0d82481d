# Moving the ledger's archive

## The problem

The archive grew by 226 GB a day at peak when this was designed, and had to fit on one disk. It is ten append-only files,
of which one has nearly all the bytes. Replicas copy the ends of each other's files by name and offset, and mend damaged
records the same way.

## Options

Only the last was built. The choice was made by reasoning, with no measurement.

| Option | Why not |
|---|---|
| Numbered segment files, moved whole and replaced by links | Every replica must cut at the same bytes, so an existing file needs a migration that all agree on. Each snapshot would list and sync thousands of files |
| Pruning, with old blocks in an export | Recovery from the ledger alone would no longer be whole |
| An object store's client | A second way to read, with credentials, for what a mounted bucket gives already |
| **Holes.** Copy a range, link the copy, and punch the range out | It needs Linux, and the file's length goes on growing, which ext4 stops at 16 TiB |

With holes, names, lengths and offsets stay as they were. So nothing that replicas exchange changes, old archives need no
migration, and each replica decides for itself.

## Details that matter

- **Readers share no state with the mover.** The link is made before the hole. A reader looks for the link again after it
  has read, and if one has appeared, reads the copy instead.
- **Links are never deleted.** Every replica writes the same bytes at an offset, so a copy stays right when the file is cut
  back to a snapshot, or fetched again. Our first plan deleted the links past a cut. A restart during a transfer cuts the
  file to nothing, so that would have orphaned the parts of the arriving file that had been moved already.
- **Parts grow with the offset,** from 64 KiB to 64 MiB. A month at peak is about 100,000 files, and a test needs only a few
  hundred kilobytes to move some.
