package seal

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
)

// The pads of RFC 2104.
var innerPad, outerPad = bytes.Repeat([]byte{0x36}, sha256.BlockSize), bytes.Repeat([]byte{0x5c}, sha256.BlockSize)

// signer computes HMAC-SHA256 under any key, without allocating. crypto/hmac needs an object
// for each key, and with thousands of keys, fetching that from memory takes longer than the hashing.
type signer struct {
	input []byte
	sum   [sha256.Size]byte
}

// tag returns the start of the HMAC of data. It is valid until the next call.
func (s *signer) tag(key *Key, data []byte) []byte {
	s.hash(innerPad, key, data)
	s.hash(outerPad, key, s.sum[:])
	return s.sum[:tagSize]
}

func (s *signer) hash(pad []byte, key *Key, data []byte) {
	s.input = append(append(s.input[:0], pad...), data...)
	subtle.XORBytes(s.input, key[:], pad)
	s.sum = sha256.Sum256(s.input)
}
