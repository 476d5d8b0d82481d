# A hung disk could hold every network thread

A model found it by reading, and a test showed it.

**Cause.** Each connection between nodes read the `trust` file every second, inside its poll. The same threads also read that file, the key and the certificates for each new connection and each new channel.

**Fix.** A process keeps each identity's files in memory. They are read again on a blocking thread, one read at a time, for each new connection and each review. A connection waits up to a second for that, and then goes by the last contents.
So a revocation that another process writes still holds at once for new connections, and a hung disk holds one thread.

**Test.** `connections_work_until_they_are_revoked_while_a_read_of_the_trust_file_hangs`, where a pipe stands for the disk.

**Cost.** A new connection passes to another thread once or twice.

**A revocation during the hang.** Such a node went on trusting removed nodes, as connections saw a revocation only through a finished read, and the task that adopts them waited for its write.
A node now holds each revocation in memory on a task of its own, and connections add those to what the disk last gave. The same test shows it.

**Tried first.** Callers queued on an asynchronous lock for their turn to read. But a channel stops polling a connection that no call waits for, and one that had been given the lock would have kept every other from reading the list.

**Not chosen.** A list that only `adopt` changes. `veil operator` writes the files of a local cluster's nodes itself.
