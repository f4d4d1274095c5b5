package store

import (
	"bytes"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"
)

func TestASwitchOfFormatsShowsWhereOlderProgramsLook(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	for _, format := range []uint8{tailFormat, tailFormat + 1} {
		w := appending(1, 1, 10)
		w.Format = format
		check(t, s.Write(w))
	}
	check(t, s.Close())
	db, err := bbolt.Open(filepath.Join(dir, FileName), 0, &bbolt.Options{ReadOnly: true})
	check(t, err)
	defer db.Close()
	check(t, db.View(func(tx *bbolt.Tx) error {
		if record := tx.Bucket(metaBucket).Get(formatKey); !bytes.Contains(record, number(tailFormat+1)) {
			t.Errorf("the format's record is %x", record)
		}
		return nil
	}))
}
