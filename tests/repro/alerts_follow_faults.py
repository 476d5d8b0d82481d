"""A real Prometheus watches a cluster that trades orders and swaps, with the rules of deploy/alerts.yml at six times their pace. Each fault must raise its alerts, and none of those may fire before. Every rule must evaluate, every metric that one names must have had samples, and every query of deploy/grafana.json must give a number. Needs root."""

from urllib.parse import urlencode

from faulty import Clock, Disk, private_mounts
from ops_prometheus import *
from ops_trading import Traders

PACE = 6
# An auditor and a backup report these, and deploy/alerts.test.yml has their alerts.
OF_OTHER_JOBS = {"veil_audit_height", "veil_backup_age_seconds"}
# A busy machine can rightly raise these with no fault.
OF_THE_MACHINE = re.compile("Slow|Disk|Memory|Prover|Overloaded")


def firing(prometheus):
    return {*prometheus.firing("page"), *prometheus.firing("ticket")}


def expect(prometheus, fault, *alerts):
    seen = set()
    within(100, lambda: seen.update(firing(prometheus)) or seen >= set(alerts), 0.5)
    say(fault, "raised", *sorted(seen))
    check(seen >= set(alerts), f"{fault} did not raise {set(alerts) - seen}")


def has_numbers(prometheus, query, since):
    asked = urlencode({"query": query, "start": since, "end": time.time(), "step": 1})
    series = prometheus.get(f"query_range?{asked}").get("result", [])
    return any(value != "NaN" for it in series for _, value in it["values"])


def check_queries(prometheus, since):
    rules = [rule for group in prometheus.get("rules")["groups"] for rule in group["rules"]]
    for rule in rules:
        check(rule["health"] == "ok", f"{rule['name']} fails: {rule.get('lastError')}")
    named = {name for rule in rules for name in re.findall(r"veil[_:][\w:]+", rule["query"])}
    for name in sorted(named - OF_OTHER_JOBS):
        check(has_numbers(prometheus, name, since), f"a rule names {name}, which had no samples")
    panels = json.loads((DEPLOY / "grafana.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    for query in queries:
        quick = hastened(query.replace("$__rate_interval", "1m"), PACE)
        check(has_numbers(prometheus, quick, since), f"the dashboard gets nothing from {query}")
    return len(rules), len(queries)


def slow_disk(disk):
    disk.freeze()
    time.sleep(1.5)
    disk.thaw()


def scenario():
    with fleet(block_time="2s", sequencer=1, exchange=1) as c:
        clock = Clock(c)
        c.stop("sequencer-0")
        with Disk(c.home("sequencer-0") / "data", 4096, ext4=True) as disk:
            c.start("sequencer-0", env=clock.env)
            c.trading()
            since, prometheus = time.time(), Prometheus(c, PACE)
            load = ["load", "--cluster", c.dir, "--out", c.scratch / "load"]
            load += ["--rate", 5, "--traders", 30, "--seconds", 500]
            with open(c.scratch / "load.log", "w") as log:
                line = [lib.VEIL, *map(str, load)]
                c.children.append(subprocess.Popen(line, env=ENV, stdout=log, stderr=log))
            traders = Traders(c)
            with meanwhile(lambda: traders.trade(ioc=True)):
                traders.await_fills("at first")
                until((c.scratch / "load" / "started").exists, "swaps", 120)
                c.blocks(10)
                early = {it for it in firing(prometheus) if not OF_THE_MACHINE.search(it)}
                check(not early, f"a healthy cluster raised {early}")

                clock.set(60)
                with meanwhile(lambda: slow_disk(disk), 0.05):
                    alerts = "DiskSlow", "OrdersSlow", "OrdersStalling", "ReceiptsSlow"
                    expect(prometheus, "a slow disk", *alerts)
                expect(prometheus, "a step of a clock", "ClockStepped", "ClockWrong")
                c.kill("prover-0")
                expect(prometheus, "an empty pool", "RefusingTrades", "OrdersRejected", "NodeDown")
                c.kill("sequencer-0", "exchange-0", "ledger-0")
                alerts = "NoSequencerLeader", "ExchangeDown", "LedgerStopped", "ReplicaDown"
                expect(prometheus, "the loss of three roles", *alerts, "NoGateway")
                rules, queries = check_queries(prometheus, since)
        return f"each fault raised its alerts, and {rules} rules and {queries} queries work"


private_mounts()
main(scenario)
