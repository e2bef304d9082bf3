//go:build !purego

package tlsrecord

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/cpu"
)

const (
	blockSize = 16
	// The assembly routines work on whole batches of 16 blocks.
	batchBlockCount = 16
	batchSize       = batchBlockCount * blockSize
)

type block = [blockSize]byte

var hasVectorAES = cpu.X86.HasAES && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512VPCLMULQDQ

// vectorCipher is AES-128-GCM on 512-bit registers, which the standard library
// does not use. It only encrypts. No branch or address depends on a secret.
type vectorCipher struct {
	roundKeys [11]block
	// hashKeys are the powers 16 down to 1 of the hash key, in POLYVAL's representation (RFC 8452, appendix A).
	hashKeys [batchBlockCount]block
}

//go:noescape
func expandKey(roundKeys *[11]block, key *[keySize]byte)

// xorKeyStream encrypts source, which is whole batches, starting with the block counter.
//
//go:noescape
func xorKeyStream(roundKeys *[11]block, counter *block, destination *byte, source []byte)

// hashBatches continues the GHASH in digest with data, which is whole batches.
//
//go:noescape
func hashBatches(hashKeys *[batchBlockCount]block, digest *block, data []byte)

func newCipher(key *[keySize]byte) recordCipher {
	if !hasVectorAES {
		return newStandardCipher(key)
	}
	c := new(vectorCipher)
	expandKey(&c.roundKeys, key)
	power := c.encryptBlock(&block{})
	// Multiply by x, modulo POLYVAL's polynomial.
	high, low := binary.BigEndian.Uint64(power[:]), binary.BigEndian.Uint64(power[8:])
	carry := -(high >> 63)
	binary.BigEndian.PutUint64(power[:], (high<<1|low>>63)^carry&0xc2<<56)
	binary.BigEndian.PutUint64(power[8:], low<<1^carry&1)
	for index := batchBlockCount - 1; index >= 0; index-- {
		c.hashKeys[index] = power
		slices.Reverse(c.hashKeys[index][:])
		c.hashBlocks(&power, make([]byte, blockSize)) // multiplies by the first power
	}
	return c
}

func (c *vectorCipher) encryptBlock(input *block) block {
	var batch [batchSize]byte
	xorKeyStream(&c.roundKeys, input, &batch[0], batch[:])
	return block(batch[:])
}

// hashBlocks is hashBatches for 1 to 32 blocks. Leading zero blocks leave a zero digest
// unchanged, so it pads in front and moves the digest into the first real block.
func (c *vectorCipher) hashBlocks(digest *block, blocks []byte) {
	var storage [2 * batchSize]byte
	padded := storage[:(len(blocks)+batchSize-1)/batchSize*batchSize]
	tail := padded[len(padded)-len(blocks):]
	copy(tail, blocks)
	subtle.XORBytes(tail, tail, digest[:])
	*digest = block{}
	hashBatches(&c.hashKeys, digest, padded)
}

func (c *vectorCipher) seal(record []byte, nonce *[nonceSize]byte, data []byte, contentType byte) {
	ciphertext, tag := record[headerSize:][:len(data)+1], record[len(record)-tagSize:]
	var counter, digest block
	copy(counter[:], nonce[:])
	seekCounter := func(value int) *block {
		binary.BigEndian.PutUint32(counter[nonceSize:], uint32(value))
		return &counter
	}
	var rest [batchSize + blockSize]byte
	copy(rest[:], record[:headerSize])
	c.hashBlocks(&digest, rest[:blockSize])

	wholeSize := len(data) / batchSize * batchSize
	xorKeyStream(&c.roundKeys, seekCounter(2), &ciphertext[0], data[:wholeSize])
	hashBatches(&c.hashKeys, &digest, ciphertext[:wholeSize])

	rest[copy(rest[:], data[wholeSize:])] = contentType
	xorKeyStream(&c.roundKeys, seekCounter(2+wholeSize/blockSize), &rest[0], rest[:batchSize])
	restSize := copy(ciphertext[wholeSize:], rest[:])
	clear(rest[restSize:])
	final := binary.BigEndian.AppendUint64(rest[:(restSize+blockSize-1)/blockSize*blockSize], 8*headerSize)
	c.hashBlocks(&digest, binary.BigEndian.AppendUint64(final, uint64(8*len(ciphertext))))

	mask := c.encryptBlock(seekCounter(1))
	subtle.XORBytes(tag, digest[:], mask[:])
}
