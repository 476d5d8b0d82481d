# A stock TLS client was locked out by the second rotation of the authority

**Found by.** A model saw it once, and another traced it.

**How it showed.** gRPC and OpenSSL clients that kept the first `authority.crt` failed with "unable to get local issuer certificate".

**Cause.** Each earlier authority vouches for the newest directly. Those libraries take the first such certificate and try no other.

**Fix.** A chain also has each authority vouch for its successor, so the first path leads to every earlier one.

**Tests.** `stock_client_after_rotations.py`.

**Cost.** About 330 more bytes in a handshake for each rotation.
