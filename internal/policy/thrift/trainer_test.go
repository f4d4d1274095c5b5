package thrift

import (
	"math"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/testutil/installed"
)

// The weights are only as good as the trainer's likeness to the product.
func TestTheTrainersPolicyIsTheProducts(t *testing.T) {
	t.Parallel()
	installed.Program(t, "g++")
	program := filepath.Join(t.TempDir(), "trainer")
	if out, err := exec.Command("../../../tools/thrift/build", program, "-O1").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	var r replay
	for lesson := range 12 {
		transcript, err := exec.Command(program, "transcribe", "weights", strconv.Itoa(lesson)).Output()
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(transcript)) {
			r.follow(strings.Fields(line))
		}
	}
	// Rounding now and then puts a reading on the other side of a threshold.
	if t.Logf("%d of %d answers differ", r.differ, r.compared); r.compared < 20000 || r.differ > r.compared/100 {
		t.Error("the two policies are not the same")
	}
}

// replay tells an Enclave what the trainer's policy was told. Its nodes' ranges are wide, so that rounding to watts counts little.
type replay struct {
	Enclave
	nodes   []Node
	members []wire.Member

	compared, differ int
}

const (
	replayZero = clock.Time(time.Hour)
	replaySpan = 100_000
)

func (r *replay) follow(words []string) {
	var x []float64
	for _, word := range words {
		number, _ := strconv.ParseFloat(word, 64)
		x = append(x, number)
	}
	since, x := time.Duration(math.Round(x[0]*10))*time.Second/10, x[2:]
	now := replayZero.Add(since)
	watts := func(part float64) power.Watts {
		return r.members[0].Range.Min + power.Watts(math.Round(part*replaySpan))
	}
	switch words[1] {
	case "machine":
		r.begin(int(x[0]), power.Watts(x[1]*replaySpan))
	case "stands":
		n := &r.nodes[int(x[0])]
		n.Setting, n.Share = watts(x[1]), watts(x[2])
		n.Budget = ResumeBudget(6, now, wire.Writes{Unspent: time.Duration(x[3] * float64(time.Second)), Age: max(since, 0)})
	case "begins":
		for _, node := range x[2:] {
			m := &r.members[int(node)]
			m.Job, m.Priority = uint64(x[0]), []power.Priority{power.High, power.Normal, power.Low}[int(x[1])]
		}
		regroup(&r.Enclave, now, r.nodes, r.members)
	case "reads":
		sensed := wire.Sensed{Draw: watts(x[1]), Bound: watts(x[2]), AtBound: x[3] == 1, Unsteady: power.Watts(x[4] * replaySpan), Error: watts(x[1]) / 200}
		r.nodes[int(x[0])].Hear(now, &wire.Report{Clock: now, Draw: watts(x[5]), Sensed: sensed})
	case "beat":
		r.next = 1
		r.Update(now, Machine{Level: water.Level(x[0]), Nodes: len(r.nodes), Short: x[1] == 1})
	case "settles": // the shares follow the trainer's wants, so a slight difference would otherwise grow
		r.nodes[int(x[0])].job.want = float32(x[1])
	case "wants":
		n := &r.nodes[int(x[0])]
		near := math.Abs(float64(n.Want-watts(x[1]))) < 0.005*replaySpan && math.Abs(float64(n.Extra)-x[2]) < 0.005 && math.Abs(float64(n.Keeps)-x[5]) < 0.01
		if r.compared++; !near || n.WorthRaise(now, n.Share) != (x[3] == 1) || (n.Cut(now) > 0) != (x[4] == 1) {
			r.differ++
		}
	}
}

func (r *replay) begin(nodes int, floor power.Watts) {
	r.Enclave, r.nodes, r.members = Enclave{}, make([]Node, nodes), redfishMembers(nodes, datasheet.Range{Min: floor, Max: floor + replaySpan})
}
