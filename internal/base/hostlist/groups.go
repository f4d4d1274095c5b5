package hostlist

import (
	"fmt"
	"strings"
)

// These bound the work of one call of Resolve, since groups may name each other many times over.
const (
	maxVisits  = 4 * MaxNames
	maxNesting = 8
	maxText    = 64 << 20 // bytes, since a list of few names may be padded
)

// Groups gives the hostlists that some names stand for, such as those of racks. A group may name other groups.
type Groups map[string]string

// Resolve returns the lists with each group's name replaced by its hosts. A list that names no group, or is no hostlist, stays as it is.
func (g Groups) Resolve(lists ...string) ([]string, error) {
	r, resolved := resolver{groups: g}, make([]string, len(lists))
	for i, list := range lists {
		resolved[i] = r.resolve(list, map[string]bool{})
	}
	if r.tooLarge {
		return nil, fmt.Errorf("the hostlists name each other over %d deep, or together name over %d nodes or come to over %d MiB", maxNesting, maxVisits, maxText>>20)
	}
	return resolved, nil
}

type resolver struct {
	groups   Groups
	visits   int
	text     int
	tooLarge bool
}

// resolve takes the groups that the list lies within. Their names count as those of hosts, which ends any cycle.
func (r *resolver) resolve(list string, within map[string]bool) string {
	count, err := Count(list)
	r.visits, r.text = r.visits+count, r.text+len(list)
	if r.tooLarge = r.tooLarge || r.visits > maxVisits || r.text > maxText || len(within) > maxNesting; r.tooLarge || err != nil {
		return list
	}
	isGroup := func(name []byte) bool { return r.groups[string(name)] != "" && !within[string(name)] }
	var parts, hosts []string
	_ = Each(list, func(name []byte) { // it has been counted
		if isGroup(name) {
			parts = append(parts, string(name))
		}
	})
	if parts == nil {
		return list
	}
	for i, group := range parts {
		if r.tooLarge {
			return ""
		}
		within[group] = true
		parts[i] = r.resolve(r.groups[group], within)
		delete(within, group)
	}
	_ = Each(list, func(name []byte) {
		if !isGroup(name) {
			hosts = append(hosts, string(name))
		}
	})
	if hosts != nil {
		parts = append(parts, Compress(hosts))
	}
	return strings.Join(parts, ",")
}
