"""Drives each client through a small program in its language, so that one set of cases serves all three.

An adapter reads a command as a line of JSON, and prints its outcome as one: {"ok": VALUE}, {"refused": STATUS},
{"unknown": true} or {"aborted": REASON}. Its service has the same operations in each language, and notes each call.
"""

import os
import subprocess
import time
from pathlib import Path

import simplejson

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]

# `sdk/check` installs both packages there, outside the checkout.
INSTALLED = Path(os.environ["FERMATA_SDK_INSTALLED"])

JAVA = Path(os.environ["JAVA_HOME"], "bin")
LIBRARIES = str(ROOT / "cli/target/lib/*")
COMMANDS = {
    "java": [JAVA / "java", "-XX:TieredStopAtLevel=1", "-cp", LIBRARIES, HERE / "JavaAdapter.java"],
    "typescript": ["node", INSTALLED / "typescript_adapter.mjs"],
    "python": [INSTALLED / "venv/bin/python", HERE / "python_adapter.py"],
}


class Adapter:
    def __init__(self, language):
        self.language = language
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(COMMANDS[language], stdin=pipe, stdout=pipe, encoding="utf-8")

    def outcome(self, op, **arguments):
        print(simplejson.dumps({"op": op, **arguments}), file=self.process.stdin, flush=True)
        return simplejson.loads(self.process.stdout.readline(), use_decimal=True)

    def do(self, op, **arguments):
        outcome = self.outcome(op, **arguments)
        assert "ok" in outcome, f"{op} {arguments}: {outcome}"
        return outcome["ok"]

    def events(self, workflow):
        return [event for event in self.do("events") if event["workflow"] == workflow]

    def seen(self, workflow):
        return [event["what"] for event in self.events(workflow)]

    def await_events(self, workflow, count):
        await_that(lambda: len(self.seen(workflow)) >= count)
        return self.seen(workflow)

    def close(self):
        self.process.kill()
        self.process.communicate()


def await_that(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "It did not come true within a minute."
        time.sleep(0.05)
