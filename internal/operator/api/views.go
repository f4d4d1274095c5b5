package api

import (
	"fmt"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Cap tells the cap that was asked for apart from the one that is enforced.
type Cap struct {
	CapW      int64  `json:"cap_w" doc:"As last saved; 0 after a recovery that named none"`
	EnforcedW int64  `json:"enforced_w" doc:"The lowest ceiling that is known to hold, and at least ceiling_w. It follows a lowering once the sensors have confirmed that"`
	FeedW     int64  `json:"feed_w" doc:"What the building delivers, and so the highest cap"`
	LowestW   int64  `json:"lowest_w" doc:"The lowest cap that the floors and the other loads fit"`
	Revision  uint64 `json:"revision" doc:"Of the last change by an operator; pass it as if_revision"`

	Standing Standing `json:"standing" enum:"enforced,over,disobeyed,probation,recovering,unconfirmed,watched" doc:"Whether ceiling_w is enforced, or else why not"`

	CeilingW     int64  `json:"ceiling_w" doc:"What the machine is held under: the lowest of the cap and the limits in effect, less loads_w"`
	BindingLimit string `json:"binding_limit,omitempty" doc:"The limit that is lowest, if it is under the cap"`
	LoadsW       int64  `json:"loads_w,omitempty" doc:"What other loads take"`
	FallingToW   int64  `json:"falling_to_w,omitempty" doc:"The lower cap that a ramp is on its way to"`

	Approaching bool `json:"approaching,omitempty" doc:"The ceiling is falling ahead of a limit's start, or on a ramp of the cap, so the nodes are not yet due to be under it"`

	CapRampAtW     int64 `json:"cap_ramp_at_w,omitempty" doc:"Where the cap has got to, while it is on a ramp. cap_w is then the ramp's higher end"`
	CapRampWPerMin int64 `json:"cap_ramp_w_per_min,omitempty" doc:"The rate of that ramp"`

	Overdrawn int `json:"overdrawn,omitempty" doc:"Machines that draw more than they were granted. enforced_w counts them at their highest settings"`

	Watching Watching `json:"watching,omitzero" doc:"Left out unless some of its nodes are or were only watched"`

	Recovering bool  `json:"recovering,omitempty" doc:"The roots are listening for machines that they may have lost, so enforced_w may leave some out"`
	FormerW    int64 `json:"former_w,omitempty" doc:"While cap_w is 0, the last cap known before the recovery"`
}

// Usage sums the readings of some nodes. Each power includes their floors. A node
// that does not answer counts with the most that it may draw, never as zero.
type Usage struct {
	Nodes     int   `json:"nodes"`
	Answering int   `json:"answering" doc:"Nodes that their manager hears"`
	Throttled int   `json:"throttled" doc:"Nodes that are believed to want more. Sensors can miss short peaks, so others may be throttled too"`
	SettingW  int64 `json:"setting_w"`
	DrawW     int64 `json:"draw_w" doc:"What the sensors say, plus unmeasured_w"`
	WantW     int64 `json:"want_w"`

	UnmeasuredW int64 `json:"unmeasured_w" doc:"The settings of the nodes that do not answer. They may draw less"`
	Departing   int   `json:"departing" doc:"Nodes whose devices do not follow their grants"`
}

// Status describes the whole cluster.
type Status struct {
	Time time.Time `json:"time" doc:"When the readings were taken"`
	Cap
	Schedule
	Usage
	FloorsW     int64     `json:"floors_w" doc:"Reserved for floors"`
	HeldW       int64     `json:"held_w" doc:"The most that the enclaves may have above their floors"`
	SilentHeldW int64     `json:"silent_held_w" doc:"The part of held_w that is reserved for silent nodes, by their reclaim_after"`
	MinW        int64     `json:"min_w" doc:"The lowest setting of a node that is added with none"`
	MaxW        int64     `json:"max_w" doc:"The highest setting of a node that is added with none"`
	Simulated   Simulated `json:"simulated,omitzero" doc:"Left out if no node is. Their watts are in every sum, and are not real"`
	Enclaves    int       `json:"enclaves"`
	Off         int       `json:"off" doc:"Nodes that are said to be powered down. They are not counted in nodes"`
	Jobs        int       `json:"jobs"`
	Circuits    int       `json:"circuits"`
	Binding     int       `json:"binding" doc:"Circuits whose own limits hold nodes back"`
	IsSite      bool      `json:"is_site,omitempty" doc:"It has halls. Its floors are their bases, and its enclaves the halls themselves"`
	Halls       []Hall    `json:"halls,omitempty"`
	Site        *Site     `json:"site,omitempty" doc:"Set if the cluster is a hall"`
	Roots       []Root    `json:"roots"`
	Managers    []Manager `json:"managers"`
	Agents      []Agents  `json:"agents" doc:"The commonest versions first, and at most 20"`
	Pending     []Pending `json:"pending" doc:"Changes that are saved but not yet enforced"`
	Warnings    []Warning `json:"warnings" doc:"The gravest first"`
}

// Manager is a manager that the leader hears.
type Manager struct {
	ID       int    `json:"id"`
	Enclaves int    `json:"enclaves"`
	Address  string `json:"address"`
	Version  string `json:"version,omitempty"`
}

// Agents counts the nodes whose agents last announced one version. Nodes that are off are left out.
type Agents struct {
	Version string `json:"version"`
	Nodes   int    `json:"nodes"`
}

// Pending is a change that is saved but not yet enforced.
type Pending struct {
	Entry
	WaitingFor string `json:"waiting_for" doc:"The nodes that it waits for"`
	Circuits   string `json:"circuits,omitempty" doc:"Those whose new limits are not yet enforced"`
}

// Sample is one point of the recent past.
type Sample struct {
	UnixMS    int64 `json:"unix_ms"`
	CapW      int64 `json:"cap_w" doc:"On a ramp, where the cap had got to"`
	CeilingW  int64 `json:"ceiling_w"`
	EnforcedW int64 `json:"enforced_w"`
	SettingW  int64 `json:"setting_w"`
	DrawW     int64 `json:"draw_w"`
	WantW     int64 `json:"want_w"`

	UnmeasuredW int64 `json:"unmeasured_w" doc:"The part of draw_w that no sensor has read"`

	Nodes     int `json:"nodes"`
	Answering int `json:"answering"`
}

// Enclave describes one enclave.
type Enclave struct {
	Name    string `json:"name"`
	Members string `json:"members"`
	Manager int    `json:"manager" doc:"0 while none serves it"`
	Usage
	FloorsW int64 `json:"floors_w"`
	OfferW  int64 `json:"offer_w" doc:"Above the floors"`
	HeldW   int64 `json:"held_w" doc:"Above the floors"`
}

// Floor is a set of nodes that have one floor.
type Floor struct {
	FloorW     int64  `json:"floor_w"`
	Count      int    `json:"count"`
	Nodes      string `json:"nodes"`
	WaitingFor string `json:"waiting_for,omitempty" doc:"Those on which it is not yet enforced"`
}

// The states of a node.
const (
	NodeOK        = "ok"
	NodeThrottled = "throttled"
	NodeDeparting = "departing" // its device does not follow its grants
	NodeSilent    = "silent"    // its manager does not hear it, or it has no manager
	NodeOff       = "off"       // an operator has said that it is powered down
	NodeRemoved   = "removed"   // but not off, so its floor is still reserved
	NodeUnknown   = "unknown"   // not registered, but its agent has been heard
)

// The states of a node's key, if it is not in use.
const (
	KeyRevoked = "revoked"
	KeyUnused  = "unused" // a new one was handed out
)

// MovingOff is the MovingTo of a node that is said to be off, and has not yet left its enclave.
const MovingOff = "(off)"

// Node describes one node.
type Node struct {
	Name          string   `json:"name"`
	Enclave       string   `json:"enclave" doc:"For a node that is off, the one that it returns to; empty if it is not registered"`
	MovingTo      string   `json:"moving_to,omitempty"`
	Job           string   `json:"job,omitempty"`
	Circuit       string   `json:"circuit,omitempty" doc:"The smallest that contains it"`
	OuterCircuits []string `json:"outer_circuits,omitempty" doc:"Those around that one, from the inside out"`
	State         string   `json:"state" enum:"ok,throttled,departing,silent,off,removed,unknown"`
	FloorW        int64    `json:"floor_w"`
	SettingW      int64    `json:"setting_w" doc:"As granted. For a silent node, the most that it may have"`
	DrawW         *int64   `json:"draw_w" doc:"What its sensor says; null if it does not answer"`
	WantW         *int64   `json:"want_w" doc:"As last known; null if it is not"`
	Hardware
	Reported *Hardware `json:"reported,omitempty" doc:"What its agent says, if that is not what is registered"`
	Address  string    `json:"address,omitempty" doc:"Of the agent that is served"`
	Version  string    `json:"version,omitempty" doc:"Of that agent, as it last announced"`
	Doubt    string    `json:"doubt,omitempty" enum:"quarantined,testing" doc:"Set while a device under this name is in quarantine, or else while an operator's test of it waits for a load"`

	Tested       bool `json:"tested,omitempty" doc:"Its device has passed its last test, wholly or partly, and has not been caught since"`
	PartlyTested bool `json:"partly_tested,omitempty" doc:"Its last test ended while one of its parts was idle, so that part may still ignore its limit"`

	Key      string    `json:"key,omitempty" enum:"revoked,unused" doc:"Set if its key has ended, and no agent has been heard with a new one"`
	Unserved []Machine `json:"unserved,omitempty" doc:"Machines under this name that get no lease"`

	Simulated bool `json:"simulated,omitempty" doc:"Its agent drives a simulated device, so its watts are not real"`
}

// Machine is one that may be running, and gets no lease.
type Machine struct {
	Address   string `json:"address,omitempty" doc:"Of its agent, if that has been heard"`
	ReservedW int64  `json:"reserved_w"`
}

// Hardware is a node's range of settings and its device.
type Hardware struct {
	MinW   int64  `json:"min_w"`
	MaxW   int64  `json:"max_w"`
	Device string `json:"device" doc:"A name such as inband, or fields such as write=20ms,settle=100ms"`

	ReclaimAfter string `json:"reclaim_after,omitempty" doc:"A time, or never. Left out if it is 0s"`
	WhenCutOff   string `json:"when_cut_off,omitempty" enum:"floor,keep" doc:"Left out with reclaim_after"`
	Mode         string `json:"mode,omitempty" enum:"watch,enforce" doc:"Left out for a simulated device"`
}

// Describe puts it into words.
func (h Hardware) Describe() string {
	words := fmt.Sprintf("%v-%v %s", power.Watts(h.MinW), power.Watts(h.MaxW), h.Device)
	if h.Mode != "" {
		words += " (mode: " + h.Mode + ")"
	}
	if hold, _ := (datasheet.HoldSpec{ReclaimAfter: h.ReclaimAfter, WhenCutOff: h.WhenCutOff}).Amend(0); hold != 0 {
		words += fmt.Sprintf(" (%v)", hold)
	}
	return words
}

// Readings holds every node's reading, compactly.
type Readings struct {
	Time     time.Time         `json:"time"`
	MinW     int64             `json:"min_w" doc:"The lowest setting of any node"`
	MaxW     int64             `json:"max_w" doc:"The highest setting of any node"`
	Enclaves []EnclaveReadings `json:"enclaves"`
}

// EnclaveReadings has one item in each list for each member, in the order in
// which Members expands.
type EnclaveReadings struct {
	Name     string   `json:"name"`
	Members  string   `json:"members"`
	States   string   `json:"states" doc:"A letter a node: o for ok, t for throttled, d for departing, s for silent"`
	SettingW []int64  `json:"setting_w"`
	DrawW    []*int64 `json:"draw_w" doc:"null for a silent node"`

	Quarantined string `json:"quarantined,omitempty" doc:"A hostlist of the members with a device in quarantine"`
}

// Job describes an announced job.
type Job struct {
	ID       string    `json:"id"`
	Name     string    `json:"name,omitempty"`
	Priority string    `json:"priority" enum:"high,normal,low"`
	Pinned   bool      `json:"pinned,omitempty" doc:"An operator chose the priority"`
	Members  string    `json:"members"`
	Started  time.Time `json:"started"`
	JobOwner
	JobRange
	Usage

	RangePinned bool    `json:"range_pinned,omitempty" doc:"An operator chose the range"`
	Shares      []Share `json:"shares,omitempty" doc:"As its scheduler last gave them"`
}

// Jobs lists the announced jobs.
type Jobs struct {
	Revision uint64 `json:"revision" doc:"Pass it as as_of when reconciling"`
	Jobs     []Job  `json:"jobs"`
}

// Why says what limits some nodes now.
type Why struct {
	Subject string `json:"subject" doc:"For a job that was found by its name, its id"`
	Kind    string `json:"kind" enum:"node,job,enclave,circuit,nodes"`
	Members string `json:"members" doc:"The nodes that the subject stands for"`
	Usage
	Limits  []Limit    `json:"limits" doc:"The one that touches most nodes first"`
	Circuit *Circuit   `json:"circuit,omitempty" doc:"Set if the subject is one"`
	Ended   *JobReport `json:"ended,omitempty" doc:"Set if the subject is a job that has ended. It then has no readings, and limits covers its whole run"`
}

// Limit is one thing that holds some nodes back. Its code is stable.
type Limit struct {
	Code  string `json:"code" enum:"none,cap,limit,site,ramp,circuit,floors,hardware,job_max,minimums,under_minimum,catching_up,departing,simulated,probation,testing,silent,held,key,off,unregistered,no_manager,moving,hold_off,stalled,no_lease"`
	Nodes string `json:"nodes"`
	Count int    `json:"count"`
	Text  string `json:"text"`

	Uncertain bool `json:"uncertain,omitempty" doc:"With the code none: no limit is seen, but the sensors cannot rule one out"`

	Limit    string `json:"limit,omitempty" doc:"The named limit that binds, be it on the machine, the tightest of the circuits or the site"`
	Circuits string `json:"circuits,omitempty" doc:"With the code circuit: the names of those that bind, as a hostlist"`

	Advice []Advice `json:"advice,omitempty" doc:"Each would give these nodes more"`
}

// MaxSubject is the most characters that /v1/why takes.
const MaxSubject = 4096
