"""A 0.6.0 cluster is backed up (upgrading.md, step 1), upgraded to the latest rules, exported, lost, and restored with --export. It must take orders again. In the control the backup is also repeated after the upgrade."""

from ops_site import *


def scenario():
    new = lib.VEIL
    use(os.environ["VEIL_OLD"])
    with fleet(exchange=1) as c:
        (bob,) = c.funded(bob="5 ETH 1 FEE")
        c.quiet(bob)
        back_up(c)
        use(new)
        for name in list(c.running):
            c.stop(name), c.start(name), c.ready(name)
        until(lambda: c.operator("upgrade", must=False).code == 0, "upgrade", 60, 2)
        c.blocks(6)
        if CONTROL:
            back_up(c)
        export = c.scratch / "export"
        c.ledger("export", "--out", export)
        lose_machines(c)
        last = restore(c, "--export", export)
        if last.code:
            raise Broken(last.message)
        c.trading()
        say("upgrade:", c.operator("upgrade").json)
        status = c.status()
        say(status["trading"], status["warnings"], {it["format_level"] for it in status["nodes"]})
        sell = lambda: bob.attempt("sell", 1, "ETH/USDC", "--price", 10)
        sale = sell()
        if not check(
            sale.code == 0, f"the status says trading, but an order gives: {sale.message}"
        ):
            veil("cluster", "raise-formats", "--dir", c.dir, "--yes")
            say("after raise-formats an order gives", sell().code)
        return "the restored cluster takes orders"


main(scenario)
