package sim

import (
	"bytes"
	"cmp"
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

// Earlier seeds draw none of this, so those that have found bugs still play the same.
const firstSeedOfManyRestores, firstSeedOfLostWitnesses = 960_000_000, 970_000_000

// restoring begins with a crash of all roots, some time after the backup or the restore before. Their files of records are kept, or lost.
type restoring struct {
	later, outage time.Duration
	kept          bool
	agents        int // so many crash too, from the first node on
}

func (b *billingRun) drawRestore(seed uint64) {
	if seed < firstSeedOfManyRestores {
		b.planRestore(b.span(0, billingDay/2), b.span(0, billingDay/2), b.chance(0.5))
		return
	}
	at, all := b.span(0, billingDay/2), make([]restoring, 1+b.rng.IntN(3))
	for i := range all {
		all[i] = restoring{b.span(0, billingDay/time.Duration(2+2*i)), pick(b.world, 0, b.span(0, 6*time.Second)), b.chance(0.7), 0}
		if seed >= firstSeedOfLostWitnesses {
			all[i].agents, b.noDates = pick(b.world, 0, b.rng.IntN(len(b.nodes)), len(b.nodes)), true
		}
	}
	if b.planRestores(at, all...); b.chance(0.5) { // so that no date replaces a guessed end before it is read
		b.after(at, func() { b.noLists = true })
		b.after(billingDay, func() { b.noLists = false })
	}
}

func (b *billingRun) planRestore(at, later time.Duration, kept bool) {
	b.planRestores(at, restoring{later: later, kept: kept})
}

// planRestores takes one backup, and restores it on all roots each time.
func (b *billingRun) planRestores(at time.Duration, all ...restoring) {
	var snapshot, records []byte
	backUp := func() bool {
		_, answered := b.readBills()
		records, snapshot, b.lost.From = nil, b.log.state.Snapshot(), b.log.state.Book().Now
		b.listed = b.log.state.Runs.LastList.At
		for cursor, more := (joblog.Cursor{}), answered; more; {
			batch, rest, err := b.clerks[b.log.leader].Export(&cursor)
			if more, answered = rest, err == nil; answered {
				records = append(records, batch()...)
			}
		}
		return answered
	}
	restoreAll := func() {
		var wait time.Duration
		for _, r := range all {
			if r.outage > 0 {
				b.after(wait+r.later, func() { b.crashRoots(r.outage) })
			}
			for _, n := range b.nodes[:r.agents] {
				b.after(wait+r.later, func() { b.after(r.outage+time.Second, n.down()) })
			}
			wait += r.later + r.outage
			b.after(wait, func() { b.restoreFrom(snapshot, records, r.kept) })
		}
	}
	b.after(at, func() { b.once(backUp, restoreAll) })
}

func (b *billingRun) crashRoots(outage time.Duration) {
	for _, r := range b.roots {
		b.after(outage, r.down())
	}
}

func (b *billingRun) restoreFrom(snapshot, records []byte, kept bool) {
	b.note("a backup is restored, and the files are kept is %v", kept)
	b.genesis.Backup, b.genesis.Cap, b.genesis.Epoch = snapshot, cmp.Or(b.log.state.Cap, b.genesis.Cap), max(uint64(b.wallTime().Unix()), b.genesis.Epoch+1)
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
