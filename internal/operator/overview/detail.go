package overview

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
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
	copied  []copied        // by enclave
	sent    []root.Readings // by enclave
	off     []member

	circuitCopies []circuit // by name

	// Finish sets these.
	layout
	all       group
	inEnclave []group
	outside   map[string]*member // the names that are in no enclave
	inJob     map[*state.Job]group
	tree      func() *tree // built when first needed

	newJobs map[*member]nodeJobs // set by With
	onlyOf  string               // if set, the user who may learn nothing of others' jobs
}

type member struct {
	name, target   string
	nodeJobs       // at the capture; see jobsOf
	floor          power.Watts
	reserved       power.Watts         // the highest floor that its device may have
	highest        power.Watts         // that its device may be set to
	limits         datasheet.Range     // what both of the next two allow
	registered     *datasheet.Sheet    // never changed
	reported       *datasheet.Hardware // never changed; nil until its agent has been heard
	circuit        *state.Circuit      // the innermost, or nil; only its name is read
	hold           datasheet.Hold
	enclave        int32
	floorPending   bool
	moving         bool
	goingOff       bool
	testing        bool // as in state.Node
	passed, partly bool // likewise
	addr           netip.AddrPort
	version        string        // of its agent
	outsider       *outsider     // nil for a member of an enclave
	strays         []state.Stray // the machines under its name that get no lease
	wire.Reading
}

// Inspect asks managers for readings, and reports whether all that answer have
// sent fresh ones since a time.
func Inspect(now clock.Time, r *root.Root, since clock.Time) bool {
	r.Inspect(now)
	return !slices.ContainsFunc(r.View(now).Enclaves, func(e root.EnclaveView) bool {
		readings := fresh(now, r.Readings(e.Name))
		return e.Answering && (readings.Nodes == nil || readings.At < since)
	})
}

func fresh(now clock.Time, readings root.Readings) root.Readings {
	if now.Sub(readings.At) > readingLife {
		return root.Readings{}
	}
	return readings
}

// Capture costs a step for each circuit, and each node that Prepare has not copied. Call Finish afterwards.
func (d *Detail) Capture(now clock.Time, r *root.Root) {
	d.Summary, d.off = CaptureSummary(now, r, nil), captureOff(r.State())
	d.JobsRevision = d.Revision
	d.circuitCopies = make([]circuit, len(r.State().Circuits))
	for i, c := range r.State().Circuits {
		d.circuitCopies[i] = captureCircuit(now, r, c, d.view.Level)
	}
	for _, e := range r.State().Enclaves {
		readings := fresh(now, r.Readings(e.Name))
		d.sent = append(d.sent, readings)
		if readings.Nodes != nil {
			d.Age = max(d.Age, now.Sub(readings.At))
		}
	}
	d.copyMembers(r.State(), math.MaxInt)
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

// Settled returns the time since the last election or takeover.
func (d *Detail) Settled() time.Duration { return d.view.Settled }

func (m *member) state() string {
	switch {
	case m.outsider != nil:
		return m.outsider.state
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
	if !m.Answering || m.Impossible() {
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

func (d *Detail) usage(g group) api.Usage {
	return usageOf(len(g), d.boundedTotals(g, d.Stamp.Floors+d.Held))
}

// totals counts a job's node as throttled if nothing is known of its want: it is
// held at its floor, and the job should not look well.
func (d *Detail) totals(g group) (totals wire.Totals) {
	for _, m := range g {
		reading := m.Reading
		if !m.Answering && m.Want == 0 {
			reading.Throttled = d.jobOf(m) != nil
		}
		totals.Add(reading)
	}
	return totals
}

// Enclaves lists the enclaves by name.
func (d *Detail) Enclaves() []api.Enclave {
	enclaves := d.EnclaveTotals()
	for i, e := range d.enclaves {
		enclaves[i].Members = d.byEnclave[e.Name].hostlist()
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
		var quarantined group
		for k, place := range listed.order() {
			m := d.inEnclave[i][place]
			states[k], r.SettingW[k], r.DrawW[k] = m.state()[0], int64(m.Setting), m.draw()
			if d.doubtOf(m) == api.DeviceQuarantined {
				quarantined = append(quarantined, m)
			}
		}
		r.States, r.Quarantined = string(states), quarantined.hostlist()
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
