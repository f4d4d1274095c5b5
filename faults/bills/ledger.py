"""Judges every job's bill in each month against what the script knows to have run, on nodes with a steady draw."""
import collections, datetime

Stint = collections.namedtuple("Stint", "job node gpus began ended")

def owed(stints, midnight, watts):
    """Returns the joules of each job and month (0 or 1), by the rule of past.md."""
    joules, by_node = collections.defaultdict(float), collections.defaultdict(list)
    for s in stints: by_node[s.node].append(s)
    for node, here in by_node.items():
        edges = sorted({midnight} | {t for s in here for t in (s.began, s.ended)})
        for a, b in zip(edges, edges[1:]):
            there = [s for s in here if s.began <= a < s.ended]
            for s in there: joules[s.job, int(a >= midnight)] += watts(node) * (b - a) * s.gpus / sum(t.gpus for t in there)
    return joules

def judge(stints, runs, midnight, ahead, slack, watts=lambda node: 2500, key=lambda run: run["id"], shown=4):
    """Returns the jobs and months that pay over 1% and slack(job) joules too much, or too little by more than their gap."""
    at = lambda text: datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() - ahead
    want, paid, gap, records, draw = owed(stints, midnight, watts), collections.Counter(), collections.Counter(), collections.defaultdict(list), collections.defaultdict(dict)
    for s in stints: draw[s.job][s.node] = watts(s.node)
    for r in runs:
        bill = key(r), int(not r.get("ended") or at(r["ended"]) > midnight + 0.002)
        paid[bill] += r["energy_j"] or 0; gap[bill] += r["gap_s"] * sum(draw[key(r)].values()); records[key(r)].append(r)
    def excess(bill): return max(paid[bill] - want.get(bill, 0), want.get(bill, 0) - paid[bill] - gap[bill], 0)
    bills = sorted(set(want) | set(paid), key=lambda b: 0.01 * want.get(b, 0) + slack(b[0]) - excess(b))
    wrong = [b for b in bills if excess(b) > 0.01 * want.get(b, 0) + slack(b[0])]
    print("%d runs (%d running), %d bills: %d wrong, of which %d too high. Paid %.3f%% of what is owed. %d have gaps, worth %.2f%%" % (len(runs), sum(r["running"] for r in runs), len(bills), len(wrong),
          sum(paid[b] > want.get(b, 0) for b in wrong), 100 * sum(paid.values()) / sum(want.values()), sum(g > 250 for g in gap.values()), 100 * sum(gap.values()) / sum(want.values())))
    for bill in wrong[:shown] or bills[:1]:
        print(" %s, month %d: owes %.0f J, pays %.0f, gap worth %.0f; off by %.0f J beyond it" % (*bill, want.get(bill, 0), paid[bill], gap[bill], excess(bill)))
        if wrong:
            print("    truth:", *("%s x%g %.1f..%.1f" % (s.node, s.gpus, s.began - midnight, s.ended - midnight) for s in [s for s in stints if s.job == bill[0]][:12]))
            for r in sorted(records[bill[0]], key=lambda r: r["started"]):
                print("    record: %s %.1f..%s %s J, measured %.1f, gap %.1f" % (r.get("members"), at(r["started"]) - midnight, r.get("ended") and round(at(r["ended"]) - midnight, 1), r["energy_j"], r["measured_s"], r["gap_s"]))
    return wrong

def within_seconds(stints, midnight, error, watts=lambda node: 2500):
    """Returns a slack for judge: what a job's bill can change by if each start and end on its nodes is off by that many seconds."""
    by_node, nodes = collections.defaultdict(list), collections.defaultdict(set)
    for s in stints: by_node[s.node].append(s); nodes[s.job].add(s.node)
    def total(job, by):
        moved = [s._replace(began=s.began - d, ended=s.ended + d) for n in nodes[job] for s in by_node[n] for d in [by if s.job == job else -by] if s.ended - s.began > -2 * d]
        return sum(joules for (id, _), joules in owed(moved, midnight, watts).items() if id == job)
    slack = {job: max(total(job, error) - total(job, 0), total(job, 0) - total(job, -error)) for job in nodes}
    return lambda job: slack.get(job, 0)
