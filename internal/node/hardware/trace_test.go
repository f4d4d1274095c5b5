package hardware

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
)

func loadTrace(t *testing.T, content string) (Trace, error) {
	path := filepath.Join(t.TempDir(), "trace.csv")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return LoadTrace(path)
}

func TestTracesAsPeopleSaveThem(t *testing.T) {
	want := Trace{{0, 3100}, {1500 * time.Millisecond, 1600}}
	for _, content := range []string{
		"0s,3.1kW\n1.5s,1.6kW\n",
		"0 s,3.1 kW\n1500 ms,1.6 kW\n",
		"\ufeffTime;Demand;\r\n\r\n0;3100;\r\n;;\r\n1.5;1600;",
		"# measured\n\"10\"\t\"3.1 kW\"\n11500ms\t1600W\n",
		"note,demand,time\ra,3100,0E+00\r,1600,1.5\r",
		"time,demand,phase\n0,3100.4,\"read, then solve\"\n1.5,1599.5,write\n",
		"time demand\n  0   3100\n1.5 1600\n",
	} {
		if got, err := loadTrace(t, content); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q: %v, %v", content, got, err)
		}
	}
	for at, demand := range map[int]power.Watts{0: 3100, 1499: 3100, 1500: 1600, 2999: 1600, 3000: 3100} {
		if got, _ := want.At(time.Duration(at) * time.Millisecond); got != demand {
			t.Errorf("at %d ms: %v, want %v", at, got, demand)
		}
	}
}

func TestBadTracesNameTheCause(t *testing.T) {
	for content, cause := range map[string]string{
		"":                     "no row",
		"time_ms,watts\n0,1\n": "the header, if any, must name",
		"0,3100\n0,1600\n":     "line 2: \"0\" is not later",
		"0;3100\n1,5;1600\n":   "line 2: \"1,5\" is not a time",
		"0,3,100\n":            "line 1: the row has 3 fields, not 2",
		"0,1\n#DIV/0!,1\n":     "line 2:",
		"0;950\n1;2.400\n":     "line 2: \"2.400\" may be",
		"0,NaN\n":              "line 1:",
	} {
		if _, err := loadTrace(t, content); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: %v", content, err)
		}
	}
}

func TestATraceFarUnderTheNodesRangeIsRefused(t *testing.T) {
	if err := (Trace{{0, 3}, {time.Second, 2}}).Check(1200); err == nil || !strings.Contains(err.Error(), "3kW") {
		t.Errorf("3 W on a node of 1.2 kW: %v", err)
	}
	if err := (Trace{{0, 3}, {time.Second, 400}}).Check(1200); err != nil {
		t.Errorf("an idle node: %v", err)
	}
}

func FuzzTrace(f *testing.F) {
	f.Add("time,demand\n0s,3.1kW\n1.5;1600\n")
	f.Add("0,1\n2000000h,2\n")
	f.Fuzz(func(t *testing.T, content string) {
		trace, _ := readTrace(strings.NewReader(content))
		for _, step := range trace {
			if got, _ := trace.At(step.At); got != step.Demand {
				t.Fatalf("%v plays as %v", step, got)
			}
		}
	})
}
