"""The exchange hangs for 6 s under `veil load --through exchange`: the run must trade again afterwards."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=3, block_time="2s") as c:

        def fills():
            lines = c.http(c.leader("exchange")["name"], "/metrics")[1].splitlines()
            return int(
                next(
                    line for line in lines if line.startswith("veil_exchange_fills_total")
                ).split()[-1]
            )

        load = subprocess.Popen(
            [
                lib.VEIL,
                "--json",
                "load",
                "--cluster",
                c.dir,
                "--out",
                c.scratch / "run",
                "--through",
                "exchange",
                "--rate",
                "30",
                "--traders",
                "100",
                "--seconds",
                "40",
                "--patience",
                "90s",
            ],
            env=ENV,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        c.children.append(load)
        until(lambda: fills() > 100, "trading", 120)
        c.signal(signal.SIGSTOP, *c.named("exchange"))
        time.sleep(0.5 if CONTROL else 6)
        c.signal(signal.SIGCONT, *c.named("exchange"))
        time.sleep(10)
        before = fills()
        time.sleep(10)
        later, run = fills() - before, finish(load, 200)
        say(
            "exit",
            run.code,
            {key: run.json.get(key) for key in ("offered", "receipted", "refusal_reasons")},
        )
        check(
            later > 150,
            f"from 10 to 20 s after the exchange was back, the run made {later} of about 300 trades",
        )
        return "the run went on trading"


main(scenario)
