"""The receipt key was replaced, and only `keys` from before that survive the loss of every machine. After `restore --without-keys` and `rotate-key receipt`, the cluster must trade again, and settle a withdrawal that had only its receipt at the backup. In the control the latest keys survive."""

from ops_site import *
from patient import steadily


def scenario():
    with fleet(sequencer=1) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        shutil.copytree(c.dir / "keys", c.scratch / "safe")
        c.operator("rotate-key", "receipt")
        c.quiet(alice)
        c.stop(*c.named("prover"))
        receipt = steadily(alice, "withdraw", 7, "USDC")["receipts"][0]
        back_up(c)
        lose_machines(c)
        if not CONTROL:
            shutil.rmtree(c.dir)
            shutil.copytree(c.scratch / "safe", c.dir / "keys")
        restore(c, "--without-keys", timeout=30)
        c.operator("rotate-key", "receipt", timeout=200)
        if not within(60, lambda: c.status().get("accepting")):
            check(False, f"trades stay refused: {c.status()['refusing']}")
            return None
        status = lambda: veil("receipt", "--cluster", c.dir, receipt)["status"]
        check(within(60, lambda: status() in SETTLED), f"the backup's receipt is {status()}")
        steadily(alice, "withdraw", 1, "USDC")
        return "it trades under the new key"


main(scenario)
