package guardd

import (
	"encoding/json"
	"os"
	"testing"
	"time"
)

func TestAPartsTrialLastsUntilTheMachineBoots(t *testing.T) {
	for _, c := range []struct {
		boots uint64
		gone  bool // the part is
		want  bool
	}{{want: true}, {gone: true, want: true}, {boots: 1}} {
		onMachine(t, func(t *testing.T, m *machine) {
			name := m.config.Parts.Parts[1].Describe().Name
			if c.gone {
				name = "another"
			}
			saved, _ := json.Marshal(savedTrials{Machine: m.config.ID, Untested: []string{name}})
			if err := os.WriteFile(m.config.trialsFile(), saved, 0o600); err != nil {
				t.Fatal(err)
			}
			m.config.ID += c.boots
			m.start()
			driver := m.dial()
			time.Sleep(time.Second)
			if reading, err := driver.Sample(t.Context()); err != nil || reading.Untested != c.want {
				t.Errorf("with %+v it reads %+v: %v", c, reading, err)
			}
		})
	}
}

func TestATrialStaysWithItsPartWhenAnotherIsGone(t *testing.T) {
	onMachine(t, func(t *testing.T, m *machine) {
		d := &daemon{config: m.config, trials: trials{changes: make(chan uint64, 1)}}
		d.trials.changes <- 0b10
		close(d.trials.changes)
		d.saveTrials()
		d.config.Parts.Parts = d.config.Parts.Parts[1:]
		if loaded := d.config.loadTrials(); loaded.untested != 0b1 || loaded.missing != nil {
			t.Errorf("the next guard has %+v", loaded)
		}
	})
}
