package guardd

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
)

func TestAGrantDoesNotAnswerARetiringGuard(t *testing.T) {
	onMachine(t, func(t *testing.T, m *machine) {
		var answered atomic.Bool
		m.config.Retiring, m.config.Answered = true, func() { answered.Store(true) }
		m.start()
		driver := m.dial()
		m.lease(driver, 650, 350)
		if reading, err := driver.Sample(t.Context()); err != nil || !reading.Retiring || answered.Load() {
			t.Fatalf("answered: %v, and the reading is %+v, %v", answered.Load(), reading, err)
		}
		_, serial, _ := driver.Read(t.Context())
		err := driver.Write(t.Context(), serial+1, device.Setting{Cap: 350, Floor: 350, Until: m.config.Clock.Now().Add(lease.NodeTerm), Counted: true})
		if synctest.Wait(); err != nil || !answered.Load() {
			t.Errorf("the roots' word was not taken: %v", err)
		}
	})
}
