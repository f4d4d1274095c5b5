package api

import (
	"time"

	"wattlease/internal/base/datasheet"
)

// Change holds what every request for a change may carry.
type Change struct {
	RequestID  string `json:"request_id,omitempty" maxLength:"64" doc:"A change that is repeated with the same id is applied once"`
	Reason     string `json:"reason,omitempty" maxLength:"500" doc:"Kept in the history"`
	IfRevision uint64 `json:"if_revision,omitempty" minimum:"1" doc:"Refuse if anything but tokens, job notices and meters' readings has changed after this revision"`
	DryRun     bool   `json:"dry_run,omitempty" doc:"Check and preview the change, and save nothing"`
}

// Common returns the part that all changes share.
func (c *Change) Common() *Change { return c }

// SetCap changes the machine's cap.
type SetCap struct {
	Change
	CapW        int64 `json:"cap_w"`
	RampWPerMin int64 `json:"ramp_w_per_min,omitempty" minimum:"1" doc:"Go there at this rate, not at once"`
}

// SetFeed says what the building delivers. No cap may be higher.
type SetFeed struct {
	Change
	FeedW int64 `json:"feed_w"`
}

// SetFloor changes the floor of some nodes.
type SetFloor struct {
	Change
	Nodes  string `json:"nodes" example:"n[0001-0064]"`
	FloorW int64  `json:"floor_w"`
}

// Move puts nodes in an enclave. A new name makes one, and an emptied one ends.
type Move struct {
	Change
	Nodes string `json:"nodes"`
	To    string `json:"to" minLength:"1" maxLength:"63"`
}

// HardwareChange gives some of the fields of Hardware.
type HardwareChange struct {
	MinW   int64  `json:"min_w,omitempty" minimum:"1" doc:"The lowest setting"`
	MaxW   int64  `json:"max_w,omitempty" minimum:"1" doc:"The highest setting"`
	Device Device `json:"device,omitempty" maxLength:"200" doc:"ideal, inband, bmc, gpu, redfish, or fields such as write=20ms,settle=100ms"`

	ReclaimAfter ReclaimAfter `json:"reclaim_after,omitempty" maxLength:"40" doc:"For how long after its deadline a silent node's watts stay reserved: a time such as 30s, or never"`
	WhenCutOff   WhenCutOff   `json:"when_cut_off,omitempty" doc:"floor, or keep for a setting that has no deadline"`
	Mode         Mode         `json:"mode,omitempty" doc:"simulate, watch or enforce"`
}

// Device is a device's name or its fields. It decodes only from text that describes one.
type Device string

// UnmarshalText checks the text, and keeps it as it is.
func (d *Device) UnmarshalText(text []byte) error {
	_, err := datasheet.Parse(string(text))
	*d = Device(text)
	return err
}

// ReclaimAfter decodes only from a time or "never".
type ReclaimAfter string

// UnmarshalText checks the text, and keeps it as it is.
func (r *ReclaimAfter) UnmarshalText(text []byte) error {
	_, err := datasheet.HoldSpec{ReclaimAfter: string(text)}.Amend(0)
	*r = ReclaimAfter(text)
	return err
}

// WhenCutOff decodes only from "floor" or "keep".
type WhenCutOff string

// UnmarshalText checks the text, and keeps it as it is.
func (w *WhenCutOff) UnmarshalText(text []byte) error {
	_, err := datasheet.HoldSpec{WhenCutOff: string(text)}.Amend(0)
	*w = WhenCutOff(text)
	return err
}

// SetNodes changes what is registered of some nodes' hardware. What it leaves out stays.
type SetNodes struct {
	Change
	Nodes string `json:"nodes"`
	HardwareChange
}

// NodesOff says that some nodes have been powered down.
type NodesOff struct {
	Change
	Nodes string `json:"nodes" doc:"They may also be removed or unknown ones whose floors are reserved"`
	Spare bool   `json:"spare,omitempty" doc:"Only the machines under these names that get no lease are down; the nodes stay on"`
}

// NodesOn says that some nodes which are off are about to be powered up.
type NodesOn struct {
	Change
	Nodes string `json:"nodes"`
}

// AddNodes registers nodes, each with its lowest setting as its floor. What it does
// not say of their hardware is as the cluster file had it.
type AddNodes struct {
	Change
	Nodes string `json:"nodes"`
	HardwareChange
	To string `json:"to,omitempty" minLength:"1" maxLength:"63" doc:"Their enclave; by default the root chooses"`
}

// RemoveNodes gives up nodes. The floor of one that is not off stays reserved.
type RemoveNodes struct {
	Change
	Nodes string `json:"nodes"`
}

// RevokeKeys ends some nodes' keys. They stay at their floors until they have new ones.
type RevokeKeys struct {
	Change
	Nodes string `json:"nodes" doc:"They may also be removed or unknown ones whose floors are reserved"`
}

// RotateKey ends a node's key, and asks for a new one.
type RotateKey struct {
	Change
	Node string `json:"node" maxLength:"63" pattern:"^[^\\[\\],\\s]+$" patternDescription:"one node's name"`
}

// SplitEnclave moves the second half of an enclave to a new one.
type SplitEnclave struct {
	Change
	Enclave string `json:"enclave" minLength:"1" maxLength:"63"`
	To      string `json:"to" minLength:"1" maxLength:"63"`
}

// MergeEnclaves moves all nodes of some enclaves into another.
type MergeEnclaves struct {
	Change
	Enclaves []string `json:"enclaves" minItems:"1" maxItems:"8"`
	To       string   `json:"to" minLength:"1" maxLength:"63"`
}

// EndEnclave spreads an enclave's nodes over the others.
type EndEnclave struct {
	Change
	Enclave string `json:"enclave" minLength:"1" maxLength:"63"`
}

// ListedCircuit is a circuit as an operator gives it.
type ListedCircuit struct {
	Name   string `json:"name" minLength:"1" maxLength:"63"`
	Nodes  string `json:"nodes" example:"n[0001-0064]"`
	LimitW int64  `json:"limit_w"`
}

// AddCircuit gives some registered nodes a limit of their own.
type AddCircuit struct {
	Change
	ListedCircuit
}

// SetLimit changes a circuit's limit.
type SetLimit struct {
	Change
	Name   string `json:"name" minLength:"1" maxLength:"63"`
	LimitW int64  `json:"limit_w"`
}

// RemoveCircuit ends a circuit. Those inside it stay.
type RemoveCircuit struct {
	Change
	Name string `json:"name" minLength:"1" maxLength:"63"`
}

// ImportCircuits adds circuits, and gives those that exist the listed nodes and limits.
type ImportCircuits struct {
	Change
	Circuits []ListedCircuit `json:"circuits" minItems:"1" maxItems:"10000"`
	Prune    bool            `json:"prune,omitempty" doc:"Remove the circuits that are not listed"`
}

// ConfirmCircuits says that the circuits are as they should be after a recovery.
type ConfirmCircuits struct {
	Change
}

// JobNotice names a running job.
type JobNotice struct {
	ID       string `json:"id" minLength:"1" maxLength:"128"`
	Name     string `json:"name,omitempty" maxLength:"256"`
	Nodes    string `json:"nodes"`
	Priority string `json:"priority,omitempty" enum:"high,normal,low" doc:"normal by default"`
	JobOwner
	JobRange

	Shares []Share `json:"shares,omitempty" maxItems:"1000" doc:"What it holds of its nodes, by which jobs that share one divide its energy. If this is left out, the job keeps those that it has, or takes its nodes whole"`
}

// JobOwner says whose a job is, as its scheduler does.
type JobOwner struct {
	User      string `json:"user,omitempty" maxLength:"64"`
	Account   string `json:"account,omitempty" maxLength:"64"`
	QOS       string `json:"qos,omitempty" maxLength:"64"`
	Partition string `json:"partition,omitempty" maxLength:"64"`
}

// StartJob announces a job. A node that jobs share is served at the highest of their priorities.
type StartJob struct {
	Change
	JobNotice
	Resize bool `json:"resize,omitempty" doc:"If the job runs and keeps any of its nodes, its run goes on with these. Otherwise other nodes begin another run. One that ended within ten minutes keeps what an operator chose for it"`
}

// EndJob announces a job's end. Ending a job that is not known succeeds.
type EndJob struct {
	Change
	ID string `json:"id" minLength:"1" maxLength:"128"`
}

// ClearJob says that a job is long over, as one may be that a restore has brought back. Clearing a job that is not known succeeds.
type ClearJob EndJob

// SetJobPriority gives a running job a priority that lasts until it ends, whatever
// its scheduler says.
type SetJobPriority struct {
	Change
	ID       string `json:"id" minLength:"1" maxLength:"128"`
	Priority string `json:"priority" enum:"high,normal,low"`
}

// ReconcileJobs replaces the list of running jobs.
type ReconcileJobs struct {
	Change
	Jobs []JobNotice `json:"jobs" nullable:"false" doc:"Those that run, in the order of their starts"`
	AsOf uint64      `json:"as_of,omitempty" doc:"A revision read before the list was made. Notices saved after it win over the list"`

	Suspended []JobNotice `json:"suspended,omitempty" doc:"Jobs that resume when the jobs now on their nodes have ended"`
	Held      []JobNotice `json:"held,omitempty" doc:"Jobs that were suspended by hand, and wait for a list that has them run"`
	Ended     []EndedJob  `json:"ended,omitempty" maxItems:"50000" doc:"Dates the ends of jobs that the list no longer has"`
	Ran       []RunTime   `json:"ran,omitempty" maxItems:"50000" doc:"Of the jobs that have ever been suspended, ended ones too. It gives them their node time, which is a gap until /v1/jobs/dates has dated it"`
	TurnMS    int64       `json:"turn_ms,omitempty" minimum:"0" maximum:"86400000" deprecated:"true" doc:"Has no effect once all roots are upgraded"`

	Started []StartedJob `json:"started,omitempty" maxItems:"50000" doc:"Dates the starts of running jobs that the roots lack, and that were never suspended."`

	Requeued []RequeuedJob `json:"requeued,omitempty" maxItems:"1000" doc:"From a scheduler with no accounting, which forgets a job's times when it requeues it"`

	Elsewhere bool `json:"elsewhere,omitempty" doc:"Another hall of the same scheduler has some of the jobs' nodes, so the list is taken even if it names no node here"`
}

// RequeuedJob says that nothing will ever date a job's last run.
type RequeuedJob struct {
	ID   string `json:"id" minLength:"1" maxLength:"128"`
	Name string `json:"name,omitempty" maxLength:"256"`
	JobOwner
	AgoMS     int64  `json:"ago_ms" minimum:"0" maximum:"86400000"`
	HeldAnew  bool   `json:"held_anew,omitempty" doc:"The requeue itself has held it, so the hold does not show that it was still suspended"`
	NodeCount int    `json:"node_count,omitempty" minimum:"0" maximum:"250000"`
	Among     string `json:"among,omitempty" maxLength:"4000" doc:"A hostlist of the nodes on which it could have run"`
}

// StartedJob says when a job started whose notice may have been lost.
type StartedJob struct {
	ID    string `json:"id" minLength:"1" maxLength:"128"`
	AgoMS int64  `json:"ago_ms" minimum:"0" maximum:"31622400000"`
}

// RunTime says for how long a job has run since it was started or requeued, without the time for which it was suspended.
type RunTime struct {
	ID string `json:"id" minLength:"1" maxLength:"128"`
	MS int64  `json:"ms" minimum:"1" maximum:"31622400000"`

	AgeMS int64 `json:"age_ms,omitempty" minimum:"0" maximum:"31622400000" doc:"How long ago the scheduler began to count ms, which may be after the job's nodes had booted"`

	SwitchedAgoMS int64 `json:"switched_ago_ms,omitempty" minimum:"0" maximum:"31622400000" doc:"How long ago it was last suspended, or if it runs, last resumed"`
}

// EndedJob says when a job ended whose notice may have been lost.
type EndedJob struct {
	ID    string `json:"id" minLength:"1" maxLength:"128"`
	AgoMS int64  `json:"ago_ms" minimum:"0" maximum:"86400000"`
	Held  bool   `json:"held,omitempty" doc:"It was requeued, and may have stopped running at any time since the last list, as if it was suspended by hand or had a slow epilog"`
}

// CreateToken makes an account.
type CreateToken struct {
	Change
	Name   string `json:"name" pattern:"^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$" patternDescription:"1 to 64 letters, digits and ._@-"`
	Role   string `json:"role" enum:"researcher,viewer,scheduler,power,meter,grid,operator,admin"`
	SHA256 string `json:"sha256" pattern:"^[0-9a-f]{64}$" doc:"Hash of the token, which the client draws at random and never sends"`

	Expires time.Time `json:"expires,omitzero" required:"false" doc:"When it stops working; never by default"`
}

// ConfirmTokens says that no token or node's key is left after a recovery that had been revoked.
type ConfirmTokens struct {
	Change
	Gone string `json:"gone,omitempty" required:"false" doc:"A hostlist of the revoked names that the roots do not know, and that were no circuits"`
}

// RevokeToken ends an account.
type RevokeToken struct {
	Change
	Name string `json:"name" minLength:"1" maxLength:"64" doc:"A token's name; user:NAME for a person's sessions, or user:* for everybody's"`
}

// Saved answers a change that a majority of roots has on disk, or a dry run.
type Saved struct {
	Revision     uint64   `json:"revision" doc:"Of the change; for a dry run, the one to pass as if_revision"`
	Preview      *Preview `json:"preview,omitempty" doc:"Set for a dry run, which saves nothing"`
	Note         string   `json:"note,omitempty" doc:"Set if the request looks like a slip, though it is valid"`
	Key          string   `json:"key,omitempty" doc:"Set for a rotation: the text of the node's new key file"`
	Unregistered string   `json:"unregistered,omitempty" doc:"Set for a list of jobs: a hostlist of the running jobs' nodes that are not registered"`
	Root         int      `json:"root,omitempty" doc:"Set for a change of the roots: the number of the one that is added or removed"`
	Ignored      int      `json:"ignored,omitempty" doc:"Set for a list of jobs: how many of those that run have no registered node"`
}

// Preview estimates what a change would do if the nodes' wants stayed as they are.
type Preview struct {
	Summary     string   `json:"summary"`
	CapW        int64    `json:"cap_w" doc:"After the change"`
	CeilingW    int64    `json:"ceiling_w" doc:"After the change, once any limit or ramp that it adds is in full effect"`
	FloorsW     int64    `json:"floors_w" doc:"After the change"`
	DrawBeforeW int64    `json:"draw_before_w"`
	DrawAfterW  int64    `json:"draw_after_w"`
	Silent      int      `json:"silent" doc:"Nodes that do not answer. They are counted at their floors"`
	Effects     []Effect `json:"effects" doc:"Losses, then gains; the largest of each first"`
	OfSite      bool     `json:"of_site,omitempty" doc:"A site knows no jobs, so effects is empty"`
	UpToSite    bool     `json:"up_to_site,omitempty" doc:"The site that the cluster would join decides its share, so draw_after_w and effects leave that out"`
	Hidden      bool     `json:"hidden,omitempty" doc:"The token may not read jobs, so effects and circuits are left empty"`

	FollowMS int64 `json:"follow_ms,omitempty" doc:"Set if some devices have no timer, as those behind BMCs: the longest that their draw takes to follow a lowering"`

	At time.Time `json:"at,omitzero" required:"false" doc:"Set if a change of a named limit is first felt later. Both sides then have that time's limits, and the present jobs"`

	Halls []string `json:"halls,omitempty" doc:"At a site, those that may lose power if the draw falls, or gain some if it rises"`

	Displaces bool `json:"displaces,omitempty" doc:"Other halls may lose power to the change. A site then lists them in halls"`

	Circuits []CircuitEffect `json:"circuits,omitempty" doc:"Those whose limits the change sets, and those that would start or stop binding; at most 100"`
}

// Effect is what a change would do to one job.
type Effect struct {
	Job      string `json:"job" doc:"Empty for the nodes that have no announced job"`
	Name     string `json:"name,omitempty"`
	Priority string `json:"priority"`
	Nodes    int    `json:"nodes"`
	BeforeW  int64  `json:"before_w"`
	AfterW   int64  `json:"after_w"`
}

// Progress says whether a saved change is in force on every node concerned.
type Progress struct {
	Revision   uint64 `json:"revision"`
	Enforced   bool   `json:"enforced"`
	Watched    bool   `json:"watched,omitempty" doc:"It has taken effect, but is not enforced, since some of its nodes are only watched"`
	ReplacedBy uint64 `json:"replaced_by,omitempty" doc:"The revision that replaced it before it took effect. It will never be enforced"`
	Missed     bool   `json:"missed,omitempty" doc:"Its limit ended before it was met, and replaced_by is the revision at which it did"`
	Lost       bool   `json:"lost,omitempty" doc:"The roots lost it, and replaced_by is their recovery"`
	Forgotten  bool   `json:"forgotten,omitempty" doc:"It was either enforced or replaced. It has left the history, or is from version 0.1.0, which kept no record of that"`
	WaitingFor string `json:"waiting_for,omitempty" doc:"The nodes that it waits for"`

	Untested *Untested `json:"untested,omitempty" doc:"Given once a cap, or a limit on the whole machine, is enforced"`
}

// Done reports whether there is nothing left to wait for.
func (p Progress) Done() bool { return p.Enforced || p.Watched || p.ReplacedBy != 0 || p.Forgotten }

// Entry is one request in the history.
type Entry struct {
	Revision uint64    `json:"revision"`
	Time     time.Time `json:"time"`
	Actor    string    `json:"actor"`
	Action   string    `json:"action" example:"set_cap"`
	Summary  string    `json:"summary"`
	Reason   string    `json:"reason,omitempty"`
	Refusal  string    `json:"refusal,omitempty" doc:"Why it was refused; empty if it was saved"`

	ReplacedBy uint64 `json:"replaced_by,omitempty" doc:"The revision that replaced it before it took effect"`
	Missed     bool   `json:"missed,omitempty" doc:"Its limit ended before it was met"`
	Was        string `json:"was,omitempty" doc:"What it replaced, in words"`
	Event      bool   `json:"event,omitempty" doc:"Nobody asked for it. Its action is election, takeover, fall or return"`
}

// TheCluster is the actor of what nobody asked for. No token can have that name.
const TheCluster = "the cluster"

// MaxEntries is the highest Limit of a HistoryQuery.
const MaxEntries = 26_000

// HistoryQuery picks entries of the history.
type HistoryQuery struct {
	Limit  int       `query:"limit" default:"50" minimum:"1" maximum:"26000"`
	Before uint64    `query:"before" doc:"Only entries with a lower revision"`
	Since  time.Time `query:"since" doc:"Only entries from this time on"`
	Who    string    `query:"who" maxLength:"64" doc:"Only those of the token or the person with this name, or of 'the cluster'"`
}
