package netns

import (
	"os"
	"testing"
	"testing/fstest"
)

// ProcWithFullNeighbourTable returns a directory that stands for the /proc of a stock
// kernel whose IPv4 table is full and has overflowed 17 times. All namespaces share
// the real table, so a test must not fill it.
func ProcWithFullNeighbourTable(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	err := os.CopyFS(dir, fstest.MapFS{
		"sys/net/ipv4/neigh/default/gc_thresh3": {Data: []byte("1024\n")},
		"net/stat/arp_cache":                    {Data: []byte("entries  allocs   table_fulls\n00000400 00000a00 00000010\n00000400 00000003 00000001\n")},
	})
	if err != nil {
		t.Fatal(err)
	}
	return dir
}
