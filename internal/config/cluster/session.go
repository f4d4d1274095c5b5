package cluster

import (
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"wattlease/internal/base/durable"
	"wattlease/internal/base/text"
)

// A session's file is named after the CA, so that every copy of the cluster's directory finds it, and no other cluster is sent it.
// A second file has the addresses of its roots. Otherwise a change of all keys would hide the session, and commands would go on with admin.token.
const sessionPrefix, placesPrefix = "session-", "places-"

// SessionFile returns where this user keeps a session with the cluster.
func (c *Config) SessionFile() (string, error) {
	dir, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("%w: %w", errNoHome, err)
	}
	trusted, err := text.Read(c.CAFile())
	if first, _ := pem.Decode(trusted); first != nil { // `root add` may append another
		trusted = first.Bytes
	}
	hash := sha256.Sum256(trusted)
	return filepath.Join(dir, "wattlease", fmt.Sprintf("%s%x", sessionPrefix, hash[:8])), err
}

var errNoHome = errors.New("there is no place for a session")

// FindSession returns the file of this user's session with the cluster, or "" if there is certainly none.
// One that has other keys was made with the same roots, and must not be sent.
func (c *Config) FindSession() (path string, hasOtherKeys bool, _ error) {
	own, err := c.SessionFile()
	if errors.Is(err, errNoHome) {
		return "", false, nil
	} else if err != nil {
		return "", false, err
	}
	files, err := os.ReadDir(filepath.Dir(own))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return "", false, nil
	}
	for _, file := range files {
		found := filepath.Join(filepath.Dir(own), file.Name())
		if found == own {
			return own, false, nil
		}
		if strings.HasPrefix(file.Name(), sessionPrefix) && c.isPlaceOf(found) {
			path = found
		}
	}
	return path, path != "", err
}

func placesFile(session string) string {
	return filepath.Join(filepath.Dir(session), placesPrefix+strings.TrimPrefix(filepath.Base(session), sessionPrefix))
}

func (c *Config) isPlaceOf(session string) bool {
	data, _ := os.ReadFile(placesFile(session)) // a session of 0.6.0 has none
	theirs := strings.Split(string(data), "\n")
	return slices.ContainsFunc(c.Roots, func(place string) bool { return place != "" && slices.Contains(theirs, place) })
}

// WriteSession replaces a file that ReadToken accepts.
func (c *Config) WriteSession(path, token string) error {
	write := func(path, content string) error {
		return durable.WriteFile(path, []byte(content+"\n"), ownerOnly, renameio.IgnoreUmask(), renameio.WithStaticPermissions(ownerOnly))
	}
	if err := write(placesFile(path), strings.Join(c.Roots, "\n")); err != nil {
		return err
	}
	return write(path, token)
}

// RemoveSession deletes what WriteSession wrote.
func RemoveSession(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.RemoveAll(placesFile(path))
}
