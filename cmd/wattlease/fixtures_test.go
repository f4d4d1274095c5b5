package main

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"
)

// fixtureRoots stand for the roots' addresses in a saved cluster directory.
var fixtureRoots = []string{"127.0.0.11:7400", "127.0.0.12:7400", "127.0.0.13:7400"}

// fixtureSite has a saved cluster directory, with its roots on free ports.
func fixtureSite(t *testing.T, archive string) *site {
	s := newSite(t, "n1", "2kW")
	s.dir = t.TempDir()
	moved := strings.NewReplacer(fixtureRoots[0], s.addrs[0], fixtureRoots[1], s.addrs[1], fixtureRoots[2], s.addrs[2])
	for _, f := range must(txtar.ParseFile(archive)).Files {
		path := filepath.Join(s.dir, f.Name)
		must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		must(0, os.WriteFile(path, []byte(moved.Replace(string(f.Data))), 0o600))
	}
	return s
}

// unpack puts a gzipped file on the disk of the root at an index of addrs.
func (s *site) unpack(i int, packed, name string) {
	data := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(packed)))))))
	must(0, os.MkdirAll(s.disk(i), 0o700))
	must(0, os.WriteFile(filepath.Join(s.disk(i), name), data, 0o600))
}

func zip(data []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must(w.Write(data))
	must(0, w.Close())
	return packed.Bytes()
}
