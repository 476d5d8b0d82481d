"""A quote is set again while the daemon is signing it anew for the setting before. The later setting
is `done`, so it must be what stands. In the control it is sent once the first has been answered."""

from fleet import *

FIRST = {
    "a smaller amount": {"amount": "0.1"},
    "a tighter limit": {"price": "2100", "limit": "2050"},
}


def scenario():
    with fleet(block_time="2s", sequencer=1, exchange=1) as c:
        maker, taker = map(Daemon, c.funded(maker="50 ETH 5 FEE", taker="90000 USDC 5 FEE"))
        for number, (what, change) in enumerate(FIRST.items()):
            usual = ask(2000, 1, name=f"ask-{number}", limit="1900")
            maker.quote(usual)
            time.sleep(0.5)

            def send(name, setting):
                body = {"request_id": f"{name}-{number}", "set": [setting]}
                link = maker.send("POST", "/quotes", body)
                time.sleep(0.05)
                return link

            # The pause only stands for the round trip to the sequencers.
            c.signal(signal.SIGSTOP, *c.named("sequencer"))
            first = send("first", usual | change)
            second = None if CONTROL else send("second", usual)
            c.signal(signal.SIGCONT, *c.named("sequencer"))
            first.getresponse().read()
            answer = json.load((second or send("second", usual)).getresponse())
            if answer["results"][0]["outcome"] != "done":
                raise Broken(f"the second setting gave {answer}")

            time.sleep(2)
            (shown,) = maker.get("/quotes")["quotes"]
            buy = {"market": "ETH/USDC", "side": "buy", "amount": "1", "price": "2000", "ioc": True}
            filled = taker.post("/orders", must=False, **buy).json.get("filled", "0")
            check(
                filled == "1",
                f"just after {what}, a setting of 1 ETH at 2000 was `done`, and is listed as "
                f"{shown['status']} for {shown['amount']}, but a taker could buy {filled}",
            )
            maker.call("DELETE", "/quotes")
        return "the later setting stood in full"


main(scenario)
