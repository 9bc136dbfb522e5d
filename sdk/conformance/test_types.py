"""The files that `fermata types` writes accept a right program, which then runs, and refuse each misspelling."""

import re
import subprocess

import pytest

from adapters import HERE, INSTALLED, JAVA, LIBRARIES, ROOT
from conftest import fermata

TYPESCRIPT = """
import { Client, Service } from "./shapes.mjs";
const client = new Client({ urls: ["URL"] });
const packer = new Service("packer").on("pack", (order) => ({
  kilos: order.parts.length + 7,
}));
const worker = client.work(packer);
const box = await client.run("typed-ts", "ship", {
  client: { from: "ts" },
  cents: 5n, prices: { a: 1.5 }, parts: [],
  gifts: 1,
  size: "SMALL",
  payment: { type: "Card", number: "1" },
});
await client.transact("typed-ts-2", {
  take: [{ channel: "boxes", key: "ts", match: { kilos: 7 } }],
  put: [{ channel: "boxes", key: "ts", tuple: { kilos: 8 } }],
});
const { results } = await client.read([{ channel: "boxes", key: "ts" }]);
console.log(box.kilos,
  results[0]![0]!.tuple.kilos);
export const weigh = async () => (await client.ask("typed-ts", "weigh", "m", { kilos: 1 })).from;
await worker.stop();
await client.close();
"""

PYTHON = """
import asyncio
from fermata import Call
from shapes import Box, Client, Shipment, Service
packer = Service("packer")
@packer.operation("pack")
def pack(order: Shipment, call: Call) -> Box:
    return {"kilos": len(order["parts"]) + 7}
async def weigh(client: Client) -> str:
    return (await client.ask("typed-py", "weigh", "m", {"kilos": 1}))["from"]
async def main() -> None:
    async with Client(["URL"]) as client, client.worker(packer):
        box = await client.run("typed-py", "ship", {
            "client": {"from": "py"}, "cents": 5, "prices": {"a": 1.5}, "parts": [],
            "gifts": 1, "size": "SMALL", "payment": {"type": "Card", "number": "1"},
        })
        await client.transact(
            "typed-py-2",
            take=[{"channel": "boxes", "key": "py", "match": {"kilos": 7}}],
            put=[{"channel": "boxes", "key": "py", "tuple": {"kilos": 8}}],
        )
        snapshot = await client.read({"channel": "boxes", "key": "py"})
        print(box["kilos"], snapshot["results"][0][0]["tuple"]["kilos"])
asyncio.run(main())
"""

# Each use of each of these words is misspelt in a file of its own.
WORDS = r'kilos|gifts|SMALL|Card|from(?=:|"|;)|(?<=")(ship|weigh|boxes|pack|packer|number)(?=")|parts(?=\.|"\])'


@pytest.fixture(scope="module")
def urls(nodes, tmp_path_factory):
    """All of them, since an earlier case has killed a node."""
    all_urls = ",".join(node["http"] for node in nodes)
    folder = tmp_path_factory.mktemp("shapes")
    subprocess.check_call([JAVA / "javac", "-cp", LIBRARIES, "-d", folder / "classes", HERE / "Shapes.java"])
    subprocess.check_call([JAVA / "jar", "-cf", folder / "shapes.jar", "-C", folder / "classes", "."])
    fermata("deploy", folder / "shapes.jar", "--cluster", all_urls, "--service=packer=pull")
    return all_urls


def write(code, urls, suffix):
    """Returns the names of the right file, and of those that have one mistake each."""
    fermata("types", INSTALLED / f"shapes{suffix}", "--cluster", urls)
    code = code.replace("URL", urls.replace(",", '", "'))
    wrong = {f"wrong{it.end()}{suffix}": f"{code[:it.end()]}x{code[it.end():]}" for it in re.finditer(WORDS, code)}
    for name, text in {f"right{suffix}": code, **wrong}.items():
        (INSTALLED / name).write_text(text)
    assert len(wrong) > 15
    return f"right{suffix}", set(wrong)


def files_with_errors(*command):
    report = subprocess.run(command, cwd=INSTALLED, text=True, stdout=subprocess.PIPE).stdout
    print(report)
    return set(re.findall(r"^([\w./-]+)[(:].* error", report, re.MULTILINE))


def test_typescript(urls):
    right, wrong = write(TYPESCRIPT, urls, ".mts")
    tools = ROOT / "sdk/typescript/node_modules"
    options = ["--strict", "--module", "nodenext", "--typeRoots", tools / "@types", "--types", "node"]

    assert files_with_errors(tools / ".bin/tsc", *options, right, *wrong) == wrong
    assert subprocess.check_output(["node", "right.mjs"], cwd=INSTALLED, text=True, timeout=120) == "7 8\n"


def test_python(urls):
    right, wrong = write(PYTHON, urls, ".py")
    python = INSTALLED / "venv/bin/python"

    assert files_with_errors(python, "-m", "mypy", "--strict", right, *wrong) == wrong
    assert subprocess.check_output([python, right], cwd=INSTALLED, text=True, timeout=120) == "7 8\n"


def test_a_file_that_somebody_else_wrote_is_left_alone(urls, tmp_path):
    own = tmp_path / "own.py"
    own.write_text("print('mine')\n")
    with pytest.raises(subprocess.CalledProcessError):
        fermata("types", own, "--cluster", urls)
    assert own.read_text() == "print('mine')\n"
