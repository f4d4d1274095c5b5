package state

import "wattlease/internal/base/power"

// RampCount says how much of what an enclave's managers have reported is in the logged allowance. A new leader
// and a new manager go on from there, so a change of floors moves the allowance once, whoever is replaced meanwhile.
type RampCount struct {
	Roster uint64 // the changes of floors are counted up to this version

	Fence             uint64 // of the tenure that the sums belong to
	Fallen, Uncovered power.Watts
	Lapsed            power.Watts // what holds keep reserved of watts that the allowance has lost
	OffRamp           power.Watts `cbor:",omitzero" format:"6"` // more such watts, which only that tenure's manager knew of
}

// EnclaveCount is a RampCount in an Update.
type EnclaveCount struct {
	Enclave string
	Count   RampCount
}

func (s *State) noteRampCounts(counts []EnclaveCount) {
	for _, c := range counts {
		if e := s.Enclave(c.Enclave); e != nil && s.Schedule.Ramp != 0 {
			e.Counted = c.Count
		}
	}
}

// forgetRampCounts is for a ramp that ends. The next one would otherwise count the floors that changed in between.
func (s *State) forgetRampCounts() {
	for _, e := range s.Enclaves {
		e.Counted = RampCount{}
	}
}
