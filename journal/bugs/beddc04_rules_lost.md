# An upgrade straight from beddc04 lost the markets' rules

**Cause.** That commit kept ticks, lots and halts only in the exchange's snapshot and log. 0.4.0 added a file of their own, and the reader of the rest went with the old exchange.

**Fix.** For a member without that file, `veil cluster upgrade` replays its snapshot and log with a machine that keeps only the rules. Of an exchange's members, the one with the latest entry counts.
On many machines the data is on the hosts, so the operator first copies it into the members' folders. Without it, the command still warns.

**Tests.** The fixture of beddc04 keeps its tick. A model also checked the layout once against 1,402 states and as many commands that the unit tests of that commit produced, and all decoded to their last byte.

| Option | Why not |
|---|---|
| Search the decrypted bytes for the rules | Shorter, but a trader chooses some of those bytes |
| Ask the old exchange before it stops | Nothing tells an operator to, until it is too late |
