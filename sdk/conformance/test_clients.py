"""What an application does with a client. Each case runs in all three languages."""

import time
import uuid
from decimal import Decimal

import httpx
import pytest

from adapters import await_that
from conftest import fermata
from proxy import LOSE

VALUE = {"whole": 2**63 - 1, "exact": Decimal("0.123456789012345678901234567"), "text": "çü 😀 \"\n"}
WORKFLOWS = "/v1/workflows/"


def text(words):
    return {**VALUE, "text": words}


def test_a_result_keeps_every_digit_and_character(client, id):
    assert client.do("run", id=id, name="echo", value=VALUE) == VALUE
    assert client.do("status", id=id) == "committed"


def test_an_id_of_dots_is_no_path(client):
    assert client.do("run", id="..", name="echo", value=VALUE) == VALUE


def test_a_timed_id_is_a_uuid_of_version_7_and_of_now(client):
    id = client.do("new_id")
    made = uuid.UUID(id.removeprefix("t~"))
    assert (id, made.version) == (f"t~{made}", 7)
    assert abs((made.int >> 80) / 1000 - time.time()) < 60
    assert client.do("run", id=id, name="echo", value=VALUE) == VALUE


def test_refusals_have_their_status(client, id):
    assert client.outcome("status", id=id) == {"refused": 404}
    assert client.outcome("start", id=id, name="no-such-type", value=VALUE) == {"refused": 400}
    client.do("start", id=id, name="echo", value=VALUE)
    assert client.outcome("start", id=id, name="echo", value=text("other")) == {"refused": 409}


def test_messages_and_a_cancel(client, id):
    assert client.do("start", id=id, name="listen", value=text("alone")) == "running"
    client.do("send", id=id, name="m/1", value=VALUE)
    assert client.do("ask", id=id, name="m/2", value=VALUE) == VALUE
    assert client.outcome("ask", id=id, name="m/3", value=text("no")) == {"refused": 422}
    assert client.do("cancel", id=id) == "aborted"
    assert client.outcome("result", id=id) == {"aborted": "cancelled"}
    assert client.outcome("send", id=id, name="m/4", value=VALUE) == {"refused": 410}


def test_a_list_follows_its_pages(client, id):
    ids = {f"{id}{n}" for n in range(5)}
    for each in ids:
        client.do("start", id=each, name="listen", value=text(f"{client.language} & co"))
    await_that(lambda: set(client.do("list", name=f"{client.language} & co")) == ids)
    assert client.do("count", name=f"{client.language} & co") == len(ids)


def test_transactions_reads_and_the_change_feed(client, id, nodes):
    place = {"channel": f"ledger-{client.language}", "key": "k"}
    before = httpx.post(nodes[0]["http"] + "/v1/reads", json={"queries": [place]}, timeout=60).json()["position"]
    take = {"take": [{**place, "match": {"whole": VALUE["whole"] - 1}}]}

    assert client.do("transact", id=id, value={"put": [{**place, "tuple": VALUE}]}) == "committed"
    assert client.do("transact", id=id + "take", value=take) == "aborted"
    assert client.do("read", name=place["channel"]) == [{"key": "k", "tuple": VALUE, "count": 1}]
    changes = client.do("changes", id=before, name=place["channel"])
    assert [(change["workflow"], change["tuple"]) for change in changes] == [(id, VALUE)]


@pytest.fixture(scope="session")
def many_rows(nodes):
    for part in range(3):
        puts = [{"channel": "many", "key": str(part), "tuple": {"n": n}} for n in range(3_400)]
        httpx.put(f"{nodes[0]['http']}/v1/transactions/many-{part}", json={"put": puts}, timeout=60).raise_for_status()
    return 3 * 3_400


def test_a_read_follows_its_pages(client, many_rows):
    assert len({(row["key"], row["tuple"]["n"]) for row in client.do("read", name="many")}) == many_rows


def test_an_ordered_read_gives_one_page_after_another(client, many_rows):
    first = client.do("page", name="many")
    second = client.do("page", name="many", id=first["next"])

    rows = [(row["tuple"]["n"], row["key"]) for row in first["rows"] + second["rows"]]
    assert rows == [(n, key) for n in (2_999, 2_998, 2_997) for key in "012"][:8]
    assert second["position"] == first["position"]


def test_a_lost_response_is_repeated_with_the_same_bytes(client, id, proxies):
    put = {"channel": f"once-{client.language}", "key": "k", "tuple": {}}
    proxies.plan("PUT", "/v1/transactions/", LOSE, 503, LOSE)

    assert client.do("transact", id=id, value={"put": [put]}) == "committed"
    tries = proxies.seen("PUT", "/v1/transactions/")
    assert len(tries) >= 4 and len({(it.path, it.body) for it in tries}) == 1
    assert [row["count"] for row in client.do("read", name=put["channel"])] == [1]


@pytest.mark.parametrize("client", ["typescript", "python"], indirect=True)
def test_a_frozen_node_is_left_before_the_request_times_out(client, id, proxies):
    proxies.freeze_next("PUT", WORKFLOWS)
    client.do("start", id=id, name="echo", value=VALUE)
    first, second, *_ = proxies.seen("PUT", WORKFLOWS)
    assert second.at - first.at < 10  # A try may take 15 s.


def test_overload_is_waited_out(client, id, proxies):
    proxies.plan("PUT", WORKFLOWS, 429)
    client.do("start", id=id, name="echo", value=VALUE)
    first, second, *_ = proxies.seen("PUT", WORKFLOWS)
    assert second.at - first.at >= 1


@pytest.mark.parametrize("first", [LOSE, 503])
def test_what_may_have_happened_is_never_refused(client, id, proxies, first):
    proxies.plan("PUT", WORKFLOWS, first, 403)
    assert client.outcome("start", id=id, name="echo", value=VALUE) == {"unknown": True}


def test_nor_is_a_run_that_has_started(client, id, proxies):
    proxies.plan("GET", WORKFLOWS, 403)
    assert client.outcome("run", id=id, name="listen", value=text("alone")) == {"unknown": True}


def test_a_refusal_after_overload_is_certain(client, id, proxies):
    proxies.plan("PUT", WORKFLOWS, 429, 403)
    assert client.outcome("start", id=id, name="echo", value=VALUE) == {"refused": 403}


def test_patience_ends_in_an_unknown_outcome(client, id, proxies):
    client.do("connect", urls=proxies.urls, patience=1)
    proxies.plan("PUT", WORKFLOWS, *[503] * 1_000)
    assert client.outcome("start", id=id, name="echo", value=VALUE) == {"unknown": True}


def test_tls_and_tokens(client, id, secured):
    folder, url = secured
    authority = str(next(folder.rglob("authority.pem")))
    token = fermata("token", "--dir", next(folder.rglob("authority.key")).parent, "--role=read", "--holder=a").strip()

    client.do("connect", urls=[url], patience=60, authority=authority, token=token)
    assert client.outcome("status", id=id) == {"refused": 404}
    assert client.outcome("cancel", id=id) == {"refused": 403}
    client.do("connect", urls=[url], patience=1, token=token)
    assert client.outcome("status", id=id) == {"unknown": True}
