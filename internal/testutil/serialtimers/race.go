//go:build race

package serialtimers

import "runtime"

func init() { runtime.GOMAXPROCS(1) }
