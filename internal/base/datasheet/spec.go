package datasheet

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// Spec is a Device as people write it: a name, or some fields, with the others as in Ideal.
// On a command line that is "inband" or "write=20ms,flag=false"; in YAML it is inband or
// {write: 20ms, flag: false}. A *Spec is a flag's value, and takes only what passes Check.
// It is a type of its own so that Sheet, which embeds a Device, does not print as one.
type Spec Device

type specField struct {
	key   string
	value any // a pointer
}

func (s *Spec) fields() []specField {
	return []specField{
		{"write", &s.Write}, {"settle", &s.Settle}, {"sample", &s.Sample}, {"window", &s.Window},
		{"error", &s.Error}, {"bias", &s.Bias}, {"flag", &s.Flag}, {"writes_per_min", &s.WritesPerMin},
	}
}

// written returns the fields to print, which leave out a budget of none.
func (s *Spec) written() []specField {
	return slices.DeleteFunc(s.fields(), func(f specField) bool { return f.value == &s.WritesPerMin && s.WritesPerMin == 0 })
}

// Parse reads a device as it is written on a command line.
func Parse(text string) (Device, error) {
	if !strings.Contains(text, "=") {
		return Named(strings.TrimSpace(text))
	}
	var pairs [][2]string
	for pair := range strings.SplitSeq(text, ",") {
		key, value, _ := strings.Cut(pair, "=")
		pairs = append(pairs, [2]string{key, value})
	}
	return fromPairs(pairs)
}

func fromPairs(pairs [][2]string) (Device, error) {
	spec := Spec(Ideal)
	fields, seen := spec.fields(), map[string]bool{}
	for _, pair := range pairs {
		key, value := strings.TrimSpace(pair[0]), strings.TrimSpace(pair[1])
		i := slices.IndexFunc(fields, func(f specField) bool { return f.key == key })
		if i < 0 {
			return Device{}, fmt.Errorf("a device has no field %.40q: its fields are write, settle, sample, window, error, bias, flag and writes_per_min", key)
		}
		if seen[key] {
			return Device{}, fmt.Errorf("a device's %s is given twice", key)
		}
		seen[key] = true
		if err := fields[i].set(value); err != nil {
			return Device{}, err
		}
	}
	return Device(spec), Device(spec).Check()
}

func (f specField) set(text string) (err error) {
	var want string
	switch v := f.value.(type) {
	case *time.Duration:
		want = "a time with its unit, such as 20ms"
		*v, err = time.ParseDuration(strings.ReplaceAll(text, " ", ""))
	case *float64:
		want = "a fraction, such as 0.01"
		*v, err = strconv.ParseFloat(text, 64)
	case *int:
		want = "a whole number, such as 6"
		*v, err = strconv.Atoi(text)
	case *bool:
		want = "true or false"
		err = (&yaml.Node{Kind: yaml.ScalarNode, Value: text}).Load(v)
	}
	if err != nil || text == "" {
		return fmt.Errorf("a device's %s must be %s, not %.40q", f.key, want, text)
	}
	return nil
}

func (f specField) text() string {
	switch v := f.value.(type) {
	case *float64:
		return fmt.Sprint(*v)
	case *int:
		return fmt.Sprint(*v)
	case *bool:
		return fmt.Sprint(*v)
	default:
		return fmt.Sprint(v)
	}
}

// Set reads what Parse does.
func (s *Spec) Set(text string) error {
	d, err := Parse(text)
	if err == nil {
		*s = Spec(d)
	}
	return err
}

// UnmarshalText reads what Parse does, for flag parsers that do not know Set.
func (s *Spec) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// Type names the flag's value in help texts.
func (*Spec) Type() string { return "device" }

// String writes what Parse reads.
func (s Spec) String() string {
	if name := Device(s).Name(); name != "" {
		return name
	}
	var pairs []string
	for _, f := range s.written() {
		pairs = append(pairs, f.key+"="+f.text())
	}
	return strings.Join(pairs, ",")
}

// UnmarshalYAML reads a name or a mapping of fields.
func (s *Spec) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		return s.Set(node.Value)
	}
	var values map[string]string
	if node.Load(&values) != nil {
		return errors.New("a device is a name, or a mapping that gives each field one value, such as {write: 20ms, settle: 100ms}")
	}
	var pairs [][2]string
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if values[key] != "" { // null: the field is left out
			pairs = append(pairs, [2]string{key, values[key]})
		}
	}
	d, err := fromPairs(pairs)
	if err == nil {
		*s = Spec(d)
	}
	return err
}

// MarshalYAML returns what YAML does.
func (s Spec) MarshalYAML() (any, error) { return s.YAML(), nil }

// YAML returns the device's name, or else its fields on one line.
func (s Spec) YAML() *yaml.Node {
	scalar := func(text string) *yaml.Node { return &yaml.Node{Kind: yaml.ScalarNode, Value: text} }
	if name := Device(s).Name(); name != "" {
		return scalar(name)
	}
	node := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle}
	for _, f := range s.written() {
		node.Content = append(node.Content, scalar(f.key), scalar(f.text()))
	}
	return node
}
