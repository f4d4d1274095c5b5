package placement

import (
	"time"

	"wattlease/internal/protocol/lease"
)

// deafMemory is how long a manager rescues nobody after its own nodes have stopped answering.
const deafMemory = 2 * time.Second

// rescuer returns the manager that should have a deaf manager's enclave before a survey could tell, or nil. The survey goes on, and shows
// afterwards whose fault it was. If the nodes were dead, their watts are freed a few seconds later.
//
// While all managers are deaf there is no rescuer, since the trouble then lies elsewhere and takeovers would add to it.
func (ms *Managers) rescuer(e *Enclave, from *manager) *manager {
	if ms.usualLag < lease.TooFarToSurvey || !e.status.Deaf {
		return nil
	}
	for _, m := range ms.candidates(from) {
		if ms.pastProbation(m) && ms.Since(m.deaf) > deafMemory {
			return m
		}
	}
	return nil
}
