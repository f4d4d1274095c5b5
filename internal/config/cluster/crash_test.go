package cluster

import (
	"path/filepath"
	"testing"

	"wattlease/internal/testutil/disks"
)

func TestNewKeysAndTokensOutlastAPowerCut(t *testing.T) {
	disk := disks.NewImage(t, "ext4", "64M")
	c, admin, err := Create(Config{Dir: filepath.Join(disk.Dir, "c"), Roots: []string{"a:1", "b:1", "c:1"}, Nodes: "n1", Cap: 2000, Min: 1200, Max: 3100, EnclaveSize: 64})
	disk.CutPower()
	if got, readErr := ReadToken(c.AdminTokenFile()); got != admin {
		t.Fatalf("the first token is %q: %v, %v", got, err, readErr)
	}
	err = c.WriteNodeKeys([]string{"n1"})
	disk.CutPower()
	if _, readErr := c.NodeKey("n1"); readErr != nil {
		t.Errorf("a node's key: %v, %v", err, readErr)
	}
	path := filepath.Join(disk.Dir, "ana.token")
	err = WriteToken(path, "secret")
	disk.CutPower()
	if got, readErr := ReadToken(path); got != "secret" {
		t.Errorf("a later token is %q: %v, %v", got, err, readErr)
	}
	err = c.NoteCreated()
	if disk.CutPower(); !c.Created() {
		t.Errorf("the note of the cluster's creation is lost: %v", err)
	}
}
