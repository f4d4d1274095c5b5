package power

import "fmt"

// JobRange is what a job asks for each of its nodes. Each end is 0 if the job has none.
// Min is served before any priority, as far as the job wants it. It is no floor, and gives way to any limit.
type JobRange struct {
	Min, Max Watts `cbor:",omitempty"`
	Lockstep bool  `cbor:",omitempty"` // its nodes wait for each other, so none can use more than keeps pace with the slowest
}

// Above returns both ends as watts above a node's floor. most is what the node's hardware allows above that floor.
func (r JobRange) Above(floor, most Watts) (least, _ Watts) {
	if r.Max != 0 {
		most = min(most, max(r.Max-floor, 0))
	}
	return min(max(r.Min-floor, 0), most), most
}

func (r JobRange) String() string {
	switch {
	case r == JobRange{}:
		return "none"
	case r == JobRange{Lockstep: true}:
		return "nodes in lockstep"
	case r.Lockstep:
		return JobRange{Min: r.Min, Max: r.Max}.String() + ", in lockstep"
	case r.Max == 0:
		return fmt.Sprintf("at least %v a node", r.Min)
	case r.Min == 0:
		return fmt.Sprintf("at most %v a node", r.Max)
	}
	return fmt.Sprintf("%v to %v a node", r.Min, r.Max)
}

// Check returns an error if the ends are the wrong way round.
func (r JobRange) Check() error {
	if r.Max != 0 && r.Min > r.Max {
		return fmt.Errorf("the minimum of %v is above the maximum of %v", r.Min, r.Max)
	}
	return nil
}
