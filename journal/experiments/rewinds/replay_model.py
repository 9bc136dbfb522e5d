#!/usr/bin/env python3
"""A model of the rule "replay, retry or pause". See ../../judging-rewinds.md.

Usage: replay_model.py [PROGRAMS]

Each generated program runs twice under each rule: once with a price that is only read ("renamed"),
and once with a price that is committed ("bought"). A judge knows the real times and the call that
each reply is meant for. No rule sees those. The faults that it counts are:

  stolen     a deed or the commit rests on a reply to a call that this run has not made
  race       an answer or a reply had come too late, and now counts as timely
  after-yes  the commit has another price than the one at which a reply was given
  early      the commit comes before the timers since the last change have run, with no reply
  deed       a deed leaves before those timers have run, although the workflow never listened
  needless   a change that makes no difference has paused a workflow that has had a reply
"""

import sys
from collections import Counter
from collections.abc import Generator
from dataclasses import dataclass, replace
from multiprocessing import Pool

from replay_programs import (
    FAMILIES,
    NEVER,
    Branch,
    Program,
    Request,
    Wait,
    random_program,
    waits_of,
)


@dataclass(frozen=True)
class Rule:
    """The defaults are the rule that was chosen. Each other value is an option that lost."""

    retries_at_commit: bool = True  # If only timeouts have come, a replay does not stand.
    retries_sleeper: str = "before-deed"  # Or "at-once" or "never". It has never listened.
    guesses_from_id: bool = False  # Only a tuple with the workflow's id is a reply.
    posted_is_reply: bool = True
    timeout_is_reply: bool = False
    unread_message: str = "stops-timer-retry"  # Or "is-reply" or "is-nothing".
    guards_catching_up: bool = True  # A reply pauses a retry that has not said everything again.
    guards_old_replies: bool = True  # So does a reply that came before the retry.
    holds_back_late_answers: bool = True


CHOSEN = Rule()
RULES = {
    "chosen": CHOSEN,
    "design page": Rule(False, "at-once", True, False, True, "is-nothing", False, False),
    "issue, literally": Rule(True, "never", False, True, True, "is-nothing", False, False),
    "no retry at commit": replace(CHOSEN, retries_at_commit=False),
    "sleeper at once": replace(CHOSEN, retries_sleeper="at-once"),
    "sleeper never": replace(CHOSEN, retries_sleeper="never"),
    "guess from id": replace(CHOSEN, guesses_from_id=True),
    "posted is no reply": replace(CHOSEN, posted_is_reply=False),
    "timeout is a reply": replace(CHOSEN, timeout_is_reply=True),
    "unread is a reply": replace(CHOSEN, unread_message="is-reply"),
    "unread is nothing": replace(CHOSEN, unread_message="is-nothing"),
    "no catch-up guard": replace(CHOSEN, guards_catching_up=False),
    "no old-reply guard": replace(CHOSEN, guards_old_replies=False),
    "no holding back": replace(CHOSEN, holds_back_late_answers=False),
}
FAULTS = ["stolen", "race", "after-yes", "early", "deed", "needless"]


@dataclass(eq=False)
class Arrival:
    """A message or a tuple for a branch. One that answers no call is a cancellation."""

    at: float
    branch: int
    answers: Request | None = None


@dataclass
class Call:
    sent_at: float
    answered_at: float
    is_deed: bool
    is_posted: bool
    lost_to_timer: bool = False


@dataclass
class Running:
    """A branch in one run."""

    index: int
    branch: Branch
    code: Generator[Wait, bool]
    inputs: list[bool]
    wait: Wait | None = None
    due: float = NEVER
    slept: float = 0


class Ended(Exception):
    """Carries how the workflow has ended: "commit" or "pause"."""


def replayed(branch: Branch, price: int, inputs: list[bool]) -> list[Wait | None]:
    """Returns the waits of a branch under a price, given the inputs that it really had."""
    code = waits_of(branch, price)
    waits: list[Wait | None] = [next(code, None)]
    for value in inputs:
        if waits[-1] is None:
            break
        try:
            waits.append(code.send(value))
        except StopIteration:
            waits.append(None)
    return waits


class World:
    """One workflow, its outside world and the judge."""

    def __init__(self, rule: Rule, program: Program, buys: bool) -> None:
        self.rule, self.program, self.buys = rule, program, buys
        self.steps = {step.name: step for branch in program.branches for step in branch.steps}
        self.now = self.changed_at = self.retried_at = 0.0
        self.true_price = 0
        self.changes = list(program.changes)
        self.calls: dict[Request, Call] = {}
        self.arrivals = [Arrival(at, branch) for at, branch in program.cancels]
        self.timed_out: dict[str, float] = {}
        self.has_unsaid = False
        self.faults: set[str] = set()
        self.begin()

    def begin(self) -> None:
        self.price, self.priced_at, self.retried_at = self.true_price, self.changed_at, self.now
        self.said: set[Request] = set()
        self.taken: list[Arrival] = []
        self.doubts: set[str] = set()
        self.had_reply = self.had_timeout = self.timeout_after_saying = self.listened = False
        self.running = [
            Running(index, branch, waits_of(branch, self.price), [])
            for index, branch in enumerate(self.program.branches)
        ]
        for it in self.running:
            self.enter(it, next(it.code, None))

    def enter(self, it: Running, wait: Wait | None) -> None:
        it.wait, it.due = wait, NEVER
        if wait is None:
            return
        if wait.call is None or wait.call in self.calls:
            self.start(it, wait)
        self.listened |= wait.listens or it.branch.source == "relay"

    def start(self, it: Running, wait: Wait) -> None:
        if wait.call is not None:
            self.said.add(wait.call)
            self.listened |= self.calls[wait.call].is_posted
        if wait.timeout is not None:
            it.due = self.now + wait.timeout

    def resume(self, it: Running, value: bool) -> None:
        it.inputs.append(value)
        try:
            self.enter(it, it.code.send(value))
        except StopIteration:
            self.enter(it, None)

    # The rule.

    def is_message(self, arrival: Arrival) -> bool:
        return self.program.branches[arrival.branch].source != "tuple"

    def message_has_come(self) -> bool:
        return any(self.is_message(it) and it.at <= self.now for it in self.arrivals)

    def reply_has_come(self) -> bool:
        posted = any(it.is_posted and it.answered_at <= self.now for it in self.calls.values())
        return (
            self.had_reply
            or (self.rule.unread_message == "is-reply" and self.message_has_come())
            or (posted and self.rule.posted_is_reply)
        )

    def says_the_same(self) -> bool:
        return all(
            replayed(it.branch, self.price, it.inputs)
            == replayed(it.branch, self.true_price, it.inputs)
            for it in self.running
        )

    def timers_run_again(self, moment: str) -> bool:
        if self.reply_has_come():
            return False
        if self.rule.unread_message == "stops-timer-retry" and self.message_has_come():
            return False
        if moment == "commit" and self.had_timeout and self.rule.retries_at_commit:
            return True
        if self.listened or not (self.had_timeout or self.rule.retries_sleeper == "at-once"):
            return False
        if self.rule.retries_sleeper == "at-once":
            return self.had_timeout or any(it.due < NEVER for it in self.running)
        return self.rule.retries_sleeper == "before-deed" and moment == "deed"

    def check(self, moment: str) -> bool:
        """Applies the rule if the price has changed. Returns whether the workflow was retried."""
        if self.true_price == self.price:
            return False
        same = self.says_the_same() and not (moment == "commit" and self.buys)
        if same and not self.timers_run_again(moment):
            return False
        if self.reply_has_come() or (self.rule.timeout_is_reply and self.timeout_after_saying):
            raise Ended("pause")
        again = {
            wait.call
            for it in self.running
            for wait in replayed(it.branch, self.true_price, it.inputs)
            if wait
        }
        self.has_unsaid |= not self.said <= again
        self.begin()
        return True

    def hear(self, arrival: Arrival) -> None:
        """Applies the rule to a message or a tuple that a wait is about to get."""
        if not self.is_message(arrival):
            if not any(call.sent_at <= arrival.at for call in self.calls.values()):
                return
            if self.rule.guesses_from_id and not self.program.patterns_have_id:
                return
        catches_up = self.rule.guards_catching_up and not self.calls.keys() <= self.said
        is_old = self.rule.guards_old_replies and arrival.at < self.retried_at
        if self.has_unsaid or catches_up or is_old:
            raise Ended("pause")
        self.had_reply = True

    # The judge.

    def judge_arrival(self, wait: Wait, arrival: Arrival) -> None:
        if arrival.answers is not None and arrival.answers not in self.said:
            self.doubts.add("stolen")
        # Before the workflow has said anything, nobody can tell a retry from a slow start.
        is_known = any(call.sent_at <= arrival.at for call in self.calls.values())
        if is_known and self.timed_out.get(wait.step, NEVER) < arrival.at < self.retried_at:
            self.doubts.add("race")
        if arrival.answers is not None and arrival.at < self.priced_at and self.buys:
            self.doubts.add("after-yes")

    def any_reply(self) -> bool:
        posted = any(it.is_posted and it.answered_at <= self.now for it in self.calls.values())
        return posted or any(it.at <= self.now for it in self.arrivals)

    def judge_act(self, moment: str, branches: list[Running]) -> None:
        self.faults |= self.doubts - ({"after-yes"} if moment == "deed" else set())
        slept = max((it.slept for it in branches if it.branch.reads_price), default=0)
        if self.now < self.changed_at + slept - 1e-9 and not self.any_reply():
            if moment == "commit":
                self.faults.add("early")
            elif not self.listened:
                self.faults.add("deed")

    def judge_pause(self) -> None:
        program = self.program
        no_difference = not self.buys and all(
            not step.names_price and step.parity is None and step.polls[0] == step.polls[1]
            for step in self.steps.values()
        )
        if no_difference and self.any_reply() and all(it.parity is None for it in program.branches):
            self.faults.add("needless")

    # The runtime.

    def ready(self, it: Running, wait: Wait) -> tuple[float, Arrival | Call | None]:
        """Returns when and by what the wait ends. None is its timeout."""
        options: list[tuple[float, Arrival | Call | None]] = [(it.due, None)]
        call = self.calls.get(wait.call) if wait.call else None
        if call and not (wait.timeout and call.lost_to_timer and self.rule.holds_back_late_answers):
            options.append((call.answered_at, call))
        if wait.listens:
            options += [
                (arrival.at, arrival)
                for arrival in self.arrivals
                if arrival.branch == it.index and arrival not in self.taken
            ]
        return min(options, key=lambda option: option[0])

    def end_a_wait(self) -> bool:
        options = [(*self.ready(it, it.wait), it, it.wait) for it in self.running if it.wait]
        due = [option for option in options if option[0] <= self.now]
        if not due:
            return False
        _, cause, it, wait = min(due, key=lambda option: option[0])
        if isinstance(cause, Arrival):
            self.hear(cause)
            self.judge_arrival(wait, cause)
            self.taken.append(cause)
        elif isinstance(cause, Call):
            if wait.timeout and cause.lost_to_timer:
                self.doubts.add("race")
            if cause.is_posted and cause.answered_at < self.priced_at and self.buys:
                self.doubts.add("after-yes")
        else:
            it.slept += wait.timeout or 0
            self.had_timeout = True
            self.timeout_after_saying |= wait.listens and bool(self.said)
            if wait.call:
                self.calls[wait.call].lost_to_timer = True
            elif wait.listens:
                self.timed_out[wait.step] = self.now
        self.resume(it, cause is not None)
        return True

    def owes_a_deed(self) -> bool:
        return any(call.is_deed and key not in self.said for key, call in self.calls.items())

    def send_a_call(self) -> bool:
        for it in self.running:
            wait = it.wait
            if wait is None or wait.call is None or wait.call in self.calls:
                continue
            step = self.steps[wait.step]
            if step.is_deed and self.owes_a_deed():
                continue
            if self.check("deed" if step.is_deed else "question"):
                return True
            if step.is_deed:
                self.judge_act("deed", [it])
            answered_at = self.now + step.answer_after
            self.calls[wait.call] = Call(self.now, answered_at, step.is_deed, step.is_posted)
            to = it.index if step.kind == "ask" else step.reply_to_branch
            if to is not None and step.reply_after < NEVER:
                self.arrivals.append(Arrival(answered_at + step.reply_after, to, wait.call))
            self.start(it, wait)
            return True
        return False

    def try_to_commit(self) -> bool:
        if any(it.wait for it in self.running) or self.now < self.program.earliest_commit:
            return False
        if self.check("commit"):
            return True
        if self.owes_a_deed():
            raise Ended("pause")
        self.judge_act("commit", self.running)
        raise Ended("commit")

    def advance(self) -> None:
        times = [self.ready(it, it.wait)[0] for it in self.running if it.wait]
        times += [self.program.earliest_commit, *self.changes]
        self.now = min((time for time in times if time > self.now), default=NEVER)
        if self.now == NEVER:  # A new deed waits for an old one that this run will never make.
            raise Ended("pause")
        if self.changes and self.changes[0] <= self.now:
            self.true_price, self.changed_at = self.true_price + 1, self.changes.pop(0)
            self.check("change")

    def run(self) -> str:
        try:
            while True:
                if not (self.end_a_wait() or self.send_a_call() or self.try_to_commit()):
                    self.advance()
        except Ended as ended:
            if str(ended) == "pause":
                self.judge_pause()
            return str(ended)


def tally(rule: str, family: str, buys: bool, programs: int) -> tuple[Counter[str], dict[str, int]]:
    counts: Counter[str] = Counter()
    first_seeds: dict[str, int] = {}
    for seed in range(programs):
        world = World(RULES[rule], random_program(family, seed), buys)
        counts.update([world.run(), *world.faults])
        counts["changed"] += world.true_price > 0
        for fault in world.faults:
            first_seeds.setdefault(fault, seed)
    return counts, first_seeds


def main(programs: int) -> None:
    columns = ["changed", "pause", *FAULTS]
    with Pool(3) as pool:
        for family in FAMILIES:
            for buys in (False, True):
                title = f"{family}, {'bought' if buys else 'renamed'}"
                print(f"\n{title:20}" + "".join(f"{column:>10}" for column in columns))
                results = pool.starmap(tally, [(rule, family, buys, programs) for rule in RULES])
                for rule, (counts, seeds) in zip(RULES, results, strict=True):
                    cells = "".join(f"{counts[column]:>10}" for column in columns)
                    print(f"{rule:20}{cells}", seeds if seeds and rule == "chosen" else "")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 5000)
