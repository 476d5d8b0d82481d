import pytest

from veilmarket.ccxt.structures import select


@pytest.mark.parametrize("step", [0, 1])
@pytest.mark.parametrize("limit", [2, 3, 5, 20])
def test_paging_by_time_gives_every_item(step: int, limit: int) -> None:
    times = [10, *[11] * 5, 12, 13, *[14] * 3, 15]
    items = [{"id": id, "symbol": "A/B", "timestamp": time} for id, time in enumerate(times)]
    found: set[int] = set()
    since = 1
    while new := [item for item in select(items, None, since, limit) if item["id"] not in found]:
        found |= {item["id"] for item in new}
        since = new[-1]["timestamp"] + step
    assert len(found) == len(items)
