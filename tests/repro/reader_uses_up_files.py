"""A read-only token can do nothing but read. Its holder leaves 1,100 connections open after one call each, to a daemon with the usual limit of 1,024 files. The owner must still be able to cancel. In the control the reader closes them."""

import resource
from contextlib import suppress

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        (owner,) = c.funded(owner="10 ETH 5 FEE")
        token = owner("token", "add", "books", "--read-only")["token"]
        _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard))
        bot, leaked = Daemon(owner), []
        resource.setrlimit(resource.RLIMIT_NOFILE, (4096, hard))
        order(bot, "sell", 1, 2000)
        with suppress(OSError):
            for _ in range(1100):
                leaked.append(link := http.client.HTTPConnection("127.0.0.1", bot.port, timeout=2))
                link.request("GET", "/markets", headers={"Authorization": f"Bearer {token}"})
                link.getresponse().read()
                CONTROL and link.close()
        call = bot.send("POST", "/cancel", {"request_id": "out", "all": True})
        call.sock.settimeout(45)
        try:
            said = answer(call).code
        except OSError:
            said = "no answer in 45 s"
        print(bot.log.read_text()[-300:])
        check(
            not said,
            f"beside {len(leaked)} idle connections of a reader, the owner's cancel got {said}",
        )
        check(bot.child.poll() is None, "the daemon has ended")
        return "the owner could cancel"


main(scenario)
