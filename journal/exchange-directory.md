# How sequencers and wallets know the exchanges

A language model made these decisions, by reasoning. Nothing here was measured.

## The problem

The sequencers do not trust an exchange, so they must know which one is calling. Otherwise one exchange could read another's rows, or take
its term. A wallet must find every exchange's members from a gateway alone. And a cluster on many machines must work once its folders are
started, with no further command.

A certificate of release 0.4.0 has a role and a node's name, and does not say which exchange the node is in.

## Options

| Option | For | Against |
|---|---|---|
| The certificate names the exchange, and each member announces its address | `cluster add` needs no running cluster | Every member needs a new certificate at the upgrade, and the old ones must be revoked. An exchange chooses where wallets are sent |
| Each member carries a directory that the operator signed | The same, and it mends a lost log | It needs another signing key, with its own rotation. A removal still needs a call |
| Gateways add the members from their `nodes.json` | No change to the log | The list is unsigned, and stale on a remote gateway. Sequencers still cannot tell exchanges apart |
| **The log's directory lists each member's name and address** | One signed list serves sequencers, wallets and the page. Old certificates work | `cluster add`, `remove` and `replace` must reach the sequencers |

The last was chosen. An exchange already had the name of its first member, and names are never used again, so its id is the number in that name.

## A log that lacks the directory

Each sequencer's folder has a copy, `exchanges.bin`, which a leader logs if its revision is later. That covers a new cluster, an upgrade, and a
local cluster that was changed while it was down. The first guess was to log the copy only into an empty table, which misses the last case.

A revision is the time of the change, or one more than the last. A plain count would fall behind the log's once the cluster's directory came
back from a backup, and later changes would then be ignored.

A restored log may also lack a halt. The cluster's directory keeps `market-rules`, as in 0.4.0, and the commands that follow a restore log it
again. Between the start of restored sequencers and that command, the older rules hold.

## Smaller choices

- A member follows one replica and leads through another stream, which starts at its own claim. So a failover needs no second image of up to a million
  rows, and the sequencers' leader keeps no backlog of entries.
- A shown cancel has no acknowledgement of its own. The book already passes it back in a parcel, behind the fills that it made earlier.
- `veil cluster restart` resumes orders after it has restarted a lone sequencer, because it did both steps itself. `veil cluster up` cannot know what
  happened to the disks while the nodes were down, so it needs `--resume-orders`.
