# A rerun of an interrupted `cluster add` adds the exchange twice

A model found it.

- **How it showed.** Ctrl-C while `cluster add` waited for a hung gateway, before it had printed anything. The rerun added a second exchange on the same hosts, and named only that one's folders. The first stays listed with no member running, so `status --check` fails until the operator starts or removes it. A gateway was doubled likewise in one run.
- **Cause.** `add` records `last_growth` only if the file has a ledger replica or a sequencer (`crates/cli/src/cluster/mod.rs`, `fn add`).
- **FAIL line.** ``FAIL: `status --check` fails: [None, 'Exchange exchange-1 takes no orders: none of its 3 members leads; start exchange-1, exchange-2, exchange-3', None]``
- **Fix worth trying.** Record every `add` of a cluster that is not local, at least until the command has printed its result.

**Open.** No fix has been tried.

**Test.** `rerun_add_doubles_exchange.py`.
