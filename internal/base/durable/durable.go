// Package durable replaces files so that a power cut leaves the old one or the new, and once it has returned only the new.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WriteFile replaces a file. Its draft lies in the same directory.
func WriteFile(path string, data []byte, mode fs.FileMode, options ...renameio.Option) error {
	if err := renameio.WriteFile(path, data, mode, append(options, renameio.WithTempDir(filepath.Dir(path)))...); err != nil {
		return err
	}
	return SyncName(path)
}

// SyncName follows a rename, which a sync of the file itself does not cover.
func SyncName(path string) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
