"""Generates values of the record `Cases.Sample`, with a liking for those that a conversion could change."""

import random
from decimal import Decimal

CHARACTERS = 'a1 "\\/\n\t\0\x7fé\u2028\ufeff\uffff😀{}[],:%+&'
KEYS = ["__proto__", "constructor", "toJSON", "", "1", "01"]


def samples(seed, count=100):
    chance = random.Random(seed)

    def whole(most_digits):
        digits = chance.randint(1, most_digits)
        zeros = chance.choice([0, chance.randrange(digits)])
        return chance.choice([-1, 1]) * chance.randrange(10 ** (digits - zeros)) * 10**zeros

    def exact():
        number = whole(chance.choice([4, 17, 40]))
        return Decimal(f"{number}e{-chance.randint(0, chance.choice([3, 40]))}")

    def real():
        number = chance.choice([float(whole(3)), chance.random() * 10.0 ** chance.randint(-300, 300), 0.1, 2.0**53])
        return Decimal(repr(number))

    def words():
        return "".join(chance.choices(CHARACTERS, k=chance.randint(0, 8)))

    return [
        {
            "whole": chance.choice([whole(18), 2**53 + 1, -(2**63), 2**63 - 1]),
            "huge": whole(60),
            "exact": exact(),
            "real": real(),
            "text": words(),
            "time": f"{chance.randint(1000, 9999)}-02-28T23:59:59.{chance.randrange(10**8):08}1Z",
            "maybe": chance.choice([None, words()]),
            "nested": {chance.choice([*KEYS, words()]): [exact(), exact()] for _ in range(chance.randint(0, 3))},
        }
        for _ in range(count)
    ]
