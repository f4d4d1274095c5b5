package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/text"
)

const (
	fileName      = "cluster.yaml"
	formatVersion = 1
	maxFileSize   = 16 << 20
)

// field is one key of the cluster file. Every key is required.
type field struct {
	key, comment string
	value        any
}

func (c *Config) fields(version *int) []field {
	return []field{
		{"version", "The same file goes on every machine. It holds no secret.", version},
		{"roots", "Each root serves UDP and TCP on its one port.", &c.Roots},
		{"nodes", "The rest is read once, when the cluster is created. Later changes go\nthrough commands such as `wattlease cap set`.", &c.Nodes},
		{"cap", "", &c.Cap},
		{"min", "", &c.Min},
		{"max", "", &c.Max},
		{"enclave_size", "", &c.EnclaveSize},
		{"follow_jobs", "", &c.FollowJobs},
		{"admin_token_sha256", "", &c.AdminHash},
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
	if err := c.parse(data); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func (c *Config) parse(data []byte) error {
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		line, cause := text.ExplainYAML(err, data)
		return fmt.Errorf("line %d: %s", line, cause)
	}
	if len(document.Content) == 0 || document.Content[0].Kind != yaml.MappingNode {
		return errors.New("this is not a cluster file; `wattlease init` writes one")
	}
	var version int
	fields, lines := c.fields(&version), map[string]int{}
	for pair := range slices.Chunk(document.Content[0].Content, 2) {
		key, value := pair[0], pair[1]
		i := slices.IndexFunc(fields, func(f field) bool { return f.key == key.Value })
		var err error
		switch {
		case i < 0:
			err = errors.New("unknown key")
		case lines[key.Value] != 0:
			err = fmt.Errorf("already given on line %d", lines[key.Value])
		default:
			err = decode(value, fields[i].value)
		}
		if key.Value == "version" && err == nil && version != formatVersion {
			err = fmt.Errorf("this program reads version %d, not %d", formatVersion, version)
		}
		if err != nil {
			return fmt.Errorf("line %d: %s: %w", key.Line, text.Printable(key.Value), err)
		}
		lines[key.Value] = key.Line
	}
	for _, f := range fields {
		if lines[f.key] == 0 {
			return fmt.Errorf("%s is missing", f.key)
		}
	}
	if fault, ok := errors.AsType[fieldError](c.check()); ok {
		return fmt.Errorf("line %d: %w", lines[fault.field], fault)
	}
	return nil
}

// decode reads one value, and words its errors for an operator.
func decode(value *yaml.Node, into any) error {
	if value.ShortTag() == "!!null" {
		return errors.New("has no value")
	}
	want := "one value"
	switch into := into.(type) {
	case interface{ UnmarshalText(text []byte) error }:
		if value.Kind == yaml.ScalarNode { // so that a bare number is refused, not taken as watts
			return into.UnmarshalText([]byte(value.Value))
		}
		return errors.New("want " + want)
	case *int:
		want = "a whole number"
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

func (c *Config) marshal() ([]byte, error) {
	document := yaml.Node{Kind: yaml.MappingNode}
	for _, f := range c.fields(new(formatVersion)) {
		value := new(yaml.Node)
		if err := value.Encode(f.value); err != nil {
			return nil, err
		}
		document.Content = append(document.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: f.key, HeadComment: f.comment}, value)
	}
	return yaml.Marshal(&document)
}
