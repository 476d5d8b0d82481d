# Who may see live counts

## The problem

The public status stopped counting unsealed trades, because a watcher who also polls the best price could tell a fill from a cancel. But every
node's `/metrics` still counted receipts as they were given, and `cluster init` opens that port on all interfaces. Looking for other copies, we found
the same count in `/api/state`, behind the page that operators are told to publish.

## Options

| Option | Why not, or why |
|---|---|
| Listen on loopback only | The same port has `/ready` and the web page, which other machines need. Old `node.toml` files would stay open |
| A token | It would cross the network in the clear, and every local script would need it |
| Report counts only as of the last block | The histograms, the queues and the threads' CPU time show a trade too |
| **A list of addresses that may read `/metrics`** | Chosen. Its default is the node's own machine, so old files are safe as they are |

The page now shows the actions on the ledger, and no count of its own. It lost its live rate.

## What is left

An HTTP proxy on the gateway's machine is known by its headers. A bare tunnel there is a local caller, so loopback must then come off the list. Scrapes are still plain HTTP.

## Core dumps

A process sets its limit to zero and empties its dump filter, since a kernel that pipes dumps to a program ignores the limit. Marking the process
as not dumpable would do both, but hides its sockets and files from its own user, and stops profilers.
