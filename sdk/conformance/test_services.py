"""Serving calls, pulled and pushed."""

import os
import signal
import time

import httpx
import pytest

from adapters import Adapter, await_that
from conftest import SECRET
from proxy import LOSE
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


def test_a_failed_attempt_is_retried_under_its_key_after_its_time(service, id):
    began = time.monotonic()
    assert service.call(id, "flaky") == {"ok": VALUE}
    assert time.monotonic() - began >= 1
    first, second = service.adapter.events(id)
    assert first == second


@pytest.mark.parametrize("operation, status", [("refuse", 422), ("crash", 500), ("missing", 501)])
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
