package overview

import (
	"strings"
	"testing"

	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func TestASiteWarnsOfAHallsSilentNodes(t *testing.T) {
	hall := func(name string, answering uint32) enclave {
		view := root.EnclaveView{Name: name, Answering: true, Totals: wire.Totals{Answering: answering}, Hall: root.HallView{Nodes: 64}}
		return enclave{EnclaveView: view, hall: &state.Hall{Heard: true}}
	}
	var w warning.List
	(&Summary{enclaves: []enclave{hall("east", 4), hall("west", 64)}}).warnOfHalls(&w)
	if got := w.Describe(); len(got) != 1 || !strings.HasPrefix(got[0].Text, "60 nodes do not answer in east:") {
		t.Errorf("the warnings are %+v", got)
	}
}
