package cluster

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"wattlease/internal/base/durable"
	"wattlease/internal/base/fileid"
)

// adminsNote lists the admin tokens that a root last knew to be valid. Like the note of the creation, it
// outlasts the data directory. A copy of it has missed every later revocation, so it counts for nothing.
type adminsNote struct {
	File         fileid.ID `json:"file"`
	Fingerprints []uint64  `json:"fingerprints"`
}

func (c *Config) adminsFile() string { return filepath.Join(c.Dir, rootsDir, "admins") }

// ValidAdmins returns the note's fingerprints, or none if it is missing, damaged or a copy.
func (c *Config) ValidAdmins() []uint64 {
	file, err := os.Open(c.adminsFile())
	if err != nil {
		return nil
	}
	defer file.Close()
	var note adminsNote
	if id, err := fileid.Of(file); err != nil || json.NewDecoder(file).Decode(&note) != nil || note.File != id {
		return nil
	}
	return note.Fingerprints
}

// NoteValidAdmins replaces the note. If that fails, as on a full disk, it deletes the old one.
func (c *Config) NoteValidAdmins(fingerprints []uint64) error {
	err := writeAdminsNote(c.adminsFile(), fingerprints)
	if err != nil {
		_ = os.Remove(c.adminsFile()) // the first error says more
	}
	return err
}

func writeAdminsNote(path string, fingerprints []uint64) error {
	file, err := renameio.TempFile(filepath.Dir(path), path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	id, err := fileid.Of(file.File)
	if err != nil {
		return err
	}
	if err := json.NewEncoder(file).Encode(adminsNote{id, fingerprints}); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.SyncName(path)
}
