package cli

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"wattlease/internal/base/table"
)

// The headers by which a circuit sheet's columns are known. In each list the best is first.
var (
	nameColumns = strings.Fields("name circuit circuit_name rack rack_name rack_id cabinet breaker pdu row")
	listColumns = strings.Fields("hostlist nodelist node_list members nodes hosts hostnames node_names racks circuits")
	// deviceColumns hold one node, in a sheet that has a row for each.
	deviceColumns = strings.Fields("node node_name hostname host device device_name name")

	// limitColumn captures what a header's key has before the word, such as rack, and after it, such as a unit.
	limitColumn = regexp.MustCompile(`^(?:(.+?)_)??(?:power_)?limit(?:_in)?(?:_(.+))?$`)
	headerUnits = map[string]string{"": "", "w": "W", "watts": "W", "kw": "kW", "mw": "MW"}
)

// sheetColumns are the places of the columns that are read.
type sheetColumns struct {
	members int
	racks   int // lists a circuit's racks where members is empty, or is -1
	levels  []level
	unread  []string // the names of the limits that are in no level
}

// level is a column of circuits' names, and that of their limits. A sheet of devices may have one for racks and one for rows.
type level struct {
	name, limit int
	unit        string // of a limit that is a bare number, if the header names one
	repeats     bool   // a circuit may have several rows
}

// findMembers returns the column of nodes, or -1, and reports whether it has one device a row.
func findMembers(h table.Header) (column int, devices bool) {
	if column = h.Column(listColumns...); column >= 0 {
		return column, false
	}
	return h.Column(deviceColumns...), true
}

// findName returns the column of names that is not that of the members, or -1.
func findName(h table.Header, members int) int {
	return h.Column(slices.DeleteFunc(slices.Clone(nameColumns), func(key string) bool { return key == h.Keys[members] })...)
}

func isCircuitHeader(h table.Header) bool {
	members, _ := findMembers(h)
	return members >= 0 && findName(h, members) >= 0 && slices.ContainsFunc(h.Keys, limitColumn.MatchString)
}

// findColumns refuses to choose between two limits for one circuit, or to take amperes or kVA for watts.
func findColumns(h table.Header) (sheetColumns, error) {
	members, devices := findMembers(h)
	c := sheetColumns{members: members, racks: h.Column("racks", "circuits")}
	var plain, owned, vague []level // by "limit", by "rack limit" beside a column "rack", and by "breaker limit" beside none
	var notWatts string
	for i, key := range h.Keys {
		match := limitColumn.FindStringSubmatch(key)
		if match == nil {
			continue
		}
		owner := h.Column(match[1], match[1]+"_name")
		switch unit, inWatts := headerUnits[match[2]]; {
		case !inWatts:
			notWatts = h.Names[i]
		case match[1] == "":
			plain = append(plain, level{findName(h, members), i, unit, devices})
		case owner >= 0 && owner != members:
			owned = append(owned, level{owner, i, unit, true})
		case slices.Contains(nameColumns, match[1]):
			vague = append(vague, level{findName(h, members), i, unit, devices})
		default:
			c.unread = append(c.unread, h.Names[i])
		}
	}
	levels := slices.Concat(plain, owned, vague)
	read := cmp.Or(len(plain), len(owned), len(vague)) // Only those of the first kind that it has are read.
	if devices {                                       // Beside a rack's limit, a plain one is the device's own.
		levels, read = slices.Concat(owned, vague, plain), cmp.Or(len(owned), len(vague), len(plain))
	}
	c.levels = levels[:read]
	for _, l := range levels[read:] {
		c.unread = append(c.unread, h.Names[l.limit])
	}
	return c, c.check(h, notWatts)
}

func (c sheetColumns) check(h table.Header, notWatts string) error {
	switch {
	case len(c.levels) == 0 && notWatts != "":
		return fmt.Errorf("column %.40q is not in watts; give the limits in W, kW or MW, under a header such as \"limit (kW)\"", notWatts)
	case len(c.levels) == 0:
		return fmt.Errorf("column %.40q may not be a whole circuit's limit; if it is, call it \"limit (kW)\"", c.unread[0])
	}
	for i, l := range c.levels {
		if j := slices.IndexFunc(c.levels, func(other level) bool { return other.name == l.name }); j < i {
			return fmt.Errorf("both %.40q and %.40q could be the limit; rename one", h.Names[c.levels[j].limit], h.Names[l.limit])
		}
	}
	return nil
}
