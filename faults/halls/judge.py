#!/usr/bin/env python3
"""judge.py RECORD...: checks records of storm.py against what docs/halls.md promises. It shares no code with the product or its auditor."""

import json
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from math import inf

HALLS, REFUSED, LOWERING_S = "abc", (1, 2), 5
HALL_LOADS = ["load " + h for h in HALLS]
CEILING = ["cap", "limit", "load", *HALL_LOADS]
judged, broken = Counter(), Counter()


@dataclass
class Write:
    """A value that a client asked for, with the times by which the client knew it to be saved and enforced."""

    value: float
    began: float
    saved: float = inf
    enforced: float = inf


def possible(writes, began, ended, replaces):
    """Returns the values that may count at some time in a span. replaces says from when a write rules the earlier ones out."""
    values = []
    for w in reversed([w for w in writes if w.began <= ended]):
        values.append(w.value)
        if replaces(w) <= began:
            break
    return values


def target(call):
    """Returns what a call writes, and the value."""
    match call["cluster"], [int(w[:-2]) * 1000 if w.endswith("kW") else w for w in call["line"].split()]:
        case "site", ["cap" | "load" | "limit" as name, "set" | "add", *rest]:
            return name, next(w for w in rest if isinstance(w, int))
        case "site", ["limit", "remove", *_]:
            return "limit", inf
        case "site", ["hall", "add" | "base", hall, watts, *_]:
            return hall, watts
        case "site", ["hall", "remove", hall, *_]:
            return "member " + hall, False
        case hall, ["load", "set", _, watts, *_]:
            return "load " + hall, watts
        case hall, ["site", "join", *_]:
            return "member " + hall, True
        case "a", ["node", "set", _, _, mode, *_]:
            return "keep", mode == "keep"
    return None, None


class Record:
    def __init__(self, path):
        self.path, self.rows, self.shown = path, defaultdict(list), Counter()
        for line in open(path):
            row = json.loads(line)
            self.rows[row["kind"]].append(row)
        first = {"cap": 420_000, "limit": inf, "load": 0}
        self.writes = defaultdict(list, {name: [Write(value, 0, 0, 0)] for name, value in {**first, **dict.fromkeys(HALL_LOADS, 0), "keep": False}.items()})
        for call in self.rows["call"]:
            name, value = target(call)
            if name and call["code"] not in REFUSED:
                answer = json.loads(call["out"] or "{}")
                self.writes[name].append(Write(value, call["began"], *(call["t"] if answer.get(k) else inf for k in ("revision", "enforced"))))
        self.restores = [r["t"] for r in self.rows["restore"] if r["cluster"] == "site"]
        for at in self.restores:
            for name, value in first.items():
                self.writes[name].append(Write(value, at))
            for hall in HALLS:  # The site takes the base that the hall had last heard of, or else the backup's.
                self.writes[hall].sort(key=lambda w: w.began)
                self.writes[hall] += [Write(v, at) for v in [80_000, *possible(self.writes[hall], at, at, lambda w: w.enforced)]]
        for r in self.rows["restore"]:
            if len(self.writes["load " + r["cluster"]]) > 1:  # A hall's backup has no load.
                self.writes["load " + r["cluster"]].append(Write(0, r["t"]))
        for writes in self.writes.values():
            writes.sort(key=lambda w: w.began)

    def demand(self, promise, holds, row, why):
        judged[promise] += 1
        if not holds:
            broken[promise] += 1
            self.shown[promise] += 1
            if self.shown[promise] <= 2:
                lately = [f"{f['name']} {f['cluster']} {f['began'] - row['t']:+.1f}..{f['t'] - row['t']:+.1f}" for f in self.faults(row, 10)]
                print(f"{self.path} at {row['t']:.2f}: {promise}: {why}; {lately}")

    def faults(self, row, seconds):
        return [f for f in self.rows["fault"] if f["began"] <= row["t"] <= f["t"] + seconds]

    def troubled(self, hall, row):
        return any(f["cluster"] == hall for f in self.faults(row, 10))

    def saved(self, name, row):
        return possible(self.writes[name], row["began"], row["t"], lambda w: w.saved)

    def in_force(self, name, row, within=inf):
        return possible(self.writes[name], row["began"], row["t"], lambda w: min(w.enforced, w.saved + within))

    def members(self, row):
        return [h for h in HALLS if all(self.in_force("member " + h, row))]

    def ceiling(self, row, within, bases_within=inf):
        cap, limit, load = (self.in_force(name, row, within) for name in ("cap", "limit", "load"))
        bases = sum(max(self.in_force(h, row, bases_within)) for h in HALLS)  # A meter's reading is taken even if the bases do not fit it.
        return min(max(cap), max(limit), max(min(max(cap), max(limit)) - min(load), bases))

    def check_sample(self, s):
        keeps, members = any(self.in_force("keep", s)), self.members(s)
        total, ceiling = sum(s["watts"][h] for h in members), self.ceiling(s, inf if keeps and self.troubled("a", s) or keeps and self.faults(s, 5) else LOWERING_S)
        self.demand("the settings fit the ceiling", total <= ceiling, s, f"{s['watts']} under {ceiling}")
        loads = sum(min(self.in_force(name, s)) for name in ["load", *("load " + h for h in members)])
        gross = min(max(self.in_force(name, s)) for name in ("cap", "limit"))
        self.demand("enforced loads have room", total + loads <= gross, s, f"{s['watts']} and {loads} under {gross}")
        for h in members:
            if not self.troubled(h, s):
                self.demand("no lease of a healthy hall runs out", not s["lapsed"][h], s, s["lapsed"])
            alone = any(c["hall"] == h and c["began"] + LOWERING_S < s["began"] and s["t"] < c["t"] for c in self.rows["cut"])
            if alone and not (keeps and h == "a" and self.troubled(h, s)):
                self.demand("a hall that is cut off keeps to its base", s["watts"][h] <= max(self.in_force(h, s)), s, f"{h} of {s['watts']}")

    def check_status(self, call):
        status = json.loads(call["out"])
        cap = status.get("cap", status)
        self.demand("a read has the saved cap", cap["cap_w"] in self.saved("cap", call), call, cap["cap_w"])
        for h in status.get("halls", []):
            self.demand("a read has the saved base", h["base_w"] in self.saved(h["name"], call), call, h)
        if cap["standing"] != "enforced" or len(self.members(call)) < len(HALLS):
            return
        draw = status.get("usage", status)["draw_w"]
        self.demand("the draw that is shown fits an enforced ceiling", draw <= cap["ceiling_w"], call, f"{draw} under {cap['ceiling_w']}")
        if all(len(self.saved(name, call)) == 1 for name in CEILING):
            after = next((s for s in self.rows["sample"] if s["began"] > call["t"]), None)
            if after and all(self.saved(name, after) == self.saved(name, call) for name in CEILING):
                fallen = max(cap.get("loads_w", 0) - sum(self.saved(name, call)[0] for name in ("load", *HALL_LOADS)), 0)  # The site has yet to free that.
                fallen = min(fallen, sum(max(w.value for w in self.writes[name]) for name in HALL_LOADS))
                holds = sum(after["watts"][h] for h in self.members(after)) <= cap["ceiling_w"] + fallen
                self.demand("what is called enforced holds", holds, call, f"{after['watts']} under {cap['ceiling_w']}")

    def check_change(self, call):
        name, value = target(call)
        if name in ("cap", "limit") and call["code"] == 0 and not any(0 < call["t"] - at < 30 for at in self.restores):
            bases = sum(min(self.saved(h, call)) for h in self.members(call))
            self.demand("no cap or limit is taken under the bases", value >= bases, call, f"{call['line']} under {bases}")
        if name in tuple(HALLS) and call["code"] == 0:
            self.demand("no base is taken under the floors", value >= 64 * 1200, call, call["line"])

    def check(self):
        for s in self.rows["sample"]:
            self.check_sample(s)
        for call in self.rows["call"]:
            if call["line"].startswith("status --json") and '"cap_w"' in call["out"]:
                self.check_status(call)
            self.check_change(call)
        for row in self.rows["stuck"]:
            self.demand("the site recovers", False, row, row)
        for row in self.rows["calm"]:
            last = self.rows["sample"][-100:]
            most, ceiling = max(sum(s["watts"].values()) for s in last), self.ceiling(last[-1], LOWERING_S, LOWERING_S)
            ceiling -= sum(max(self.saved(name, last[-1])) for name in HALL_LOADS)
            self.demand("the site recovers", most >= 0.995 * ceiling, row, f"{most} of {ceiling}")


for path in sys.argv[1:]:
    Record(path).check()
for promise, count in sorted(judged.items()):
    print(f"{broken[promise]:6} of {count:7} broke: {promise}")
sys.exit(bool(+broken) or judged["the site recovers"] != len(sys.argv[1:]))
