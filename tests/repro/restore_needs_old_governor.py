"""The governor's keys are kept in three places, as the manual says. They are replaced after the last backup, and the new files take the old ones' places. After a restore, those files must still govern. In the control the keys stay in the cluster's directory."""

from ops_site import *


def scenario():
    with fleet(sequencer=1, block_time="500ms") as c:
        safe = c.scratch / "safe"
        safe.mkdir()
        names = [f"governor-{number}.key" for number in (1, 2, 3)]
        keys = [] if CONTROL else [it for name in names for it in ("--governor-key", safe / name)]

        def take_away():
            for name in [] if CONTROL else names:
                (c.dir / "keys" / name).replace(safe / name)

        take_away()
        back_up(c)
        c.operator("rotate-key", "governor", *keys)
        take_away()
        c.operator("set-fee", "0.001", *keys)
        lose_machines(c)
        if (restored := restore(c)).code:
            raise Broken(f"the restore failed: {restored.message}")

        result = c.operator("rotate-key", "authority", *keys, must=False)
        check(not result.code, f"with all three latest files, a decree fails: {result.message}")
        return "the latest files govern"


main(scenario)
