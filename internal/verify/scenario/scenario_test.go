package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const everything = `name: all
duration: 60s
machine:
  nodes: 300
  cap: 750kW
  enclave_size: 128
  idle: 0
  device: {write: 20ms, flag: false}
  types: [{name: cpu, nodes: "n[0201-0300]", min: 300W, max: 900W, idle: 300W, device: bmc}, {nodes: n0200, idle: 5W}]
  circuits: [{name: rack, nodes: "n[0199-0202]", limit: 3kW}, {name: row, nodes: "n[0101-0300]", limit: 400kW}]
jobs:
  - &first
    id: "null"
    nodes: n[0001-0010]
    start: 1s
    end: 20s
    priority: high
    announce: false
    power: [[0s, 3kW], [4s, 1600]]
    period: 5s
    spread: 0.03
    noise: 0.02
    skew: 150ms
  - {<<: *first, id: 2, nodes: n0011, sync: 200ms, wait: 1.5kW, curve: 0.5}
  - {id: flat, nodes: n0001, start: 20s, power: 9kW}
events:
  - {at: 9s, do: set_cap, cap: 700kW, expect: ok}
  - {at: 1s, do: set_floor, nodes: n0001, floor: 2kW}
  - {at: 2s, do: move, nodes: "n[0001-0064]", to: east, expect: refused}
  - {at: 3s, do: kill, target: ["root:leader", "manager:east"], for: 0s, disk: old}
  - {at: 4s, do: pause, target: "root:follower"}
  - {at: 5s, do: cut, target: n0007, from: ["root:2", "manager:all"], for: 2s, one_way: true}
  - {at: 6s, do: degrade, target: "manager:1", for: 1s, loss: 0.1, duplicate: 0.2, delay: 5ms, jitter: 250us}
  - {at: 7s, do: drift, target: "root:all", rate: -1, for: 1s}
  - {at: 8s, do: set_limit, circuit: rack, limit: 9kW}
  - {at: 9.5s, do: set_limit, circuit: none, limit: 9kW, expect: refused}
`

func mustParse(t testing.TB, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func roundTrip(t testing.TB, s *Scenario) {
	t.Helper()
	data, err := Marshal(s)
	if err != nil {
		t.Fatal(err)
	}
	if again := mustParse(t, string(data)); !reflect.DeepEqual(s, again) {
		t.Errorf("changed by Marshal:\n%s", data)
	}
}

func TestParse(t *testing.T) {
	s := mustParse(t, everything)
	roundTrip(t, s)
	m := s.Machine
	if m.Min != 1200 || m.Max != 3100 || m.Idle != 0 || m.Enclaves() != 2 || m.EnclaveOf(300) != "e002" {
		t.Errorf("machine %+v", m)
	}
	if cpu, other := m.Sheet(201), m.Sheet(200); cpu.Max != 900 || cpu.Name() != "bmc" || other != m.Sheet(1) || other.Write != 20*time.Millisecond {
		t.Errorf("sheets %+v and %+v", cpu, other)
	}
	if raised := mustParse(t, strings.Replace(everything, "cap: 700kW", "cap: 800kW", 1)); m.Feed != 750_000 || raised.Machine.Feed != 800_000 {
		t.Errorf("feeds %s and %s", m.Feed, raised.Machine.Feed)
	}
	if idle := s.Share(200, 200).Traces(200, 200)[0].Demand(0); idle != 5 {
		t.Errorf("a typed node idles at %s", idle)
	}
	if j := s.Jobs; !j[1].Unannounced || j[1].Class().String() != "normal" || j[2].Unannounced || j[2].End != time.Minute {
		t.Errorf("jobs %+v", j)
	}
	if e := s.Events; e[0].Do != SetFloor || e[2].For == 0 || e[3].For != 0 || e[4].From[0].N != 2 {
		t.Errorf("events %+v", e)
	}
	if saved := mustParse(t, "\ufeff"+strings.ReplaceAll(everything, "\n", "\r\n\r\n")); !reflect.DeepEqual(s, saved) {
		t.Error("a byte-order mark, CRLF and blank lines changed the scenario")
	}
	asJSON := mustParse(t, "{\n\t\"duration\":\"1s\",\n\t\"machine\":{\"nodes\":100000,\"cap\":2.5e8},\"jobs\":null\n}")
	if m := asJSON.Machine; m.Cap != 250e6 || m.NodeName(1) != "n000001" {
		t.Errorf("machine %+v", m)
	}
}

func TestJSONMayEscapeAnyCharacter(t *testing.T) {
	s, err := Parse([]byte(`{"name": "\ud83d\ude80 \\ud83d\\ude80 \u00e9", "duration": "1s", "machine": {"nodes": 64, "cap": 100000, "circuits": []}}`))
	if err != nil || s.Name != `🚀 \ud83d\ude80 é` {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestShippedScenarios(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	hard, _ := filepath.Glob("../../../scenarios/hard/*.yaml")
	if len(paths) == 0 || len(hard) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range append(paths, hard...) {
		s, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		roundTrip(t, s)
	}
}

func TestMistakes(t *testing.T) {
	sixDeep := ""
	for _, name := range "abcde" {
		sixDeep += fmt.Sprintf(`{name: %c, nodes: "n[0101-0300]", limit: 1MW}, `, name)
	}
	for _, c := range []struct {
		old, new string
		line     int
		cause    string
	}{
		{everything, "# nothing\n", 1, "empty"},
		{everything, "just words", 1, "mapping"},
		{"duration: 60s", "duration: 60", 2, "unit"},
		{"  cap: 750kW\n", "", 4, "cap: is missing"},
		{"750kW", "750mW", 5, "milliwatts"},
		{"750kW", "750", 5, "lowest cap that fits is 270kW"},
		{"idle: 0", "idel: 0", 7, `no key "idel"`},
		{"idle: 0", "nodes: 1", 7, "already defined"},
		{"  idle: 0", "\tidle: 0", 7, "not tabs"},
		{"idle: 0", "roots: 2", 7, "3 to 7"},
		{"idle: 0", "feed: 700kW", 5, "above the feed"},
		{"limit: 3kW", "limit: 2999W", 10, "lowest limit that fits is 3kW"},
		{"name: row", "name: rack", 10, "another circuit"},
		{"n[0101-0300]", "n[0201-0300]", 10, `"rack" and "row" share n[0201-0202],`},
		{"n[0101-0300]", "n[0101-0200]", 10, `"rack" and "row" share n[0199-0200],`},
		{"circuits: [", "circuits: [" + sixDeep, 10, `"rack" lies inside 6 others`},
		{"circuits: [", "circuits: [" + strings.Repeat("{},", MaxCircuits), 10, "at most 10000"},
		{"write: 20ms", "write: 11s", 8, "10s"},
		{"nodes: n0200", "nodes: n0201", 9, `already has the type "cpu"`},
		{"max: 900W", "max: 300W", 9, "above min"},
		{"circuit: rack", "circuit: reck", 35, `no circuit "reck"`},
		{"n[0001-0010]", "n[1-10]", 14, "n0001 to n0300"},
		{"priority: high", "priority: top", 17, "priority"},
		{"[4s, 1600]", "[0s, 1600]", 19, "later"},
		{"period: 5s", "period: 4s", 20, "longer"},
		{"spread: 0.03", "spread: 3", 21, "fraction"},
		{"sync: 200ms", "sync: 0s", 24, "50ms or more"},
		{"sync: 200ms", "sync: null", 24, "without sync"},
		{"curve: 0.5", "curve: 0", 24, "above 0"},
		{"start: 20s", "start: 19s", 25, `job "null" has until 20s`},
		{"at: 9s", "at: 61s", 27, "after the end"},
		{"expect: ok", "for: 1s", 27, `no key "for"`},
		{`"n[0001-0064]"`, "n[0001-0064]", 29, "quotes"},
		{"manager:east", "manager:west", 30, "no enclave"},
		{"do: pause", "do: freeze", 31, "not one of"},
		{"root:2", "root:4", 32, "root:1 to root:3"},
		{"rate: -1", "rate: 0.06", 34, "0.05"},
		{`"root:all"`, "n0001", 34, "stopped"},
	} {
		_, err := Parse([]byte(strings.Replace(everything, c.old, c.new, 1)))
		if bad, ok := errors.AsType[*Error](err); !ok || bad.Line != c.line || !strings.Contains(bad.Cause, c.cause) {
			t.Errorf("%q: got %v, want line %d and %q", c.new, err, c.line, c.cause)
		}
	}
}

func TestDemand(t *testing.T) {
	// The first output of SplitMix64 from state 0, as published with it.
	if got, want := uniform(0, 0), float64(0xe220a8397b1dcdaf)/(1<<63)-1; got != want {
		t.Errorf("uniform(0, 0) = %v, want %v", got, want)
	}
	s := mustParse(t, everything)
	data, _ := json.Marshal(s.Share(1, 2))
	var share Scenario
	if err := json.Unmarshal(data, &share); err != nil || len(share.Jobs) != 2 {
		t.Fatalf("share %s: %v", data, err)
	}
	whole, part := s.Traces(1, 300)[0], share.Traces(1, 2)[0]
	span := whole.Span(-time.Second)
	for ms := range 61_000 {
		at, want := time.Duration(ms)*time.Millisecond, 0.0
		if ms >= 1000 && ms < 20_000 {
			late := 150 * (uniform(1, 1<<31) + 1) / 2
			want = map[bool]float64{true: 3000, false: 1600}[math.Mod(max(0, float64(ms-1000)-late), 5000) < 4000]
			want = min(3100, want*(1+0.03*uniform(1, 0)+0.02*uniform(1, uint64(1+(ms+137)/500))))
		} else if ms >= 20_000 && ms < 60_000 {
			want = 3100
		}
		if at >= span.Until {
			span = whole.Span(at)
		}
		if int(span.Demand) != int(want+0.5) || part.Demand(at) != span.Demand {
			t.Fatalf("at %s the span has %d and the share %d; want %.1f", at, span.Demand, part.Demand(at), want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(everything)
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := Parse([]byte(text)); err == nil {
			roundTrip(t, s)
		}
	})
}

func BenchmarkDemand(b *testing.B) {
	trace := mustParse(b, everything).Traces(1, 1)[0]
	for b.Loop() {
		trace.Demand(7 * time.Second)
	}
}
