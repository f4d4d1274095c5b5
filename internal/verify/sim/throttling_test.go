package sim

import (
	"math"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/verify/scenario"
)

// Each job has an enclave.
const dayOfClippedPeaks = `
machine: {nodes: 192, cap: 380kW, enclave_size: 64, device: DEVICE}
duration: 41s
jobs:
  - {id: clipped, nodes: "n[0001-0064]", end: 30s, priority: high, power: [[0s, 3kW], [50ms, 1.5kW]], period: 110ms, noise: 0.01}
  - {id: content, nodes: "n[0065-0128]", end: 30s, priority: high, power: 1.8kW}
  - {id: hungry, nodes: "n[0129-0192]", end: 30s, priority: low, power: 2.9kW}
`

// totalsWatch sums what the managers say of each enclave, from 10 s to 30 s.
type totalsWatch struct {
	*playback
	sums map[string]*struct{ nodes, throttled, want float64 }
}

func (w totalsWatch) sent(from, to *process, m wire.Message) {
	w.playback.sent(from, to, m)
	if s, is := m.(*wire.Summary); is && w.zero != 0 && (w.now.Sub(w.zero)-20*time.Second).Abs() < 10*time.Second {
		sum := w.sums[s.Enclave]
		sum.nodes, sum.throttled, sum.want = sum.nodes+float64(s.Totals.Answering), sum.throttled+float64(s.Totals.Throttled), sum.want+float64(s.Totals.Want)
	}
}

func TestAJobWhosePeaksAreClippedIsCalledThrottledAndOneThatHasItsDemandIsNot(t *testing.T) {
	for _, device := range datasheet.Names() {
		t.Run(device, func(t *testing.T) {
			t.Parallel()
			day, err := scenario.Parse([]byte(strings.Replace(dayOfClippedPeaks, "DEVICE", device, 1)))
			if err != nil {
				t.Fatal(err)
			}
			w := totalsWatch{newPlayback(day, 1, nil), map[string]*struct{ nodes, throttled, want float64 }{"e001": {}, "e002": {}, "e003": {}}}
			w.observers = []observer{w}
			bills, err := w.bills()
			if err != nil || len(bills) != 3 {
				t.Fatal(bills, err)
			}
			for i, enclave := range []string{"e001", "e002", "e003"} {
				b, sum := bills[i], w.sums[enclave]
				said, recorded, truth := sum.throttled/sum.nodes, float64(b.Sums.Throttled)/float64(b.Sums.Had), 1000*b.Truth.ThrottledNodeS/float64(b.Sums.Had)
				t.Logf("%s is throttled for %.2f of its time, and called so for %.2f; its record has %.2f and %v. It wants %.0f W, and lacked %.0f J: %d, %v",
					b.ID, truth, said, recorded, b.Holds, sum.want/sum.nodes, b.Truth.WithheldJ, b.Sums.Withheld, b.Withheld)
				switch {
				case b.ID == "content" && (said > 0.05 || recorded > truth+0.1 || math.Abs(sum.want/sum.nodes-1800) > 18):
					t.Error("it has all that it wants")
				case b.ID != "content" && (said < 0.5 || recorded < truth/3 || b.Holds[0].Code != "cap" || b.Holds[0].NodeMillis < b.Sums.Throttled*3/4):
					t.Error("the cap throttles it")
				}
				if r := b.Withheld; !r.Known || b.Truth.WithheldJ < float64(r.Least) || b.Truth.WithheldJ > float64(r.Most) || b.Sums.Withheld < r.Least || b.Sums.Withheld > r.Most {
					t.Error("its range does not hold both the truth and the estimate")
				}
			}
		})
	}
}
