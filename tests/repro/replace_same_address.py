"""A replica's machine is replaced by another with the same address, as with a DNS name or a floating IP. `cluster replace` says that the old certificate is revoked once the replica starts, so it must be. In the control the address changes."""

import grpc

from fleet import *


def is_answered(c, keys):
    """Whether a sequencer lets the holder of these keys call it."""
    files = ("authority.crt", "tls.key", "tls.crt")
    credentials = grpc.ssl_channel_credentials(*((keys / name).read_bytes() for name in files))
    options = [
        ("grpc.ssl_target_name_override", "sequencer.veil.internal"),
        ("grpc.enable_http_proxy", 0),
    ]
    with grpc.secure_channel(address(c, 0), credentials, options) as channel:
        try:
            channel.unary_unary("/veil.v1.None/None")(b"", timeout=10)
        except grpc.RpcError as error:
            return error.code() == grpc.StatusCode.UNIMPLEMENTED


def address(c, number):
    return c.nodes("sequencer")[number]["url"].split("@")[1].split("/")[0]


def scenario():
    with fleet() as c:
        name = "sequencer-1"
        c.ready(*c.running)
        old = shutil.copytree(c.home(name) / "keys", c.scratch / "old")
        until(lambda: is_answered(c, old), "a call with the old certificate")
        c.kill(name)
        host = c.host() if CONTROL else address(c, 1).split(":")[0]
        done = veil("cluster", "replace", "--dir", c.dir, name, host, must=False)
        say(done.code, done.err)
        if done.code or "its old certificate is revoked" not in done.err:
            raise Broken("`replace` promised no revocation")
        shutil.rmtree(c.home(name))
        c.deploy(name), c.ready(name), c.blocks(10)
        check(
            within(30, lambda: not is_answered(c, old)),
            "`replace` said that the old certificate would be revoked, and it can still call a sequencer",
        )
        return "the old certificate was revoked"


main(scenario)
