package auth

import (
	"crypto/sha256"
	"encoding"
)

// MACState is the state of HMAC-SHA256's inner and outer hash after the key (RFC 2104, section 4). It computes that
// key's MACs, but yields neither the key nor what else is derived from it.
type MACState [2][]byte

func newMACState(key []byte) (state MACState) {
	if len(key) > sha256.BlockSize {
		key = new(sha256.Sum256(key))[:]
	}
	for stage, pad := range []byte{0x36, 0x5c} {
		block, digest := make([]byte, sha256.BlockSize), sha256.New()
		copy(block, key)
		for index := range block {
			block[index] ^= pad
		}
		digest.Write(block)
		state[stage] = requireBytes(digest.(encoding.BinaryMarshaler).MarshalBinary())
	}
	return state
}

// computeMAC returns random bytes if s is malformed.
func (s MACState) computeMAC(message []byte) []byte {
	for _, saved := range s {
		digest := sha256.New()
		if digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(saved) != nil {
			return generateSecret()
		}
		digest.Write(message)
		message = digest.Sum(nil)
	}
	return message
}
