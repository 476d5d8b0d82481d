from collections.abc import Iterator

import pytest
from harness import Cluster, Daemon

from veilmarket.ccxt import veilmarket


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("veil"))
    nodes = "--sequencers 1 --gateways 1 --provers 1 --prover-slots 2 --exchange-members 1"
    cluster.veil(f"cluster up --block-time 1s --proof-cost 0s {nodes}")
    yield cluster
    cluster.veil("cluster down")


@pytest.fixture(scope="session")
def daemon(cluster: Cluster) -> Iterator[Daemon]:
    yield (daemon := Daemon(cluster, "bot"))
    daemon.kill()


@pytest.fixture(scope="session")
def other_daemon(cluster: Cluster) -> Iterator[Daemon]:
    yield (daemon := Daemon(cluster, "other"))
    daemon.kill()


@pytest.fixture
def exchange(daemon: Daemon) -> Iterator[veilmarket]:
    yield (exchange := veilmarket(daemon.config()))
    exchange.cancel_all_orders()


@pytest.fixture
def other(other_daemon: Daemon) -> Iterator[veilmarket]:
    yield (exchange := veilmarket(other_daemon.config()))
    exchange.cancel_all_orders()
