"""Check the bondchain that is installed beside this Python, and run the README's examples with it.

`make dist` runs this where only the wheel and its dependencies are installed, so it imports no test tool.
"""

import importlib
import os
import pkgutil
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import bondchain

ROOT = Path(__file__).parents[2]
SOURCE, INSTALLED = ROOT / "src" / "bondchain", Path(bondchain.__file__).parent


def check_files() -> None:
    """A missing C file would have stopped the build. Any other must be installed."""
    assert INSTALLED != SOURCE, "this is the checkout, and not an installed wheel"
    wanted = [path.relative_to(SOURCE) for path in SOURCE.rglob("[!.]*.*") if "__pycache__" not in path.parts]
    wanted = [path for path in wanted if path.suffix not in (".c", ".h", ".so")]
    missing = [str(path) for path in wanted if not (INSTALLED / path).exists()]
    assert not missing, f"the wheel lacks {', '.join(missing)}"


def check_imports() -> None:
    """This fails if a module needs a package that only developers have."""
    for module in pkgutil.walk_packages(bondchain.__path__, "bondchain."):
        if "._" not in module.name:  # Those are native, or are programs. The examples load them.
            importlib.import_module(module.name)


def shell(command: str, folder: str) -> str:
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    done = subprocess.run(command, shell=True, cwd=folder, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, f"{command}\n{done.stderr}"
    return done.stdout


def follow_readme(folder: str) -> None:
    readme = (ROOT / "README.md").read_text()
    commands = re.findall(r"^    (bondchain .*)", readme, re.MULTILINE)
    scripts = re.findall(r"```python\n(.*?)```", readme, re.DOTALL)
    assert commands and scripts
    Path(folder, "example.py").write_text("".join(scripts))
    for command in [*commands, "python example.py"]:
        began_s = time.monotonic()
        shell(command, folder)
        print(f"{time.monotonic() - began_s:5.1f} s  {command}", flush=True)


def check_dashboard(folder: str) -> None:
    url = shell("bondchain cluster up --dir cluster --nodes 1", folder).strip()
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as page:
            assert b"main.js" in page.read()
    finally:
        shell("bondchain cluster down --dir cluster", folder)


if __name__ == "__main__":
    check_files()
    check_imports()
    with tempfile.TemporaryDirectory() as folder:
        follow_readme(folder)
        check_dashboard(folder)
    print(f"The installation in {INSTALLED} works.")
