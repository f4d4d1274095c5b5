package hostlist

import (
	"regexp"
	"strings"
)

var rangeMark = regexp.MustCompile(`\s*(?:[-–—]|\.\.\.?|…)\s*|\s+to\s+`)

// FromRange turns a range as people write it, such as gpu001-gpu032 or gpu001-032, into gpu[001-032].
// A node's name can look like that too, so it is for text that is known not to be one.
func FromRange(s string) (expr string, ok bool) {
	if len(s) > 2*MaxNameLength || strings.ContainsAny(s, "[]") {
		return "", false
	}
	for _, mark := range rangeMark.FindAllStringIndex(s, -1) {
		first, last := split(s[:mark[0]]), split(s[mark[1]:])
		sameName := last.prefix == first.prefix && last.suffix == first.suffix
		numberAlone := last.prefix == "" && last.suffix == "" && first.suffix == "" && len(last.digits) >= len(first.digits)
		if first.digits != "" && last.digits != "" && (sameName || numberAlone) {
			return first.prefix + "[" + first.digits + "-" + last.digits + "]" + first.suffix, true
		}
	}
	return "", false
}
