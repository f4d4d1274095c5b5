package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"
)

func (o *ops) check() {
	o.stopWatching()
	o.rmu.Lock()
	defer o.rmu.Unlock()
	end := o.end
	o.saveRecord()
	o.checkRecord(end)
	o.checkProcesses()
	if o.selftest {
		o.doctor(end)
	}
}

func (o *ops) checkRecord(end int64) {
	history, m := o.finalHistory(), o.replay()
	o.checkReads(m)
	o.checkRestored(m)
	o.checkHistory(m, history)
	g := o.buildGrid(end)
	o.checkSums(m, g)
	o.checkNodes(m, end)
	o.checkAnswers(g)
	o.checkRecords(m, g)
	o.checkRanges(m, g)
	o.checkLimitAnswers(m, g)
	o.checkPast(m, g)
	o.checkSearches(m)
	o.checkEvents(history)
	if !o.restarts() {
		o.checkCounters(g)
	}
	if o.trouble == "none" || o.trouble == "takeovers" {
		o.checkHealthy(m, g)
	}
}

func (o *ops) checkProcesses() {
	for _, name := range slices.Sorted(maps.Keys(o.memory)) {
		list := o.memory[name]
		var line []string
		for _, k := range []int{1, 2, 3, 4} {
			u := list[(len(list)-1)*k/4]
			line = append(line, fmt.Sprintf("%d MB/%d", u.kB>>10, u.files))
		}
		if !o.restarts() && o.seconds > 200 {
			fmt.Printf("memory/files of %s by quarter: %s\n", name, strings.Join(line, ", "))
		}
	}
	for _, p := range join(o.roots, o.managers, o.racks) {
		if log, _ := os.ReadFile(o.dir + "/" + p.name + ".log"); strings.Contains(string(log), "goroutine ") {
			o.broke("crash", "%s crashed; see its log", p.name)
		}
	}
}

func (a *ask) rule(watts int64) rule { return rule{watts, a.Sent, a.Got, a.enforced(), never} }

// loosest gives, for each tick, the highest of the rules that no later one has yet put out of force.
func (g *grid) loosest(rules []rule, settle int64) []int64 {
	most := slices.Repeat([]int64{-never}, g.n)
	end := never
	for _, r := range slices.Backward(rules) {
		for i, j := g.at(r.sent), g.at(end); i < j; i++ {
			most[i] = max(most[i], r.watts)
		}
		end = min(end, r.deadline(settle))
	}
	return most
}

// under reports each time that a sum passed what was allowed, and returns for how long it was within 1% of that.
func (h *harness) under(g *grid, key, what string, sum, allowed []int64) (tight int64) {
	for i := 0; i < g.n; i++ {
		if sum[i] >= allowed[i]-allowed[i]/100 {
			tight += g.tick
		}
		first, worst := i, i
		for ; i < g.n && sum[i] > allowed[i]; i++ {
			if sum[i]-allowed[i] > sum[worst]-allowed[worst] {
				worst = i
			}
		}
		if i > first {
			h.broke(key, "%s were over for %.3f s from t=%.3f; at worst %d W against %d W", what, secs(int64(i-first)*g.tick), h.at(g.time(first)), sum[worst], allowed[worst])
		}
	}
	return tight
}

// everHeld: a limit that is called enforced was met at some time before that was said.
func (o *ops) everHeld(g *grid, what string, rules []rule, bounds []int64) {
	for _, r := range rules {
		if i, j := g.at(r.sent), g.at(r.enforced); r.sent > 0 && j < g.n && slices.Min(bounds[i:j+1]) > r.watts {
			o.broke("C8", "%s of %d W, sent at t=%.2f, was called enforced at t=%.2f, and never held", what, r.watts, o.at(r.sent), o.at(r.enforced))
		}
	}
}

func blocksOf(nodes []int) (blocks []int) {
	for i := 0; i < len(nodes); i += block {
		blocks = append(blocks, nodes[i]/block)
	}
	return blocks
}

// checkSums holds settings and bounds under the ceiling and each circuit's limit.
func (o *ops) checkSums(m *model, g *grid) {
	caps, loads, circuits := o.sumRules(m, g)
	for measure, what := range measures {
		settle := int64(measure) * o.longestSettle()
		ceiling := func(lag int64) []int64 {
			allowed := g.loosest(caps, lag)
			o.applyLimits(m, g, "", lag, allowed)
			for i, w := range g.loosest(loads, lag) {
				allowed[i] = max(allowed[i]+w, g.floors[i]) // a reading cuts no floor
			}
			return allowed
		}
		allowed := ceiling(settle)
		tight, inCircuits := o.underLimit(g, "B1", what+" against the ceiling", measure, o.allBlocks(), ceiling), int64(0)
		for w, rules := range circuits {
			blocks := blocksOf(expand(w.nodes))
			inCircuits += o.underLimit(g, "K1", what+" in "+w.name+" "+w.nodes, measure, blocks, func(lag int64) []int64 {
				allowed, named := g.loosest(rules, lag), slices.Repeat([]int64{never}, g.n)
				o.applyLimits(m, g, w.name, lag, named)
				for i, since := 0, 0; i < g.n; i++ { // a named limit follows the circuit to other nodes
					if allowed[i] == never {
						since = i
					} else if g.time(i) > g.time(since)+5*sec+lag {
						allowed[i] = min(allowed[i], named[i])
					}
				}
				return allowed
			})
			if measure == 1 {
				o.everHeld(g, "the limit of "+w.name, rules, g.sum(measure, blocks))
			}
		}
		fmt.Printf("%s: within 1%% of the ceiling for %.0f s, and of %d circuits' limits for %.0f circuit-seconds\n", what, secs(tight), len(circuits), secs(inCircuits))
		if measure == 0 && o.told == nil { // the books cases change leaders in their calm
			o.checkHolds(g, allowed)
			owed := never
			for i := g.at(o.calm); i < g.at(o.calm+12*sec); i++ {
				owed = min(owed, min(allowed[i], g.wanted[i])-g.useful[i])
			}
			if share := map[bool]int64{false: 5, true: 40}[o.longestSettle() >= 500*ms]; owed > m.cap.now().watts*share/1000 {
				o.broke("C6", "at least %d W stayed owed through 12 calm seconds", owed)
			}
		}
	}
	o.everHeld(g, "a cap", caps, g.total[1])
}

// wiring is a circuit for as long as it has the same nodes.
type wiring struct{ name, nodes string }

// sumRules sorts the saved changes. It also checks the nodes that stay in a circuit while an import gives that others.
func (o *ops) sumRules(m *model, g *grid) (caps, loads []rule, circuits map[wiring][]rule) {
	caps, loads = []rule{{o.firstCap, 0, 0, 0, never}}, []rule{{0, 0, 0, 0, never}}
	circuits, present := map[wiring][]rule{}, map[string]string{}
	set := func(a *ask, name, nodes string, watts int64) {
		if old, exists := present[name]; exists && old != nodes {
			rules := circuits[wiring{name, old}]
			circuits[wiring{name, old}] = append(rules, a.rule(never))
			if most := max(rules[len(rules)-1].watts, watts); nodes != "" && a.Done != 0 && rules[len(rules)-1].enforced < a.Sent {
				kept := slices.DeleteFunc(blocksOf(expand(old)), func(b int) bool { return !slices.Contains(blocksOf(expand(nodes)), b) })
				if w := slices.Max(g.sum(0, kept)[g.at(a.Sent) : g.at(a.Done)+1]); w > most && a.Progress.Enforced {
					o.broke("K9", "during %s the nodes that stayed in %s had %d W, over both its old and its new limit, %d W", a.Tag, name, w, most)
				}
			}
		}
		if present[name] = nodes; nodes == "" {
			delete(present, name)
		} else if w := (wiring{name, nodes}); circuits[w] == nil {
			circuits[w] = []rule{{never, 0, 0, 0, never}, a.rule(watts)}
		} else {
			circuits[w] = append(circuits[w], a.rule(watts))
		}
	}
	for _, a := range m.settled {
		if !a.saved() {
			continue
		}
		switch name := a.text("name"); a.Path {
		case "/v1/cap":
			caps = append(caps, a.rule(a.watts("cap_w")))
		case "/v1/loads/set":
			loads = append(loads, a.rule(-a.watts("load_w")))
		case "/v1/circuits/set":
			set(a, name, present[name], a.watts("limit_w"))
		case "/v1/circuits/remove":
			set(a, name, "", never)
		case "/v1/circuits/import":
			for name := range present {
				if a.Body["prune"] == true {
					set(a, name, "", never)
				}
			}
			for _, row := range a.Body["circuits"].([]body) {
				set(a, row["name"].(string), row["nodes"].(string), row["limit_w"].(int64))
			}
		}
	}
	return caps, loads, circuits
}

// checkHolds: a device that ignores its grant shows within 2 s, and others are then cut for it as for a lowering.
// Under faults its manager may not hear it, so the time is then only noted.
func (o *ops) checkHolds(g *grid, allowed []int64) {
	var longest int64
	for _, h := range o.holds {
		var over int64
		for i := g.at(h.from); i < g.at(h.to); i++ {
			excess := g.total[0][i] - allowed[i]
			for _, n := range h.nodes {
				excess += maxW - int64(slices.MaxFunc(o.watch.nodes[n].during(g.time(i), g.time(i)), func(a, b spell) int { return int(a.cap - b.cap) }).cap)
			}
			if over += g.tick; excess <= 0 || g.floors[i]+int64(len(h.nodes))*(maxW-minW) > allowed[i] { // no floor is cut
				over = 0
			}
			longest = max(longest, over)
		}
	}
	if longest > 7*sec && o.trouble == "none" {
		o.broke("C16-room", "held devices kept the machine over its ceiling for %.1f s on end", secs(longest))
	} else if longest > 0 {
		o.note("held devices kept the machine over its ceiling for at most %.1f s on end", secs(longest))
	}
}

// checkNodes holds each device to its leases, and to the floors, ranges, moves, removals and keys that were called enforced.
func (o *ops) checkNodes(m *model, end int64) {
	byNode := make([][]int, o.nodeCount())
	var regroupings []int
	for k, a := range m.settled {
		if a.saved() && strings.HasPrefix(a.Path, "/v1/enclaves") {
			regroupings = append(regroupings, k)
		}
		for _, n := range a.nodes {
			if a.saved() && !a.notice() {
				byNode[n] = append(byNode[n], k)
			}
		}
	}
	writes, moves, checked, longest := 0, 0, 0, int64(0)
	reported := map[*ask]bool{}
	for n := range o.watch.nodes {
		d := &o.watch.nodes[n]
		writes += len(d.spells)
		moved, lease := o.checkSpells(n)
		moves, longest = moves+moved, max(longest, lease)
		for i, k := range byNode[n] {
			a := m.settled[k]
			if !a.Progress.Enforced || reported[a] {
				continue
			}
			obeys, to := o.duty(m, n, k, byNode[n][i+1:], regroupings, end)
			if to <= a.Done {
				continue
			}
			checked++
			for _, s := range d.during(a.Done, to) {
				from := max(s.seen, a.Done)
				if from <= min(s.last, to) && !obeys(s, s.cap > s.floor && from < s.expires) && !reported[a] {
					reported[a] = true
					o.broke("C8", "%s %s %v (revision %d) was called enforced at t=%.3f; at t=%.3f %s had %d W over a floor of %d W from %s",
						a.Tag, a.Path, a.Body, a.Revision, o.at(a.Done), o.at(from), nodeName(n), s.cap, s.floor, s.enclave)
				}
			}
		}
	}
	o.checkCutoffs(end)
	if longest > 2850*ms+o.watch.gap {
		o.broke("C2", "a lease had %.3f s to run", secs(longest))
	}
	fmt.Printf("devices: %d writes, %d moves, %d enforced changes of a node checked; at most %.0f ms between two looks\n", writes, moves, checked, secs(o.watch.gap)*1e3)
}

// checkSpells: a node is at its floor between two enclaves. It returns the number of moves, and the longest lease.
func (o *ops) checkSpells(n int) (moves int, longest int64) {
	d := &o.watch.nodes[n]
	for i, s := range d.spells[1:] {
		if p := d.spells[i]; s.enclave != p.enclave && p.enclave != "" && s.serial == p.serial+1 {
			// The new enclave's first grant may only renew the old one's floor, and so keep its serial. Between two distant looks, that floor can go unseen.
			unseen := s.cap == s.floor && s.seen-p.last > 2*o.size.tick
			if moves++; p.cap > p.floor && p.expires > s.seen && !unseen {
				o.logSpells(n, i)
				o.broke("C5", "at t=%.3f %s went from %s straight to %s", o.at(s.seen), nodeName(n), p.enclave, s.enclave)
			}
		}
		if s.cap > s.floor && (!s.kept() || !o.mayKeep(n)) {
			longest = max(longest, s.expires-s.last)
		}
	}
	return moves, longest
}

// duty returns what the settled change k asks of a node, and until when, which is 0 if it asks nothing. later has the node's later changes.
func (o *ops) duty(m *model, n, k int, later, regroupings []int, end int64) (obeys func(s spell, leased bool) bool, to int64) {
	a, d := m.settled[k], &o.watch.nodes[n]
	// until is when a later change may have begun to undo this one.
	until := func(later []int, paths ...string) int64 {
		t := end
		for _, l := range later {
			if l > k && (paths == nil || slices.Contains(paths, m.settled[l].Path)) {
				t = min(t, m.settled[l].Sent)
			}
		}
		return t
	}
	switch a.Path {
	case "/v1/floors":
		to = until(later, "/v1/floors", "/v1/nodes/set", "/v1/nodes/remove", "/v1/nodes/add")
		obeys = func(s spell, _ bool) bool {
			rebooted := slices.ContainsFunc(d.during(s.seen-5*sec, s.seen), func(s spell) bool { return s.serial <= 0 })
			return int64(s.floor) == a.watts("floor_w") || rebooted && s.last < s.seen+8*sec || s.serial <= 0
		}
		if m.nodes[n].at(k).class == "gone" {
			return nil, 0
		}
	case "/v1/nodes/set":
		to = until(later, "/v1/nodes/set")
		obeys = func(s spell, leased bool) bool { return !leased || int64(s.cap) <= a.watts("max_w") }
		if a.Body["max_w"] == nil {
			obeys = func(s spell, leased bool) bool { return !leased || s.kept() == (a.text("when_cut_off") == "keep") }
		}
	case "/v1/nodes/move":
		to = min(until(later, "/v1/nodes/move", "/v1/nodes/off", "/v1/nodes/remove"), until(regroupings))
		obeys = func(s spell, leased bool) bool { return !leased || s.enclave == a.text("to") || o.followJobs }
	case "/v1/nodes/remove":
		to = until(later, "/v1/nodes/add")
		obeys = func(_ spell, leased bool) bool { return !leased }
	case "/v1/nodes/revoke-key", "/v1/nodes/rotate-key":
		to = end
		if j := slices.IndexFunc(o.rekeyed, func(s step) bool { return s.at > a.Sent && int(s.watts) == n }); j >= 0 {
			to = o.rekeyed[j].at
		}
		obeys = func(_ spell, leased bool) bool { return !leased }
	}
	return obeys, to
}

func (o *ops) checkCutoffs(end int64) {
	for _, c := range o.cutoffs {
		for _, rack := range c.racks {
			for _, n := range expand(rack.nodes) {
				for _, s := range o.watch.nodes[n].during(c.from+c.limit, max(min(c.to, end), c.from+c.limit)) {
					if c.manager == 0 && s.cap > s.floor && !s.kept() && min(s.last, s.expires, c.to) > max(c.from+c.limit, s.seen) {
						o.broke("C2", "%s at t=%.2f: %s was above its floor 3 s later", c.why, o.at(c.from), nodeName(n))
					}
				}
			}
		}
	}
}

// checkAnswers holds what reads say of the devices to the devices.
func (o *ops) checkAnswers(g *grid) {
	least := func(sum []int64, from, to int64) int64 {
		return slices.Min(sum[min(g.at(from-g.tick), g.n-1):min(g.at(to)+1, g.n)])
	}
	named, silent := map[*hold]int64{}, 0
	for _, l := range o.looks {
		var c *capView
		switch v := l.Answer.(type) {
		case *capView:
			c = v
		case *circuitsView: // which may be a second old
			for _, k := range v.Circuits {
				var w int64
				for _, b := range blocksOf(expand(k.Members)) {
					w += int64(slices.Min(g.sums[1][b][g.at(l.Sent-sec):min(g.at(l.Got)+1, g.n)]))
				}
				if w > k.EnforcedW {
					o.broke("K6", "at t=%.2f %s had enforced_w %d, and its bounds were at least %d W", o.at(l.Sent), k.Name, k.EnforcedW, w)
				}
			}
		case *[]nodeView:
			wrong := false
			for _, n := range *v {
				if n.State == "ok" && n.SettingW > n.FloorW+100 && !wrong {
					if spells := o.watch.nodes[expand(n.Name)[0]].during(l.Sent-3*sec, l.Got+sec); len(spells) == 1 && spells[0].expires < l.Sent-3*sec {
						wrong = true
						o.broke("A4", "at t=%.2f %s was ok at %d W, and had had no lease since t=%.2f", o.at(l.Sent), n.Name, n.SettingW, o.at(spells[0].expires))
					}
				}
				if n.State != "silent" {
					continue
				}
				if w := o.watch.nodes[expand(n.Name)[0]].least(l.Sent-1200*ms, l.Got); !wrong && (n.DrawW != nil || n.SettingW < int64(w)) {
					wrong = true
					o.broke("A5", "at t=%.2f silent %s had setting_w %d, and its device at least %d W", o.at(l.Sent), n.Name, n.SettingW, w)
				}
				silent++
			}
		case *statusView:
			if w := least(g.total[1], l.Sent-400*ms, l.Got); w > v.EnforcedW {
				o.broke("M2", "at t=%.2f status gave enforced_w %d, and the bounds were at least %d W", o.at(l.Sent), v.EnforcedW, w)
			}
			var w int64
			for _, sums := range g.sums[0] { // setting_w is as granted, and a write may take a second to land
				w += int64(slices.Min(sums[g.at(l.Sent-1200*ms):min(g.at(l.Got+1500*ms)+1, g.n)]))
			}
			if v.SettingW < w-w/50-o.quarantine.reserved(l) {
				o.broke("A5-total", "at t=%.2f status gave setting_w %d, and the devices had at least %d W", o.at(l.Sent), v.SettingW, w)
			}
			o.checkNamed(l, v, named)
		}
		if c != nil && l.Status == 200 && least(g.total[1], l.Sent, l.Got) > c.EnforcedW {
			o.broke("M2", "at t=%.2f the cap had enforced_w %d, and the bounds were at least %d W", o.at(l.Sent), c.EnforcedW, least(g.total[1], l.Sent, l.Got))
		}
	}
	fmt.Printf("answers: %d silent nodes; %d of %d holds were named\n", silent, len(named), len(o.holds))
}

// checkNamed: a device that ignores its grants is named, stays named, and no other is.
func (o *ops) checkNamed(l *look, v *statusView, named map[*hold]int64) {
	var departing []int
	for _, w := range v.Warnings {
		if w.Code == "devices_departing" {
			departing = append(departing, expand(w.Nodes)...)
		}
	}
	if i := slices.IndexFunc(departing, func(n int) bool {
		return (n < o.first(heldRack) || n >= o.first(heldRack)+2) && !o.quarantine.mayName(n, l)
	}); i >= 0 {
		o.broke("C16-false", "at t=%.2f %d nodes were named as departing, such as %s, which obeyed", o.at(l.Sent), len(departing), nodeName(departing[i]))
	}
	for _, h := range o.holds {
		if l.Sent < h.from || l.Got > h.to || slices.ContainsFunc(o.watch.nodes[h.nodes[0]].during(h.sent-2*sec, l.Got), func(s spell) bool { return s.cap > 2900 }) {
			continue
		}
		switch since, was := named[h]; {
		case slices.Contains(departing, h.nodes[0]):
			if l.Sent > h.from+3*sec {
				named[h] = cmp.Or(since, l.Got)
			}
		case was && since+sec < l.Sent:
			o.broke("C16", "%s was held from t=%.2f, named at t=%.2f, and not at t=%.2f", nodeName(h.nodes[0]), o.at(h.from), o.at(since), o.at(l.Sent))
		case !was && o.trouble == "none" && l.Sent > h.from+3500*ms:
			o.broke("C16", "%s was held from t=%.2f, and not named at t=%.2f", nodeName(h.nodes[0]), o.at(h.from), o.at(l.Sent))
		}
	}
}

// checkRecords holds jobs' records, usage and backups to the notices and to what the devices drew.
func (o *ops) checkRecords(m *model, g *grid) {
	var runs []*modelRun
	for _, list := range m.runs {
		runs = append(runs, list...)
	}
	// endedBy counts the runs that had surely ended, or may have.
	const surely, perhaps = true, false
	endedBy := func(t int64, sure bool) (n int) {
		before := func(a *ask) bool { return a != nil && (a.Got < t || !sure && a.Sent < t) }
		for _, r := range runs {
			if before(r.end) {
				n++
			}
		}
		return n
	}
	t, backups := new(tally), 0
	var usage *usageView
	var highest float64
	var totals []step // of usage, in joules, until a later read begins
	for _, l := range o.looks {
		switch v := l.Answer.(type) {
		case *backupView:
			if backups++; v.Records < endedBy(l.Sent, surely) {
				o.broke("O1", "the backup of t=%.2f has %d records, and %d runs had ended", o.at(l.Sent), v.Records, endedBy(l.Sent, surely))
			}
		case *usageView:
			n, joules := 0, 0.0
			for _, row := range v.Rows {
				n, joules = n+row.Jobs, joules+row.EnergyJ
			}
			totals = append(totals, step{l.Got, int64(joules)})
			for ; totals[0].at < l.Sent; totals = totals[1:] {
				highest = max(highest, float64(totals[0].watts))
			}
			if len(v.Lost) > 0 {
				o.broke("J10", "at t=%.2f usage named lost periods, though at most a minority of disks was lost: %v", o.at(l.Sent), v.Lost)
			}
			if joules < 0.95*highest {
				o.broke("J10-passing", "at t=%.2f usage summed to %.0f J, after %.0f J", o.at(l.Sent), joules, highest)
			}
			if usage = v; n < endedBy(l.Sent, surely) || n > endedBy(l.Got, perhaps) {
				o.broke("J13", "at t=%.2f usage counted %d runs, and %d to %d had ended", o.at(l.Sent), n, endedBy(l.Sent, surely), endedBy(l.Got, perhaps))
			}
		case *jobReport:
			o.checkReport(m, g, l, v, t)
		}
	}
	o.checkRivals(t.rivals, runs)
	if o.shares {
		o.checkShares(g, t.sharers)
	}
	var summed float64
	_, drawn := g.drawn(blocksOf(expand(o.part(sharedRack).nodes)), 0, never)
	if t.sharedBilled > drawn {
		o.broke("J7", "jobs that share nodes have %.0f J, and those drew %.0f J", t.sharedBilled, drawn)
	}
	for _, row := range usage.Rows {
		summed += row.EnergyJ
	}
	if math.Abs(summed-t.billed) > t.billed/1e5 { // a late tally may come between the reads
		o.broke("J13", "usage sums to %.0f J, and the records to %.0f J", summed, t.billed)
	}
	fmt.Printf("jobs: %d runs; %d long ones with no gap, worst error %.2f%%; %d with a gap; %d missed starts dated; %d backups\n", len(runs), t.exact, 100*t.worst, t.gaps, t.dated, backups)
}

// tally is what the checks of runs have counted.
type tally struct {
	exact, gaps, dated          int
	worst, billed, sharedBilled float64
	sharers, rivals             []sharer // with shares, and without
}

// checkReport: a job that has ended has all its runs. Those that were read in the calm at the end are held to the devices.
func (o *ops) checkReport(m *model, g *grid, l *look, v *jobReport, t *tally) {
	id, final := strings.TrimPrefix(l.Path, "/v1/job?id="), l.Sent > o.calm
	list := m.runs[id]
	if len(list) == 0 || list[len(list)-1].end == nil || list[len(list)-1].end.Got > l.Sent {
		return
	}
	views := append([]runView{v.runView}, v.Earlier...)
	if l.Status == 404 || v.Running || len(views) != len(list) {
		o.broke(map[bool]string{true: "J10", false: "J10-passing"}[final], "at t=%.2f job %s, whose %d runs had ended by t=%.2f, got %d, running %v, with %d runs", o.at(l.Sent), id, len(list), o.at(list[len(list)-1].end.Got), l.Status, v.Running, len(views))
		return
	}
	if !final {
		return
	}
	slices.Reverse(views)
	for i, r := range list {
		o.checkRun(g, r, views[i], t)
	}
}

func (o *ops) checkRun(g *grid, r *modelRun, view runView, t *tally) {
	id := r.id
	from, to := o.uptime(view.Started), o.uptime(view.Ended)
	t.billed += view.EnergyJ
	if r.owed && from > r.start.Got-r.startAgo+150*ms {
		o.broke("Q5", "job %s ran for %.2f s before the list of t=%.2f found it, and its run begins at t=%.2f", id, secs(r.startAgo), o.at(r.start.Dated), o.at(from))
	} else if r.owed {
		t.dated++
	}
	if slack := 150 * ms; from < r.start.Dated-r.startAgo-slack || from > r.start.Got+slack || to < r.end.Dated-r.endAgo-slack || to > max(r.end.Got-r.endAgo, from)+slack || view.Nodes != len(r.nodes) || view.Account != r.account {
		o.broke("J1", "job %s is %+v, t=%.3f to %.3f; its notices took %.3f to %.3f and %.3f to %.3f", id, view, o.at(from), o.at(to), o.at(r.start.Dated), o.at(r.start.Got), o.at(r.end.Dated), o.at(r.end.Got))
		return
	}
	if id[0] == 's' {
		if t.sharedBilled += view.EnergyJ; r.share != nil {
			t.sharers = append(t.sharers, sharer{r, view, from, to})
		} else {
			t.rivals = append(t.rivals, sharer{r, view, from, to})
		}
		return
	}
	o.checkEnergy(g, r, view, t)
}

func (o *ops) checkEnergy(g *grid, r *modelRun, view runView, t *tally) {
	id, from, to := r.id, o.uptime(view.Started), o.uptime(view.Ended)
	joules, most := g.drawn(blocksOf(r.nodes), from, to)
	var bias float64
	var sample, edge int64
	disturbed := false
	for _, b := range blocksOf(r.nodes) {
		rack := o.racks[b*block/o.size.rack]
		sheet := sheets[rack.hardware]
		bias, sample, edge = max(bias, sheet.bias), max(sample, sheet.sample), max(edge, sheet.edge())
		disturbed = disturbed || slices.ContainsFunc(o.disturbed[rack], func(t int64) bool { return t > from-8*sec && t < to+12*sec })
	}
	nodes, length := float64(len(r.nodes)), secs(to-from)
	// Each end may be a tick off. No figure is promised for a short job or one with a gap, so each end may then be a reading off.
	slack := joules*(0.01+bias) + secs(2*g.tick)*maxW*nodes
	if to-from < 100*sample || view.GapS > 0 {
		slack += 2 * secs(edge) * (maxW - minW) * nodes
	} else {
		t.exact, t.worst = t.exact+1, max(t.worst, view.EnergyJ/most-1, 1-view.EnergyJ/joules)
	}
	if view.EnergyJ > most+slack-view.GapS*nodes*minW || view.EnergyJ < joules-slack-view.GapS*nodes*maxW {
		key := map[bool]string{true: "J5", false: "J5-short"}[to-from >= 100*sample]
		o.broke(key, "job %s (%d nodes from %s, t=%.2f to %.2f) has %.0f J and a gap of %.3f s; the devices drew %.0f to %.0f J (%+.1f%%)", id, len(r.nodes), nodeName(r.nodes[0]), o.at(from), o.at(to), view.EnergyJ, view.GapS, joules, most, 100*(view.EnergyJ/min(max(view.EnergyJ, joules), most)-1))
	}
	if view.GapS > 0.3+0.005*length {
		if t.gaps++; !disturbed && o.checkGap("J6", id, from, to, view.GapS, 0.3) {
			o.broke("J6", "job %s (%d nodes from %s, t=%.2f to %.2f) has a gap of %.2f s, and no listed cause; its notices were saved %.2f and %.2f s after their dates; %s", id, len(r.nodes), nodeName(r.nodes[0]), o.at(from), o.at(to), view.GapS, secs(r.start.Got-from), secs(r.end.Got-to), o.waits.waited(o.racks[r.nodes[0]/o.size.rack], from, to))
		}
	}
}

// checkEvents: when the history says that nodes fell to their floors, at least half as many had no lease.
func (o *ops) checkEvents(history []entryView) {
	for _, e := range history {
		if e.Action != "fall" {
			continue
		}
		claimed, t, since := o.nodeCount(), o.uptime(e.Time), 5*sec
		if _, falls, few := strings.Cut(e.Summary, "a few at a time, "); few { // since the fall before, and a node may have fallen often
			scan(falls, &claimed)
			last := o.t0
			for _, other := range history {
				if other.Action == "fall" && other.Revision < e.Revision {
					last = max(last, o.uptime(other.Time))
				}
			}
			// docs/past.md counts nodes that "have lost their leases", and one at its floor has a lease too.
			if lost, fell := o.watch.lapses(last, t+sec, 0), o.watch.lapses(o.t0, t+sec, 1); min(lost, fell) < claimed/2 {
				o.broke("P7", "at t=%.2f the history says %q; %d leases had run out since t=%.2f, and %d with headroom since the start", o.at(t), e.Summary, lost, o.at(last), fell)
			}
			continue
		} else if _, length, all := strings.Cut(e.Summary, "for about "); all {
			d, _ := time.ParseDuration(length)
			since += int64(d)
		} else {
			scan(e.Summary, &claimed)
		}
		fell := 0
		for n := range o.watch.nodes {
			if d := &o.watch.nodes[n]; d.lapsed(t-since, t+sec) || d.least(t-since, t+sec) <= d.during(t, t)[0].floor {
				fell++
			}
		}
		if fell < claimed/2 {
			o.broke("P7", "at t=%.2f the history says %q, and only %d had been at their floors", o.at(t), e.Summary, fell)
		}
	}
}

// checkHealthy: with no fault no lease runs out, and changes of running nodes are enforced in 10 s.
func (o *ops) checkHealthy(m *model, g *grid) {
	var slowest, slowestLowering int64
	for _, a := range m.settled {
		if a.Done == 0 || slices.ContainsFunc(a.nodes, func(n int) bool { return n >= o.first(removedRack) }) || strings.HasPrefix(a.Path, "/v1/enclaves") {
			continue
		}
		if !strings.HasPrefix(a.Path, "/v1/nodes") && a.Path != "/v1/floors" && slices.ContainsFunc(o.holds, func(h *hold) bool { return h.sent < a.Done && a.Got < o.probationEnds(h) }) {
			continue // a limit waits for devices that overdraw, until they are cleared
		}
		waited := o.waitWithRoom(m, g, a)
		if slowest = max(slowest, waited); waited > 10*sec {
			o.broke("C9-slow", "%s %s %v, saved at t=%.2f, had no outcome for %.1f s, and room for %.1f s on end", a.Tag, a.Path, a.Body, o.at(a.Got), secs(a.Done-a.Got), secs(waited))
		}
		if a.Path == "/v1/cap" && a.watts("cap_w") < m.was[a] {
			slowestLowering = max(slowestLowering, a.Done-a.Sent)
		}
	}
	lapses := map[string][]int{}
	for n := range o.first(removedRack) {
		for i, s := range o.watch.nodes[n].spells {
			if s.cap == s.floor || s.expires >= s.last {
				continue
			}
			when := fmt.Sprintf("at t=%.0f in %s", o.at(s.expires), s.enclave)
			if lapses[when] = append(lapses[when], n); len(lapses[when]) == 1 {
				o.logSpells(n, i)
			}
		}
	}
	for _, when := range slices.Sorted(maps.Keys(lapses)) {
		o.broke("C11", "%s the leases of %d healthy nodes ran out, such as %s", when, len(lapses[when]), nodeName(lapses[when][0]))
	}
	fmt.Printf("healthy: the slowest outcome took %.2f s, and the slowest lowering of the cap %.2f s\n", secs(slowest), secs(slowestLowering))
}

// doctor spoils the record in several ways, and replaces the findings by those that the checks then miss.
func (o *ops) doctor(end int64) {
	for n := range 2 * o.size.rack {
		for i := range o.watch.nodes[n].spells {
			if s := &o.watch.nodes[n].spells[i]; s.floor != 0 {
				s.cap, s.floor, s.enclave = 9000, s.floor+1, fmt.Sprint(i)
			}
		}
	}
	for i, l := range o.looks {
		switch v := l.Answer.(type) {
		case *jobsView:
			v.Jobs = v.Jobs[:len(v.Jobs)/2]
		case *jobReport:
			v.EnergyJ, v.UnwitnessedS = v.EnergyJ*1.1, 1
		case *powerView:
			for i := range v.Steps {
				v.Steps[i].EnergyJ *= 1.1
			}
		case *periodsView:
			for i := range v.Periods {
				v.Periods[i].LimitW++
			}
		case *search:
			v.Runs = v.Runs[:len(v.Runs)/2]
		case *backupView:
			v.Records -= i % 2 * v.Records
		case *[]entryView:
			*v = (*v)[:len(*v)/2]
		}
	}
	unjudged := o.unjudged
	o.findings = nil
	o.checkRecord(end)
	found := o.findings
	o.findings, o.unjudged = nil, unjudged
	for _, key := range []string{"B1", "K1", "K6", "C5", "S2", "C8", "M2", "J5", "J13", "J13-unwitnessed", "P6", "O1", "P1", "P5", "J11"} {
		if !slices.ContainsFunc(found, func(f finding) bool { return f.key == key }) {
			o.broke("selftest", "no check of %s noticed", key)
		}
	}
}

// outranks reports whether a run's priority surely puts it before another on the nodes that they share.
// Of equals the newer is first. If that is one by its notice and the other by its date, the two are disputed, since the manual does not say which counts.
func (r *modelRun) outranks(other *modelRun) (surely, disputed bool) {
	if r.id[0] != 's' || r.end == nil || r.pinned || other.pinned || r.repeated || r.start.Path != "/v1/jobs/start" {
		return false, false
	}
	rank := func(r *modelRun) int { return slices.Index([]string{"low", "normal", "high"}, r.priority) }
	byNotice, byDate := rank(r) == rank(other) && r.started > other.started, r.start.Dated > other.start.Dated-other.startAgo
	return rank(r) > rank(other) || byNotice && byDate, byNotice && !byDate
}

// checkRivals: a job with no share is not measured while one that outranks it has its nodes. Of two that are disputed, one must yield.
func (o *ops) checkRivals(all []sharer, runs []*modelRun) {
	yields := func(s sharer, also ...*modelRun) bool {
		return secs(s.to-s.from)-s.view.GapS <= s.run.mostCounted(runs, also...)+1
	}
	for _, s := range all {
		if !yields(s) {
			o.broke("J7", "job %s (t=%.2f to %.2f) has a gap of %.1f s, and its nodes counted for it for at most %.1f s", s.run.id, o.at(s.from), o.at(s.to), s.view.GapS, s.run.mostCounted(runs))
			continue
		}
		for _, other := range all {
			if _, disputed := other.run.outranks(s.run); disputed && !yields(s, other.run) && !yields(other, s.run) {
				o.broke("J7", "jobs %s (t=%.2f to %.2f, gap %.1f s) and %s (t=%.2f to %.2f, gap %.1f s) share nodes at one priority, and neither yielded", s.run.id, o.at(s.from), o.at(s.to), s.view.GapS, other.run.id, o.at(other.from), o.at(other.to), other.view.GapS)
			}
		}
	}
}

// mostCounted returns the seconds, as a mean over its nodes, in which no job that outranks a run, and none of some more rivals, surely had them too.
func (r *modelRun) mostCounted(runs []*modelRun, rivals ...*modelRun) float64 {
	for _, other := range runs {
		if surely, _ := other.outranks(r); surely {
			rivals = append(rivals, other)
		}
	}
	var counted int64
	for _, n := range r.nodes {
		for t := r.start.Dated - r.startAgo; t < r.end.Got; t += 50 * ms {
			if !slices.ContainsFunc(rivals, func(other *modelRun) bool {
				return other.start.Got < t && t < other.end.Dated-other.endAgo && slices.Contains(other.nodes, n)
			}) {
				counted += 50 * ms
			}
		}
	}
	return secs(counted) / float64(len(r.nodes))
}

// checkCounters: the roots' energy counters add up to what the devices drew, if no root has restarted.
func (o *ops) checkCounters(g *grid) {
	drawn, most := g.drawn(blocksOf(expand(nodeList(0, o.nodeCount()))), o.scrapes[0].at, o.scrapes[1].at)
	measured, unmeasured := o.scrapes[1].measured-o.scrapes[0].measured, o.scrapes[1].unmeasured-o.scrapes[0].unmeasured
	if measured > 1.03*most || o.trouble == "none" && measured+unmeasured < 0.97*drawn {
		o.broke("M3", "the counters have %.0f J measured and %.0f J unmeasured, and the devices drew %.0f J", measured, unmeasured, drawn)
	}
	fmt.Printf("counters: %.1f%% of what was drawn is measured, and %.1f%% unmeasured\n", 100*measured/drawn, 100*unmeasured/drawn)
}
