"""Each member of an exchange in turn is stopped, has its data copied to a new disk, and is started. The next waits for its `/ready`,
as the manual says. Resting orders must stay (O3, O5). The control waits two more seconds."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=3) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.quiet()
        order = alice("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        for turn, name in enumerate(c.named("exchange") * 2):
            c.stop(name)
            subprocess.run(
                ["cp", "-a", c.home(name) / "data", c.scratch / f"{turn}-{name}"], check=True
            )
            c.restore(name, turn)
            time.sleep(6)  # The copy takes this long.
            shown = until(lambda: not (it := alice.attempt("orders", order)).code and it, "order")
            if not check(
                shown["status"] == "open",
                f"at copy {turn + 1} the order is {shown['status']} ({shown['cause']})",
            ):
                return None
            c.start(name), c.ready(name)
            time.sleep(2 * CONTROL)
        return "the order stayed"


main(scenario)
