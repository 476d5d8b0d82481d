"""Two folders pay one invoice under one request id, from a deposit that no final batch has yet. One pays while the other asks whether that deposit has been taken in.

Both must say `done`, with one receipt. In the control the first folder has paid before the second starts.
"""

import grpc

from books import *
from wire import channel, serve

CONTROL = sys.argv[1:] == ["control"]
# The first question comes while the wallet catches up, and the second when it plans the payment.
PLANNING = 2
# The phone gives a question up after 3 s. If a busy machine holds it for so long, the race has not taken place.
HELD_MAX, ROUNDS = 2.5, 8


def race(c, laptop, payee):
    """Returns whether the race has taken place."""
    phone, invoice = laptop.restored(f"{laptop.dir.name}-phone"), payee.dir.with_suffix(".json")
    payee("invoice", 25, "USDC", "--out", invoice)
    pay = "pay", invoice, "--request-id", "rent"
    (gateway,) = c.nodes("gateway")
    upstream, questions, paid, held = channel(c, gateway), [], [], []

    def relay(method, requests, context):
        began = time.monotonic()
        context.send_initial_metadata(())
        if method.endswith("/AreLive"):
            questions.append(method)
        is_race = method.endswith("/AreLive") and len(questions) == PLANNING and not paid
        try:
            is_race and paid.append(laptop(*pay))
            yield from upstream.stream_stream(method)(requests)
        except grpc.RpcError as error:
            context.abort(error.code(), error.details())
        finally:
            is_race and held.append(time.monotonic() - began)

    CONTROL and paid.append(laptop(*pay))
    server, url = serve(c, gateway, relay)
    second = bare(phone, *pay, must=False, ledger=c.nodes("ledger"), gateway=[{"url": url}])
    server.stop(0)
    if not CONTROL:
        if len(questions) < PLANNING:
            raise Broken(f"the phone asked only {len(questions)} times: {second.message}")
        (seconds,) = until(lambda: held, "first payment", 120)
        print(f"the question was held for {seconds:.1f} s")
        if seconds > HELD_MAX and second.code:
            return False
    check(
        second.json.get("receipt") == paid[0]["receipt"],
        f"the second folder says: {second.message}",
    )
    return CONTROL or seconds <= HELD_MAX


def scenario():
    # The batch that takes the deposit in is final four blocks later at the earliest.
    with cluster("12s", "--sequencers", 1, "--exchanges", 0) as c:
        for nth in range(ROUNDS):
            if race(c, *c.funded(**{f"laptop{nth}": "100 USDC 1 FEE", f"payee{nth}": "1 FEE"})):
                return "both folders reported the one payment"
        raise Broken(f"no payment took under {HELD_MAX} s in {ROUNDS} rounds")


main(scenario)
