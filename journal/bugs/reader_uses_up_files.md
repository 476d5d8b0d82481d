# A reader's idle connections block the owner's cancel

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** Under a limit of 1,024 files, a read-only token held 1,001 connections. A cancel had no answer for 45 s.

**Cause, traced by reading.** The daemon limits only the connections that have shown no token.

**Test.** `tests/repro/reader_uses_up_files.py`, which is expected to fail.
