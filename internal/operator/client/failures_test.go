package client

import (
	"strings"
	"syscall"
	"testing"

	"wattlease/internal/operator/api"
)

func TestARootThatIsDownDoesNotHideTheLeadersReason(t *testing.T) {
	var f failures
	f.add(try{root: 0, err: &api.Problem{Code: api.CodeUnknown, Message: "it is still copying"}})
	f.add(try{root: 1, err: &api.Problem{Code: api.CodeNotLeader, Message: "root 2 does not lead"}})
	if f.add(try{root: 2, err: syscall.ECONNREFUSED}); !strings.Contains(f.latest, "still copying") {
		t.Errorf("the cause is %q", f.latest)
	}
	if f.add(try{root: 0, err: syscall.ECONNREFUSED}); f.latest != "root 1: nothing listens there" {
		t.Errorf("once the leader has died, the cause is %q", f.latest)
	}
}
