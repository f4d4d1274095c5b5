package cluster

import "strings"

// MetersCache returns the directory in which the readers of a cluster keep what they know of its meters, or "" if there is no cache.
func MetersCache(clusterDir string) string {
	return strings.TrimSuffix((&Config{Dir: clusterDir}).cachePath("meters", ""), ".json")
}
