"""Loses the packets from a node to one daemon, which goes on sending."""

from cuttable import *


@contextmanager
def deaf(bot, node, is_deaf=True):
    port = address(node).rsplit(":", 1)[1]
    sockets = subprocess.check_output(["ss", "-Htnp", "dport", "=", port], text=True).splitlines()
    own = [it.split()[3].rsplit(":", 1)[1] for it in sockets if f"pid={bot.child.pid}," in it]
    rule = f"tcp sport {port} tcp dport {{ {', '.join(own)} }} {'drop' if is_deaf else 'accept'}"
    table = (
        f"table inet lose {{\nchain out {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "lose"], check=True)


def outcomes(bot, call, body):
    """Waits for the call, and then repeats it for as long as its outcome is unknown."""
    call.getresponse().read()
    answer = until(
        lambda: not (it := bot.call("POST", "/quotes", body, False)).code and it, "outcome"
    )
    return [it["outcome"] for it in answer["results"]]
