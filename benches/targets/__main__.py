"""Plays one of the loads that have targets, and prints each figure beside its target.

On this machine:   targets run LOAD --out OUT
On many machines:  targets init LOAD --hosts FILE --out DIR, and copy DIR to every host
                   targets host DIR --name HOST --start-at TIME --out OUT, on every host at once
                   targets report OUT..., once their folders are gathered

docs/performance.md describes the loads. VEIL_UNPROVEN names the program to measure, or with
--proofs, VEIL. Both are in target/release by default.
"""

import argparse
import os
import signal
import sys
import tempfile
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path

import links
from layout import init, local_hosts
from loads import CLIENTS, LOADS, RESTING, Plan
from playing import play
from report import report

BUILT = Path(__file__).resolve().parents[2] / "target/release"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "targets", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run, setup, host, gather = (commands.add_parser(it) for it in ("run", "init", "host", "report"))
    for command in (run, setup):
        add = command.add_argument
        add("load", choices=LOADS)
        add("--rate", type=int, help="trades a second; for `overload`, the capacity")
        add("--traders", type=int, default=400_000)
        add("--seconds", type=int)
        add("--clients", type=int, default=CLIENTS, help="for `crowd`")
        add("--resting", type=int, default=RESTING, help="orders, for `crowd`")
        add("--seed", type=int, default=1)
        add("--aged", type=int, default=0, help="nullifiers at genesis")
        add("--proofs", action="store_true", help="use real proofs and the default ledger")
        add("--kill", action="append", metavar="VICTIM@SECOND", help="a role's leader, or `site`")
        add("--pause", action="store_true", help="pause those nodes, and do not kill them")
    run.add_argument("--round-trip", type=float, default=0, metavar="MS", help="between any nodes")
    setup.add_argument(
        "--hosts", type=Path, required=True, help="with a `load HOST` for each share"
    )
    host.add_argument("dir", type=Path)
    host.add_argument("--name", required=True, help="this machine, as the hosts file has it")
    host.add_argument("--start-at", type=datetime.fromisoformat, required=True, metavar="TIME")
    for command in (run, setup, host):
        command.add_argument("--out", type=Path, required=True, help="a new folder")
    gather.add_argument("outs", type=Path, nargs="+")
    for command in (run, gather):
        command.add_argument(
            "--stages", action="store_true", help="add leaders' stages and threads"
        )
    return parser.parse_args()


def program(has_proofs: bool) -> str:
    variable, name = ("VEIL", "veil") if has_proofs else ("VEIL_UNPROVEN", "veil-unproven")
    return os.path.abspath(os.environ.get(variable, BUILT / name))


def plan_of(options: argparse.Namespace) -> Plan:
    load = LOADS[options.load]
    seconds = options.seconds or load.seconds
    kills = [(victim, round(share * seconds)) for victim, share in load.kills]
    if options.kill:
        kills = [(victim, int(at)) for victim, at in (it.split("@") for it in options.kill)]
    return Plan(
        name=options.load,
        rate=options.rate or load.rate,
        traders=options.traders,
        seconds=seconds,
        seed=options.seed,
        aged=options.aged,
        has_proofs=options.proofs,
        kills=kills,
        pauses=options.pause,
        clients=options.clients if options.load == "crowd" else 0,
        resting=options.resting,
    )


def run_here(options: argparse.Namespace) -> bool:
    plan = plan_of(options)
    veil, has_sites = program(plan.has_proofs), LOADS[plan.name].has_sites
    is_delayed = has_sites or options.round_trip > 0
    if is_delayed:
        links.leave_the_real_network()
    with tempfile.TemporaryDirectory() as work, ExitStack() as cleanup:
        cluster, hosts = Path(work) / "cluster", local_hosts(plan, is_delayed)
        names = init(veil, plan, hosts, cluster)
        entries: dict[str, list[str]] = {name: [] for name in names}
        if is_delayed:
            entries = cleanup.enter_context(links.delayed(names, options.round_trip, has_sites))
        play(veil, cluster, entries, None, options.out)
    return report(veil, [options.out], options.stages)


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options, is_sound = arguments(), True
    match options.command:
        case "run":
            is_sound = run_here(options)
        case "init":
            init(program(options.proofs), plan_of(options), options.hosts.read_text(), options.out)
        case "host":
            veil = program(Plan.read(options.dir).has_proofs)
            play(veil, options.dir, {options.name: []}, options.start_at.timestamp(), options.out)
        case "report":
            veil = program(Plan.read(options.outs[0]).has_proofs)
            is_sound = report(veil, options.outs, options.stages)
    sys.exit(not is_sound)


main()
