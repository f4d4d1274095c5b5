package rootd

import (
	"time"

	"wattlease/internal/config/cluster"
)

// CheckFile returns why the roots would refuse to create a cluster from a file, or nil.
func CheckFile(file *cluster.Config) error {
	g := Config{Cluster: file}.genesis(time.Now())
	return g.Check()
}
