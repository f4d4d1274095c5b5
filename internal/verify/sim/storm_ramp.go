package sim

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// FirstRampSeed and the seeds after it check a ramp in both directions. Harmless changes and faults must cost
// no watts, and watts that the machine has stopped drawing must come back no faster than the rate.
const FirstRampSeed = 2_000_000_000_000

const (
	// A seed's ramp is so slow that nothing which is lost comes back by itself.
	seedRamp power.Rate = 600
	// The nodes of a ramp's seed are two groups of rampGroup, of which the first is a rack.
	rampGroup = 4
	// beyondDraw is more than all those nodes can draw.
	beyondDraw = 3 * rampGroup * highest
)

func drawRampLayout(w *world) layout {
	l := tinyLayout("n", 3, 3, 2, rampGroup, pick(w, beyondDraw, 2*rampGroup*w.watts(1900, 2400)))
	l.genesis.Device, _ = datasheet.Named(pick(w, "ideal", "inband", "bmc"))
	l.sheets = slices.Repeat([]datasheet.Sheet{{Range: usualRange, Device: l.genesis.Device}}, len(l.nodes))
	return l
}

// rampStory is what one such seed has chosen.
type rampStory struct {
	*storm
	rack, others []*node
	ceiling      power.Watts // the cap that it began with
	band         power.Watts

	settings [rampGroup]power.Watts // the rack's, when followLifts last looked
	lifted   power.Watts            // by how much floors have risen above those
}

// FirstBandSeed and the ramp seeds after it give the ramp a band.
const FirstBandSeed = FirstRampSeed + 500_000_000_000

// FirstRestlessSeed and the ramp seeds up to FirstBandSeed keep watts in transit while the draw falls.
const FirstRestlessSeed = FirstRampSeed + 200_000_000_000

func (s *storm) runUnderRamp(seed uint64) {
	r, banded := &rampStory{storm: s, ceiling: s.genesis.Cap}, seed >= FirstBandSeed
	if banded {
		r.band = s.watts(1000, 5000)
	}
	for i, number := range s.rng.Perm(2 * rampGroup) {
		n := s.world.nodes[number]
		if i < rampGroup {
			r.rack = append(r.rack, n)
			s.setDemand(n, pick(s.world, highest, 2500))
		} else {
			r.others = append(r.others, n)
			s.setDemand(n, pick(s.world, lowest+50, 2500, highest))
		}
	}
	s.startAll()
	s.demandOrder()
	s.ask(state.Request{Kind: state.AddCircuit, Name: "rack", Nodes: namesOf(r.rack), Watts: beyondDraw})
	s.ask(floorsOf(r.others, pick(s.world, lowest, lowest+600)))
	s.run(12 * time.Second)
	s.ask(state.Request{Kind: state.SetRamp, Ramp: seedRamp, Band: r.band})
	s.run(3 * time.Second)
	stories := []func(){r.demandNoLoss, r.demandNoJump}
	if banded {
		stories = append(stories, r.demandFreeSwings)
	} else if seed >= FirstRestlessSeed {
		stories = []func(){r.demandNoHiddenFall}
	}
	pick(s.world, stories...)()
}

func namesOf(nodes []*node) string {
	var names []string
	for _, n := range nodes {
		names = append(names, n.name)
	}
	return hostlist.Compress(names)
}

func floorsOf(nodes []*node, floor power.Watts) state.Request {
	return state.Request{Kind: state.SetFloor, Nodes: namesOf(nodes), Watts: floor}
}

// drawOver lets time pass, and returns the highest draw of the whole machine in it.
func (r *rampStory) drawOver(d time.Duration) (highest power.Watts) {
	r.await(d, func() bool {
		var draw power.Watts
		for _, n := range slices.Concat(r.rack, r.others) {
			draw += n.draw()
		}
		highest = max(highest, draw)
		return false
	})
	return highest
}

// rampSlack is by how much the draw may differ from the ramp, for the nodes' margins and the ramp's lead.
const rampSlack power.Watts = 500

// demandNoLoss has harmless changes meet each other, and perhaps a failure that costs no lease.
func (r *rampStory) demandNoLoss() {
	before := r.drawOver(time.Second)
	r.keepBusy()
	for range 1 + r.rng.IntN(3) {
		r.soon(r.span(0, 2*time.Second), pick(r.world, r.moveSome, r.splitOrMerge, r.lowerFloors, r.raiseFloors, r.rewire, r.startIdleJob))
	}
	if r.chance(0.6) {
		r.soon(r.span(0, 3*time.Second), func() { pick(r.world, singleFailures...).strike(r.storm, r.anyNode()) })
	}
	lapsed := r.await(16*time.Second, func() bool {
		r.followLifts()
		return slices.ContainsFunc(r.world.nodes, (*node).lapsed)
	})
	after := r.drawOver(4 * time.Second)
	if !lapsed && after < before-rampSlack {
		r.fail("ramp", "harmless changes took the draw from %d W to %d W: %s", before, after, r.potentials())
	}
	if after > before+r.lifted+r.band+seedRamp.Over(20)+rampSlack {
		r.fail("ramp", "harmless changes raised the draw from %d W to %d W: %s", before, after, r.potentials())
	}
}

// followLifts is for a high job that has taken the rack's watts. A raised floor can then pass its node's setting, and floors are not ramped.
func (r *rampStory) followLifts() {
	outranked := slices.ContainsFunc(r.requests, func(q *request) bool { return q.Priority == power.High })
	for i, n := range r.rack {
		if outranked && r.settings[i] != 0 {
			r.lifted += max(n.setting.Floor-r.settings[i], 0)
		}
		r.settings[i] = n.setting.At(n.now())
	}
}

// demandNoJump takes the draw down, and then lifts the cause.
func (r *rampStory) demandNoJump() {
	r.keepBusy()
	lift := pick(r.world, r.lowerTheCap, r.holdRack, r.narrowRack, r.raiseIdleFloors, r.idleRack, r.stopManagers, r.stopRoots, r.cutRackOff)()
	low := r.drawOver(10 * time.Millisecond)
	lift()
	if r.chance(0.3) {
		r.soon(r.span(0, 2*time.Second), func() { r.takeDown(pick(r.world, r.leader().self(), r.managerFor(r.anyNode())), time.Second) })
	}
	r.demandRampFrom(low)
}

func (r *rampStory) demandRampFrom(low power.Watts) {
	for seconds := int64(1); seconds <= 10; seconds++ {
		if draw := r.drawOver(time.Second); draw > low+r.band+seedRamp.Over(seconds)+rampSlack {
			r.fail("ramp", "in %d s the draw rose from %d W to %d W: %s", seconds, low, draw, r.potentials())
		}
	}
}

// demandNoHiddenFall is demandNoJump while watts seem to be in transit all the time.
func (r *rampStory) demandNoHiddenFall() {
	gap := r.span(time.Second, 2*time.Second) + 3*r.genesis.Device.Settle + 3*r.genesis.Device.Write
	pick(r.world, r.keepRegrouping, r.keepChangingFloors, r.hangLeavers)(gap)
	r.run(gap)
	lift := pick(r.world, r.lowerTheCap, r.holdRack, r.narrowRack, r.idleRack)()
	low := r.drawOver(2 * gap)
	lift()
	r.demandRampFrom(low)
}

// alternate makes two requests in turn for the rest of the run.
func (r *rampStory) alternate(gap time.Duration, requests ...state.Request) {
	for turn := range int(time.Minute / gap) {
		r.soon(time.Duration(turn)*gap, func() { r.ask(requests[turn%2]) })
	}
}

func (r *rampStory) keepRegrouping(gap time.Duration) {
	r.alternate(gap, state.Request{Kind: state.SplitEnclave, Name: "e001", To: "e003"},
		state.Request{Kind: state.MergeEnclaves, Names: []string{"e003"}, To: "e001"})
}

// keepChangingFloors changes those of idle nodes, so that no floor lifts the draw.
func (r *rampStory) keepChangingFloors(gap time.Duration) {
	for _, n := range r.others {
		r.setDemand(n, lowest)
	}
	r.alternate(gap, floorsOf(r.others, lowest+300), floorsOf(r.others, lowest))
}

// hangLeavers has nodes keep their settings and hang, so that their move or removal never ends.
func (r *rampStory) hangLeavers(time.Duration) {
	hung := r.others[:2]
	r.holding = true
	r.ask(state.Request{Kind: state.SetHardware, Nodes: namesOf(hung), Hold: datasheet.KeepSetting.Spec()})
	r.run(5 * time.Second)
	for _, n := range hung {
		n.self().pause()
	}
	r.run(r.span(0, 4*time.Second))
	r.ask(state.Request{Kind: state.MoveNodes, Nodes: namesOf(hung), To: pick(r.world, "e001", "e002")})
	r.ask(state.Request{Kind: pick(r.world, state.RemoveNodes, state.RevokeKeys), Nodes: namesOf(hung)})
}

// demandFreeSwings dips the rack again and again by most of the band, perhaps during a failure that costs no lease.
func (r *rampStory) demandFreeSwings() {
	before := r.drawOver(time.Second)
	if r.chance(0.5) {
		r.soon(r.span(0, 6*time.Second), func() { pick(r.world, singleFailures...).strike(r.storm, r.anyNode()) })
	}
	dip := r.span(time.Second/2, 2*time.Second)
	for _, n := range r.rack {
		high, low := n.demand(), max(n.draw()-r.band*3/4/rampGroup, lowest)
		for at := time.Duration(0); at < 7*dip; at += 3 * dip {
			r.soon(at, func() { r.setDemand(n, low) })
			r.soon(at+dip, func() { r.setDemand(n, high) })
		}
	}
	lapsed := r.await(7*dip+reuseLimit, func() bool { return slices.ContainsFunc(r.world.nodes, (*node).lapsed) })
	if after := r.drawOver(4 * time.Second); !lapsed && after < before-rampSlack {
		r.fail("ramp", "swings within the band took the draw from %d W to %d W: %s", before, after, r.potentials())
	}
}

// keepBusy may start a chore that is repeated for the rest of the run, and changes next to nothing.
func (r *rampStory) keepBusy() {
	meter := func(turn power.Watts) state.Request { return loadOf(turn, 60, turn) }
	floor := func(turn power.Watts) state.Request { return floorsOf(r.rack[:1], lowest+turn) }
	if r.chance(0.5) {
		return
	}
	chore := pick(r.world, meter, floor)
	for turn := range 30 {
		r.soon(time.Duration(turn)*time.Second, func() { r.ask(chore(power.Watts(turn + 1))) })
	}
}

func (r *rampStory) moveSome() {
	r.ask(state.Request{Kind: state.MoveNodes, Nodes: r.group(r.anyNode()), To: pick(r.world, "e001", "e002")})
}

func (r *rampStory) splitOrMerge() {
	r.ask(pick(r.world,
		state.Request{Kind: state.SplitEnclave, Name: "e001", To: "e003"},
		state.Request{Kind: state.MergeEnclaves, Names: []string{"e001"}, To: "e002"}))
}

func (r *rampStory) lowerFloors() { r.ask(floorsOf(r.others, lowest)) }

// raiseFloors keeps the floors under the settings.
func (r *rampStory) raiseFloors() { r.ask(floorsOf(r.rack[1:], lowest+400)) }

func (r *rampStory) rewire() {
	r.ask(pick(r.world,
		state.Request{Kind: state.RemoveCircuit, Name: "rack"},
		state.Request{Kind: state.AddCircuit, Name: "row", Nodes: r.genesis.Nodes, Watts: 2*rampGroup*highest - 1}))
}

func (r *rampStory) startIdleJob() {
	name := fmt.Sprint("job", len(r.requests))
	r.ask(state.Request{Kind: state.StartJob, Name: name, Nodes: namesOf(r.others), Priority: pick(r.world, power.High, power.Normal)})
}

// holdBy makes a request that takes the draw down, waits for that, and returns what undoes it.
func (r *rampStory) holdBy(hold, release state.Request) (lift func()) {
	r.ask(hold)
	r.run(r.span(8*time.Second, 10*time.Second))
	return func() { r.ask(release) }
}

func (r *rampStory) lowerTheCap() (lift func()) {
	return r.holdBy(state.Request{Kind: state.SetCap, Watts: r.log.state.Floors() + 500}, state.Request{Kind: state.SetCap, Watts: beyondDraw})
}

func (r *rampStory) holdRack() (lift func()) {
	return r.holdBy(state.Request{Kind: state.SetLimit, Name: "rack", Watts: rampGroup * (lowest + 100)}, state.Request{Kind: state.SetLimit, Name: "rack", Watts: beyondDraw})
}

func (r *rampStory) narrowRack() (lift func()) {
	hold := state.Request{Kind: state.SetHardware, Nodes: namesOf(r.rack), Max: lowest + 200}
	release := hold
	release.Max = highest
	return r.holdBy(hold, release)
}

func (r *rampStory) raiseIdleFloors() (lift func()) {
	for _, n := range r.others {
		r.setDemand(n, lowest)
	}
	return r.holdBy(floorsOf(r.others, min(r.ceiling/rampGroup-lowest-100, highest)), floorsOf(r.others, lowest))
}

func (r *rampStory) idleRack() (lift func()) {
	demand := func(watts power.Watts) {
		for _, n := range r.rack {
			r.setDemand(n, watts)
		}
	}
	demand(lowest)
	r.run(r.span(6*time.Second, 10*time.Second))
	return func() { demand(highest) }
}

// outlast waits until some nodes have been at their floors for a while, and may end in any stage of reclaiming their watts.
func (r *rampStory) outlast(fallen []*node, ends ...func()) (lift func()) {
	r.await(forGood, func() bool {
		return !slices.ContainsFunc(fallen, func(n *node) bool { return n.bound() > n.setting.Floor })
	})
	r.run(r.span(0, 4*time.Second))
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func (r *rampStory) stopAll(processes []*process) (lift func()) {
	var ends []func()
	stop := pick(r.world, (*process).down, (*process).pause)
	for _, p := range processes {
		ends = append(ends, stop(p))
	}
	return r.outlast(slices.Concat(r.rack, r.others), ends...)
}

func (r *rampStory) stopManagers() (lift func()) { return r.stopAll(processesOf(r.managers)) }
func (r *rampStory) stopRoots() (lift func())    { return r.stopAll(processesOf(r.roots)) }

func (r *rampStory) cutRackOff() (lift func()) {
	return r.outlast(r.rack, r.impose(&rule{match: r.between(processesOf(r.rack), nil, false), loss: 1}))
}
