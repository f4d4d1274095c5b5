package manager

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
)

func TestManyStepsAreRepeatedSeldom(t *testing.T) {
	const nodes = 400
	d := newInheritingDesk(0)
	members := make([]wire.Member, nodes)
	for i := range members { // they joined under this manager and never answered, so each is released at once
		members[i] = wire.Member{Node: fmt.Sprint("n", i), Joined: 3, Leaving: 4}
	}
	d.hear(&wire.Roster{Tenure: d.tenure, Page: wire.Page{Version: 4, Total: nodes}, Members: members})
	if d.wait(2 * tick); d.steps != nodes {
		t.Fatalf("%d steps were sent at first", d.steps)
	}
	if d.wait(time.Second); d.steps != 3*nodes {
		t.Fatalf("%d steps were sent in a second", d.steps)
	}
}
