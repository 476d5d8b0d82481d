"""A trading cluster of VEIL_OLD is upgraded by the changelog's steps. Its unsettled receipt, order, offer, exit and fills must all carry on."""

from fleet import *

FOR_LONG = ("--expires", "1h")


def scenario():
    new = lib.VEIL
    use(OLD)
    with fleet(ledger=3, exchange=3) as c:
        alice, bob, carol, dave = c.funded(
            alice="1000 USDC 1 FEE", bob="5 ETH 1 FEE", carol="2 BTC 1 FEE", dave="2 BTC 1 FEE"
        )
        offer = c.scratch / "offer.json"
        alice("offer", "--give", 50, "USDC", "--get", 1, "ETH", "--out", offer)
        bob("sell", 2, "ETH/USDC", "--price", 200, *FOR_LONG)
        daemon = Daemon(dave)
        daemon.quote(ask(30, 2, market="BTC/USDC"))
        alice("buy", 1, "BTC/USDC", "--price", 30)
        c.quiet(alice, bob)
        daemon.child.terminate(), daemon.child.wait(60)

        # The prover dies before this fill has a proof.
        alice("buy", 1, "ETH/USDC", "--price", 200)
        c.kill("prover-0")
        force = "--force" in veil("wallet", "exit", "--help").out
        carol("exit", *["--force"] * force)
        if rows(alice)[-1][2] != "receipted":
            raise Broken(f"the fill is {rows(alice)[-1][2]}")
        names = list(c.running)
        c.stop(*names)

        use(new)
        c.upgrade_folders()
        c.start(*names)
        c.leader("sequencer")
        daemon = Daemon(dave)
        c.start_rules()
        c.operator("set-fee", "0.0008")

        c.trading()
        (ended,) = bob("orders", "--all")["orders"]
        check((ended["cause"], ended["filled"]) == ("upgraded", "1"), f"the old order is {ended}")
        bob("orders", "--place-again")
        bob("accept", offer)
        alice("buy", 1, "ETH/USDC", "--price", 200, "--ioc")
        daemon.quote(ask(40, 1, market="BTC/USDC"))
        alice("buy", 1, "BTC/USDC", "--price", 40, "--ioc")
        until(lambda: not carol.held(), "payment of the exit", 120, 1)
        c.quiet(alice, bob, carol, dave)
        for wallet, held in [
            (alice, {"USDC": 480, "ETH": 3, "BTC": 2}),
            (bob, {"USDC": 450, "ETH": 2}),
            (dave, {"USDC": 70}),
        ]:
            for folder in wallet, wallet.restored(f"{wallet.dir.name}-again"):
                check(folder.held() == held, f"{folder.dir.name} holds {show(folder.held())}")
        check(carol.held("ledger_balances") == {"BTC": 2}, "the exit is not on the ledger")
        fills = [fill["sequence"] for fill in daemon.get("/fills?after=0")["fills"]]
        check(fills == [1, 2], f"the daemon's fills are {fills}")
        check(not daemon.get("/orders")["orders"], "an order of the daemon's is left")
        c.audit()
        return "nothing was lost"


main(scenario)
