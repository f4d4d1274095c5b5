package hostlist

import (
	"fmt"
	"strings"
	"testing"
)

func TestGroupsStandForTheirHosts(t *testing.T) {
	groups := Groups{"rack1": "n[1-4]", "rack2": "n[5-8]", "row": "rack[1-2]", "self": "self,n9"}
	for list, want := range map[string]string{
		"row": "n[1-4],n[5-8]", "n10,rack2,n11": "n[5-8],n[10-11]", "n1,n2": "n1,n2", "self": "self,n9", "rack[": "rack[",
	} {
		if got, err := groups.Resolve(list); err != nil || got[0] != want {
			t.Errorf("%q gives %q, %v; want %q", list, got, err, want)
		}
	}
}

func TestGroupsThatAllNameEachOtherAreRefused(t *testing.T) {
	groups := Groups{}
	for i := range 1000 {
		groups[fmt.Sprint("g", i)] = "g[0-999]"
	}
	if _, err := groups.Resolve("g0"); err == nil {
		t.Error("no error")
	}
}

func TestAPaddedGroupIsNotRepeatedWithoutBound(t *testing.T) {
	groups := Groups{"rack": "n1" + strings.Repeat(",", 1<<20)}
	if _, err := groups.Resolve(strings.Repeat("rack,", 100)); err == nil {
		t.Error("it came to 100 MiB")
	}
}
