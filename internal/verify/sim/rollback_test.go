package sim

import (
	"slices"
	"testing"
	"time"
)

// Two roots save a lowering while the third is down. One of them dies, and the other returns as
// an image of its whole machine from before. Only the managers remember the lowering.
func TestManagersExposeAnOldImageOfARootsMachine(t *testing.T) {
	s := newScript(t, 3, 4000)
	a := s.leader()
	others := slices.DeleteFunc(slices.Clone(s.roots), func(r *rootProcess) bool { return r == a })
	b, c := others[0], others[1]
	startC := c.down()
	image, mark := b.disk, b.mark
	s.enforce(capOf(1000))
	s.wait(100 * time.Millisecond)
	lowered := s.log.state.Cap

	startA, startB := a.down(), b.down()
	b.disk, b.mark = image, mark
	startB()
	startC()
	if s.wait(8 * time.Second); b.root.Leading() || c.root.Leading() {
		t.Fatal("a root without the lowering leads")
	}
	startA()
	if s.settle(); b.root.State().Cap != lowered {
		t.Fatalf("the cap is %v", b.root.State().Cap)
	}
}
