package agentd

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/agent"
	"wattlease/internal/node/device"
)

// machine is a device of which only the ID is known.
type machine struct {
	device.Device
	id uint64
}

func (m machine) Describe() datasheet.Hardware { return datasheet.Hardware{ID: m.id} }

func TestAQuarantineOutlastsItsAgentButNotItsMachine(t *testing.T) {
	q := &quarantines{dir: t.TempDir()}
	start := func(id uint64) (config agent.Config) {
		q.savers.Wait()
		config.Node = "n1"
		q.connect(&config, machine{id: id})
		return config
	}
	start(7).KeepQuarantine(true)
	if !start(7).Quarantined || start(8).Quarantined {
		t.Fatal("only the next agent of the same machine must know of it")
	}
	if start(7).KeepQuarantine(false); start(7).Quarantined {
		t.Error("it has outlasted its end")
	}
}
