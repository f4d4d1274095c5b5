package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// dating is by how much a corrected start or end may be off.
const dating = 2 * sec

func overlap(a, b [2]int64) int64 { return max(min(a[1], b[1])-max(a[0], b[0]), 0) }

func (b *books) check() {
	b.stopWatching()
	b.rmu.Lock()
	defer b.rmu.Unlock()
	end := b.end
	b.saveRecord()
	slices.SortStableFunc(b.looks, func(x, y *look) int { return cmp.Compare(x.Sent, y.Sent) })
	m, g := b.replay(), b.buildGrid(end)
	b.checkSums(m, g)
	b.checkLimitAnswers(m, g)
	b.checkPast(m, g)
	b.checkSearches(m)
	b.checkBills(g)
	b.checkProcesses()
	if b.trouble == "upgrade" {
		for n := range b.watch.nodes {
			if b.watch.nodes[n].lapsed(b.t0, b.calm) {
				b.broke("O9", "%s lost its lease", nodeName(n))
			}
		}
	}
}

// lostTime returns how much of a time a restore or the upgrade may have made a gap of. That reaches back to the last dates before it.
func (b *books) lostTime(t [2]int64) (sum int64) {
	for _, r := range b.recoveries {
		lost := [2]int64{b.t0, never}
		for _, a := range b.told {
			if a.Path == "/v1/jobs/dates" && a.saved() && a.Got < r.from {
				lost[0] = max(lost[0], a.Sent-sec)
			}
		}
		lost[1] = r.to
		sum += overlap(t, lost)
	}
	return sum
}

// forgot is 1 if a restore with no whole jobs.db falls within a life, or its start was never announced. It is 0 otherwise.
func (b *books) forgot(l *life) float64 {
	announced := slices.ContainsFunc(b.told, func(a *ask) bool { return a.Path == "/v1/jobs/start" && a.text("id") == l.id() && a.saved() })
	if !announced || slices.ContainsFunc(b.recoveries, func(r *recovery) bool { return (!r.kept || r.crashed) && l.start < r.to && l.end > r.from }) {
		return 1
	}
	return 0
}

func (b *books) span(v runView) [2]int64 { return [2]int64{b.uptime(v.Started), b.uptime(v.Ended)} }

// story tells when a job ran, and what its records say.
func (b *books) story(lives []*life, runs []runView) string {
	var s strings.Builder
	for _, l := range lives {
		for _, t := range l.ran(never) {
			fmt.Fprintf(&s, " ran %.2f-%.2f on %d nodes from %s;", b.at(t[0]), b.at(t[1]), len(l.blocks)*block, nodeName(l.blocks[0]*block))
		}
	}
	for _, v := range slices.Backward(runs) {
		fmt.Fprintf(&s, " record %.2f-%.2f %.0f J gap %.2f s guessed %v;", b.at(b.span(v)[0]), b.at(b.span(v)[1]), v.EnergyJ, v.GapS, v.EndGuessed)
	}
	return s.String()
}

func byID(s *search) map[string][]runView {
	runs := map[string][]runView{}
	for _, v := range s.Runs {
		runs[v.ID] = append(runs[v.ID], v)
	}
	return runs
}

func (b *books) checkBills(g *grid) {
	all, usage, shown := b.lastReads()
	b.checkLeaders(all)
	k := &bookkeeper{books: b, g: g, final: byID(all), lives: map[string][]*life{}, onBlock: map[int][]runView{}}
	for _, l := range b.lives {
		k.lives[l.id()] = append(k.lives[l.id()], l)
	}
	for _, v := range all.Runs {
		if v.Running {
			b.broke("Q5", "job %s still runs", v.ID)
		} else if v.Account != "flood" {
			for _, i := range k.booked(v) {
				k.onBlock[i] = append(k.onBlock[i], v)
			}
		}
	}
	for id, own := range k.lives {
		k.checkJob(id, own, shown[id])
	}
	b.checkAccounts(usage, k.lives, k.final)
	fmt.Printf("bills: %d jobs and %d of a flood; %d runs, %d of them corrected and %d with a gap that has a cause\n", len(k.lives), b.flooded[0].Load(), len(all.Runs), k.corrected, k.gaps)
}

// lastReads also returns the most energy that each job had in a read which must outlast all restores.
func (b *books) lastReads() (all *search, usage *usageView, shown map[string]step) {
	shown = map[string]step{}
	for _, l := range b.looks {
		switch v := l.Answer.(type) {
		case *usageView:
			usage = v
		case *search:
			all = v
			for id, runs := range byID(v) {
				var joules int64
				for _, r := range runs {
					joules += int64(r.EnergyJ)
				}
				if v.Pages == 1 && b.outlasts(l.Got) && joules > shown[id].watts {
					shown[id] = step{l.Got, joules}
				}
			}
		}
	}
	return all, usage, shown
}

// checkLeaders: each leader has the same runs as the last.
func (b *books) checkLeaders(all *search) {
	for _, l := range b.led {
		if runs := l.Answer.(*search).Runs; !slices.Equal(runs, all.Runs) {
			i := 0
			for i < min(len(runs), len(all.Runs))-1 && runs[i] == all.Runs[i] {
				i++
			}
			b.broke("J15", "root %d has %d runs, and the last leader %d; they differ first in %+v and %+v", l.Root, len(runs), len(all.Runs), runs[i], all.Runs[i])
		}
	}
}

func (b *books) checkAccounts(usage *usageView, lives map[string][]*life, final map[string][]runView) {
	jobs := map[string]int{}
	for id, own := range lives {
		if jobs[own[0].notice["account"].(string)]++; len(final[id]) > 0 && final[id][0].Account != own[0].notice["account"] {
			b.broke("J1", "job %s has the account %q", id, final[id][0].Account)
		}
	}
	jobs["flood"] = int(b.flooded[1].Load())
	for _, row := range usage.Rows {
		if row.Jobs > jobs[row.Name] || row.Name == "flood" && row.Jobs < int(b.flooded[0].Load()) {
			b.broke("J13", "usage counts %d jobs of %s, which had at most %d; %d of the flood's were saved", row.Jobs, row.Name, jobs[row.Name], b.flooded[0].Load())
		}
	}
	for _, r := range b.recoveries {
		if !r.kept && r.down > r.from+5*sec && !slices.ContainsFunc(usage.Lost, func(p period) bool { return b.uptime(p.From) < r.from+5*sec && b.uptime(p.Until) > r.down-sec }) {
			b.broke("J17", "a restore lost t=%.2f to %.2f, and usage names %v", b.at(r.from), b.at(r.down), usage.Lost)
		}
	}
	if len(b.recoveries) == 0 && len(usage.Lost) > 0 {
		b.broke("J17", "nothing was restored, and usage names %v as lost", usage.Lost)
	}
}

// bookkeeper holds the last records to what truly happened.
type bookkeeper struct {
	*books
	g               *grid
	final           map[string][]runView
	lives           map[string][]*life
	onBlock         map[int][]runView
	corrected, gaps int
}

func (b *bookkeeper) wrong(id, key, f string, a ...any) {
	b.broke(key, "job %s %s:%s", id, fmt.Sprintf(f, a...), b.story(b.lives[id], b.final[id]))
}

func (b *bookkeeper) lifeOf(v runView) *life {
	middle := (b.span(v)[0] + b.span(v)[1]) / 2
	return slices.MinFunc(b.lives[v.ID], func(x, y *life) int {
		return cmp.Compare(max(x.start-middle, middle-x.end), max(y.start-middle, middle-y.end))
	})
}

func (b *bookkeeper) booked(v runView) []int {
	if strings.HasSuffix(v.Members, "...") {
		return b.lifeOf(v).blocks
	}
	return blocksOf(expand(v.Members))
}

func (b *bookkeeper) checkJob(id string, own []*life, seen step) {
	var billed, surely, doubtful float64
	var ran [][2]int64
	disturbed := map[int]bool{} // blocks whose agents may have lost readings
	for _, l := range own {
		for _, t := range l.ran(never) {
			inner := [2]int64{t[0] + dating, max(t[1]-dating, t[0]+dating)}
			least, _ := b.g.drawn(l.blocks, inner[0], inner[1])
			ran, surely = append(ran, [2]int64{t[0] - dating, t[1] + dating}), surely+max(least-secs(b.lostTime(inner))*float64(len(l.blocks))*block*maxW*b.forgot(l), 0)
			missing := inner[1] - inner[0] - b.lostTime(inner)
			for _, v := range b.final[id] {
				missing -= overlap(inner, b.span(v))
			}
			if missing > dating {
				b.wrong(id, "Q13-missing", "has %.2f s in no record", secs(missing))
			}
		}
		for _, k := range l.blocks {
			if slices.ContainsFunc(b.disturbed[b.racks[k*block/b.size.rack]], func(t int64) bool { return t > l.start-3*sec || b.trouble == "dead" && t > b.t0+5*sec }) {
				disturbed[k] = true
			}
		}
	}
	for _, v := range b.final[id] {
		t, blocks := b.span(v), b.lifeOf(v).blocks
		if billed += v.EnergyJ; v.Corrected {
			b.corrected++
		}
		var within int64
		for _, r := range ran {
			within += overlap(t, r)
		}
		if v.MeasuredS > secs(within)+0.05 {
			b.wrong(id, "Q13", "pays for %.2f s in which it did not run", v.MeasuredS-secs(within))
		} else if outside := t[1] - t[0] - within; outside > dating {
			b.wrong(id, "Q13-time", "has %.2f s of node time in which it did not run", secs(outside))
		}
		if v.Nodes != len(blocks)*block || !slices.Equal(b.booked(v), blocks) {
			b.wrong(id, "Q13-nodes", "has a run on %s", v.Members)
			continue
		}
		doubtful += b.checkDraw(v, disturbed)
	}
	if billed < min(float64(seen.watts), surely)-doubtful && (len(disturbed) == 0 || b.trouble == "restore") {
		b.wrong(id, "O4", "had %d J at t=%.2f, and has %.0f J in the end; it drew over %.0f J", seen.watts, b.at(seen.at), billed, surely)
	}
}

// checkDraw holds a run to its devices, and returns by how many joules it may be off.
func (b *bookkeeper) checkDraw(v runView, disturbed map[int]bool) float64 {
	id, t, blocks, nodes := v.ID, b.span(v), b.lifeOf(v).blocks, float64(v.Nodes)
	var sample, edge, shared int64 // the last is the blocks' time for which a gap is in order
	var bias float64
	var w wants
	for _, k := range blocks {
		rack := k * block / b.size.rack
		sheet := sheets[b.racks[rack].hardware]
		sample, edge, bias = max(sample, sheet.sample), max(edge, sheet.edge()), max(bias, sheet.bias)
		w.add(b.g, rack, k, t, len(blocks))
		if disturbed[k] {
			shared += t[1] - t[0]
		}
		for _, other := range b.onBlock[k] {
			both := overlap(t, b.span(other))
			if other == v || both == 0 {
				continue
			}
			if shared += both; v.GapS*nodes+other.GapS*float64(other.Nodes) < block*(secs(both)-0.05) && k == blocks[0] {
				b.wrong(id, "J7", "and job %s both pay for %.2f s of %s;%s and the first", other.ID, secs(both), nodeName(k*block), b.story(b.lives[other.ID], b.final[other.ID]))
			}
		}
	}
	least, most := b.g.drawn(blocks, t[0], t[1])
	slack, edges := least*(0.01+bias)+secs(2*b.g.tick)*maxW*nodes, 2*secs(edge)*(maxW-minW)*nodes
	if t[1]-t[0] < 100*sample || v.GapS > 0 {
		slack += edges
	}
	unmeasured := max(secs(t[1]-t[0])-v.MeasuredS, 0)
	if v.EnergyJ > most+slack-unmeasured*nodes*minW || v.EnergyJ < least-slack-v.GapS*nodes*maxW {
		b.wrong(id, "J5", "has %.0f J where the devices drew %.0f to %.0f J", v.EnergyJ, least, most)
	}
	b.checkGauges(v, blocks, w, most, slack+edges, edge)
	explained := 0.3 + secs(dating)*float64(min(len(b.lifeOf(v).pauses), 1)) + secs(shared)/float64(len(blocks)) + secs(b.lostTime(t))
	if !v.EndGuessed && b.checkGap("J6", id, t[0], t[1], v.GapS, explained) {
		b.wrong(id, "J6", "has a gap with no listed cause (%s)", b.waits.waited(b.racks[blocks[0]*block/b.size.rack], t[0], t[1]))
	} else if v.GapS > 0.3 {
		b.gaps++
	}
	return slack
}

// wants has the joules that a run wanted, and the mean seconds for which it surely was starved, or may have been held back.
type wants struct{ joules, starved, held float64 }

// add counts block k, one of some that a run had during a time.
func (w *wants) add(g *grid, rack, k int, t [2]int64, blocks int) {
	for i, fed, short := g.at(t[0]-3*sec), int64(0), int64(0); i < g.at(t[1]); i++ { // a sensor and a gauge get 3 s to show a change
		early, late, share := g.demand[rack][0][i], g.demand[rack][1][i], secs(g.tick)/float64(blocks)
		if block*min(early, late)-g.sums[1][k][i]-g.doubt[k][i] < block*300 {
			fed = g.time(i)
		}
		if block*max(early, late) > g.sums[0][k][i]*96/100 && g.sums[0][k][i] < block*maxW {
			short = g.time(i)
		}
		if g.time(i) < t[0] {
			continue
		}
		if w.joules += block * secs(g.tick) * float64(min(early, late)); g.time(i) > max(fed, t[0])+3*sec {
			w.starved += share
		}
		if g.time(i) < short+3*sec {
			w.held += share
		}
	}
}

// checkGauges holds a run's withheld energy, throttled time and peak to the devices, which drew at most some joules.
func (b *bookkeeper) checkGauges(v runView, blocks []int, w wants, most, slack float64, edge int64) {
	id, t, wanted, starved, held := v.ID, b.span(v), w.joules, w.starved, w.held
	if v.GapS == 0 && v.WithheldJ < wanted-most-slack {
		b.wrong(id, "J8", "has %.0f J withheld, and wanted %.0f J more than it drew", v.WithheldJ, wanted-most)
	}
	if v.GapS == 0 && (v.ThrottledS < 0.8*starved-1 && edge < sec || v.ThrottledS > 1.1*held+1) {
		b.wrong(id, "J8-time", "is said to have been throttled for %.1f s, and was for %.1f to %.1f s", v.ThrottledS, starved, held)
	}
	if d := b.drawOfBlocks(b.g, blocks); v.GapS == 0 && t[1]-t[0] > 3*sec {
		_, highest := d.extremes(t[0]-d.smear, t[1]+d.smear)
		var lasting float64
		for at := t[0]; at+sec+2*d.smear < t[1]; at += sec / 2 {
			low, _ := d.extremes(at, at+sec+2*d.smear)
			lasting = max(lasting, low)
		}
		if v.PeakW > highest*(1+d.doubt) || v.PeakW < lasting*0.95 {
			b.wrong(id, "J5-peak", "has a peak of %.0f W; it drew %.0f W for over a second, and at most %.0f W", v.PeakW, lasting, highest)
		}
	}
}
