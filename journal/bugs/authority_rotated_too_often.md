# The 97th rotation of the authority stopped the cluster for good

**Found by.** A model that did not write the code, on real processes.

**How it showed.** The command succeeded, and then no node could connect to another. Runs that failed counted too, so a job that retried while a node was down got there within an hour.

**Cause.** Each run added an authority, and a certificate carries the word of every earlier one. It outgrew what a TLS handshake may hold.

**Fix.** A run first finishes an interrupted rotation, and adds a key only after that. A cluster can have 64 authorities, and the command refuses one more.

**Tests.** The script `authority_rotated_too_often`. It writes most of the keys itself, where the finder's version rotated 97 times.

**Cost.** A run after an interrupted one takes twice as long. After 63 rotations, only single certificates can be revoked.

**Rejected.** Dropping the oldest authorities would end the URLs that name them, and traders' keys at exchanges follow from the first.
