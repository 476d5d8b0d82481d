import shutil
import subprocess
import sys
from pathlib import Path
from urllib.request import urlretrieve

from harness import Daemon


def test_the_package_fits_the_types_of_the_api_as_it_is_served(
    daemon: Daemon, tmp_path: Path
) -> None:
    package = Path(__file__).parents[1]
    shutil.copytree(package / "src", tmp_path / "src")
    shutil.copy(package / "pyproject.toml", tmp_path)
    urlretrieve(f"http://127.0.0.1:{daemon.port}/openapi.json", tmp_path / "openapi.json")
    generate = [sys.executable, "-m", "datamodel_code_generator", "--input", "openapi.json"]
    subprocess.check_call(generate, cwd=tmp_path)
    subprocess.check_call(["mypy", "--python-executable", sys.executable, "src"], cwd=tmp_path)
