// Package slips spoils the lines of a YAML file, as people do by mistake.
package slips

import (
	"slices"
	"strings"
	"testing"
)

// Secret is for the files that Check is given.
const Secret = "Zk3f8Qw1xTq9LmN27pRa"

func all() (slips []func(string) string) {
	for mark := range strings.SplitSeq(" |\t|*|&|!|!!|!!int |!!bool |!!binary |!!float |!!timestamp |!!seq |[|{|'|\"|@|%|- |? |\u00a0", "|") {
		slips = append(slips, func(line string) string { return mark + line }, func(line string) string { return strings.Replace(line, ": ", ": "+mark, 1) })
	}
	for _, colon := range []string{":", " ", "=", " = ", "\n", ":\n", ": a: "} {
		joined := func(line string) string { return strings.Replace(line, ": ", colon, 1) }
		slips = append(slips, joined, func(line string) string { return joined(line) + ": x" }, func(line string) string { return joined(line) + ": x\n" + joined(line) + ": x" })
	}
	return append(slips, func(line string) string { return line + "\n" + line },
		func(line string) string { return strings.Replace(line, ": ", ": [", 1) + "]" }, func(line string) string { return strings.Replace(line, ": ", ": {", 1) + "}" })
}

// quotesSecret reports whether a text has any six characters of Secret in a row.
func quotesSecret(text string) bool {
	const enough = 6
	for i := range len(Secret) - enough + 1 {
		if strings.Contains(text, Secret[i:i+enough]) {
			return true
		}
	}
	return false
}

// Check reads the file with each line spoiled in each way, and fails if an error quotes a part of Secret.
func Check(t *testing.T, read func(file string) error, lines ...string) {
	t.Helper()
	refused, slips := 0, all()
	for i := range lines {
		for _, slip := range slips {
			spoilt := slices.Clone(lines)
			spoilt[i] = slip(lines[i])
			if err := read(strings.Join(spoilt, "\n")); err != nil {
				if refused++; quotesSecret(err.Error()) {
					t.Errorf("%q gives: %v", spoilt[i], err)
				}
			}
		}
	}
	if refused < len(lines)*len(slips)/2 {
		t.Errorf("only %d slips were refused", refused)
	}
}
