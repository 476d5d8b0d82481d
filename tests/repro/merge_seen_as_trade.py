"""While one device's `balance` waits a second for its gateway, another deposits and withdraws. The first must show a true balance, and invent no trade."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def slow_link(node, go):
    """A relay to `node` that passes nothing until `go` is set. Returns its URL, and an event for the first call."""
    address = node["url"].split("@")[1].split("/")[0]
    listener, called = socket.create_server(("127.0.0.1", 0)), threading.Event()

    def pump(source, sink):
        try:
            while data := source.recv(65536):
                go.wait()
                sink.sendall(data)
        except OSError:
            pass
        sink.close()

    def accept():
        while True:
            near, far = (
                listener.accept()[0],
                socket.create_connection(("127.0.0.1", int(address.split(":")[1]))),
            )
            called.set()
            for ends in ((near, far), (far, near)):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return node["url"].replace(address, "127.0.0.1:%d" % listener.getsockname()[1]), called


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        ledgers, gateway = (
            ",".join(node["url"] for node in c.nodes("ledger")),
            c.nodes("gateway")[0],
        )
        for attempt, (old, new) in enumerate([(100, 60), (60, 100)]):
            laptop, go = c.wallet(f"laptop-{attempt}"), threading.Event()
            laptop("fund", old, "USDC")
            phone = laptop.restored(f"phone-{attempt}")
            url, called = slow_link(gateway, go)
            if CONTROL:
                go.set()
            laptop("faucet", new, "USDC")
            laptop("deposit", new, "USDC")
            c.blocks(2)
            look = subprocess.Popen(
                [
                    VEIL,
                    "--json",
                    "wallet",
                    "balance",
                    "--wallet",
                    phone.dir,
                    "--ledger",
                    ledgers,
                    "--gateway",
                    url,
                ],
                env=ENV,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
            )
            called.wait(10)
            began = time.monotonic()
            laptop("balance", "--wait")
            laptop("withdraw", 110, "USDC")
            go.set()
            held_for, seen = time.monotonic() - began, finish(look)
            early = [
                (row["kind"], row["status"], row["gave_amount"], row["got_amount"])
                for row in rows_of(phone)
                if row["kind"] == "trade"
            ]
            c.settle(laptop)
            later = phone("history", "--all")
            rows = [
                (row["kind"], row["status"], row["gave_amount"], row["got_amount"])
                for row in later["history"]
                if row["kind"] == "trade"
            ]
            print(
                f"the laptop took {held_for:.1f} s; the phone saw {show(amounts(seen['balances']))}, up_to_date {seen['up_to_date']}; its trades: {early}, and once final {rows}"
            )
            shown = amounts(seen["balances"]).get("USDC", 0)
            check(
                shown in (old, old + new, 50) or not seen["up_to_date"],
                f"`balance` showed {shown} of 50 USDC with up_to_date true",
            )
            check(
                not early and not rows,
                f"a phrase that never traded lists {early}, and once that is final {rows}",
            )
        return "the second device listed only what happened"


main(scenario)
