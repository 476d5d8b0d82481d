"""A bot sends three calls on one connection: cancel the ask, set the ask, set the bid. The daemon is paused for 0.4 s. The ask must stand, as it came last. The control has no pause."""

from lib import signal_child
from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (maker,) = map(Daemon, c.funded(maker="50 ETH 50000 USDC 5 FEE"))
        c.accepting()
        link = socket.create_connection(("127.0.0.1", maker.port))
        answers = link.makefile("rb")

        def request(**call):
            body = json.dumps({"request_id": uuid.uuid4().hex} | call)
            return (
                f"POST /quotes HTTP/1.1\r\nHost: 127.0.0.1:{maker.port}\r\n"
                f"Authorization: Bearer {maker.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
            ).encode()

        def result():
            answers.readline()
            length = int(http.client.parse_headers(answers)["content-length"])
            return json.loads(answers.read(length))["results"][0]

        link.sendall(request(set=[ask(2000)]))
        result()
        if not CONTROL:
            signal_child(maker.child, signal.SIGSTOP)
            time.sleep(0.4)
        bid = ask(1900, name="bid", side="buy")
        link.sendall(request(cancel=["ask"]) + request(set=[ask(2010)]) + request(set=[bid]))
        maker.child.send_signal(signal.SIGCONT)
        for it in result(), result(), result():
            check(it["outcome"] == "done", f"the latest {it['name']} was refused: {it['message']}")
        return "the calls took effect in their order"


main(scenario)
