package api

import "time"

// Circuit describes a fixed set of nodes with a limit of its own, such as a rack. Its usage includes the circuits inside it.
type Circuit struct {
	Name    string `json:"name"`
	Parent  string `json:"parent,omitempty" doc:"The smallest circuit that contains it"`
	Depth   int    `json:"depth" doc:"How many circuits contain it"`
	Members string `json:"members"`

	LimitW       int64  `json:"limit_w" doc:"Its own, as last saved"`
	CeilingW     int64  `json:"ceiling_w" doc:"What it is held under: the lowest of limit_w and the named limits on it, and of alone_w, less load_w"`
	BindingLimit string `json:"binding_limit,omitempty" doc:"The named limit that is lowest, if it is under limit_w"`
	LoadW        int64  `json:"load_w,omitempty" doc:"What its meter takes off, for other loads and as a margin"`
	AloneW       int64  `json:"alone_w,omitempty" doc:"What one feed carries, while the other is lost"`

	EnforcedW int64    `json:"enforced_w" doc:"The lowest limit that is known to hold, and at least ceiling_w. It follows a lowering once the sensors have confirmed that"`
	Standing  Standing `json:"standing" enum:"enforced,over,disobeyed,probation,recovering,unconfirmed,watched" doc:"Whether ceiling_w is enforced, or else why not"`
	Overdrawn int      `json:"overdrawn,omitempty" doc:"Its machines that draw more than they were granted. enforced_w counts them at their highest settings"`
	FloorsW   int64    `json:"floors_w" doc:"Reserved for floors"`
	HeldW     int64    `json:"held_w" doc:"The most that its nodes may have above their floors"`
	Usage
	MarginW int64 `json:"margin_w" doc:"ceiling_w less draw_w. The true margin may be up to unmeasured_w more"`
	Binds   bool  `json:"binds" doc:"Its ceiling holds some of its nodes under their wants"`

	Watching Watching `json:"watching,omitzero" doc:"Left out unless some of its nodes are or were only watched"`
}

// Circuits lists circuits as a tree: each is followed by those inside it, by name.
type Circuits struct {
	Time     time.Time `json:"time" doc:"When the readings were taken"`
	Revision uint64    `json:"revision" doc:"Of the last change by an operator; pass it as if_revision"`
	Circuits []Circuit `json:"circuits"`
}

// CircuitEffect is a circuit as a change would leave it.
type CircuitEffect struct {
	Name    string `json:"name"`
	LimitW  int64  `json:"limit_w"`
	FloorsW int64  `json:"floors_w"`
	BeforeW int64  `json:"before_w" doc:"Its nodes' draw without the change"`
	AfterW  int64  `json:"after_w"`
	Binds   bool   `json:"binds" doc:"Its limit would hold some of its nodes under their wants"`
}
