"""With `--ledger` alone, a wallet command must call nobody but the ledger, even if the wallet has an open order."""

from lib import *

CONTROL = "control" in sys.argv


def scenario():
    with cluster() as c:
        (w,) = c.funded(w="10 ETH 5 FEE")
        order = w("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        if CONTROL:
            w("cancel", order)
        ledger, others, calls = (
            ",".join(n["url"] for n in c.nodes("ledger")),
            c.nodes("exchange") + c.nodes("gateway"),
            [],
        )
        alone = lambda *args: veil("wallet", *args, "--wallet", w.dir, "--ledger", ledger)
        # Listeners take the place of the other nodes, and count who calls.
        c.kill(*others)

        def listen(node, port):
            while True:
                port.accept()[0].close()
                calls.append(node["role"])

        for node in others:
            host, number = node["url"].split("@")[1].split("/")[0].split(":")
            threading.Thread(
                target=listen, args=(node, socket.create_server((host, int(number)))), daemon=True
            ).start()
        time.sleep(3)
        if calls:
            raise Broken("the ports are called with no wallet running")
        for command in "balance", "history", "orders":
            alone(command)
            print(f"`{command} --ledger URL` made {len(calls)} connections to {sorted(set(calls))}")
            check(
                not calls, f"`{command} --ledger URL` called the {' and '.join(sorted(set(calls)))}"
            )
            time.sleep(0.5)
            calls.clear()
        return "only the ledger was called"


main(scenario)
