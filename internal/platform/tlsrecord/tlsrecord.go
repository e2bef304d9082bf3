// Package tlsrecord takes over the sending half of a TLS 1.3 connection whose
// peer has nothing more to say. crypto/tls does the handshake. A Sealer then
// needs a sixth of the memory, and encrypts from shared data straight into the
// buffer that is written; see journal/edge-fan-out.md.
// CoalescingConn collects the records of a connection that stays with crypto/tls.
package tlsrecord

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// Sizes and codes of RFC 8446 with TLS_AES_128_GCM_SHA256.
const (
	headerSize       = 5
	tagSize          = 16
	keySize          = 16
	nonceSize        = 12
	maxPlaintextSize = 1 << 14
	recordOverhead   = headerSize + 1 + tagSize

	typeHandshake       = 22
	typeApplicationData = 23

	// maxRecordCount per key is below the limit of section 5.5.
	maxRecordCount = 1 << 24
	// maxEarlierRecordCount bounds the session tickets and responses that may precede a takeover.
	maxEarlierRecordCount = 8
)

// keyUpdateMessage does not request an update from the peer.
var keyUpdateMessage = []byte{24, 0, 0, 1, 0}

// Secret is a tls.Config.KeyLogWriter for one connection that keeps the server's application traffic secret.
type Secret struct{ value []byte }

func (s *Secret) Write(line []byte) (int, error) {
	if fields := bytes.Fields(line); len(fields) == 3 && string(fields[0]) == "SERVER_TRAFFIC_SECRET_0" {
		s.value, _ = hex.AppendDecode(nil, fields[2]) // TakeOver rejects a wrong secret
	}
	return len(line), nil
}

// recordCipher is AES-128-GCM for one key.
type recordCipher interface {
	// seal encrypts data and contentType into record, whose header is set and whose length is exact.
	seal(record []byte, nonce *[nonceSize]byte, data []byte, contentType byte)
}

// standardCipher is the portable recordCipher.
type standardCipher struct{ cipher.AEAD }

func newStandardCipher(key *[keySize]byte) standardCipher {
	block, _ := aes.NewCipher(key[:]) // the key size is valid
	aead, _ := cipher.NewGCM(block)   // fails only in FIPS mode, which TakeOver excludes
	return standardCipher{aead}
}

func (c standardCipher) seal(record []byte, nonce *[nonceSize]byte, data []byte, contentType byte) {
	plaintext := append(append(record[headerSize:headerSize], data...), contentType)
	c.Seal(plaintext[:0], nonce[:], plaintext, record[:headerSize])
}

// Sealer makes the application data records of one connection. It is not safe for concurrent use.
type Sealer struct {
	secret    [sha256.Size]byte
	iv, nonce [nonceSize]byte
	cipher    recordCipher
	sequence  uint64 // of the next record
}

// TakeOver continues after lastRecord, which must be the last thing that the
// tls.Conn ever encrypts. Decrypting that record proves the key and the sequence
// number, so no nonce can repeat. The result is nil if that fails, as with any
// other version or cipher suite; the tls.Conn then stays usable.
func TakeOver(secret *Secret, lastRecord []byte) *Sealer {
	if len(secret.value) != sha256.Size || len(lastRecord) < recordOverhead || fips140.Enabled() {
		return nil
	}
	s := &Sealer{secret: [sha256.Size]byte(secret.value)}
	verifier := newStandardCipher(s.deriveKey())
	plaintext := make([]byte, 0, len(lastRecord))
	for s.sequence <= maxEarlierRecordCount {
		if _, err := verifier.Open(plaintext, s.takeNonce()[:], lastRecord[headerSize:], lastRecord[:headerSize]); err == nil {
			return s
		}
	}
	return nil
}

// expandLabel is HKDF-Expand-Label with an empty context.
func (s *Sealer) expandLabel(label string, size int) []byte {
	label = "tls13 " + label
	info := append(append([]byte{0, byte(size), byte(len(label))}, label...), 0)
	expanded, _ := hkdf.Expand(sha256.New, s.secret[:], string(info), size) // size is valid
	return expanded
}

// deriveKey starts the records of s.secret, and returns their key.
func (s *Sealer) deriveKey() *[keySize]byte {
	key := (*[keySize]byte)(s.expandLabel("key", keySize))
	s.iv, s.cipher, s.sequence = [nonceSize]byte(s.expandLabel("iv", nonceSize)), newCipher(key), 0
	return key
}

func (s *Sealer) takeNonce() *[nonceSize]byte {
	s.nonce = s.iv
	binary.BigEndian.PutUint64(s.nonce[4:], binary.BigEndian.Uint64(s.iv[4:])^s.sequence)
	s.sequence++
	return &s.nonce
}

// AppendRecords appends the records that carry data. They must all be sent, in order.
func (s *Sealer) AppendRecords(buffer, data []byte) []byte {
	for fragment := range slices.Chunk(data, maxPlaintextSize) {
		if s.sequence >= maxRecordCount {
			buffer = s.appendKeyUpdate(buffer)
		}
		buffer = s.appendRecord(buffer, fragment, typeApplicationData)
	}
	return buffer
}

func (s *Sealer) appendKeyUpdate(buffer []byte) []byte {
	buffer = s.appendRecord(buffer, keyUpdateMessage, typeHandshake)
	s.secret = [sha256.Size]byte(s.expandLabel("traffic upd", sha256.Size))
	s.deriveKey()
	return buffer
}

func (s *Sealer) appendRecord(buffer, data []byte, contentType byte) []byte {
	start, size := len(buffer), len(data)+recordOverhead
	buffer = append(slices.Grow(buffer, size), typeApplicationData, 3, 3)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(size-headerSize))[:start+size]
	s.cipher.seal(buffer[start:], s.takeNonce(), data, contentType)
	return buffer
}
