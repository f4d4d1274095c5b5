package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// TestMachines plays the transcripts in testdata/machines on the cluster of newScript, with a
// cap of 8,800 W and floors of 1,200 W. The checker watches every step. A machine is named by
// its number, and the fifth is the spare. The commands, one a line:
//
//	ask KIND [nodes=NAME] [watts=W] [min=W] [max=W] [spare]    submit a request, and wait for its answer
//	outcomes                                                   say what has become of each saved request
//	wait DURATION
//	pause M, cut M, down M                                     stop or isolate its agent, or power it down
//	up M [name=NAME] [floor=W] [min=W] [max=W]                 boot it with a new ID
//	lose-cuts M, lose-reports M                                no cut reaches it, or no report leaves it
//	rekey M                                                    restart its agent with the key of the last rotation
//	depose M                                                   cut its manager off from the roots, until it has another
//	heal                                                       end all pauses and cuts
//	backup, restore [watts=W]                                  a restore is confirmed at once
//	show
//
// `go test -run TestMachines -rewrite` writes the transcripts anew.
func TestMachines(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata/machines", func(t *testing.T, path string) {
		s := &transcript{script: newScript(t, 3, 4000)}
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			s.out.Reset()
			for line := range strings.Lines(d.Input) {
				s.do(strings.Fields(line))
			}
			return cmp.Or(s.out.String(), "ok\n")
		})
	})
}

type transcript struct {
	*script
	out    strings.Builder
	asked  []*request // those that were saved
	values map[string]string
	backup []byte
}

func (s *transcript) say(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *transcript) number(text string) (number int) {
	if _, err := fmt.Sscan(cmp.Or(text, "0"), &number); err != nil {
		s.t.Fatal(err)
	}
	return number
}

func (s *transcript) wattsOf(key string) power.Watts { return power.Watts(s.number(s.values[key])) }

func (s *transcript) do(words []string) {
	s.values = map[string]string{}
	for _, word := range words {
		key, value, _ := strings.Cut(word, "=")
		s.values[key] = cmp.Or(value, "yes")
	}
	switch words[0] {
	case "ask":
		s.submit(state.Kind(words[1]))
	case "outcomes":
		s.outcomes()
	case "wait":
		d, err := time.ParseDuration(words[1])
		if err != nil {
			s.t.Fatal(err)
		}
		s.wait(d)
	case "heal":
		for _, lift := range s.lifts {
			lift()
		}
		s.lifts = nil
	case "backup":
		s.backup = s.log.state.Snapshot()
	case "restore":
		s.restore(s.backup, s.wattsOf("watts"))
		s.until("the roots are back", func() bool { return s.log.state.Created() })
		s.confirm(confirmations...)
	case "show":
		s.show()
	default:
		s.doTo(s.node(s.number(words[1])), words[0])
	}
}

func (s *transcript) doTo(n *node, command string) {
	switch command {
	case "pause":
		s.lasting(forGood, n.pause())
	case "cut":
		s.isolate(n.self())
	case "lose-cuts":
		s.lose(cutsTo(n))
	case "lose-reports":
		s.lose(traffic(n.self(), nil, wire.KindReport))
	case "rekey":
		for _, q := range s.asked {
			if q.Kind == state.RotateKey {
				n.key = q.result.Revision
			}
		}
		s.restart(n.self())
	case "depose":
		s.depose(n)
	case "down":
		s.powerDown(n)
	case "up":
		sheet := n.sheet
		sheet.Min, sheet.Max = cmp.Or(s.wattsOf("min"), sheet.Min), cmp.Or(s.wattsOf("max"), sheet.Max)
		n.name, n.id = cmp.Or(s.values["name"], n.name), s.rng.Uint64()
		s.reinstall(n, sheet, cmp.Or(s.wattsOf("floor"), max(n.setting.Floor, sheet.Min)))
		s.setDemand(n, highest)
		s.powerUp(n)
	default:
		s.t.Fatalf("no command is named %q", command)
	}
}

func (s *transcript) submit(kind state.Kind) {
	q := s.ask(state.Request{
		Kind: kind, Nodes: s.values["nodes"], Watts: s.wattsOf("watts"), Min: s.wattsOf("min"), Max: s.wattsOf("max"), Spare: s.values["spare"] != "",
	})
	s.until("the request is answered", func() bool { return q.answered })
	if refusal := q.result.Refusal; refusal != nil {
		s.say("%s is refused: %s", kind, refusal.Message)
		return
	}
	s.asked = append(s.asked, q)
}

func (s *transcript) outcomes() {
	for _, q := range s.asked {
		word := "saved"
		switch outcome := s.log.state.Outcome(q.result.Revision); {
		case outcome.Lost:
			word = "lost"
		case outcome.ReplacedBy != 0:
			word = "replaced"
		case outcome.Enforced:
			word = "enforced"
		}
		_, what, _ := strings.Cut(describeRequest(&q.Request), " ")
		s.say("%s: %s", what, word)
	}
}

func (s *transcript) show() {
	saved := s.log.state
	line := fmt.Sprintf("cap %d, floors %d", saved.Cap, saved.Floors())
	if saved.Excess() > 0 && !saved.CapUnnamed() {
		line += fmt.Sprintf(", %d over", saved.Excess())
	}
	if saved.Recovering {
		line += ", recovering"
	}
	s.say("%s", line)
	for _, n := range s.world.nodes {
		if !n.unpowered {
			s.say("  machine %d is %s: %s", n.number+1, n.name, s.describeMachine(n))
		}
	}
	var notes []string
	for n := range saved.OffNodes() {
		notes = append(notes, fmt.Sprintf("%s is off, with a floor of %d in %s", n.Name, n.Floor, n.Home))
	}
	for _, stray := range saved.Strays() {
		notes = append(notes, fmt.Sprintf("%d is reserved for %s at %v (%s)", stray.Floor, stray.Node, stray.Addr, stray.Cause))
	}
	for n := range saved.Mismatched() {
		notes = append(notes, fmt.Sprintf("%s reports %d to %d, and a floor of %d", n.Name, n.Hardware.Min, n.Hardware.Max, n.Reserved))
	}
	for _, note := range slices.Sorted(slices.Values(notes)) {
		s.say("  %s", note)
	}
}

func (s *transcript) describeMachine(n *node) string {
	if n.limit() == n.setting.Floor {
		return fmt.Sprintf("at its floor of %d", n.setting.Floor)
	}
	return fmt.Sprintf("above its floor of %d in %s", n.setting.Floor, n.setting.Enclave)
}
