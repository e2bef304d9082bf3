package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"testing"
)

func checkAgainstStandardCipher(t *testing.T, seed uint64, size int) {
	random := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)})
	var key [keySize]byte
	var nonce [nonceSize]byte
	const guardSize = 300
	data, expected := make([]byte, size), make([]byte, size+recordOverhead+guardSize)
	for _, buffer := range [][]byte{key[:], nonce[:], data, expected} {
		random.Read(buffer)
	}
	actual := bytes.Clone(expected)
	newStandardCipher(&key).seal(expected[:size+recordOverhead], &nonce, data, typeApplicationData)
	newCipher(&key).seal(actual[:size+recordOverhead], &nonce, data, typeApplicationData)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("seed %d: the record of %d bytes, or what follows it, differs from the standard library's", seed, size)
	}
}

func TestCipherMatchesStandardLibraryAtEverySize(t *testing.T) {
	for size := range maxPlaintextSize + 1 {
		checkAgainstStandardCipher(t, uint64(size), size)
	}
}

func FuzzCipher(f *testing.F) {
	f.Add(uint64(1), uint16(255))
	f.Fuzz(func(t *testing.T, seed uint64, size uint16) { checkAgainstStandardCipher(t, seed, int(size)) })
}

// recordingConn keeps the latest write.
type recordingConn struct {
	net.Conn
	written []byte
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.written = bytes.Clone(data)
	return c.Conn.Write(data)
}

// startSession writes "head" through crypto/tls. What the client decrypts arrives on received once socket is closed.
func startSession(t *testing.T, version uint16) (socket *recordingConn, secret *Secret, received <-chan []byte) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	clientSide, serverSide := net.Pipe()
	socket, secret = &recordingConn{Conn: serverSide}, new(Secret)
	t.Cleanup(func() { socket.Close() })
	result := make(chan []byte, 1)
	go func() {
		defer clientSide.Close()
		data, _ := io.ReadAll(tls.Client(clientSide, &tls.Config{InsecureSkipVerify: true, MaxVersion: version, ClientSessionCache: tls.NewLRUClientSessionCache(1)}))
		result <- data
	}()
	if _, err := io.WriteString(tls.Server(socket, &tls.Config{Certificates: certified.TLS.Certificates, KeyLogWriter: secret}), "head"); err != nil {
		t.Fatal(err)
	}
	return socket, secret, result
}

func TestClientReadsAcrossTakeoverAndKeyUpdate(t *testing.T) {
	socket, secret, received := startSession(t, tls.VersionTLS13)
	sealer := TakeOver(secret, socket.written)
	if sealer == nil {
		t.Fatal("TakeOver returned nil for TLS 1.3")
	}
	data := make([]byte, 3*maxPlaintextSize+77)
	rand.NewChaCha8([32]byte{}).Read(data)
	socket.Write(sealer.AppendRecords(sealer.appendKeyUpdate(sealer.AppendRecords(nil, data)), data))
	socket.Close()
	if actual := <-received; string(actual) != "head"+string(data)+string(data) {
		t.Errorf("the client decrypted %d bytes that differ from the %d sent", len(actual), 4+2*len(data))
	}
	previous := sealer.secret
	sealer.sequence = maxRecordCount
	if sealer.AppendRecords(nil, data[:1]); sealer.secret == previous || sealer.sequence != 1 {
		t.Errorf("sequence is %d after maxRecordCount records, expected 1 under a new key", sealer.sequence)
	}
}

func TestTakeOverRejectsWhatItCannotProve(t *testing.T) {
	socket, secret, _ := startSession(t, tls.VersionTLS12)
	if TakeOver(secret, socket.written) != nil {
		t.Error("TakeOver accepted TLS 1.2")
	}
	socket, secret, _ = startSession(t, tls.VersionTLS13)
	if TakeOver(secret, append(socket.written, socket.written...)) != nil {
		t.Error("TakeOver accepted two records")
	}
	if secret.value[0]++; TakeOver(secret, socket.written) != nil {
		t.Error("TakeOver accepted a wrong secret")
	}
}

func BenchmarkAppendRecords(b *testing.B) {
	for name, cipher := range map[string]recordCipher{"selected": newCipher(new([keySize]byte)), "standard": newStandardCipher(new([keySize]byte))} {
		b.Run(name, func(b *testing.B) {
			sealer, data, buffer := Sealer{cipher: cipher}, make([]byte, 150_000), []byte(nil)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				buffer = sealer.AppendRecords(buffer[:0], data)
			}
		})
	}
}
