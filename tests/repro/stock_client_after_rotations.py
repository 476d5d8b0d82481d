"""A stock TLS client that keeps any earlier `authority.crt` must still connect after more rotations."""

import socket
import ssl

import grpc

from lib import *

NAME = "gateway.veil.internal"


def refusals(address, authority):
    """The libraries that do not accept the gateway under this authority."""
    options = [("grpc.ssl_target_name_override", NAME), ("grpc.enable_http_proxy", 0)]
    with grpc.secure_channel(address, grpc.ssl_channel_credentials(authority), options) as channel:
        try:
            grpc.channel_ready_future(channel).result(15)
        except grpc.FutureTimeoutError:
            yield "gRPC"
    host, port = address.split(":")
    context = ssl.create_default_context(cadata=authority.decode())
    with socket.create_connection((host, int(port))) as connection:
        try:
            context.wrap_socket(connection, server_hostname=NAME).close()
        except ssl.SSLCertVerificationError:
            yield "OpenSSL"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        gateway, kept = c.nodes("gateway")[0], []
        for _ in range(1 if "control" in sys.argv else 3):
            kept.append((c.dir / "keys" / gateway["name"] / "authority.crt").read_bytes())
            c.operator("rotate-key", "authority")
        address = gateway["url"].split("@")[1].split("/")[0]
        for number, authority in enumerate(kept):
            refused = list(refusals(address, authority))
            check(not refused, f"with authority {number}, the gateway is refused by {refused}")
    return "every earlier authority still works"


main(scenario)
