# A moved replica's old machine gave advice that did not work

**Found by.** A model that did not write the code, on real processes.

**How it showed.** It said to undo the move with a new `node.toml`. It then stopped again, as its certificate was revoked.

**Cause.** The text was from before a move renewed the certificate.

**Fix.** Both messages say to copy the whole folder.

**Tests.** The script `undo_move_as_told`.
