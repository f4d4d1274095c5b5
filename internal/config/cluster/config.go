// Package cluster reads and creates the directory that describes a cluster: its
// cluster file, certificates and keys.
package cluster

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// The default ports. Manager N takes ManagerPorts+N.
const (
	rootPort     = 7400
	ManagerPorts = 7410
)

// Config is a cluster file. Roots says where the cluster is. The other fields
// are its first state, which operators then change through the API.
type Config struct {
	Roots       []string // host:port; root N is Roots[N-1], which is empty if there is none
	Nodes       string   // a hostlist, left unexpanded because only roots need it
	Cap         power.Watts
	Feed        power.Watts        // no cap may be higher; by default Cap
	Min, Max    power.Watts        // the range of a node with no type; its first floor is Min
	Device      datasheet.Device   // of a node with no type; by default datasheet.Ideal
	Holds       datasheet.HoldSpec // of a node with no type
	Types       []Type
	Circuits    []Circuit
	EnclaveSize int
	FollowJobs  bool
	IsSite      bool // it has halls and no nodes, so of the fields above only Roots, Cap and Feed count
	AdminHash   TokenHash

	// Dir holds the cluster file, and the keys that this machine needs.
	Dir       string
	otherName string // of the file in Dir, unless it has the usual one

	typeOf map[string]int // for each node that has a type, its index in Types
}

// TokenHash is the SHA-256 of a token's text.
type TokenHash [sha256.Size]byte

// MarshalText writes hexadecimal.
func (h TokenHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads hexadecimal.
func (h *TokenHash) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

func decodeHex(into, text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil || len(raw) != len(into) {
		return fmt.Errorf("want %d hexadecimal digits", 2*len(into))
	}
	copy(into, raw)
	return nil
}

// fieldError is a fault in one field, named as in the cluster file.
type fieldError struct {
	field string
	line  int // or 0
	error
}

func (e fieldError) Error() string {
	if e.line == 0 {
		return e.field + ": " + e.error.Error()
	}
	return fmt.Sprintf("line %d: %s: %v", e.line, e.field, e.error)
}

func faultIn(field, format string, args ...any) error {
	return fieldError{field: field, error: fmt.Errorf(format, args...)}
}

// Complete fills in the defaults, and validates what every process needs. Whether
// a cluster can be created from the file is for the roots' state to say.
func (c *Config) Complete() error {
	c.Roots, c.Types = slices.Clone(c.Roots), slices.Clone(c.Types)
	c.Feed, c.Device = cmp.Or(c.Feed, c.Cap), cmp.Or(c.Device, datasheet.Ideal)
	if err := c.checkRoots(); err != nil {
		return faultIn("roots", "%w", err)
	}
	switch {
	case c.IsSite:
		return nil
	case c.Min <= 0:
		return faultIn("min", "must be above zero")
	case c.Max <= c.Min:
		return faultIn("max", "%v must be above min, %v", c.Max, c.Min)
	case c.EnclaveSize < lease.MinEnclave || c.EnclaveSize > lease.MaxEnclave:
		return faultIn("enclave_size", "an enclave has %d to %d nodes, not %d", lease.MinEnclave, lease.MaxEnclave, c.EnclaveSize)
	}
	if err := c.Device.Check(); err != nil {
		return faultIn("device", "%w", err)
	}
	if _, err := c.Holds.AmendOn(c.Device.Timing, 0); err != nil {
		return faultIn(c.Holds.KeyAtFault(), "%w", err)
	}
	return c.checkTypes()
}

// Hold returns that of a node with no type.
func (c *Config) Hold() datasheet.Hold {
	hold, _ := c.Holds.AmendOn(c.Device.Timing, 0) // Complete refuses bad ones
	return hold
}

// RootAddress checks a root's address, and adds the default port if it has none.
func RootAddress(address string) (string, error) {
	address = strings.TrimSpace(address)
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		host, port = strings.Trim(address, "[]"), strconv.Itoa(rootPort)
	}
	if !isReachable(host) {
		return "", fmt.Errorf("%q is not an address that other machines can reach; write host or host:port", address)
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return "", fmt.Errorf("%q needs a port from 1 to 65535", address)
	}
	return net.JoinHostPort(host, port), nil
}

var hostName = regexp.MustCompile(`^[A-Za-z0-9._-]+$`)

// isReachable reports whether an IP address or a name could mean one machine to all the others.
func isReachable(host string) bool {
	ip, err := netip.ParseAddr(host)
	if err != nil {
		return hostName.MatchString(host)
	}
	return !ip.IsUnspecified() && ip.Zone() == ""
}

// NodeNames expands Nodes, in the order written.
func (c *Config) NodeNames() ([]string, error) {
	names, err := ExpandNodes(c.Nodes)
	if err != nil {
		return nil, faultIn("nodes", "%w", err)
	}
	return names, nil
}

// ExpandNodes lists the nodes of a hostlist, each of which must be named once.
func ExpandNodes(list string) ([]string, error) {
	names, err := hostlist.Expand(list)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, errors.New("no node is named; write a hostlist such as n[0001-9600]")
	}
	seen := make(map[string]struct{}, len(names))
	for _, name := range names {
		if len(name) > wire.MaxName {
			return nil, fmt.Errorf("%q is longer than %d bytes", name, wire.MaxName)
		}
		if _, twice := seen[name]; twice {
			return nil, fmt.Errorf("%q is named twice", name)
		}
		seen[name] = struct{}{}
	}
	return names, nil
}
