package scenario

import (
	"bytes"
	"fmt"

	"go.yaml.in/yaml/v4"
)

// Limits on a scenario, so that a wrong file is refused quickly and in little memory.
const (
	maxBytes   = 32 << 20
	maxEntries = 2_000_000  // of all lists and mappings
	maxKeys    = 100        // of one mapping: the library compares every pair of them
	maxItems   = 20_000_000 // nodes and steps, summed over all jobs and events
)

// checkText refuses what would be too large once parsed. A parsed value takes some 200 bytes and
// may be written in two, so the file's size is no bound. But every entry of a list or a mapping
// needs one of a few marks, and those can be counted first. So are those inside a hostlist.
func checkText(data []byte) error {
	if len(data) > maxBytes {
		return fmt.Errorf("a scenario may be at most %d MiB", maxBytes>>20)
	}
	marks := 0
	for _, mark := range []string{",", "[", "{", ":", "?", "#", "- ", "-\t", "-\n", "-\r"} {
		marks += bytes.Count(data, []byte(mark))
	}
	if marks > maxEntries {
		return fmt.Errorf("a scenario may have at most %d entries in its lists, mappings and hostlists, and this has about %d: shorten it", maxEntries, marks)
	}
	return nil
}

// expansion is what is left of the limits while a document is walked as the parser will
// walk it: into every alias, each time that it is used.
type expansion struct {
	bytes, values int
	inside        map[*yaml.Node]bool // the anchored values on the way to the present one
}

// checkAliases holds a document to the limits with its aliases written out.
func checkAliases(document *yaml.Node) error {
	e := expansion{bytes: maxBytes, values: 2 * maxEntries, inside: map[*yaml.Node]bool{}}
	return e.walk(document, 0)
}

// walk blames aliasLine, where the outermost alias that led here is used, if that is not 0.
func (e *expansion) walk(node *yaml.Node, aliasLine int) error {
	if node.Kind == yaml.AliasNode && aliasLine == 0 {
		aliasLine = node.Line
	}
	node = resolve(node)
	e.bytes, e.values = e.bytes-len(node.Value), e.values-1
	switch line := max(aliasLine, node.Line); {
	case e.inside[node]:
		return &Error{line, fmt.Sprintf("%.40q contains an alias of itself", node.Anchor)}
	case e.bytes < 0 || e.values < 0:
		return &Error{line, fmt.Sprintf("with its aliases written out, the scenario passes %d MiB or %d entries: shorten it", maxBytes>>20, maxEntries)}
	case node.Kind == yaml.MappingNode && len(node.Content) > 2*maxKeys:
		return &Error{node.Line, fmt.Sprintf("this mapping has %d keys, far more than any in a scenario: start each item of a list with -", len(node.Content)/2)}
	}
	if node.Anchor != "" {
		e.inside[node] = true
		defer delete(e.inside, node)
	}
	for _, child := range node.Content {
		if err := e.walk(child, aliasLine); err != nil {
			return err
		}
	}
	return nil
}
