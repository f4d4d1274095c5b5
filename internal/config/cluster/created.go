package cluster

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/durable"
)

const createdNote = "The roots have created this cluster. While this file is here, --create does nothing.\n"

// CreatedFile returns the path of the note that the roots have created the
// cluster. It lies with their keys, and so outlasts their data directories.
func (c *Config) CreatedFile() string { return filepath.Join(c.Dir, rootsDir, "created") }

// Created reports whether that note may be there.
func (c *Config) Created() bool { return mayExist(c.CreatedFile()) }

// CanNoteCreated returns why the note cannot be written, or nil.
func (c *Config) CanNoteCreated() error {
	dir := filepath.Dir(c.CreatedFile())
	if err := unix.Access(dir, unix.W_OK); err != nil {
		return fmt.Errorf("%s: %w; make it writable for this one start", dir, err)
	}
	return nil
}

// NoteCreated writes the note.
func (c *Config) NoteCreated() error { return writeNote(c.CreatedFile(), createdNote) }

func writeNote(path, text string) error {
	return durable.WriteFile(path, []byte(text), ownerOnly)
}

// MarkFile returns the path of the file that exposes an old copy of a root's data directory. Like
// the note, it lies where a copy of that directory does not reach.
func (c *Config) MarkFile(id int) string {
	return filepath.Join(c.Dir, rootsDir, fmt.Sprint("mark-", id))
}
