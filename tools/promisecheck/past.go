package main

import (
	"encoding/csv"
	"fmt"
	"math"
	"math/rand"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

type minuteView struct {
	drawnView
	From, Until time.Time
	LowestW     int64 `json:"lowest_ceiling_w"`
	HighestW    int64 `json:"highest_ceiling_w"`
}

type powerView struct {
	Steps []minuteView
	Total minuteView
}

// search is all the pages of one search for runs.
type search struct {
	Since, Until   int64
	Account, Nodes string
	Pages          int
	Runs           []runView
}

// monthView is usage --month --csv, between two reads of the machine's energy.
type monthView struct {
	Before, After float64
	Rows          map[string]float64
}

func (h *harness) date(uptime int64) time.Time { return time.Unix(0, uptime+h.wall).UTC() }

func (c *crew) rest(s float64) { sleep(min(s, secs(c.end-now()))) }

func (o *ops) powerPath() string {
	return "/v1/power?step_s=60&since=" + o.date(o.t0).Format(time.RFC3339)
}

// find records a search, and reports whether every page was answered.
func (o *ops) find(s *search, page int) bool {
	q := url.Values{"since": {o.date(s.Since).Format(time.RFC3339Nano)}, "limit": {fmt.Sprint(page)}}
	if s.Until != never {
		q.Set("until", o.date(s.Until).Format(time.RFC3339Nano))
	}
	for name, value := range map[string]string{"account": s.Account, "nodes": s.Nodes} {
		if value != "" {
			q.Set(name, value)
		}
	}
	l := &look{Path: "/v1/runs?" + q.Encode(), Sent: now(), Status: 200, Answer: s}
	for s.Runs, s.Pages = nil, 1; ; s.Pages++ {
		var found struct {
			Runs []runView
			Next string
		}
		if o.callAs(o.secret("viewer"), o.anyRoot(), "/v1/runs?"+q.Encode(), nil, 8, &found) != 200 {
			return false
		}
		if s.Runs = append(s.Runs, found.Runs...); found.Next == "" {
			break
		}
		q.Set("after", found.Next)
	}
	l.Got = now()
	o.keep(l)
	return true
}

func (o *ops) findAll() *search {
	s := &search{Since: o.t0, Until: never}
	if !until(30, func() bool { return o.find(s, 20_000) }) {
		o.broke("hang", "at t=%.2f no search had been answered for 30 s", o.at(now()))
	}
	return s
}

func (o *ops) pastReaders(c *crew) {
	c.loop(func(r *rand.Rand) {
		c.rest(r.ExpFloat64())
		s := &search{Since: now() - int64(between(r, 1, 40)*1e9), Until: never}
		switch from := r.Intn(o.nodeCount() - 16); r.Intn(4) {
		case 0:
			s.Until = s.Since + int64(between(r, 0.1, 10)*1e9)
		case 1:
			s.Account = fmt.Sprint("acct", r.Intn(9))
		case 2:
			s.Nodes = nodeList(from, from+16)
		}
		if o.trouble == "flood" {
			s.Account = "acct1"
		}
		o.find(s, pick(r, []int{o.size.jobs / 4, 100, 20_000}))
	})
	c.loop(func(r *rand.Rand) {
		c.rest(3 * r.ExpFloat64())
		o.read("viewer", o.powerPath(), new(powerView))
	})
}

// readPast asks, once nothing changes any more, for all that is kept of the past.
func (o *ops) readPast() {
	o.findAll()
	o.readSurely("viewer", usagePath(), new(usageView))
	o.readSurely("viewer", "/v1/limit?limit=10000", new(periodsView))
	before, after, sent := new(powerView), new(powerView), now()
	o.readSurely("viewer", o.powerPath(), before)
	out, err := o.cli("usage", "--month", "this", "--csv")
	o.readSurely("viewer", o.powerPath(), after)
	rows, _ := csv.NewReader(strings.NewReader(string(out))).ReadAll()
	if err != nil || len(rows) == 0 {
		o.broke("J13", "usage --month failed: %v", err)
		return
	}
	month := &monthView{before.Total.EnergyJ, after.Total.EnergyJ, map[string]float64{}}
	for _, row := range rows[1:] {
		month.Rows[row[0]], _ = strconv.ParseFloat(row[slices.Index(rows[0], "energy_j")], 64)
	}
	if o.date(o.t0).Month() == time.Now().UTC().Month() {
		o.keep(&look{Path: "usage --month", Sent: sent, Got: now(), Status: 200, Answer: month})
	}
}

// trueDraw has, for each tick, the least and the most that some nodes drew, and their bounds. The machine's may have its other loads too.
type trueDraw struct {
	*grid
	least, most, bound []int64
	nodes              float64
	smear              int64   // by how much sensors may shift a draw in time
	bias, doubt        float64 // of a sum over time, and of one second's
}

func (o *ops) drawOfBlocks(g *grid, blocks []int) *trueDraw {
	d := &trueDraw{grid: g, least: make([]int64, g.n), most: make([]int64, g.n), bound: g.sum(1, blocks), nodes: float64(len(blocks) * block), doubt: 0.005}
	for _, b := range blocks {
		sheet := sheets[o.racks[b*block/o.size.rack].hardware]
		if d.smear, d.bias = max(d.smear, sheet.edge()+50*ms), max(d.bias, sheet.bias); sheet.bias > 0 {
			d.doubt = max(d.doubt, 0.025, sheet.bias+0.015)
		}
		for i := range g.n {
			d.least[i] += int64(min(g.draw[0][b][i], g.draw[1][b][i]))
			d.most[i] += int64(max(g.draw[0][b][i], g.draw[1][b][i]) + g.doubt[b][i])
			d.bound[i] += int64(g.doubt[b][i])
		}
	}
	return d
}

// drawOf returns what a limit on a circuit, or on the machine, is held against, or nil if that is not known.
func (o *ops) drawOf(m *model, g *grid, circuit string) *trueDraw {
	blocks := o.blocksUnder(circuit)
	if blocks == nil {
		return nil
	}
	d := o.drawOfBlocks(g, blocks)
	for t := g.t0; circuit == "" && t < g.time(g.n); t += sec / 2 {
		loads := m.loadsDuring(t-1500*ms, t+sec/2) // a second has the reading from just before it
		for i := g.at(t); i < g.at(t+sec/2); i++ {
			d.least[i], d.most[i], d.bound[i] = d.least[i]+slices.Min(loads), d.most[i]+slices.Max(loads), d.bound[i]+slices.Max(loads)
		}
	}
	return d
}

func (d *trueDraw) ticks(of []int64, from, to int64) []int64 {
	return of[min(d.at(from), d.n-1):min(d.at(to)+1, d.n)]
}

func (d *trueDraw) extremes(from, to int64) (least, most float64) {
	return float64(slices.Min(d.ticks(d.least, from, to))), float64(slices.Max(d.ticks(d.most, from, to)))
}

func (d *trueDraw) highestBound(from, to int64) float64 {
	return float64(slices.Max(d.ticks(d.bound, from, to)))
}

func (d *trueDraw) joules(from, to int64) (least, most float64) {
	for i := d.at(from); i < d.at(to); i++ {
		least, most = least+float64(d.least[i])*secs(d.tick), most+float64(d.most[i])*secs(d.tick)
	}
	return least, most
}

// checkDrawn holds an energy and a peak to the devices.
func (o *ops) checkDrawn(key, what string, d *trueDraw, from, until int64, v drawnView) {
	least, most := d.joules(from, until)
	_, peak := d.extremes(from-d.smear, until+d.smear)
	slack := most*(0.005+d.bias) + peak*2*secs(d.tick)
	for _, edge := range []int64{from, until} {
		low, high := d.extremes(edge-d.smear, edge+d.smear)
		slack += (high - low) * secs(d.smear)
	}
	if v.EnergyJ > most+slack || v.EnergyJ < least-slack-v.UnmeasuredS*max(peak, d.nodes*maxW) {
		o.broke(key, "%s has %.0f J, with %.2f s unmeasured; the devices drew %.0f to %.0f J (%+.1f%%)", what, v.EnergyJ, v.UnmeasuredS, least, most, 100*(v.EnergyJ/min(max(v.EnergyJ, least), most)-1))
	}
	if v.PeakW < v.MeanW || v.UnmeasuredS == 0 && v.PeakW > peak*(1+d.doubt) {
		o.broke("P1-peak", "%s has a mean of %.0f W and a peak of %.0f W; the devices drew at most %.0f W", what, v.MeanW, v.PeakW, peak)
	}
}

// ceilingsDuring returns the least and the most that the ceiling can have been between two times.
func (o *ops) ceilingsDuring(m *model, from, to int64) (least, most int64) {
	caps, loads := o.capsDuring(m, from, to), m.loadsDuring(from, to)
	least, most = slices.Min(caps), slices.Max(caps)
	for _, l := range o.limits {
		for i, t := range l.terms {
			next := &ask{Sent: never, Got: never}
			if i+1 < len(l.terms) {
				next = l.terms[i+1].ask
			}
			if l.circuit == "" && l.unread && t.Sent <= to {
				least = 0
			}
			ramping := min(l.ramp, 1) * 60 * sec
			if l.circuit == "" && max(t.Sent, t.from-10*sec-o.longestSettle()-ramping) <= to && min(next.Got, t.until+3*sec)+ramping >= from {
				least = min(least, t.limit)
			}
			if l.circuit == "" && max(t.Got, t.from) < from && min(next.Sent, t.until) > to {
				most = min(most, t.limit)
			}
		}
	}
	return least - slices.Max(loads), most - slices.Min(loads)
}

// checkPast holds power, limit show and usage to the devices and to each other.
func (o *ops) checkPast(m *model, g *grid) {
	var last *powerView
	var all *search
	var usage *usageView
	seen := map[int64]*look{} // for each minute, the read that had the most energy
	energyOf := func(v *powerView, minute int64) float64 {
		if i := slices.IndexFunc(v.Steps, func(s minuteView) bool { return s.From.Unix()/60 == minute }); i >= 0 {
			return v.Steps[i].EnergyJ
		}
		return 0
	}
	for _, l := range o.looks {
		switch v := l.Answer.(type) {
		case *periodsView:
			o.checkPeriods(m, g, v)
		case *search:
			all = v
			o.checkUnwitnessed(l, v.Runs...)
		case *jobReport:
			o.checkUnwitnessed(l, v.runView)
			o.checkUnwitnessed(l, v.Earlier...)
		case *usageView:
			usage = v
		case *monthView:
			var sum float64
			for name, joules := range v.Rows {
				if name != "(total)" {
					sum += joules
				}
			}
			if total := v.Rows["(total)"]; sum != total || total < v.Before || total > v.After {
				o.broke("J13", "the rows of usage --month sum to %.0f J and its total is %.0f J; power had %.0f J before and %.0f J after", sum, total, v.Before, v.After)
			}
		case *powerView:
			if l.Status != 200 {
				break
			}
			for minute, before := range seen {
				if was, is := energyOf(before.Answer.(*powerView), minute), energyOf(v, minute); is < was && before.Got < l.Sent {
					o.broke("P1-lost", "power had %.0f J for the minute from t=%.0f at t=%.2f, and %.0f J at t=%.2f", was, o.at(o.uptime(time.Unix(60*minute, 0))), o.at(before.Got), is, o.at(l.Sent))
					delete(seen, minute)
				}
			}
			for _, s := range v.Steps {
				if o.outlasts(l.Got) {
					seen[s.From.Unix()/60] = l
				}
			}
			last = v
		}
	}
	o.checkMinutes(m, g, last)
	o.checkUsage(usage, all)
}

func (o *ops) checkMinutes(m *model, g *grid, last *powerView) {
	d := o.drawOfBlocks(g, o.allBlocks())
	for _, s := range last.Steps {
		from, until := o.uptime(s.From), o.uptime(s.Until)
		what := fmt.Sprintf("the minute from t=%.0f to %.0f", o.at(from), o.at(until))
		o.checkDrawn("P1", what, d, from, until, s.drawnView)
		start := o.uptime(s.From.Truncate(time.Minute))
		least, most := o.ceilingsDuring(m, start-100*ms, start+60*sec+100*ms)
		lowest, highest := never, -never // it was surely that low once, and that high
		for t := from + sec; t < until-sec; t += 100 * ms {
			low, high := o.ceilingsDuring(m, t, t+5*ms)
			lowest, highest = min(lowest, high), max(highest, low)
		}
		if len(o.recoveries) == 0 && (s.LowestW < least || s.LowestW > lowest || s.HighestW > most || s.HighestW < highest) {
			o.broke("P2", "%s has ceilings of %d to %d W; the lowest was %d to %d W, and the highest %d to %d W", what, s.LowestW, s.HighestW, least, lowest, highest, most)
		}
	}
	drawn, _ := d.joules(o.uptime(last.Total.From), o.uptime(last.Total.Until))
	length := last.Total.Until.Sub(last.Total.From).Seconds()
	fmt.Printf("power: %.1f%% of what was drawn, with %.1f%% of the time unmeasured; the mean is %.1f%% of the true one\n", 100*last.Total.EnergyJ/drawn, 100*last.Total.UnmeasuredS/length, 100*last.Total.MeanW*length/drawn)
}

func (o *ops) checkUsage(usage *usageView, all *search) {
	sums, ids := map[string]usageRow{}, map[string]bool{}
	for _, r := range all.Runs {
		if row := sums[r.Account]; !r.Running {
			if !ids[r.ID] {
				row.Jobs++
			}
			row.Runs, row.EnergyJ, row.NodeS = row.Runs+1, row.EnergyJ+r.EnergyJ, row.NodeS+float64(r.Nodes)*r.witnessed()
			sums[r.Account], ids[r.ID] = row, true
		}
	}
	for _, row := range usage.Rows { // a search leaves out runs of no length
		if sum := sums[row.Name]; row.Jobs < sum.Jobs {
			o.broke("J13-jobs", "usage counts %d jobs of %s, and a search finds %d", row.Jobs, row.Name, sum.Jobs)
		}
		if sum := sums[row.Name]; row.Runs < sum.Runs || math.Abs(row.EnergyJ-sum.EnergyJ) > 1 || math.Abs(row.NodeS-sum.NodeS) > 1 {
			o.broke("J13", "usage has %+v, and the runs of that account sum to %+v", row, sum)
		}
	}
}

// checkUnwitnessed: only a restore or an accepted loss leaves time unwitnessed, and that is part of the run's gap.
func (o *ops) checkUnwitnessed(l *look, runs ...runView) {
	for _, v := range runs {
		var most float64
		if o.trouble == "restore" && slices.ContainsFunc(o.recoveries, func(r *recovery) bool { return r.down < l.Got && o.uptime(v.Started) < r.to }) {
			most = v.GapS
		}
		if v.UnwitnessedS < 0 || v.UnwitnessedS > most {
			o.broke("J13-unwitnessed", "at t=%.2f job %s had %.3f s unwitnessed and a gap of %.3f s; a restore can have lost at most %.3f s of it", o.at(l.Sent), v.ID, v.UnwitnessedS, v.GapS, most)
		}
	}
}

// checkSearches: a search has each run that surely fits it, once, and no other. The last search has the runs' final times.
func (o *ops) checkSearches(m *model) {
	var searches []*look
	for _, l := range o.looks {
		if _, is := l.Answer.(*search); is {
			searches = append(searches, l)
		}
	}
	for _, l := range searches {
		s, count, nodes := l.Answer.(*search), map[string]int{}, expand(l.Answer.(*search).Nodes)
		meets := func(others []int) bool {
			return s.Nodes == "" || slices.ContainsFunc(others, func(n int) bool { return slices.Contains(nodes, n) })
		}
		given := map[string]runView{}
		for _, v := range s.Runs {
			key := fmt.Sprint(v.ID, v.Started)
			if first, twice := given[key]; twice {
				o.broke("J11-twice", "the %d pages of %s at t=%.2f have job %s twice: running %v with %.0f J, and running %v with %.0f J", s.Pages, l.Path, o.at(l.Sent), v.ID, first.Running, first.EnergyJ, v.Running, v.EnergyJ)
			}
			given[key] = v
			count[v.ID]++
			if o.uptime(v.Started) > s.Until+ms || !v.Running && o.uptime(v.Ended) < s.Since-ms || s.Account != "" && v.Account != s.Account || !strings.HasSuffix(v.Members, "...") && !meets(expand(v.Members)) {
				o.broke("J11", "%s at t=%.2f has %+v", l.Path, o.at(l.Sent), v)
			}
		}
		for id, runs := range m.runs {
			fitting := 0
			for _, r := range runs {
				lasted := r.end == nil || r.end.Dated-r.endAgo > max(s.Since, r.start.Got)+150*ms
				if r.start.Got < min(l.Sent, s.Until-150*ms) && lasted && (s.Account == "" || r.account == s.Account) && meets(r.nodes) {
					fitting++
				}
			}
			if count[id] < fitting {
				o.broke("J11", "the %d pages of %s at t=%.2f have %d runs of job %s, and %d fit", s.Pages, l.Path, o.at(l.Sent), count[id], id, fitting)
			}
		}
	}
	fmt.Printf("searches: %d\n", len(searches))
}
