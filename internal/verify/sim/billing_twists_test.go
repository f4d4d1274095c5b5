package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/scenario"
)

// twists are what a billing seed adds to its day.
type twists struct {
	guests, step, restore bool
}

// twistsOf gives each pair of seeds another mix: none to 0 and 1.
// None has both a step and a restore, since a restore with new files forgets the steps before it.
func twistsOf(seed uint64) twists {
	mixes := []twists{{}, {guests: true, restore: true}, {guests: true, step: true}, {restore: true}, {step: true}, {guests: true}}
	return mixes[seed/2%uint64(len(mixes))]
}

// checkTwistsHappened keeps a seed from passing idly. Beyond the seeds of CI, all of a day's guests may have lost their notices.
func (b *billingRun) checkTwistsHappened(seed uint64) {
	happened := twists{guests: seed > 2, step: b.step != 0, restore: b.genesis.Backup != nil}
	for key := range b.read {
		happened.guests = happened.guests || strings.HasPrefix(key.ID, guestOf(""))
	}
	if want := twistsOf(seed); want.guests && !happened.guests || want.step != happened.step || want.restore != happened.restore {
		b.t.Errorf("of %+v, only %+v happened", want, happened)
	}
}

// drawGuests has urgent jobs share some of the others' nodes for a while. They add no demand of their own.
func (b *billingRun) drawGuests() {
	for _, host := range b.scenario.Jobs {
		if host.Priority == power.High || endOf(host)-host.Start < time.Second || !b.chance(0.5) {
			continue
		}
		start := b.span(host.Start, endOf(host))
		guest := scenario.Job{
			ID: guestOf(host.ID), Nodes: host.Nodes[:1+b.rng.IntN(len(host.Nodes))],
			Start: start, End: b.span(start, endOf(host)), Priority: power.High,
		}
		b.jobs = append(b.jobs, guest)
	}
	slices.SortStableFunc(b.jobs, func(x, y scenario.Job) int { return int(x.Start - y.Start) })
}

func guestOf(host string) string { return "guest-of-" + host }

// drawStep steps the clocks of all roots by an hour. All roots run then, and so see it.
func (b *billingRun) drawStep() {
	allRun := func() bool { return !slices.ContainsFunc(b.roots, func(r *rootProcess) bool { return !r.running() }) }
	b.after(b.span(0, billingDay+10*time.Second), func() { b.once(allRun, func() { b.stepClocks(pick(b.world, time.Hour, -time.Hour)) }) })
}

func (b *billingRun) stepClocks(step time.Duration) {
	b.note("all clocks are stepped by %v", step)
	for _, c := range b.clerks {
		b.step, c.root.clockError = step, step
	}
}

// trueDate takes the step out of a date that has it.
func (b *billingRun) trueDate(date int64) int64 {
	if time.UnixMilli(date).Sub(b.wallTime()).Abs() > b.step.Abs()/2 {
		return date - b.step.Milliseconds()
	}
	return date
}

func (b *billingRun) drawRestore() {
	b.planRestore(b.span(0, billingDay/2), b.span(0, billingDay/2), b.chance(0.5))
}

// planRestore takes a backup, and some time later restores it on all roots. Their files of records are kept, or lost.
func (b *billingRun) planRestore(at, later time.Duration, kept bool) {
	var snapshot, records []byte
	backUp := func() bool {
		_, answered := b.readBills()
		records, snapshot, b.lost.From = nil, b.log.state.Snapshot(), b.log.state.Bills.Now
		for cursor, more := (joblog.Cursor{}), answered; more; {
			batch, rest, err := b.clerks[b.log.leader].Export(&cursor)
			if more, answered = rest, err == nil; answered {
				records = append(records, batch()...)
			}
		}
		return answered
	}
	b.after(at, func() {
		b.once(backUp, func() { b.after(later, func() { b.restoreFrom(snapshot, records, kept) }) })
	})
}

func (b *billingRun) restoreFrom(snapshot, records []byte, kept bool) {
	b.note("a backup is restored, and the files are kept is %v", kept)
	b.genesis.Backup, b.genesis.Cap, b.genesis.Epoch = snapshot, b.log.state.Cap, uint64(b.wallTime().Unix())
	b.after(0, func() { b.once(func() bool { return b.log.state.Epoch == b.genesis.Epoch }, b.endLostTime) })
	if clear(b.started); !kept {
		clear(b.read)
	}
	for _, c := range b.clerks {
		if c.records = bytes.NewReader(records); !kept {
			c.damage = func([]byte) []byte { return nil }
		}
	}
	b.log.reset()
	for _, r := range b.roots {
		b.after(b.span(0, 100*time.Millisecond), r.down())
		r.disk, r.oldDisk, r.diskLost = consensus.Stored{}, consensus.Stored{}, false
	}
	for _, q := range b.requests {
		q.dropped = true
	}
	for _, kind := range confirmations {
		b.ask(state.Request{Kind: kind})
	}
}

func (b *billingRun) endLostTime() { b.lost.Until = b.wallTime().UnixMilli() }
