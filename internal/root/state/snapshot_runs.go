package state

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/flate"

	"wattlease/internal/root/billing"
)

// A flooded book has up to six times the usual runs, and they are much alike. So from format 7 on a snapshot compresses them, a batch at a time.

const runsPerBatch = 1000

func packRuns(runs []billing.Run) (packed [][]byte) {
	var plain bytes.Buffer
	packer := must(flate.NewWriter(nil, flate.BestSpeed))
	for batch := range slices.Chunk(runs, runsPerBatch) {
		var out bytes.Buffer
		plain.Reset()
		packer.Reset(&out)
		must(0, encoder.MarshalToBuffer(batch, &plain))
		must(packer.Write(plain.Bytes()))
		must(0, packer.Close())
		packed = append(packed, out.Bytes())
	}
	return packed
}

func unpackRuns(packed [][]byte) (runs []*billing.Run, _ error) {
	var plain bytes.Buffer
	for _, data := range packed {
		var batch []*billing.Run
		plain.Reset()
		_, err := io.Copy(&plain, flate.NewReader(bytes.NewReader(data)))
		if err == nil {
			err = decoder.Unmarshal(plain.Bytes(), &batch)
		}
		if err != nil {
			return nil, fmt.Errorf("the snapshot's runs of jobs: %w", err)
		}
		runs = append(runs, batch...)
	}
	return runs, nil
}
