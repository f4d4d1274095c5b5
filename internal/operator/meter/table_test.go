package meter_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter"
)

// hall has racks of 100 kW, each with a meter and two feeds. Their nodes draw 80 kW, and their switches 5 kW.
type hall struct {
	t       *testing.T
	now     clock.Time
	random  *rand.Rand
	draws   api.CircuitDraws
	readers []*tableReader
	volts   map[string]float64 // of feed b, where that is not 230
	other   float64            // what the switches draw
	noise   float64            // of the meters
	follows bool               // the first rack's nodes draw what its line leaves them
	zero    map[string]bool    // the meters that read so

	load                   api.LoadTerms
	catches                keptCatches
	lines                  map[string]api.CircuitLoad
	calls, changed, wholes int
	setter                 int
}

type tableReader struct {
	*meter.Table
	cluster meter.Cluster
	blind   map[string]bool
	dead    bool
}

func newHall(t *testing.T, racks, readers int) *hall {
	h := &hall{t: t, now: clock.Time(time.Hour), other: 5000, noise: 0.01, random: rand.New(rand.NewPCG(1, 2)), volts: map[string]float64{}, zero: map[string]bool{}}
	second := api.CircuitSecond{AgeMS: 1500, UnmeasuredW: make([]int64, racks)}
	for i := range racks {
		h.draws.Names, h.draws.LimitW, second.MeasuredW = append(h.draws.Names, fmt.Sprintf("r%03d", i)), append(h.draws.LimitW, 100_000), append(second.MeasuredW, 80_000)
	}
	h.draws.Seconds = []api.CircuitSecond{second}
	for range readers {
		r := &tableReader{blind: map[string]bool{}}
		var circuits []*meter.Circuit
		for _, name := range h.draws.Names {
			terms := meter.Terms{IncludesNodes: true, Sample: time.Second, Late: time.Second, Error: 0.01, OtherMost: 15 * kW, OtherRise: kW}
			circuits = append(circuits, meter.NewCircuit(h.now, name, &terms, &meter.Feeds{Alone: 60 * kW, LostUnder: 180}))
		}
		r.Table, h.readers = meter.NewTable("pdus", circuits, &r.cluster), append(h.readers, r)
	}
	return h
}

func (h *hall) run(length time.Duration) {
	for range length / meter.Turn {
		h.now = h.now.Add(meter.Turn)
		for i, r := range h.readers {
			if !r.dead {
				h.serve(i, r)
			}
		}
	}
}

func (h *hall) serve(number int, r *tableReader) {
	draw := api.Draw{LoweringMS: 6000, ShortestTTLS: 12, TakesLosses: true, Loads: []api.LoadTerms{h.load}, Circuits: &h.draws, Catches: h.catches.at(h.now)}
	if time.Duration(h.now)%time.Second == 0 || r.cluster.LoweringMS == 0 {
		for _, c := range r.Circuits {
			h.poll(r, c)
		}
		r.Review(h.now, draw)
	}
	r.cluster.Hear(h.now, draw)
	load, due := r.Next(h.now)
	switch {
	case !due:
		return
	case load.Table.After == 0:
		h.lines, h.wholes = map[string]api.CircuitLoad{}, h.wholes+1
	case load.Table.After != h.load.Revision:
		h.t.Fatalf("a change of revision %d is sent to %d", load.Table.After, h.load.Revision)
	}
	h.catches.save(h.now, load, h.load.Revision+1)
	for _, line := range load.Table.Lines {
		h.lines[line.Circuit] = line
	}
	h.calls, h.changed, h.setter = h.calls+1, h.changed+len(load.Table.Lines), number
	h.load = api.LoadTerms{Name: load.Name, Revision: h.load.Revision + 1}
	h.draws.Dead = nil
	for _, line := range h.lines {
		if line.Dead {
			h.draws.Dead = append(h.draws.Dead, line.Circuit)
		}
		if line.Doubted || line.Lost {
			h.load.Troubled++
		}
	}
	r.Saved(h.load.Revision)
}

func (h *hall) nodes(c *meter.Circuit) float64 {
	if !h.follows {
		return 80_000
	}
	draw := &h.draws.Seconds[0].MeasuredW[0]
	*draw = 100_000 - cmp.Or(h.lines[c.Name].LoadW, 15_000)
	return float64(*draw)
}

func (h *hall) poll(r *tableReader, c *meter.Circuit) {
	watts, volts := (h.nodes(c)+h.other)*(1-h.noise+2*h.noise*h.random.Float64()), 230.0
	if h.zero[c.Name] {
		watts = 0
	}
	if low, changed := h.volts[c.Name]; changed {
		volts = low
	}
	c.Meter.Read(h.now, h.now, []meter.Value{{Watts: watts}})
	c.Feeds.Read(h.now, h.now, 0, []meter.Value{{Watts: 230}}, nil)
	if r.blind[c.Name] {
		c.Feeds.Read(h.now, h.now, 1, nil, errors.New("no answer"))
	} else {
		c.Feeds.Read(h.now, h.now, 1, []meter.Value{{Watts: 230}, {Watts: volts}}, nil)
	}
}

func (h *hall) wantLost(after time.Duration, rack string, lost bool) {
	h.t.Helper()
	if h.run(after); h.lines[rack].Lost != lost || h.lines[rack].AloneW != 60_000 {
		h.t.Errorf("at %v the line is %+v", time.Duration(h.now)-time.Hour, h.lines[rack])
	}
}

func TestNoisyMetersHardlyChangeTheirTable(t *testing.T) {
	const racks, seconds = 100, 600
	h := newHall(t, racks, 1)
	h.run(time.Minute)
	h.calls, h.changed = 0, 0
	h.run(seconds * time.Second)
	if h.wholes != 1 || h.changed > racks || h.calls > seconds*5/4 {
		t.Errorf("%d calls changed %d lines, and the whole table went %d times", h.calls, h.changed, h.wholes)
	}
	for _, line := range h.lines {
		if line.LoadW < 6000 || line.LoadW > 8500 || line.FallbackW != 15_000 || line.OtherW < 4000 || line.OtherW > 6000 || line.Doubted || line.Lost {
			t.Fatalf("%+v", line)
		}
	}
	h.zero["r007"] = true
	h.run(12 * time.Second)
	if line := h.lines["r007"]; line.LoadW != 15_000 || !line.Doubted || h.load.Troubled != 1 {
		t.Errorf("%+v, and %d lines are in trouble", line, h.load.Troubled)
	}
	h.zero["r007"] = false
	if h.run(12 * time.Second); h.lines["r007"].LoadW > 8500 || h.load.Troubled != 0 {
		t.Errorf("%+v", h.lines["r007"])
	}
}

func TestALineFallsSoonAfterItsNeed(t *testing.T) {
	h := newHall(t, 1, 1)
	silently := func(length, after time.Duration) int64 {
		second := &h.draws.Seconds[0]
		second.MeasuredW[0], second.UnmeasuredW[0] = 0, 80_000
		h.run(length)
		second.MeasuredW[0], second.UnmeasuredW[0] = 80_000, 0
		h.run(after)
		return h.lines["r000"].LoadW
	}
	if first := silently(5*time.Second, 10*time.Second); first > 8500 {
		t.Errorf("the first readings have left the load at %d W", first)
	}
	h.run(time.Minute)
	if held, eased := silently(40*time.Second, 20*time.Second), silently(0, 20*time.Second); held != 15_000 || eased > 8500 {
		t.Errorf("after a silence of the nodes the load is %d W, and then %d W", held, eased)
	}
}

// The rack's nodes take all that its line leaves them, so each change of that is a swing.
func TestAQuietRacksLineComesNearItsNeed(t *testing.T) {
	h := newHall(t, 1, 1)
	h.noise, h.follows = 0.0001, true
	if h.run(150 * time.Second); h.lines["r000"].LoadW > 8000 { // the switches, the meter's error and two rises
		t.Errorf("the line is %+v", h.lines["r000"])
	}
}

func TestTheFigureForProofsFollowsTheMeterThoughTheLineCannot(t *testing.T) {
	h := newHall(t, 1, 1)
	h.readers[0].Circuits[0].Meter.OtherRise = 15 * kW
	h.run(time.Minute)
	h.other = 9000
	if h.run(15 * time.Second); h.lines["r000"].LoadW != 15_000 || h.lines["r000"].OtherW < 8000 {
		t.Errorf("%+v", h.lines["r000"])
	}
}

func TestAFeedIsLostAtOnceAndComesBackSlowly(t *testing.T) {
	h := newHall(t, 3, 1)
	h.wantLost(10*time.Second, "r001", false)
	h.volts["r001"] = 12
	h.wantLost(meter.FeedPoll, "r001", true)
	h.wantLost(0, "r002", false)
	delete(h.volts, "r001")
	h.wantLost(9*time.Second, "r001", true)
	h.wantLost(2*time.Second, "r001", false)

	h.readers[0].blind["r001"] = true
	h.wantLost(meter.FeedPoll, "r001", false)
	h.readers[0].blind["r001"] = false
	h.wantLost(meter.FeedPoll, "r001", false)
	h.readers[0].blind["r001"] = true
	h.wantLost(3*time.Second, "r001", true)
	h.readers[0].blind["r001"] = false
	h.wantLost(9*time.Second, "r001", true)
	h.wantLost(3*time.Second, "r001", false)
}

func TestAReaderThatMissedABriefLossDoesNotEndItsWait(t *testing.T) {
	for _, senderDies := range []bool{false, true} {
		h := newHall(t, 3, 2)
		h.run(time.Minute)
		sender := h.readers[h.setter]
		sender.Circuits[1].Feeds.Read(h.now, h.now, 1, []meter.Value{{Watts: 0}}, nil)
		h.wantLost(time.Second, "r001", true)
		sender.dead = senderDies
		for range 8 {
			h.wantLost(time.Second, "r001", true)
		}
		if !senderDies {
			h.wantLost(2*time.Second, "r001", false)
		}
		h.wantLost(20*time.Second, "r001", false)
	}
}

func TestTheReaderThatSeesMoreSendsTheTable(t *testing.T) {
	h := newHall(t, 3, 2)
	h.run(time.Minute)
	first, wholes := h.setter, h.wholes
	h.volts["r002"] = 0 // both see that
	h.wantLost(time.Minute, "r002", true)
	if h.wholes != wholes {
		t.Errorf("the readers took turns %d times", h.wholes-wholes)
	}
	h.readers[first].blind["r001"] = true
	h.wantLost(3*time.Second, "r001", true)
	h.wantLost(5*time.Second, "r001", false)
	if h.run(time.Minute); h.setter == first || h.wholes != wholes+1 {
		t.Errorf("reader %d sends, after %d turns", h.setter, h.wholes-wholes)
	}
	h.readers[h.setter].dead = true
	h.wantLost(3*time.Second, "r001", true)
}
