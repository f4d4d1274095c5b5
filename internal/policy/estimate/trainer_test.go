package estimate_test

import (
	"fmt"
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
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/testutil/installed"
)

// The weights are only as good as the trainer's likeness to the product.
func TestTheTrainerIsLikeTheProduct(t *testing.T) {
	t.Parallel()
	installed.Program(t, "g++")
	program := trainer(filepath.Join(t.TempDir(), "trainer"))
	if out, err := exec.Command("../../../tools/trainer/build", string(program), "-O1").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, class := range []string{"quick", "middling", "lagging", "slow", "sliding", "untimed"} {
		t.Run("in its estimator/"+class, func(t *testing.T) {
			t.Parallel()
			var r replay
			for lesson := range 12 {
				for line := range strings.Lines(program.run(t, "", "transcribe", class, strconv.Itoa(1+lesson))) {
					r.follow(t, line)
				}
			}
			// Rounding now and then puts a want on the other side of a dead band, or a draw on the other side of a dip.
			if t.Logf("%d of %d wants differ", r.differ, r.compared); r.compared < 5000 || r.differ > r.compared/100 {
				t.Error("the two estimators are not the same")
			}
		})
		t.Run("and has trained the weights/"+class, func(t *testing.T) {
			t.Parallel()
			if shipped, none := program.loss(t, class, "weights/"+class), program.loss(t, class, "/dev/zero"); shipped > 0.85*none {
				t.Errorf("the shipped weights lose %.2f, and zeros %.2f", shipped, none)
			}
		})
	}
	for class, device := range map[string]string{"quick": "ideal", "middling": "inband", "slow": "bmc", "sliding": "gpu"} {
		for name, text := range map[string]string{"swinging": swinging, "synchronous": synchronous} {
			t.Run("in its scores/"+device+"/"+name, func(t *testing.T) {
				t.Parallel()
				compareScores(t, program, class, fmt.Sprintf(text, device))
			})
		}
	}
}

// trainer is the path of the program.
type trainer string

// run gives it the weights that are shipped.
func (p trainer) run(t *testing.T, input, verb, class string, rest ...string) string {
	t.Helper()
	command := exec.Command(string(p), append([]string{verb, class, "weights/" + class}, rest...)...)
	command.Stdin = strings.NewReader(input)
	out, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return string(out)
}

// loss returns the mean over a few lessons that training never draws.
func (p trainer) loss(t *testing.T, class, weights string) (loss float64) {
	t.Helper()
	out, err := exec.Command(string(p), "check", class, weights, "12").CombinedOutput()
	_, rest, _ := strings.Cut(string(out), " all ")
	if _, unread := fmt.Sscan(rest, &loss); err != nil || unread != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return loss
}

// replay tells an Enclave what the trainer's was told, and compares their wants.
type replay struct {
	member  wire.Member // what all have in common
	enclave *estimate.Enclave
	nodes   []estimate.Node
	roster  []wire.Member

	compared, differ int
}

// span is so wide that rounding to watts does not matter.
const span = 1_000_000

func parts(x float64) power.Watts    { return power.Watts(math.Round(x * span)) }
func millis(x float64) time.Duration { return time.Duration(x) * time.Millisecond }

// follow takes a line of a transcript, as play.h writes them.
func (r *replay) follow(t *testing.T, line string) {
	t.Helper()
	words := strings.Fields(line)
	var x []float64
	for _, word := range words[1:] {
		number, err := strconv.ParseFloat(word, 64)
		if err != nil {
			t.Fatal(err)
		}
		x = append(x, number)
	}
	switch now := clock.Time(millis(x[0])); words[0] {
	case "device":
		r.member.Timing = datasheet.Timing{Write: millis(x[0]), Settle: millis(x[1]), Sample: millis(x[2]), Window: millis(x[3])}
		r.member.Range = datasheet.Range{Min: parts(x[4]), Max: parts(x[4]) + span}
	case "start":
		r.enclave, r.nodes, r.roster = &estimate.Enclave{}, make([]estimate.Node, int(x[1])), make([]wire.Member, int(x[1]))
	case "member":
		m := r.member
		m.Job, m.JobRange.Lockstep, m.Priority = uint64(x[2]), x[3] > 0, [...]power.Priority{power.High, power.Normal, power.Low}[int(x[4])]
		r.roster[int(x[1])] = m
	case "regroup":
		r.enclave.Regroup(now, func(yield func(*estimate.Node, *wire.Member) bool) {
			for i := range r.nodes {
				if !yield(&r.nodes[i], &r.roster[i]) {
					return
				}
			}
		})
	case "hear":
		r.nodes[int(x[1])].Hear(now, r.report(now, clock.Time(millis(x[2])), x[3:]), estimate.Supply{Scarce: x[14] > 0, Tight: x[15] > 0, Quick: x[16] > 0})
	case "parts":
		for range r.enclave.Parts() {
		}
	case "whole":
		r.enclave.Hear(now, uint64(x[1]), estimate.Part{Nodes: int(x[2]), Want: float32(x[3]), Top: float32(x[4]), Draw: float32(x[5]), Pinned: float32(x[6])})
	case "update":
		r.enclave.Update(now, func(int) {})
	case "wants":
		n := &r.nodes[int(x[1])]
		if r.compared++; math.Abs(float64(n.Want-r.member.Range.Min)/span-x[2]) > 0.01 || math.Abs(float64(n.Extra)-x[3]) > 0.02 {
			r.differ++
		}
	default:
		t.Fatalf("a stray line: %s", line)
	}
}

// report takes the fields of a Reading in the trainer's order, and then the want that another manager had found.
func (r *replay) report(now, taken clock.Time, x []float64) *wire.Report {
	const count = 1 << 20
	watts := func(part float64) power.Watts { return r.member.Range.Min + parts(part) }
	return &wire.Report{Clock: now, Floor: watts(0), Want: watts(x[10]), Sensed: wire.Sensed{
		Age: now.Sub(taken), Draw: watts(x[0]), Bound: watts(x[1]), MeanDraw: watts(x[2]), MeanBound: watts(x[3]), AtBound: x[4] > 0,
		Count: count, Pinned: uint32(x[5] * count), Error: parts(x[6]), Doubt: parts(x[7]), Unsteady: parts(x[8]), Flag: x[9] > 0,
	}}
}
