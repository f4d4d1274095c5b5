package overview

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// readingLife is the age at which readings no longer describe the present.
// Managers send them once a second.
const readingLife = 2500 * time.Millisecond

// Detail describes the cluster down to its nodes.
type Detail struct {
	*Summary
	Age          time.Duration // of the oldest readings, at Time
	JobsRevision uint64        // the jobs are those of this revision

	members []member        // by enclave
	sent    []root.Readings // by enclave

	// Finish sets these.
	layout
	all       group
	inEnclave []group
	inJob     map[*state.Job]group

	newJobs map[*member]nodeJobs // set by With
}

type member struct {
	name, target string
	nodeJobs     // at the capture; see jobsOf
	floor        power.Watts
	reserved     power.Watts         // the highest floor that its device may have
	limits       datasheet.Range     // what both of the next two allow
	registered   *datasheet.Sheet    // never changed
	reported     *datasheet.Hardware // never changed; nil until its agent has been heard
	enclave      int32
	floorPending bool
	moving       bool
	wire.Reading
}

// Inspect asks managers for readings, and reports whether all that answer have
// sent fresh ones.
func Inspect(now clock.Time, r *root.Root) bool {
	r.Inspect(now)
	return !slices.ContainsFunc(r.View(now).Enclaves, func(e root.EnclaveView) bool {
		return e.Answering && fresh(now, r.Readings(e.Name)).Nodes == nil
	})
}

func fresh(now clock.Time, readings root.Readings) root.Readings {
	if now.Sub(readings.At) > readingLife {
		return root.Readings{}
	}
	return readings
}

// NewDetail makes room for that many nodes, which is most of a capture's cost.
func NewDetail(nodes int) *Detail { return &Detail{members: make([]member, nodes)[:0]} }

// Capture costs a step for each node. Call Finish afterwards.
func (d *Detail) Capture(now clock.Time, r *root.Root) {
	d.Summary = CaptureSummary(now, r)
	d.JobsRevision = d.Revision
	for i, e := range r.State().Enclaves {
		readings := fresh(now, r.Readings(e.Name))
		if d.sent = append(d.sent, readings); readings.Nodes != nil {
			d.Age = max(d.Age, now.Sub(readings.At))
		}
		for _, n := range e.Members {
			d.members = append(d.members, member{
				name: n.Name, target: n.Target, nodeJobs: jobsOfNode(n), floor: n.Floor, reserved: n.Reserved, enclave: int32(i),
				limits: n.Range(), registered: n.Sheet, reported: n.Hardware,
				floorPending: n.FloorSince != 0, moving: n.Leaving != 0,
			})
		}
	}
}

// Complete reports whether there are readings from every enclave.
func (d *Detail) Complete() bool {
	for i, e := range d.enclaves {
		if e.nodes > 0 && (!e.Answering || d.sent[i].Nodes == nil) {
			return false
		}
	}
	return true
}

func (m *member) state() string {
	switch {
	case !m.Answering:
		return api.NodeSilent
	case m.Departing:
		return api.NodeDeparting
	case m.Throttled:
		return api.NodeThrottled
	}
	return api.NodeOK
}

// draw returns nil if no sensor has been read.
func (m *member) draw() *int64 {
	if !m.Answering {
		return nil
	}
	return (*int64)(&m.Draw)
}

func priorityOf(j *state.Job) power.Priority {
	if j == nil {
		return power.Normal
	}
	return j.Priority
}

// group is some of the nodes.
type group []*member

func (g group) names() []string {
	names := make([]string, len(g))
	for i, m := range g {
		names[i] = m.name
	}
	return names
}

func (g group) hostlist() string { return hostlist.Compress(g.names()) }

// usage counts a job's node as throttled if nothing is known of its want: it is
// held at its floor, and the job should not look well.
func (d *Detail) usage(g group) api.Usage {
	var totals wire.Totals
	for _, m := range g {
		reading := m.Reading
		if !m.Answering && m.Want == 0 {
			reading.Throttled = d.jobOf(m) != nil
		}
		totals.Add(reading)
	}
	return usageOf(len(g), totals)
}

// Enclaves lists the enclaves by name.
func (d *Detail) Enclaves() []api.Enclave {
	enclaves := make([]api.Enclave, len(d.enclaves))
	for i, e := range d.enclaves {
		enclaves[i] = api.Enclave{
			Name: e.Name, Members: d.byEnclave[e.Name].hostlist(), Manager: int(e.manager), Usage: e.usage(), OfferW: int64(e.offer), HeldW: int64(e.held),
		}
		for _, m := range d.inEnclave[i] {
			enclaves[i].FloorsW += int64(m.floor)
		}
	}
	return enclaves
}

// Readings lists every node's reading.
func (d *Detail) Readings() api.Readings {
	readings := api.Readings{Time: d.Time, Enclaves: make([]api.EnclaveReadings, len(d.enclaves))}
	for _, m := range d.all {
		readings.MinW = min(cmp.Or(readings.MinW, int64(m.limits.Min)), int64(m.limits.Min))
		readings.MaxW = max(readings.MaxW, int64(m.limits.Max))
	}
	for i, e := range d.enclaves {
		listed := d.byEnclave[e.Name]
		r := api.EnclaveReadings{Name: e.Name, Members: listed.hostlist(), SettingW: make([]int64, e.nodes), DrawW: make([]*int64, e.nodes)}
		states := make([]byte, e.nodes)
		for k, place := range listed.order() {
			m := d.inEnclave[i][place]
			states[k], r.SettingW[k], r.DrawW[k] = m.state()[0], int64(m.Setting), m.draw()
		}
		r.States = string(states)
		readings.Enclaves[i] = r
	}
	return readings
}

// Floors groups the nodes by floor, the lowest first.
func (d *Detail) Floors() []api.Floor {
	floors, groups := []api.Floor{}, groupBy(d.all, func(m *member) power.Watts { return m.floor })
	for _, floor := range slices.Sorted(maps.Keys(groups)) {
		members := groups[floor]
		waiting := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return !m.floorPending })
		floors = append(floors, api.Floor{FloorW: int64(floor), Count: len(members), Nodes: members.hostlist(), WaitingFor: waiting.hostlist()})
	}
	return floors
}

// Nodes describes the named nodes, or all by name if none is named. A state that
// is not empty leaves out the others. If a name is not registered, it returns that.
func (d *Detail) Nodes(names []string, state string) (nodes []api.Node, unknown string) {
	members, unknown := d.named(names)
	if unknown != "" {
		return nil, unknown
	}
	if len(names) == 0 {
		members = slices.Clone(d.all)
	}
	members = slices.DeleteFunc(members, func(m *member) bool { return state != "" && m.state() != state })
	if len(names) == 0 {
		slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.name, b.name) })
	}
	nodes = make([]api.Node, len(members))
	described := hardwareCache{}
	for i, m := range members {
		nodes[i] = api.Node{
			Name: m.name, Enclave: d.enclaves[m.enclave].Name, State: m.state(),
			FloorW: int64(m.floor), SettingW: int64(m.Setting), DrawW: m.draw(), Hardware: described.of(*m.registered),
		}
		if m.Want != 0 {
			nodes[i].WantW = (*int64)(&m.Want)
		}
		if m.reported != nil && m.reported.Sheet != *m.registered {
			nodes[i].Reported = new(described.of(m.reported.Sheet))
		}
		if m.moving {
			nodes[i].MovingTo = cmp.Or(m.target, "(removal)")
		}
		if j := d.jobOf(m); j != nil {
			nodes[i].Job = j.Name
		}
	}
	return nodes, ""
}

// hardwareCache writes each data sheet out once, since many nodes share few.
type hardwareCache map[datasheet.Sheet]api.Hardware

func (c hardwareCache) of(sheet datasheet.Sheet) api.Hardware {
	described, found := c[sheet]
	if !found {
		described = api.Hardware{MinW: int64(sheet.Min), MaxW: int64(sheet.Max), Device: datasheet.Spec(sheet.Device).String()}
		c[sheet] = described
	}
	return described
}
