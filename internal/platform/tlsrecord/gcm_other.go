//go:build !amd64 || purego

package tlsrecord

func newCipher(key *[keySize]byte) recordCipher { return newStandardCipher(key) }
