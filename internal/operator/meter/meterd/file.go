package meterd

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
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

// Entry is one meter of the file. Its reading is the sum of its sources'.
type Entry struct {
	meter.Terms
	Sources []source.Source
}

// Load reads a file of meters, and the secrets that it names. It connects to nothing.
func Load(path string) ([]Entry, error) {
	data, err := text.Read(path)
	if err != nil {
		return nil, err
	}
	p := parser{dir: filepath.Dir(path), gateways: map[string]*source.Gateway{}}
	entries := p.file(data)
	if p.first != nil {
		return nil, fmt.Errorf("%s: %w", path, p.first)
	}
	return entries, nil
}

type parser struct {
	mistakes
	dir      string // that relative paths start from
	gateways map[string]*source.Gateway
}

func (p *parser) file(data []byte) (entries []Entry) {
	var documents []yaml.Node
	switch err := yaml.Load(data, &documents, yaml.WithAllDocuments()); {
	case err != nil:
		line, cause := text.ExplainYAML(err, data)
		cause, _, _ = strings.Cut(cause, ", in or just before") // the line may hold a secret
		p.add(line, "%s", cause)
	case len(documents) == 0:
		p.add(1, "the file is empty: it needs a list named meters")
	case len(documents) > 1:
		p.add(documents[1].Line, "a second document starts here; remove the ---")
	}
	if p.first != nil {
		return nil
	}
	s := p.section(documents[0].Content[0], "the file", "meters")
	items := s.items("meters")
	s.require(len(items) > 0, "meters", "must list at least one")
	s.require(len(items) <= state.MaxLoads, "meters", "a cluster has at most %d loads; one meter may add up several registers", state.MaxLoads)
	for _, item := range items {
		entries = append(entries, p.meter(item, entries))
	}
	return entries
}

var meterName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func name(s string) (string, error) {
	if !meterName.MatchString(s) {
		return "", errors.New("must be 1 to 63 letters, digits, dots, dashes and underscores")
	}
	return s, nil
}

func (p *parser) meter(node *yaml.Node, earlier []Entry) (e Entry) {
	s := p.section(node, "a meter",
		"name", "includes_nodes", "other_most", "other_rise", "sample", "late", "error", "steady", "node_error", "overhead", "modbus", "snmp", "prometheus")
	e.Name = read(s, "name", name)
	s.what = "meter " + e.Name
	e.IncludesNodes = read(s, "includes_nodes", yesOrNo)
	e.OtherMost, e.OtherRise = read(s, "other_most", power.Parse), read(s, "other_rise", power.ParseReading)
	e.Sample, e.Late = read(s, "sample", duration(100*time.Millisecond, time.Minute), time.Second), read(s, "late", duration(0, time.Minute), 0)
	e.Error, e.Steady = read(s, "error", share(20), 0.01), read(s, "steady", yesOrNo, false)
	e.NodeError, e.Overhead = read(s, "node_error", share(20), 0.005), read(s, "overhead", share(100), 0)

	s.require(!slices.ContainsFunc(earlier, func(o Entry) bool { return o.Name == e.Name }), "name", "another meter has that name")
	s.require(e.OtherRise <= e.OtherMost, "other_rise", "%v is above other_most, %v", e.OtherRise, e.OtherMost)
	if e.IncludesNodes {
		s.require(!slices.ContainsFunc(earlier, func(o Entry) bool { return o.IncludesNodes }), "includes_nodes",
			"another meter includes them too; if each has a part of the nodes, list both sources under one meter")
		s.require(s.has("late"), "late", "is missing: say how old a reading is when it can first be read, or 0s")
	}
	for _, key := range []string{"node_error", "overhead"} {
		s.require(e.IncludesNodes || !s.has(key), key, "means nothing unless the meter includes the nodes")
	}
	e.Sources = p.sources(s, &e.Terms)
	return e
}
