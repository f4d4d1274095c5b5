package redfish

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/text"
)

var lastDigits = regexp.MustCompile(`(\d+)\D*$`)

// fill puts in a node's name, and the last number in it.
func fill(pattern, node string) string {
	if !strings.Contains(pattern, "{") {
		return pattern
	}
	if digits := lastDigits.FindStringSubmatch(node); digits != nil {
		pattern = strings.ReplaceAll(pattern, "{number}", digits[1])
	}
	return strings.ReplaceAll(pattern, "{node}", node)
}

var ipv6 = regexp.MustCompile(`\[[0-9A-Fa-f.]*:[^\]]*\]`)

// addresses returns one URL for each BMC. A pattern is filled in from the first of its nodes.
func (s *settings) addresses(names []string, perBMC int) (all []string, err error) {
	if len(names)%perBMC != 0 {
		return nil, fmt.Errorf("%d nodes do not divide among BMCs with %d systems each", len(names), perBMC)
	}
	for _, pattern := range s.Address {
		expanded := []string{pattern}
		if strings.Contains(pattern, "{") && len(s.Address) == 1 {
			expanded = nil
			for own := range slices.Chunk(names, perBMC) {
				expanded = append(expanded, fill(pattern, own[0]))
			}
		} else if !ipv6.MatchString(pattern) {
			if expanded, err = hostlist.Expand(pattern); err != nil {
				return nil, err
			}
		}
		all = append(all, expanded...)
	}
	if want := len(names) / perBMC; len(all) != want {
		return nil, fmt.Errorf(`it names %s, and the nodes need %d; write one like "{node}-bmc" or "10.1.0.[1-64]", and for nodes that share a BMC give systems`,
			text.Count(len(all), "BMC", "BMCs"), want)
	}
	for i := range all {
		if all[i], err = s.url(all[i]); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (s *settings) url(address string) (string, error) {
	if !strings.Contains(address, "://") {
		address = "https://" + address
	}
	u, err := url.Parse(address)
	switch {
	case strings.Contains(address, "@"):
		return "", errors.New("it must not hold an account; give user and password_file")
	case err != nil || u.Hostname() == "" || u.Scheme != "https" && u.Scheme != "http" || !slices.Contains([]string{"", "/redfish/v1"}, strings.TrimSuffix(u.Path, "/")):
		return "", fmt.Errorf("%.80q is not a host, or a host and a port; only {node} and {number} are filled in", address)
	case u.Scheme == "http" && !s.unverified():
		return "", errors.New("http would send the password in the clear; use https, or say `verify: false`")
	}
	if u.Scheme == "https" {
		u.Host = strings.TrimSuffix(u.Host, ":443")
	}
	return u.Scheme + "://" + strings.ToLower(u.Host), nil
}
