# The wallet in a browser

## The problem

Each trader needed x86-64 Linux, a terminal and a program that keeps running. The aim was that a trader opens a link and trades, with no second wallet to keep right, and no service that holds keys.
The targets were a download of 2.5 MB, trading within 2 s of unlocking, a purchase within 25 ms of the program's, and a restore of 5,000 fills in 10 s.

## The design

The present daemon and its API are built for `wasm32-unknown-unknown`, and run in one dedicated worker. The trading page is unchanged but for its *carrier*, which sends messages in the place of HTTP calls.
A service worker would be stopped when idle, and neither it nor a shared worker has synchronous files. WASI would have given only the clocks: it has no threads, locks or sockets either.

### The clock

On this target `Instant::now`, `SystemTime::now` and `sleep` panic, and Rust has no way to supply them. The wallet's crates use them in 72 files, and so do Tokio and h2.

| Option | Verdict |
|---|---|
| A clock of our own in each file, and another runtime | It does not reach h2, and every later change could bring a panic back |
| The linker's `--wrap` on five functions of the standard library | Chosen. Tokio's own runtime then runs, and its `sleep` ends a *turn* |

That depends on symbols and on the layout of `Instant`, and rules out `lto`. So the build pins Rust 1.96.0. It fails if a symbol is missing, and the module checks the layout at its start.

In a first trial, 4 of 8 purchases failed after the browser had been frozen, as the desk took buffered answers for fresh ones. The worker now drops its sockets after a gap of 2 s. A call has the time at which its tab sent it, so one that waited through a freeze has lapsed.

### The transport

The cluster's TLS runs inside a WebSocket, so the pinned authority, the binding to a connection and two-way streams all stay. gRPC-Web would lose the first and the last. A relay or a proxy would hide the browser's address from the limits.

The node unwraps the WebSocket on its usual port. It knows a browser by its greeting, which offers HTTP/1.1 and does not ask for a role's name. So no address, listing or setting is new, and a folder still opens with 0.6.0.
The switch is the file `browsers.pem`. One file with both the chain and the key cannot be half renewed. Plain `ws` is only for a page of the node's own machine, or any site could call a local cluster through its visitor.

### The files

A browser opens and renames files only asynchronously, and the wallet does both in the middle of synchronous code.

| Option | Verdict |
|---|---|
| A pool of files that are opened at the start, with a table of names | The first trial had 128. Each payment's request id takes a file, so the pool must grow, and each start opens all of it |
| redb as a file system | After a failed write it must be opened again, so it needs a cache of unsaved changes on top. Each start is after a kill, and would repair it |
| Files in memory, and two append-only stores | Chosen. A sync is one frame and one flush, and a failed one is simply tried again. It is tested natively, with failed writes and power cuts |

The cost is that the whole folder is in memory. A flaw with a whole frame behind it is reported as damage. A flaw in the last frame cannot be told from a write that was cut short, so [an empty frame follows each sync](bugs/damaged_last_frame.md).

### Tabs

The worker that has the files holds a Web Lock, and other tabs call it over a `BroadcastChannel`. A locked page holds nothing, or a forgotten tab would own the wallet. No passphrase passes between tabs, so the next tab asks for it when the first has closed.
A frozen tab keeps its files open, so no other can take over from it. The page says so.

### Exits

An exit can take days, and a claim from a frozen rollup needs the nullifier set. Both stay with the program. The page saves its folder as a tar archive, which the program opens, as that has the receipts that a phrase cannot bring back.

## Size

| Our crates | Dependencies | Module, MB | With gzip | With Brotli |
|---|---|---|---|---|
| `opt-level = "s"`, 16 units of code | Level 3 | 12.1 | 3.86 | 2.90 at quality 9 |
| `"z"`, one unit | Level 3 | 9.1 | 3.21 | 2.23 |
| `"z"`, one unit | `"z"` | 8.5 | 2.94 | 2.12 |

The last was chosen. All have the cryptography at level 3. The target is met only with Brotli. `wasm-opt` was not tried, as it would be one more tool to pin.
The first two rows were an accident: a Cargo configuration in a parent folder set the dependencies' level. Such a file also changes the bundle's fingerprint.

Two builds in different folders of one machine gave the same fingerprint. Two machines have not been compared, and the way through rustup has not been run.

## Speed

`web/tests/measure.js` ran twice on four cores that also had the cluster, with a wallet of 5,000 fills. The program was built at level 1.

| Files on | Unlocking, s | Restoring, s | The program's restore, s | Median purchase, ms | The program's, ms |
|---|---|---|---|---|---|
| Memory | 1.38; 1.39; 1.91 | 2.6; 3.2; 3.5 | 1.9 to 2.4 | 21; 31; 37 | 19; 20; 17 |
| A shared disk | 1.39; 1.45; 1.44 | 3.7; 3.1; 3.2 | 2.3 to 2.7 | 48; 45; 42 | 18; 18; 27 |

An earlier attempt, whose code was lost, took 3.5 s to unlock and 10.9 s to restore, so it is not known what made the difference.
On the disk, a purchase misses its target in two rounds of three. That has not been profiled. The likely causes are that a flush holds up the worker's one thread, and that the open page reads its balance and history there meanwhile, which nobody asked of the program.

## An independent trial

A model that wrote none of this code used the wallet from the README and the manual, in headless Chromium. No funds were lost, and nothing took effect twice.

| Trial | What was tried |
|---|---|
| As a newcomer, with real proofs and default settings | Creating, depositing, trading, paying, being paid, locking and unlocking, with screenshots at 375 and 1,280 pixels. Phrases had capitals, commas, line breaks and two numbered columns, and a view key was wrapped. The program agreed, from the phrase and from the saved folder |
| Failures, with a stand-in for proofs | An order, a payment and a withdrawal each met a reload, a kill while no answers arrived, and a kill followed by a restore. The program's history then had each once. There were also a stopped first tab, two tabs that paid one invoice or unlocked at once, a silent network, the death of every leader, and erased storage |
| As an operator | Host names, a root and an intermediate authority, RSA and P-384 keys, and renewals with a missing or wrong key. Chromium and Firefox each checked those certificates, and traded |

It found these faults, all in the page.

- A killed browser brings back calls that had ended, because it writes `localStorage` out late. The page would then send a refused one again by itself. It now does that only for a call that still has its copy in IndexedDB.
- After a restore from a view key, an open call was reported as not done, which that wallet cannot know.
- When the storage of an open wallet was erased, the page said nothing of the phrase, although it could still show it.
- A withdrawal that waited for privacy did not say that it needs the wallet to stay open.
- The page's own storage is not encrypted. That is a [known issue](../docs/known-issues.md#security-and-privacy).

A withdrawal that meets the death of the leaders can be refused as "no quorum", and must then be entered again. The failures were tried only in Chromium, but for one reload in Firefox. Full storage, exits and the speed targets were not tried again.
