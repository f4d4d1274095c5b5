package redfish

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/redfish/bmc"
)

const (
	// firstLanding is how long a node may take to come down to its grant, if the cluster may not count what it has.
	firstLanding = 10 * time.Second
	// absentAfter is how long a BMC is silent before its node is too. Only a silent node can be switched off.
	absentAfter = 30 * time.Second
	// surveyGap spaces the reads of what changes seldom.
	surveyGap = 30 * time.Second
	// A search for a node's limits is repeated after silentGap if the BMC gave no answer, and otherwise after refusedGap.
	silentGap, refusedGap = 2 * time.Second, 10 * time.Second
)

// driver is one node's goroutine. It makes one call at a time, so each read shows all that was answered before it.
type driver struct {
	Node
	client *bmc.Client
	remote *remote
	found  findings
	orders asked // as of this turn

	file   *recordFile
	record record

	shape    *shape // nil until the limits have been found
	view     view   // nil unless the last read succeeded
	answered clock.Time
	off      bool
	due      struct{ sample, survey clock.Time }

	heard      clock.Time // since when the roots can have heard of this agent
	firstGrant clock.Time // of the node's present life
	// unfounded says that the node's setting is only what its BMC showed, so that the cluster may not count it.
	unfounded       bool
	ungovernedUntil clock.Time

	writer
	reading, writing, sensing, governing trouble
}

func newDriver(node Node, client *bmc.Client, shared *remote) (*driver, error) {
	file, r, err := openRecord(shared.rack.config.State, node.Name)
	if err != nil {
		return nil, err
	}
	d := &driver{
		Node: node, client: client, remote: shared, file: file, answered: now(),
		reading:   trouble{begins: "BMCs cannot be used; their nodes' watts stay counted", ends: "BMCs can be used again"},
		writing:   trouble{begins: "BMCs do not take their settings; the higher ones stay counted", ends: "BMCs take their settings again"},
		sensing:   trouble{begins: "BMCs give no reading, so their cuts free nothing", ends: "BMCs give readings again"},
		governing: trouble{begins: "nodes count at their highest settings until their limits hold again", ends: "limits hold again"},
	}
	d.found.hardware = node.Sheet.Described(idOf(node.Name))
	d.found.landed.Setting = device.Setting{Cap: node.Sheet.Min, Floor: node.Sheet.Min}
	d.inherit(r)
	if err := file.save(d.record); err != nil {
		file.close()
		return nil, err
	}
	return d, nil
}

// inherit takes over from the node's last agent.
func (d *driver) inherit(r record) {
	late := now().Add(d.Late)
	switch {
	case !r.Owned:
		r = record{Adopted: r.Adopted, Quiet: late}
	case r.Boot != bootID() || r.Boot == "": // That agent died before this machine booted.
		r = record{Owned: true, Ungoverned: r.Ungoverned, Quiet: clock.Time(0).Add(d.Late)}
	case r.Doubt != 0 && (r.Setting == nil || d.watches()):
		r.Doubt, r.Quiet = 0, late
	case r.Doubt != 0:
		d.doubts = doubts{{setting: r.Doubt, until: late}}
	}
	if r.Boot = bootID(); d.watches() {
		r.Setting, r.Ungoverned = nil, false
	}
	d.record = r
}

func (d *driver) watches() bool { return d.Sheet.Mode != datasheet.Enforce }

// timeout ends a call to the BMC, so that a cut does not wait long behind one that was lost.
func (d *driver) timeout() time.Duration { return 2 * max(d.Sheet.Write, d.Sheet.Sample, time.Second) }

func (d *driver) tell(t *trouble, err error) { t.follow(&d.remote.rack.notices, d.Name, err) }

type search struct {
	shape *shape
	err   error
}

func (d *driver) run(ctx context.Context) {
	defer d.file.close()
	searches := make(chan search)
	go d.search(ctx, searches)
	// Samples are spread over their period.
	phase := rand.N(d.Sheet.Sample)
	timer := time.NewTimer(phase)
	defer timer.Stop()
	for d.due.sample = now().Add(phase); ; timer.Reset(d.nextTurn().Sub(now())) {
		select {
		case <-ctx.Done():
			return
		case s := <-searches:
			d.shape = s.shape
			if d.hear(s.err); d.shape != nil {
				d.survey(ctx)
				d.look(ctx)
			}
		case <-d.remote.wake:
		case <-timer.C:
		}
		if d.orders = d.remote.orders(d.found.life); d.orders.disowned {
			d.giveUp()
			return
		}
		d.turn(ctx)
	}
}

func (d *driver) nextTurn() clock.Time {
	if d.retry.next > now() {
		return min(d.due.sample, d.retry.next)
	}
	return d.due.sample
}

// search runs beside the driver, since it may take minutes. It ends once it has succeeded.
func (d *driver) search(ctx context.Context, results chan<- search) {
	for ctx.Err() == nil {
		s, err := find(ctx, d.client, d.Target)
		if err != nil {
			s = nil
		}
		select {
		case results <- search{s, err}:
		case <-ctx.Done():
		}
		switch {
		case err == nil:
			return
		case errors.Is(err, bmc.ErrSilent):
			sleep(ctx, silentGap)
		default:
			sleep(ctx, refusedGap)
		}
	}
}

// find returns what it has of the shape even with an error.
func find(ctx context.Context, client *bmc.Client, t *Target) (*shape, error) {
	found, err := client.Find(ctx, t.System, t.Limits)
	if err != nil {
		return nil, err
	}
	return newShape(t, found)
}

// giveUp leaves the node to the machine that the roots have on record.
func (d *driver) giveUp() {
	err := errors.New("the roots have another agent on record; to move the nodes here, stop that one for good and run `wattlease device adopt`")
	d.remote.rack.notices.add(d.Name, "nodes are left alone", err)
	_ = d.file.save(record{}) // The roots would tell the next run too.
	if retired := d.remote.rack.config.Retired; retired != nil && !d.retired {
		retired(d.Name, err)
	}
}

func (d *driver) turn(ctx context.Context) {
	began := now()
	sampleDue := began >= d.due.sample
	if sampleDue {
		d.due.sample = max(d.due.sample.Add(d.Sheet.Sample), began.Add(d.Sheet.Sample/2))
		d.look(ctx)
	}
	life := d.found.life
	d.followLife()
	d.followGrants()
	if d.found.life > life || sampleDue && life > 0 {
		d.sample(began)
	}
	if d.confirm(); d.write(ctx) {
		d.look(ctx)
		d.confirm()
	}
	d.publish()
	if sampleDue && d.view != nil && (d.off || began >= d.due.survey) {
		d.survey(ctx)
	}
}

// publish saves the record first, so that the next run claims no less than the cluster has been told.
func (d *driver) publish() {
	// A node that the cluster may not count in full must be heard for a while, whatever its BMC does.
	uncounted := d.unfounded || now() < d.ungovernedUntil
	told := d.firstGrant != 0 && now().Sub(d.firstGrant) > absentAfter
	silent := (told || !uncounted) && now().Sub(d.answered) > absentAfter
	if d.found.standing.Absent = d.off || silent; d.found.standing.Absent || d.found.life == 0 {
		d.heard = now()
	}
	if d.found.life > 0 {
		d.record.Ungoverned = uncounted && !silent && d.firstGrant != 0 || d.record.Ungoverned && d.firstGrant == 0
	}
	_ = d.saveRecord() // What it has lost is a lower setting. No higher one is written unless it is saved.
	d.remote.publish(d.found)
}

func (d *driver) saveRecord() error {
	d.record.Doubt = d.doubts.highest()
	if d.firstGrant != 0 && !d.unfounded && !d.watches() {
		d.record.Setting = new(d.found.landed.Setting)
	}
	if s := d.record.Setting; s != nil && d.sent > s.Cap {
		s.Cap, s.Until = d.sent, clock.Never
	}
	return d.file.save(d.record)
}

// hear takes in how a search or a read has ended.
func (d *driver) hear(err error) {
	if !errors.Is(err, bmc.ErrSilent) {
		d.answered = now()
	}
	if !errors.Is(err, context.Canceled) {
		d.tell(&d.reading, err)
	}
}

// look reads the limits and their sensors.
func (d *driver) look(ctx context.Context) {
	if d.shape == nil {
		return
	}
	began := now()
	var err error
	d.view, err = d.shape.read(ctx, d.timeout())
	if d.hear(err); err != nil {
		if !errors.Is(err, bmc.ErrSilent) && began >= d.due.survey { // Some BMCs hide the limits of a node that is off.
			d.survey(ctx)
		}
		return
	}
	d.doubts = d.doubts.afterRead(began, func(setting power.Watts) bool { return d.shape.shows(d.view, setting) })
	if draw, _ := d.shape.measured(d.view); draw < d.shape.Min/8 { // It may have been switched off.
		d.due.survey = min(d.due.survey, began.Add(2*d.Sheet.Sample))
	}
}

func (d *driver) survey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, d.timeout())
	defer cancel()
	off, err := d.shape.Survey(ctx)
	d.due.survey = now().Add(surveyGap/2 + rand.N(surveyGap/2))
	if err == nil && off != d.off {
		d.off, d.retry = off, retry{}
		d.remote.rack.notices.add(d.Name, map[bool]string{true: "nodes are off", false: "nodes are on again"}[off], nil)
	}
	if d.off {
		d.due.survey = 0
	}
}

// followLife gives the node an agent once its BMC has been read, and a new one if that gives another range. Until then the
// node is silent: the cluster counts what it was last granted, or its highest setting if it has never been heard.
func (d *driver) followLife() {
	f := &d.found
	switch {
	case d.off:
		return
	case d.view != nil && (f.life == 0 || f.hardware.Range != d.shape.Range):
		f.hardware.Range = d.shape.Range
	case f.life > 0 || !d.record.Ungoverned:
		return
	}
	claim := device.Setting{Cap: f.hardware.Max, Floor: f.hardware.Min, Until: clock.Never}
	switch {
	case d.watches():
		claim.Cap, claim.Until, d.unfounded = claim.Floor, 0, false
	case d.record.Setting != nil:
		claim = *d.record.Setting
	default:
		if d.unfounded = true; d.view != nil {
			claim.Cap = max(d.shape.allowed(d.view), claim.Floor)
		}
		if !d.record.Owned && !d.record.Adopted && d.view != nil && d.view[0].Watts == 0 { // Any earlier agent would have left a limit.
			d.record.Quiet = 0
		}
	}
	if d.record.Ungoverned && d.view == nil {
		d.ungovernedUntil = now().Add(2 * d.timeout())
	}
	f.landed.Setting, f.standing = claim, device.Standing{Foreign: !d.record.Owned, Adopted: d.record.Adopted}
	if !d.watches() {
		f.standing.Quiet = d.record.Quiet
	}
	f.life, d.firstGrant, d.orders = f.life+1, 0, asked{}
}

// followGrants notes that the roots have taken this machine for the node's.
func (d *driver) followGrants() {
	if d.orders.raiseUntil == 0 {
		return
	}
	if d.firstGrant == 0 {
		d.firstGrant = now()
	}
	d.record.Owned, d.record.Adopted, d.found.standing.Foreign, d.found.standing.Adopted = true, false, false, false
	d.unfounded = d.unfounded && d.orders.granted < d.found.landed.Cap
}

// ungoverned returns why the node may draw more than the cluster counts for it, or nil.
func (d *driver) ungoverned(at clock.Time) error {
	overdue := d.unfounded && d.firstGrant != 0 && at.Sub(d.firstGrant) > firstLanding+d.timeout()
	switch {
	case d.view == nil && (overdue || at < d.ungovernedUntil):
		return errors.New("their limits were last seen above their settings")
	case d.view == nil:
		return nil
	}
	allowed, counted := d.shape.allowed(d.view), max(d.found.landed.Cap, d.sent, d.doubts.highest())
	if overdue {
		counted = d.orders.granted
	}
	switch {
	case allowed <= counted:
		return nil
	case d.view[0].Watts == 0:
		return errors.New("no limit is in force, as after a reboot")
	}
	return errors.New("a limit is above its setting, as if someone else had changed it")
}
