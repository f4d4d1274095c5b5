package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"wattlease/internal/verify/audit"
)

func TestTheTablesKeepDevicesAndHeldOutShapesApart(t *testing.T) {
	run := func(shape, device string, ours, equal, best float64, broken ...string) *trial {
		return &trial{name: "x.yaml", shape: shape, device: device, scores: audit.Scores{MisplacedPct: ours}, broken: broken, compared: true, rivals: rivals{equal, best}}
	}
	var out strings.Builder
	broken := printTrials(&out, []*trial{
		run("calm", "bmc", 1.39, 1, 1), run("calm", "bmc", 1.41, 1, 1), run("drift", "bmc", 3.2, 1, 0.4, "reuse at 1 s", "cap at 2 s"),
		run("calm", "ideal", 1, 9, 4), run("tiers", "bmc", 2, 8, 4),
	}, false)
	words := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{
		"calm 2 1.40 1.00 1.00 1.40 1 0 0.00 0.00 0 drift 1 3.20 1.00 0.40 8.00 1 1 0.00 0.00 1 all 3 2.00 1.00 0.80 2.50 2 1 0.00 0.00 1",
		"all 1 1.00 9.00 4.00 0.25", "held out, on bmc", "all 1 2.00 8.00 4.00 0.50", "BROKEN x.yaml: reuse at 1 s",
	} {
		if broken != 1 || !strings.Contains(words, want) {
			t.Errorf("want %q and 1 run broken, got %d and:\n%s", want, broken, &out)
		}
	}
}

func TestAFileIsComparedWithTheBaselinesWhichAreKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "half-idle-inband-7.yaml")
	// The ideal gives the job 2,800 W a node, and an equal split 2,000 W.
	const text = `{duration: 5s, machine: {nodes: 64, cap: 128kW, device: inband}, jobs: [{id: a, nodes: "n[0001-0032]", power: 3100}]}`
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	c := compareCommand{Scenarios: []string{path}, Baselines: true, Cache: t.TempDir()}
	play := func() *trial {
		run := c.files()[0]
		if err := c.play(run); err != nil {
			t.Fatal(err)
		}
		return run
	}
	if run := play(); run.shape != "half-idle" || run.device != "inband" || run.Equal != 20 || run.Best >= 20 || run.scores.MisplacedPct <= 0 {
		t.Errorf("got %+v", run)
	}
	kept, _ := filepath.Glob(filepath.Join(c.Cache, "*"))
	if len(kept) != 1 || os.WriteFile(kept[0], []byte(`{"Equal": 2, "Best": 1}`), 0o644) != nil || play().rivals != (rivals{2, 1}) {
		t.Errorf("the cache %v was not used", kept)
	}
}
