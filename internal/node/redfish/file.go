// Package redfish caps nodes through their BMCs, for an agent that runs on another machine.
//
// A BMC has no timer and no fence, and a write that got no answer may land at any time. So each node has a
// goroutine that moves its limits towards the newest setting (driver.go), and a count of the writes that may yet
// land (doubts.go), which outlives the process (record.go). The lease loop sees only their findings (rack.go).
package redfish

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/node/redfish/bmc"
)

const (
	defaultState = "/var/lib/wattlease-redfish"
	// defaultLate is the longest that any BMC is known to work on a write.
	defaultLate = time.Minute
)

// File says how to reach some nodes' BMCs.
type File struct {
	State   string // the directory of the nodes' records
	Targets []Target
}

// Target is one node of the file.
type Target struct {
	Name    string
	Access  bmc.Access
	System  string   // its ID; "" for the BMC's only one
	Limits  []string // their paths, if they are not to be searched for
	Enforce bool     // whatever its type says
	Retired bool     // no agent serves it

	Late     time.Duration // the longest that a write with no answer may take to land
	Min, Max power.Watts   // of the whole node; 0 to ask the BMC
	Rest     power.Watts   // the most that it draws outside its limits
}

// settings may stand at the top of the file, and in a group.
type settings struct {
	Address      list        `yaml:"address"`
	Systems      list        `yaml:"systems"`
	Limits       list        `yaml:"limits"`
	User         string      `yaml:"user"`
	PasswordFile string      `yaml:"password_file"`
	Auth         string      `yaml:"auth"`
	CAFile       string      `yaml:"ca_file"`
	PinnedFile   string      `yaml:"pinned_file"`
	Verify       *bool       `yaml:"verify"`
	Late         string      `yaml:"late"`
	Min          power.Watts `yaml:"min"`
	Max          power.Watts `yaml:"max"`
	Rest         power.Watts `yaml:"rest"`
	Nodes        list        `yaml:"nodes"`
}

type document struct {
	Top     settings    `yaml:",inline"`
	State   string      `yaml:"state"`
	Enforce list        `yaml:"enforce"`
	Retired list        `yaml:"retired"`
	Groups  []yaml.Node `yaml:"groups"`
}

// list is one value or several.
type list []string

func (l *list) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*l = list{node.Value}
		return nil
	}
	if *l = nil; node.Load((*[]string)(l)) != nil {
		return errors.New("this must be one value or a list; put it in quotes if it has { } or [ ]")
	}
	return nil
}

// Load reads a file of BMCs, and checks the passwords' files and certificates that it names. It connects to nothing.
func Load(path string) (*File, error) {
	data, err := text.Read(path)
	if err != nil {
		return nil, err
	}
	f, err := parse(data, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

func parse(data []byte, dir string) (*File, error) {
	var documents []yaml.Node
	switch err := yaml.Load(data, &documents, yaml.WithAllDocuments()); {
	case err != nil:
		line, cause := text.ExplainSecretYAML(err, data)
		return nil, fmt.Errorf("line %d: %s", line, cause)
	case len(documents) != 1:
		return nil, errors.New("the file must be one YAML document, with at least nodes, address, user and password_file")
	}
	var d document
	if err := loadKeys(documents[0].Content[0], &d, "state", "enforce", "retired", "groups"); err != nil {
		return nil, err
	}
	f := &File{State: resolve(dir, cmp.Or(d.State, defaultState))}
	if len(d.Groups) == 0 || d.Top.Nodes != nil {
		if err := f.add(d.Top, dir); err != nil {
			return nil, err
		}
	}
	for _, node := range d.Groups {
		group := d.Top
		if group.Nodes = nil; group.Verify != nil {
			group.Verify = new(*group.Verify)
		}
		if err := loadKeys(&node, &group); err != nil {
			return nil, err
		}
		if err := f.add(group, dir); err != nil {
			return nil, fmt.Errorf("line %d: %w", node.Line, err)
		}
	}
	return f, cmp.Or(f.checkDistinct(), f.mark("enforce", d.Enforce, func(t *Target) { t.Enforce = true }), f.mark("retired", d.Retired, func(t *Target) { t.Retired = true }))
}

var settingKeys = []string{"nodes", "address", "systems", "user", "password_file", "auth", "ca_file", "pinned_file", "verify", "late", "min", "max", "rest", "limits"}

// loadKeys never quotes the value of an unknown key, which may be a password.
func loadKeys(node *yaml.Node, into any, more ...string) error {
	var values map[string]yaml.Node
	if node.Kind != yaml.MappingNode && node.Kind != yaml.AliasNode {
		return fmt.Errorf("line %d: this must be a mapping, written key: value", node.Line)
	}
	err := node.Load(&values)
	keys := slices.Concat(settingKeys, more)
	for key, value := range values {
		switch {
		case key == "password":
			return fmt.Errorf("line %d: a password is kept out of this file: put it in one of its own, and name that with password_file", value.Line)
		case key == "mode":
			return fmt.Errorf("line %d: a node's mode is that of its type in cluster.yaml, unless `enforce: HOSTLIST` at the top of this file names it", value.Line)
		case !slices.Contains(keys, key):
			return fmt.Errorf("line %d: there is no key %.40q here: the keys are %s", value.Line, text.Key(key), strings.Join(keys, ", "))
		case value.ShortTag() == "!!null" && key != "enforce" && key != "retired":
			return fmt.Errorf("line %d: %s has no value", value.Line, key)
		}
	}
	if err == nil {
		err = node.Load(into)
	}
	if bad, ok := errors.AsType[*yaml.LoadError](err); ok {
		return fmt.Errorf("line %d: %s", max(bad.Mark.Line, node.Line), text.ExplainSecretLoad(bad))
	}
	return err
}

func resolve(dir, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}

func (f *File) add(s settings, dir string) error {
	names, err := hostlist.Expand(strings.Join(s.Nodes, ","))
	if err != nil || len(names) == 0 {
		return fmt.Errorf("nodes: %w", cmp.Or(err, errors.New(`give a hostlist, such as "n[0001-0064]"`)))
	}
	common, err := s.target(dir)
	if err != nil {
		return err
	}
	perBMC := max(len(s.Systems), 1)
	addresses, err := s.addresses(names, perBMC)
	if err != nil {
		return fmt.Errorf("address: %w", err)
	}
	checked := map[string]bool{}
	for i, name := range names {
		t := common
		t.Name, t.Access.URL = name, addresses[i/perBMC]
		t.Access.PasswordFile = fill(t.Access.PasswordFile, names[i-i%perBMC])
		if len(s.Systems) > 0 {
			t.System = s.Systems[i%perBMC]
		}
		if file := t.Access.PasswordFile; !checked[file] {
			_, err := bmc.ReadPassword(file)
			if unread, ok := errors.AsType[*fs.PathError](err); ok { // the name may be the password itself
				return fmt.Errorf("password_file of %s: %w; give the name of a file that holds the password, in %s or with its whole path", name, unread.Err, dir)
			} else if err != nil {
				return fmt.Errorf("password_file: %w", err)
			}
			checked[file] = true
		}
		f.Targets = append(f.Targets, t)
	}
	return nil
}

// target returns what a group's nodes have in common.
func (s *settings) target(dir string) (t Target, err error) {
	t = Target{Limits: s.Limits, Min: s.Min, Max: s.Max, Rest: s.Rest}
	t.Access = bmc.Access{User: s.User, PasswordFile: resolve(dir, s.PasswordFile), Basic: strings.EqualFold(s.Auth, "basic")}
	t.Late, err = time.ParseDuration(strings.ReplaceAll(cmp.Or(s.Late, defaultLate.String()), " ", ""))
	switch {
	case err != nil || t.Late < time.Second || t.Late > time.Hour:
		return t, errors.New("late: must be a time from 1s to 1h, with its unit")
	case s.User == "" || s.PasswordFile == "":
		return t, errors.New("user and password_file must name an account on the BMCs")
	case s.Auth != "" && !t.Access.Basic && !strings.EqualFold(s.Auth, "session"):
		return t, errors.New("auth: must be session or basic")
	case s.Max != 0 && s.Max <= max(s.Min, s.Rest):
		return t, errors.New("max: must be above min and rest")
	case slices.ContainsFunc(s.Limits, func(p string) bool { return !strings.HasPrefix(p, "/redfish/v1/") }):
		return t, errors.New("limits: each must be a path that starts with /redfish/v1/")
	case len(slices.Compact(slices.Sorted(slices.Values(s.Limits)))) < len(s.Limits):
		return t, errors.New("limits: one is named twice")
	}
	t.Access.TLS, err = s.trust(dir)
	return t, err
}

func (s *settings) unverified() bool { return s.Verify != nil && !*s.Verify }

// checkDistinct refuses two names for one limit, since each would undo the other's cuts.
func (f *File) checkDistinct() error {
	named, behind := map[string]bool{}, map[string][]*Target{}
	for i := range f.Targets {
		t := &f.Targets[i]
		if named[t.Name] {
			return fmt.Errorf("%s is named twice", t.Name)
		}
		for _, o := range behind[t.Access.URL] {
			fixed := slices.ContainsFunc(t.Limits, func(p string) bool { return !strings.Contains(p, "{system}") && slices.Contains(o.Limits, p) })
			if o.System == t.System || o.System == "" || t.System == "" || fixed {
				return fmt.Errorf("%s and %s would have the same limit at %s; nodes that share a BMC need systems, and {system} in any limits", o.Name, t.Name, t.Access.URL)
			}
		}
		named[t.Name], behind[t.Access.URL] = true, append(behind[t.Access.URL], t)
	}
	return nil
}

func (f *File) mark(key string, nodes list, mark func(*Target)) error {
	names, err := hostlist.Expand(strings.Join(nodes, ","))
	if err == nil && len(names) > 0 {
		var chosen []*Target
		chosen, err = f.Select(names)
		for _, t := range chosen {
			mark(t)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

// Select returns the nodes with those names in their order, or all if there are none.
func (f *File) Select(names []string) (chosen []*Target, err error) {
	byName := make(map[string]*Target, len(f.Targets))
	for i := range f.Targets {
		if byName[f.Targets[i].Name] = &f.Targets[i]; len(names) == 0 {
			chosen = append(chosen, &f.Targets[i])
		}
	}
	var missing []string
	for _, name := range names {
		if chosen = append(chosen, byName[name]); byName[name] == nil {
			missing = append(missing, name)
		}
	}
	if missing != nil {
		return nil, fmt.Errorf("the file of BMCs has no address for %s", hostlist.Brief(missing))
	}
	return chosen, nil
}
