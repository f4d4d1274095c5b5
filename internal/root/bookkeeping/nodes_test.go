package bookkeeping_test

import (
	"cmp"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// mostDraw is what no node of a story exceeds.
const mostDraw = 2000

// joules returns what a node draws between two dates: 1 kW and more by its number, and 200 W on top in odd seconds.
func joules(node uint32, from, until int64) float64 {
	counter := func(at int64) float64 {
		at %= 1e9
		return float64(at)*(1+float64(node)/10) + float64(at/2000*1000+max(at%2000-1000, 0))/5
	}
	return counter(max(until, from)) - counter(from)
}

// agent answers as a real one does, but with no error. Its times are dates.
type agent struct {
	started int64
	grants  []grants
}

// grants is a time in which a node's grants named one job or none, in one epoch.
type grants struct {
	job, epoch       uint32
	from, until, led int64
}

func (a *agent) hear(at int64, job, epoch uint32) {
	if last := len(a.grants) - 1; last >= 0 && a.grants[last].epoch == epoch {
		g := &a.grants[last]
		if g.until, g.led = at, max(g.led, at-(lease.RootTerm-lease.NodeTerm).Milliseconds()); g.job == job {
			return
		}
		g.led = at
	}
	a.grants = append(a.grants, grants{job, epoch, at, at, at})
}

func (a *agent) tally(node uint32, span wire.Span) wire.Tally {
	t := wire.Tally{Span: span}
	count := func(from, until int64) {
		from, until = max(from, span.From, a.started), min(until, span.Until)
		t.Millis, t.Joules = t.Millis+max(until-from, 0), t.Joules+int64(joules(node, from, until)+0.5)
	}
	if span.Job == 0 {
		count(span.From, span.Until)
	}
	vouches, named := false, false
	for i, g := range a.grants {
		if i == 0 || g.epoch != a.grants[i-1].epoch {
			vouches, named = g.epoch == span.Epoch || t.Kept == 1, false
		}
		switch {
		case span.Job == 0 || g.from >= span.Until || g.job == span.Job && !vouches:
		case g.job == span.Job:
			count(g.from, g.until)
			if t.Witness, named = (wire.Witness{Kept: 1, Vouched: t.Vouched}), true; g.epoch == span.Epoch {
				t.Vouched = min(span.Until, g.led)
			}
		case g.until > span.From || t.Vouched != 0:
			if t.Kept, t.Turned = 0, cmp.Or(t.Turned, g.from); named && g.job == 0 {
				t.Left, t.Freed = 1, cmp.Or(t.Freed, g.from)
			}
		}
	}
	for i := range t.Draws {
		if at := span.From + (span.Until-span.From)*int64(2*i+1)/int64(2*len(t.Draws)); t.Millis == span.Until-span.From {
			t.Draws[i] = power.Watts(joules(node, at, at+1)*1000 + 0.5)
		}
	}
	return t
}
