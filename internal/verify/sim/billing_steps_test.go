package sim

import (
	"testing"
	"time"
)

func TestARestoreKeepsTheStepsThatItsBackupHas(t *testing.T) {
	t.Parallel()
	b := newBilling(t, parse(t, dayOfOneHost+"  []"), 1)
	b.playAndCheck(func() {
		b.playScheduler(0)
		b.after(3*time.Second, func() { b.stepClocks(time.Hour) })
		b.planRestore(15*time.Second, 10*time.Second, true)
	})
}

func TestARestoreKeepsAStepThatOnlyItsFilesHave(t *testing.T) {
	t.Parallel()
	b := newBilling(t, parse(t, dayOfOneHost+"  []"), 1)
	b.playAndCheck(func() {
		b.playScheduler(0)
		b.after(15*time.Second, func() { b.stepClocks(time.Hour) })
		b.planRestore(12*time.Second, 23*time.Second, true)
	})
}
