"""Type-checks and runs the code of the guide, with the installed packages."""

import re
import shlex
import subprocess

from adapters import INSTALLED, ROOT
from conftest import fermata

GUIDE = (ROOT / "docs/typescript-and-python.md").read_text()


def test_the_guide_commits_a_purchase_in_two_languages(nodes):
    def block(language):
        code = re.search(rf"```{language}\n(.*?)```", GUIDE, re.DOTALL)[1]
        return code.replace("http://127.0.0.1:7100", nodes[0]["http"])

    deploy = shlex.split(block("sh").partition("./fermata deploy")[2].replace("\\\n", ""))
    fermata("deploy", ROOT / deploy[0], *deploy[1:])
    (INSTALLED / "supplier.mts").write_text(block("ts"))
    (INSTALLED / "buy.py").write_text(block("python"))
    tools = ROOT / "sdk/typescript/node_modules"
    options = ["--strict", "--module", "nodenext", "--typeRoots", tools / "@types", "--types", "node"]
    subprocess.check_call([tools / ".bin/tsc", *options, "supplier.mts"], cwd=INSTALLED)
    python = INSTALLED / "venv/bin/python"
    subprocess.check_call([python, "-m", "mypy", "--strict", "buy.py"], cwd=INSTALLED)

    with subprocess.Popen(["node", "supplier.mjs"], cwd=INSTALLED) as supplier:
        try:
            printed = subprocess.check_output([python, "buy.py"], cwd=INSTALLED, text=True, timeout=120)
        finally:
            supplier.terminate()
    assert f"It prints `{printed.strip()}`" in GUIDE
    assert supplier.returncode == 0
