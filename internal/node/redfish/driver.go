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

// absentAfter is how long a BMC is silent before its node is too. Only a silent node can be switched off.
const absentAfter = 30 * time.Second

// driver is one node's goroutine. It makes one call at a time, so each read shows all that was answered before it.
type driver struct {
	Node
	client *bmc.Client
	remote *remote
	found  findings
	orders asked // as of this turn

	file   *recordFile
	record record

	shape     *shape     // nil until the limits have been found
	view      view       // nil unless the last read succeeded
	looked    clock.Time // when that read began
	answered  clock.Time
	off       bool
	gone      bool // it has been off or out of reach since its agent began, so all that the agent knows is old
	sampleDue clock.Time

	heard      clock.Time // since when the roots can have heard of this agent
	firstGrant clock.Time // of the node's present life
	// unfounded says that the node's setting is only what its BMC showed, so that the cluster may not count it.
	unfounded       bool
	ungovernedUntil clock.Time

	writer
	scout
	reading, writing, sensing, governing, listing trouble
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
		listing:   trouble{begins: "BMCs may not list all parts, so their nodes' floors cover the others", ends: "BMCs list all parts again"},
		scout:     scout{results: make(chan func(), 2)},
	}
	d.found.hardware = node.Sheet.Described(idOf(node.Name))
	d.found.landed.Setting = device.Setting{Cap: node.Sheet.Min, Floor: node.Sheet.Min}
	d.inherit(r)
	d.record.Host = shared.rack.config.Host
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

func (d *driver) run(ctx context.Context) {
	defer d.file.close()
	d.sendScouts(ctx)
	// Samples are spread over their period.
	phase := rand.N(d.Sheet.Sample)
	timer := time.NewTimer(phase)
	defer timer.Stop()
	for d.sampleDue = now().Add(phase); ; timer.Reset(d.nextTurn().Sub(now())) {
		select {
		case <-ctx.Done():
			return
		case take := <-d.results:
			take()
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
		return min(d.sampleDue, d.retry.next)
	}
	return d.sampleDue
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
	sampleDue := began >= d.sampleDue
	if sampleDue {
		d.sampleDue = max(d.sampleDue.Add(d.Sheet.Sample), began.Add(d.Sheet.Sample/2))
	}
	// A write that has landed must not be sent again, or its twin would keep every cut in doubt.
	if retryDue := len(d.doubts) > 0 && d.looked < d.retry.next && d.retry.next <= began; sampleDue || retryDue {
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
	d.sendScouts(ctx)
}

// publish saves the record first, so that the next run claims no less than the cluster has been told.
func (d *driver) publish() {
	// A node that the cluster may not count in full must be heard for a while, whatever its BMC does.
	uncounted := d.unfounded || now() < d.ungovernedUntil
	told := d.firstGrant != 0 && now().Sub(d.firstGrant) > absentAfter
	silent := (told || !uncounted) && d.view == nil && now().Sub(d.answered) > absentAfter
	d.gone = d.gone || d.off || silent
	if d.found.standing.Absent = d.gone; d.found.standing.Absent || d.found.life == 0 {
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

// hear takes in how a search or a read has ended. An error says no more of a limit than silence does.
func (d *driver) hear(err error) {
	if err == nil {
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
	d.looked = began
	var err error
	d.view, err = d.shape.read(ctx, d.timeout())
	if d.hear(err); err != nil {
		if bmc.IsMissing(err) && !d.off { // Some BMCs hide the limits of a node that is off.
			d.survey.due = min(d.survey.due, began.Add(d.Sheet.Sample))
		}
		if !errors.Is(err, bmc.ErrSilent) && !d.off {
			d.doubtShape()
		}
		return
	}
	d.doubts = d.doubts.afterRead(began, func(setting power.Watts) bool { return d.shape.shows(d.view, setting) })
	if draw, _ := d.shape.measured(d.view); draw < d.shape.Min/8 { // It may have been switched off.
		d.survey.due = min(d.survey.due, began.Add(2*d.Sheet.Sample))
	}
}
