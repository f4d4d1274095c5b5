package wire

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
)

// filler sets every field of a value, so that one which fields forgets is noticed.
type filler struct {
	random *rand.Rand // nil for the longest encoding
}

func (f filler) upTo(limit uint64) uint64 {
	if f.random == nil {
		return limit
	}
	return f.random.Uint64() >> f.random.IntN(64) & limit
}

func (f filler) fill(v reflect.Value) {
	if v.Type() == reflect.TypeFor[age]() { // only a Decoder sets it
		return
	}
	switch p := v.Addr().Interface().(type) {
	case *power.Watts:
		*p = power.Watts(f.upTo(maxWatts - 1))
	case *Handle: // it is never sent
	case *Padding: // Ping.Pad takes only the room that is left
		*p = Padding(f.upTo(1<<9 - 1))
	case *water.Level:
		*p = water.Level(f.upTo(1<<20-1)) / 4
	case *[]Use: // one curve may fill a page
		*p = []Use{*filled[Use](f)}
	case **water.Curve: // as steep as an enclave of 512 nodes at 1 MW each allows
		c := new(water.Curve)
		for i := range c {
			c[i] = c[max(0, i-1)] + int64(f.upTo(1<<29-1)*f.upTo(1))
		}
		*p = []*water.Curve{nil, c, c, c}[f.upTo(3)]
	case *ranges.Set: // as scattered as a set can be among four million nodes
		*p = nil
		for i := range uint32(f.upTo(MaxAsked-1) + 1) {
			*p = append(*p, i<<15, i<<15+1)
		}
	case *[]Question: // one may fill most of a page
		*p = []Question{*filled[Question](f)}
	case *Linger:
		*p = Linger{Settle: time.Duration(f.upTo(1<<40 - 1)), Hold: datasheet.Hold(f.upTo(1<<63 - 1))}
	case *[]Answer:
		*p = []Answer{*filled[Answer](f)}
	case *Pace:
		f.fillKind(v)
		p.Part &= MaxPacingPart
	case *Dating:
		if f.fillKind(v); p.Earliest == 0 {
			*p = Dating{}
		}
	case *netip.AddrPort:
		*p = []netip.AddrPort{{}, netip.MustParseAddrPort("10.0.0.1:1"), {}, netip.MustParseAddrPort("[2001:db8::1]:65535")}[f.upTo(3)]
	case *datasheet.Sheet: // no agent reports a hold
		f.fillKind(v)
		p.Hold, p.WritesPerMin = 0, 0
	case *RelayedAnnounce: // one with no rules is from an agent that is too old
		f.fillKind(v)
		p.Announce.age.tooOld = p.Announce.Rules == 0
	case *Member:
		if f.fillKind(v); p.Hold == 0 {
			p.Widest, p.Successor, p.Reserved = 0, 0, 0
		}
	case *float64:
		*p = float64(f.upTo(1<<20-1)) / 3
	case *string:
		*p = strings.Repeat("x", int(f.upTo(MaxName)))
	case *bool:
		*p = f.upTo(1) == 1
	default:
		f.fillForHalls(v)
	}
}

func (f filler) fillForHalls(v reflect.Value) {
	switch p := v.Addr().Interface().(type) {
	case *HallTerms: // a hall never has both
		f.fillKind(v)
		*[]*power.Watts{&p.Joining, &p.Untested}[f.upTo(1)] = 0
	case *Loads:
		f.fillKind(v)
		p.Counted, p.WhenSilent = max(p.Metered, p.Counted), max(p.Metered, p.Counted, p.WhenSilent)
	case *HallPing:
		f.fillKind(v)
		p.Lesser = datasheet.Hold(f.upTo(1<<63 - 1))
	case *HallSummary: // a hall's summary names no enclave or part, and tells nothing of ramps
		f.fillKind(v)
		s := &p.Summary
		s.Uses[0].Part, s.Uses[0].Ask, s.Uses[0].StuckWithin = Whole, Ask{}, 0
		s.Uses[0].Wants = *filled[*water.Curve](f)
		*s = Summary{Tenure: Tenure{Session: s.Session}, Renewal: s.Renewal, Leader: s.Leader, Seen: s.Seen, Roster: s.Roster, Totals: s.Totals, Uses: s.Uses, Unproven: s.Unproven}
		s.Totals.FailedSensors = 0
	case *Use: // an enclave wants at most 2^29 W at all levels together, and this leaves a quarter of that for each
		if f.fillKind(v); p.Wants != nil {
			for i := range p.Wants {
				p.Wants[i] /= 4
			}
		}
	case *Ask:
		*p = Ask{power.Watts(f.upTo(maxAsk)), power.Watts(f.upTo(maxAsk)), uint8(f.upTo(patientSteps))}
	case *HallAsk:
		f.fillKind(v)
		p.Ask.Patient = 0
	case *Fraction:
		*p = Fraction(f.upTo(wholeFraction))
	case *JobPartList:
		*p = slices.Repeat(JobPartList{*filled[JobPart](f)}, MaxJobParts)
	case *[]SiteLimit:
		*p = slices.Repeat([]SiteLimit{*filled[SiteLimit](f)}, MaxComing)
	default:
		f.fillKind(v)
	}
}

func (f filler) fillKind(v reflect.Value) {
	switch {
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			f.fill(field)
		}
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			f.fill(v.Index(i))
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		f.fill(v.Index(0))
		f.fill(v.Index(1))
	case v.CanInt():
		v.SetInt(int64(f.upTo(math.MaxUint64)))
	default:
		v.SetUint(f.upTo(math.MaxUint64))
	}
}

func filled[T any](f filler) *T {
	v := new(T)
	f.fill(reflect.ValueOf(v).Elem())
	return v
}

func (f filler) messages() []Message {
	return []Message{
		filled[Announce](f), filled[Probe](f), filled[Call](f), filled[Report](f), filled[Grant](f), filled[Hello](f), filled[Welcome](f),
		filled[Summary](f), filled[Offer](f), filled[Revoke](f), filled[Roster](f), filled[Progress](f), filled[Readings](f),
		filled[Survey](f), filled[Ping](f), filled[Pong](f), filled[Reached](f), filled[RootsForNode](f), filled[RootsForManager](f),
		filled[Jobs](f), filled[Draws](f), filled[PartDraws](f), filled[Questions](f), filled[Answers](f),
		filled[RelayedProbe](f), filled[RelayedAnnounce](f), filled[Lapses](f), filled[HallSummary](f), filled[HallOffer](f), filled[RootsForHall](f),
		filled[Drawn](f), filled[HallDrawn](f), filled[HallPing](f), filled[HallPong](f), filled[PacesFound](f), filled[PacesToKeep](f),
		filled[Running](f), filled[CeilingForHall](f), filled[JobParts](f), filled[WholeJobs](f), filled[HallJobParts](f), filled[OtherHallsJobParts](f), filled[HallAsk](f),
	}
}

func encode(m Message) []byte { return new(Encoder).Append(nil, m) }

func TestEveryFieldSurvivesARoundTrip(t *testing.T) {
	f := filler{rand.New(rand.NewPCG(1, 2))}
	var d Decoder // reused, so that nothing of one message may show in the next
	for range 300 {
		for _, m := range f.messages() {
			if got, err := d.Decode(encode(m)); err != nil || !reflect.DeepEqual(got, m) {
				t.Fatalf("%+v came back as %+v, %v", m, got, err)
			}
		}
	}
	if len(f.messages()) != len(slices.DeleteFunc(d.messages, func(m Message) bool { return m == nil })) {
		t.Error("a kind of message is not tested")
	}
}

func TestLongestMessagesFit(t *testing.T) {
	for _, m := range (filler{}).messages() {
		if n := len(encode(m)); n > MaxMessage {
			t.Errorf("%T takes %d bytes", m, n)
		}
	}
}

func checkPages[T any, P item[T]](t *testing.T, f filler, message func([]T) Message) {
	t.Helper()
	items := make([]T, 512)
	for i := range items {
		items[i] = *filled[T](f)
	}
	var joined []T
	for first, page := range Pages[T, P](items) {
		if n := len(encode(message(page))); n > MaxMessage || int(first) != len(joined) || len(page) == 0 {
			t.Fatalf("the page of %T at %d, after %d items, has %d items in %d bytes", items, first, len(joined), len(page), n)
		}
		joined = append(joined, page...)
	}
	if !reflect.DeepEqual(joined, items) {
		t.Errorf("the pages of %T do not add up to the list", items)
	}
}

func TestPagesFitBesideTheLongestHeader(t *testing.T) {
	tenure, page := *filled[Tenure](filler{}), *filled[Page](filler{})
	for seed := range uint64(30) {
		f := filler{rand.New(rand.NewPCG(seed, 0))}
		if seed == 0 {
			f = filler{}
		}
		checkPages(t, f, func(p []Member) Message { return &Roster{Tenure: tenure, Page: page, Members: p} })
		checkPages(t, f, func(p []Step) Message { return &Progress{Tenure: tenure, Steps: p} })
		checkPages(t, f, func(p []Reading) Message { return &Readings{Tenure: tenure, Page: page, Nodes: p} })
		checkPages(t, f, func(p []Question) Message { return &Questions{tenure.Session, tenure.Enclave, p} })
		checkPages(t, f, func(p []Answer) Message { return &Answers{tenure.Session, tenure.Enclave, p} })
		summary, offer := filled[Summary](filler{}), filled[Offer](filler{})
		checkPages(t, f, func(p []Use) Message { summary.Uses = p; return summary })
		checkPages(t, f, func(p []PartOffer) Message { offer.Parts = p; return offer })
	}
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	bad := [][]byte{
		{}, {byte(KindCall), 3, 'a', 'b'}, {byte(KindCall), 1, 'a', 0x80},
		append(encode(&Revoke{}), make([]byte, MaxMessage)...),
		bytes.TrimSuffix(encode(&Progress{Steps: []Step{{Floor: 9}}}), []byte{9}),
		encode(&Report{Want: -1}), encode(&Report{Draw: maxWatts + 1}),
		encode(&Offer{Level: water.Level(math.NaN())}),
		encode(&Summary{Uses: []Use{{Wants: &water.Curve{5, 4}}}}),
		encode(&Call{Node: strings.Repeat("x", MaxName+1)}),
	}
	var d Decoder
	for _, data := range bad {
		if m, err := d.Decode(data); !errors.Is(err, ErrMalformed) {
			t.Errorf("%x was taken for %+v", data, m)
		}
	}
}

func TestUnknownKindsAreToldApart(t *testing.T) {
	for _, kind := range []byte{0, 255} {
		if _, err := new(Decoder).Decode([]byte{kind, 1, 2}); !errors.Is(err, ErrUnknownKind) {
			t.Errorf("kind %d: %v", kind, err)
		}
	}
}

// later is a Progress as a later version might have it, and laterStep its Step.
type later struct {
	Progress
	Steps []laterStep
	added
}

type laterStep struct {
	Step
	added
}

// added has a field of each encoding.
type added struct {
	Name  string
	Addr  netip.AddrPort
	Watts power.Watts
	Level water.Level
	Float float64
	Flag  bool
	Steps []Step
}

func (a *added) fields(c *codec) {
	c.name(&a.Name)
	c.addr(&a.Addr)
	c.watts(&a.Watts)
	c.level(&a.Level)
	c.float(&a.Float)
	c.flags(&a.Flag)
	list(c, &a.Steps)
}

func (s *laterStep) fields(c *codec) {
	s.Step.fields(c)
	s.added.fields(c)
}

func (m *later) fields(c *codec) {
	m.Tenure.fields(c)
	list(c, &m.Steps)
	m.added.fields(c)
}

func TestMessagesAndItemsCanGainFields(t *testing.T) {
	old, extra := filled[Progress](filler{}), *filled[added](filler{})
	newer := &later{Progress{Tenure: old.Tenure}, []laterStep{{old.Steps[0], extra}, {old.Steps[1], extra}}, extra}
	if got, err := new(Decoder).Decode(encode(newer)); err != nil || !reflect.DeepEqual(got, old) {
		t.Errorf("an older reader got %+v, %v", got, err)
	}
	c := codec{buf: encode(old)[1:], decoding: true}
	newer.fields(&c) // over the values that it had, as a Decoder would
	none := added{Steps: []Step{}}
	want := &later{Progress{Tenure: old.Tenure}, []laterStep{{old.Steps[0], none}, {old.Steps[1], none}}, none}
	if c.bad || !reflect.DeepEqual(newer, want) {
		t.Errorf("a newer reader got %+v", newer)
	}
	for _, m := range (filler{}).messages() {
		if got, err := new(Decoder).Decode(append(encode(m), 1, 2, 3)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%T with more fields: %+v, %v", m, got, err)
		}
	}
}

func TestFlagsCanGainFlags(t *testing.T) {
	var c codec
	c.flags(slices.Repeat([]*bool{new(true)}, 20)...)
	var first bool
	c.decoding = true
	if c.flags(&first); c.bad || !first || len(c.buf) > 0 {
		t.Errorf("got %v, and left %+v", first, c)
	}
}

// enclave returns the members of an ordinary enclave, in runs of one kind of hardware.
func enclave(run int) []Member {
	members := make([]Member, 256)
	for i := range members {
		members[i] = Member{
			Node: fmt.Sprintf("n%04d", i), Addr: netip.MustParseAddrPort("10.0.0.1:7401"), Joined: 2, Floor: 1200, FloorVersion: 2, Job: 5000,
			Hardware: math.MaxUint32, Range: datasheet.Range{Min: 1200, Max: 3100 + power.Watts(i/run)},
			Timing: datasheet.Timing{Write: time.Second / 2, Settle: time.Second, Sample: time.Second, Window: time.Second},
		}
	}
	return members
}

func rosterBytes(t *testing.T, members []Member) (total int) {
	for _, page := range Pages(members) {
		data := encode(&Roster{Members: page})
		if got, err := new(Decoder).Decode(data); err != nil || !reflect.DeepEqual(got, &Roster{Members: page}) {
			t.Fatalf("%+v came back as %+v, %v", page, got, err)
		}
		total += len(data)
	}
	return total
}

func TestNeighboursShareTheirHardware(t *testing.T) {
	bare := enclave(256)
	for i := range bare {
		bare[i].Range, bare[i].Timing = datasheet.Range{}, datasheet.Timing{}
	}
	least := rosterBytes(t, bare)
	for _, run := range []int{256, 100} {
		if more := rosterBytes(t, enclave(run)) - least; more > 256*3/2 {
			t.Errorf("in runs of %d, hardware takes %d bytes on top of %d", run, more, least)
		}
	}
	t.Logf("%d bytes without hardware, %d with one kind, %d if all differ", least, rosterBytes(t, enclave(256)), rosterBytes(t, enclave(1)))
}

func recode(tb testing.TB) func() {
	var e Encoder
	var d Decoder
	roster, buf := &Roster{Members: enclave(256)[:30]}, make([]byte, 0, MaxMessage)
	return func() {
		if _, err := d.Decode(e.Append(buf, roster)); err != nil {
			tb.Fatal(err)
		}
	}
}

func TestListsDoNotAllocate(t *testing.T) {
	if n := testing.AllocsPerRun(100, recode(t)); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkRosterPage(b *testing.B) {
	f := recode(b)
	for b.Loop() {
		f()
	}
}

func FuzzDecoder(f *testing.F) {
	for _, m := range (filler{rand.New(rand.NewPCG(1, 2))}).messages() {
		f.Add(encode(m))
	}
	for _, m := range []Message{&Report{Node: "n1", Floor: 1, Counters: []Counter{{}}}, &Grant{Node: "n1", Asks: []Span{{}}}} {
		f.Add(pack(m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := new(Decoder).Decode(data)
		if err != nil {
			return
		}
		canonical := encode(m)
		again, err := new(Decoder).Decode(canonical)
		if err != nil || !bytes.Equal(encode(again), canonical) {
			t.Fatalf("%+v does not survive a round trip: %v", m, err)
		}
	})
}

func TestAPaddedPingIsAsLongAsAMessageCanBe(t *testing.T) {
	for _, ping := range []*Ping{{Node: "n1", Survey: 1}, filled[Ping](filler{})} {
		if ping.Pad(); len(encode(ping)) != MaxMessage {
			t.Errorf("%+v takes %d bytes", ping, len(encode(ping)))
		}
	}
}

// Most of a cluster's messages are these two, with numbers of about these sizes. They vary, or the processor would foresee every length.
func BenchmarkReportAndGrant(b *testing.B) {
	const run, now = 1<<63 + 1, 1 << 50
	r, fence := rand.New(rand.NewPCG(1, 1)), lease.Fence{Epoch: 1 << 60, Revision: 5000}
	watts := func() power.Watts { return power.Watts(r.IntN(3) * r.IntN(1500)) }
	var pairs [4096][2]Message
	for i := range pairs {
		report := &Report{
			Node: "n012345", Run: run, Hardware: 1 << 31, Fence: fence, Clock: now, Acked: r.Uint64N(256), Holding: watts(), Landed: watts(), Until: now, Draw: watts(),
			Awaits: 901, Above: watts(), Renew: r.IntN(2) == 0, Obeying: true, Sensed: Sensed{Count: 2, Age: time.Duration(r.IntN(1 << 22)), Draw: watts(), Bound: 2600, MeanDraw: 2600, MeanBound: 2600, Error: watts()},
		}
		if report.Renew {
			report.Seconds, report.Counters = Seconds{1 << 30, [3]power.Watts{2600, 2600, 2600}}, []Counter{{1 << 40, Counts{Millis: 1 << 20, Joules: 1 << 22}}}
		}
		pairs[i] = [...]Message{report, &Grant{
			Node: "n012345", Run: run, Fence: fence, Seq: 901, Enclave: "e025", Floor: 1200, Headroom: watts(), Want: 2600, Job: 1 << 30, Until: now, Anchor: now, Ack: r.IntN(3) == 0,
		}}
	}
	var encoder Encoder
	var decoder Decoder
	buf := make([]byte, 0, MaxMessage)
	for i := 0; b.Loop(); i++ {
		for _, m := range pairs[i%len(pairs)] {
			if _, err := decoder.Decode(encoder.AppendPacked(buf, m)); err != nil {
				b.Fatal(err)
			}
		}
	}
}
