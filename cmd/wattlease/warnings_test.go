package main

import (
	"strings"
	"testing"
)

func TestOneCauseShowsOneWarning(t *testing.T) {
	t.Parallel()
	s := newSite(t, "n[01-64]", "150kW")
	s.createRoots()
	s.leader()
	s.run(0, words("floor", "set", "n01", "1.3kW", "--no-wait"))
	if cause := s.awaitWarning("change_overdue", "").Cause; cause != "enclaves_unserved" {
		t.Errorf("the change is overdue because of %q", cause)
	}
	if out := s.run(0, words("status"), `no manager answers.* \[enclaves_unserved\], hence \[change_overdue\]`); strings.Contains(out, "is not yet enforced") {
		t.Errorf("the effect has a line of its own:\n%s", out)
	}
}
