package scenario

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/text"
)

// Error is a mistake in a scenario.
type Error struct {
	Line  int
	Cause string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Cause) }

// Load parses the file at path.
func Load(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s, err := read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and checks a scenario in YAML or JSON, and fills in its defaults.
// A mistake in it comes back as an *Error.
func Parse(data []byte) (*Scenario, error) { return read(bytes.NewReader(data)) }

func read(r io.Reader) (*Scenario, error) {
	data, err := io.ReadAll(io.LimitReader(text.Reader(r), maxBytes+1))
	if err != nil {
		return nil, err
	}
	if err := checkText(data); err != nil {
		return nil, err
	}
	document, err := onlyDocument(joinSurrogates(data))
	if err != nil {
		return nil, err
	}
	if err := checkAliases(document); err != nil {
		return nil, err
	}
	p := parser{typeOf: map[int]int{}, hasCircuit: map[string]bool{}}
	p.scenario(document.Content[0])
	if p.err != nil {
		return nil, p.err
	}
	return &p.s, nil
}

// escape matches an escaped backslash, or a character that JSON writes as two escapes.
var escape = regexp.MustCompile(`\\\\|\\u[dD][89abAB][[:xdigit:]]{2}\\u[[:xdigit:]]{4}`)

// joinSurrogates rewrites the one thing in JSON that is not YAML too.
func joinSurrogates(data []byte) []byte {
	if !bytes.Contains(data, []byte(`\u`)) || !json.Valid(data) {
		return data
	}
	return escape.ReplaceAllFunc(data, func(match []byte) []byte {
		var character string
		if len(match) == 2 || json.Unmarshal(fmt.Appendf(nil, `"%s"`, match), &character) != nil {
			return match
		}
		return []byte(character)
	})
}

func onlyDocument(data []byte) (*yaml.Node, error) {
	loader, err := yaml.NewLoader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	var first, second yaml.Node
	err = loader.Load(&first)
	if errors.Is(err, io.EOF) {
		return nil, &Error{1, "the scenario is empty: it needs at least a duration and a machine"}
	}
	if err == nil {
		err = loader.Load(&second)
	}
	switch {
	case errors.Is(err, io.EOF):
		return &first, nil
	case err == nil:
		return nil, &Error{second.Line, "a second document starts here: keep one scenario to a file"}
	}
	line, cause := text.ExplainYAML(err, data)
	return nil, &Error{line, cause}
}

// parser keeps its first mistake, and does no more work after it.
type parser struct {
	s          Scenario
	err        error
	items      int
	typeOf     map[int]int // each listed node's index in the machine's types
	hasCircuit map[string]bool
}

func (p *parser) fail(line int, format string, args ...any) {
	if p.err == nil {
		p.err = &Error{line, text.Printable(fmt.Sprintf(format, args...))}
	}
}

// mapping is a YAML mapping that is being read.
type mapping struct {
	*parser
	node   *yaml.Node
	what   string // its name in messages
	values map[string]yaml.Node
}

func (p *parser) mapping(node *yaml.Node, what string) *mapping {
	m := &mapping{parser: p, node: resolve(node), what: what}
	if m.node.Kind != yaml.MappingNode {
		p.fail(node.Line, "%s must be a mapping, written key: value", what)
	} else if err := m.node.Load(&m.values); err != nil {
		if bad, ok := errors.AsType[*yaml.LoadError](err); ok {
			p.fail(cmp.Or(bad.Mark.Line, node.Line), "%s: %s", what, bad.Message)
		}
		p.fail(node.Line, "%s: %v", what, err)
	}
	maps.DeleteFunc(m.values, func(_ string, value yaml.Node) bool { return value.ShortTag() == "!!null" })
	return m
}

func resolve(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func (m *mapping) has(key string) bool {
	_, ok := m.values[key]
	return ok
}

// line is that of a key, or of the whole mapping if the key is not written in it.
func (m *mapping) line(key string) int {
	for pair := range slices.Chunk(m.node.Content, 2) {
		if pair[0].Value == key {
			return pair[0].Line
		}
	}
	return m.node.Line
}

// require blames a key unless ok.
func (m *mapping) require(ok bool, key, format string, args ...any) {
	if !ok {
		m.fail(m.line(key), "%s: %s: %s", m.what, key, fmt.Sprintf(format, args...))
	}
}

// read fills fields, and refuses any other key.
func (m *mapping) read(fields []field) {
	keys := make([]string, len(fields))
	for i, f := range fields {
		keys[i] = f.key
	}
	for _, key := range slices.Sorted(maps.Keys(m.values)) {
		if !slices.Contains(keys, key) {
			m.fail(m.line(key), "%s has no key %.40q: its keys are %s", m.what, key, strings.Join(keys, ", "))
		}
	}
	for _, f := range fields {
		m.readField(f)
	}
}

func (m *mapping) readField(f field) {
	node, given := m.values[f.key]
	m.require(given || f.need != required, f.key, "is missing")
	if given && m.err == nil {
		err := m.value(resolve(&node), f.value)
		m.require(err == nil, f.key, "%v", err)
		m.require(m.items <= maxItems, f.key, "the scenario lists more than %d nodes and steps in all: shorten it", maxItems)
	}
}
