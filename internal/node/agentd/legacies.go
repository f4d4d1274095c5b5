package agentd

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"
)

// A process that stops in good order leaves each node's agent.Legacy in one file, named after its first node.
// The file is a checksum and then a map by the nodes' names. It is not synced, since losing it costs only a short gap in a bill.

func legacyPath(config Config) string {
	return filepath.Join(config.Legacies, url.PathEscape(config.Nodes[0].Name)+".past")
}

// takeLegacies removes the file. If this run were killed, the next would otherwise claim to know its time too.
func takeLegacies(config Config) (byNode map[string][]byte) {
	if config.Legacies == "" {
		return nil
	}
	data, err := os.ReadFile(legacyPath(config))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err = errors.Join(err, os.Remove(legacyPath(config))); err == nil {
		err = errors.New("the file is damaged")
		if len(data) > crc32.Size && binary.LittleEndian.Uint32(data) == crc32.ChecksumIEEE(data[crc32.Size:]) {
			err = cbor.Unmarshal(data[crc32.Size:], &byNode)
		}
	}
	if err != nil {
		config.Log.Warn("the last agent's readings cannot be read, so bills may have a short gap", "file", legacyPath(config), "cause", err)
		return nil
	}
	return byNode
}

func (h *handler) leaveLegacies(config Config) {
	byNode := map[string][]byte{}
	for i := range h.agents {
		if legacy := h.agents[i].woken().Legacy(); legacy != nil {
			byNode[config.Nodes[i].Name] = legacy
		}
	}
	if config.Legacies == "" || len(byNode) == 0 {
		return
	}
	if err := writeLegacies(legacyPath(config), byNode); err != nil {
		config.Log.Warn("the readings cannot be kept for the next agent, so bills may have a short gap", "cause", err)
	}
}

func writeLegacies(path string, byNode map[string][]byte) error {
	data, err := cbor.Marshal(byNode)
	if err != nil {
		return err
	}
	return writeOwnFile(path, append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...))
}

// writeOwnFile follows no link, since others may be able to write to the directory.
func writeOwnFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
