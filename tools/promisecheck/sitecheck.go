package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// A rule is one request for a number of watts. It may be obeyed from when it was sent, and must be from its deadline.
type rule struct {
	watts, sent, got int64
	enforced         int64
	ends             int64 // when it gives way by itself
}

func ruleOf(c *change, watts int64) rule {
	r := rule{watts, c.Sent, c.Got, never, never}
	if c.Enforced != 0 {
		r.enforced = c.Enforced
	}
	return r
}
func (r rule) deadline(settle int64) int64 { return min(r.got+5*sec+settle, r.enforced) }

// loosest gives, for each sample, the highest of the rules that no later one has yet put out of force.
func (h *harness) loosest(rules []rule, settle int64) []int64 {
	most := make([]int64, len(h.samples))
	for i := range most {
		most[i] = -never
	}
	end := never
	for _, r := range slices.Backward(rules) {

		for i := h.sampleAt(r.sent); i < len(most) && h.samples[i].t < min(end, r.ends); i++ {
			most[i] = max(most[i], r.watts)
		}
		end = min(end, r.deadline(settle))
	}
	return most
}

var measures = [2]string{"settings", "bounds"}

// hold reports where a sum passed what was allowed, and returns the time for which it was within 1% of that.
func (h *harness) hold(key, what string, allowed []int64, sum func(sample) int64) (tight int64) {
	var over, first, worst, worstAt, worstLimit int64
	for i, s := range h.samples[1:] {
		w, limit, dt := sum(s), allowed[i+1], s.t-h.samples[i].t
		if w >= limit-limit/100 {
			tight += dt
		}
		if w <= limit || slices.ContainsFunc(h.excused, func(e [2]int64) bool { return e[0] <= s.t && s.t < e[1] }) {
			continue
		}
		if over += dt; first == 0 {
			first = s.t
		}
		if w-limit > worst {
			worst, worstAt, worstLimit = w-limit, s.t, limit
		}
	}
	if worst > 0 {
		h.broke(key, "%s were over for %.3f s from t=%.3f; worst %d W over %d W at t=%.3f", what, secs(over), h.at(first), worst, worstLimit, h.at(worstAt))
	}
	return tight
}

// fitTimes counts the rules that a sum did not fit when they were sent, and gives the longest wait from saved to fitting.
func (h *harness) fitTimes(rules []rule, sum func(sample) int64) (n int, slowest int64) {
	for k, r := range rules {
		i := h.sampleAt(r.sent)
		if r.sent == 0 || i == len(h.samples) || sum(h.samples[i]) <= r.watts {
			continue
		}
		end := never
		for _, later := range rules[k+1:] {
			if later.watts > r.watts {
				end = min(end, later.sent)
			}
		}
		for ; i < len(h.samples) && h.samples[i].t < end; i++ {
			if sum(h.samples[i]) <= r.watts {
				n, slowest = n+1, max(slowest, h.samples[i].t-r.got)
				break
			}
		}
	}
	return
}

func (h *harness) checkSite(settled []*change) {
	saved := slices.DeleteFunc(slices.Clone(settled), func(c *change) bool { return c.Outcome != "saved" })
	h.checkCeiling(saved)
	h.checkCircuits(saved)
	h.checkRamp(saved)
	h.checkJobs()
	if h.era == 0 {
		h.checkFit(settled)
	}
}

// lowestDuring is the least that a sum was while a read was under way, or 0 if that is not known.
func (h *harness) lowestDuring(r *read, sum func(sample) int64) int64 {
	from, to := h.sampleAt(r.Sent), h.sampleAt(r.Got)
	if from == 0 || to == len(h.samples) || slices.ContainsFunc(h.excused, func(e [2]int64) bool { return e[0] <= r.Got && r.Sent < e[1] }) {
		return 0
	}
	lowest := never
	for _, s := range h.samples[from-1 : to+1] {
		lowest = min(lowest, sum(s))
	}
	return lowest
}

// checkCeiling: settings and bounds fit the lowest of the cap and the limits, less the loads, on the terms of docs/limits.md.
func (h *harness) checkCeiling(saved []*change) {
	caps, loads, limits, fallbacks := h.ceilingRules(saved)
	var gap int64
	for i := 1; i < len(h.samples); i++ {
		gap = max(gap, h.samples[i].t-h.samples[i-1].t)
	}
	length := h.samples[len(h.samples)-1].t - h.samples[0].t
	fmt.Printf("devices: %d snapshots in %.0f s, longest gap %.1f ms\n", len(h.samples), secs(length), secs(gap)*1e3)
	for m, what := range measures {
		settle := int64(m) * h.longestSettle()
		sum := func(s sample) int64 { return [2]int64{s.sum, s.bounds}[m] }
		allowed := h.loosest(caps, settle)
		h.hold("cap", what+" against the cap", allowed, sum)
		others := make([]int64, len(allowed))
		for _, rules := range loads {
			for i, w := range h.loosest(rules, settle) {
				others[i] -= w
			}
		}
		ahead, late, lead := h.lowerToLimits(saved, limits, settle, sum, allowed, others)
		for i := range allowed {
			allowed[i] -= others[i]
		}
		tight := h.hold("ceiling", what+" against the ceiling", allowed, sum)
		n, slowest := h.fitTimes(caps, sum)
		if ahead == 0 {
			lead = 0
		}
		fmt.Printf("ceiling, %s: within 1%% for %.0f s; %d caps cut, slowest %.3f s; %d limits cut that were saved ahead, least lead %.3f s; %d saved late; %d fallbacks due\n",
			what, secs(tight), n, secs(slowest), ahead, secs(lead), late, fallbacks)
		for _, r := range h.reads {
			if r.Path != "/v1/cap" {
				continue
			}
			if w := h.lowestDuring(r, sum); w > r.Cap.EnforcedW {
				h.broke("wrong_answer", "at t=%.2f /v1/cap gave enforced_w %d while the %s summed to at least %d W", h.at(r.Sent), r.Cap.EnforcedW, what, w)
			}
		}
	}
}

// ceilingRules sorts the saved changes, and counts the fallbacks that came due. Loads are negative, so that the loosest is the highest.
func (h *harness) ceilingRules(saved []*change) (caps []rule, loads map[string][]rule, limits []*change, fallbacks int) {
	caps = []rule{{h.firstCap, 0, 0, 0, never}}
	loads = map[string][]rule{}
	terms := map[string]*change{}
	for k, c := range saved {
		switch c.Path {
		case "/v1/cap":
			caps = append(caps, ruleOf(c, c.watts("cap_w")))
		case "/v1/limits/add":
			limits = append(limits, c)
		case "/v1/loads/set":
			name := c.name()
			if terms[name] == nil {
				loads[name] = []rule{{0, 0, 0, 0, never}}
			}
			if !c.isReading() || terms[name] == nil {
				terms[name] = c
			}
			r, ttl, fallback := ruleOf(c, -c.watts("load_w")), terms[name].watts("ttl_s"), terms[name].watts("fallback_w")
			if ttl > 0 && fallback > -r.watts {
				r.ends = c.Got + ttl*sec
				next := slices.IndexFunc(saved[k+1:], func(l *change) bool { return l.Path == c.Path && l.name() == name })
				if r.ends < h.samples[len(h.samples)-1].t && (next < 0 || saved[k+1+next].Sent > r.ends) {
					fallbacks++
				}
				loads[name] = append(loads[name], ruleOf(c, -fallback))
				r.got, r.enforced = never, never // the reading does not put its own fallback out of force
			}
			loads[name] = append(loads[name], r)
		}
	}
	return caps, loads, limits, fallbacks
}

// lowerToLimits lowers what is allowed. It counts the limits that cut and were saved ahead or late, and returns the least time by which one was met early.
func (h *harness) lowerToLimits(saved, limits []*change, settle int64, sum func(sample) int64, allowed, others []int64) (ahead, late int, lead int64) {
	lead = never
	for _, c := range limits {
		start, end := h.uptime(c.Body["from"].(time.Time)), h.uptime(c.Body["until"].(time.Time))
		for _, l := range saved {
			if l.Path == "/v1/limits/remove" && l.name() == c.name() && l.Got > c.Sent {
				end = min(end, l.Sent)
			}
		}
		from, watts := start, c.watts("limit_w")
		if c.Got+10*sec > start {
			from = max(start, ruleOf(c, 0).deadline(settle))
		}
		i, j := h.sampleAt(from), h.sampleAt(end)
		for k := i; k < j; k++ {
			allowed[k] = min(allowed[k], watts)
		}
		k := min(i, len(allowed)-1) // when it was last over
		for i < j && k > 0 && h.samples[k].t > c.Sent && sum(h.samples[k]) <= watts-others[i] {
			k--
		}
		if i < j && h.samples[k].t > c.Sent-sec && sum(h.samples[k]) > watts-others[i] {
			if c.Got+10*sec > start {
				late++
			} else {
				ahead, lead = ahead+1, min(lead, start-h.samples[k].t)
			}
		}
	}
	return ahead, late, lead
}

func (h *harness) checkCircuits(saved []*change) {
	for m, what := range measures {
		var tight, slowest int64
		var cuts, views int
		for _, k := range h.circuits {
			sum := func(s sample) int64 { return k.sum([2]*[nBlocks]int32{&s.blocks.setting, &s.blocks.bound}[m]) }
			rules := []rule{{never, 0, 0, 0, never}}
			for _, c := range saved {
				if w, ok := c.circuitLimits()[k.name]; ok {
					rules = append(rules, ruleOf(c, w))
				}
			}
			tight += h.hold("circuit", what+" in "+k.name, h.loosest(rules, int64(m)*h.longestSettle()), sum)
			n, t := h.fitTimes(rules, sum)
			cuts, slowest = cuts+n, max(slowest, t)
			for _, r := range h.reads {
				for _, v := range r.Circuits {
					if v.Name != k.name {
						continue
					}
					if views++; h.lowestDuring(r, sum) > v.EnforcedW {
						h.broke("wrong_answer", "at t=%.2f %s had enforced_w %d while its %s summed to at least %d W", h.at(r.Sent), k.name, v.EnforcedW, what, h.lowestDuring(r, sum))
					}
				}
			}
		}
		fmt.Printf("circuits, %s: within 1%% for %.0f circuit-seconds; %d limits cut, slowest %.3f s; %d answers\n", what, secs(tight), cuts, secs(slowest), views)
	}
}

// checkFit: no saved change leaves a circuit under its floors, and a limit that the highest floors so far fit is not refused.
func (h *harness) checkFit(settled []*change) {
	limits := map[string]int64{}
	var floors, highest [nNodes]int64
	var off [nNodes]bool
	for n := range floors {
		floors[n], highest[n] = minW, minW
	}
	sums := func(name string) (asked, most int64) {
		for _, b := range h.circuit(name).blocks {
			for n := b * blockSize; n < (b+1)*blockSize; n++ {
				if most += highest[n]; !off[n] {
					asked += floors[n]
				}
			}
		}
		return
	}
	for _, c := range settled {
		if c.Outcome != "saved" {
			if w, ok := c.circuitLimits()[c.Circuit]; ok && c.Cause == "under_floors" {
				if asked, most := sums(c.Circuit); c.Lowest <= w || c.Lowest < asked || c.Lowest > most {
					h.broke("cap_change", "%s: %d W for %s was refused with a lowest limit of %d W, and its floors are %d to %d W", c.Tag, w, c.Circuit, c.Lowest, asked, most)
				}
			}
			continue
		}
		maps.Copy(limits, c.circuitLimits())
		list, _ := c.Body["nodes"].(string)
		for _, n := range expand(list) {
			switch c.Path {
			case "/v1/floors":
				floors[n], highest[n] = c.watts("floor_w"), max(highest[n], c.watts("floor_w"))
			case "/v1/nodes/off", "/v1/nodes/on":
				off[n] = c.Path == "/v1/nodes/off"
			}
		}
		for name, w := range limits {
			if asked, _ := sums(name); asked > w {
				h.broke("cap_change", "after %s %s the floors in %s are %d W, and its limit %d W", c.Tag, c.Path, name, asked, w)
				delete(limits, name)
			}
		}
	}
}

// checkRamp: the sum of the settings, less what floors gained, is never more than 6 s worth ahead of a rise at the
// ramp's rate from any earlier time. A dip that is shorter than rampDip does not count.
func (h *harness) checkRamp(saved []*change) {
	ramps := slices.DeleteFunc(slices.Clone(saved), func(c *change) bool { return c.Path != "/v1/ramp" })
	for k, c := range ramps {
		rate, end := float64(c.watts("ramp_w_per_min"))/60, never
		if k+1 < len(ramps) {
			end = ramps[k+1].Sent
		}
		if rate == 0 {
			continue
		}
		var points []step
		var gained int64
		for i := max(h.sampleAt(c.Got+5*sec), 1); i < h.sampleAt(end); i++ {
			s := h.samples[i]
			if gained += max(s.floors-h.samples[i-1].floors, 0); len(points) == 0 || s.t > points[len(points)-1].at+20*ms {
				points = append(points, step{s.t, s.sum - gained})
			}
		}
		line := func(p step) float64 { return float64(p.watts) - rate*h.at(p.at) }
		base, baseAt, worst, from, to := math.Inf(1), int64(0), 0.0, int64(0), int64(0)
		for i, p := range points {
			if line(p)-base > worst {
				worst, from, to = line(p)-base, baseAt, p.at
			}
			top := math.Inf(-1)
			for j := i; j >= 0 && points[j].at >= p.at-h.rampDip; j-- {
				top = max(top, line(points[j]))
			}
			if p.at >= points[0].at+h.rampDip && top < base {
				base, baseAt = top, p.at
			}
		}
		if len(points) > 0 {
			fmt.Printf("ramp: %.0f W/s for %.0f s; at most %.0f W (%.1f s worth) ahead\n", rate, secs(points[len(points)-1].at-points[0].at), worst, worst/rate)
		}
		if worst > 6*rate {
			h.broke("ramp", "from t=%.2f to t=%.2f the settings rose %.0f W more than %.0f W/s allows, which is %.1f s worth", h.at(from), h.at(to), worst, rate, worst/rate)
		}
	}
}

func (h *harness) checkFloored() {
	slowest, counts := map[string]int64{}, map[string]int{}
	for _, f := range h.floored {
		counts[f.key]++
		var last int64
		var node string
		for _, d := range h.devices[f.first:f.end] {
			for i, w := range d.writes {
				end := min(w.expires, f.to)
				if i+1 < len(d.writes) {
					end = min(end, d.writes[i+1].seen)
				}
				if w.cap > w.floor && w.seen < end && end > last {
					last, node = end, d.name
				}
			}
		}
		if slowest[f.key] = max(slowest[f.key], last-f.saved); last > f.from+50*ms { // a write is seen a little late
			h.broke(f.key, "%s was above its floor at t=%.3f, though %s since t=%.3f", node, h.at(last), f.why, h.at(f.from))
		}
	}
	for key, n := range counts {
		fmt.Printf("%s: %d times nodes had to be at their floors; slowest %.3f s\n", key, n, secs(slowest[key]))
	}
}

// checkJobs holds each record to the notices' times and to the integral of the lower of demand and bound.
func (h *harness) checkJobs() {
	var exact, gaps, unexplained, views int
	var worst float64
	for _, j := range h.jobs {
		if j.end == nil || len(j.views) == 0 {
			continue
		}
		views += len(j.views)
		h.checkViews(j)
		v := j.views[len(j.views)-1]
		if v.Missing || v.Running {
			continue
		}
		from, to := h.uptime(v.Started), h.uptime(v.Ended)
		h.checkTimes(j, v, from, to)
		var joules, unread float64 // the second is the job's time for which the checker itself was stalled, and so does not know the draw
		for i := max(h.sampleAt(from), 1); i <= min(h.sampleAt(to), len(h.samples)-1); i++ {
			within := secs(overlap([2]int64{h.samples[i-1].t, h.samples[i].t}, [2]int64{from, to}))
			if h.samples[i].t-h.samples[i-1].t > 100*ms {
				unread += within
			}
			for _, w := range h.samples[i-1].blocks.draw[j.first : j.first+j.n] {
				joules += float64(w) * within
			}
		}
		rack := h.racks[j.first*blockSize/rackSize]
		sheet, nodes := sheets[rack.hardware], float64(j.n*blockSize)
		slack, unknown := joules*(0.01+sheet.bias), unread*(maxW-minW)*nodes
		long := to-from >= 100*sheet.sample
		if !long || v.GapS > 0 { // no figure is promised, so allow for a reading at each end
			slack += 2 * secs(max(sheet.edge(), 100*ms)) * (maxW - minW) * nodes
		}
		if v.GapS > 0.005*secs(to-from) {
			gaps++
			if !slices.ContainsFunc(h.disturbed[rack], func(t int64) bool { return t > from-6*sec && t < to+11*sec }) {
				unexplained++
				h.log("gap of %.2f s in %s (t=%.2f to %.2f, %s), whose agent ran on", v.GapS, j.id, h.at(from), h.at(to), rack.name)
			}
		} else if long && v.GapS == 0 {
			exact, worst = exact+1, max(worst, math.Abs(v.EnergyJ/joules-1))
		}
		excess, report := max(v.EnergyJ-(joules-v.GapS*nodes*minW), joules-v.GapS*nodes*maxW-v.EnergyJ)-slack, h.broke
		if excess <= unknown {
			report = h.cannotJudge
		}
		if excess > 0 || unknown > slack { // a stall may explain an error, or hide one
			report("job_energy", "%s on %s (%s, t=%.2f to %.2f) has %.0f J and a gap of %.3f s; the devices drew %.0f J (%+.1f%%), and went unread for %.2f s", j.id, rack.name, rack.hardware, h.at(from), h.at(to), v.EnergyJ, v.GapS, joules, 100*(v.EnergyJ/joules-1), unread)
		}
	}
	if len(h.jobs) > 0 {
		fmt.Printf("jobs: %d, read %d times; %d long ones with no gap, worst error %.2f%%; %d with a gap, %d of them while the agent ran on\n", len(h.jobs), views, exact, 100*worst, gaps, unexplained)
	}
}

func (h *harness) checkViews(j *job) {
	var best jobView
	for i, v := range j.views { // a new leader may show its own, poorer record until it has copied the others
		switch {
		case v.Missing || v.Running:
			h.broke("job_lost", "at t=%.2f %s, which ended at t=%.2f, was missing: %v; running: %v", h.at(v.Sent), j.id, h.at(j.end.Got), v.Missing, v.Running)
		case i == len(j.views)-1 && best.Sent > j.end.Got+4*sec && v.EnergyJ < best.EnergyJ && v.GapS > best.GapS+0.2:
			h.broke("job_lost", "%s ended at t=%.2f, had %.0f J at t=%.2f, and %.0f J at t=%.2f", j.id, h.at(j.end.Got), best.EnergyJ, h.at(best.Sent), v.EnergyJ, h.at(v.Sent))
		case v.EnergyJ >= best.EnergyJ:
			best = v
		}
	}
}

func (h *harness) checkTimes(j *job, v jobView, from, to int64) {
	if slack := 100 * ms; len(v.Earlier) > 0 || from < j.start.Sent-slack || from > j.start.Got+slack || to < j.end.Sent-slack || to > j.end.Got+slack {
		h.broke("job_record", "%s has %d earlier runs and lasts from t=%.3f to %.3f; its notices took %.3f to %.3f and %.3f to %.3f", j.id, len(v.Earlier), h.at(from), h.at(to), h.at(j.start.Sent), h.at(j.start.Got), h.at(j.end.Sent), h.at(j.end.Got))
	}
	if v.MeasuredS > secs(to-from)*1.01+0.05 {
		h.broke("job_record", "%s lasted %.3f s, and is said to have been measured for %.3f s", j.id, secs(to-from), v.MeasuredS)
	}
}
