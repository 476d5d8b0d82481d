"""A quote on a second device needs the note of the first device's offer. It ends that offer, and nothing warns of it.

With `control`, the second device places an order with the same terms, which warns."""

from clients_common import *


def scenario():
    with cluster("500ms", *SMALL) as c:
        alice, bob = c.funded(alice="100 ETH 1 FEE", bob="200000 USDC 1 FEE")
        offer = c.scratch / "offer.json"
        alice("offer", "--give", 90, "ETH", "--get", 180000, "USDC", "--out", offer)
        daemon = Daemon(alice.restored("second"))
        feed = Feed(daemon)
        if CONTROL:
            done = order(daemon, "sell", 20, 5000, post_only=True)
        else:
            done = daemon.quote(ask(5000, 20))
        c.blocks(4)
        said = [*done.json.get("warnings", []), *(it["message"] for it in feed.of("notice"))]
        said += daemon.log.read_text().splitlines()
        taken = bob.attempt("accept", offer)
        if not taken.code:
            raise Broken("the offer's note was not spent")
        check(
            any("offer" in line for line in said),
            f"the quote ended the other device's offer ({taken.message}), "
            f"and its answer, the feed and the daemon's log have no warning: {said}",
        )
        return "the device that ended the offer warned of it"


main(scenario)
