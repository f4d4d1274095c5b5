package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"wattlease/internal/base/durable"
	"wattlease/internal/base/text"
	"wattlease/internal/protocol/wire"
)

// checkRoots gives each root its port. A running cluster may have come to any number that `root add` and `root remove` allow.
func (c *Config) checkRoots() error {
	if n := len(c.Roots) - len(c.Vacant()); n < 2 || len(c.Roots) > wire.MaxRoots {
		return fmt.Errorf("a cluster has 3 to %d roots, or 2 while they are being changed, not %d", wire.MaxRoots, n)
	}
	for i, root := range c.Roots {
		if root == "" {
			continue
		}
		address, err := RootAddress(root)
		if err != nil {
			return err
		}
		if c.Roots[i] = address; HasAddress(c.Roots[:i], address) {
			return fmt.Errorf("%s is listed twice", address)
		}
	}
	return nil
}

// HasAddress reports whether a list has a host:port, in any spelling. It looks no name up.
func HasAddress(list []string, address string) bool {
	return slices.ContainsFunc(list, func(listed string) bool { return canonical(listed) == canonical(address) })
}

// Sums returns a list's checksums, which are the same however its addresses are spelt.
func Sums(list *wire.RootList) (sums wire.RootSums) {
	for i, address := range list.Addresses {
		if address != "" {
			sums[i] = crc32.ChecksumIEEE([]byte(canonical(address)))
		}
	}
	return sums
}

// canonical is only for comparing. Files and the roots' log keep an address as it was written.
func canonical(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return address
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(strings.ToLower(host), strings.TrimLeft(port, "0"))
}

// Vacant returns the numbers in the list of roots that no root has.
func (c *Config) Vacant() (ids []int) {
	for i, root := range c.Roots {
		if root == "" {
			ids = append(ids, i+1)
		}
	}
	return ids
}

// RootsLine returns a list of roots as a cluster file has it.
func RootsLine(roots []string) string {
	quoted := make([]string, len(roots))
	for i, root := range roots {
		quoted[i] = strconv.Quote(root)
	}
	return "roots: [" + strings.Join(quoted, ", ") + "]"
}

// HasRootKeys reports whether the directory is one that roots can run from.
func (c *Config) HasRootKeys() bool {
	_, err := c.RootCertificate()
	return err == nil
}

var rootsEntry = regexp.MustCompile(`(?m)^roots *:.*(\n([ \t\]]|- ).*)*`)

// SetRoots rewrites the roots in the cluster file, and leaves the rest of its text as it is.
func (c *Config) SetRoots(roots []string) error {
	path, err := filepath.EvalSymlinks(filepath.Join(c.Dir, cmp.Or(c.otherName, fileName)))
	if err != nil {
		return err
	}
	data, err := text.Read(path)
	if err != nil {
		return err
	}
	data = rootsEntry.ReplaceAllLiteral(data, []byte(RootsLine(roots)))
	if edited := new(Config); edited.parse(data) != nil || !slices.Equal(edited.Roots, roots) {
		return errors.New("its roots are written in a way that cannot be edited safely")
	}
	return durable.WriteFile(path, data, 0o644)
}
