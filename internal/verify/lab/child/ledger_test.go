package child

import (
	"encoding/json"
	"fmt"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/record"
)

func stateWith(enclaves int) *state.State {
	s := state.New()
	s.Revision, s.Cap = 12345, 24*power.Megawatt
	for i := range enclaves {
		s.Enclaves = append(s.Enclaves, &state.Enclave{Name: fmt.Sprintf("e%03d", i), Line: state.Line{Held: power.Watts(4321 * i)}})
	}
	return s
}

// plainLine is what encoding/json makes of the same state.
func plainLine(s *state.State, us int64) []byte {
	line := record.Ledger{TimeUS: us, Revision: s.Revision, Cap: s.Cap, Floors: s.Floors(), Held: map[string]power.Watts{}}
	for _, e := range s.Enclaves {
		line.Held[e.Name] = e.Held
	}
	if s.Wiring == s.Revision {
		line.Limits = map[string]power.Watts{"set now": 9000}
	}
	data, _ := json.Marshal(line)
	return append(data, '\n')
}

func TestLedgerLinesMatchPlainJSON(t *testing.T) {
	var encoder ledgerEncoder
	renamed := stateWith(3)
	renamed.Enclaves[0].Name = "a\"\x1b<é"
	wired := stateWith(2)
	wired.Wiring, wired.Circuits = wired.Revision, []*state.Circuit{
		{ListedCircuit: state.ListedCircuit{Name: "set before", Limit: 8000}, LimitSet: 1},
		{ListedCircuit: state.ListedCircuit{Name: "set now", Limit: 9000}, LimitSet: wired.Revision},
	}
	for _, s := range []*state.State{wired, stateWith(0), stateWith(5), renamed, stateWith(9)} {
		if got, want := string(encoder.line(s, 7)), string(plainLine(s, 7)); got != want {
			t.Errorf("got  %swant %s", got, want)
		}
	}
}

func BenchmarkLedgerLine(b *testing.B) {
	s := stateWith(200)
	for name, encode := range map[string]func(*state.State, int64) []byte{"plain": plainLine, "encoder": new(ledgerEncoder).line} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				encode(s, 7)
			}
		})
	}
}
