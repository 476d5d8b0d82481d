# A refused removal had already shrunk the ledger

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** One command named a ledger replica and a sequencer, and was refused for the sequencers' settings after the ledger had shrunk.

**Cause.** Each group's settings were read only in its turn.

**Fix.** Both rosters, every edited configuration and every certificate are read before either group is changed.

**Tests.** The script.
