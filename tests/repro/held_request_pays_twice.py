"""A link holds one message of a payment back, while a copied and a restored folder repeat its request id with other funds at hand.
The message then arrives. Whichever message it was, the request must be paid once, and be `done` in every folder."""

import itertools

import grpc

from books import *
from wire import channel, serve

CONTROL = sys.argv[1:] == ["control"]  # The message arrives before the other folders run.


class Link:
    """Relays to the nodes of `role`, and holds every submission from number `held` on until it is opened."""

    def __init__(self, c, role, held):
        self.is_holding, self.is_open = threading.Event(), threading.Event()
        self.numbers, self.held, self.nodes = itertools.count(), held, []
        for node in c.nodes(role):
            server, url = serve(c, node, self.relay_to(channel(c, node)))
            c.servers.append(server)
            self.nodes.append({"url": url})

    def delayed(self, requests):
        for request in requests:
            if request and next(self.numbers) >= self.held:
                self.is_holding.set()
                self.is_open.wait(120)
            yield request

    def relay_to(self, upstream):
        def relay(method, requests, context):
            if method.endswith("/Submit"):
                context.send_initial_metadata(())
                requests = self.delayed(requests)
            try:
                yield from upstream.stream_stream(method)(requests)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        return relay


def play(c, verb, held):
    """Returns whether the command had a message with that number."""
    name = f"{verb}-{held}"
    (laptop,) = c.funded(**{name: "500 USDC 1 FEE"})
    supplier = c.wallet(f"{name}-supplier")
    laptop("withdraw", 200, "USDC", "--wait")
    others = [laptop.copy(f"{name}-copy"), laptop.restored(f"{name}-phone")]
    payee = () if verb == "deposit" else ("--to", supplier.account)
    request = (verb, 100, "USDC", *payee, "--request-id", "bill-7")

    nodes = {role: c.nodes(role) for role in ("ledger", "gateway")}
    role = "gateway" if verb == "withdraw" else "ledger"
    link = Link(c, role, held)
    first = threading.Thread(
        target=lambda: bare(laptop, *request, must=False, **{**nodes, role: link.nodes})
    )
    first.start()
    until(lambda: link.is_holding.is_set() or not first.is_alive(), "message")
    if not link.is_holding.is_set():
        return False
    if CONTROL:
        link.is_open.set()
        first.join()

    # These funds would be the first choice of a folder that knew nothing of the request.
    if verb == "withdraw":
        others[0]("fund", 9000, "USDC", 9, "FEE")
    else:
        others[0]("faucet", 300, "USDC", "--wait")
    told = [finish(child).code for child in [it.spawn(*request, "--wait") for it in others]]
    link.is_open.set()
    first.join()
    laptop("balance")
    told += [folder.attempt(*request, "--wait").code for folder in (laptop, *others)]
    c.blocks(6)
    c.settle(laptop)
    paid = laptop.held()["USDC"] - 300 if verb == "deposit" else on_ledger(supplier, "USDC")
    check(
        paid == 100 and not any(told),
        f"with message {held} held, `{verb}` of 100 USDC moved {paid}, and its repeats exited {told}",
    )
    return True


def scenario():
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        for verb in ("withdraw", "transfer", "deposit"):
            if not next(held for held in itertools.count() if not play(c, verb, held)):
                raise Broken(f"no message of `{verb}` was held")
        return "each request was paid once"


main(scenario)
