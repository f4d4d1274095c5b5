package manager

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
)

func TestAnEndedKeyFreesNothingAndIsGrantedNothing(t *testing.T) {
	d := newServingDesk(0)
	d.list(3, wire.Member{Floor: 1200, Serial: 3})
	d.lower(500)
	grants := len(d.grants)
	d.reportThat(wire.Report{Acked: d.granted().Seq})
	if d.wait(time.Second); d.Stats().Held != 1900 || len(d.grants) != grants {
		t.Fatalf("held %v, and granted %+v", d.Stats().Held, d.grants[grants:])
	}
	d.reportThat(wire.Report{Serial: 3, Run: 2})
	if d.wait(time.Second / 10); d.call.Serial != 3 || d.granted().Serial != 3 {
		t.Fatalf("called %+v, and granted %+v", d.call, d.granted())
	}
}

func TestAnUntoldAgentIsServedOnlyOnceTheRootsKnowOfIt(t *testing.T) {
	for _, told := range []bool{true, false} {
		d := newServingDesk(0)
		d.list(3, wire.Member{Floor: 1200, Told: told})
		d.reportThat(wire.Report{Run: 2, Untold: true, Renew: true})
		if d.wait(time.Second); d.granted().Run == 2 == told {
			t.Errorf("with Told %v, the last grant is %+v", told, d.granted())
		}
	}
}

func TestAnEndedKeyClaimsNothingFromASuccessor(t *testing.T) {
	d := newInheritingDesk(1900)
	d.list(2, wire.Member{Floor: 1200, Serial: 1})
	d.report() // that it holds nothing
	if d.wait(time.Second); d.Stats().Held != 1900 || len(d.grants) > 0 {
		t.Fatalf("held %v, and granted %+v", d.Stats().Held, d.grants)
	}
}
