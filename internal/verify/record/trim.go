package record

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// Trim removes the half lines that SIGKILL can leave at the ends of a record's
// files. Their writers never acted on them. No process may be appending.
func Trim(dir string) (err error) {
	for _, pattern := range []string{settingsFiles, ledgerFiles, hallLedgerFiles, "*.jsonl"} {
		for _, name := range Glob(dir, pattern) {
			err = errors.Join(err, trim(filepath.Join(dir, name)))
		}
	}
	return err
}

func trim(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	whole := size
	for block, found := make([]byte, 1024), false; err == nil && whole > 0 && !found; {
		block = block[:min(whole, int64(len(block)))]
		whole -= int64(len(block))
		_, err = file.ReadAt(block, whole)
		kept := bytes.LastIndexByte(block, '\n') + 1
		whole, found = whole+int64(kept), kept > 0
	}
	if err != nil || whole == size {
		return err
	}
	return os.Truncate(path, whole)
}
