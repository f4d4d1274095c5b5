package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/text"
)

const (
	fileName      = "cluster.yaml"
	formatVersion = 1
	siteKey       = "site"
	maxFileSize   = 16 << 20
)

// field is one key of the cluster file, or of a type or a circuit in it.
type field struct {
	key, comment string
	value        any // a pointer
	optional     bool
}

// version is the file's format. It refuses any but this program's.
type version int

// fields returns those of a cluster's file, or of a site's.
func (c *Config) fields() []field {
	if !c.IsSite {
		return c.clusterFields()
	}
	forNodes := func(f field) bool {
		return !slices.Contains([]string{"version", "roots", "cap", "feed", "admin_token_sha256"}, f.key)
	}
	isSite := field{key: siteKey, value: &c.IsSite, comment: "A site has halls and no nodes. Its roots read the rest once, when it is created."}
	return slices.Insert(slices.DeleteFunc(c.clusterFields(), forNodes), 2, isSite)
}

func (c *Config) clusterFields() []field {
	return []field{
		{key: "version", value: new(version(formatVersion)), comment: "Written by init for every machine. It holds no secret."},
		{key: "roots", value: &c.Roots, comment: "Each root serves UDP and TCP on its one port."},
		{key: "nodes", value: &c.Nodes, comment: "The roots read the rest once, when the cluster is created. Later changes go\nthrough commands such as `wattlease cap set`."},
		{key: "cap", value: &c.Cap},
		{key: "min", value: &c.Min},
		{key: "max", value: &c.Max},
		{key: "enclave_size", value: &c.EnclaveSize},
		{key: "follow_jobs", value: &c.FollowJobs},
		{key: "admin_token_sha256", value: &c.AdminHash},
		{key: "feed", value: &c.Feed, optional: true},
		{key: "device", value: (*datasheet.Spec)(&c.Device), optional: true},
		{key: "reclaim_after", value: &c.Holds.ReclaimAfter, optional: true},
		{key: "when_cut_off", value: &c.Holds.WhenCutOff, optional: true},
		{key: "types", value: &c.Types, optional: true},
		{key: "circuits", value: &c.Circuits, optional: true},
	}
}

// File returns the path of the cluster file.
func (c *Config) File() string { return filepath.Join(c.Dir, fileName) }

// Load reads a cluster file, given its path or its directory's.
func Load(path string) (*Config, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("there is no %s; copy it from where `wattlease init` ran, or name its directory with --cluster", path)
	case err != nil:
		return nil, err
	case info.IsDir():
		return Load(filepath.Join(path, fileName))
	case info.Size() > maxFileSize:
		return nil, fmt.Errorf("%s is over %d MiB, too large for a cluster file", path, maxFileSize>>20)
	}
	data, err := text.Read(path)
	if err != nil {
		return nil, err
	}
	c := &Config{Dir: filepath.Dir(path)}
	if name := filepath.Base(path); name != fileName {
		c.otherName = name
	}
	if err := c.parse(data); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// LoadForNodes is Load for a program that serves nodes, of which a site has none.
func LoadForNodes(path string) (*Config, error) {
	c, err := Load(path)
	if err == nil && c.IsSite {
		return nil, fmt.Errorf("%s is a site's, and a site has only roots; name a hall's directory with --cluster", path)
	}
	return c, err
}

// Reload reads the same file again.
func (c *Config) Reload() (*Config, error) { return Load(filepath.Join(c.Dir, c.otherName)) }

// onlyMapping returns the top of a file. explain words a slip, and otherwise is the error if the top is no mapping.
func onlyMapping(data []byte, explain func(error, []byte) (int, string), otherwise string) (*yaml.Node, error) {
	var documents []yaml.Node
	if err := yaml.Load(data, &documents, yaml.WithAllDocuments()); err != nil {
		line, cause := explain(err, data)
		return nil, fmt.Errorf("line %d: %s", line, cause)
	}
	if len(documents) > 1 { // its types or feed would be left out without a word
		return nil, fmt.Errorf("line %d: a second document starts here; remove the ---", documents[1].Line)
	}
	if len(documents) == 0 || documents[0].Content[0].Kind != yaml.MappingNode {
		return nil, errors.New(otherwise)
	}
	return documents[0].Content[0], nil
}

func (c *Config) parse(data []byte) error {
	mapping, err := onlyMapping(data, text.ExplainYAML, "this is not a cluster file; `wattlease init` writes one")
	if err != nil {
		return err
	}
	for pair := range slices.Chunk(mapping.Content, 2) {
		c.IsSite = c.IsSite || pair[0].Value == siteKey && pair[1].Value == "true"
	}
	lines, err := decodeFields(mapping, c.fields())
	if err != nil {
		return err
	}
	if fault, ok := errors.AsType[fieldError](c.Complete()); ok {
		fault.line = cmp.Or(fault.line, lines[fault.field])
		return fault
	}
	return nil
}

// decodeFields reads a mapping into fields, and returns the line of each key.
func decodeFields(mapping *yaml.Node, fields []field) (map[string]int, error) {
	lines := map[string]int{}
	for pair := range slices.Chunk(mapping.Content, 2) {
		key, value := pair[0], pair[1]
		i := slices.IndexFunc(fields, func(f field) bool { return f.key == key.Value })
		first, repeated := lines[key.Value]
		var err error
		switch {
		case i < 0:
			return nil, fieldError{text.Key(key.Value), key.Line, errors.New("unknown key")}
		case repeated && first == 0: // on a command line
			err = errors.New("given twice")
		case repeated:
			err = fmt.Errorf("already given on line %d", first)
		default:
			err = decode(value, fields[i].value)
		}
		if _, placed := errors.AsType[fieldError](err); placed {
			return nil, err
		}
		if err != nil {
			return nil, fieldError{text.Printable(key.Value), key.Line, err}
		}
		lines[key.Value] = key.Line
	}
	for _, f := range fields {
		if _, given := lines[f.key]; !given && !f.optional {
			return nil, fmt.Errorf("%s is missing", f.key)
		}
	}
	return lines, nil
}

// decode reads one value, and words its errors for an operator.
func decode(value *yaml.Node, into any) error {
	if value.ShortTag() == "!!null" {
		return errors.New("has no value")
	}
	want := "one value"
	switch into := into.(type) {
	case *version:
		var found int
		if err := decode(value, &found); err != nil || found == formatVersion {
			return err
		}
		return fmt.Errorf("this program reads version %d, not %d", formatVersion, found)
	case *[]Type:
		return decodeList(value, into, "type", "a name and nodes, and may have min, max, device, reclaim_after and when_cut_off", func(t *Type, line int) []field {
			t.line = line
			return t.fields()
		})
	case *[]Circuit:
		return decodeList(value, into, "circuit", "a name, nodes and a limit", func(c *Circuit, _ int) []field { return c.fields() })
	case yaml.Unmarshaler:
		return into.UnmarshalYAML(value)
	case interface{ UnmarshalText(text []byte) error }:
		if value.Kind == yaml.ScalarNode { // so that a bare number is refused, not taken as watts
			return into.UnmarshalText([]byte(value.Value))
		}
		return errors.New("want " + want)
	case *string:
		if value.Kind == yaml.ScalarNode && value.Style&yaml.TaggedStyle == 0 { // an id or a secret may look like a number, as 12e45 does
			*into = value.Value
			return nil
		}
	case *int:
		want = "a whole number, without quotes"
	case *bool:
		want = "true or false"
	case *[]string:
		want = "a list, such as [a, b, c]"
	}
	if value.ShortTag() == "!!float" || value.Decode(into) != nil {
		return errors.New("want " + want)
	}
	return nil
}

// decodeList reads a list of mappings. Its errors call one of them noun, and say that it needs those keys.
func decodeList[T any](list *yaml.Node, into *[]T, noun, needs string, fields func(item *T, line int) []field) error {
	if list.Kind != yaml.SequenceNode {
		return fmt.Errorf("want a list, with a dash before each %s", noun)
	}
	for _, item := range list.Content {
		if item.Kind != yaml.MappingNode {
			return fieldError{noun + "s", item.Line, fmt.Errorf("a %s needs %s", noun, needs)}
		}
		var value T
		if _, err := decodeFields(item, fields(&value, item.Line)); err != nil {
			if _, placed := errors.AsType[fieldError](err); !placed {
				err = fieldError{noun + "s", item.Line, err}
			}
			return err
		}
		*into = append(*into, value)
	}
	return nil
}

func (c *Config) marshal() ([]byte, error) {
	fields := c.fields()
	if len(c.Circuits) == 0 { // so that an operator can append some
		fields = slices.DeleteFunc(fields, func(f field) bool { return f.key == "circuits" })
	}
	document, err := encodeFields(fields)
	if err != nil {
		return nil, err
	}
	return yaml.Marshal(document)
}

func encodeFields(fields []field) (*yaml.Node, error) {
	mapping := &yaml.Node{Kind: yaml.MappingNode}
	for _, f := range fields {
		if text, isText := f.value.(*string); isText && f.optional && *text == "" {
			continue
		}
		key, value := scalar(f.key), new(yaml.Node)
		key.HeadComment = f.comment
		if err := value.Encode(f.value); err != nil {
			return nil, err
		}
		mapping.Content = append(mapping.Content, key, value)
	}
	return mapping, nil
}

func scalar(value string) *yaml.Node { return &yaml.Node{Kind: yaml.ScalarNode, Value: value} }
