import json
import os
import socket
import subprocess
from contextlib import contextmanager

import pytest

from adapters import COMMANDS, HERE, JAVA, LIBRARIES, ROOT, Adapter
from proxy import Proxies

SECRET = "sixteen-or-more-characters"


def fermata(*arguments):
    environment = {**os.environ, "FERMATA_JIT_WARMUP": "false"}
    return subprocess.check_output([ROOT / "fermata", *map(str, arguments)], env=environment, text=True)


@contextmanager
def running(folder, *options):
    try:
        fermata("up", "--dir", folder, "--port", 0, *options)
        yield json.loads((folder / "cluster.json").read_text())["nodes"]
    finally:
        fermata("down", "--dir", folder)


@pytest.fixture(scope="session")
def ports():
    """Where the clients that can be called listen. Java's is the Spring starter, which has tests of its own."""
    with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as other:
        return {"typescript": one.getsockname()[1], "python": other.getsockname()[1]}


@pytest.fixture(scope="session")
def nodes(tmp_path_factory, ports):
    folder = tmp_path_factory.mktemp("cluster")
    subprocess.check_call([JAVA / "javac", "-cp", LIBRARIES, "-d", folder / "classes", HERE / "Cases.java"])
    subprocess.check_call([JAVA / "jar", "-cf", folder / "cases.jar", "-C", folder / "classes", "."])
    addresses = {language: f"http://127.0.0.1:{port}" for language, port in ports.items()}
    (folder / "headers").write_text("".join(f"{url} Authorization: Bearer {SECRET}\n" for url in addresses.values()))
    services = [f"--service={language}-pull=pull" for language in COMMANDS]
    services += [f"--service={language}-push={url}" for language, url in addresses.items()]
    with running(folder / "nodes", "--shards", 3, f"--node-flag=--service-headers={folder}/headers") as started:
        fermata("deploy", folder / "cases.jar", "--cluster", started[0]["http"], *services)
        yield started


@pytest.fixture(scope="session")
def secured(tmp_path_factory):
    """The folder and the address of one node that needs TLS and tokens."""
    folder = tmp_path_factory.mktemp("secured")
    with running(folder, "--tls", "--nodes", 1, "--shards", 1) as started:
        yield folder, started[0]["http"]


@pytest.fixture(scope="session")
def all_proxies(nodes):
    return Proxies([node["http"] for node in nodes])


@pytest.fixture
def proxies(all_proxies):
    all_proxies.reset()
    return all_proxies


@pytest.fixture(scope="session")
def adapters():
    started = {language: Adapter(language) for language in COMMANDS}
    yield started
    for adapter in started.values():
        adapter.close()


@pytest.fixture(params=COMMANDS)
def client(request, adapters, proxies):
    adapters[request.param].do("connect", urls=proxies.urls, patience=60)
    return adapters[request.param]


@pytest.fixture
def id(request):
    """An id that no other case has, and that needs encoding."""
    return f"{request.node.name} /?%é+"
