package seal

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/protocol/wire"
	_ "wattlease/internal/testutil/fixedseed"
)

var secret = Key{1}

func node(name string) *Sealer { return ForNodes(map[string]Key{name: secret.Node(name)}) }

func sealed(t testing.TB, s *Sealer, m wire.Message) []byte {
	t.Helper()
	data, err := s.Seal(nil, m)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func expect(t *testing.T, s *Sealer, data []byte, want error) {
	t.Helper()
	if _, err := s.Open(data); !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func TestOnlyTheAddresseeOpensAMessage(t *testing.T) {
	parties := map[string]*Sealer{
		"a": node("a"), "b": node("b"), "m1": ForManager(secret, 1), "m2": ForManager(secret, 2), "root": ForRoot(secret),
	}
	session := wire.Session{Manager: 1, Run: 7}
	for _, c := range []struct {
		from    string
		message wire.Message
		to      []string
	}{
		{"a", &wire.Announce{Node: "a"}, []string{"root", "m1", "m2"}},
		{"root", &wire.Probe{Node: "a"}, []string{"a"}},
		{"m1", &wire.Probe{Node: "a"}, []string{"a"}},
		{"a", &wire.Report{Node: "a", Draw: 2000}, []string{"m1", "m2"}},
		{"m1", &wire.Grant{Node: "a", Headroom: 500}, []string{"a"}},
		{"m1", &wire.Hello{Session: session}, []string{"root"}},
		{"root", &wire.Welcome{Session: session}, []string{"m1"}},
	} {
		data := sealed(t, parties[c.from], c.message)
		for name, s := range parties {
			got, err := s.Open(data)
			if handle := handleIn(got); handle != nil {
				*handle = 0
			}
			if slices.Contains(c.to, name) && !reflect.DeepEqual(got, c.message) || !slices.Contains(c.to, name) && !errors.Is(err, ErrMisaddressed) {
				t.Errorf("%T from %s, at %s: %+v, %v", c.message, c.from, name, got, err)
			}
		}
	}
}

func TestANodesKeyIsGoodForThatNodeAlone(t *testing.T) {
	stolen := secret.Node("a")
	asB := ForNodes(map[string]Key{"b": stolen})
	expect(t, ForManager(secret, 1), sealed(t, asB, &wire.Report{Node: "b"}), ErrSignature)
	asManager := ForManager(stolen, 1)
	expect(t, node("b"), sealed(t, asManager, &wire.Grant{Node: "b"}), ErrSignature)
	expect(t, ForRoot(secret), sealed(t, asManager, &wire.Hello{Session: wire.Session{Manager: 1}}), ErrSignature)
}

func TestDamagedDatagramsAreRefusedAndLeaveNoTrace(t *testing.T) {
	manager, data := ForManager(secret, 1), sealed(t, node("a"), &wire.Report{Node: "a"})
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, d := range [][]byte{damaged, data[:bit/8]} {
			if _, err := manager.Open(d); err == nil {
				t.Fatalf("%x was accepted", d)
			}
		}
	}
	if len(manager.nodes) != 0 {
		t.Errorf("forgeries took up %d channels", len(manager.nodes))
	}
	expect(t, manager, make([]byte, MaxDatagram+1), ErrOversized)
	expect(t, manager, append([]byte{version + 1}, data[1:]...), ErrVersion)
	expect(t, manager, data, nil)
	expect(t, manager, data, ErrReplayed)
}

func TestAnotherVersionIsNamedOnlyIfAuthentic(t *testing.T) {
	// Both were sealed by the last release with datagram version 1.
	for want, released := range map[VersionError]string{
		{Sender: "node n0001", Version: 1, Node: "n0001"}: "01184b4affb0aba873000000000000000101056e30303031005ff961f3e884733ad96beb1d6b06bb58",
		{Sender: "manager 3", Version: 1}:                 "01302ad17b7b7a9907000000000000000105030700000072a2ade17f1931eab7336d8f52ad8a43",
	} {
		data, _ := hex.DecodeString(released)
		data, _ = Split(data)
		expect(t, ForRoot(secret), data, want)
		expect(t, ForRoot(Key{2}), data, ErrVersion)
	}
	unknown := sealed(t, node("a"), &wire.Report{Node: "a"})
	unknown[headerSize] = 200
	expect(t, ForManager(secret, 1), unknown, ErrKind)
}

func TestSealRefusesWhatCannotBeSent(t *testing.T) {
	if _, err := node("a").Seal(nil, &wire.Grant{Node: "a"}); !errors.Is(err, ErrMisaddressed) {
		t.Errorf("a node's grant: %v", err)
	}
	if _, err := ForRoot(secret).Seal(nil, &wire.Roster{Members: make([]wire.Member, 500)}); !errors.Is(err, ErrOversized) {
		t.Errorf("an unpaged roster: %v", err)
	}
}

func TestReorderingPassesHoweverManyOthersTheSenderHas(t *testing.T) {
	manager, a := ForManager(secret, 1), node("a")
	var toA [][]byte
	for range 400 {
		toA = append(toA, sealed(t, manager, &wire.Grant{Node: "a"}))
		for range 100 {
			sealed(t, manager, &wire.Grant{Node: "b"})
		}
	}
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(toA), func(i, j int) { toA[i], toA[j] = toA[j], toA[i] })
	for _, want := range []error{nil, ErrReplayed} {
		for _, data := range toA {
			expect(t, a, data, want)
		}
	}
}

func TestRecentRunsAreRememberedInBoundedMemory(t *testing.T) {
	manager, live := ForManager(secret, 1), node("a")
	first := sealed(t, live, &wire.Report{Node: "a"})
	expect(t, manager, first, nil)
	var restarts [][]byte
	for range 20 {
		restarts = append(restarts, sealed(t, node("a"), &wire.Report{Node: "a"}))
		expect(t, manager, restarts[len(restarts)-1], nil)
		expect(t, manager, sealed(t, live, &wire.Report{Node: "a"}), nil)
	}
	for _, data := range append(restarts[len(restarts)-nodeMemory.runs+1:], first) {
		expect(t, manager, data, ErrReplayed)
	}
	if n := 1 + len(manager.nodes["a"].heard.earlier); n != nodeMemory.runs {
		t.Errorf("%d runs are kept", n)
	}
}

func TestWindowAgainstASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const words = 4
		w, seen := window{seen: make([]uint64, words)}, map[uint64]bool{}
		var newest int
		for _, step := range rapid.SliceOfN(rapid.OneOf(rapid.IntRange(-300, 300), rapid.IntRange(-3, 3)), 50, 300).Draw(t, "steps") {
			counter := max(1, newest+step)
			switch admitted := w.admit(uint64(counter)); {
			case admitted && seen[uint64(counter)]:
				t.Fatalf("%d was admitted twice", counter)
			case !admitted && !seen[uint64(counter)] && newest-counter <= (words-1)*wordBits:
				t.Fatalf("%d was refused, with %d the newest", counter, newest)
			}
			seen[uint64(counter)], newest = true, max(newest, counter)
		}
	})
}

func TestTagsAreThoseOfTheStandardLibrary(t *testing.T) {
	var s signer
	rapid.Check(t, func(t *rapid.T) {
		key, data := rapid.Make[Key]().Draw(t, "key"), rapid.SliceOfN(rapid.Byte(), 0, MaxDatagram).Draw(t, "data")
		mac := hmac.New(sha256.New, key[:])
		mac.Write(data)
		if got, want := s.tag(&key, data), mac.Sum(nil)[:tagSize]; !bytes.Equal(got, want) {
			t.Fatalf("got %x, want %x", got, want)
		}
	})
}

func TestKeysDoNotPrint(t *testing.T) {
	var out bytes.Buffer
	key := Key{0: 211, 1: 211}
	fmt.Fprintf(&out, "%v %+v", key, struct{ K Key }{key})
	slog.New(slog.NewJSONHandler(&out, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}})).Info("", "key", key)
	if strings.Contains(out.String(), "211") {
		t.Error(out.String())
	}
}

func exchange(t testing.TB) func() {
	names := []string{"n0001", "n0002"}
	a, manager := ForNodes(map[string]Key{"n0001": secret.Node("n0001"), "n0002": secret.Node("n0002")}), ForManager(secret, 1)
	report, buf := &wire.Report{Node: "n0001", Run: 1 << 63, Clock: 1 << 50, Until: 1 << 50}, make([]byte, 0, MaxDatagram)
	return func() {
		report.Acked++
		report.Node = names[report.Acked%2]
		data, _ := a.Seal(buf, report)
		if _, err := manager.Open(data); err != nil {
			t.Fatal(err)
		}
	}
}

func TestSealAndOpenDoNotAllocate(t *testing.T) {
	if n := testing.AllocsPerRun(100, exchange(t)); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkSealAndOpen(b *testing.B) {
	f := exchange(b)
	for b.Loop() {
		f()
	}
}

// FuzzOpen holds no key of the receivers' cluster, so nothing may ever open.
func FuzzOpen(f *testing.F) {
	f.Add(sealed(f, node("a"), &wire.Report{Node: "a"}))
	f.Add(sealed(f, ForManager(secret, 1), &wire.Grant{Node: "a"}))
	f.Add(sealed(f, ForManager(secret, 1), &wire.Hello{Session: wire.Session{Manager: 1}}))
	f.Add(sealed(f, ForRoot(secret), &wire.Roster{Members: []wire.Member{{Node: "a"}}}))
	other := Key{2}
	receivers := []*Sealer{ForRoot(other), ForManager(other, 1), ForNodes(map[string]Key{"a": other})}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, s := range receivers {
			first, _ := Split(data)
			if m, err := s.Open(first); err == nil || len(s.nodes) > 1 || len(s.managers) > 0 {
				t.Fatalf("opened %+v, or kept state for it", m)
			}
		}
	})
}

// A manager's keys do not fit the processor's cache, and its nodes speak in no order.
func BenchmarkOpenAmongManyNodes(b *testing.B) {
	keys, manager := map[string]Key{}, ForManager(secret, 1)
	for i := range 50_000 {
		name := fmt.Sprint("n", i)
		keys[name] = secret.Node(name)
	}
	agent, names := ForNodes(keys), slices.Collect(maps.Keys(keys))
	report, buf := &wire.Report{Run: 1 << 63, Clock: 1 << 50, Until: 1 << 50}, make([]byte, 0, MaxDatagram)
	for b.Loop() {
		report.Node = names[rand.N(len(names))]
		data, _ := agent.Seal(buf, report)
		if _, err := manager.Open(data); err != nil {
			b.Fatal(err)
		}
	}
}

func TestEachOfANodesKeysIsGoodForItsSerialAlone(t *testing.T) {
	manager, old, current := ForManager(secret, 1), node("a"), ForNodes(map[string]Key{"a": secret.NodeKey("a", 70)})
	expect(t, manager, sealed(t, old, &wire.Report{Node: "a", Serial: 70}), ErrSignature)
	expect(t, manager, sealed(t, current, &wire.Report{Node: "a", Serial: 71}), ErrSignature)
	expect(t, old, sealed(t, manager, &wire.Grant{Node: "a", Serial: 70}), ErrSignature)
	expect(t, current, sealed(t, manager, &wire.Grant{Node: "a"}), ErrSignature)

	report := sealed(t, current, &wire.Report{Node: "a", Serial: 70})
	expect(t, manager, report, nil)
	for range 2 * nodeMemory.runs { // the old key's runs displace none of the new one's, and reset no counter
		expect(t, manager, sealed(t, node("a"), &wire.Report{Node: "a"}), nil)
		expect(t, current, sealed(t, manager, &wire.Grant{Node: "a", Serial: 70}), nil)
	}
	expect(t, manager, report, ErrReplayed)
}
