"""Serving calls, pulled and pushed."""

import os
import signal
import time
from decimal import Decimal

import httpx
import pytest

from adapters import Adapter, await_that
from conftest import SECRET
from proxy import LOSE, SILENCE
from samples import samples
from test_clients import VALUE, text

# It leaves a starved machine time for its heartbeats.
LEASE = 9
PULLED = ["java-pull", "typescript-pull", "python-pull"]
PUSHED = ["typescript-push", "python-push"]

pulled = pytest.mark.parametrize("service", PULLED, indirect=True)


class Service:
    def __init__(self, name, adapter):
        self.name = name
        self.adapter = adapter

    def start(self, id, operation, value=VALUE, once=False, type="call"):
        job = {"service": self.name, "operation": operation, "once": once, "value": value}
        self.adapter.do("start", id=id, name=type, value=job)

    def call(self, id, *arguments, **options):
        self.start(id, *arguments, **options)
        return self.adapter.outcome("result", id=id)

    def start_through(self, node, operation, whole):
        """Starts a once call without the adapter's client, which a case may have hobbled. Returns the workflow's id."""
        id = f"{operation}-{self.name}"
        job = {"service": self.name, "operation": operation, "once": True, "value": {**seconds(whole), "exact": 1}}
        httpx.put(f"{node}/v1/workflows/{id}", json={"type": "call", "input": job}, timeout=60).raise_for_status()
        return id

    def state_through(self, node, operation):
        return httpx.get(f"{node}/v1/workflows/{operation}-{self.name}?wait=60s", timeout=90).json()["state"]


@pytest.fixture(params=PULLED + PUSHED)
def service(request, adapters, proxies, ports):
    language, way = request.param.split("-")
    adapter = adapters[language]
    adapter.do("connect", urls=proxies.urls, patience=60)
    if way == "pull":
        adapter.do("work", name=request.param, lease=LEASE)
    else:
        adapter.do("listen", name=request.param, port=ports[language], secret=SECRET)
    yield Service(request.param, adapter)
    adapter.do("stop")


@pytest.fixture
def workers(adapters, proxies):
    """All three at once, for the cases that take seconds."""
    services = [Service(name, adapters[name.split("-")[0]]) for name in PULLED]
    for it in services:
        it.adapter.do("connect", urls=proxies.urls, patience=60)
        it.adapter.do("work", name=it.name, lease=LEASE)
    yield services
    for it in services:
        it.adapter.do("stop")


def seconds(count):
    return {**VALUE, "whole": count}


def test_an_answer_keeps_every_digit_and_character(service, id):
    assert service.call(id, "echo") == {"ok": VALUE}
    assert service.adapter.seen(id) == ["echo"]


@pytest.mark.parametrize("seed", range(3))
def test_generated_values_pass_through_the_client_and_the_service_unchanged(service, id, seed):
    sent = {"service": service.name, "samples": samples(seed)}
    back = service.adapter.do("run", id=id, name="relay", value=sent)

    assert back == sent
    scales = [[Decimal(it["exact"]).as_tuple() for it in value["samples"]] for value in (sent, back)]
    assert scales[0] == scales[1]


def test_a_text_is_not_taken_for_json_in_either_direction(service, id):
    for number, words in enumerate(["", "10.50", '"yes"', '\ufeff{"a": 1}', "Dear buyer,\nthank you. 😀"]):
        assert service.call(f"{id}{number}", "letter", text(words), type="http") == {"ok": {"text": words}}


def test_a_handler_gets_the_path_the_query_and_the_headers_or_is_not_called(service, id):
    value = {**text("po/17 +%é"), "whole": 500}
    assert service.call(id, "orders/{order}/refund", value, type="http") == {"ok": {"text": "po/17 +%é 500 false late"}}
    assert service.call(id + "unread", "echo", type="http") == {"aborted": "status-400"}
    assert service.adapter.seen(id + "unread") == []


def test_an_after_commit_attempt_that_hangs_is_followed_by_another(service, id):
    service.call(id, "stall", type="afterCommit")
    assert service.adapter.await_events(id, 2) == ["stall", "stall"]
    first, second = service.adapter.events(id)
    assert first == second


def test_a_confirm_has_a_place_although_all_calls_wait_for_it(service, id):
    service.start(id, "vote", text("unlock"), type="hold")
    service.adapter.await_events(id, 1)
    for number in range(4):
        service.start(f"{id}{number}", "locked")
        service.adapter.await_events(f"{id}{number}", 1)
    service.adapter.do("send", id=id, name="commit", value=VALUE)

    assert service.adapter.await_events(id, 2) == ["vote", "vote/confirm"]
    assert all(service.adapter.do("result", id=f"{id}{number}") == VALUE for number in range(4))


def test_a_failed_attempt_is_retried_under_its_key_after_its_time(service, id):
    began = time.monotonic()
    assert service.call(id, "flaky") == {"ok": VALUE}
    assert time.monotonic() - began >= 1
    first, second = service.adapter.events(id)
    assert first == second


@pytest.mark.parametrize(
    "operation, status", [("refuse", 422), ("bloat", 422), ("crash", 500), ("fatal", 500), ("missing", 501)]
)
def test_a_failure_reaches_the_workflow(service, id, operation, status):
    assert service.call(id, operation, once=True) == {"aborted": f"status-{status}"}


@pulled
def test_an_answer_that_cannot_be_read_is_a_failure(service, id):
    assert service.call(id, "garble", once=True) == {"aborted": "status-500"}


def test_a_call_can_be_answered_later(service, id):
    service.start(id, "later")
    token = service.adapter.await_events(id, 2)[1].removeprefix("token ")
    assert service.adapter.outcome("reply", name=token, value={"whole": "none"}) == {"refused": 400}
    service.adapter.do("reply", name=token, value=text("later"))
    assert service.adapter.do("result", id=id) == text("later")


def test_a_participant_confirms_or_vetoes(service, id):
    assert "ok" in service.call(id, "vote", type="vote")
    assert service.adapter.await_events(id, 2) == ["vote", "vote/confirm"]
    assert len({event["call"] for event in service.adapter.events(id)}) == 1
    assert "aborted" in service.call(id + "no", "vote", text("no"), type="vote")
    assert "vote/confirm" not in service.adapter.seen(id + "no")


@pytest.mark.parametrize("service", PUSHED, indirect=True)
def test_a_stranger_cannot_call(service, ports):
    port = ports[service.adapter.language]
    response = httpx.post(f"http://127.0.0.1:{port}/echo", json={}, headers={"authorization": "Bearer guess"})
    assert response.status_code == 401


@pulled
def test_lost_responses_lose_no_once_call_and_double_none(service, id, proxies):
    service.adapter.do("stop")
    service.start(id, "echo", once=True)
    proxies.plan("PUT", "/claims/", LOSE, 429, LOSE)
    proxies.plan("POST", "/v1/replies/", LOSE)
    service.adapter.do("work", name=service.name, lease=30)

    assert service.adapter.do("result", id=id) == VALUE
    assert service.adapter.seen(id) == ["echo"]
    assert not proxies.faults


def test_a_claim_whose_connection_falls_silent_loses_no_once_call(workers, id, proxies):
    for it in workers:
        it.adapter.do("stop")
        it.start(id + it.name, "echo", once=True)
        proxies.plan("PUT", f"/{it.name}/claims/", SILENCE)
        it.adapter.do("work", name=it.name, lease=2 * LEASE)
    for it in workers:
        assert it.adapter.do("result", id=id + it.name) == VALUE
    assert not proxies.faults


def test_a_handler_that_fills_the_standard_threads_keeps_its_lease(adapters, nodes):
    """The nodes have names here, so that a new connection needs a lookup."""
    urls = [node["http"].replace("127.0.0.1", "localhost") for node in nodes]
    services = [Service(name, adapters[name.split("-")[0]]) for name in PULLED]
    for it in services:
        it.adapter.do("connect", urls=urls, patience=60)
        it.adapter.do("work", name=it.name, lease=15)
    # Heartbeats are then far enough apart for their connections to close.
    for it in services:
        it.start_through(nodes[0]["http"], "hog", 22)
    for it in services:
        assert it.state_through(nodes[0]["http"], "hog") == "committed", it.name
        it.adapter.do("stop")


def test_an_answer_is_kept_beyond_the_patience_of_its_client(workers, nodes, proxies):
    proxies.plan("POST", "?status=200", *[503] * 10_000)
    for it in workers:
        it.adapter.do("stop")
        it.adapter.do("connect", urls=proxies.urls, patience=1)
        it.adapter.do("work", name=it.name, lease=LEASE)
        it.adapter.await_events(it.start_through(nodes[0]["http"], "echo", 0), 1)
    time.sleep(LEASE + 2)
    proxies.reset()

    for it in workers:
        assert it.state_through(nodes[0]["http"], "echo") == "committed", it.name


def test_heartbeats_keep_a_long_job_and_tell_of_a_cancel(workers, id):
    for it in workers:
        it.start(id + it.name, "slow", seconds(LEASE + 2), once=True)
        it.start(id + it.name + "cancelled", "slow", seconds(600))
    for it in workers:
        it.adapter.await_events(id + it.name + "cancelled", 1)
        it.adapter.do("cancel", id=id + it.name + "cancelled")
    for it in workers:
        assert it.adapter.await_events(id + it.name + "cancelled", 2) == ["slow", "cancelled"]
        assert it.adapter.do("result", id=id + it.name) == seconds(LEASE + 2)


@pulled
def test_a_stop_waits_for_the_running_calls_and_a_worker_claims_only_what_it_can_run(service, id, proxies):
    ids = [f"{id}{n}" for n in range(6)]
    for each in ids:
        service.start(each, "slow", seconds(1), once=True)
    await_that(lambda: any(service.adapter.seen(each) for each in ids))
    service.adapter.do("stop")

    assert all(service.adapter.seen(each) in ([], ["slow", "finished"]) for each in ids)
    assert all(int(it.path.split("limit=")[1].split("&")[0]) <= 4 for it in proxies.seen("PUT", "/claims/"))
    service.adapter.do("work", name=service.name, lease=LEASE)
    assert all(service.adapter.do("result", id=each) == seconds(1) for each in ids)


def test_the_calls_of_a_killed_worker_go_to_another(adapters, proxies, id):
    doomed = [Service(name, Adapter(name.split("-")[0])) for name in PULLED]
    try:
        for it in doomed:
            it.adapter.do("connect", urls=proxies.urls, patience=60)
            it.adapter.do("work", name=it.name, lease=LEASE)
            it.start(id + it.name, "slow", seconds(600))
            it.adapter.await_events(id + it.name, 1)
        keys = [it.adapter.events(id + it.name)[0]["key"] for it in doomed]
    finally:
        for it in doomed:
            it.adapter.close()

    for name, key in zip(PULLED, keys):
        heir = adapters[name.split("-")[0]]
        heir.do("connect", urls=proxies.urls, patience=60)
        heir.do("work", name=name, lease=LEASE)
        heir.await_events(id + name, 1)
        heir.do("cancel", id=id + name)
        heir.do("stop")
        assert heir.events(id + name)[0]["key"] == key


def test_once_calls_and_clients_outlast_the_kill_of_a_node(workers, nodes, id):
    """The node stays down, so the cases after this one must name all nodes."""
    for it in workers:
        it.start(id + it.name, "slow", seconds(LEASE + 2), once=True)
        it.adapter.await_events(id + it.name, 1)
    os.kill(nodes[0]["pid"], signal.SIGKILL)

    for it in workers:
        assert it.call(id + it.name + "after", "echo") == {"ok": VALUE}
        assert it.adapter.do("result", id=id + it.name) == seconds(LEASE + 2)
