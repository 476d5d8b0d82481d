"""Two folders pay one invoice under one request id, from a deposit that no final batch has yet. One pays while the other asks whether that deposit has been taken in.

Both must say `done`, with one receipt. In the control the first folder has paid before the second starts.
"""

import grpc

from books import *
from wire import channel, serve

CONTROL = sys.argv[1:] == ["control"]
# The first question comes while the wallet catches up, and the second when it plans the payment.
PLANNING = 2


def race(c, laptop, payee):
    phone, invoice = laptop.restored("phone"), c.scratch / "invoice.json"
    payee("invoice", 25, "USDC", "--out", invoice)
    pay = "pay", invoice, "--request-id", "rent"
    (gateway,) = c.nodes("gateway")
    upstream, questions, paid = channel(c, gateway), [], []

    def relay(method, requests, context):
        context.send_initial_metadata(())
        if method.endswith("/AreLive"):
            questions.append(method)
            if len(questions) == PLANNING and not paid:
                paid.append(laptop(*pay))
        try:
            yield from upstream.stream_stream(method)(requests)
        except grpc.RpcError as error:
            context.abort(error.code(), error.details())

    CONTROL and paid.append(laptop(*pay))
    server, url = serve(c, gateway, relay)
    second = bare(phone, *pay, must=False, ledger=c.nodes("ledger"), gateway=[{"url": url}])
    server.stop(0)
    if not paid:
        raise Broken(f"the phone asked only {len(questions)} times: {second.message}")
    check(
        second.json.get("receipt") == paid[0]["receipt"],
        f"the second folder says: {second.message}",
    )


def scenario():
    # The batch that takes the deposit in is final four blocks later at the earliest.
    with cluster("12s", "--sequencers", 1, "--exchanges", 0) as c:
        race(c, *c.funded(laptop="100 USDC 1 FEE", payee="1 FEE"))
        return "both folders reported the one payment"


main(scenario)
