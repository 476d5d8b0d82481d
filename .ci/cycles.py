"""Fails if any source files import each other in a circle.

A path counts for the file that defines its item, however it is re-exported. Unit tests do not count.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

Module = tuple[str, ...]
USE = re.compile(r"(\bpub(?:\(\w+\))? )?\buse ([^;]+);")


def source(file: Path) -> str:
    """The file without its comments, strings and inline tests."""
    code = re.sub(r"""//.*|\(in [\w:]+\)|'\\?"'|"(?:\\[\s\S]|[^"\\])*\"""", "", file.read_text())
    return re.split(r"#\[cfg\(test\)\]\s+mod \w+ \{", code)[0]


def paths(tree: str) -> Iterator[Module]:
    """The paths in the argument of a `use`."""
    prefixes: list[Module] = [()]
    path: Module = ()
    for token in re.findall(r"\w+|[{},]", re.sub(r" as \w+", "", tree) + ","):
        if token == "{":
            prefixes.append(prefixes[-1] + path)
        elif token not in ",}":
            path += (token,)
            continue
        elif path:
            yield prefixes[-1] + path
        if token == "}":
            prefixes.pop()
        path = ()


def imports(src: Path) -> dict[Path, set[Path]]:
    """The files that each file of a crate uses."""
    files = {
        tuple(
            p
            for p in file.relative_to(src).with_suffix("").parts
            if p not in ("lib", "main", "mod")
        ): file
        for file in sorted(src.rglob("*.rs"), reverse=True)
        if not {"tests", "testing"} & set(file.with_suffix("").parts)
    }
    code = {module: source(file) for module, file in files.items()}
    uses = {
        m: [path for _, tree in USE.findall(text) for path in paths(tree)]
        for m, text in code.items()
    }

    def home(module: Module, path: Module) -> Module | None:
        at = module
        for step, name in enumerate(path):
            if name in ("crate", "super", "self"):
                at = {"crate": (), "super": at[:-1], "self": at}[name]
            elif (*at, name) in files:
                at = (*at, name)
            elif step == 0:
                return None
            else:
                again = (
                    it for it in uses.get(at, []) if it[-1] == name and (at, it) != (module, path)
                )
                return next((home(at, it) for it in again), at)
        return at

    graph = {}
    for module, text in code.items():
        body = re.sub(r"\bmod \w+;", "", USE.sub("", text))
        used = [
            path
            for public, tree in USE.findall(text)
            for path in paths(tree)
            if not public or re.search(rf"(?<!  )\b{path[-1]}\b", body)
        ]
        used += [tuple(it.split("::")) for it in re.findall(r"\b\w+(?:::\w+)+", body)]
        homes = {home(module, path) for path in used} - {module}
        graph[files[module]] = {files[it] for it in homes if it in files}
    return graph


def reached(graph: dict[Path, set[Path]], start: Path) -> set[Path]:
    seen, todo = set[Path](), [start]
    while todo:
        new = graph[todo.pop()] - seen
        seen |= new
        todo += new
    return seen


circles = set()
for src in Path("crates").glob("*/src"):
    graph = imports(src)
    reach = {file: reached(graph, file) for file in graph}
    circles |= {frozenset(it for it in reach[file] if file in reach[it]) for file in graph}
for circle in sorted(map(sorted, circles - {frozenset()})):
    print("These files import each other:", *circle)
sys.exit(any(circles))
