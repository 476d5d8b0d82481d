"""`cluster remove` of an exchange gets Ctrl-C while it waits for a hung gateway, and is run again. The exchange's orders must end, and its markets must get a new home. In the control the first run is left alone."""

from fleet import *


def scenario():
    with fleet(gateway=2, exchange=1) as c:
        (gone,) = c.add(exchange=1)
        c.operator("market", "ETH/USDC", "--home", gone)
        c.trading()
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="5 ETH 1 FEE")
        alice("sell", 1, "ETH/USDC", "--price", 200)

        c.signal(signal.SIGSTOP, "gateway-1")
        line = ["cluster", "remove", "--dir", str(c.dir), gone]
        first = subprocess.Popen([lib.VEIL, *line], env=ENV)
        c.children.append(first)
        until(lambda: "removed" in (c.dir / "cluster.toml").read_text(), "saved list")
        time.sleep(1)
        if not CONTROL:
            first.send_signal(signal.SIGTERM)
        say("the first run gave", first.wait(60))
        c.signal(signal.SIGCONT, "gateway-1")
        again = veil(*line)
        say("the second run gave", again.code, again.json, again.err)
        c.kill(gone)
        time.sleep(10)

        home = c.operator("market", "ETH/USDC")["home"]
        check(home != gone, f"after the rerun, the home of ETH/USDC is still the removed {gone}")
        left = [order["status"] for order in alice("orders")["orders"]]
        check("open" not in left, "an order on the removed exchange is still open")
        sale = bob.attempt("sell", 1, "ETH/USDC", "--price", 200)
        verdict = veil("cluster", "status", "--dir", c.dir, "--check", must=False)
        check(
            sale.code == 0,
            f"`status --check` gives {verdict.code} with warnings {verdict.json.get('warnings')}, "
            f"and a new order fails: {sale.message}",
        )
        return "the exchange's orders ended, and its market has a new home"


main(scenario)
