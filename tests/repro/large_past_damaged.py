"""`desk-ID-past` is too large to be checked at a start, and its pages of records read as zeros. A cancel must work, and a repeat must name the file."""

import zlib
from concurrent.futures import ThreadPoolExecutor

from patient import quoted
from wallet_past import *

CHECKED_BYTES_MAX = 16 << 20


def requote(bot, lane):
    for step in range(100):
        asks = [ask(2200 + n + step % 2, "0.01", f"q{lane}-{n}", limit="2100") for n in range(64)]
        quoted(bot, *asks)


def zero_records(data):
    for at in range(PAGE, len(data), PAGE):
        # Only encrypted values fail to shrink.
        if data[at] == LEAF and len(zlib.compress(data[at : at + 1024])) > 900:
            data[at : at + PAGE] = bytes(PAGE)


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        trader, file, _ = with_past(c)
        bot = Daemon(trader)
        with ThreadPoolExecutor(2) as pool:
            while file.stat().st_size <= 2 * CHECKED_BYTES_MAX:
                list(pool.map(lambda lane: requote(bot, lane), range(2)))
        bot.child.terminate()
        bot.child.wait()
        c.accepting()
        trader("sell", 1, "ETH/USDC", "--price", 3000)
        c.settle(trader)
        if file.stat().st_size <= CHECKED_BYTES_MAX:
            raise Broken("the file has shrunk")

        repeat = ("sell", "0.01", "ETH/USDC", "--price", 2000, "--ioc", "--request-id", "order-7")
        with damaged(trader, file, zero_records) as copy:
            again = copy.attempt(*repeat)
            is_right = again.json.get("repeated") if CONTROL else file.name in again.out
            check(is_right, f"a repeat exits {again.code}: {again.out or again.err}")
        with damaged(trader, file, zero_records) as copy:
            cancel = copy.attempt("cancel", "--all")
            check(not cancel.code, f"a cancel exits {cancel.code}: {cancel.out or cancel.err}")
        check(CONTROL or not trader("orders")["orders"], "the order is still open")
        return "the damage was named, and stopped no cancel"


main(scenario)
