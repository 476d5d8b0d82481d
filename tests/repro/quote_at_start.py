"""A bot calls its daemon as soon as the port opens. The daemon's cancel of old quotes must not stop that call."""

import urllib.request

from lib import *

TOKEN = "a-public-token-that-is-only-for-tests"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        [maker] = c.funded(maker="2 ETH 1 FEE")
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        serve = [VEIL, "wallet", "--wallet", maker.dir, "serve", "--listen", address]
        c.children.append(subprocess.Popen(serve, env=ENV | {"VEIL_TOKEN": TOKEN}))
        quote = {"name": "ask", "side": "sell", "market": "ETH/USDC", "amount": "1", "price": "200"}
        request = urllib.request.Request(
            f"http://{address}/quotes",
            json.dumps({"request_id": "first", "set": [quote]}).encode(),
            {"Authorization": f"Bearer {TOKEN}"},
        )
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def call():
            try:
                return direct.open(request).read().decode()
            except urllib.error.HTTPError as error:
                return error.read().decode()
            except urllib.error.URLError:
                return None

        answer = until(call, "answer", 120, 0.01)
        check('"outcome"' in answer and '"cancelled"' not in answer, f"the call got {answer}")
        return "the first call was not cancelled"


main(scenario)
