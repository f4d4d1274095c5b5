package guardd

import (
	"fmt"
	"os"
	"testing"
	"time"
)

func TestAPartsTrialLastsUntilTheMachineBoots(t *testing.T) {
	for boots, want := range []bool{true, false} {
		onMachine(t, func(t *testing.T, m *machine) {
			if err := os.WriteFile(m.config.trialsFile(), fmt.Appendf(nil, trialsFormat, m.config.ID, 0b10), 0o600); err != nil {
				t.Fatal(err)
			}
			m.config.ID += uint64(boots)
			m.start()
			driver := m.dial()
			time.Sleep(time.Second)
			if reading, err := driver.Sample(t.Context()); err != nil || reading.Untested != want {
				t.Errorf("after %d boots it reads %+v: %v", boots, reading, err)
			}
		})
	}
}
