package agent

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestATallyLeavesOutAPauseAndIsSentThreeTimesOnceClosed(t *testing.T) {
	const period = 100 * time.Millisecond
	var counts tallies
	var now clock.Time
	read := func(samples int, u usage) {
		for range samples {
			now = now.Add(period)
			counts.count(now.Add(-period), now, period, u)
		}
	}
	read(3, usage{draw: 1200})
	counts.setJob(now, period, 7)
	read(10, usage{draw: 2000, mayLack: 500, throttled: true, cause: wire.ByCircuit})
	now = now.Add(time.Minute)
	read(10, usage{draw: 3000})
	now = now.Add(period / 2)
	counts.setJob(now, period, 0)

	want := wire.Tally{Job: 7, ID: 1, Age: 62_050, Millis: 2050, Missed: 60_000, Joules: 5150, Withheld: 500, Throttled: [wire.Causes]uint64{wire.ByCircuit: 1000}}
	sends := 0
	for range 600 {
		for _, got := range counts.report(now) {
			if want.Edges = got.Edges; got != want || !got.Closed() {
				t.Fatalf("got %+v, want %+v", got, want)
			}
			sends++
			counts.acknowledge([]wire.TallyName{got.Name()})
		}
		want.Age += 100
		read(1, usage{draw: 1200})
	}
	if sends != closedSends {
		t.Errorf("it was sent %d times", sends)
	}
}

func TestTheRecentDrawKeepsItsStepsThroughNoiseAndOlderSwings(t *testing.T) {
	var r recent
	draw := func(samples int, level power.Watts) {
		for i := range samples {
			r.add(50*time.Millisecond, usage{draw: level + power.Watts(i%3-1)*40})
		}
	}
	for range 100 {
		draw(46, 3000)
		draw(9, 1900)
	}
	draw(20, 1200)
	draw(30, 2800)
	joules, left := 0.0, 2500.0
	for _, s := range r.onWire() {
		part := min(float64(s.Millis), left)
		joules, left = joules+part*float64(s.Watts)/1000, left-part
	}
	if want := 1200 + 1.5*2800; math.Abs(joules-want) > 10 {
		t.Errorf("the last 2.5 s had %.0f J, want %.0f: %+v", joules, want, r.onWire())
	}
}

func TestAClosedTallyIsStillSentTenSecondsIntoTheNextJob(t *testing.T) {
	const period = 100 * time.Millisecond
	var counts tallies
	var lastSent clock.Time
	counts.setJob(0, period, 7)
	counts.setJob(0, period, 8)
	for now := clock.Time(0); now < clock.Time(time.Minute); now = now.Add(period) {
		for _, sent := range counts.report(now) {
			if sent.Closed() {
				lastSent = now
				counts.acknowledge([]wire.TallyName{sent.Name()})
			}
		}
	}
	if since := lastSent.Sub(0); since < 10*time.Second || since > 20*time.Second {
		t.Errorf("it was last sent after %v", since)
	}
}

func TestAClosedTallyIsSentUntilARootHasIt(t *testing.T) {
	const period, jobs = 100 * time.Millisecond, 40
	counts := newTallies(1)
	for job := range uint32(jobs + 1) {
		counts.setJob(0, period, jobs-job)
	}
	taken := map[uint32]bool{}
	for now := clock.Time(0); now < clock.Time(3*time.Minute); now = now.Add(time.Second) {
		for _, sent := range counts.report(now) {
			if now > clock.Time(2*time.Minute) { // all before were lost
				taken[sent.Job] = true
				counts.acknowledge([]wire.TallyName{sent.Name()})
			}
		}
	}
	if len(taken) != jobs || len(counts.closed) > 0 {
		t.Errorf("%d of %d arrived, and %d are still kept", len(taken), jobs, len(counts.closed))
	}
}

func TestAnAgentThatStopsSendsAllThatItHasCounted(t *testing.T) {
	b := newBench()
	b.tallies.setJob(b.now, b.hardware.Sample, 7)
	began := b.now
	for range 10 {
		b.tick()
	}
	b.SendLastTallies()
	got := b.last().Tallies
	if len(got) != 1 || !got[0].Closed() || int64(got[0].Millis+got[0].Missed) != b.now.Sub(began).Milliseconds() {
		t.Errorf("after %v it sent %+v", b.now.Sub(began), got)
	}
}

func TestANodeAtItsRegisteredMaximumIsNotCountedAsWaitingForWatts(t *testing.T) {
	for _, atMax := range []bool{false, true} {
		b := newBench()
		b.reading.Draw, b.reading.Throttled = 1800, true
		b.Receive(somewhere, &wire.Grant{
			Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: 1, Floor: 1200, Headroom: 600, Job: 7, AtMax: atMax,
			Anchor: b.now, Until: b.now.Add(lease.NodeTerm),
		})
		b.wait(time.Second)
		if waited := b.tallies.open.throttled[wire.CatchingUp]; (waited > 100*time.Millisecond) == atMax {
			t.Errorf("at its maximum: %v; it waited for %v", atMax, waited)
		}
	}
}
