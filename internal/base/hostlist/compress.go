package hostlist

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// numbered is a name split around its last run of digits.
type numbered struct {
	prefix, digits, suffix string
	number                 uint64
}

func split(name string) numbered {
	end := len(name)
	for end > 0 && !isDigit(name[end-1]) {
		end--
	}
	start := end
	for start > 0 && isDigit(name[start-1]) {
		start--
	}
	if end == 0 || end-start > maxDigits {
		return numbered{prefix: name}
	}
	number, _ := strconv.ParseUint(name[start:end], 10, 64)
	return numbered{name[:start], name[start:end], name[end:], number}
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// sharesBracket reports whether a name that sorts after n differs from it only in its number.
func (n numbered) sharesBracket(later numbered) bool {
	return n.digits != "" && later.prefix == n.prefix && later.suffix == n.suffix
}

func compareNumbered(a, b numbered) int {
	if a.prefix != b.prefix || a.suffix != b.suffix {
		return cmp.Or(strings.Compare(a.prefix, b.prefix), strings.Compare(a.suffix, b.suffix))
	}
	return cmp.Or(cmp.Compare(len(a.digits), len(b.digits)), cmp.Compare(a.number, b.number))
}

// Compress writes names as one expression, sorted and without repeats.
func Compress(names []string) string {
	all := make([]numbered, len(names))
	for i, name := range names {
		all[i] = split(name)
	}
	slices.SortFunc(all, compareNumbered)
	all = slices.Compact(all)
	var out []byte
	for len(all) > 0 {
		first, size := all[0], 1
		for size < len(all) && first.sharesBracket(all[size]) {
			size++
		}
		if len(out) > 0 {
			out = append(out, ',')
		}
		out = append(out, first.prefix...)
		if size == 1 {
			out = append(out, first.digits...)
		} else {
			out = appendBracket(out, all[:size])
		}
		out, all = append(out, first.suffix...), all[size:]
	}
	return string(out)
}

func appendBracket(out []byte, group []numbered) []byte {
	var scratch [20]byte
	separator := byte('[')
	for len(group) > 0 {
		first, size := group[0], 1
		for size < len(group) && group[size].digits == string(appendPadded(scratch[:0], first.number+uint64(size), len(first.digits))) {
			size++
		}
		out = append(append(out, separator), first.digits...)
		if size > 1 {
			out = append(append(out, '-'), group[size-1].digits...)
		}
		separator, group = ',', group[size:]
	}
	return append(out, ']')
}

// Brief is Compress for a message. Of a long list it gives the start, and the number of names.
func Brief(names []string) string {
	const mostNames, mostBytes = 10_000, 400
	shown := min(len(names), mostNames)
	text := Compress(names[:shown])
	for len(text) > mostBytes && shown > 1 {
		shown /= 2
		text = Compress(names[:shown])
	}
	if shown < len(names) {
		text += " and " + strconv.Itoa(len(names)-shown) + " more"
	}
	return text
}
