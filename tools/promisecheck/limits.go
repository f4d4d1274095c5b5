package main

import (
	"fmt"
	"math"
	"math/rand"
	"slices"
	"sort"
	"strings"
	"time"
)

// namedLimit is one limit's life. One client makes all its changes, and reads it back after each.
type namedLimit struct {
	ofCap         bool // its last share was of the cap, or of its circuit's limit
	name, circuit string
	terms         []term
	ramp          int64 // watts a minute
	unread        bool  // some change had ended before it could be read back
}

// over returns by how much its ramp moves in some time.
func (l *namedLimit) over(length int64) int64 { return l.ramp * (length / ms) / 60_000 }

// term is what a saved change made of a limit. A removal has no time.
type term struct {
	*ask
	limit, from, until int64
}

type limitView struct {
	Name, Circuit string
	LimitW        int64 `json:"limit_w"`
	From, Until   time.Time
}

type limitsView struct{ Limits []limitView }

type drawnView struct {
	MeanW       float64 `json:"mean_w"`
	PeakW       float64 `json:"peak_w"`
	EnergyJ     float64 `json:"energy_j"`
	UnmeasuredS float64 `json:"unmeasured_s"`
}

type periodView struct {
	limitView
	drawnView
	State string
	Met   time.Time
	OverS float64 `json:"over_s"`
}

type periodsView struct{ Periods []periodView }

func (o *ops) limitClients(c *crew) {
	for _, kind := range []string{"", "rack", "rack", "row", "pdu"} {
		c.loop(func(r *rand.Rand) {
			c.rest(between(r, 0, 8))
			circuit, k := "", r.Intn(o.first(sharedRack)/o.size.rack)
			if kind == "row" {
				circuit = fmt.Sprint(kind, k/3*3)
			} else if kind != "" {
				circuit = fmt.Sprint(kind, k)
			}
			o.playLimit(c, r, &namedLimit{name: fmt.Sprint("l", r.Int31()), circuit: circuit}, map[string]int{"": o.nodeCount(), "rack": o.size.rack, "row": 3 * o.size.rack}[kind])
		})
	}
}

func (o *ops) playLimit(c *crew, r *rand.Rand, l *namedLimit, nodes int) {
	who := pick(r, []string{"grid", "op3"})
	power := func(b body) body {
		w := int64(between(r, 1700, 2100) * float64(nodes))
		switch k := r.Intn(6); {
		case k == 0 || nodes == 0:
			b["less_pct"] = float64(5 + r.Intn(25))
		case k == 1:
			b["less_w"] = int64(nodes * (100 + r.Intn(400)))
		case k == 2:
			b["less_pct"], b["of"] = float64(2+r.Intn(15)), "draw"
		case k == 3:
			b["less_w"], b["of_w"] = int64(1000), w
		default:
			b["limit_w"] = w
		}
		return b
	}
	change := func(path string, b body) (listed bool) {
		b["name"] = l.name
		a, seen := o.send(who, path, b), new(limitsView)
		if !a.saved() {
			return len(l.terms) > 0
		}
		o.readSurely(who, "/v1/limits", seen)
		i := slices.IndexFunc(seen.Limits, func(v limitView) bool { return v.Name == l.name && !v.From.IsZero() })
		if i < 0 {
			l.terms, l.unread = append(l.terms, term{a, never, 0, 0}), l.unread || path != "/v1/limits/remove"
			return false
		}
		if v := seen.Limits[i]; path == "/v1/limits/remove" || v.Circuit != l.circuit {
			o.broke("S2", "after %s %s the limits have %+v", a.Tag, path, v)
		}
		l.terms = append(l.terms, term{a, seen.Limits[i].LimitW, o.uptime(seen.Limits[i].From), o.uptime(seen.Limits[i].Until)})
		return true
	}
	b := limitBody(l.name, 0, pick(r, []float64{-1, 2, 10.3}), 5+r.Intn(14))
	if delete(b, "limit_w"); r.Intn(2) == 0 {
		b = body{"for_s": int64(5 + r.Intn(14))}
	}
	if l.circuit != "" {
		b["circuit"] = l.circuit
	} else if r.Intn(3) == 0 && now() < c.end {
		l.ramp = o.perNode(3000)
		b["ramp_w_per_min"] = l.ramp
	}
	for listed := change("/v1/limits/add", power(b)); listed; {
		last := l.terms[len(l.terms)-1]
		sleep(0.1)
		c.rest(between(r, 0.1, 9))
		switch k := r.Intn(8); {
		case now() > c.end || k == 0:
			change("/v1/limits/remove", body{})
			listed = false
		case now() > last.until+3*sec:
			listed = false
		case k == 1:
			listed = change("/v1/limits/set", body{"for_s": (last.until-last.from)/sec + int64(r.Intn(8))})
		case k == 2:
			listed = change("/v1/limits/set", body{"until": o.date(max(now(), last.from) + 5*sec).Truncate(time.Second)})
		case k <= 5:
			listed = change("/v1/limits/set", power(body{}))
		}
	}
	o.rmu.Lock()
	defer o.rmu.Unlock()
	if len(l.terms) > 0 {
		o.limits = append(o.limits, l)
	}
}

// mayLimit reports whether a named limit may have been on a circuit when a change was made.
func (o *ops) mayLimit(circuit string, a *ask) bool {
	return slices.ContainsFunc(o.limits, func(l *namedLimit) bool {
		last := l.terms[len(l.terms)-1]
		return l.circuit == circuit && l.terms[0].Revision < a.Revision && (a.Revision < last.Revision || a.Sent < last.until+4*sec)
	})
}

// applyLimits lowers what is allowed to the named limits on a circuit, or on the machine. While a limit changes, the looser term counts.
func (o *ops) applyLimits(m *model, g *grid, circuit string, lag int64, allowed []int64) {
	for _, l := range o.limits {
		if l.circuit != circuit {
			continue
		}
		loosest, end := make([]int64, g.n), never
		for _, t := range slices.Backward(l.terms) {
			for i := g.at(t.Sent); i < g.at(end); i++ {
				early := max(t.from-g.time(i), 0)
				if loosest[i] = max(loosest[i], t.limit+l.over(early)); early > 0 && l.ramp == 0 || g.time(i) >= t.until {
					loosest[i] = never
				}
			}
			end = min(end, t.rule(0).deadline(lag))
		}
		gone := never
		if n := len(l.terms); n > 1 && l.terms[n-1].Path == "/v1/limits/remove" && l.terms[n-1].Got > l.terms[n-2].until {
			gone = l.terms[n-1].Sent // a removal after the end skips the rise, as a second one does
		}
		for i, low := g.at(end), g.at(end); i < g.at(gone); i++ {
			if allowed[i] = min(allowed[i], loosest[i]); loosest[i] < loosest[low]+l.over(g.time(i)-g.time(low)) {
				low = i
			}
			if l.ramp == 0 {
				continue
			}
			risen := loosest[low] + l.over(g.time(i)-g.time(low)+sec) // it rises no faster, whatever eased it, in steps of whole seconds
			if loosest[i] == never && (i == low+1 || i%10 == 0) && slices.Min(o.capsDuring(m, g.time(i-10), g.time(i+10))) <= risen {
				break // it has passed the cap, and is gone
			}
			allowed[i] = min(allowed[i], risen)
		}
	}
}

// during returns the values that something may have had between two times. value says what a change made of it.
func (m *model) during(first, from, to int64, value func(*ask) (int64, bool)) []int64 {
	values := []int64{first}
	for _, a := range m.settled {
		if w, sets := value(a); sets && a.saved() && a.Got < from {
			values = []int64{w}
		} else if sets && a.saved() && a.Sent <= to {
			values = append(values, w)
		}
	}
	return values
}

func (o *ops) capsDuring(m *model, from, to int64) []int64 {
	return m.during(o.firstCap, from, to, func(a *ask) (int64, bool) { return a.watts("cap_w"), a.Path == "/v1/cap" })
}

func (m *model) loadsDuring(from, to int64) []int64 {
	return m.during(0, from, to, func(a *ask) (int64, bool) { return a.watts("load_w"), a.Path == "/v1/loads/set" })
}

// ownLimit returns the limit that a change gives a circuit.
func (a *ask) ownLimit(circuit string) (int64, bool) {
	rows, _ := a.Body["circuits"].([]body)
	if i := slices.IndexFunc(rows, func(row body) bool { return row["name"] == circuit }); i >= 0 {
		return rows[i]["limit_w"].(int64), true
	}
	return a.watts("limit_w"), a.Path == "/v1/circuits/set" && a.text("name") == circuit
}

// blocksUnder returns those of the machine, a rack or a row, whose nodes never change. It returns nil for any other circuit.
func (o *ops) blocksUnder(circuit string) []int {
	var k int
	racks := map[string]int{"": o.size.racks, "rack": 1, "row": 3}[strings.TrimRight(circuit, "0123456789")]
	if scan(strings.TrimLeft(circuit, "rackow"), &k); racks == 0 {
		return nil
	}
	return blocksOf(expand(nodeList(k*o.size.rack, (k+racks)*o.size.rack)))
}

func (o *ops) allBlocks() []int { return o.blocksUnder("") }

func (t term) isShare() bool { return t.Body["less_w"] != nil || t.Body["less_pct"] != nil }

// baselines returns what a limit's share may be taken off after a change. It keeps the last figure, unless it names another or the cap has fallen under that.
func (o *ops) baselines(m *model, l *namedLimit, t term, kept [][2]int64) (list [][2]int64) {
	switch {
	case t.Body["limit_w"] != nil:
		return nil
	case !t.isShare():
		return kept
	case t.Body["of_w"] != nil:
		l.ofCap = false
		return [][2]int64{{t.watts("of_w"), t.watts("of_w")}}
	case t.Body["of"] != nil:
		l.ofCap = false
		return [][2]int64{{0, 1 << 30}}
	case len(kept) == 0:
		l.ofCap, kept = true, [][2]int64{{never, never}}
	case !l.ofCap:
		return kept
	}
	own := o.capsDuring(m, t.Sent, t.Got)
	if l.circuit != "" {
		own = m.during(0, t.Sent, t.Got, func(a *ask) (int64, bool) { return a.ownLimit(l.circuit) })
	}
	for _, r := range kept {
		for _, w := range own {
			if next := [2]int64{min(r[0], w), min(r[1], w)}; !slices.Contains(list, next) {
				list = append(list, next)
			}
		}
	}
	return list
}

// checkLimitAnswers holds each limit, as it was read back, to what was asked.
func (o *ops) checkLimitAnswers(m *model, g *grid) {
	changes := 0
	for _, l := range o.limits {
		var before term
		var kept [][2]int64 // the figure that the last share was taken off lies in one of these ranges
		for _, t := range l.terms {
			if kept = o.baselines(m, l, t, kept); t.until == 0 {
				continue
			}
			changes++
			less := func(w int64) int64 {
				pct, _ := t.Body["less_pct"].(float64)
				return w - t.watts("less_w") - int64(math.Round(float64(w)*pct/100))
			}
			fits := t.limit == before.limit
			switch {
			case t.Body["limit_w"] != nil:
				fits = t.limit == t.watts("limit_w")
			case t.Body["of_w"] != nil:
				fits = t.limit == less(t.watts("of_w"))
			case t.Body["of"] != nil: // totals may be 3 s old, and a silent node counts at its setting
				d := o.drawOf(m, g, l.circuit)
				if fits = true; d != nil && o.trouble == "none" {
					least, most := d.extremes(t.Sent-4*sec, t.Got)
					fits = t.limit >= less(int64(least*0.97)) && t.limit <= less(int64(most*1.03))
				}
			case t.Body["less_w"] != nil || t.Body["less_pct"] != nil:
				fits = slices.ContainsFunc(kept, func(r [2]int64) bool { return less(r[0]) <= t.limit && t.limit <= less(r[1]) })
			}
			for i, r := range kept { // the answer shows which figure it was
				first := func(limit int64) int64 {
					return r[0] + int64(sort.Search(int(r[1]-r[0]+1), func(k int) bool { return less(r[0]+int64(k)) >= limit }))
				}
				if t.isShare() {
					kept[i] = [2]int64{first(t.limit), first(t.limit+1) - 1}
				}
			}
			kept = slices.DeleteFunc(kept, func(r [2]int64) bool { return r[0] > r[1] })
			if !fits {
				o.broke("L7", "%s %s %v at t=%.2f gave a limit of %d W", t.Tag, t.Path, t.Body, o.at(t.Sent), t.limit)
			}
			o.checkLimitTimes(t, before)
			before = t
		}
		o.checkCircuitStays(m, l)
	}
	fmt.Printf("limits: %d, with %d changes read back\n", len(o.limits), changes)
}

func (o *ops) checkLimitTimes(t, before term) {
	from, until := [2]int64{before.from, before.from}, [2]int64{before.until, before.until}
	if given, has := t.Body["from"].(time.Time); has {
		from = [2]int64{o.uptime(given), o.uptime(given)}
	} else if before.ask == nil {
		from = [2]int64{t.Sent - 2*sec, t.Got}
	}
	if length := t.watts("for_s") * sec; length != 0 && before.ask == nil {
		until = [2]int64{t.Sent + length, t.Got + length + 2*sec}
	} else if length != 0 {
		until = [2]int64{t.from + length, t.from + length}
	} else if given, has := t.Body["until"].(time.Time); has {
		until = [2]int64{o.uptime(given), o.uptime(given)}
	}
	if t.from < from[0] || t.from > from[1] || t.until < until[0] || t.until > until[1] {
		o.broke("L9", "%s %s %v, t=%.2f to %.2f, gave a limit from t=%.2f to %.2f", t.Tag, t.Path, t.Body, o.at(t.Sent), o.at(t.Got), o.at(t.from), o.at(t.until))
	}
}

// checkCircuitStays: no circuit is removed while it has a limit.
func (o *ops) checkCircuitStays(m *model, l *namedLimit) {
	for i, t := range l.terms {
		for _, a := range m.settled {
			stands := a.Revision > t.Revision && (i+1 == len(l.terms) || a.Revision < l.terms[i+1].Revision) && a.Got < t.until
			if stands && a.Path == "/v1/circuits/remove" && a.text("name") == l.circuit && a.saved() {
				o.broke("K5", "%s removed %s, which had the limit %s", a.Tag, l.circuit, l.name)
			}
		}
	}
}

// checkPeriods holds limit show to the limits' lives and to the devices.
func (o *ops) checkPeriods(m *model, g *grid, shown *periodsView) {
	judged, over := 0, 0.0
	for _, l := range o.limits {
		periods := slices.DeleteFunc(slices.Clone(shown.Periods), func(p periodView) bool { return p.Name != l.name })
		o.checkListed(l, periods)
		d := o.drawOf(m, g, l.circuit)
		for _, p := range periods {
			if d == nil {
				break
			}
			from, until, limit := o.uptime(p.From), o.uptime(p.Until), float64(p.LimitW)
			what := fmt.Sprintf("limit %s (%q, %d W, t=%.2f to %.2f)", l.name, l.circuit, p.LimitW, o.at(from), o.at(until))
			o.checkDrawn("P3-energy", what, d, from, until, p.drawnView)
			var surely, perhaps float64
			for t := from; t < until; t += sec {
				least, most := d.extremes(t-d.smear, t+sec+d.smear)
				if least > limit*(1+2*d.doubt) {
					surely++
				}
				if most > limit || most*(1+d.doubt) > limit && d.highestBound(t-1500*ms, t+sec) > limit {
					perhaps++
				}
			}
			if judged, over = judged+1, over+p.OverS; p.OverS > perhaps || p.OverS < surely && p.UnmeasuredS == 0 {
				o.broke("P3", "%s was over for %.0f to %.0f s, and is said to have been for %.1f s, with %.1f s unmeasured", what, surely, perhaps, p.OverS, p.UnmeasuredS)
			}
			if met := o.uptime(p.Met); !p.Met.IsZero() {
				if least, _ := d.extremes(met-d.smear, met+sec+d.smear); least > limit*(1+2*d.doubt) || met < from || met >= until {
					o.broke("P4", "%s is said to have been met at t=%.2f, when the draw was at least %.0f W", what, o.at(met), least)
				}
			}
		}
	}
	fmt.Printf("limit show: %d periods, %d held to the devices, with %.0f s over\n", len(shown.Periods), judged, over)
}

// checkListed: at each time the periods have what the limit then was.
func (o *ops) checkListed(l *namedLimit, periods []periodView) {
	for at := l.terms[0].Sent - 5*sec; at < o.calm && !l.unread; at += sec / 2 {
		may, listed := []int64{never}, never
		for _, t := range l.terms {
			w := t.limit
			if at < t.from || at >= t.until {
				w = never
			}
			if t.Got < at {
				may = []int64{w}
			} else if t.Sent-2*sec <= at { // a change counts from a whole second, up to 2 s before it
				may = append(may, w)
			}
		}
		for _, p := range periods {
			if o.uptime(p.From) <= at && at < o.uptime(p.Until) {
				listed = p.LimitW
			}
		}
		if !slices.Contains(may, listed) {
			o.broke("P5", "limit show has %s at %d W at t=%.2f, when it was one of %v: %+v", l.name, listed, o.at(at), may, periods)
			break
		}
	}
}
