"""A replica of each group moves. Its old machine's certificate must stop working, and the new ones must trade."""

import grpc

from fleet import *


def is_answered(c, keys):
    """Whether a sequencer lets the holder of these keys call it."""
    files = ("authority.crt", "tls.key", "tls.crt")
    credentials = grpc.ssl_channel_credentials(*((keys / name).read_bytes() for name in files))
    address = c.nodes("sequencer")[0]["url"].split("@")[1].split("/")[0]
    options = [
        ("grpc.ssl_target_name_override", "sequencer.veil.internal"),
        ("grpc.enable_http_proxy", 0),
    ]
    with grpc.secure_channel(address, credentials, options) as channel:
        try:
            channel.unary_unary("/veil.v1.None/None")(b"", timeout=10)
        except grpc.RpcError as error:
            return error.code() == grpc.StatusCode.UNIMPLEMENTED


def scenario():
    with fleet(ledger=3, exchange=3) as c:
        for name in "sequencer-1", "ledger-1", "exchange-1":
            c.ready(*c.named(name.split("-")[0]))
            old = shutil.copytree(c.home(name) / "keys", c.scratch / f"old-{name}")
            until(lambda: is_answered(c, old), f"a call with the certificate of {name}", 60)
            veil("cluster", "replace", "--dir", c.dir, name, c.host())
            c.kill(name)
            shutil.rmtree(c.home(name))
            c.deploy(name)
            c.ready(name)
            check(
                within(60, lambda: not is_answered(c, old)),
                f"the old machine of {name} can still call a sequencer",
            )
            until(lambda: is_answered(c, c.home(name) / "keys"), "a call with the new one", 60)
        trust = lambda it: (path := c.home(it) / "keys/trust").exists() and path.read_bytes()
        check(
            within(60, lambda: trust("prover-0") == trust("sequencer-0")),
            "the prover has not learned of the revocations",
        )
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="1000 USDC 1 FEE")
        sell, buy = ((side, 1, "ETH/USDC", "--price", 200) for side in ("sell", "buy"))
        until(lambda: not alice.attempt(*sell).code, "an order after the moves", 120, 1)
        until(lambda: bob.attempt(*buy, "--ioc").json.get("filled") == "1", "a trade", 120, 1)
        return "each old certificate was revoked"


main(scenario)
