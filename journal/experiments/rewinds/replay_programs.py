"""Generates the programs that replay_model.py runs.

A program reads a price and then runs one to three branches. The price changes one to three times.
The family says what the price can influence:

  idle      nothing that the program says
  requests  the text of some questions
  reshaped  also which waits and questions there are
  unnamed   the same, and no reply tuple has the workflow's id in its pattern
"""

import math
import random
from collections.abc import Generator
from dataclasses import dataclass, field

NEVER = math.inf
FAMILIES = ["idle", "requests", "reshaped", "unnamed"]

Request = tuple[str, int | None]


@dataclass
class Step:
    """A sleep, a call, a call with a deadline ("race"), a call and a wait for its reply ("ask"),
    or a wait for a cancellation ("cool")."""

    kind: str
    name: str
    is_deed: bool = False
    is_posted: bool = False  # The answer of this deed is posted later, by a person.
    names_price: bool = False
    parity: int | None = None  # Only prices with this parity have the step.
    timeout: float = 2
    polls: tuple[int, int] = (1, 1)  # How often it waits for the reply, by the price's parity.
    answer_after: float = 0.1
    reply_after: float = NEVER
    reply_to_branch: int | None = None

    def request(self, price: int) -> Request:
        return self.name, (price + 1) // 2 if self.names_price else None


@dataclass
class Branch:
    """The replies of a branch are messages or tuples. A "relay" has a listener for its messages."""

    steps: list[Step]
    source: str = "message"
    reads_price: bool = True
    parity: int | None = None


@dataclass
class Program:
    branches: list[Branch]
    changes: list[float]
    earliest_commit: float = 0
    cancels: list[tuple[float, int]] = field(default_factory=list)
    patterns_have_id: bool = True


@dataclass(frozen=True)
class Wait:
    """What a branch waits for. It ends with True if that has come, and False on a timeout."""

    step: str
    call: Request | None = None
    listens: bool = False
    timeout: float | None = None


def waits_of(branch: Branch, price: int) -> Generator[Wait, bool]:
    """Runs a branch under a price."""
    if branch.parity not in (None, price % 2):
        return
    for step in branch.steps:
        if step.parity not in (None, price % 2):
            continue
        call = Wait(step.name, call=step.request(price))
        if step.kind == "sleep":
            yield Wait(step.name, timeout=step.timeout)
        elif step.kind == "call":
            yield call
        elif step.kind == "race":
            if not (yield Wait(step.name, call=call.call, timeout=step.timeout)):
                yield call
        else:
            if step.kind == "ask":
                yield call
            for _ in range(step.polls[price % 2] if step.kind == "ask" else 1):
                if (yield Wait(step.name, listens=True, timeout=step.timeout)):
                    break


def random_step(dice: random.Random, name: str, family: str, reads_price: bool) -> Step:
    step = Step(dice.choice(["sleep", "call", "ask", "ask", "ask", "race", "cool"]), name)
    step.is_deed, step.timeout = dice.random() < 0.5, dice.choice([2, 2, 5])
    step.answer_after = dice.uniform(0.1, 7 if step.kind == "race" else 1)
    step.reply_after = dice.choice([NEVER, dice.uniform(0, 2), dice.uniform(0, 9)])
    polls = dice.choice([1, 1, 4])
    step.polls = (polls, polls)
    if reads_price and family != "idle" and not step.is_deed:
        step.names_price = dice.random() < 0.6
        if family != "requests":
            step.parity = dice.choice([None, 0, 1])
            step.polls = (polls, dice.choice([1, 1, 4]))
    if step.is_deed and step.kind in ("call", "race") and dice.random() < 0.3:
        step.is_posted, step.answer_after = True, dice.uniform(0.1, 7)
    return step


def random_program(family: str, seed: int) -> Program:
    dice = random.Random(f"{family}{seed}")
    branches = []
    for b in range(dice.randint(1, 3)):
        reads = b == 0 or dice.random() < 0.6
        steps = [random_step(dice, f"s{b}{i}", family, reads) for i in range(dice.randint(1, 4))]
        branches.append(Branch(steps, dice.choice(["message", "tuple", "relay"]), reads))
    if family == "reshaped" and dice.random() < 0.2:
        branches.insert(0, Branch([Step("call", "extra")], parity=1))
    for step in (step for branch in branches for step in branch.steps if step.kind == "call"):
        step.reply_to_branch = dice.choice([None, None, dice.randrange(len(branches))])
    cancels = [
        (dice.uniform(0, 30), b)
        for b, branch in enumerate(branches)
        if any(step.kind == "cool" for step in branch.steps) and dice.random() < 0.7
    ]
    changes = sorted(dice.uniform(0, 25) for _ in range(dice.randint(1, 3)))
    return Program(branches, changes, dice.uniform(0, 15), cancels, family != "unnamed")
