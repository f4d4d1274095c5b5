// Package profile takes the CPU profiles of the lab's children and of the simulator.
package profile

import (
	"os"
	"runtime/pprof"
)

// While calls run, and meanwhile writes a CPU profile to path, unless that is empty.
func While(path string, run func() error) error {
	if path == "" {
		return run()
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	return run()
}
