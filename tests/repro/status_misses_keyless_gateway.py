"""The only gateway is down during `rotate-key unsealing --without`, and its machine comes back before its keys are copied. It takes no trade, so `cluster status --check` must not say "Taking trades". In the control the keys are copied."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        name, offer = "gateway-0", c.scratch / "offer.json"
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="100 USDC 1 FEE")
        alice("offer", "--give", 1, "ETH", "--get", 10, "USDC", "--out", offer)
        c.kill(name)
        c.operator("rotate-key", "unsealing", "--without", name)
        if CONTROL:
            shutil.copytree(c.dir / name / "keys", c.home(name) / "keys", dirs_exist_ok=True)
        c.start(name)
        if CONTROL:
            c.ready(name), c.trading()
            until(lambda: not bob.attempt("accept", offer).code, "a trade", 90)
            return "the status said `Taking trades`, and a trade was taken"
        until(lambda: "the unsealing key has been replaced" in c.log(name), "word of the key")
        until(lambda: c.http(name, "/ready")[0] == 503, "an unready gateway")
        checked = lambda: veil("cluster", "status", "--check", "--dir", c.dir, must=False)
        taken = bob.attempt("accept", offer, timeout=300)
        say("accept:", taken.code, taken.message[-150:], "| /ready:", c.http(name, "/ready"))
        check(
            not taken.code or within(10, lambda: checked().code),
            "the only gateway takes no trade, and `status --check` exits 0 with nothing waiting",
        )
        return "the status told the truth"


main(scenario)
