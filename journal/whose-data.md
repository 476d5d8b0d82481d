# Stored data names its owner

## The problem

A second chain with the same `cold.dirs` overwrote the first one's archive, on all replicas. Reading showed more of the kind. A node
that was given another's `archive_dir` or nullifier directory cut those files to nothing, and two exchanges of one cluster took each
other's logs for their own. A cold disk could not change its path, an unmounted one went unnoticed, and a copy of the archive without
its holes replaced the moved parts with zeros.

## Options

These were reasoned, and not measured.

| Option | Why not, or why |
|---|---|
| The chain's id in the cold folder's name | Every existing part must be migrated, or old folders stay open to the same harm. It does nothing for other directories |
| A random id for each archive | A replica on a new disk would orphan all its parts |
| **A file that names the chain, the role and the member, in every directory** | Chosen. The second owner refuses to start, and says who the first is |

The mark has a hash, and a damaged one counts as the node's own. Otherwise one flipped bit would keep a replica from its data.

Data of 0.3.0 has no mark. It gets one after it has opened. Unmarked files beside an empty log are refused, and so is an unmarked cold
folder that none of the archive's links leads to. A part also never replaces a whole copy that differs from it.

## Unmounted or replaced

An empty mount point and a new disk look the same, and one report wanted the first refused while another wanted the second mended. So a
replica that lacks a part is not ready, moves nothing more, and fetches the part from the others. If all of them lack it, nothing is
written. If only one does, it may fill a bare mount point, so it asks for twice the room first. A later mount hides those parts, and they
are fetched again.

## Undoing a move

A replica stopped when it heard that its member had moved more often than it knew of, even back to its own address.

| Option | Why not, or why |
|---|---|
| The command takes the mistaken move out of the history | Two machines could later have the same count of moves |
| The replica carries on | Another machine may really have voted in its place meanwhile |
| **It rejoins, as at any start** | Chosen. `veil node` does that by itself |

## Clients that outlive every address

A client with no certificate asked for news only once an address had failed, by when all might have. It now listens from its second
second on, and keeps the news. It still acts on it only for an address that has stopped answering.
