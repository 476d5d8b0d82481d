"""A first copy that lay in a paused gateway must not be taken after a rebuild, when its resend was refused before. Nor may one that reaches the old stream long after the gateway has woken, as when its machine was suspended with its clock stopped.

With `control` the sequencers keep their data.
"""

from raw import *


def scenario():
    with fleet(sequencer=1, gateway=2) as c:
        raw = Raw(c)
        era = client.era_of(raw.gateway)
        outgoing, replies = raw.gateway.stream("Submit")

        answers = (answer for reply in replies for answer in client.fields(reply).get(1, []))

        def send(number, action):
            outgoing.put(client.submission(number, action, False, era))

        def answer_to(number):
            try:
                return next(it for other, it in map(client.outcome, answers) if other == number)
            except client.grpc.RpcError:
                return "unknown"

        # The stream must be open before the pause.
        send(0, b"malformed")
        if answer_to(0) == "unknown":
            raise Broken("the stream did not open")
        (c.scratch / "public" / "keys" / "gateway-1").symlink_to(c.dir / "gateway-1" / "keys")
        raw.gateway = client.Node(c.scratch / "public", c.nodes("gateway")[1])
        until(lambda: c.status()["batches"]["final"], "a final batch")
        c.kill("prover-0")
        until(lambda: not c.status()["accepting"], "refusal")

        c.signal(signal.SIGSTOP, "gateway-0")
        action, delayed = raw.withdrawal(), raw.withdrawal()
        # Behind these, the action is read only when the gateway has seen that its leader is gone.
        for number in range(2, 200):
            send(number, bytes(200))
        send(1, action)
        for copy in action, delayed:
            refusal = raw.send(copy, resend=True)
            if refusal in ("receipt", "unknown"):
                raise Broken(f"the resend got {refusal}")
        c.start("prover-0")
        c.kill("sequencer-0")
        if not CONTROL:
            c.wipe("sequencer-0")
        c.start("sequencer-0")
        c.rebuild("--yes", timeout=200)
        until(lambda: raw.withdraw(1), "a receipt after the rebuild")

        c.signal(signal.SIGCONT, "gateway-0")
        late = answer_to(1)
        check(late != "receipt", f"an action that was refused ({refusal}) got a receipt")
        # By now the gateway's clock gives it no reason to doubt what it reads.
        time.sleep(3)
        c.ready("gateway-0")
        send(200, delayed)
        check(answer_to(200) != "receipt", "a refused action got a receipt long after the pause")
        check(raw.look_up() != "spent", "a refused action has spent its note")
        return f"the copy that waited got {late}"


main(scenario)
