package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
)

// Type gives some nodes their own hardware. Load and Create fill what is left
// at zero with the cluster's Min, Max and Device.
type Type struct {
	Name  string
	Nodes string // a hostlist
	datasheet.Sheet
	Holds    datasheet.HoldSpec // where they differ from the cluster's; Load and Create set Hold by them
	ModeName string             // Load and Create set Mode by it, unless it is empty

	line int // in the cluster file, until the type has been checked
}

// maxTypes keeps a hostile file quick to refuse. Real machines have a handful.
const maxTypes = 1000

var typeName = regexp.MustCompile(`^[\pL\pN][\pL\pN._-]{0,62}$`)

func (t *Type) fields() []field {
	return []field{
		{key: "name", value: &t.Name},
		{key: "nodes", value: &t.Nodes},
		{key: "min", value: &t.Min, optional: true},
		{key: "max", value: &t.Max, optional: true},
		{key: "device", value: (*datasheet.Spec)(&t.Device), optional: true},
		{key: "reclaim_after", value: &t.Holds.ReclaimAfter, optional: true},
		{key: "when_cut_off", value: &t.Holds.WhenCutOff, optional: true},
		{key: "mode", value: &t.ModeName, optional: true},
	}
}

// MarshalYAML writes a type as the cluster file has it.
func (t Type) MarshalYAML() (any, error) { return encodeFields(t.fields()) }

// UnmarshalText reads a type from a command line, where its keys are words such as min=300W.
func (t *Type) UnmarshalText(text []byte) error {
	mapping := yaml.Node{Kind: yaml.MappingNode}
	for word := range strings.FieldsSeq(string(text)) {
		key, value, found := strings.Cut(word, "=")
		if !found {
			return fmt.Errorf("%.40q is not KEY=VALUE; write a type like 'name=cpu nodes=n[65-96] min=300W max=900W device=bmc'", word)
		}
		mapping.Content = append(mapping.Content, scalar(key), scalar(value))
	}
	_, err := decodeFields(&mapping, t.fields())
	return err
}

// Sheet returns a node's hardware: its type's, or else the cluster's.
func (c *Config) Sheet(node string) datasheet.Sheet {
	if i, typed := c.typeOf[node]; typed {
		return c.Types[i].Sheet
	}
	return datasheet.Sheet{Range: datasheet.Range{Min: c.Min, Max: c.Max}, Device: c.Device, Hold: c.Hold()}
}

// SaysSimulate reports whether a node's type has `mode: simulate` in so many words.
func (c *Config) SaysSimulate(node string) bool {
	i, typed := c.typeOf[node]
	return typed && c.Types[i].ModeName == datasheet.Simulate.String()
}

// TypesOf returns the types that any of these nodes have, each with only those nodes.
func (c *Config) TypesOf(nodes []string) (types []Type) {
	members := make([][]string, len(c.Types))
	for _, node := range nodes {
		if i, typed := c.typeOf[node]; typed {
			members[i] = append(members[i], node)
		}
	}
	for i, t := range c.Types {
		if members[i] != nil {
			t.Nodes = hostlist.Compress(members[i])
			types = append(types, t)
		}
	}
	return types
}

// checkTypes completes and validates the types, and indexes their nodes.
func (c *Config) checkTypes() error {
	c.typeOf = map[string]int{}
	for i := range c.Types {
		t := &c.Types[i]
		t.Min, t.Max, t.Device = cmp.Or(t.Min, c.Min), cmp.Or(t.Max, c.Max), cmp.Or(t.Device, c.Device)
		if err := c.addType(i); err != nil {
			return fieldError{"types", t.line, fmt.Errorf("%.63q: %w", t.Name, err)}
		}
		t.line = 0
	}
	return nil
}

func (c *Config) addType(i int) error {
	t := c.Types[i]
	switch {
	case i >= maxTypes:
		return fmt.Errorf("a cluster has at most %d types", maxTypes)
	case !typeName.MatchString(t.Name):
		return errors.New("a name has 1 to 63 letters, digits, dots, dashes and underscores")
	case slices.ContainsFunc(c.Types[:i], func(other Type) bool { return other.Name == t.Name }):
		return errors.New("another type has this name")
	case t.Max <= t.Min:
		return fmt.Errorf("max, %v, must be above min, %v", t.Max, t.Min)
	}
	if err := t.Check(); err != nil {
		return err
	}
	written, _ := c.Holds.Amend(0) // a hold that only follows from the cluster's device is not passed on
	hold, err := t.Holds.AmendOn(t.Timing, written)
	if err != nil {
		return fmt.Errorf("%s: %w", t.Holds.KeyAtFault(), err)
	}
	c.Types[i].Hold = hold
	if c.Types[i].Mode, err = datasheet.ParseMode(cmp.Or(t.ModeName, t.Mode.String())); err != nil {
		return fmt.Errorf("mode: %w", err)
	}
	names, err := ExpandNodes(t.Nodes)
	if err != nil {
		return err
	}
	if len(c.typeOf)+len(names) > hostlist.MaxNames {
		return fmt.Errorf("the types name more than %d nodes", hostlist.MaxNames)
	}
	for _, name := range names {
		if other, taken := c.typeOf[name]; taken {
			return fmt.Errorf("%q already has type %q", name, c.Types[other].Name)
		}
		c.typeOf[name] = i
	}
	return nil
}
