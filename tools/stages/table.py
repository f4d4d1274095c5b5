"""table.py TRACE_DIR WINDOW_S: where the time went as each large job ended or started."""
import collections, json, os, sys

folder, window = sys.argv[1], float(sys.argv[2]) * 1e6
events = json.load(open(f"{folder}/events.json"))
series = collections.defaultdict(list)
spans = [(e["At"] - 3e6, e["At"] + window + 1e6) for e in events]
for name in os.listdir(folder):
    if name.isdigit():
        for line in open(f"{folder}/{name}"):
            w = line.split()
            if line[-1] == "\n" and any(a < int(w[0]) < b for a, b in spans):
                if w[1] in ("node", "offer", "loan"):
                    series[w[1], w[2]].append([int(w[0]), *map(int, w[3:])])
                elif w[1] == "times":
                    series["times", w[2], w[3]].append([int(w[0]), *map(int, w[4:])])
                elif w[1] == "disk":
                    series["disk", name].append([int(w[0]), int(w[2])])
                else:
                    series["applied", w[-1]].append([int(w[0])])
for rows in series.values():
    rows.sort()


def first(rows, at, column, holds):
    """Microseconds from at until a column holds; 0 if it did already."""
    earlier = [r for r in rows if r[0] <= at]
    if earlier and holds(earlier[-1][column]):
        return 0
    return next((r[0] - at for r in rows if r[0] > at and holds(r[column])), None)


def show(name, waits):
    waits = sorted(w for w in waits if w is not None)
    if waits:
        print(f"{name} " + "/".join(f"{waits[int(q * (len(waits) - 1))] / 1000:.0f}" for q in (.5, .9, 1)), end="; ")
    return waits


for e in sorted(events, key=lambda e: e["At"]):
    at, phases, takers, reached = e["At"], collections.defaultdict(list), [], [0, 1e-9]
    for n in e["Nodes"]:
        seen, rows = series["node", n["Name"]], [r for r in n["Rows"] if r[0] < min(n["Until"], at + window)]
        if not rows:
            continue
        start, least = rows[0][1], n["Span"] * 0.05
        if n["Own"] and (old := [r for r in seen if r[0] <= at]):
            phases["told"].append(first(seen, at, 1, lambda job: job != old[-1][1]))
        if n["Ideal"] - max(n["Before"], start) > least:
            goal = min(n["Ideal"], max(r[1] for r in rows))
            reached[0], reached[1] = reached[0] + goal - start, reached[1] + n["Ideal"] - start
            if goal - start > least:
                up = lambda watts: watts >= start + 0.8 * (goal - start)
                want, landed = first(seen, at, 2, up), first(rows, at, 1, up)
                phases["wanted"].append(want)
                phases["raise sent"].append(first(seen, at, 3, up))
                phases["raise landed"].append(landed)
                takers.append((landed, want, n["Hall"], n["Announced"], next(r[2] for r in rows if up(r[1]))))
        elif min(n["Before"], start) - n["Ideal"] > least and start - (goal := max(n["Ideal"], min(r[1] for r in rows))) > least:
            down = lambda watts: watts <= start - 0.8 * (start - goal)
            phases["cut sent"].append(first(seen, at, 3, down))
            phases["cut landed"].append(first(rows, at, 1, down))
            phases["settled"].append(first(seen, at, 4, down))
    takers.sort(key=lambda t: t[0])
    most = takers[len(takers) * 9 // 10][0] if takers else window / 10
    for key, rows in list(series.items()):
        if key[0] in ("offer", "loan") and (old := [r for r in rows if r[0] <= at]):
            start, top = old[-1][2], max([r[2] for r in rows if at < r[0] < at + most], default=0)
            if top - start > max(0.05 * start, 1000):
                phases[key[0]].append(first(rows, at, 2, lambda watts: watts >= start + 0.8 * (top - start)))
    phases["saved"] = [r[0] - at for r in series["applied", e["Job"]] if r[0] > at]
    print(f"\n{e['Job']} ({len(phases['cut landed'])} give, {len(takers)} take {100 * reached[0] / reached[1]:.0f}%): ", end="")
    for name in "saved", "told", "cut sent", "cut landed", "settled", "loan", "offer", "wanted", "raise sent", "raise landed":
        show(name, phases[name])
    for role in "root", "manager", "node":
        sums, length, disk = [0, 0, 0, 0], 0, 0
        for key, rows in list(series.items()):
            if key[:2] == ("times", role):
                a = min(rows, key=lambda r: abs(r[0] - at))
                b = min(rows, key=lambda r: abs(r[0] - at - most))
                sums, length = [s + y - x for s, x, y in zip(sums, a[1:], b[1:])], length + b[0] - a[0]
                disk += sum(r[1] for r in series["disk", key[2]] if a[0] < r[0] <= b[0])
        if length:
            kernel = sums[3] / max(sums[2] + sums[3], 1)
            parts = sums[0] * (1 - kernel), sums[0] * kernel, disk, sums[1]
            print(role, "/".join(f"{100 * p / length:.0f}" for p in parts), end="; ")
    if tail := takers[len(takers) * 9 // 10:]:
        share = lambda column: "%s %d%%" % next((k, 100 * v / len(tail)) for k, v in collections.Counter(t[column] for t in tail).most_common(1))
        late = sum(1 for t in tail if t[1] is None or t[1] > t[0] / 2)
        print(f"tail: late want {100 * late // len(tail)}%, hall {share(2)}, announced {share(3)}, manager {share(4)}", end="")
print()
