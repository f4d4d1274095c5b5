package cluster

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/text"
	"wattlease/internal/protocol/seal"
)

// The directory is laid out by who needs each file.
const (
	rootsDir    = "roots"
	managersDir = "managers"
	nodesDir    = "nodes"

	secretName = "lease.key"
	tlsName    = "tls.pem"
	caName     = "ca.pem"
	tokenName  = "admin.token"

	ownerOnly = 0o600
)

// HallsDir may hold a directory for each of a site's halls, for a client that serves them all.
const HallsDir = "halls"

// CAFile returns the path of the certificate that clients must trust.
func (c *Config) CAFile() string { return filepath.Join(c.Dir, caName) }

// AdminTokenFile returns the path of the first admin token.
func (c *Config) AdminTokenFile() string { return filepath.Join(c.Dir, tokenName) }

// NodeKeyFile returns the path of a node's key.
func (c *Config) NodeKeyFile(name string) string {
	return filepath.Join(c.Dir, nodesDir, url.PathEscape(name)+".key")
}

// RootSecret reads the roots' copy of the secret from which datagram keys derive.
func (c *Config) RootSecret() (seal.Key, error) {
	return readKey(filepath.Join(c.Dir, rootsDir, secretName))
}

// ManagerSecret reads the managers' copy of that secret.
func (c *Config) ManagerSecret() (seal.Key, error) {
	return readKey(filepath.Join(c.Dir, managersDir, secretName))
}

// NodeKey is one of a node's keys.
type NodeKey struct {
	Key    seal.Key
	Serial uint64 // 0 for its first
}

// Text returns what the key's file holds: the key in hexadecimal and, for any but the first, a dash and its serial.
func (k NodeKey) Text() string {
	if k.Serial == 0 {
		return hex.EncodeToString(k.Key[:])
	}
	return fmt.Sprintf("%x-%d", k.Key[:], k.Serial)
}

// NodeKey reads one node's key.
func (c *Config) NodeKey(name string) (NodeKey, error) {
	key, err := readNodeKey(c.NodeKeyFile(name))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w. For a node added since, run `wattlease node-key` on a root", err)
	}
	return key, err
}

// WriteNodeKeys derives these nodes' first keys from the roots' secret, and writes
// those that are not there yet.
func (c *Config) WriteNodeKeys(names []string) error {
	secret, err := c.RootSecret()
	if err != nil {
		return err
	}
	for _, name := range names {
		err := writeNew(c.NodeKeyFile(name), keyText(secret.Node(name)), ownerOnly)
		if errors.Is(err, fs.ErrExist) {
			old, _ := c.NodeKey(name) // what cannot be read is not the key
			if old.Key == secret.NodeKey(name, old.Serial) {
				continue
			}
			err = fmt.Errorf("%s is not this cluster's key for that node; remove it and try again", c.NodeKeyFile(name))
		}
		if err != nil {
			return err
		}
	}
	return syncAll(c.Dir)
}

func keyText(key seal.Key) []byte { return append(hex.AppendEncode(nil, key[:]), '\n') }

func readKey(path string) (seal.Key, error) {
	key, err := readNodeKey(path)
	if err == nil && key.Serial != 0 {
		return seal.Key{}, fmt.Errorf("%s holds a node's key, not the cluster's secret; copy it again", path)
	}
	return key.Key, err
}

func readNodeKey(path string) (NodeKey, error) {
	var key NodeKey
	data, err := readSecret(path)
	if err != nil {
		return key, err
	}
	digits, serial, hasSerial := bytes.Cut(bytes.TrimSpace(data), []byte("-"))
	if err := decodeHex(key.Key[:], digits); err != nil {
		return key, fmt.Errorf("%s is not a key: %w; copy it again", path, err)
	}
	if hasSerial {
		key.Serial, err = strconv.ParseUint(string(serial), 10, 64)
	}
	if err != nil {
		return key, fmt.Errorf("%s is not a key: a number must follow the dash; copy it again", path)
	}
	return key, nil
}

// readSecret refuses a file that other users can reach, as ssh does.
func readSecret(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("%w; copy it from where `wattlease init` ran", err)
	}
	if info.IsDir() {
		return nil, fmt.Errorf("%s is a directory; name the file itself", path)
	}
	if info.Mode().Perm()&0o077 != 0 {
		return nil, fmt.Errorf("%s is a secret, but its mode is %04o; run chmod 600 on it", path, info.Mode().Perm())
	}
	return text.Read(path)
}

// writeNew creates a file, and its directory if need be. It never overwrites.
func writeNew(path string, data []byte, mode fs.FileMode) error {
	open := func() (*os.File, error) { return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode) }
	f, err := open()
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.Mkdir(filepath.Dir(path), 0o700); err == nil {
			f, err = open()
		}
	}
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

// syncAll makes what writeNew has written under a path outlast a power cut. One call serves thousands of nodes' keys.
func syncAll(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(f.Fd()))), f.Close())
}
