package api

// Advice is one way to give some nodes more.
type Advice struct {
	Steps []Step `json:"steps" doc:"It takes all of them"`
}

// Step is one change that an operator can make.
type Step struct {
	Do     string `json:"do" enum:"raise_cap,raise_limit,raise_circuit,raise_base,raise_job_max,raise_node_max,raise_floor,raise_priority,lower_floors,lower_loads"`
	AtSite bool   `json:"at_site,omitempty" doc:"It is made at this hall's site"`
	Name   string `json:"name,omitempty" doc:"The limit, the circuit, the hall or the job"`
	Nodes  string `json:"nodes,omitempty"`
	ToW    int64  `json:"to_w,omitempty" doc:"A floor or a base that would do"`
}

// What a Step does.
const (
	RaiseCap      = "raise_cap"
	RaiseLimit    = "raise_limit"
	RaiseCircuit  = "raise_circuit"
	RaiseBase     = "raise_base"
	RaiseJobMax   = "raise_job_max"
	RaiseNodeMax  = "raise_node_max"
	RaiseFloor    = "raise_floor"
	RaisePriority = "raise_priority"
	LowerFloors   = "lower_floors"
	LowerLoads    = "lower_loads"
)
