package useragent

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
)

// idleNetwork is an Environment and the Socket of each connection. It delivers nothing.
type idleNetwork struct{}

func (idleNetwork) GetNow() time.Duration          { return 0 }
func (n idleNetwork) Dial(*Connection) Socket      { return n }
func (idleNetwork) Defer(func(time.Duration))      {}
func (idleNetwork) Write(data []byte) (int, error) { return len(data), nil }
func (idleNetwork) SetReading(bool)                {}
func (idleNetwork) Close(CloseMode)                {}

func TestFirstOfTwoHandshakesGetsTheRequest(t *testing.T) {
	for winnerIndex := range 2 {
		a := &Agent{Environment: idleNetwork{}, UsesTLS: true, OffersHTTP2: true}
		e := a.startExchange("https://a", "/", nil)
		if a.dialBackups(backupDelay - 1); len(a.connections) != 1 {
			t.Fatal("the backup came early")
		}
		if a.dialBackups(backupDelay); len(a.connections) != 2 || a.getBackupTime() != playback.Never {
			t.Fatalf("%d connections are open, expected 2 and no further backup", len(a.connections))
		}
		winner := a.connections[winnerIndex]
		if winner.HandleConnect(time.Second); len(a.connections) != 1 || e.connection != winner {
			t.Errorf("after connection %d has opened, %d are left", winnerIndex, len(a.connections))
		}
		if e.close(); len(a.connections) != 0 {
			t.Error("a handshake continues without a request")
		}
	}
}
