// Package fixedseed makes rapid draw the same cases in every run, so that a test's verdict depends
// on the commit alone. Every package whose tests use rapid imports it for that effect.
//
// RAPID_SEED or -rapid.seed chooses another seed, and 0 there draws a fresh one.
package fixedseed

import (
	"cmp"
	"flag"
	"os"

	_ "pgregory.net/rapid" // which defines the flag
)

func init() {
	if err := flag.Set("rapid.seed", cmp.Or(os.Getenv("RAPID_SEED"), "1")); err != nil {
		panic(err)
	}
}
