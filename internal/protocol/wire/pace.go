package wire

// Paces are the jobs in lockstep that a circuit holds back, the slowest first. The rest are zero.
type Paces [2]Pace

// Pace says how far up their ranges a job's most throttled nodes get.
type Pace struct {
	Job   uint32 // its JobTag
	Depth uint8  // in parts of FullDepth
}

// FullDepth is a node's whole range.
const FullDepth = 250

// PaceLead is how far above the pace the job's other nodes may rise. It keeps the circuit the one that binds.
const PaceLead = 4

// Add keeps the lower of a job's paces. If there is no room, the quickest job is left out.
func (all *Paces) Add(p Pace) {
	job := p.Job
	for i, other := range all {
		if other.Job == 0 || p.Depth < other.Depth || p.Job != job {
			all[i], p = p, other
		}
		if other.Job == 0 || other.Job == job {
			return
		}
	}
}

// Of returns a job's depth, or FullDepth if nothing holds it back.
func (all *Paces) Of(job uint32) uint8 {
	for _, p := range all {
		if p.Job == job && job != 0 {
			return p.Depth
		}
	}
	return FullDepth
}

func (all *Paces) fields(c *codec) {
	for i, p := range all {
		packed := uint64(p.Job)<<8 | uint64(p.Depth) // so that an empty one takes a byte
		number(c, &packed)
		all[i] = Pace{uint32(packed >> 8), uint8(packed)}
	}
}
