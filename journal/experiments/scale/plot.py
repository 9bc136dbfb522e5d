"""Draws the plots of docs/scale.md from the tables in docs/scale. Run it from the project's root."""

import csv
import math
from pathlib import Path

FOLDER = Path("docs/scale")
LEFT, TOP, WIDTH, HEIGHT = 70, 40, 760, 240
BLUE, RED, GREEN, GREY, GOLD = "#1f5fa8", "#c0392b", "#2e8b57", "#999", "#b9770e"


class Plot:
    """Axes that run from their first tick to their last."""

    def __init__(self, title, x_name, x_ticks, y_ticks, log_x=False, log_y=True):
        self.x = scale(x_ticks, log_x, LEFT, WIDTH)
        self.y = scale(y_ticks, log_y, TOP + HEIGHT, -HEIGHT)
        self.parts = []
        self.keys = 0
        self.text(LEFT, 16, title, size=13)
        self.text(LEFT + WIDTH / 2, TOP + HEIGHT + 34, x_name, "middle")
        for tick in x_ticks:
            self.text(self.x(tick), TOP + HEIGHT + 16, f"{tick:,}", "middle")
        for tick in y_ticks:
            self.parts.append(f"<path d='M{LEFT} {self.y(tick):.1f}h{WIDTH}' stroke='#ddd'/>")
            self.text(LEFT - 6, self.y(tick) + 4, f"{tick:,}", "end")

    def text(self, x, y, words, anchor="start", colour="black", size=11):
        self.parts.append(
            f"<text x='{x:.1f}' y='{y:.1f}' text-anchor='{anchor}' fill='{colour}' font-size='{size}'>{words}</text>"
        )

    def key(self, name, colour):
        self.text(LEFT + WIDTH + 10, TOP + 10 + 16 * self.keys, name, colour=colour)
        self.keys += 1

    def line(self, name, colour, points):
        path = " ".join(f"{self.x(x):.1f},{self.y(y):.1f}" for x, y in points)
        self.parts.append(f"<polyline fill='none' stroke='{colour}' stroke-width='1.4' points='{path}'/>")
        self.key(name, colour)

    def dots(self, colour, points):
        for x, y in points:
            self.parts.append(f"<circle cx='{self.x(x):.1f}' cy='{self.y(y):.1f}' r='2' fill='{colour}'/>")

    def mark(self, x, name):
        self.parts.append(f"<path d='M{self.x(x):.1f} {TOP}v{HEIGHT}' stroke='{GOLD}' stroke-dasharray='3'/>")
        self.text(self.x(x), TOP - 4, name, "middle", GOLD)

    def save(self, name):
        head = "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 940 325' font-family='sans-serif'>"
        ground = "<rect width='100%' height='100%' fill='white'/>"
        (FOLDER / f"{name}.svg").write_text("\n".join([head, ground, *self.parts, "</svg>\n"]))


def scale(ticks, log, start, length):
    bend = math.log if log else float
    low, high = bend(ticks[0]), bend(ticks[-1])
    return lambda value: start + length * (bend(min(max(value, ticks[0]), ticks[-1])) - low) / (high - low)


def table(name):
    with open(FOLDER / f"{name}.csv") as file:
        return list(csv.DictReader(file))


def points(rows, x, y):
    return [(float(row[x]), float(row[y])) for row in rows]


def scaling():
    rates = [200, 500, 1000, 2000, 5000, 10000, 30000]
    plot = Plot("Answer-to-ack p99 in ms, by load", "purchases offered a second", rates, [20, 50, 100, 250, 1000], True)
    for nodes, colour in ("3", RED), ("9", GREEN), ("27", BLUE), ("300", GOLD):
        rows = [row for row in table("steps") if row["nodes"] == nodes and row["gc"] == "ZGC" and row["warm"] == "yes"]
        plot.line(f"{nodes} nodes, {rows[0]['cores']} cores", colour, points(rows, "offered", "p99"))
        plot.dots(colour, points(rows, "offered", "p99"))
    plot.save("scaling")


def scaling_later():
    rates = [200, 500, 1000, 2000, 5000, 10000, 30000]
    plot = Plot("Answer-to-ack p99 in ms, by load", "purchases offered a second", rates, [20, 50, 100, 250, 1000], True)
    for nodes, colour in ("3", RED), ("9", GREEN), ("27", BLUE):
        rows = [row for row in table("steps-later") if row["nodes"] == nodes and row["warm"] == "yes"]
        plot.line(f"{nodes} nodes", colour, points(rows, "offered", "p99"))
        plot.dots(colour, points(rows, "offered", "p99"))
    plot.save("scaling-later")


def timeline(name, title, seconds, millis):
    rows = table(name)
    plot = Plot(f"{title}: answer-to-ack in ms", "second in which the answer was due", seconds, millis)
    for column, colour in ("max", GREY), ("p99", RED), ("p50", BLUE):
        plot.line(column, colour, points(rows, "second", column))
    for row in rows:
        if row.get("event"):
            plot.mark(float(row["second"]), row["event"])
    plot.save(name)


def cpu():
    plot = Plot("CPU of each node's process in the churn, in % of a core", "nodes, by role and CPU", [0, 100, 200, 300], [0, 20, 40, 60, 80], log_y=False)
    drawn = 0
    for role, colour in ("no replica", GREY), ("follower", GREEN), ("shard leader", BLUE), ("control group", RED):
        used = sorted(float(row["process"]) for row in table("cpu") if row["role"] == role)
        plot.dots(colour, enumerate(used, drawn))
        plot.key(role, colour)
        drawn += len(used)
    plot.save("cpu")


scaling()
scaling_later()
cpu()
timeline("churn", "5,000 purchases a second on 300 nodes", range(0, 301, 60), [10, 20, 50, 100, 200, 500, 1000])
timeline("faults", "Silent losses at 5,000 a second", range(0, 181, 30), [10, 100, 1000, 10000, 100000])
timeline("faults-120", "120 nodes at 5,000 a second", range(0, 201, 40), [10, 100, 1000, 10000, 100000])
