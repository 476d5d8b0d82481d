"""The thread that decides on actions hangs in the leading sequencer, as on a read that never returns. Another member must take over. Needs root."""

import ctypes

from raw import *

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


def ptrace(request, thread):
    if ctypes.CDLL(None).ptrace(request, thread, None, None):
        raise Broken(f"ptrace {request:#x} failed")


def is_core(thread):
    try:
        return (thread / "comm").read_text() == "core\n"
    except (FileNotFoundError, ProcessLookupError):
        return False


def scenario():
    with fleet() as c:
        owner, leader = Raw(c), c.leader("sequencer")["name"]
        threads = Path(f"/proc/{c.running[leader].pid}/task").iterdir()
        core = next(int(it.name) for it in threads if is_core(it))
        ptrace(PTRACE_SEIZE, core), ptrace(PTRACE_INTERRUPT, core)
        try:
            check(
                within(60, owner.withdraw, 1),
                f"no trade gets a receipt while the core of {leader} hangs",
            )
            check(within(30, lambda: c.http(leader, "/ready")[0] == 503), f"{leader} is ready")
        finally:
            ptrace(PTRACE_DETACH, core)
        return "another member took over"


main(scenario)
