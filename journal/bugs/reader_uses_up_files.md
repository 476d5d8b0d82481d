# A reader's idle connections block the owner's cancel

A model found it on real processes, in 0.5.0.

**How it showed.** Under a limit of 1,024 files, a read-only token held 1,001 connections. A cancel had no answer for 45 s.

**Cause, traced by reading.** The daemon limits only the connections that have shown no token.

**Fix.** Limited tokens share 512 connections, and each gets no more than it leaves free. A further one gets status 429 and is closed. Feeds count too.

**Cost.** One limited token can have at most 256 connections.

**Test.** `tests/repro/reader_uses_up_files.py`.
