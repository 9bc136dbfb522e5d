"""Mistakes and habits that only one language has."""

import subprocess
import textwrap

import pytest

from adapters import INSTALLED


def output_of(command, source):
    words = [*command, textwrap.dedent(source)]
    done = subprocess.run(words, cwd=INSTALLED, text=True, capture_output=True, timeout=120)
    assert done.returncode == 0, done.stderr
    return done.stdout.split()


def typescript(nodes, source):
    head = f"""import * as fermata from "@fermata/client";
        const client = new fermata.Client({{ urls: ["{nodes[0]['http']}"] }});"""
    return output_of(["node", "--input-type=module", "-e"], f"{head}{source}; await client.close();")


def python(nodes, source):
    head = f"import asyncio, os, pickle, fermata\nclient = fermata.Client(['{nodes[0]['http']}'])\n"
    return output_of([INSTALLED / "venv/bin/python", "-c"], head + textwrap.dedent(source))


@pytest.mark.parametrize(
    "mistake",
    [
        'client.transact("t", { take: [{ channel: "c", key: "k", match: { code: undefined } }] })',
        'client.read([{ channel: "c", key: undefined }])',
        'client.read([{ channel: "c", match: { owner: { id: undefined } } }])',
        'client.page({ channel: "c", where: { n: { below: null } } }, { limit: 1 })',
        "client.count({ labels: { buyer: undefined } })",
        "client.list({ prefix: undefined }).next()",
        'client.start(undefined, "echo", {})',
        'fermata.toJson({ until: new Date("31.12.2027") })',
        "fermata.toJson({ limits: Promise.resolve({}) })",
        "fermata.toJson({ query: new URLSearchParams('a=1') })",
        "fermata.toJson({ price: new (class { #cents = 1 })() })",
        "fermata.toJson([undefined])",
    ],
)
def test_typescript_sends_nothing_in_place_of_a_value_that_has_no_json(nodes, mistake):
    assert typescript(nodes, f"try {{ await {mistake} }} catch (error) {{ console.log(error.name) }}") == ["TypeError"]


@pytest.mark.parametrize(
    "mistake",
    [
        'client.count(labels={"buyer": None})',
        "client.count(prefix=None)",
        'client.read({"channel": "c", "key": None})',
        'client.read({"channel": "c", "where": {"n": {"below": None}}})',
        'client.transact("t", take=[{"channel": "c", "key": "k", "match": None}])',
    ],
)
def test_python_takes_no_none_for_a_filter(nodes, mistake):
    assert python(nodes, f"try: asyncio.run({mistake})\nexcept TypeError: print('refused')") == ["refused"]


def test_a_round_integer_beyond_a_double_is_an_integer(nodes):
    less = str(25 * 10**21 - 1)
    assert typescript(nodes, 'console.log(String(fermata.fromJson("25e21") - 1n))') == [less]
    assert python(nodes, 'print(fermata.from_json("25e21") - 1)') == [less]


def test_a_python_client_serves_one_loop_after_another_and_forked_processes(nodes):
    source = """
        names = [f"customer-{n}" for n in range(4)]
        asyncio.run(client.transact("forks", put=[{"channel": "forks", "key": it, "tuple": {}} for it in names]))

        def keys_read(name):
            reads = [asyncio.run(client.read({"channel": "forks", "key": name})) for _ in range(30)]
            return {read["results"][0][0]["key"] for read in reads}

        assert keys_read(names[0]) == {names[0]}
        for name in names:
            if not os.fork():
                os._exit(keys_read(name) != {name})
        print(*[os.wait()[1] for _ in names], *keys_read(names[1]))
        """
    assert python(nodes, source) == ["0", "0", "0", "0", "customer-1"]


def test_python_errors_survive_pickling(nodes):
    source = """
        status = {"id": "po", "reason": "late"}
        failed = fermata.AttemptFailedError(422, "no", retry_after=3, busy=True)
        for error in failed, fermata.RefusedError(410, "gone", True), fermata.WorkflowAbortedError(status):
            copy = pickle.loads(pickle.dumps(error))
            print((type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error)))
        """
    assert python(nodes, source) == ["True"] * 3


@pytest.mark.parametrize("kind", ["def", "async def"])
@pytest.mark.parametrize("error", ["asyncio.CancelledError", "StopIteration", "SystemExit"])
def test_whatever_a_python_handler_raises_is_a_failed_attempt(nodes, kind, error):
    source = f"""
        service = fermata.Service("s")
        @service.operation("o")
        {kind} handle(request, call):
            raise {error}()
        print(asyncio.run(service.attempt({{}}, fermata.Call("c", "k", "o", "w"))).status)
        """
    assert python(nodes, source) == ["500"]


def test_a_name_server_that_is_slower_than_a_connection_is_waited_out(nodes):
    url = nodes[0]["http"].replace("127.0.0.1", "localhost")
    in_python = f"""
        import socket, time
        look_up = socket.getaddrinfo
        socket.getaddrinfo = lambda *terms, **more: time.sleep(3) or look_up(*terms, **more)
        print(asyncio.run(fermata.Client(["{url}"], patience=30).count(type="none")))
        """
    in_typescript = f"""
        for (const dns of [(await import("node:dns")).default, (await import("node:dns/promises")).default]) {{
          const lookUp = dns.lookup;
          dns.lookup = (...terms) => new Promise((later) => setTimeout(later, 4_000)).then(() => lookUp(...terms));
        }}
        const named = new fermata.Client({{ urls: ["{url}"], patienceMs: 30_000 }});
        console.log(String(await named.count({{ type: "none" }})));
        await named.close()"""
    assert python(nodes, in_python) == typescript(nodes, in_typescript) == ["0"]


def test_python_computes_with_prices_of_any_scale_and_keeps_those_that_it_passes_on(nodes):
    source = """
        prices = fermata.from_json('{"all": [19.99, 10.50]}')
        print(round(sum(prices["all"]) * 1.0, 2), fermata.to_json(prices))
        """
    assert python(nodes, source) == ["30.49", '{"all":[19.99,10.50]}']
