package peers

import (
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"testing"
)

func TestAMessageAsLargeAsTheLargestBackupIsNotRefused(t *testing.T) {
	const size = 1<<30 + 1<<20
	start := binary.BigEndian.AppendUint32(nil, size)
	if _, err := readFrame(strings.NewReader(string(start)), nil); !errors.Is(err, io.EOF) {
		t.Errorf("its content is not waited for: %v", err)
	}
}
