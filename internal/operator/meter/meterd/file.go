package meterd

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/meter"
	"wattlease/internal/operator/meter/source"
	"wattlease/internal/root/state"
)

// FileName is the file's usual name, in the cluster's directory.
const FileName = "meters.yaml"

// File is what a reader serves.
type File struct {
	Meters   []Entry
	Circuits []CircuitEntry
	Group    string // the name of the circuits' load

	servers map[serverKey]*source.Server
}

// Entry is one meter of the file.
type Entry struct {
	meter.Terms
	Sources Sources
}

// CircuitEntry is a circuit that has a meter, or two feeds, or both.
type CircuitEntry struct {
	Name        string
	Meter       *Entry
	Feeds       *meter.Feeds
	FeedSources []Sources // of each feed
}

var feedNames = []string{"a", "b"}

var askingOfFeeds = source.Asking{Within: 3 * meter.FeedPoll, Every: meter.FeedPoll / 2, Fresh: meter.FeedPoll / 4}

// Close ends all connections.
func (f *File) Close() {
	for _, e := range f.Meters {
		e.Sources.Close()
	}
	for _, c := range f.Circuits {
		if c.Meter != nil {
			c.Meter.Sources.Close()
		}
		for _, sources := range c.FeedSources {
			sources.Close()
		}
	}
}

// Load reads a file of meters, and the secrets that it names. It connects to nothing.
func Load(path string) (*File, error) {
	data, err := text.Read(path)
	if err != nil {
		return nil, err
	}
	p := parser{dir: filepath.Dir(path), gateways: map[string]*source.Gateway{}, servers: map[serverKey]*source.Server{}}
	f := p.file(data)
	if p.first != nil {
		return nil, fmt.Errorf("%s: %w", path, p.first)
	}
	return f, nil
}

type parser struct {
	mistakes
	dir      string // that relative paths start from
	gateways map[string]*source.Gateway
	servers  map[serverKey]*source.Server
	sockets  source.Sockets
}

func (p *parser) file(data []byte) *File {
	var documents []yaml.Node
	switch err := yaml.Load(data, &documents, yaml.WithAllDocuments()); {
	case err != nil:
		line, cause := text.ExplainSecretYAML(err, data)
		p.add(line, "%s", cause)
	case len(documents) == 0:
		p.add(1, "the file is empty: it needs a list named meters")
	case len(documents) > 1:
		p.add(documents[1].Line, "a second document starts here; remove the ---")
	}
	if p.first != nil {
		return nil
	}
	s := p.section(documents[0].Content[0], "the file", "meters", "circuits", "circuits_load", "templates")
	f := &File{Group: read(s, "circuits_load", name, "circuits"), servers: p.servers}
	meters, circuits := s.items("meters"), s.items("circuits")
	s.require(len(meters)+len(circuits) > 0, "meters", "must list at least one, unless circuits does")
	s.require(len(meters)+min(len(circuits), 1) <= state.MaxLoads, "meters", "a cluster has at most %d loads; one meter may add up several registers", state.MaxLoads)
	s.require(len(circuits) <= state.MaxCircuits, "circuits", "a cluster has at most %d", state.MaxCircuits)
	for _, item := range meters {
		f.Meters = append(f.Meters, p.machineMeter(item, f.Meters))
		s.require(len(circuits) == 0 || f.Meters[len(f.Meters)-1].Name != f.Group, "circuits_load", "a meter is named %s too", f.Group)
	}
	named := map[string]bool{}
	for i := 0; i < len(circuits) && p.first == nil; i++ {
		f.Circuits = append(f.Circuits, p.circuit(circuits[i], named))
	}
	return f
}

var meterName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func name(s string) (string, error) {
	if !meterName.MatchString(s) {
		return "", errors.New("must be 1 to 63 letters, digits, dots, dashes and underscores")
	}
	return s, nil
}

var (
	sourceKeys = []string{"modbus", "snmp", "prometheus"}
	meterKeys  = append([]string{"includes_nodes", "other_most", "other_rise", "sample", "late", "late_error", "error", "steady", "node_error", "overhead"}, sourceKeys...)
)

func (p *parser) machineMeter(node *yaml.Node, earlier []Entry) Entry {
	s := p.section(node, "a meter", append([]string{"name"}, meterKeys...)...)
	own := read(s, "name", name)
	s.what = "meter " + own
	s.require(!slices.ContainsFunc(earlier, func(o Entry) bool { return o.Name == own }), "name", "another meter has that name")
	e := p.meter(s, own)
	s.require(!e.IncludesNodes || !slices.ContainsFunc(earlier, func(o Entry) bool { return o.IncludesNodes }), "includes_nodes",
		"another meter includes them too; if each has a part of the nodes, list both sources under one meter")
	return e
}

func (p *parser) meter(s *section, name string) (e Entry) {
	e.Name, e.IncludesNodes = name, read(s, "includes_nodes", yesOrNo)
	e.OtherMost, e.OtherRise = read(s, "other_most", power.Parse), read(s, "other_rise", power.ParseReading)
	e.Sample, e.Late = read(s, "sample", duration(100*time.Millisecond, time.Minute), time.Second), read(s, "late", duration(0, time.Minute), 0)
	e.Error, e.Steady = read(s, "error", share(20), 0.01), read(s, "steady", yesOrNo, false)
	e.LateError = read(s, "late_error", duration(0, time.Second), 500*time.Millisecond)
	e.NodeError, e.Overhead = read(s, "node_error", share(20), 0.005), read(s, "overhead", share(100), 0)

	s.require(e.OtherRise <= e.OtherMost, "other_rise", "%v is above other_most, %v", e.OtherRise, e.OtherMost)
	s.require(!e.IncludesNodes || s.has("late"), "late", "is missing: say how old a reading is when it can first be read, or 0s")
	for _, key := range []string{"node_error", "overhead"} {
		s.require(e.IncludesNodes || !s.has(key), key, "means nothing unless the meter includes the nodes")
	}
	e.Sources = p.sources(s, source.Asking{Within: e.StaleAfter(), Every: e.Sample / 2, Fresh: e.PollEvery() / 2}, true)
	if p.first == nil {
		e.Source = source.Fingerprint(e.Sources)
	}
	return e
}

func (p *parser) circuit(node *yaml.Node, named map[string]bool) (c CircuitEntry) {
	s := p.section(node, "a circuit", append([]string{"name", "feeds"}, meterKeys...)...)
	c.Name = read(s, "name", name)
	s.what = "circuit " + c.Name
	s.require(!named[c.Name], "name", "another circuit has that name")
	if named[c.Name] = true; !s.has("feeds") || slices.ContainsFunc(meterKeys, s.has) {
		c.Meter = new(p.meter(s, c.Name))
	}
	if s.has("feeds") {
		feeds := p.section(new(s.values["feeds"]), s.what+": feeds", append([]string{"alone", "lost_under"}, feedNames...)...)
		c.Feeds = &meter.Feeds{Alone: read(feeds, "alone", power.Parse), LostUnder: read(feeds, "lost_under", aboveZero)}
		for _, feed := range feedNames {
			feeds.require(feeds.has(feed), feed, "is missing")
			c.FeedSources = append(c.FeedSources, p.sources(p.section(new(feeds.values[feed]), s.what+": feed "+feed, sourceKeys...), askingOfFeeds, false))
		}
		feeds.require(!slices.EqualFunc(c.FeedSources[0], c.FeedSources[1], source.Same), "b", "has the same source as a, so the loss of one feed would not show")
	}
	return c
}
