"""An export is slow, a timer starts the next one to the same file, and that one is cut short. The first has reported success, so the file must be a whole export. In the control the second starts once the first has ended."""

from contextlib import suppress

from fleet import *
from lib import signal_child


def slow_link(url):
    """A URL of the same node, on a link that adds 150 ms each way."""
    address = url.split("@")[1].split("/")[0]
    host, port = address.rsplit(":", 1)
    server = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink):
        with suppress(OSError):
            while chunk := source.recv(1 << 22):
                time.sleep(0.15)
                sink.sendall(chunk)

    def accept():
        while True:
            ends = server.accept()[0], socket.create_connection((host, int(port)))
            for pair in ends, ends[::-1]:
                threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return url.replace(address, f"127.0.0.1:{server.getsockname()[1]}")


def scenario():
    with fleet(sequencer=1) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        alice("withdraw", 1, "ETH")
        c.quiet(alice)
        out, draft = c.scratch / "chain.bin", c.scratch / "chain.bin.partial"
        c.ledger("export", "--out", out)
        half, url = out.stat().st_size / 2, slow_link(c.nodes("ledger")[0]["url"])

        def export_until(has_size):
            line = [lib.VEIL, "--json", "ledger", "export", "--ledger", url, "--out", out]
            child = subprocess.Popen(line, env=ENV, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            c.children.append(child)
            within(15, lambda: draft.exists() and has_size(draft.stat().st_size), 0.002)
            signal_child(child, signal.SIGSTOP)
            return child

        first = export_until(lambda size: size > half)
        if CONTROL:
            first.send_signal(signal.SIGCONT), first.wait(60)
        second = export_until(lambda size: size < half)
        first.send_signal(signal.SIGCONT)
        first = finish(first)
        second.kill()
        audit = veil("audit", "--file", out, must=False)
        check(
            audit.code == 0,
            f"an export exited {first.code}, and replaced a good file with one for which `audit` "
            f"exits {audit.code}: {audit.json.get('bad_link')}",
        )
        return "the file is a whole export"


main(scenario)
